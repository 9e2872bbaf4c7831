"""Draws one submission of a query shape, with its answer and its reference time."""

import math
from collections import Counter
from dataclasses import replace
from random import Random
from typing import Any

from answers import are_rows_equal, encode_rows
from filters import Row, draw_predicate, draw_templates
from join_trees import list_join_trees
from mesh import Mesh
from oracle import Oracle, TimedRows
from query import Query
from schema import Schema, Table
from shapes import ShapeGenerator
from sql_text import format_factorized_query, format_query
from survivors import Survivors
from walk import Walk, WalkSearch

Record = dict[str, Any]

SAMPLE_ROW_COUNT = 5000
CONTROL_CENTRE_SHARE = 0.8
# A join is huge if it has this many times the rows of its tables.
HUGE_JOIN_FACTOR = 4


class QueryGenerator:
    def __init__(self, seed: int, schema: Schema, mesh: Mesh, oracle: Oracle) -> None:
        self.seed, self.schema, self.mesh, self.oracle = seed, schema, mesh, oracle
        self.samples = {table: self.fetch_sample(table) for table in schema.tables}
        self.fragment_sizes = {
            table: Counter(
                dict(
                    oracle.connection.execute(
                        f"SELECT node, count(*) FROM {table.name} GROUP BY 1"
                    ).fetchall()
                )
            )
            for table in schema.tables
        }

    def fetch_sample(self, table: Table) -> list[Row]:
        stride = 1 + table.row_count // SAMPLE_ROW_COUNT
        relation = self.oracle.connection.sql(
            f"FROM {table.name} WHERE rowid % {stride} = 0"
        )
        names = relation.columns
        return [dict(zip(names, row, strict=True)) for row in relation.fetchall()]

    def draw_record(self, shape_index: int, variant: int) -> Record:
        """Returns a line of queries.jsonl. It lacks `expected` if DuckDB finds no answer."""
        random = Random(f"shape {self.seed} {shape_index}")
        query = ShapeGenerator(random, self.schema).draw_query()
        templates = draw_templates(random, query)
        random = Random(f"literals {self.seed} {shape_index} {variant}")
        filters = {
            template.atom: draw_predicate(
                random, template, self.samples[query.tables[template.atom]]
            )
            for template in templates
        }
        query = replace(query, filters=filters)
        is_central = random.random() < CONTROL_CENTRE_SHARE
        client = random.choice(
            self.schema.control_centres if is_central else range(self.mesh.node_count)
        )
        record = {
            "id": f"q{shape_index}.{variant}",
            "shape_index": shape_index,
            "class": f"{query.shape}/{len(query.tables)}/{query.output.kind}",
            "node": self.mesh.names[client],
            "sql": format_query(query),
            "ordered": query.output.kind in ("top_rows", "top_groups"),
        }
        return record | self.compute_reference(query, client)

    def search_walks(self, query: Query, client: int) -> tuple[Walk, WalkSearch]:
        search = WalkSearch(Survivors(query, self.mesh, self.oracle), client)
        walk = search.find_best_walk()
        search.survivors.release_arrays()
        return walk, search

    def compute_reference(self, query: Query, client: int) -> Record:
        results = (self.search_walks(tree, client) for tree in list_join_trees(query))
        walk, search = min(results, key=lambda result: result[0].seconds)
        if math.isinf(walk.seconds):
            return {}
        node_rows = sum(
            (self.fragment_sizes[table] for table in query.tables), Counter[int]()
        )
        is_huge = (
            float(search.survivors.count_join_rows())
            > HUGE_JOIN_FACTOR * node_rows.total()
        )
        rewrite = format_factorized_query(search.query, walk.messages[-1].sender.atom)
        answer = self.compute_answer(format_query(query), rewrite, is_huge)
        if answer is None:
            return {}
        is_fragmented = any(table.placement != "pinned" for table in query.tables)
        share = max(node_rows.values()) / node_rows.total() if is_fragmented else 1
        network_seconds = search.compute_network_seconds(
            walk, sum(map(len, answer.rows))
        )
        return {
            "reference_seconds": network_seconds + share * answer.cpu_seconds,
            "network_seconds": network_seconds,
            "duckdb_seconds": share * answer.cpu_seconds,
            "largest_node_share": share,
            "walk": [
                ", ".join(
                    f"t{atom} = {table.name}"
                    for atom, table in enumerate(search.query.tables)
                ),
                *walk.steps,
            ],
            "expected": encode_rows(answer.rows),
        }

    def compute_answer(self, sql: str, rewrite: str, is_huge: bool) -> TimedRows | None:
        """Times the query as written and, for a huge join, its rewrite. The faster one counts."""
        if not is_huge:
            return self.oracle.run_query(sql) or self.oracle.run_query(rewrite)
        factorized = self.oracle.run_query(rewrite)
        direct = self.oracle.run_query(
            sql, factorized.cpu_seconds if factorized else None
        )
        if direct is None or factorized is None:
            return direct or factorized
        if not are_rows_equal(direct.rows, factorized.rows, is_ordered=False):
            raise AssertionError(f"the rewrite {rewrite} differs from {sql}")
        return min(direct, factorized, key=lambda answer: answer.cpu_seconds)
