"""The reference mix of `cutwise generate bundle`, as a workload of the comparison."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from answers import is_expected_answer
from mesh import Mesh
from reference import Record

from peers.rewrites import Dialect, Gather, Rewrite, Rewriter, list_rewrites
from peers.tables import (
    LARGE_PINNED_TABLES,
    REPLICATED_TABLES,
    TABLES,
    count_rows,
    find_sort_column,
    list_homes,
    read_fragment,
)
from peers.workload import Client, Plan, Statement, Table


def select_queries(queries: list[Record], run_index: int) -> list[Record]:
    """Returns one query of each shape that has a rewrite. Each run has another of the busiest client nodes."""
    shape_queries = defaultdict(list)
    for query in queries:
        if list_rewrites(query["class"], query["shape"]):
            shape_queries[query["shape"]].append(query)
    if min(map(len, shape_queries.values())) <= run_index:
        raise SystemExit(f"--run-index {run_index} needs more queries of each shape")
    node, _ = Counter(query["node"] for query in queries).most_common()[run_index]
    return [items[run_index] | {"node": node} for items in shape_queries.values()]


def merge_gathered_rows(gather: Gather, source: str) -> str:
    merges = tuple((name, f"sum({name})") for name, _ in gather.aggregates)
    return gather._replace(condition="true", aggregates=merges).format_select(source)


def format_postgres_gather(homes: dict[str, list[str]], gather: Gather) -> str:
    """postgres_fdw pushes down no partial aggregate, so each node gets a complete query."""
    branches = [
        f"({gather.format_select(f'{node}_{gather.table}')})"
        for node in homes[gather.table]
    ]
    return merge_gathered_rows(
        gather, f"({' UNION ALL '.join(branches)} OFFSET 0) AS u"
    )


def format_distributed_gather(table_prefix: str, gather: Gather) -> str:
    """The peer pushes the query to the nodes by itself."""
    return gather.format_select(table_prefix + gather.table)


def format_embedded_gather(gather: Gather) -> str:
    source = f"gather('{gather.table}', $${gather.format_select(gather.table)}$$)"
    return merge_gathered_rows(gather, source)


class ReferenceMix:
    has_buckets = False

    def __init__(self, bundle: Path, run_index: int) -> None:
        self.bundle, self.nodes = bundle, Mesh(bundle / "topology.json").names
        lines = (bundle / "queries.jsonl").read_text().splitlines()
        self.queries = select_queries(list(map(json.loads, lines)), run_index)
        self.homes = {
            table: list_homes(bundle, table)
            for table in TABLES
            if table not in REPLICATED_TABLES
        }
        self.dialects = {
            "clickhouse": Dialect(
                partial(format_distributed_gather, "all_"),
                "ALL INNER JOIN",
                has_typed_literals=False,
            ),
            "postgres": Dialect(partial(format_postgres_gather, self.homes)),
            "trino": Dialect(partial(format_distributed_gather, "")),
            "duckdb": Dialect(format_embedded_gather),
            "chdb": Dialect(format_embedded_gather),
        }

    def list_coordinators(self) -> set[str]:
        return {query["node"] for query in self.queries} | {
            nodes[0] for nodes in self.homes.values() if len(nodes) == 1
        }

    def describe_tables(self, node: str, names: Iterable[str]) -> Iterator[Table]:
        for name in names:
            nullable_columns = frozenset(
                column for column, kind in TABLES[name].items() if kind.endswith("?")
            )
            generate_parts = partial(
                map, partial(read_fragment, self.bundle, node), [name]
            )
            yield Table(name, nullable_columns, generate_parts, find_sort_column(name))

    def list_node_tables(self, node: str) -> Iterator[Table]:
        names = [name for name, homes in self.homes.items() if node in homes]
        return self.describe_tables(node, names)

    def list_copied_tables(self, node: str) -> Iterator[Table]:
        return self.describe_tables(node, [*REPLICATED_TABLES, *LARGE_PINNED_TABLES])

    def list_file_tables(self, index: int) -> Iterator[Table]:
        yield from self.list_node_tables(self.nodes[index])
        if not index:
            yield from self.describe_tables(self.nodes[index], REPLICATED_TABLES)

    def list_plans(self, system_name: str, query: Record) -> list[Plan]:
        def build_statement(rewrite: Rewrite, client: Client) -> Statement:
            return rewrite(Rewriter(query["sql"], self.dialects[system_name], client))

        rewrites = list_rewrites(query["class"], query["shape"])
        return [partial(build_statement, rewrite) for rewrite in rewrites]

    def is_peer_answer_expected(self, query: Record, rows: list[Any]) -> bool:
        if query["class"] == "marginal":
            return len(rows) == count_rows(self.bundle, "failure_model")
        return is_expected_answer(query, rows)
