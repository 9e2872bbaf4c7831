"""Generates the writes and queries of the fault test.

A batch is updated or deleted at most once, and only after its INSERT was acknowledged. Each write
therefore has a fixed effect, whatever the outcome of the others. Amounts are random, so a
fragment's row count and sum, its checksum, identify the writes that a snapshot includes. Each
query returns the checksums of its fragments in the same statement as its answer.
"""

import json
from collections import defaultdict
from random import Random

from history import SUCCESS, Change, Query, Row, Write

LOCAL_TABLES = ["readings", "meters", "factors"]
ROUTED_TABLE = "commands"
TABLES = [*LOCAL_TABLES, ROUTED_TABLE]
PINNED_TABLES = ["tariffs", "orders"]
# A view of the unexpired rows of a table with a retention.
EXPIRING_TABLE = "samples"
# For each kind of join, the table whose amounts it sums and the table by whose amounts it groups.
JOINS = {
    "join": ("readings", "meters"),
    "tariff_join": ("readings", "tariffs"),
    "order_join": ("orders", "tariffs"),
}
INITIAL_KEY_COUNT = 2000
KEY_RANGE = 2500
NODE_KEY_STRIDE = 1_000_000
MAX_AMOUNT = 2**36
GROUP_COUNT = 8
# The constant factor of node i, over the variables i and i + 1.
CHAIN_WEIGHTS = ((7, 1), (2, 5))
CHAIN_BATCH = -1


def get_column_names(table: str) -> tuple[str, str]:
    """Returns the names of the batch column and the amount column of `table`."""
    return ("factor_id", "weight") if table == "factors" else ("batch", "amount")


def format_insert(change: Change) -> str:
    def format_row(key: int, amount: int) -> str:
        if change.table == "factors":
            return f"({change.batch},'{{v{key // 2}}}','{{{key % 2}}}',{amount})"
        return f"({change.batch},{key},{amount})"

    return f"INSERT INTO {change.table} VALUES " + ",".join(
        format_row(*row) for row in change.added
    )


class WriteGenerator:
    """Generates one node's writes."""

    def __init__(self, nodes: list[str], index: int, seed: int) -> None:
        self.nodes = nodes
        self.index = index
        self.random = Random(f"{seed}/{index}")
        self.sequence = 0
        self.mutation_weights = {"readings": 5, "meters": 4, "factors": 1}
        self.mutable_batches: defaultdict[str, list[Change]] = defaultdict(list)

    def generate_initial_writes(self) -> list[Write]:
        keys = [
            self.index * NODE_KEY_STRIDE + offset for offset in range(INITIAL_KEY_COUNT)
        ]
        writes = [
            self.create_insertion({table: keys}) for table in ("readings", "meters")
        ]
        rows = [(key, CHAIN_WEIGHTS[key // 2][key % 2]) for key in range(4)]
        values = ",".join(
            f"({CHAIN_BATCH},'{{v{self.index},v{self.index + 1}}}','{{{key // 2},{key % 2}}}',{weight})"
            for key, weight in rows
        )
        change = Change("factors", CHAIN_BATCH, [], rows)
        return [
            *writes,
            self.create_write(f"INSERT INTO factors VALUES {values}", [change]),
        ]

    def generate_insertion(self, *tables: str) -> Write:
        return self.create_insertion(
            {table: self.generate_keys(table) for table in tables}
        )

    def generate_mutation(self) -> Write:
        """Returns an UPDATE, a DELETE, an INSERT or a transaction over two tables."""
        weights = self.mutation_weights
        table = self.random.choices(list(weights), list(weights.values()))[0]
        action = self.random.choices(
            ["update", "delete", "insert", "transaction"], [3, 3, 3, 1]
        )[0]
        batches = self.mutable_batches[table]
        if action == "transaction":
            return self.generate_insertion("readings", "meters")
        if action == "insert" or not batches:
            return self.generate_insertion(table)
        target = batches.pop(
            self.random.choice([-1, self.random.randrange(len(batches))])
        )
        batch_column, amount_column = get_column_names(table)
        added: list[Row] = []
        sql = f"DELETE FROM {table}"
        if action == "update":
            increment = self.random.randrange(1, MAX_AMOUNT)
            key_increment = 0 if table == "factors" else self.random.randrange(1, 50)
            added = [
                (key + key_increment, amount + increment)
                for key, amount in target.added
            ]
            sql = f"UPDATE {table} SET {amount_column} = {amount_column} + {increment}"
            if key_increment:
                sql += f", meter_id = meter_id + {key_increment}"
        sql += (
            f" WHERE {batch_column} = {target.batch} AND cutwise_node = current_node()"
        )
        return self.create_write(
            sql, [Change(table, target.batch, target.added, added)]
        )

    def record_outcome(self, write: Write) -> None:
        for change in write.changes:
            if write.status == SUCCESS and not change.removed:
                self.mutable_batches[change.table].append(change)

    def generate_keys(self, table: str) -> list[int]:
        """Returns the keys of one batch, of which one belongs to a random node."""
        if table == "factors":
            variable = self.random.randrange(len(self.nodes) + 1)
            return [2 * variable, 2 * variable + 1]
        owners = [self.index] * (29 if table == "readings" else 2) + [
            self.random.randrange(len(self.nodes))
        ]
        return [
            owner * NODE_KEY_STRIDE + self.random.randrange(KEY_RANGE)
            for owner in owners
        ]

    def create_insertion(self, keys_by_table: dict[str, list[int]]) -> Write:
        changes = [
            Change(
                table,
                self.sequence,
                [],
                [(key, self.random.randrange(1, MAX_AMOUNT)) for key in keys],
            )
            for table, keys in keys_by_table.items()
        ]
        sql = "; ".join(map(format_insert, changes))
        return self.create_write(
            f"BEGIN; {sql}; COMMIT" if len(changes) > 1 else sql, changes
        )

    def create_write(self, sql: str, changes: list[Change]) -> Write:
        self.sequence += 1
        return Write(
            node=self.nodes[self.index],
            sql=sql,
            sequence=self.sequence - 1,
            changes=changes,
        )


def format_checksum_query(table: str, condition: str) -> str:
    amount_column = get_column_names(table)[1]
    return (
        f"SELECT '{table}', cutwise_node, count(*), sum({amount_column})::bigint, 0::float8 "
        f"FROM {table}{condition} GROUP BY cutwise_node"
    )


def create_pruned_query(node: str, homes: list[str]) -> Query:
    condition = f" WHERE cutwise_node IN ({', '.join(map(repr, homes))})"
    sql = " UNION ALL ".join(
        format_checksum_query(table, condition) for table in TABLES
    )
    return Query(node=node, sql=sql, kind="pruned", tables=TABLES, homes=homes)


def format_join_query(kind: str, condition: str) -> str:
    summed_table, grouping_table = JOINS[kind]
    return (
        f"SELECT 'answer', (m.amount % {GROUP_COUNT})::text, count(*), sum(r.amount)::bigint, 0::float8 "
        f"FROM {summed_table} r JOIN {grouping_table} m ON r.meter_id = m.meter_id{condition} GROUP BY m.amount % {GROUP_COUNT}"
    )


def generate_readable_query(random: Random, nodes: list[str]) -> Query:
    """Returns a join or an aggregate of the readable nodes, which also lists those nodes."""
    query = Query(
        node=random.choice(nodes),
        kind=random.choice(["join", "aggregate"]),
        tables=TABLES,
        homes=nodes,
        is_readable_only=True,
    )
    source = "FROM cutwise.nodes WHERE is_readable"
    predicate = f"cutwise_node IN (SELECT node {source})"
    branches = [f"SELECT 'readable', node, 0::bigint, 0::bigint, 0::float8 {source}"]
    if query.kind in JOINS:
        query.tables = list(JOINS[query.kind])
        branches.append(
            format_join_query(query.kind, f" WHERE r.{predicate} AND m.{predicate}")
        )
    branches += [
        format_checksum_query(table, f" WHERE {predicate}") for table in query.tables
    ]
    query.sql = " UNION ALL ".join(branches)
    return query


def generate_query(random: Random, nodes: list[str], kind: str) -> Query:
    """Returns a query whose columns are a tag, a label, two integers and a probability."""
    query = Query(node=random.choice(nodes), kind=kind, tables=TABLES, homes=nodes)
    if kind == "pruned":
        return create_pruned_query(
            query.node, sorted({query.node, random.choice(nodes)})
        )
    branches = []
    if kind in JOINS:
        query.tables = list(JOINS[kind])
        branches.append(format_join_query(kind, ""))
    elif kind == "distinct":
        query.tables = ["readings"]
        branches.append(
            "SELECT 'answer', '', count(DISTINCT meter_id), 0::bigint, 0::float8 FROM readings"
        )
    elif kind == "marginals":
        query.tables = ["factors"]
        observed, *query.variables = random.sample(range(len(nodes) + 1), 4)
        query.evidence = [(observed, random.randrange(2))]
        names = [f"v{variable}" for variable in query.variables]
        evidence = json.dumps(
            {f"v{variable}": state for variable, state in query.evidence}
        )
        branches.append(
            "SELECT 'answer', variable, state::bigint, 0::bigint, probability "
            f"FROM marginals('factors', ARRAY{names}, '{evidence}')"
        )
    branches += [format_checksum_query(table, "") for table in query.tables]
    query.sql = " UNION ALL ".join(branches)
    return query


def create_audit_query(nodes: list[str], tables: list[str]) -> Query:
    """Returns the final query, which lists the row count and the sum of every batch."""
    branches = []
    for table in tables:
        batch_column, amount_column = get_column_names(table)
        branches.append(
            f"SELECT '{table}', cutwise_node, {batch_column}, count(*), sum({amount_column})::bigint "
            f"FROM {table} GROUP BY cutwise_node, {batch_column}"
        )
    return Query(
        node=nodes[0],
        sql=" UNION ALL ".join(branches),
        kind="audit",
        tables=tables,
        homes=nodes,
    )
