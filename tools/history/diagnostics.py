"""Checks that refusals and notices name the fragments that they concern."""

from collections.abc import Iterator

from faults import RECOVERY_SECONDS, Fault
from history import SUCCESS, History, Violation


def check_diagnostics(history: History, faults: list[Fault]) -> Iterator[Violation]:
    losses = [fault for fault in faults if fault.kind == "permanent_loss"]
    for query in history.queries:
        if query.status == "57P03":
            for names in (query.tables, query.homes):
                if not any(name in query.message for name in names):
                    yield Violation(
                        "diagnostics", f"{query} names none of {names}: {query.message}"
                    )
        for loss in losses:
            home = loss.nodes[0]
            if (
                query.status == SUCCESS
                and query.start > loss.start + RECOVERY_SECONDS
                and home in query.homes
                and not any(home in notice for notice in query.notices)
            ):
                yield Violation(
                    "diagnostics", f"{query} has no notice about the replica of {home}"
                )
