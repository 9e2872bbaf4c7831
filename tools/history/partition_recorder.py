"""Runs the load of the partition scenario, which adds requests at the links that a partition cuts."""

from collections.abc import Callable
from functools import partial
from typing import TextIO
from uuid import uuid4

from faults import Fault, Graph
from history import Probe
from recorder import Recorder
from workload import create_pruned_query

REPLICA_READ_INTERVAL_SECONDS = 3
# Covers failure detection and an election.
QUORUM_PROBE_DELAY_SECONDS = 10


class PartitionRecorder(Recorder):
    def __init__(
        self,
        dsns: dict[str, str],
        start_time: float,
        output: TextIO,
        graph: Graph,
        faults: list[Fault],
    ) -> None:
        super().__init__(dsns, start_time, output)
        self.graph = graph
        self.faults = faults

    def read_across_partition(self, node: str, home: str, fault: Fault) -> None:
        """Queries `home` at its neighbour `node`, where a replica may become stale."""
        scheduled = fault.start
        while scheduled < fault.end:
            self.record_query(create_pruned_query(node, [home]), scheduled)
            scheduled = max(scheduled + REPLICA_READ_INTERVAL_SECONDS, self.get_time())

    def plan_tasks(self, seed: int, duration: int) -> list[Callable[[], None]]:
        tasks: list[Callable[[], None]] = []
        for fault in self.faults:
            for index, node in enumerate(self.nodes):
                homes = [
                    home
                    for home in sorted(self.graph[node])
                    if (home in fault.nodes) != (node in fault.nodes)
                ]
                tasks += [
                    partial(self.read_across_partition, node, home, fault)
                    for home in homes
                ]
                if homes:
                    # Replacing a view needs every node, but a new one only a quorum.
                    sql = f"CREATE VIEW quorum_{index}_{uuid4().hex} AS SELECT 1 AS a"
                    probe = Probe(node=node, sql=sql, claim="quorum")
                    scheduled = fault.start + QUORUM_PROBE_DELAY_SECONDS
                    tasks.append(partial(self.record_query, probe, scheduled))
        return tasks
