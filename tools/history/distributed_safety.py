"""Checks that each write to several homes is on all of them or on none, in every answer."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations

from distributed_recorder import KINDS
from history import SUCCESS, DistributedWrite, History, Probe, Violation

Fragments = Counter[tuple[str, str]]
"""How often each table and home has a write's id."""

FINAL_WRITE_COUNT = 2


def collect_fragments(read: Probe) -> dict[int, Fragments]:
    fragments: dict[int, Fragments] = defaultdict(Counter)
    for table, home, write_ids in read.rows:
        for write_id in write_ids.split():
            fragments[int(write_id)][table, home] += 1
    return dict(fragments)


def get_commit_deadline(write: DistributedWrite) -> float:
    """Returns the time by which `write` has certainly committed."""
    return write.end if write.status == SUCCESS else math.inf


def check_order(read: Probe) -> Iterator[Violation]:
    """Any two homes must have appended their common writes in the same order."""
    ledgers = [row[2].split() for row in read.rows if row[0] == "ledgers"]
    for left, right in combinations(ledgers, 2):
        common = set(left) & set(right)
        if [*filter(common.__contains__, left)] != [
            *filter(common.__contains__, right)
        ]:
            yield Violation("atomicity", f"{read} has the orders {left} and {right}")


class DistributedChecker:
    def __init__(self, history: History) -> None:
        self.nodes = history.nodes
        self.writes = history.distributed_writes
        self.reads = [
            probe for probe in history.probes if probe.claim in ("atomicity", "audit")
        ]
        self.additions = [write for write in self.writes if write.kind != "delete"]
        possible = [write for write in self.writes if not write.is_refused()]
        self.replacements = [write for write in possible if write.kind == "replace"]
        self.deletions = {
            write.write_id: [write] for write in possible if write.kind == "delete"
        }

    def list_removals(self, write: DistributedWrite) -> list[DistributedWrite]:
        """Returns the writes that may have removed the rows of `write`."""
        if write.kind != "replace":
            return self.deletions.get(write.write_id, [])
        return [
            other
            for other in self.replacements
            if other is not write and get_commit_deadline(other) > write.start
        ]

    def check_visibility(
        self,
        write: DistributedWrite,
        read: Probe,
        found: Fragments | None,
        commit_time: float,
    ) -> Iterator[Violation]:
        """`commit_time` is a time by which `write` is known to have committed."""
        removals = self.list_removals(write)
        if not found:
            is_read = write.kind != "create_table" or (
                read.claim == "audit" and write.status == SUCCESS
            )
            if (
                is_read
                and commit_time < read.start
                and all(removal.start > read.end for removal in removals)
            ):
                yield Violation("freshness", f"{read} lacks {write}")
            return
        if found != Counter(
            (table, home) for table in write.tables for home in write.homes
        ):
            yield Violation("atomicity", f"{read} has {write} only on {dict(found)}")
        if write.is_refused() or write.start > read.end:
            yield Violation("atomicity", f"{read} has {write}")
        for removal in removals:
            if (
                commit_time < removal.start
                and get_commit_deadline(removal) < read.start
            ):
                yield Violation("freshness", f"{read} has {write} after {removal}")

    def check_reads(self) -> Iterator[Violation]:
        commit_times = {
            write.write_id: get_commit_deadline(write) for write in self.additions
        }
        for read in sorted(self.reads, key=lambda read: read.end):
            if read.status != SUCCESS:
                continue
            fragments = collect_fragments(read)
            for write in self.additions:
                yield from self.check_visibility(
                    write,
                    read,
                    fragments.get(write.write_id),
                    commit_times[write.write_id],
                )
            for write_id in fragments:
                commit_times[write_id] = min(commit_times[write_id], read.end)
            for table in ("ledgers", "generations"):
                homes = sorted(row[1] for row in read.rows if row[0] == table)
                if homes != sorted(self.nodes):
                    yield Violation(
                        "atomicity", f"{read} has rows of {table} on {homes}"
                    )
            yield from check_order(read)

    def check_history(self) -> Iterator[Violation]:
        yield from self.check_reads()
        acknowledged = [write for write in self.writes if write.status == SUCCESS]
        for write in acknowledged:
            homes = sorted(row[0] for row in write.rows)
            if write.columns and homes != sorted(write.homes):
                yield Violation("atomicity", f"{write} returned {homes}")
        for operation in (*self.writes[-FINAL_WRITE_COUNT:], self.reads[-1]):
            if operation.status != SUCCESS:
                yield Violation("progress", f"{operation}: {operation.message}")
        for kind in set(KINDS) - {write.kind for write in acknowledged}:
            yield Violation("coverage", f"no distributed {kind} succeeded")

    def format_summaries(self) -> list[str]:
        return [
            f"Distributed writes: {dict(Counter(write.status for write in self.writes))}",
            f"Their reads: {dict(Counter(read.status for read in self.reads))}",
        ]
