"""Seeded schedules of faults. The driver and every machine compute the same one."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

import networkx

from full_size.availability import STARTUP_SECONDS, Fault, Link, MeshState
from full_size.grid import Grid

AREA_FRACTION = 1 / 3
DOWN_LINK_FRACTION, DOWN_NODE_FRACTION = 0.2, 0.05
NODE_CHANGE_INTERVAL_SECONDS = 10
DAMAGE_SECONDS, SETTLING_SECONDS = 5, 30
# This last part of a storm begins with an unreadable fragment, and any fault may add one.
UNRESTRICTED_FRACTION = 0.25
BLACKOUT_SECONDS, RESTART_SECONDS, RECOVERY_SECONDS = 20, 60, 120
REPAIR_DELAY_SECONDS = 12
LINK_FAULT_STATES = ("silent", "reset")
BASELINE_SECTION, STORM_SECTION = "Damaged mesh", "Storm"
UNRESTRICTED_SECTION = "Storm with unreadable fragments"


@dataclass
class FaultSchedule:
    faults: list[Fault]
    duration_seconds: float
    # The title of each part of the report, by its start.
    sections: dict[float, str] = field(default_factory=dict)
    # Nodes that write faults at the storm's rate.
    storm_nodes: list[int] = field(default_factory=list)
    # When nodes load the readings that they have missed.
    load_offsets: dict[int, float] = field(default_factory=dict)


class FaultPlanner:
    """No fault stops a control centre."""

    def __init__(
        self, grid: Grid, initial_state: MeshState, duration_seconds: float, seed: int
    ) -> None:
        self.grid, self.state, self.duration = grid, initial_state, duration_seconds
        self.random = Random(seed)
        self.graph = networkx.Graph(initial_state.links)
        self.faults: list[Fault] = []
        self.nodes = [
            node for node in range(len(grid.names)) if node not in grid.control_centres
        ]

    def add_fault(self, offset: float, target: int | Link, state: str) -> None:
        self.faults.append(Fault(offset, target, state))
        self.state = self.state.apply_fault(target, state)

    def break_target(
        self,
        offset: float,
        targets: list[int] | list[Link],
        state: str = "",
        keeps_copies: bool = True,
    ) -> int | Link | None:
        """With `keeps_copies`, every control centre can still read every fragment."""
        before = self.state
        for repair_offset, target, repair_state in self.faults:
            is_starting = offset < repair_offset + STARTUP_SECONDS
            if isinstance(target, int) and repair_state == "up" and is_starting:
                before = before.apply_fault(target, "off")
        choices: list[int | Link] = [
            target for target in targets if target not in self.state.down_targets
        ]
        self.random.shuffle(choices)
        for target in choices:
            after = before.apply_fault(target, "off")
            if not keeps_copies or all(
                after.is_readable(centre, None) for centre in self.grid.control_centres
            ):
                default_state = (
                    "off"
                    if isinstance(target, int)
                    else self.random.choice(LINK_FAULT_STATES)
                )
                self.add_fault(offset, target, state or default_state)
                return target
        return None

    def break_pair(self, offset: float, nodes: list[int]) -> None:
        """Stops one of `nodes` together with one of its candidates, which leaves its fragment unreadable."""
        running_nodes = set(nodes) - self.state.down_targets
        pairs = [
            (home, candidate)
            for home in nodes
            for candidate in self.state.holders[home][1:]
            if running_nodes.issuperset((home, candidate))
        ]
        for node in self.random.choice(pairs) if pairs else ():
            self.add_fault(offset, node, "off")

    def repair_target(self, offset: float, targets: list[int] | list[Link]) -> None:
        if choices := [
            target for target in targets if target in self.state.down_targets
        ]:
            self.add_fault(offset, self.random.choice(choices), "up")

    def draw_area(self) -> tuple[list[int], list[Link]]:
        """Returns the nodes and links of a connected third of the grid."""
        order = networkx.bfs_tree(self.graph, self.random.choice(self.nodes))
        area = set(
            itertools.islice(order, max(2, round(AREA_FRACTION * len(self.graph))))
        )
        return [node for node in self.nodes if node in area], [
            link for link in self.state.links if area.issuperset(link)
        ]

    def finish_schedule(self, duration_seconds: float) -> FaultSchedule:
        """Ends all faults, so late that no statement benefits before it would be refused."""
        states = {target: state for _, target, state in self.faults}
        for target, state in states.items():
            if state != "up":
                self.add_fault(duration_seconds + REPAIR_DELAY_SECONDS, target, "up")
        return FaultSchedule(self.faults, duration_seconds)

    def plan_storm(self) -> FaultSchedule:
        """The damage stays constant for half of the duration, which gives each query's time without further faults."""
        nodes, links = self.draw_area()
        damage = [nodes] * max(1, round(DOWN_NODE_FRACTION * len(nodes))) + [
            links
        ] * round(DOWN_LINK_FRACTION * len(links))
        for index, targets in enumerate(damage):
            self.break_target(DAMAGE_SECONDS * index / len(damage), targets)
        start = SETTLING_SECONDS + self.duration / 2
        restricted_seconds = round((1 - UNRESTRICTED_FRACTION) * self.duration)
        for second in range(round(self.duration)):
            keeps_copies = second < restricted_seconds
            if second == restricted_seconds:
                self.break_pair(start + second, nodes)
            for targets, interval in (
                (links, 1),
                (nodes, NODE_CHANGE_INTERVAL_SECONDS),
            ):
                if second % (2 * interval) == 0:
                    self.break_target(
                        start + second, targets, keeps_copies=keeps_copies
                    )
                elif second % interval == 0:
                    self.repair_target(start + second, targets)
        schedule = self.finish_schedule(start + self.duration)
        schedule.sections = {
            0: "Onset",
            SETTLING_SECONDS: BASELINE_SECTION,
            start: STORM_SECTION,
            start + restricted_seconds: UNRESTRICTED_SECTION,
        }
        schedule.storm_nodes = nodes
        return schedule

    def plan_restoration(self) -> FaultSchedule:
        """The area loses power. All its nodes but one restart within a minute."""
        nodes, _ = self.draw_area()
        connected_nodes = set(nodes) - set(networkx.articulation_points(self.graph))
        absent_node = self.random.choice(sorted(connected_nodes or nodes))
        offsets = {
            node: BLACKOUT_SECONDS + self.random.uniform(0, RESTART_SECONDS)
            for node in nodes
            if node != absent_node
        }
        for node in nodes:
            self.add_fault(0, node, "off")
        for node in sorted(offsets, key=offsets.__getitem__):
            self.add_fault(offsets[node], node, "up")
        restarted = BLACKOUT_SECONDS + RESTART_SECONDS
        schedule = self.finish_schedule(
            restarted + RECOVERY_SECONDS + self.duration / 2
        )
        schedule.sections = {
            0: "Blackout and restarts",
            restarted: "First minute after the restarts",
            restarted + RECOVERY_SECONDS / 2: "Second minute after the restarts",
            restarted + RECOVERY_SECONDS: "Restored",
        }
        schedule.load_offsets = offsets
        return schedule

    def plan_outages(
        self, targets: list[int] | list[Link], state: str, interval: int, outage: int
    ) -> FaultSchedule:
        """One of `targets` at a time has `state` for `outage` seconds of each `interval`."""
        for offset in range(0, round(self.duration) - outage + 1, interval):
            if (target := self.break_target(offset, targets, state)) is not None:
                self.add_fault(offset + outage, target, "up")
        return self.finish_schedule(self.duration)

    def plan_bad_link(self, state: str) -> FaultSchedule:
        """Impairs the link with the most shortest paths."""
        scores = networkx.edge_betweenness_centrality(self.graph)
        link = max(scores, key=scores.__getitem__)
        self.add_fault(0, (min(link), max(link)), state)
        return self.finish_schedule(self.duration)


FAULT_PLANS: dict[str, Callable[[FaultPlanner], FaultSchedule]] = {
    "storm": FaultPlanner.plan_storm,
    "restoration": FaultPlanner.plan_restoration,
    "flaps": lambda planner: planner.plan_outages(planner.state.links, "", 3, 2),
    "crashes": lambda planner: planner.plan_outages(planner.nodes, "off", 20, 10),
    "pauses": lambda planner: planner.plan_outages(planner.nodes, "paused", 10, 3),
    "slow_link": lambda planner: planner.plan_bad_link("slow"),
    "lossy_link": lambda planner: planner.plan_bad_link("lossy"),
}
