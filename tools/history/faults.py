"""The fault schedule's format, and reachability in a mesh with faults."""

import json
from dataclasses import dataclass
from pathlib import Path

Graph = dict[str, set[str]]

BLACKOUT_SCENARIOS = ["blackout", "restoration"]
SCENARIOS = [
    "churn",
    "lifecycle",
    *BLACKOUT_SCENARIOS,
    "partition",
    "analytics",
    "distributed",
    "restore_points",
]

PROCESS_KINDS = ["kill", "pause", "empty_disk", "older_disk"]
MACHINE_KINDS = ["full_disk", "clock_skew"]
# The hypervisor or the network must inject these.
EXTERNAL_KINDS = ["power_loss", "partition", "slow_disk"]
# Each of these changes one byte in every matching file, while the node is down.
CORRUPTION_PATTERNS = {
    "corrupt_logs": "*.log",
    "corrupt_segments": "*.segment",
    "corrupt_catalog": "catalog*",
}
# The recorder injects these.
OVERLOAD_KINDS = ["query_burst", "memory_overload"]
OUTAGE_KINDS = [
    *PROCESS_KINDS,
    *CORRUPTION_PATTERNS,
    "silent_crash",
    "power_loss",
    "shutdown",
    "permanent_loss",
]
RECOVERY_SECONDS = 5


@dataclass
class Fault:
    """A fault of `nodes`. A partition separates them from all other nodes."""

    kind: str
    nodes: list[str]
    start: float
    end: float
    clock_offset: float = 0.0

    def overlaps_interval(self, start: float, end: float) -> bool:
        """Returns whether the fault, or the recovery from it, overlaps [start, end]."""
        return self.start <= end and start <= self.end + RECOVERY_SECONDS


def read_faults(path: Path) -> list[Fault]:
    return [Fault(**json.loads(line)) for line in path.read_text().splitlines()]


def read_graph(path: Path) -> Graph:
    topology = json.loads(path.read_text())
    graph: Graph = {node["id"]: set() for node in topology["nodes"]}
    for link in topology["links"]:
        graph[link["source"]].add(link["target"])
        graph[link["target"]].add(link["source"])
    return graph


def find_reachable_nodes(graph: Graph, source: str, excluded: set[str]) -> list[str]:
    """Returns, in breadth-first order, the nodes that `source` reaches without `excluded`."""
    reachable = [] if source in excluded else [source]
    visited = excluded | {source}
    for node in reachable:
        reachable.extend(sorted(graph[node] - visited))
        visited |= graph[node]
    return reachable


def compute_eccentricity(graph: Graph, node: str) -> int:
    """Returns the number of hops from `node` to the farthest node."""
    reached, hop_count = {node}, 0
    while len(reached) < len(graph):
        reached = reached.union(*(graph[other] for other in reached))
        hop_count += 1
    return hop_count


def find_centre(graph: Graph) -> str:
    """Returns the node that leads the holder indexes while it is reachable."""
    return min(
        graph, key=lambda node: (compute_eccentricity(graph, node), -len(graph[node]))
    )


def find_least_connected_node(graph: Graph) -> str:
    return min(
        sorted(graph.keys() - {find_centre(graph)}), key=lambda node: len(graph[node])
    )


def find_lost_nodes(faults: list[Fault]) -> set[str]:
    return {fault.nodes[0] for fault in faults if fault.kind == "permanent_loss"}
