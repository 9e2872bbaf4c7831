"""Checks the claims about success rates and latency, which depend on the fault schedule."""

from collections.abc import Iterator, Sequence
from statistics import median

from faults import OUTAGE_KINDS, RECOVERY_SECONDS, Fault, Graph, find_reachable_nodes
from history import SUCCESS, History, Operation, Query, Violation

MIN_SUCCESS_RATE = 0.99
MAX_PARTITION_SLOWDOWN = 2


def is_success_required(
    operation: Operation, graph: Graph, faults: list[Fault]
) -> bool:
    """Returns whether the operation's node was up and its fragments were readable or writable."""
    excluded: set[str] = set()
    full_disks: set[str] = set()
    for fault in faults:
        # A fault that starts long after an operation does not excuse its failure.
        if not fault.overlaps_interval(
            operation.start, min(operation.end, operation.start + RECOVERY_SECONDS)
        ):
            continue
        if fault.kind == "partition" and operation.node in fault.nodes:
            excluded.update(graph.keys() - fault.nodes)
        elif fault.kind == "partition" or fault.kind in OUTAGE_KINDS:
            excluded.update(fault.nodes)
        elif fault.kind == "full_disk":
            full_disks.update(fault.nodes)
    if operation.node in excluded:
        return False
    reachable = set(find_reachable_nodes(graph, operation.node, excluded))
    if not isinstance(operation, Query):
        return (
            operation.get_connected_node() in reachable
            and operation.node not in full_disks
            and bool(graph[operation.node] - excluded - full_disks)
        )
    if operation.is_readable_only:
        return True
    # Any neighbour may be a replica candidate, and a read without the home needs all candidates.
    return all(
        home in reachable or graph[home] <= reachable for home in operation.homes
    )


def get_latencies(operations: Sequence[Operation]) -> list[float]:
    """Returns the sorted seconds from schedule to reply. A failure has infinite latency."""
    return sorted(
        operation.end - operation.scheduled
        if operation.status == SUCCESS
        else float("inf")
        for operation in operations
    )


def format_summary(name: str, operations: Sequence[Operation]) -> str:
    if not operations:
        return f"{name}: none"
    latencies = get_latencies(operations)
    success_count = sum(operation.status == SUCCESS for operation in operations)
    return (
        f"{name}: {success_count} of {len(operations)} succeeded ({success_count / len(operations):.2%}); "
        f"median {median(latencies):.3f} s, p99 {latencies[len(latencies) * 99 // 100]:.3f} s, maximum {latencies[-1]:.3f} s"
    )


class AvailabilityChecker:
    def __init__(self, history: History, graph: Graph, faults: list[Fault]) -> None:
        self.faults = faults
        writes = [
            write
            for write in history.writes
            if write.scheduled >= 0
            and not write.interruption
            and is_success_required(write, graph, faults)
        ]
        queries = [
            query
            for query in history.queries
            if not query.is_burst and is_success_required(query, graph, faults)
        ]
        self.writes = [write for write in writes if not write.connected_node]
        self.routed_writes = [write for write in writes if write.connected_node]
        self.queries = [query for query in queries if not query.is_readable_only]
        self.readable_queries = [query for query in queries if query.is_readable_only]
        self.summaries: list[str] = []

    def check_success_rate(
        self, name: str, operations: Sequence[Operation]
    ) -> Iterator[Violation]:
        summary = format_summary(name, operations)
        failures = [
            operation for operation in operations if operation.status != SUCCESS
        ]
        self.summaries += [
            summary,
            *(f"  {failure}: {failure.message[:200]!r}" for failure in failures[:20]),
        ]
        if len(operations) - len(failures) < MIN_SUCCESS_RATE * len(operations):
            yield Violation("availability", summary)

    def check_silent_crash(self, fault: Fault) -> Iterator[Violation]:
        queries = [
            query
            for query in self.queries
            if fault.overlaps_interval(query.start, query.end)
        ]
        self.summaries.append(
            format_summary(
                f"Queries during the silent crash of {fault.nodes[0]}", queries
            )
        )
        for query in queries:
            if (
                query.status != SUCCESS
                or query.end - query.scheduled > RECOVERY_SECONDS
            ):
                yield Violation(
                    "recovery", f"{query} overlaps {fault}: {query.message}"
                )

    def check_partition(self, fault: Fault) -> Iterator[Violation]:
        first_fault_time = min(fault.start for fault in self.faults)
        for name, is_inside in (("first", True), ("second", False)):
            writes = [
                write
                for write in self.writes
                if (write.node in fault.nodes) == is_inside
            ]
            before = [write for write in writes if write.end < first_fault_time]
            during = [
                write for write in writes if fault.start <= write.scheduled <= fault.end
            ]
            summary = format_summary(
                f"Writes on the {name} side, during the partition", during
            )
            self.summaries += [
                format_summary(f"Writes on the {name} side, before any fault", before),
                summary,
            ]
            if (
                before
                and during
                and median(get_latencies(during))
                > MAX_PARTITION_SLOWDOWN * median(get_latencies(before))
            ):
                yield Violation("partition", summary)

    def check_history(self) -> Iterator[Violation]:
        yield from self.check_success_rate(
            "Writes with a reachable neighbour", self.writes
        )
        yield from self.check_success_rate(
            "Queries with readable fragments", self.queries
        )
        yield from self.check_success_rate(
            "Routed writes to a reachable home", self.routed_writes
        )
        yield from self.check_success_rate(
            "Queries of the readable nodes", self.readable_queries
        )
        for fault in self.faults:
            if fault.kind == "silent_crash":
                yield from self.check_silent_crash(fault)
            elif fault.kind == "partition" and len(fault.nodes) > 1:
                yield from self.check_partition(fault)
