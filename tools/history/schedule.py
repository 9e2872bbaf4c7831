#!/usr/bin/env python3
"""Prints a seeded fault schedule as JSON Lines.

Except in `analytics` and with --overlapping-faults, concurrent outages are at least three hops apart, so that no two affect
copies of the same fragment. They leave the other nodes connected, so that the queries of those must succeed.
"""

import argparse
import json
from collections.abc import Callable
from functools import partial
from itertools import cycle
from pathlib import Path
from random import Random

from faults import (
    CORRUPTION_PATTERNS,
    MACHINE_KINDS,
    OVERLOAD_KINDS,
    PROCESS_KINDS,
    RECOVERY_SECONDS,
    SCENARIOS,
    Fault,
    Graph,
    find_centre,
    find_least_connected_node,
    find_reachable_nodes,
    read_graph,
)

DEGRADATION_KINDS = ["slow_disk", "clock_skew", *OVERLOAD_KINDS]
# Covers failure detection, the 4 s until the seal, and an election.
SEAL_SECONDS = 15
BLACKOUT_LOST_NODE_COUNT = 3


class Schedule:
    def __init__(self, graph: Graph, seed: int) -> None:
        self.graph = graph
        self.random = Random(seed)
        self.faults: list[Fault] = []

    def is_safe_outage(self, node: str, unavailable: set[str]) -> bool:
        nearby = self.graph[node].union(
            *(self.graph[neighbour] for neighbour in self.graph[node])
        )
        if nearby & unavailable:
            return False
        excluded = unavailable | {node}
        reachable = find_reachable_nodes(self.graph, min(self.graph[node]), excluded)
        return len(reachable) + len(excluded) == len(self.graph)

    def add_fault(self, kind: str, start: float, duration: float) -> None:
        """Adds the fault on a random eligible node, if there is one."""
        end = start + duration
        concurrent = [
            fault
            for fault in self.faults
            if fault.overlaps_interval(start, end + RECOVERY_SECONDS)
        ]
        busy = {node for fault in concurrent for node in fault.nodes}
        unavailable = {
            node
            for fault in concurrent
            if fault.kind not in DEGRADATION_KINDS
            for node in fault.nodes
        }
        for node in self.random.sample(list(self.graph), len(self.graph)):
            if node not in busy and (
                kind in DEGRADATION_KINDS or self.is_safe_outage(node, unavailable)
            ):
                offset = (
                    self.random.choice([-3600, -30, -2, 2, 30, 3600])
                    if kind == "clock_skew"
                    else 0
                )
                self.faults.append(Fault(kind, [node], start, end, offset))
                return

    def add_random_faults(self, kinds: list[str], start: int, end: int) -> None:
        for second in range(start, end):
            duration = self.random.choices([0.25, 1, 3, 6, 25], [5, 5, 5, 5, 1])[0]
            self.add_fault(
                self.random.choice(kinds), second, min(duration, end - second)
            )

    def add_partition(self, node_count: int, start: int, end: int) -> None:
        ordered = find_reachable_nodes(
            self.graph, self.random.choice(list(self.graph)), set()
        )
        self.faults.append(Fault("partition", sorted(ordered[:node_count]), start, end))

    def add_local_churn_faults(self, duration: int) -> None:
        for second, kind in zip(range(3, duration - 5, 11), cycle(PROCESS_KINDS)):
            self.add_fault(kind, second, self.random.choice([1, 3, 5]))

    def add_frequent_process_faults(self, duration: int) -> None:
        self.add_random_faults(PROCESS_KINDS, 3, duration - 12)

    def add_machine_churn_faults(self, duration: int) -> None:
        self.add_fault("silent_crash", 15, 10)
        self.add_fault("silent_crash", 35, 10)
        self.add_partition(len(self.graph) // 2, 55, 70)
        kinds = cycle(["power_loss", "partition", "power_loss", "slow_disk"])
        for second in range(85, duration - 45, 11):
            self.add_fault(next(kinds), second, 6)
        self.add_random_faults(PROCESS_KINDS + MACHINE_KINDS, 85, duration - 40)
        self.faults.append(
            Fault("power_loss", list(self.graph), duration - 25, duration - 19)
        )

    def add_overlapping_faults(self, duration: int) -> None:
        """Adds short outages that may affect all copies of a fragment at once. No disk loses data."""
        random, start, partition_end = self.random, 5.0, 0.0
        end_times = dict.fromkeys(self.graph, 0.0)
        while start < duration - 20:
            kind = random.choice(["kill", "kill", "pause", "partition"])
            end = start + random.choice([0.1, 0.25, 0.5, 1, 2, 3, 6])
            node = random.choice(list(self.graph))
            if kind == "partition" and start > partition_end + 0.3:
                nodes = find_reachable_nodes(self.graph, node, set())
                node_count = random.randint(1, len(nodes) // 2)
                self.faults.append(Fault(kind, nodes[:node_count], start, end))
                partition_end = end
            elif kind != "partition" and start > end_times[node] + 0.5:
                self.faults.append(Fault(kind, [node], start, end))
                end_times[node] = end
            start += random.expovariate(1 / 1.7)

    def add_open_segment_corruption(self, start: int) -> None:
        """Corrupts the segments of a running node, and restarts it 3 s later.

        A start verifies every segment, so no unread damage remains until a neighbour's disk fails.
        """
        fault_count = len(self.faults)
        self.add_fault("corrupt_open_segments", start, 3.25)
        for fault in self.faults[fault_count:]:
            self.faults.append(Fault("kill", fault.nodes, start + 3, fault.end))

    def add_permanent_loss(self, start: int, end: int, duration: int) -> None:
        """Stops a hub at `start`, and restarts each of its neighbours before `end`."""
        lost_node = max(
            (node for node in self.graph if self.is_safe_outage(node, set())),
            key=lambda node: len(self.graph[node]),
        )
        self.faults.append(Fault("permanent_loss", [lost_node], start, duration + 3600))
        neighbours = sorted(self.graph[lost_node])
        interval = (end - start - SEAL_SECONDS) / len(neighbours)
        for index, (node, kind) in enumerate(
            zip(neighbours, cycle(["kill", "shutdown"]))
        ):
            second = start + SEAL_SECONDS + index * interval
            self.faults.append(Fault(kind, [node], second, second + 1))

    def add_local_lifecycle_faults(self, duration: int) -> None:
        self.add_open_segment_corruption(2)
        kinds = cycle(["older_disk", *CORRUPTION_PATTERNS])
        for second in range(11, duration - 40, 7):
            self.add_fault(next(kinds), second, 1)
        self.add_fault("query_burst", duration - 40, 1)
        self.add_permanent_loss(duration - 36, duration - 7, duration)
        self.faults.append(Fault("kill", list(self.graph), duration - 7, duration - 6))

    def add_machine_lifecycle_faults(self, duration: int) -> None:
        for second in range(21, duration - 150, 30):
            self.add_fault("power_loss", second, 6)
            self.add_open_segment_corruption(second + 10)
        kinds = cycle([*CORRUPTION_PATTERNS, *PROCESS_KINDS, "shutdown"])
        for second in range(10, duration - 150, 2):
            self.add_fault(next(kinds), second, self.random.choice([0.25, 1, 3, 6]))
        self.add_partition(len(self.graph) // 4, duration - 138, duration - 126)
        self.add_fault("query_burst", duration - 118, 1)
        self.add_fault("memory_overload", duration - 106, 1)
        self.add_permanent_loss(duration - 90, duration - 28, duration)
        self.faults.append(
            Fault("power_loss", list(self.graph), duration - 28, duration - 22)
        )

    def add_long_partitions(self, duration: int) -> None:
        for start, divisor in zip(range(10, duration - 70, 75), cycle([2, 4])):
            self.add_partition(len(self.graph) // divisor, start, start + 60)

    def add_directed_faults(self, crash: str, duration: int) -> None:
        """Adds episodes of faults that each aim at one step of a protocol. `crash` is a kind of fault."""
        graph, random = self.graph, self.random
        leader, home = find_centre(graph), find_least_connected_node(graph)
        successor, replica = min(graph[leader]), min(graph[home])
        node = random.choice(list(graph))
        neighbour = random.choice(sorted(graph[node]))
        leader_side = find_reachable_nodes(graph, leader, set())[: len(graph) // 3]
        seal_time = random.uniform(3.4, 4.6)
        episodes: list[list[tuple[str, list[str], float, float]]] = [
            # The leader forgets registered keys, before and after another node replaces it.
            [("kill", [leader], 0, 0.1), (crash, [leader], 4, 10)],
            # Two leaders register keys, and the first continues with its old directory.
            [("pause", [leader], 0, 4), ("pause", [leader], 6, 7)],
            [("partition", leader_side, 0, 7)],
            [("kill", [leader], 0, 6), ("kill", [successor], 3, 4)],
            [("older_disk", [leader], 0, 1)],
            # The replica that serves lookups is stale, and then replaces their home.
            [("pause", [replica], 0, 0.8), ("kill", [home], 1, 6)],
            [("empty_disk", [replica], 0, 0.25)],
            [("partition", [home, replica], 0, 5)],
            [("older_disk", [home], 0, 1)],
            # A candidate fails between the two catalog changes of a seal.
            [("kill", [node], 0, 9), ("kill", [neighbour], seal_time, 6)],
            [("pause", [home], 0, 8), ("kill", [replica], seal_time, 5)],
            # The home returns while it is being sealed.
            [("pause", [node], 0, seal_time), ("pause", [home], 4, 4 + seal_time)],
        ]
        random.shuffle(episodes)
        for second, episode in zip(range(15, duration - 45, 15), cycle(episodes)):
            self.faults += [
                Fault(kind, nodes, second + start, second + end)
                for kind, nodes, start, end in episode
            ]
        if crash == "power_loss":
            # Lasts longer than the minute between two expiries.
            others = graph.keys() - {leader, successor, home, replica, node, neighbour}
            self.faults.append(Fault("clock_skew", [min(others)], 20, 150, 3600))
        self.faults.append(Fault(crash, list(graph), duration - 35, duration - 29))

    def draw_lost_nodes(self, count: int) -> set[str]:
        """Returns random nodes without which the others are connected."""
        while True:
            nodes = set(self.random.sample(list(self.graph), count))
            others = self.graph.keys() - nodes
            if set(find_reachable_nodes(self.graph, min(others), nodes)) == others:
                return nodes

    def add_blackout_faults(
        self, kind: str, duration: int, lost_count: int = BLACKOUT_LOST_NODE_COUNT
    ) -> None:
        start, end = duration - 96, duration - 90
        lost_nodes = self.draw_lost_nodes(lost_count)
        if kind == "power_loss":
            # The power loss must stop the lost nodes too, before their injectors do.
            nodes, loss_time = list(self.graph), end - 1
        else:
            nodes, loss_time = sorted(self.graph.keys() - lost_nodes), start
        self.faults.append(Fault(kind, nodes, start, end))
        self.faults += [
            Fault("permanent_loss", [node], loss_time, duration + 3600)
            for node in sorted(lost_nodes)
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, required=True)
    parser.add_argument("--duration", type=int, required=True, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--dedicated-machines",
        action="store_true",
        help="add faults of machines and of the network",
    )
    parser.add_argument(
        "--overlapping-faults",
        action="store_true",
        help="for churn, analytics and distributed: only kills, pauses and partitions, also of neighbours at once",
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="churn")
    arguments = parser.parse_args()
    schedule = Schedule(read_graph(arguments.topology), arguments.seed)
    generators: dict[tuple[str, bool], Callable[[int], None]] = {
        ("churn", False): schedule.add_local_churn_faults,
        ("churn", True): schedule.add_machine_churn_faults,
        ("lifecycle", False): schedule.add_local_lifecycle_faults,
        ("lifecycle", True): schedule.add_machine_lifecycle_faults,
        ("blackout", False): partial(schedule.add_blackout_faults, "kill"),
        ("blackout", True): partial(schedule.add_blackout_faults, "power_loss"),
        ("restoration", False): partial(
            schedule.add_blackout_faults, "kill", lost_count=1
        ),
        ("restoration", True): partial(
            schedule.add_blackout_faults, "power_loss", lost_count=1
        ),
        ("analytics", False): partial(schedule.add_directed_faults, "kill"),
        ("analytics", True): partial(schedule.add_directed_faults, "power_loss"),
        ("distributed", False): schedule.add_frequent_process_faults,
        ("distributed", True): schedule.add_machine_churn_faults,
        ("restore_points", False): schedule.add_frequent_process_faults,
        ("restore_points", True): schedule.add_machine_churn_faults,
        ("partition", True): schedule.add_long_partitions,
    }
    if arguments.overlapping_faults:
        if arguments.scenario not in ("churn", "analytics", "distributed"):
            parser.error(
                "--overlapping-faults requires --scenario churn, analytics or distributed"
            )
        generators[arguments.scenario, arguments.dedicated_machines] = (
            schedule.add_overlapping_faults
        )
    if (arguments.scenario, arguments.dedicated_machines) not in generators:
        parser.error(f"--scenario {arguments.scenario} requires --dedicated-machines")
    generators[arguments.scenario, arguments.dedicated_machines](arguments.duration)
    for fault in sorted(schedule.faults, key=lambda fault: fault.start):
        print(json.dumps(vars(fault)))


if __name__ == "__main__":
    main()
