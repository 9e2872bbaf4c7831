"""Measures whether inserts, updates and deletes change the answers that the oracle checks."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from history import Change, Query, Violation, Write
from oracle import Oracle
from snapshots import Fragment, Snapshot
from workload import JOINS

ACTIONS = ["insert", "update", "delete"]
QUERY_TABLES = {**JOINS, "marginals": ("factors",)}


def get_action(change: Change) -> str:
    if not change.removed:
        return "insert"
    return "update" if change.added else "delete"


class SensitivityCounter:
    """For each table and action, reverts the last such write in a snapshot and evaluates again."""

    def __init__(self, fragments: Iterable[Fragment]) -> None:
        self.writes: defaultdict[tuple[str, str], list[tuple[Write, Fragment]]] = (
            defaultdict(list)
        )
        # For each batch, the bit set of the writes that update or delete it.
        self.modifications: Counter[tuple[Fragment, int]] = Counter()
        for fragment in fragments:
            for sequence, change in fragment.changes.items():
                if (write := fragment.writes[sequence]).scheduled >= 0:
                    self.writes[fragment.table, get_action(change)].append(
                        (write, fragment)
                    )
                if change.removed:
                    self.modifications[fragment, change.batch] |= 1 << sequence
        for writes in self.writes.values():
            writes.sort(key=lambda entry: entry[0].start)
        self.trial_counts: Counter[tuple[str, str, str]] = Counter()
        self.changed_counts: Counter[tuple[str, str, str]] = Counter()

    def find_last_change(
        self, table: str, action: str, query: Query, snapshots: dict[Fragment, Snapshot]
    ) -> Change | None:
        writes = self.writes[table, action]
        for index in reversed(
            range(bisect(writes, query.end, key=lambda entry: entry[0].start))
        ):
            write, fragment = writes[index]
            change = fragment.changes[write.sequence]
            bit = 1 << write.sequence
            # An INSERT cannot be reverted by itself once its rows were modified.
            if (
                snapshots[fragment].certain
                & (bit | self.modifications[fragment, change.batch])
                == bit
            ):
                return change
        return None

    def add_answer(
        self, query: Query, snapshots: dict[Fragment, Snapshot], oracle: Oracle
    ) -> None:
        """Requires that `oracle` holds `snapshots`, and leaves it so."""
        expected = oracle.evaluate_query(query)
        for table in QUERY_TABLES.get(query.kind, ()):
            for action in ACTIONS:
                if change := self.find_last_change(table, action, query, snapshots):
                    oracle.apply_change(change, -1)
                    self.trial_counts[query.kind, table, action] += 1
                    self.changed_counts[query.kind, table, action] += (
                        oracle.evaluate_query(query) != expected
                    )
                    oracle.apply_change(change, 1)

    def check_coverage(self) -> Iterator[Violation]:
        for kind, tables in QUERY_TABLES.items():
            for table in tables:
                for action in ACTIONS:
                    if not self.changed_counts[kind, table, action]:
                        yield Violation(
                            "coverage",
                            f"no {action} in {table} changed the answer of a {kind} query",
                        )

    def format_summaries(self) -> list[str]:
        return [
            f"Answers of {kind} that depend on the last write to {table}: "
            + ", ".join(
                f"{action} {self.changed_counts[kind, table, action]} of {self.trial_counts[kind, table, action]}"
                for action in ACTIONS
            )
            for kind, tables in QUERY_TABLES.items()
            for table in tables
            if self.trial_counts[kind, table, "insert"]
        ]
