"""Decides which statements a schedule of faults leaves answerable, without asking the cluster."""

import bisect
import copy
from collections.abc import Iterable
from typing import NamedTuple

import networkx
from reference import Record

Link = tuple[int, int]
# A restarted node counts as running after this time.
STARTUP_SECONDS = 5
# The machines' clocks and the driver's may differ by this much.
CLOCK_TOLERANCE_SECONDS = 0.2
DOWN_STATES = ("silent", "reset", "off", "paused")


class Fault(NamedTuple):
    """A link becomes up, silent, reset, slow or lossy. A node becomes up, off or paused."""

    offset_seconds: float
    target: int | Link
    state: str


class MeshState:
    """`holders` has each home, followed by its replica candidates."""

    def __init__(self, links: list[Link], holders: list[list[int]]) -> None:
        self.links, self.holders = links, holders
        self.down_targets: frozenset[int | Link] = frozenset()
        self.components = dict.fromkeys(range(len(holders)), 0)
        self.current_holders = holders
        self.unreadable_homes: dict[int, set[int]] = {}

    def apply_fault(self, target: int | Link, state: str) -> "MeshState":
        """Returns the next state. A home that reaches a candidate takes writes, which the copies that it cannot reach miss."""
        after = copy.copy(self)
        after.down_targets = (
            self.down_targets | {target}
            if state in DOWN_STATES
            else self.down_targets - {target}
        )
        graph = networkx.empty_graph(len(self.holders))
        graph.add_edges_from(
            link for link in self.links if link not in after.down_targets
        )
        graph.remove_nodes_from(after.down_targets)
        after.components = {
            node: index
            for index, nodes in enumerate(networkx.connected_components(graph))
            for node in nodes
        }
        after.current_holders, after.unreadable_homes = [], {}
        for nodes, current in zip(self.holders, self.current_holders, strict=True):
            connected = [
                node
                for node in nodes
                if after.components.get(node) == after.components.get(nodes[0], -1)
            ]
            after.current_holders.append(connected if len(connected) > 1 else current)
        return after

    def list_unreadable_homes(self, client: int) -> set[int]:
        component = self.components.get(client, -1)
        if component not in self.unreadable_homes:
            self.unreadable_homes[component] = {
                home
                for home, nodes in enumerate(self.current_holders)
                if component not in map(self.components.get, nodes)
            }
        return self.unreadable_homes[component]

    def is_readable(self, client: int, homes: list[int] | None) -> bool:
        """`homes` is None for all."""
        unreadable = self.list_unreadable_homes(client)
        return not unreadable if homes is None else unreadable.isdisjoint(homes)

    def is_writable(self, home: int) -> bool:
        return home in self.components and any(
            node in self.components
            and (min(home, node), max(home, node)) not in self.down_targets
            for node in self.holders[home][1:]
        )


def build_initial_state(
    neighbours: list[list[int]], nodes: Iterable[Record]
) -> MeshState:
    """`nodes` are all those of cluster.json, in the topology's order."""
    records = list(nodes)
    indexes = {record["id"]: index for index, record in enumerate(records)}
    holders = [[home] for home in range(len(records))]
    for node, record in enumerate(records):
        for home in record["homes"]:
            holders[indexes[home]] += [node] * (indexes[home] != node)
    links = [
        (node, other)
        for node, others in enumerate(neighbours)
        for other in others
        if node < other
    ]
    return MeshState(links, holders)


class Availability:
    def __init__(self, initial_state: MeshState, faults: list[Fault]) -> None:
        node_states: dict[int | Link, str] = {}
        changes = []
        for offset, target, state in faults:
            is_restart = node_states.get(target) == "off"
            node_states[target] = state
            changes.append(Fault(offset + STARTUP_SECONDS * is_restart, target, state))
        changes.sort(key=lambda change: change.offset_seconds)
        self.offsets = [change.offset_seconds for change in changes]
        self.states = [initial_state]
        for _, target, state in changes:
            self.states.append(self.states[-1].apply_fault(target, state))

    def is_answerable(
        self, node: int, statement: Record, elapsed_seconds: float
    ) -> bool:
        """Returns whether it was so from the submission of `statement` until its end."""
        start = statement["offset_seconds"]
        first = bisect.bisect(self.offsets, start - CLOCK_TOLERANCE_SECONDS)
        last = bisect.bisect(
            self.offsets, start + elapsed_seconds + CLOCK_TOLERANCE_SECONDS
        )
        return all(
            state.is_writable(node)
            if "row_count" in statement
            else state.is_readable(node, statement["required_nodes"])
            for state in self.states[first : last + 1]
        )
