"""Checks the lifecycle scenario's claims about cancellation, overload and a permanently lost node."""

from collections import Counter
from collections.abc import Iterator, Sequence

from availability import format_summary, is_success_required
from faults import RECOVERY_SECONDS, Fault, Graph, find_lost_nodes
from history import SUCCESS, History, Operation, Query, Violation
from lifecycle_workload import SPILLING_QUERY_ROWS

IDLE_METRICS = {"cutwise_running_ranks": 0, "cutwise_query_memory_bytes": 0}


def format_statuses(name: str, operations: Sequence[Operation]) -> str:
    counts = Counter(
        f"{operation.interruption} {operation.status}".strip()
        for operation in operations
    )
    seconds = max(
        (operation.end - operation.start for operation in operations), default=0
    )
    return f"{name}: {dict(sorted(counts.items()))}; slowest reply {seconds:.3f} s"


class LivenessChecker:
    def __init__(self, history: History, graph: Graph, faults: list[Fault]) -> None:
        def is_reply_required(operation: Operation) -> bool:
            query = Query(
                node=operation.node,
                start=operation.start,
                end=operation.end,
                kind="",
                tables=[],
                homes=history.nodes,
            )
            return is_success_required(query, graph, faults)

        self.history = history
        self.surviving_nodes = graph.keys() - find_lost_nodes(faults)
        probes = list(filter(is_reply_required, history.probes))
        self.cancelled = [
            probe for probe in probes if probe.interruption in ("cancel", "timeout")
        ]
        self.memory_overloads = [probe for probe in probes if probe.claim == "overload"]
        self.spills = [
            probe
            for probe in history.probes
            if probe.claim == "spill"
            and (probe.status == SUCCESS or is_reply_required(probe))
        ]
        queries = [
            query
            for query in history.queries
            if is_success_required(query, graph, faults)
        ]
        self.burst = [query for query in queries if query.is_burst]
        loss_time = min(
            (fault.start for fault in faults if fault.kind == "permanent_loss"),
            default=float("inf"),
        )
        self.queries_after_loss = [
            query for query in queries if query.end >= loss_time and not query.is_burst
        ]

    def check_replies(self) -> Iterator[Violation]:
        """Checks the claims that depend on the speed of the machines."""
        for probe in self.cancelled:
            if (
                probe.status != "57014"
                or probe.end > probe.start + probe.interruption_delay + RECOVERY_SECONDS
            ):
                yield Violation("cancellation", f"{probe}: {probe.message}")
        for probe in self.memory_overloads:
            if probe.status not in ("53200", "54000"):
                yield Violation("overload", f"{probe}: {probe.message}")
        for probe in self.spills:
            if (
                probe.status not in ("53200", "54000")
                and probe.rows != SPILLING_QUERY_ROWS
            ):
                yield Violation("overload", f"{probe}: {probe.message or probe.rows}")
        for query in self.burst:
            if query.status != SUCCESS and not query.status.startswith("53"):
                yield Violation("overload", f"{query}: {query.message}")
        if self.burst and all(query.status != SUCCESS for query in self.burst):
            yield Violation("overload", "no query of the burst was answered")
        for query in self.queries_after_loss:
            if query.status != SUCCESS:
                yield Violation("permanent_loss", f"{query}: {query.message}")

    def check_final_state(self) -> Iterator[Violation]:
        for probe in self.history.probes:
            if probe.claim == "cancellation" and probe.status == "54000":
                yield Violation(
                    "coverage", f"{probe} was refused before its interruption"
                )
        for claim in ("progress", "cleanup"):
            probes = [probe for probe in self.history.probes if probe.claim == claim]
            if missing := self.surviving_nodes - {probe.node for probe in probes}:
                yield Violation(claim, f"the history has no probe of {sorted(missing)}")
            for probe in probes:
                if probe.status != SUCCESS or (
                    claim == "cleanup" and dict(map(tuple, probe.rows)) != IDLE_METRICS
                ):
                    yield Violation(claim, f"{probe}: {probe.message or probe.rows}")

    def format_summaries(self) -> list[str]:
        writes = self.history.writes
        return [
            format_statuses(
                "COPY", [write for write in writes if write.sql.startswith("COPY")]
            ),
            format_statuses(
                "Interrupted writes", [write for write in writes if write.interruption]
            ),
            format_statuses(
                "Repeated writes",
                [write for write in writes if write.attempt_count > 1],
            ),
            format_statuses("Cancelled queries", self.cancelled),
            format_statuses("Queries of the burst", self.burst),
            format_statuses("Queries above the memory limit", self.memory_overloads),
            format_statuses("Queries that may spill", self.spills),
            format_summary("Queries after the permanent loss", self.queries_after_loss),
        ]
