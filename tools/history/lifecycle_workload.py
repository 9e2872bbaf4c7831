"""Adds pinned tables, bulk loads and interrupted writes to the writes of workload.py."""

from history import Change, Write
from workload import (
    KEY_RANGE,
    LOCAL_TABLES,
    MAX_AMOUNT,
    NODE_KEY_STRIDE,
    PINNED_TABLES,
    ROUTED_TABLE,
    WriteGenerator,
)

# The initial keys that a fragment of each pinned table has in common with each node.
PINNED_KEY_COUNTS = {"tariffs": 200, "orders": 4}
# Above the 4,096 rows at which a fragment writes a segment.
SMALL_COPY_ROW_COUNT = 5_000
# With 47 random bits a row, no encoding fits the 128 KiB that the log replicates.
LARGE_COPY_ROW_COUNT = 24_000

# Evaluates its condition over a billion times on every node, which the default limit refuses at once.
LONG_RUNNING_QUERY = "SET cutwise.max_query_time = 0; SELECT count(*) FROM readings, generate_series(1, 200000) value WHERE amount % value = -1"
# Each needs about 4 GB on the connected node. Only the second can spill to disk.
MEMORY_OVERLOAD_QUERY = "SELECT cardinality(array_agg(repeat('x', 2000) || value::text)) FROM generate_series(1, 2000000) value"
SPILLING_QUERY = "SELECT count(DISTINCT repeat('x', 2000) || value::text) FROM generate_series(1, 2000000) value"
SPILLING_QUERY_ROWS = [[2_000_000]]


def format_schema(pinned_homes: dict[str, list[str]]) -> list[str]:
    columns = (
        "batch BIGINT, meter_id BIGINT{}, amount BIGINT, PRIMARY KEY (batch, amount)"
    )
    definitions = [
        f"meters ({columns.format('')})",
        f"readings ({columns.format(' REFERENCES meters (meter_id)')})",
        "factors (factor_id BIGINT, variables TEXT[], states INTEGER[], weight DOUBLE PRECISION)",
        f"{ROUTED_TABLE} ({columns.format('')})",
        "probes (value BIGINT)",
        *(
            f"{table} ({columns.format('')}) WITH (nodes = '{','.join(homes)}')"
            for table, homes in pinned_homes.items()
        ),
    ]
    return [f"CREATE TABLE IF NOT EXISTS {definition}" for definition in definitions]


def format_upsert(change: Change) -> str:
    """Returns an upsert with the effect of the UPDATE that `change` describes."""
    (old_key, old_amount), (new_key, new_amount) = change.removed[0], change.added[0]
    values = ",".join(
        f"({change.batch},{key},{amount},current_node())"
        for key, amount in change.removed
    )
    return (
        f"INSERT INTO {change.table} (batch, meter_id, amount, cutwise_node) VALUES {values} "
        f"ON CONFLICT (batch, amount) DO UPDATE SET meter_id = excluded.meter_id + {new_key - old_key}, "
        f"amount = excluded.amount + {new_amount - old_amount}"
    )


class LifecycleWriteGenerator(WriteGenerator):
    def __init__(
        self,
        nodes: list[str],
        index: int,
        seed: int,
        pinned_homes: dict[str, list[str]],
    ) -> None:
        super().__init__(nodes, index, seed)
        self.pinned_tables = [
            table for table, homes in pinned_homes.items() if nodes[index] in homes
        ]
        self.mutation_weights = dict.fromkeys(LOCAL_TABLES, 1) | dict.fromkeys(
            self.pinned_tables, 12
        )

    def generate_initial_writes(self) -> list[Write]:
        writes = super().generate_initial_writes()
        for table in self.pinned_tables:
            keys = [
                owner * NODE_KEY_STRIDE + offset
                for owner in range(len(self.nodes))
                for offset in range(PINNED_KEY_COUNTS[table])
            ]
            writes.append(self.create_insertion({table: keys}))
        return [*writes, self.generate_copy(SMALL_COPY_ROW_COUNT)]

    def generate_keys(self, table: str) -> list[int]:
        """For a pinned table, returns keys that both pinned tables and `readings` have."""
        if table not in PINNED_TABLES:
            return super().generate_keys(table)
        return [
            self.random.randrange(len(self.nodes)) * NODE_KEY_STRIDE
            + self.random.randrange(min(PINNED_KEY_COUNTS.values()))
            for _ in range(3)
        ]

    def generate_mutation(self) -> Write:
        """Sends about every second update of a table with a primary key as an upsert."""
        write = super().generate_mutation()
        change = write.changes[0]
        if (
            write.sql.startswith("UPDATE")
            and change.table != "factors"
            and write.sequence % 2
        ):
            write.sql = format_upsert(change)
        return write

    def generate_idempotent_insertion(self) -> Write:
        write = self.generate_insertion("readings")
        write.sql += " ON CONFLICT DO NOTHING"
        return write

    def generate_interrupted_insertion(self) -> Write:
        write = (
            self.generate_idempotent_insertion()
            if self.random.random() < 0.5
            else self.generate_insertion("meters")
        )
        write.interruption = self.random.choice(
            ["cancel", "timeout", "disconnect", "abandon"]
        )
        write.interruption_delay = self.random.uniform(0, 0.015)
        if write.interruption == "abandon":
            write.sql = f"BEGIN; {write.sql}"
        return write

    def generate_copy(self, row_count: int, interruption: str = "") -> Write:
        rows = [
            (self.index * NODE_KEY_STRIDE + self.random.randrange(KEY_RANGE), amount)
            for amount in self.random.sample(range(1, MAX_AMOUNT), row_count)
        ]
        write = self.create_write(
            "COPY readings FROM STDIN", [Change("readings", self.sequence, [], rows)]
        )
        write.interruption = interruption
        write.interruption_delay = self.random.uniform(0, 0.2)
        return write
