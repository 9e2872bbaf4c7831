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
# Replicas serve an unreachable home for at least this long without the catalog's voters.
READ_LEASE_SECONDS = 10
MAX_WITNESSES_PER_CANDIDATE = 2
# After this time off, a candidate is dropped and a home is sealed. A later restart beside it needs no witness.
HANDOVER_SECONDS = 4
DOWN_STATES = ("silent", "reset", "off", "paused")


class Fault(NamedTuple):
    """A link becomes up, silent, reset, slow or lossy. A node becomes up, off or paused."""

    offset_seconds: float
    target: int | Link
    state: str


class Assessment(NamedTuple):
    """Of one statement, from its submission until its end."""

    is_answerable: bool
    # Whether it reached a current copy of each fragment, if only one of two candidates.
    has_current_copies: bool
    # The time from its first unanswerable instant until its end.
    unanswerable_seconds: float
    # The homes that its node could not read at some time.
    unreadable_homes: set[int]


class MeshState:
    """`holders` has each home, followed by its replica candidates."""

    def __init__(self, links: list[Link], holders: list[list[int]]) -> None:
        self.links, self.holders = links, holders
        self.down_targets: frozenset[int | Link] = frozenset()
        self.off_offsets: dict[int | Link, float] = {}
        # The homes that lost power together with a candidate, and whose disks are not yet proven current.
        self.unproven_homes: set[int] = set()
        self.components = dict.fromkeys(range(len(holders)), 0)
        self.current_holders = holders
        self.unreadable_homes: dict[int, set[int]] = {}
        self.copyless_homes: dict[int, set[int]] = {}

    def apply_fault(
        self, target: int | Link, state: str, offset_seconds: float = 0
    ) -> "MeshState":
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
        after.current_holders, after.unreadable_homes, after.copyless_homes = [], {}, {}
        for nodes, current in zip(self.holders, self.current_holders, strict=True):
            connected = [
                node
                for node in nodes
                if after.components.get(node) == after.components.get(nodes[0], -1)
            ]
            after.current_holders.append(connected if len(connected) > 1 else current)
        after.off_offsets = {target: offset_seconds} | self.off_offsets
        if state != "off":
            del after.off_offsets[target]
        after.unproven_homes = {
            home
            for home, *candidates in self.holders
            if any(after.lost_power_together(home, node) for node in candidates)
            or (home in self.unproven_homes and not after.has_proof(home))
        }
        return after

    def lost_power_together(self, first: int, second: int) -> bool:
        offsets = self.off_offsets
        return (
            first in offsets
            and second in offsets
            and abs(offsets[first] - offsets[second]) <= HANDOVER_SECONDS
        )

    def list_neighbours(self, node: int) -> list[int]:
        return sorted(sum(link) - node for link in self.links if node in link)

    def has_majority(self, component: int | None) -> bool:
        """The schedule does not know the catalog's voters, so a majority of the nodes stands for them."""
        node_count = sum(other == component for other in self.components.values())
        return 2 * node_count > len(self.holders)

    def has_proof(self, home: int) -> bool:
        """Restarted copies trust their disks if all are connected, or all but one, all witnesses and the voters."""
        holders = self.holders[home]
        components = [self.components.get(node) for node in holders]
        component = max(
            components, key=lambda other: other is not None and self.has_majority(other)
        )
        if None not in components and len(set(components)) == 1:
            nodes = [home, *self.list_neighbours(home)]
            reaches_neighbours = len(set(map(self.components.get, nodes))) == 1
            return reaches_neighbours or self.has_majority(components[0])
        if components.count(component) < len(holders) - 1 or not self.has_majority(
            component
        ):
            return False
        witnesses = set(self.list_neighbours(home)) - set(holders)
        for candidate in holders[1:]:
            others = [
                node for node in self.list_neighbours(candidate) if node not in holders
            ]
            witnesses.update(others[:MAX_WITNESSES_PER_CANDIDATE])
        return all(self.components.get(node) == component for node in witnesses)

    def list_unreadable_homes(self, client: int) -> set[int]:
        """Without its home, a fragment needs all candidates: the home may be writing to any one."""
        component = self.components.get(client, -1)
        if component not in self.unreadable_homes:
            self.unreadable_homes[component] = self.unproven_homes | {
                home
                for home, *candidates in self.holders
                if self.components.get(home) != component
                and set(map(self.components.get, candidates)) != {component}
            }
        return self.unreadable_homes[component]

    def list_copyless_homes(self, client: int) -> set[int]:
        """Lists the homes of which `client` reaches no current copy, provably current or not."""
        component = self.components.get(client, -1)
        if component not in self.copyless_homes:
            self.copyless_homes[component] = {
                home
                for home, nodes in enumerate(self.current_holders)
                if component not in map(self.components.get, nodes)
            }
        return self.copyless_homes[component]

    def is_readable(self, client: int, homes: list[int] | None) -> bool:
        """`homes` is None for all."""
        return avoids_homes(homes, self.list_unreadable_homes(client))

    def is_writable(self, home: int) -> bool:
        return (
            home in self.components
            and home not in self.unproven_homes
            and any(
                node in self.components
                and (min(home, node), max(home, node)) not in self.down_targets
                for node in self.holders[home][1:]
            )
        )


def avoids_homes(homes: list[int] | None, excluded_homes: set[int]) -> bool:
    return not excluded_homes if homes is None else excluded_homes.isdisjoint(homes)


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
        for offset, target, state in changes:
            self.states.append(self.states[-1].apply_fault(target, state, offset))

    def list_expired_homes(self, client: int, index: int, offset: float) -> set[int]:
        """Lists the homes whose replicas `client` cannot read at `offset`, for lack of a read lease."""
        if self.states[index].has_majority(self.states[index].components.get(client)):
            return set()
        first = min(index, bisect.bisect(self.offsets, offset - READ_LEASE_SECONDS))
        homes = set(range(len(self.states[0].holders)))
        for state in self.states[first : index + 1]:
            component = state.components.get(client, -1)
            homes = {home for home in homes if state.components.get(home) != component}
        return homes

    def assess_statement(
        self, node: int, statement: Record, elapsed_seconds: float
    ) -> Assessment:
        """A query of the class selected needs only its own node."""
        start = statement["offset_seconds"]
        end = start + elapsed_seconds
        first = bisect.bisect(self.offsets, start - CLOCK_TOLERANCE_SECONDS)
        last = bisect.bisect(self.offsets, end + CLOCK_TOLERANCE_SECONDS)
        is_selection = statement.get("class") == "selected"
        homes = [node] if is_selection else statement.get("required_nodes")
        unanswerable_offsets, has_current_copies = [], True
        unreadable_homes: set[int] = set()
        for index in range(first, last + 1):
            state = self.states[index]
            if "row_count" in statement:
                is_answerable = has_copies = state.is_writable(node)
            else:
                is_answerable = state.is_readable(node, homes)
                has_copies = avoids_homes(homes, state.list_copyless_homes(node))
                unreadable_homes |= state.list_unreadable_homes(node)
            has_current_copies &= has_copies
            if not is_answerable:
                unanswerable_offsets.append(max(start, self.offsets[index - 1]))
        if is_selection:
            unreadable_homes |= self.list_expired_homes(node, last, end)
        return Assessment(
            not unanswerable_offsets,
            has_current_copies,
            end - min(unanswerable_offsets, default=end),
            unreadable_homes,
        )
