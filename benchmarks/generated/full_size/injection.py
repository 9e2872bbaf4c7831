"""Applies a schedule of faults to the nodes and links of one machine."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

from node_processes import read_nodes, start_node, write_manifest
from overlay import LINK_PIPE, format_link_command, write_commands
from reference import Record

from full_size.availability import Fault, Link

SLOW_LINK_RATE_FRACTION = 0.05
LOSSY_LINK_LOSS_PERCENT = 20


def check_start_time(start_time: float) -> None:
    if start_time < time.time():
        raise SystemExit(
            f"--start-at {start_time:.0f} was {time.time() - start_time:.0f} s ago"
        )


class FaultInjector:
    def __init__(self, bundle: Path, data_directory: Path) -> None:
        self.data_directory = data_directory
        if not (data_directory / LINK_PIPE).exists():
            raise SystemExit(
                f"faults need a bundle with --links relayed or real, but {bundle} has calm links"
            )
        self.nodes = {node["host_index"]: node for node in read_nodes(data_directory)}
        topology = json.loads((bundle / "topology.json").read_text())
        indexes = {node["id"]: index for index, node in enumerate(topology["nodes"])}
        self.links: dict[Link, Record] = {}
        for link in topology["links"]:
            ends = indexes[link["source"]], indexes[link["target"]]
            self.links[min(ends), max(ends)] = link
        self.states: dict[int | Link, str] = {}

    def list_link_commands(self, link: Link) -> list[str]:
        """A node without power sends nothing, not even the resets of its connections."""
        properties, state = dict(self.links[link]), self.states.get(link, "up")
        if state == "slow":
            properties["bandwidth_bps"] *= SLOW_LINK_RATE_FRACTION
        elif state == "lossy":
            properties["loss_percent"] = LOSSY_LINK_LOSS_PERCENT
        mode = state if state in ("silent", "reset") else "up"
        if "off" in map(self.states.get, link):
            mode = "silent"
        return [
            format_link_command(source, target, properties, mode)
            for source, target in (link, link[::-1])
            if source in self.nodes
        ]

    def apply_fault(self, target: int | Link, state: str) -> None:
        previous_state, self.states[target] = self.states.get(target), state
        links = [link for link in self.links if target == link or target in link]
        write_commands(
            self.data_directory / LINK_PIPE,
            [command for link in links for command in self.list_link_commands(link)],
        )
        if (node := self.nodes.get(target)) is None:
            return
        if previous_state == "off":
            start_node(node, self.data_directory)
        else:
            number = {
                "off": signal.SIGKILL,
                "paused": signal.SIGSTOP,
                "up": signal.SIGCONT,
            }[state]
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], number)
            if state == "off":
                del node["pid"]
        write_manifest(self.data_directory, list(self.nodes.values()))

    def run_schedule(self, faults: list[Fault], start_time: float) -> None:
        """`start_time` is a Unix time. An interruption ends all faults."""
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            for offset, target, state in faults:
                time.sleep(max(0, start_time + offset - time.time()))
                self.apply_fault(target, state)
        finally:
            for target in [
                target for target, state in self.states.items() if state != "up"
            ]:
                self.apply_fault(target, "up")
