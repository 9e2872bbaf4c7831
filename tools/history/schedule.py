#!/usr/bin/env python3
"""Prints a seeded fault schedule as JSON Lines.

Concurrent outages are at least three hops apart, so that no two affect copies of the same
fragment. They leave the other nodes connected, so that the queries of those must succeed.
"""

import argparse
import json
from itertools import cycle
from pathlib import Path
from random import Random

from faults import (
    MACHINE_KINDS,
    PROCESS_KINDS,
    RECOVERY_SECONDS,
    Fault,
    Graph,
    find_reachable_nodes,
    read_graph,
)

DEGRADATION_KINDS = ["slow_disk", "clock_skew"]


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

    def add_machine_faults(self, duration: int) -> None:
        self.add_fault("silent_crash", 15, 10)
        self.add_fault("silent_crash", 35, 10)
        ordered = find_reachable_nodes(
            self.graph, self.random.choice(list(self.graph)), set()
        )
        self.faults.append(
            Fault("partition", sorted(ordered[: len(ordered) // 2]), 55, 70)
        )
        kinds = cycle(["power_loss", "partition", "power_loss", "slow_disk"])
        for second in range(85, duration - 45, 11):
            self.add_fault(next(kinds), second, 6)
        self.add_random_faults(PROCESS_KINDS + MACHINE_KINDS, 85, duration - 40)
        self.faults.append(
            Fault("power_loss", list(self.graph), duration - 25, duration - 19)
        )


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
    arguments = parser.parse_args()
    schedule = Schedule(read_graph(arguments.topology), arguments.seed)
    if arguments.dedicated_machines:
        schedule.add_machine_faults(arguments.duration)
    else:
        for second, kind in zip(
            range(3, arguments.duration - 5, 11), cycle(PROCESS_KINDS)
        ):
            schedule.add_fault(kind, second, schedule.random.choice([1, 3, 5]))
    for fault in sorted(schedule.faults, key=lambda fault: fault.start):
        print(json.dumps(vars(fault)))


if __name__ == "__main__":
    main()
