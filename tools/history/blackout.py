"""Checks the return from a power loss of all nodes, after which some stay off."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import replace

from availability import format_summary
from faults import RECOVERY_SECONDS, Fault, Graph, find_lost_nodes
from history import SUCCESS, History, Operation, Probe, Violation

RETURN_SECONDS = 60
MIN_COPY_COUNT = 2
FRAGMENTS_QUERY = "SELECT table_name, home, row_count FROM cutwise.fragments WHERE missing_row_count = 0"


def find_return_time(faults: list[Fault]) -> float:
    """Returns the time at which the surviving nodes are started."""
    return max(fault.end for fault in faults if fault.kind != "permanent_loss")


def extend_outages(faults: list[Fault]) -> list[Fault]:
    """Returns `faults`, each extended by the time that the return from a blackout may take."""
    extension = RETURN_SECONDS - RECOVERY_SECONDS
    return [replace(fault, end=fault.end + extension) for fault in faults]


def parse_recovery_nodes(message: str) -> set[str]:
    """Returns the nodes of the `cutwise recover` command in `message`, if it has one."""
    match = re.search(r"cutwise recover --lost ([\w.,-]+)", message)
    return set(match[1].split(",")) if match else set()


def is_force_required(command: Probe) -> bool:
    return (
        command.status != SUCCESS
        and "(--force)" in command.message
        and "--force" not in command.sql
    )


class BlackoutChecker:
    def __init__(self, history: History, graph: Graph, faults: list[Fault]) -> None:
        self.history = history
        self.graph = graph
        self.lost_nodes = find_lost_nodes(faults)
        self.return_time = find_return_time(faults)
        self.operations = {
            "Grid-wide queries": self.filter_operations(
                [
                    query
                    for query in history.queries
                    if query.homes == history.nodes and not query.is_readable_only
                ]
            ),
            "Writes": self.filter_operations(history.writes),
        }

    def filter_operations(self, operations: Sequence[Operation]) -> list[Operation]:
        """Returns the `operations` that surviving nodes received after the blackout."""
        return [
            operation
            for operation in operations
            if self.lost_nodes.isdisjoint(
                [operation.node, operation.get_connected_node()]
            )
            and operation.start >= self.return_time
        ]

    def get_probes(self, *claims: str) -> list[Probe]:
        return [probe for probe in self.history.probes if probe.claim in claims]

    def check_return(self) -> Iterator[Violation]:
        deadline = self.return_time + RETURN_SECONDS
        for name, operations in self.operations.items():
            if not any(
                operation.status == SUCCESS and operation.end <= deadline
                for operation in operations
            ):
                yield Violation(
                    "blackout", f"{name}: none succeeded within {RETURN_SECONDS} s"
                )
            for operation in operations:
                if operation.status != SUCCESS and operation.end > deadline:
                    yield Violation("blackout", f"{operation}: {operation.message}")

    def check_procedure(self) -> Iterator[Violation]:
        """Checks that the refusal and `cutwise status` name one command, which succeeds."""
        named_nodes: dict[str, set[str]] = {}
        for probe in self.get_probes("refusal", "status", "recover"):
            if probe.claim != "recover":
                named_nodes[probe.claim] = parse_recovery_nodes(probe.message)
                continue
            if is_force_required(probe):
                yield from self.check_forced_recovery(probe)
            elif probe.status != SUCCESS:
                yield Violation("procedure", f"{probe}: {probe.message}")
            if named_nodes != dict.fromkeys(("refusal", "status"), self.lost_nodes):
                yield Violation(
                    "procedure",
                    f"before {probe}: expected {sorted(self.lost_nodes)}, found {named_nodes}",
                )

    def check_forced_recovery(self, refusal: Probe) -> Iterator[Violation]:
        """Checks that `refusal` names only lost nodes with a lost neighbour, and that answers warn of each."""
        homes = set(re.findall(r"\bnode (\w+)", refusal.message)) & self.graph.keys()
        endangered = {
            node for node in self.lost_nodes if self.graph[node] & self.lost_nodes
        }
        if not homes or not homes <= endangered:
            yield Violation(
                "procedure", f"{refusal} needs no --force: {refusal.message}"
            )
        if not any("--force" in probe.sql for probe in self.get_probes("recover")):
            yield Violation("procedure", f"no command with --force follows {refusal}")
        for query in self.history.queries:
            if query.status == SUCCESS and query.start > self.return_time:
                warnings = [
                    notice for notice in query.notices if notice.startswith("WARNING")
                ]
                for home in sorted(homes.intersection(query.list_read_homes())):
                    if not any(home in warning for warning in warnings):
                        yield Violation(
                            "diagnostics", f"{query} has no warning about {home}"
                        )

    def check_redundancy(self) -> Iterator[Violation]:
        """Checks that enough surviving nodes store as many rows of each fragment as the audit read."""
        row_counts: Counter[tuple[str, str]] = Counter()
        for query in self.history.queries:
            if query.kind == "audit":
                for table, home, _, row_count, _ in query.rows:
                    row_counts[table, home] += row_count
        copy_counts = Counter(
            tuple(row) for probe in self.get_probes("redundancy") for row in probe.rows
        )
        for (table, home), row_count in row_counts.items():
            if (copy_count := copy_counts[table, home, row_count]) < MIN_COPY_COUNT:
                yield Violation(
                    "redundancy",
                    f"{copy_count} nodes store the {row_count} rows in {table} of {home}",
                )

    def format_summaries(self) -> Iterator[str]:
        yield f"Lost nodes: {sorted(self.lost_nodes)}; the others start at {self.return_time} s"
        for probe in self.get_probes("refusal", "status", "recover")[-6:]:
            yield f"  {probe}: {probe.message[-300:]!r}"
        for name, operations in self.operations.items():
            successes = [each.end for each in operations if each.status == SUCCESS]
            failures = [each.end for each in operations if each.status != SUCCESS]
            first_success = min(successes, default=float("inf"))
            last_failure = max(failures, default=self.return_time)
            yield (
                f"{name}: first success after {first_success - self.return_time:.1f} s, "
                f"last failure after {last_failure - self.return_time:.1f} s"
            )
            yield format_summary(
                "  Scheduled after that failure",
                [each for each in operations if each.scheduled > last_failure],
            )
