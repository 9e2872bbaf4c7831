"""Generates writes that name their home in `cutwise_node`, and are sent through a random node.

They have their own table and their own client, so a write that waits for an unreachable node does
not delay the home's local writes.
"""

from history import SUCCESS, Change, Write
from workload import MAX_AMOUNT, ROUTED_TABLE, WriteGenerator

# Above the sequence numbers of the home's local writes.
FIRST_SEQUENCE = 4096
# A random half of these rows has more than the 2,048 ranges of row ids that the log replicates.
COPY_ROW_COUNT = 10_000
WRITES_PER_COPY = 80
COLUMNS = "(batch, meter_id, amount, cutwise_node)"


class RoutedWriteGenerator(WriteGenerator):
    """Generates the routed writes to one home."""

    def __init__(self, nodes: list[str], index: int, seed: int) -> None:
        super().__init__(nodes, index, seed)
        self.random.seed(f"{seed}/{index}/routed")
        self.home = nodes[index]
        self.sequence = FIRST_SEQUENCE
        self.copy_phase = self.random.randrange(WRITES_PER_COPY)
        self.copied_batches: list[Change] = []

    def generate_initial_writes(self) -> list[Write]:
        return [self.generate_insertion(ROUTED_TABLE)]

    def generate_write(self) -> Write:
        batches = self.mutable_batches[ROUTED_TABLE]
        if self.sequence % WRITES_PER_COPY == self.copy_phase:
            write = self.create_write(
                f"COPY {ROUTED_TABLE} {COLUMNS} FROM STDIN",
                [self.generate_batch(COPY_ROW_COUNT)],
            )
        elif self.copied_batches and self.random.random() < 0.2:
            write = self.generate_modification(self.copied_batches.pop(), divisor=2)
        elif batches and self.random.random() < 0.4:
            write = self.generate_modification(batches.pop(), divisor=1)
        else:
            write = self.generate_routed_insertion()
        write.connected_node = self.random.choice(self.nodes)
        return write

    def generate_batch(self, row_count: int) -> Change:
        amounts = self.random.sample(range(1, MAX_AMOUNT), row_count)
        return Change(ROUTED_TABLE, self.sequence, [], list(enumerate(amounts)))

    def generate_routed_insertion(self) -> Write:
        """Returns an INSERT of two rows, or a transaction with an INSERT for each."""
        change = self.generate_batch(2)
        prefix = f"INSERT INTO {ROUTED_TABLE} {COLUMNS} VALUES"
        first, second = (
            f"({change.batch},{key},{amount},'{self.home}')"
            for key, amount in change.added
        )
        statement = f"{prefix} {first},{second}"
        transaction = f"BEGIN; {prefix} {first}; {prefix} {second}; COMMIT"
        return self.create_write(self.random.choice([statement, transaction]), [change])

    def generate_modification(self, target: Change, divisor: int) -> Write:
        """Updates or deletes the rows of `target` whose amount is a multiple of `divisor`."""
        removed = [row for row in target.added if row[1] % divisor == 0]
        change = Change(ROUTED_TABLE, target.batch, removed, [])
        sql = f"DELETE FROM {ROUTED_TABLE}"
        if self.random.random() < 0.5:
            increment = self.random.randrange(1, MAX_AMOUNT)
            change.added = [(key, amount + increment) for key, amount in removed]
            sql = f"UPDATE {ROUTED_TABLE} SET amount = amount + {increment}"
        sql += f" WHERE cutwise_node = '{self.home}' AND batch = {target.batch} AND amount % {divisor} = 0"
        return self.create_write(sql, [change])

    def record_outcome(self, write: Write) -> None:
        if not write.sql.startswith("COPY"):
            super().record_outcome(write)
        elif write.status == SUCCESS:
            self.copied_batches += write.changes
