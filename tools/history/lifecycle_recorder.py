"""Runs the load of the lifecycle scenario. It reads the schedule to start requests just before faults."""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import cycle
from random import Random
from typing import ClassVar, TextIO

import psycopg
from catalog_recorder import CatalogRecorder
from endpoints import Endpoints
from faults import OUTAGE_KINDS, Fault, Graph, find_lost_nodes, find_reachable_nodes
from history import SUCCESS, UNKNOWN_OUTCOMES, Probe, Query, Write
from lifecycle_workload import (
    LARGE_COPY_ROW_COUNT,
    LONG_RUNNING_QUERY,
    MEMORY_OVERLOAD_QUERY,
    SMALL_COPY_ROW_COUNT,
    SPILLING_QUERY,
    LifecycleWriteGenerator,
    format_schema,
)
from liveness import IDLE_METRICS
from recorder import MUTATION_PROBABILITY, Recorder, run_concurrently
from workload import PINNED_TABLES, TABLES, create_audit_query

# Above the default of `--max-queries`.
BURST_QUERY_COUNT = 300
INTERRUPTION_PROBABILITY = 0.1
WRITE_RETRY_SECONDS = 15
CLEANUP_TIMEOUT_SECONDS = 30


class LifecycleRecorder(Recorder):
    query_weights: ClassVar = {
        "join": 4,
        "tariff_join": 4,
        "order_join": 3,
        "marginals": 4,
        "aggregate": 2,
        "distinct": 1,
        "pruned": 2,
    }

    def __init__(
        self,
        endpoints: Endpoints,
        start_time: float,
        output: TextIO,
        graph: Graph,
        faults: list[Fault],
    ) -> None:
        super().__init__(endpoints.dsns, start_time, output)
        self.endpoints = endpoints
        self.graph = graph
        self.faults = faults
        (lost_node,) = find_lost_nodes(faults)
        self.surviving_nodes = [node for node in self.nodes if node != lost_node]
        # One pinned table loses its only home. The other is far from that node, and on its neighbour.
        by_distance = find_reachable_nodes(graph, lost_node, set())
        self.pinned_homes = {
            "tariffs": [lost_node],
            "orders": sorted([by_distance[1], by_distance[-1]]),
        }

    def plan_writes(
        self,
        random: Random,
        generators: dict[str, LifecycleWriteGenerator],
        duration: int,
    ) -> dict[str, list[tuple[float, Callable[[], Write]]]]:
        """Returns, for each node, the time of each write and the function that generates it."""
        plans: dict[str, list[tuple[float, Callable[[], Write]]]] = {
            node: [] for node in generators
        }
        for node, generator in generators.items():
            phase = random.random()
            mutation_probability = (
                1 if generator.pinned_tables else MUTATION_PROBABILITY
            )
            for second in range(duration - 1):
                for offset, probability, generate_write in (
                    (0, 1, generator.generate_idempotent_insertion),
                    (
                        0.25,
                        INTERRUPTION_PROBABILITY,
                        generator.generate_interrupted_insertion,
                    ),
                    (0.5, mutation_probability, generator.generate_mutation),
                ):
                    if random.random() < probability:
                        plans[node].append((phase + second + offset, generate_write))
        interruptions = cycle(
            ["", "malformed_row", "abandon", "cancel", "disconnect", "timeout"]
        )
        for second in range(1, duration, 4):
            node = random.choice(self.surviving_nodes)
            plans[node].append(
                (
                    second,
                    partial(
                        generators[node].generate_copy,
                        SMALL_COPY_ROW_COUNT,
                        next(interruptions),
                    ),
                )
            )
        outages = [fault for fault in self.faults if fault.kind in OUTAGE_KINDS]
        for fault in outages:
            if fault.kind in ("power_loss", "permanent_loss") or random.random() < 0.5:
                node = random.choice(fault.nodes)
                # The fault interrupts the load on its home, or on a possible replica candidate.
                node = random.choice([node, random.choice(sorted(self.graph[node]))])
                plans[node].append(
                    (
                        fault.start - random.uniform(0, 1.5),
                        partial(generators[node].generate_copy, LARGE_COPY_ROW_COUNT),
                    )
                )
        return plans

    def run_planned_writes(
        self,
        generator: LifecycleWriteGenerator,
        plan: list[tuple[float, Callable[[], Write]]],
    ) -> None:
        with self.open_client(self.nodes[generator.index]) as client:
            for scheduled, generate_write in sorted(plan, key=lambda entry: entry[0]):
                write = generate_write()
                write.scheduled = scheduled
                self.wait_until(scheduled)
                client.execute_operation(write)
                if write.sql.endswith("ON CONFLICT DO NOTHING"):
                    self.retry_write(write)
                self.write_record(write)
                generator.record_outcome(write)

    def retry_write(self, write: Write) -> None:
        """Repeats `write` while its outcome is unknown. All attempts count as one write."""
        deadline = self.get_time() + WRITE_RETRY_SECONDS
        with self.open_client(write.node) as client:
            while write.status in UNKNOWN_OUTCOMES and self.get_time() < deadline:
                attempt = replace(write, status=SUCCESS, interruption="")
                client.execute_operation(attempt)
                write.attempt_count += 1
                write.end = attempt.end
                # A refusal of this attempt says nothing about the earlier ones.
                if attempt.status == SUCCESS or attempt.status.startswith(
                    ("23", "42", "XX")
                ):
                    write.status, write.message = attempt.status, attempt.message
                else:
                    time.sleep(0.2)

    def record_burst_query(self, query: Query, scheduled: float) -> None:
        query.is_burst = True
        with self.open_client(query.node) as client:
            self.wait_until(scheduled - 2)
            with suppress(psycopg.Error):
                client.open_connection()
            self.record_operation(client, query, scheduled)

    def record_memory_overload(self, node: str, scheduled: float) -> None:
        for claim, sql in (
            ("overload", MEMORY_OVERLOAD_QUERY),
            ("spill", SPILLING_QUERY),
        ):
            self.record_query(Probe(node=node, sql=sql, claim=claim), scheduled)

    def plan_overloads(self, random: Random) -> list[Callable[[], None]]:
        tasks: list[Callable[[], None]] = []
        for fault in self.faults:
            node = fault.nodes[0]
            if fault.kind == "query_burst":
                queries = [
                    replace(self.generate_random_query(random), node=node)
                    for _ in range(BURST_QUERY_COUNT)
                ]
                tasks += [
                    partial(self.record_burst_query, query, fault.start)
                    for query in queries
                ]
            elif fault.kind == "memory_overload":
                tasks.append(partial(self.record_memory_overload, node, fault.start))
        return tasks

    def plan_cancellations(
        self, random: Random, duration: int
    ) -> list[Callable[[], None]]:
        """Returns long queries that end by an interruption, or by the crash of their coordinator."""
        requests = [
            (
                float(second),
                random.choice(self.surviving_nodes),
                interruption,
                random.uniform(0.2, 0.5),
            )
            for second, interruption in zip(
                range(8, duration, 12), cycle(["cancel", "timeout", "disconnect"])
            )
        ] + [
            (fault.start - 0.3, fault.nodes[0], "disconnect", 2)
            for fault in self.faults
            if fault.kind in ("kill", "permanent_loss")
        ]
        return [
            partial(
                self.record_query,
                Probe(
                    node=node,
                    sql=LONG_RUNNING_QUERY,
                    claim="cancellation",
                    interruption=interruption,
                    interruption_delay=delay,
                ),
                scheduled,
            )
            for scheduled, node, interruption, delay in requests
        ]

    def record_progress(self, node: str, sql: str) -> None:
        self.write_record(
            Probe(**vars(self.retry_statement(node, sql)), claim="progress")
        )

    def record_cleanup(self, node: str) -> None:
        """Polls the metrics of `node` until it is idle, and records the last values."""
        probe = Probe(
            node=node, sql="GET /metrics", claim="cleanup", start=self.get_time()
        )
        while (
            dict(map(tuple, probe.rows)) != IDLE_METRICS
            and self.get_time() < probe.start + CLEANUP_TIMEOUT_SECONDS
        ):
            time.sleep(0.2)
            probe.status, body = self.endpoints.fetch_metrics(
                node, "operator", self.endpoints.password
            )
            samples = [line.partition(" ") for line in body.splitlines()]
            probe.rows = [
                [name, float(value)]
                for name, _, value in samples
                if name in IDLE_METRICS
            ]
        probe.end = self.get_time()
        self.write_record(probe)

    def record_final_state(self, random: Random, catalog: CatalogRecorder) -> None:
        nodes = self.surviving_nodes
        run_concurrently(
            [
                partial(self.record_progress, node, "INSERT INTO probes VALUES (0)")
                for node in nodes
            ]
        )
        self.record_progress(nodes[0], "CREATE OR REPLACE VIEW final_view AS SELECT 1")
        self.record_progress(nodes[0], self.generate_query(random, "aggregate").sql)
        audit = create_audit_query(self.nodes, TABLES + PINNED_TABLES)
        self.record_query(replace(audit, node=nodes[0]), self.get_time())
        catalog.record_final_reads(nodes)
        # The restart of all nodes has ended any rank that an earlier interruption left running.
        for interruption in ("cancel", "timeout", "disconnect"):
            probe = Probe(
                node=random.choice(nodes),
                sql=LONG_RUNNING_QUERY,
                claim="cancellation",
                interruption=interruption,
                interruption_delay=0.5,
            )
            self.record_query(probe, self.get_time())
        run_concurrently([partial(self.record_cleanup, node) for node in nodes])

    def run_load(self, duration: int, seed: int) -> None:
        random = Random(seed)
        self.create_tables(format_schema(self.pinned_homes))
        generators = {
            node: LifecycleWriteGenerator(self.nodes, index, seed, self.pinned_homes)
            for index, node in enumerate(self.nodes)
        }
        common_tasks = self.prepare_common_tasks(seed, duration)
        self.prepare_load(random, list(generators.values()))
        plans = self.plan_writes(random, generators, duration)
        catalog = CatalogRecorder(self, self.endpoints, self.faults, seed)
        run_concurrently(
            [
                *(
                    partial(self.run_planned_writes, generators[node], plan)
                    for node, plan in plans.items()
                ),
                *common_tasks,
                *self.plan_overloads(random),
                *self.plan_cancellations(random, duration),
                *catalog.plan_tasks(duration),
                partial(self.run_queries, random, duration),
            ]
        )
        self.record_final_state(random, catalog)
