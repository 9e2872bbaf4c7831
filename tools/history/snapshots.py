"""Finds the writes that a query read, from the checksum of each fragment."""

from dataclasses import dataclass
from functools import reduce
from operator import and_, or_

from history import SUCCESS, UNKNOWN_OUTCOMES, Change, Violation, Write

Checksum = tuple[int, int]
"""A row count and a sum of amounts."""


def add_checksums(left: Checksum, right: Checksum, sign: int = 1) -> Checksum:
    return left[0] + sign * right[0], left[1] + sign * right[1]


@dataclass(frozen=True)
class Snapshot:
    """Bounds on the writes that a read includes, as bit sets of sequence numbers.

    The bounds differ only by writes that cancel out, such as an INSERT and its DELETE.
    """

    certain: int
    possible: int


class Fragment:
    """The writes to one table on one home."""

    def __init__(self, table: str, home: str, writes: list[Write]) -> None:
        self.table = table
        self.home = home
        self.writes: dict[int, Write] = {}
        self.changes: dict[int, Change] = {}
        for write in sorted(writes, key=lambda write: write.sequence):
            for change in write.changes:
                if change.table == table:
                    self.writes[write.sequence] = write
                    self.changes[write.sequence] = change
        self.submitted = sum(1 << sequence for sequence in self.writes)
        self.acknowledged = sum(
            1 << write.sequence
            for write in self.writes.values()
            if write.status == SUCCESS
        )
        self.refused = sum(
            1 << write.sequence for write in self.writes.values() if write.is_refused()
        )
        self.applied = self.acknowledged
        self.prefixes: dict[Checksum, list[int]] = {}

    def __str__(self) -> str:
        return f"{self.table} of {self.home}"

    def get_writes(self, bits: int) -> list[Write]:
        writes = []
        while bits:
            writes.append(self.get_first_write(bits))
            bits &= bits - 1
        return writes

    def get_first_write(self, bits: int) -> Write:
        return self.get_last_write(bits & -bits)

    def get_last_write(self, bits: int) -> Write:
        return self.writes[bits.bit_length() - 1]

    def check_final_state(self, actual: dict[int, Checksum]) -> list[Violation]:
        """Checks the final checksum of each batch, and resolves the writes of unknown outcome."""
        expected: dict[int, Checksum] = {}
        violations = []
        for sequence, change in self.changes.items():
            write = self.writes[sequence]
            checksum = add_checksums(
                expected.get(change.batch, (0, 0)), change.get_delta()
            )
            if write.status == SUCCESS or checksum == actual.get(change.batch, (0, 0)):
                expected[change.batch] = checksum
                self.applied |= 1 << sequence
                if write.is_refused():
                    violations.append(
                        Violation("refusal", f"{write} is in the final state of {self}")
                    )
        for batch in sorted(expected | actual):
            if expected.get(batch, (0, 0)) != actual.get(batch, (0, 0)):
                evidence = f"batch {batch} in {self}: expected {expected.get(batch)}, found {actual.get(batch)}"
                violations.append(Violation("durability", evidence))
        return violations

    def index_prefixes(self) -> None:
        checksum, bits = (0, 0), 0
        self.prefixes = {checksum: [bits]}
        # A routed write of unknown outcome may commit after later writes.
        delayed_sequences: list[int] = []
        for write in self.get_writes(self.applied):
            checksum = add_checksums(checksum, self.changes[write.sequence].get_delta())
            bits |= 1 << write.sequence
            self.prefixes.setdefault(checksum, []).append(bits)
            for sequence in delayed_sequences:
                earlier = add_checksums(
                    checksum, self.changes[sequence].get_delta(), -1
                )
                self.prefixes.setdefault(earlier, []).append(bits ^ (1 << sequence))
            if write.connected_node and write.status in UNKNOWN_OUTCOMES:
                delayed_sequences.append(write.sequence)

    def find_snapshot(self, checksum: Checksum) -> Snapshot | None:
        """Matches `checksum` with a prefix of the applied writes, plus or minus at most one write."""
        matches = self.prefixes.get(checksum) or [
            bits ^ (1 << sequence)
            for sequence, change in self.changes.items()
            for sign in (1, -1)
            for bits in self.prefixes.get(
                add_checksums(checksum, change.get_delta(), sign), []
            )
            if bool(bits >> sequence & 1) == (sign == 1)
        ]
        return (
            Snapshot(reduce(and_, matches), reduce(or_, matches)) if matches else None
        )
