"""Checks that a snapshot never changes, and that a restored backup equals its restore point.

safety.py checks each read of a snapshot as a query that ran while the snapshot was taken.
"""

from collections import Counter
from collections.abc import Iterator

from history import SUCCESS, History, Query, Violation
from safety import COMMON_STATUSES, check_status


def check_repeated_reads(history: History) -> Iterator[Violation]:
    first_reads: dict[tuple[str, str, str], tuple[Query, list[int]]] = {}
    for query in history.queries:
        rows = [row for row in query.rows if query.snapshot_name and row[0] != "answer"]
        for table, home, *checksum in rows:
            key = (query.snapshot_name, table, home)
            first, expected = first_reads.setdefault(key, (query, checksum[:2]))
            if checksum[:2] != expected:
                yield Violation(
                    "repeatability",
                    f"{first} and {query} read {expected} and {checksum[:2]} in {key}",
                )


def check_restore_points(history: History) -> Iterator[Violation]:
    yield from check_repeated_reads(history)
    for probe in history.probes:
        if probe.claim == "restore_point":
            yield from check_status(probe, COMMON_STATUSES | {"40003"})
        elif probe.status != SUCCESS:
            yield Violation("backup", f"{probe}: {probe.message}")
        elif probe.rows and probe.rows[0] != probe.rows[1]:
            yield Violation(
                "backup", f"{probe} gave {probe.rows[1]}, expected {probe.rows[0]}"
            )
    for kind, count in count_successes(history).items():
        if count == 0:
            yield Violation("coverage", f"no {kind} succeeded")


def count_successes(history: History) -> dict[str, int]:
    reads = Counter(
        query.snapshot_name.split(" ")[0]
        for query in history.queries
        if query.status == SUCCESS
    )
    commands = Counter(
        probe.sql.split(" ")[0] for probe in history.probes if probe.status == SUCCESS
    )
    return {
        "read in a transaction": reads["transaction"],
        "read of a restore point": reads["point"],
        "backup": commands["backup"],
        "restore": commands["restore"],
    }
