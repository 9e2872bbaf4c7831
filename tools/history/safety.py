"""Checks the claims that hold under any faults. These checks do not read the fault schedule."""

from collections import Counter
from collections.abc import Iterator

from history import (
    ABANDONED,
    CONNECTION_LOST,
    NOT_CONNECTED,
    SUCCESS,
    History,
    Operation,
    Query,
    Violation,
)
from oracle import Oracle
from sensitivity import SensitivityCounter
from snapshots import Checksum, Fragment, Snapshot
from workload import EXPIRING_TABLE, PINNED_TABLES, TABLES

COMMON_STATUSES = {
    SUCCESS,
    NOT_CONNECTED,
    CONNECTION_LOST,
    "57P03",
    "57P01",
    "57014",
    "54000",
}
WRITE_STATUSES = COMMON_STATUSES | {"40003", "58030", ABANDONED}
MALFORMED_COPY_STATUSES = WRITE_STATUSES - {SUCCESS, "40003"} | {"22P02"}

Snapshots = dict[Fragment, Snapshot]


def check_status(operation: Operation, statuses: set[str]) -> Iterator[Violation]:
    if operation.status not in statuses and not operation.status.startswith("53"):
        yield Violation("errors", f"{operation}: {operation.message}")


def check_statuses(history: History) -> Iterator[Violation]:
    for write in history.writes:
        is_malformed = write.interruption == "malformed_row"
        yield from check_status(
            write, MALFORMED_COPY_STATUSES if is_malformed else WRITE_STATUSES
        )
    for query in history.queries:
        yield from check_status(query, COMMON_STATUSES)


def check_omitted_homes(query: Query) -> Iterator[Violation]:
    """Checks that a notice names each node that `query` left out as unreadable."""
    for home in sorted(set(query.homes) - set(query.list_read_homes())):
        if not any(home in notice for notice in query.notices):
            yield Violation(
                "completeness",
                f"{query} omits {home}, with the notices {query.notices}",
            )


def check_visibility(query: Query, snapshots: Snapshots) -> Iterator[Violation]:
    """Checks the writes that `query` includes against their outcomes and their real-time order."""
    included = [
        fragment.get_last_write(snapshot.certain)
        for fragment, snapshot in snapshots.items()
        if snapshot.certain
    ]
    latest = max(included, key=lambda write: write.start, default=None)
    for fragment, snapshot in snapshots.items():
        for write in fragment.get_writes(snapshot.certain & fragment.refused):
            yield Violation("refusal", f"{query} includes {write}")
        for write in fragment.get_writes(
            snapshot.certain & ~fragment.applied & ~fragment.refused
        ):
            yield Violation(
                "monotonicity", f"{query} includes {write}, which the final state lacks"
            )
        if missing := fragment.acknowledged & ~snapshot.possible:
            write = fragment.get_first_write(missing)
            if write.end < query.start:
                yield Violation("freshness", f"{query} lacks {write} in {fragment}")
            elif latest is not None and write.end < latest.start:
                yield Violation(
                    "order",
                    f"{query} includes {latest} but lacks {write} in {fragment}",
                )


def check_transactions(query: Query, snapshots: Snapshots) -> Iterator[Violation]:
    """Checks that no write is included in one of its tables and missing from another."""
    included: Counter[str] = Counter()
    for fragment, snapshot in snapshots.items():
        included[fragment.home] |= snapshot.certain
    for fragment, snapshot in snapshots.items():
        for write in fragment.get_writes(
            included[fragment.home] & fragment.submitted & ~snapshot.possible
        ):
            yield Violation(
                "atomicity", f"{query} includes {write}, except in {fragment}"
            )


def check_monotonicity(reads: list[tuple[Query, Snapshots]]) -> Iterator[Violation]:
    pending = sorted(reads, key=lambda read: -read[0].end)
    observed: Counter[Fragment] = Counter()
    for query, snapshots in sorted(reads, key=lambda read: read[0].start):
        while pending and pending[-1][0].end < query.start:
            for fragment, snapshot in pending.pop()[1].items():
                observed[fragment] |= snapshot.certain
        for fragment, snapshot in snapshots.items():
            if missing := observed[fragment] & ~snapshot.possible:
                write = fragment.get_first_write(missing)
                yield Violation(
                    "monotonicity",
                    f"{query} lacks {write}, which an earlier query read",
                )


class SafetyChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.fragments: dict[tuple[str, str], Fragment] = {}
        for home in history.nodes:
            writes = [write for write in history.writes if write.node == home]
            self.fragments |= {
                (table, home): Fragment(table, home, writes)
                for table in [*TABLES, *PINNED_TABLES, EXPIRING_TABLE]
            }
        self.undecided_fragments: set[Fragment] = set()
        """Without an audit, the fragments that have a write of unknown outcome."""
        self.undecided_query_count = 0
        self.has_audit = False
        self.oracle = Oracle(len(history.nodes))
        self.oracle_writes: Counter[Fragment] = Counter()
        self.sensitivity = SensitivityCounter(self.fragments.values())

    def check_audit(self, audit: Query) -> Iterator[Violation]:
        batches: dict[tuple[str, str], dict[int, Checksum]] = {
            key: {} for key in self.fragments
        }
        for table, home, batch, row_count, amount in audit.rows:
            batches[table, home][batch] = (row_count, amount)
        if sum(map(len, batches.values())) != len(audit.rows):
            yield Violation("exactness", f"{audit} has duplicate groups")
        for key, fragment in self.fragments.items():
            yield from fragment.check_final_state(batches[key])
        yield from check_transactions(
            audit,
            {
                fragment: Snapshot(fragment.applied, fragment.applied)
                for fragment in self.fragments.values()
            },
        )

    def find_snapshots(self, query: Query) -> Snapshots | Violation | None:
        """Returns None if `query` read a fragment whose applied writes are undecided."""
        rows = [row for row in query.rows if row[0] not in ("answer", "readable")]
        expected = Counter(
            (table, home)
            for table in query.tables
            for home in query.pinned_homes.get(table, query.list_read_homes())
        )
        actual = Counter((row[0], row[1]) for row in rows)
        if actual != expected:
            return Violation(
                "completeness",
                f"{query} lacks {list(expected - actual)} and adds {list(actual - expected)}",
            )
        if any(self.fragments[key] in self.undecided_fragments for key in expected):
            return None
        snapshots = {}
        for table, home, row_count, amount, _ in rows:
            fragment = self.fragments[table, home]
            snapshot = fragment.find_snapshot((row_count, amount))
            if snapshot is None:
                return Violation(
                    "atomicity",
                    f"{query}: no prefix of writes to {fragment} gives {row_count} rows with sum {amount}",
                )
            snapshots[fragment] = snapshot
        return snapshots

    def check_answer(self, query: Query, snapshots: Snapshots) -> Iterator[Violation]:
        if query.is_readable_only:
            snapshots = {
                self.fragments[table, home]: Snapshot(0, 0)
                for table in query.tables
                for home in query.homes
            } | snapshots
        for fragment, snapshot in snapshots.items():
            for write in fragment.get_writes(
                snapshot.certain ^ self.oracle_writes[fragment]
            ):
                sign = 1 if snapshot.certain >> write.sequence & 1 else -1
                self.oracle.apply_change(fragment.changes[write.sequence], sign)
            self.oracle_writes[fragment] = snapshot.certain
        expected = sorted(self.oracle.evaluate_query(query))
        actual = sorted(row for row in query.rows if row[0] == "answer")
        if actual != expected:
            yield Violation(
                "exactness", f"{query}: expected {expected}, found {actual}"
            )

    def check_history(self) -> Iterator[Violation]:
        yield from check_statuses(self.history)
        answered = [query for query in self.history.queries if query.status == SUCCESS]
        self.has_audit = bool(answered) and answered[-1].kind == "audit"
        if self.has_audit:
            yield from self.check_audit(answered.pop())
        else:
            self.undecided_fragments = {
                fragment
                for fragment in self.fragments.values()
                if fragment.submitted & ~fragment.acknowledged & ~fragment.refused
            }
        for fragment in self.fragments.values():
            fragment.index_prefixes()
        reads = []
        # In this order, the oracle removes and restores whole fragments least often.
        for query in sorted(answered, key=lambda query: query.is_readable_only):
            yield from check_omitted_homes(query)
            snapshots = self.find_snapshots(query)
            if snapshots is None:
                self.undecided_query_count += 1
                continue
            if isinstance(snapshots, Violation):
                yield snapshots
                continue
            reads.append((query, snapshots))
            yield from check_visibility(query, snapshots)
            yield from check_transactions(query, snapshots)
            yield from self.check_answer(query, snapshots)
            if not query.is_readable_only:
                self.sensitivity.add_answer(query, snapshots, self.oracle)
        yield from check_monotonicity(reads)

    def list_undecided_checks(self) -> list[str]:
        """Describes what `check_history` could not decide."""
        if self.has_audit:
            return []
        checks = ["durability: the history does not end with a successful audit query"]
        if self.undecided_query_count:
            checks.append(
                f"the snapshots and answers of {self.undecided_query_count} queries: "
                "they read a fragment with a write of unknown outcome"
            )
        return checks
