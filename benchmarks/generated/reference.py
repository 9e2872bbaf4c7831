"""Draws one submission of a query shape, with its answer and its reference time."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace
from random import Random
from typing import Any

from answers import are_rows_equal, encode_rows
from filters import Row, draw_predicate, draw_templates, exclude_written_rows
from forms import format_query, format_tree_forms
from idioms import IDIOMS, draw_idiom
from join_trees import list_join_trees
from mesh import Mesh
from oracle import Oracle, TimedRows
from query import Query
from schema import Schema, Table
from shapes import ShapeGenerator
from sql_text import format_factorized_query
from survivors import Survivors
from walk import Walk, WalkSearch

Record = dict[str, Any]

SAMPLE_ROW_COUNT = 5000
CONTROL_CENTRE_SHARE = 0.8
# A join is huge if it has this many times the rows of its tables.
HUGE_JOIN_FACTOR = 4
IDIOM_SHARE = 0.25
MAX_FORM_COUNT = 3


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

    def draw_query(self, shape_index: int, variant: int) -> Query:
        """The variants of a shape differ only in their literals."""
        random = Random(f"shape {self.seed} {shape_index}")
        if random.random() < IDIOM_SHARE:
            query = draw_idiom(random, self.schema)
        else:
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
        if query.shape in IDIOMS:
            query = IDIOMS[query.shape].add_predicates(random, query)
        return exclude_written_rows(query, 0)

    def draw_record(self, shape_index: int, variant: int) -> Record:
        """Returns a line of queries.jsonl. It lacks `expected` if DuckDB finds no answer."""
        query = self.draw_query(shape_index, variant)
        forms = format_forms(query)
        names = Random(f"forms {self.seed} {shape_index}").sample(
            list(forms), min(len(forms), MAX_FORM_COUNT)
        )
        # Variants 0 and 1 share a client, because their latencies are compared.
        random = Random(f"client {self.seed} {shape_index} {max(variant, 1)}")
        is_central = random.random() < CONTROL_CENTRE_SHARE
        client = random.choice(
            self.schema.control_centres if is_central else range(self.mesh.node_count)
        )
        record = {
            "id": f"q{shape_index}.{variant}",
            "shape_index": shape_index,
            "class": f"{query.shape}/{len(query.tables)}/{query.output.kind}",
            "node": self.mesh.names[client],
            "form": names[0],
            "sql": forms[names[0]],
            "forms": {name: forms[name] for name in names if variant == 0},
            "ordered": query.shape not in IDIOMS
            and query.output.kind in ("top_rows", "top_groups"),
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
        if query.shape in IDIOMS:
            answer = self.run_fastest_form(
                IDIOMS[query.shape].format_forms(query, is_weighted=True).values()
            )
        else:
            is_huge = (
                float(search.survivors.count_join_rows())
                > HUGE_JOIN_FACTOR * node_rows.total()
            )
            rewrite = format_factorized_query(
                search.query, walk.messages[-1].sender.atom
            )
            answer = self.compute_answer(query, rewrite, is_huge)
        if answer is None:
            return {}
        is_fragmented = any(table.placement != "pinned" for table in query.tables)
        largest_node_rows = max(
            sum(
                table.copy_count * self.fragment_sizes[table][node]
                for table in query.tables
            )
            for node in node_rows
        )
        share = largest_node_rows / node_rows.total() if is_fragmented else 1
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

    def compute_answer(
        self, query: Query, rewrite: str, is_huge: bool
    ) -> TimedRows | None:
        """Times the plain form and, for a huge join, its rewrite. The faster one counts."""
        sql = format_query(query)
        if any(table.copy_count > 1 for table in query.tables):
            # Only the rewrite accounts for the copies, so the plain form contributes only its time.
            answer = self.oracle.run_query(rewrite)
            if answer and (direct := self.oracle.run_query(sql, answer.cpu_seconds)):
                return TimedRows(
                    answer.rows, min(answer.cpu_seconds, direct.cpu_seconds)
                )
            return answer
        if is_huge:
            return self.run_fastest_form([rewrite, sql])
        return self.oracle.run_query(sql) or self.oracle.run_query(rewrite)

    def run_fastest_form(self, forms: Iterable[str]) -> TimedRows | None:
        best: TimedRows | None = None
        for sql in forms:
            answer = self.oracle.run_query(sql, best.cpu_seconds if best else None)
            if (
                answer
                and best
                and not are_rows_equal(answer.rows, best.rows, is_ordered=False)
            ):
                raise AssertionError(f"{sql} differs from an equivalent form")
            if answer and (not best or answer.cpu_seconds < best.cpu_seconds):
                best = answer
        return best


def format_forms(query: Query) -> dict[str, str]:
    """Returns equivalent SQL texts by the name of their form."""
    if query.shape in IDIOMS:
        return IDIOMS[query.shape].format_forms(query, is_weighted=False)
    return format_tree_forms(query)
