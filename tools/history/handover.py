"""Checks that a home with a catalog quorum writes again while its replicas are behind a partition."""

from collections.abc import Iterator

from faults import Fault
from history import SUCCESS, History, Violation

HANDOVER_SECONDS = 40


def check_handovers(history: History, faults: list[Fault]) -> Iterator[Violation]:
    for fault in faults:
        quorum_nodes = {
            probe.node
            for probe in history.probes
            if probe.claim == "quorum"
            and probe.status == SUCCESS
            and fault.start < probe.start
            and probe.end < fault.end
        }
        for write in history.writes:
            if (
                write.node in quorum_nodes
                and not write.connected_node
                and write.status != SUCCESS
                and fault.start + HANDOVER_SECONDS < write.end
                and write.start < fault.end
            ):
                yield Violation("handover", f"{write}: {write.message}")
