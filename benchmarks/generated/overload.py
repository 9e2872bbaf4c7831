#!/usr/bin/env python3
"""Submits ten times the heavy queries that one core can serve, beside small ones.

One of four nodes has all rows and runs on one core. Queries start at every node, on
a schedule. Every answer is checked, and a refused small query counts as a miss.
"""

import argparse
import asyncio
import math
import os
import random
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cluster import Cluster, bind_process, start_on_one_core

METER_COUNT = 20_000
HOME = "s000"
CONNECTIONS_PER_NODE = 120
SMALL_QUERIES_PER_SECOND = 5
OVERLOAD_FACTOR = 10
OVERLOAD_SECONDS = 20

Connection = psycopg.AsyncConnection[tuple[Any, ...]]
Query = tuple[str, list[tuple[int, ...]]]


@dataclass
class Load:
    row_count: int
    pools: list[asyncio.Queue[Connection]]
    generator: random.Random

    def draw_heavy_query(self, count_call: str = "count(*)") -> Query:
        """The filter keeps every row, but its literal makes each query new."""
        sql = (
            f"SELECT meter, {count_call}, sum(id * id % 2) FROM readings "
            f"WHERE (id + {self.generator.getrandbits(30)}) % 1000003 >= 0 "
            "GROUP BY 1 ORDER BY 1 LIMIT 2"
        )
        count = self.row_count // METER_COUNT
        return sql, [(0, count, 0), (1, count, count)]

    def draw_small_query(self) -> Query:
        first = self.generator.randrange(self.row_count - 1000)
        sql = (
            f"SELECT sum(id) FROM readings WHERE id >= {first} AND id < {first + 1000}"
        )
        return sql, [(sum(range(first, first + 1000)),)]

    async def run_query(self, query: Query, delay_seconds: float = 0) -> float:
        """Returns the seconds since the scheduled instant, or infinity if refused."""
        start_time = time.monotonic() + delay_seconds
        await asyncio.sleep(delay_seconds)
        pool = self.generator.choice(self.pools)
        connection = await pool.get()
        try:
            actual = await (await connection.execute(query[0].encode())).fetchall()
        except psycopg.OperationalError:
            return math.inf
        finally:
            pool.put_nowait(connection)
        if actual != query[1]:
            raise SystemExit(f"{query[0]} returned {actual}, expected {query[1]}")
        return time.monotonic() - start_time

    async def submit_queries(self, queries: list[Query]) -> list[float]:
        runs = [
            self.run_query(query, self.generator.uniform(0, OVERLOAD_SECONDS))
            for query in queries
        ]
        return sorted(await asyncio.gather(*runs))


async def open_pool(dsn: str) -> asyncio.Queue[Connection]:
    pool: asyncio.Queue[Connection] = asyncio.Queue()
    for _ in range(CONNECTIONS_PER_NODE):
        pool.put_nowait(await psycopg.AsyncConnection.connect(dsn, autocommit=True))
    return pool


def describe_latencies(latencies: list[float]) -> str:
    p50, p99 = (
        latencies[math.ceil(share * len(latencies)) - 1] for share in (0.5, 0.99)
    )
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s"


async def measure_overload(
    cluster: Cluster, row_count: int, seed: int, is_new_shape: bool
) -> None:
    pools = await asyncio.gather(
        *(open_pool(node["dsn"]) for node in cluster.nodes.values())
    )
    load = Load(row_count, pools, random.Random(seed))
    await load.run_query(load.draw_heavy_query())
    start_seconds = cluster.read_cpu_seconds()[HOME]
    for _ in range(5):
        await load.run_query(load.draw_heavy_query())
    cpu_seconds = (cluster.read_cpu_seconds()[HOME] - start_seconds) / 5
    heavy_count = round(OVERLOAD_FACTOR * OVERLOAD_SECONDS / cpu_seconds)
    small_count = SMALL_QUERIES_PER_SECOND * OVERLOAD_SECONDS
    count_call = "sum(meter * 0 + 1)" if is_new_shape else "count(*)"
    end_time = time.monotonic() + OVERLOAD_SECONDS
    heavy, small = await asyncio.gather(
        load.submit_queries(
            [load.draw_heavy_query(count_call) for _ in range(heavy_count)]
        ),
        load.submit_queries([load.draw_small_query() for _ in range(small_count)]),
    )
    answered = [latency for latency in heavy if latency < math.inf]
    print(
        f"heavy, {cpu_seconds:.2f} s of CPU: {len(answered)} of {heavy_count} answered, "
        f"{describe_latencies(answered)}\n"
        f"small: {small.count(math.inf)} of {small_count} refused, {describe_latencies(small)}\n"
        f"the last query ended {time.monotonic() - end_time:.1f} s after the load"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument(
        "--new-shape",
        action="store_true",
        help="overload with a shape that has not run",
    )
    arguments = parser.parse_args()
    row_count = max(arguments.rows // METER_COUNT, 1) * METER_COUNT
    with tempfile.TemporaryDirectory() as name:
        bundle = Path(name)
        generate = [
            arguments.binary,
            "generate",
            "topology",
            "--kind=ring",
            "--nodes=4",
        ]
        (bundle / "topology.json").write_bytes(subprocess.check_output(generate))
        (bundle / "schema.sql").write_text(
            "CREATE TABLE readings (id BIGINT, meter BIGINT);"
        )
        (bundle / "data" / HOME).mkdir(parents=True)
        ids = np.arange(row_count)
        table = pa.table({"id": ids, "meter": ids % METER_COUNT})
        pq.write_table(table, bundle / "data" / HOME / "readings.parquet")
        cores = sorted(os.sched_getaffinity(0))
        with start_on_one_core(
            arguments.binary, bundle, arguments.base_port
        ) as cluster:
            for index, node in enumerate(cluster.nodes.values()):
                bind_process(node["pid"], cores[index % len(cores)])
            asyncio.run(
                measure_overload(
                    cluster, row_count, arguments.seed, arguments.new_shape
                )
            )


if __name__ == "__main__":
    main()
