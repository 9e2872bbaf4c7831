"""Runs the peak load of writes and queries, and records every request and reply."""

import itertools
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from random import Random
from typing import ClassVar, TextIO

from client import Client
from history import SUCCESS, Operation, Query, format_operation
from routed_workload import RoutedWriteGenerator
from workload import (
    JOINS,
    TABLES,
    WriteGenerator,
    create_audit_query,
    generate_query,
    generate_readable_query,
)

QUERIES_PER_SECOND = 5
BURST_INTERVAL_SECONDS = 4
BURST_QUERY_COUNT = 10
BURST_SECONDS = 0.08
BURST_LEAD_SECONDS = 0.5
MUTATION_PROBABILITY = 0.4
MEAN_ROUTED_WRITE_DELAY_SECONDS = 0.4


def run_concurrently(tasks: Sequence[Callable[[], object]]) -> None:
    """Runs each of `tasks` on its own thread, waits for all, and raises the first exception."""
    with ThreadPoolExecutor(max(1, len(tasks))) as pool:
        list(pool.map(lambda task: task(), tasks))


class Recorder:
    query_weights: ClassVar = {
        "join": 8,
        "marginals": 4,
        "aggregate": 3,
        "distinct": 2,
        "pruned": 3,
    }

    def __init__(self, dsns: dict[str, str], start_time: float, output: TextIO) -> None:
        self.dsns = dsns
        self.nodes = list(dsns)
        self.origin = time.monotonic() + start_time - time.time()
        self.pinned_homes: dict[str, list[str]] = {}
        self.output = output
        self.output_lock = threading.Lock()

    def open_client(self, node: str) -> closing[Client]:
        return closing(Client(self.dsns[node], self.origin))

    def get_time(self) -> float:
        return time.monotonic() - self.origin

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_time()))

    def record_operation(
        self, client: Client, operation: Operation, scheduled: float
    ) -> None:
        self.wait_until(scheduled)
        operation.scheduled = scheduled
        client.execute_operation(operation)
        self.write_record(operation)

    def write_record(self, operation: Operation) -> None:
        with self.output_lock:
            self.output.write(format_operation(operation))

    def record_query(self, query: Operation, scheduled: float) -> None:
        with self.open_client(query.get_connected_node()) as client:
            self.record_operation(client, query, scheduled)

    def retry_statement(self, node: str, sql: str) -> Operation:
        """Repeats `sql`, unrecorded, until it succeeds or 60 s pass. Returns the last attempt."""
        deadline = time.monotonic() + 60
        with self.open_client(node) as client:
            while True:
                operation = Operation(node=node, sql=sql)
                client.execute_operation(operation)
                if operation.status == SUCCESS or time.monotonic() > deadline:
                    return operation
                time.sleep(0.5)

    def create_tables(self, statements: list[str]) -> None:
        # DDL waits only for the nodes that are connected.
        run_concurrently(
            [partial(self.retry_statement, node, "SELECT 1") for node in self.nodes]
        )
        result = self.retry_statement(self.nodes[0], "; ".join(statements))
        if result.status != SUCCESS:
            raise RuntimeError(f"cannot create the tables: {result.message}")

    def record_initial_write(self, write: Operation) -> None:
        self.record_query(write, self.get_time())
        if write.status != SUCCESS:
            raise RuntimeError(f"initial {write} failed: {write.message}")

    def load_initial_rows(self, generator: WriteGenerator) -> None:
        node = self.nodes[generator.index]
        self.retry_statement(
            node, "SELECT count(*) FROM meters WHERE cutwise_node = current_node()"
        )
        for write in generator.generate_initial_writes():
            self.record_initial_write(write)

    def run_writer(self, generator: WriteGenerator, duration: int) -> None:
        random = Random(generator.random.random())
        phase = random.random()
        with self.open_client(self.nodes[generator.index]) as client:
            for tick in range(2 * duration - 2):
                if tick % 2 == 0:
                    write = generator.generate_insertion("readings")
                elif random.random() < MUTATION_PROBABILITY:
                    write = generator.generate_mutation()
                else:
                    continue
                self.record_operation(client, write, phase + tick / 2)
                generator.record_outcome(write)

    def run_routed_writer(self, generator: RoutedWriteGenerator, duration: int) -> None:
        """Sends each write a random delay after the reply to the previous one."""
        while (now := max(0, self.get_time())) < duration - 1:
            delay = generator.random.uniform(0, 2 * MEAN_ROUTED_WRITE_DELAY_SECONDS)
            write = generator.generate_write()
            self.record_query(write, now + delay)
            generator.record_outcome(write)

    def prepare_common_tasks(
        self, seed: int, duration: int
    ) -> list[Callable[[], None]]:
        """Loads the table of the routed writes. Returns their tasks, and the queries of the readable nodes."""
        generators = [
            RoutedWriteGenerator(self.nodes, index, seed)
            for index in range(len(self.nodes))
        ]
        run_concurrently(
            [partial(self.load_initial_rows, generator) for generator in generators]
        )
        random = Random(f"{seed}/readable")
        return [
            *(
                partial(self.run_routed_writer, generator, duration)
                for generator in generators
            ),
            *(
                partial(
                    self.record_query,
                    generate_readable_query(random, self.nodes),
                    second + random.random(),
                )
                for second in range(duration - 1)
            ),
        ]

    def generate_query(self, random: Random, kind: str) -> Query:
        return self.assign_homes(generate_query(random, self.nodes, kind))

    def assign_homes(self, query: Query) -> Query:
        query.pinned_homes = self.pinned_homes
        query.homes = sorted(
            {
                home
                for table in query.tables
                for home in self.pinned_homes.get(table, query.homes)
            }
        )
        return query

    def generate_random_query(self, random: Random) -> Query:
        weights = self.query_weights
        return self.generate_query(
            random, random.choices(list(weights), list(weights.values()))[0]
        )

    def prepare_load(
        self, random: Random, generators: Sequence[WriteGenerator]
    ) -> None:
        """Loads the initial rows, builds the indexes and prints the plan of each join."""
        with ThreadPoolExecutor(len(generators)) as pool:
            list(pool.map(self.load_initial_rows, generators))
        joins = [
            self.generate_query(random, kind)
            for kind in self.query_weights
            if kind in JOINS
        ]
        for sql in ("ANALYZE", *(f"EXPLAIN {join.sql}" for join in joins)):
            result = self.retry_statement(self.nodes[0], sql)
            print(
                sql,
                result.status,
                *(row[0] for row in result.rows),
                sep="\n",
                flush=True,
            )
        if (delay := self.get_time()) > 0:
            raise RuntimeError(
                f"the initial load ended {delay:.1f} s after --start-time"
            )

    def run_queries(self, random: Random, duration: int) -> None:
        with ThreadPoolExecutor(100 * QUERIES_PER_SECOND) as pool:
            tasks = []
            for tick in range(duration * QUERIES_PER_SECOND):
                scheduled = tick / QUERIES_PER_SECOND
                self.wait_until(scheduled)
                tasks.append(
                    pool.submit(
                        self.record_query, self.generate_random_query(random), scheduled
                    )
                )
            for task in tasks:
                task.result()

    def plan_tasks(self, seed: int, duration: int) -> list[Callable[[], None]]:
        """Returns the tasks that run beside the writes and queries: bursts of queries at one node, which share runs and pins."""
        random = Random(f"{seed}/bursts")
        return [
            partial(
                self.run_burst,
                self.generate_burst(random, start_seconds),
            )
            for start_seconds in range(1, duration - 1, BURST_INTERVAL_SECONDS)
        ]

    def generate_burst(
        self, random: Random, start_seconds: float
    ) -> list[tuple[Query, float]]:
        node = random.choice(self.nodes)
        candidates = (self.generate_random_query(random) for _ in itertools.count())
        queries = (query for query in candidates if query.node == node)
        return [
            (query, start_seconds + random.uniform(0, BURST_SECONDS))
            for query in itertools.islice(queries, BURST_QUERY_COUNT)
        ]

    def run_burst(self, burst: list[tuple[Query, float]]) -> None:
        self.wait_until(min(scheduled for _, scheduled in burst) - BURST_LEAD_SECONDS)
        run_concurrently([partial(self.record_query, *entry) for entry in burst])

    def record_audit(self, random: Random) -> None:
        self.retry_statement(
            self.nodes[0], self.generate_query(random, "aggregate").sql
        )
        self.record_query(create_audit_query(self.nodes, TABLES), self.get_time())

    def run_load(self, duration: int, seed: int) -> None:
        random = Random(seed)
        generators = [
            WriteGenerator(self.nodes, index, seed) for index in range(len(self.nodes))
        ]
        common_tasks = self.prepare_common_tasks(seed, duration)
        self.prepare_load(random, generators)
        run_concurrently(
            [partial(self.run_writer, generator, duration) for generator in generators]
            + [partial(self.run_queries, random, duration)]
            + common_tasks
            + self.plan_tasks(seed, duration)
        )
        self.record_audit(random)
