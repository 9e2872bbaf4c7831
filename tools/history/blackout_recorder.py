"""Runs the load of the blackout scenario, and follows "Return from a blackout" in docs/recovery.md."""

import subprocess
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from typing import TextIO

from blackout import (
    FRAGMENTS_QUERY,
    RETURN_SECONDS,
    find_return_time,
    is_force_required,
    parse_recovery_nodes,
)
from endpoints import Endpoints
from faults import Fault, find_lost_nodes
from history import SUCCESS, Probe
from recorder import Recorder, run_concurrently
from workload import TABLES, create_audit_query


class BlackoutRecorder(Recorder):
    def __init__(
        self,
        endpoints: Endpoints,
        start_time: float,
        output: TextIO,
        faults: list[Fault],
        binary: Path | None,
    ) -> None:
        """Without a `binary`, no operator acts."""
        super().__init__(endpoints.dsns, start_time, output)
        self.endpoints = endpoints
        self.binary = binary
        self.return_time = find_return_time(faults)
        self.lost_nodes = find_lost_nodes(faults)
        self.surviving_nodes = sorted(self.dsns.keys() - self.lost_nodes)

    def record_command(self, node: str, *arguments: str) -> Probe:
        """Runs a subcommand against `node`. The probe's claim is the subcommand's name."""
        assert self.binary
        probe = Probe(
            node=node,
            sql=" ".join(["cutwise", *arguments]),
            claim=arguments[0],
            start=self.get_time(),
        )
        # The subcommands do not accept all of libpq's keepalive options.
        try:
            result = subprocess.run(
                [self.binary, *arguments],
                env=self.endpoints.build_environment(node),
                capture_output=True,
                text=True,
                timeout=RETURN_SECONDS,
                check=False,
            )
            probe.message = result.stdout + result.stderr
            if result.returncode:
                probe.status = f"exit_{result.returncode}"
        except subprocess.TimeoutExpired:
            probe.status = "timeout"
        probe.end = self.get_time()
        self.write_record(probe)
        return probe

    def recover_cluster(self, node: str, duration: int) -> None:
        """Runs the command that a refusal names, once `cutwise status` lists only nodes that are off."""
        self.wait_until(self.return_time)
        while self.get_time() < duration:
            query = Probe(
                node=node, sql="SELECT count(*) FROM readings", claim="refusal"
            )
            self.record_query(query, self.get_time())
            if query.status == SUCCESS:
                return
            named_nodes = parse_recovery_nodes(query.message)
            if named_nodes:
                status = self.record_command(node, "status")
                if (
                    named_nodes | parse_recovery_nodes(status.message)
                    <= self.lost_nodes
                ):
                    names = ",".join(sorted(named_nodes))
                    command = self.record_command(node, "recover", "--lost", names)
                    if is_force_required(command):
                        command = self.record_command(
                            node, "recover", "--lost", names, "--force"
                        )
                    if command.status == SUCCESS:
                        return
            time.sleep(0.5)

    def plan_tasks(self, seed: int, duration: int) -> list[Callable[[], None]]:
        node = Random(f"{seed}/operator").choice(self.surviving_nodes)
        return [partial(self.recover_cluster, node, duration)] if self.binary else []

    def record_audit(self, random: Random) -> None:
        node = self.surviving_nodes[0]
        self.retry_statement(node, self.generate_query(random, "aggregate").sql)
        audit = replace(create_audit_query(self.nodes, TABLES), node=node)
        self.record_query(audit, self.get_time())
        # A replica that lagged may still be fetching its last rows.
        scheduled = self.get_time() + 5
        run_concurrently(
            [
                partial(
                    self.record_query,
                    Probe(node=node, sql=FRAGMENTS_QUERY, claim="redundancy"),
                    scheduled,
                )
                for node in self.surviving_nodes
            ]
        )
