"""Adds new join values, streamed copies, retention and further query plans to the load."""

from random import Random

from history import Change, Query, Write
from lifecycle_workload import LifecycleWriteGenerator
from workload import (
    EXPIRING_TABLE,
    GROUP_COUNT,
    MAX_AMOUNT,
    NODE_KEY_STRIDE,
    format_checksum_query,
)

FIRST_NEW_KEY = 1000 * NODE_KEY_STRIDE
# Makes `tariffs` too large to broadcast, so that its joins use lookups.
UNMATCHED_TARIFF_COUNT = 30_000
EXPIRED_BATCH = -2
SPILLED_COPY_COUNT = 32

# Two segments with overlapping sets of labels, so the second extends the dictionary of the first.
ARCHIVE_ROW_COUNT = 2**21
ARCHIVE_LABEL_COUNT = 20_000
ARCHIVE_RUN_LENGTH = 64
ARCHIVE_INSERTION = (
    f"INSERT INTO archive SELECT 'label-' || (n / {ARCHIVE_RUN_LENGTH} % {ARCHIVE_LABEL_COUNT}), "
    f"n / {ARCHIVE_RUN_LENGTH} FROM generate_series(0, {ARCHIVE_ROW_COUNT - 1}) n"
)

ANALYTICS_SCHEMA = [
    "CREATE TABLE IF NOT EXISTS archive (label TEXT, value BIGINT)",
    (
        "CREATE TABLE IF NOT EXISTS all_samples (batch BIGINT, meter_id BIGINT, amount BIGINT, read_at TIMESTAMPTZ) "
        "WITH (retention = '1 hour', retention_column = 'read_at')"
    ),
    f"CREATE OR REPLACE VIEW {EXPIRING_TABLE} AS SELECT *, cutwise_node FROM all_samples WHERE batch <> {EXPIRED_BATCH}",
]

# For each kind of query, its tables and a relation of groups and amounts. `{0}` and `{1}` are
# `Query.literals`: a divisor, and a remainder below it.
RELATIONS = {
    "top_rows": (
        ["meters"],
        "SELECT amount, amount FROM meters ORDER BY amount DESC LIMIT {0} * 100 OFFSET {1}",
    ),
    # The planner takes the four conditions for independent, and underestimates their rows.
    "filtered_join": (
        ["readings", "meters"],
        (
            "SELECT m.amount, r.amount FROM readings r JOIN meters m ON r.meter_id = m.meter_id + m.amount % 2 * "
            + str(NODE_KEY_STRIDE)
            + " WHERE m.amount % {0} = {1} AND (m.amount + {0}) % {0} = {1} "
            "AND (m.amount - {1}) % {0} = 0 AND CAST(m.amount % {0} AS TEXT) = '{1}'"
        ),
    ),
    # All rows pass, so a plan that broadcasts the few estimated ones is replaced while it runs.
    "misestimated_join": (
        ["readings", "tariffs"],
        (
            "SELECT m.amount, r.amount + m.amount FROM readings r JOIN tariffs m ON r.meter_id = m.meter_id "
            "WHERE m.amount % {0} / {0} = 0 AND (m.amount + {1}) % {0} / {0} = 0"
        ),
    ),
    "left_join": (
        ["readings", "meters"],
        "SELECT m.amount + {1}, coalesce(r.amount, 1) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id",
    ),
    "anti_join": (
        ["readings", "meters"],
        "SELECT amount + {1}, amount FROM meters m WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.meter_id = m.meter_id)",
    ),
    "key_window": (
        ["meters"],
        "SELECT row_number() OVER (PARTITION BY meter_id ORDER BY amount) + {1}, amount FROM meters",
    ),
    # The keys take over 2 GB, which exceeds the default memory budget.
    "spilling_groups": (
        ["tariffs"],
        (
            "SELECT min(amount) + {1}, min(amount) FROM tariffs, "
            f"(VALUES {', '.join(f'({index})' for index in range(SPILLED_COPY_COUNT))}) copies "
            "GROUP BY repeat('x', 2000) || meter_id || '/' || column1"
        ),
    ),
    # No node has most rows of a partition, so nearly all rows cross links.
    "shuffled_window": (
        ["meters"],
        "SELECT row_number() OVER (PARTITION BY amount / 64 % 1000 ORDER BY amount), amount FROM meters WHERE amount % {0} <= {1} / 2",
    ),
}


def generate_relation_query(random: Random, nodes: list[str], kind: str) -> Query:
    tables, relation = RELATIONS[kind]
    divisor = random.randrange(5, 40)
    literals = [divisor, random.randrange(divisor)]
    answer = (
        f"SELECT 'answer', (number % {GROUP_COUNT})::text, count(*), sum(amount)::bigint, 0::float8 "
        f"FROM ({relation.format(*literals)}) relation (number, amount) GROUP BY number % {GROUP_COUNT}"
    )
    checksums = [format_checksum_query(table, "") for table in tables]
    return Query(
        node=random.choice(nodes),
        sql=" UNION ALL ".join([answer, *checksums]),
        kind=kind,
        tables=tables,
        homes=nodes,
        literals=literals,
    )


def format_copy_statement(table: str) -> str:
    return f"CREATE TABLE {table} AS SELECT * FROM archive WHERE cutwise_node = current_node()"


def format_copy_query(table: str) -> str:
    return (
        f"SELECT count(*), sum(value * n)::bigint FROM {table} "
        f"JOIN generate_series(0, {ARCHIVE_LABEL_COUNT - 1}) n ON label = 'label-' || n"
    )


class AnalyticsWriteGenerator(LifecycleWriteGenerator):
    second = 0
    """The current second of the load. In each, all nodes draw keys from one unused range."""

    def generate_initial_writes(self) -> list[Write]:
        writes = [*super().generate_initial_writes(), self.generate_samples("infinity")]
        if "tariffs" in self.pinned_tables:
            keys = list(range(-UNMATCHED_TARIFF_COUNT, 0))
            writes.append(self.create_insertion({"tariffs": keys}))
            writes[-1].sql = "COPY tariffs FROM STDIN"
        return writes

    def generate_keys(self, table: str) -> list[int]:
        """Adds a key that no node had a second ago, and that about two nodes write now."""
        keys, node_count = super().generate_keys(table), len(self.nodes)
        if table != "factors":
            offset = self.second * node_count + self.random.randrange(node_count)
            keys.append(FIRST_NEW_KEY + offset)
        return keys

    def generate_streamed_insertion(self) -> Write:
        """Returns an INSERT ... SELECT that copies a batch of `readings` into `meters`."""
        if not self.mutable_batches["readings"]:
            return self.generate_insertion("meters")
        source = self.mutable_batches["readings"][-1]
        increment = self.random.randrange(1, MAX_AMOUNT)
        rows = [(key, amount + increment) for key, amount in source.added]
        return self.create_write(
            f"INSERT INTO meters SELECT {self.sequence}, meter_id, amount + {increment} FROM readings "
            f"WHERE batch = {source.batch} AND cutwise_node = current_node()",
            [Change("meters", self.sequence, [], rows)],
        )

    def generate_samples(self, timestamp: str) -> Write:
        """Returns an INSERT of one row with `timestamp`, and of an expired one that no checksum includes."""
        amount = self.random.randrange(1, MAX_AMOUNT)
        return self.create_write(
            f"INSERT INTO all_samples VALUES ({self.sequence},0,{amount},'{timestamp}'),"
            f"({EXPIRED_BATCH},0,0,'2021-01-01')",
            [Change(EXPIRING_TABLE, self.sequence, [], [(0, amount)])],
        )
