"""Runs the load of the analytics scenario. It reads the schedule to start copies just before faults."""

import json
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import cycle
from random import Random
from typing import Any, ClassVar, TextIO

from analytics_workload import (
    ANALYTICS_SCHEMA,
    ARCHIVE_INSERTION,
    EXPIRED_BATCH,
    RELATIONS,
    AnalyticsWriteGenerator,
    format_copy_query,
    format_copy_statement,
    generate_relation_query,
)
from faults import OUTAGE_KINDS, Fault, Graph, find_centre, find_least_connected_node
from history import CatalogChange, CatalogRead, Probe, Query
from lifecycle_workload import format_schema
from recorder import MUTATION_PROBABILITY, Recorder, run_concurrently
from workload import (
    EXPIRING_TABLE,
    PINNED_TABLES,
    TABLES,
    create_audit_query,
    format_checksum_query,
)

# Half of the retention, so a clock that is an hour ahead would expire the row.
SAMPLE_AGE = timedelta(minutes=30)
TOPOLOGY_CHANGE_INTERVAL_SECONDS = 17
# Each such interval has at most one spilling query.
SPILL_INTERVAL_SECONDS = 45
COPY_READ_DELAYS_SECONDS = (0.5, 1, 2, 4, 8)


class AnalyticsRecorder(Recorder):
    query_weights: ClassVar = {
        "join": 2,
        "tariff_join": 4,
        "order_join": 2,
        "marginals": 2,
        "distinct": 1,
        "retention": 1,
        "top_rows": 2,
        "filtered_join": 1,
        "misestimated_join": 1,
        "left_join": 2,
        "anti_join": 2,
        "key_window": 2,
        "shuffled_window": 1,
    }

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
        self.archive_homes = [find_least_connected_node(graph), find_centre(graph)]
        self.pinned_homes = {
            table: [home] for table, home in zip(PINNED_TABLES, self.archive_homes)
        }
        self.copy_tables: list[str] = []

    def generate_query(self, random: Random, kind: str) -> Query:
        if kind in RELATIONS:
            query = generate_relation_query(random, self.nodes, kind)
            return self.assign_homes(query)
        query = super().generate_query(random, kind)
        if kind == "retention":
            sql = format_checksum_query(EXPIRING_TABLE, "")
            return replace(query, sql=sql, tables=[EXPIRING_TABLE])
        return query

    def run_analytics_writer(
        self, generator: AnalyticsWriteGenerator, duration: int
    ) -> None:
        random = Random(generator.random.random())
        phase = random.random()
        timestamp = (datetime.now(UTC) - SAMPLE_AGE).isoformat()
        mutation_probability = 1 if generator.pinned_tables else MUTATION_PROBABILITY
        with self.open_client(self.nodes[generator.index]) as client:
            for second in range(duration - 1):
                generator.second = second
                for offset, probability, generate_write in (
                    (0, 1, partial(generator.generate_insertion, "readings")),
                    (0.2, 0.5, partial(generator.generate_insertion, "meters")),
                    (0.4, mutation_probability, generator.generate_mutation),
                    (0.6, 0.1, generator.generate_streamed_insertion),
                    (0.8, 0.2, partial(generator.generate_samples, timestamp)),
                ):
                    if random.random() < probability:
                        write = generate_write()
                        self.record_operation(client, write, phase + second + offset)
                        generator.record_outcome(write)

    def record_copy_read(self, node: str, table: str, scheduled: float | None) -> None:
        """Without `scheduled`, this is the final read of `table`."""
        read = CatalogRead(
            node=node,
            sql=format_copy_query(table),
            object_name=table,
            is_final=scheduled is None,
        )
        self.record_query(read, scheduled or self.get_time())

    def plan_copies(self, random: Random) -> list[Callable[[], None]]:
        """Returns a CREATE TABLE AS before each outage of its home or a neighbour, and its reads."""
        tasks: list[Callable[[], None]] = []
        for fault in self.faults:
            for home in self.archive_homes:
                if fault.kind in OUTAGE_KINDS and {home, *self.graph[home]} & set(
                    fault.nodes
                ):
                    table = f"copy_{len(self.copy_tables)}"
                    self.copy_tables.append(table)
                    sql = format_copy_statement(table)
                    change = CatalogChange(
                        node=home, sql=sql, object_name=table, version=1
                    )
                    start = fault.start - random.uniform(0, 3)
                    tasks.append(partial(self.record_query, change, start))
                    for delay in COPY_READ_DELAYS_SECONDS:
                        node = random.choice(self.nodes)
                        tasks.append(
                            partial(self.record_copy_read, node, table, start + delay)
                        )
        return tasks

    def plan_spilling_queries(self, random: Random) -> list[Callable[[], None]]:
        """Returns queries that spill on the home of `tariffs`, just before faults of that node."""
        start_times = {
            fault.start // SPILL_INTERVAL_SECONDS: fault.start - random.uniform(0.5, 2)
            for fault in self.faults
            if self.pinned_homes["tariffs"][0] in fault.nodes
        }
        return [
            partial(
                self.record_query, self.generate_query(random, "spilling_groups"), start
            )
            for start in start_times.values()
        ]

    def run_topology_changes(self, random: Random, duration: int) -> None:
        """In turn adds a link, halves a rate and removes a link, each in the initial topology."""
        result = self.retry_statement(self.nodes[0], "SHOW CLUSTER TOPOLOGY")
        topology = json.loads(result.rows[0][0])
        seconds = range(5, duration - 30, TOPOLOGY_CHANGE_INTERVAL_SECONDS)
        for second, action in zip(seconds, cycle(["add", "halve", "remove"])):
            links: list[dict[str, Any]] = list(topology["links"])
            index = random.randrange(len(links))
            link = links[index]
            if action == "add":
                linked_nodes = {link["source"], *self.graph[link["source"]]}
                target = random.choice(sorted(self.graph.keys() - linked_nodes))
                links.append(link | {"target": target})
            elif action == "halve":
                links[index] = link | {"bandwidth_bps": link["bandwidth_bps"] // 2}
            else:
                del links[index]
            text = json.dumps(topology | {"links": links})
            probe = Probe(
                node=random.choice(self.nodes),
                sql=f"ALTER CLUSTER SET TOPOLOGY '{text}'",
                claim="topology",
            )
            self.record_query(probe, second)

    def run_explanations(self, random: Random, duration: int) -> None:
        """Records plans, which show the exchanges that the load reaches."""
        for second, kind in zip(range(0, duration, 2), cycle(self.query_weights)):
            query = self.generate_query(random, kind)
            probe = Probe(
                node=query.node, sql=f"EXPLAIN ANALYZE {query.sql}", claim="plan"
            )
            self.record_query(probe, second)

    def record_audit(self, random: Random) -> None:
        node = self.nodes[0]
        self.retry_statement(node, self.generate_query(random, "aggregate").sql)
        for table in self.copy_tables:
            self.record_copy_read(node, table, None)
        sql = f"SELECT count(*) FROM all_samples WHERE batch = {EXPIRED_BATCH}"
        self.record_query(Probe(node=node, sql=sql, claim="expiry"), self.get_time())
        tables = [*TABLES, *PINNED_TABLES, EXPIRING_TABLE]
        self.record_query(create_audit_query(self.nodes, tables), self.get_time())

    def run_load(self, duration: int, seed: int) -> None:
        random = Random(seed)
        self.create_tables([*format_schema(self.pinned_homes), *ANALYTICS_SCHEMA])
        common_tasks = self.prepare_common_tasks(seed, duration)
        insertions = [
            Probe(node=home, sql=ARCHIVE_INSERTION, claim="setup")
            for home in self.archive_homes
        ]
        run_concurrently(
            [partial(self.record_initial_write, probe) for probe in insertions]
        )
        generators = [
            AnalyticsWriteGenerator(self.nodes, index, seed, self.pinned_homes)
            for index in range(len(self.nodes))
        ]
        self.prepare_load(random, generators)
        run_concurrently(
            [
                *(
                    partial(self.run_analytics_writer, generator, duration)
                    for generator in generators
                ),
                *common_tasks,
                *self.plan_copies(random),
                *self.plan_spilling_queries(Random(f"{seed}/spills")),
                partial(self.run_topology_changes, Random(f"{seed}/links"), duration),
                partial(self.run_explanations, Random(f"{seed}/plans"), duration),
                partial(self.run_queries, random, duration),
            ]
        )
        self.record_audit(random)
