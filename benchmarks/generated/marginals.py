#!/usr/bin/env python3
"""Times marginals on a large chain, tree or ladder on one node, and checks every answer.

Each factor has one weight for equal states and one for unequal states. A conditional probability
then has a closed form on a tree, and follows from nearby factors on a ladder.
"""

import argparse
import contextlib
import itertools
import json
import math
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from cluster import Cluster, start_cluster

FACTORS_PER_BATCH = 1 << 18
# Beyond this many rungs, a factor changes a probability by under 1e-12.
LADDER_WINDOW = 100
STATES = [(0, 0), (0, 1), (1, 0), (1, 1)]


class Model:
    """Factor i joins variables first[i] and second[i]."""

    def __init__(self, shape: str, factor_count: int, seed: int) -> None:
        self.shape, self.rng = shape, np.random.default_rng(seed)
        ids = np.arange(factor_count - factor_count % 3)
        self.first, self.second = ids, ids + 1
        if shape == "tree":
            self.first = self.rng.integers(0, ids + 1)
        elif shape == "ladder":
            self.first = ids // 3 * 2 + (ids % 3 == 2)
            self.second = self.first + np.where(ids % 3 == 0, 1, 2)
        self.weights = self.rng.uniform(0.5, 2, (len(ids), 2))

    def write_parquet(self, path: Path) -> None:
        def build_batch(start: int) -> pa.Table:
            ids = np.arange(start, min(start + FACTORS_PER_BATCH, len(self.first)))
            pairs = (
                np.stack([self.first[ids], self.second[ids]], 1).repeat(4, 0).ravel()
            )
            names = pc.binary_join_element_wise(
                "v", pa.array(pairs).cast(pa.string()), ""
            )
            states = np.tile(np.array(STATES, np.int32).ravel(), len(ids))
            offsets = np.arange(0, len(pairs) + 1, 2, dtype=np.int32)
            columns = {
                "factor_id": ids.repeat(4),
                "variables": pa.ListArray.from_arrays(offsets, names),
                "states": pa.ListArray.from_arrays(offsets, states),
                "weight": self.weights[ids][:, [0, 1, 1, 0]].ravel(),
            }
            return pa.table(columns)

        with pq.ParquetWriter(
            path,
            build_batch(len(self.first)).schema,
            use_dictionary=["states.list.element"],
        ) as writer:
            for start in range(0, len(self.first), FACTORS_PER_BATCH):
                writer.write_table(build_batch(start))

    def compute_expected(self, factor: int) -> float:
        """Returns the probability that the two variables of `factor` are equal."""
        if self.shape != "ladder":
            return float(self.weights[factor, 0] / self.weights[factor].sum())
        rung, is_unequal = factor // 3, np.array([[0, 1], [1, 0]])
        belief = self.weights[factor][is_unequal.ravel()]
        for step in (-1, 1):
            message = np.ones(4)
            for other in range(rung - step * LADDER_WINDOW, rung, step):
                rails = self.weights[3 * min(other, other + step) + 1 :][:2]
                message = message * self.weights[3 * other][is_unequal.ravel()]
                message = np.kron(rails[0][is_unequal], rails[1][is_unequal]) @ message
                message /= message.sum()
            belief = belief * message
        return float((belief[0] + belief[3]) / belief.sum())

    def draw_factor(self) -> int:
        """On a ladder, the factor is a rung."""
        return 3 * int(
            self.rng.integers(LADDER_WINDOW, len(self.first) // 3 - LADDER_WINDOW)
        )


def write_bundle(model: Model, bundle: Path, is_pinned: bool) -> None:
    (bundle / "data/s000").mkdir(parents=True)
    link = {"source": "s000", "target": "s001", "bandwidth_bps": 2e6, "latency_ms": 5}
    topology = {"nodes": [{"id": "s000"}, {"id": "s001"}], "links": [link]}
    (bundle / "topology.json").write_text(json.dumps(topology))
    columns = (
        "factor_id BIGINT, variables TEXT[], states INTEGER[], weight DOUBLE PRECISION"
    )
    placement = " WITH (nodes = 's000')" if is_pinned else ""
    (bundle / "schema.sql").write_text(f"CREATE TABLE model ({columns}){placement};")
    model.write_parquet(bundle / "data/s000/model.parquet")


def time_query(
    cluster: Cluster, model: Model, label: str, factor: int, relation: str = "model"
) -> None:
    query = f"""SELECT probability FROM marginals('{relation}', ARRAY['v{model.first[factor]}'],
        '{{"v{model.second[factor]}": 1}}') WHERE state = 1"""
    with cluster.connect_to_node("s001") as connection:
        start_time, start_cpu = time.monotonic(), cluster.read_cpu_seconds()["s000"]
        [(actual,)] = connection.execute(query).fetchall()
        seconds, cpu_seconds = (
            time.monotonic() - start_time,
            cluster.read_cpu_seconds()["s000"] - start_cpu,
        )
    if not math.isclose(actual, expected := model.compute_expected(factor)):
        raise RuntimeError(f"{label}: expected {expected}, got {actual}")
    print(
        f"{model.shape:7} {label:22} {seconds:7.3f} s, {cpu_seconds:7.3f} s of CPU",
        flush=True,
    )


def update_factor(cluster: Cluster, model: Model, factor: int) -> None:
    model.weights[factor, 0] *= 2
    with cluster.connect_to_node("s000") as connection:
        connection.execute(
            f"""UPDATE model SET weight = 2 * weight WHERE cutwise_node = current_node()
            AND factor_id = {factor} AND states[1] = states[2]"""
        )


def time_what_if(cluster: Cluster, model: Model, factor: int) -> None:
    """Queries a view that changes one factor."""
    with cluster.connect_to_node("s000") as connection:
        connection.execute(
            f"""CREATE VIEW what_if AS SELECT factor_id, variables, states,
            CASE WHEN factor_id = {factor} AND states[1] = states[2] THEN 2 * weight ELSE weight END AS weight FROM model"""
        )
    model.weights[factor, 0] *= 2
    time_query(cluster, model, "what-if view", factor, "what_if")
    model.weights[factor, 0] /= 2


def time_under_updates(cluster: Cluster, model: Model, seconds: int) -> None:
    """Rewrites 100 random factors a second with equal weights, and queries every 2 s."""
    factors = model.rng.integers(0, len(model.first), (10 * seconds, 10))
    start_time = time.monotonic()

    def run_updates() -> None:
        with cluster.connect_to_node("s000") as connection:
            for index, ids in enumerate(factors):
                time.sleep(max(0, start_time + index / 10 - time.monotonic()))
                connection.execute(
                    f"""UPDATE model SET weight = weight WHERE cutwise_node = current_node()
                    AND factor_id IN ({", ".join(map(str, ids))})"""
                )
        print(f"{factors.size / (time.monotonic() - start_time):.0f} updates a second")

    with ThreadPoolExecutor() as executor:
        updates = executor.submit(run_updates)
        for offset in range(2, seconds, 2):
            time.sleep(max(0, start_time + offset - time.monotonic()))
            time_query(cluster, model, "under updates", model.draw_factor())
        updates.result()


def measure_model(arguments: argparse.Namespace, model: Model, directory: Path) -> None:
    @contextlib.contextmanager
    def run_cluster() -> Iterator[Cluster]:
        with start_cluster(
            arguments.binary, bundle, directory / "nodes", arguments.base_port
        ) as manifest_path:
            cluster = Cluster(manifest_path, arguments.set)
            # The start includes ANALYZE, which builds a fragmented model's holder index.
            cpu_seconds = cluster.read_cpu_seconds()["s000"]
            print(f"{model.shape:7} {'start':33} {cpu_seconds:7.3f} s of CPU")
            if not arguments.no_bind:
                cluster.bind_large_nodes(bundle)
            yield cluster

    bundle = directory / "bundle"
    write_bundle(model, bundle, not arguments.fragmented)
    with run_cluster() as cluster:
        for label in ["first query", *itertools.repeat("new evidence", 3)]:
            time_query(cluster, model, label, model.draw_factor())
        for _ in range(3):
            update_factor(cluster, model, factor := model.draw_factor())
            time_query(cluster, model, "after a write", factor)
        time_what_if(cluster, model, model.draw_factor())
        with cluster.connect_to_node("s000") as connection:
            connection.execute(
                "SELECT count(DISTINCT weight) FROM model WHERE factor_id < 8000000"
            )
        time_query(cluster, model, "after a large query", model.draw_factor())
        if arguments.update_seconds:
            time_under_updates(cluster, model, arguments.update_seconds)
    with run_cluster() as cluster:
        time_query(cluster, model, "after a restart", factor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cutwise")
    parser.add_argument(
        "--shapes",
        nargs="+",
        choices=["chain", "tree", "ladder"],
        default=["chain", "tree", "ladder"],
    )
    parser.add_argument("--rows", type=int, default=60_000_000)
    parser.add_argument(
        "--update-seconds", type=int, default=0, help="of 100 updates a second"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--fragmented", action="store_true", help="do not pin the table"
    )
    parser.add_argument(
        "--no-bind", action="store_true", help="let the node use every core"
    )
    parser.add_argument(
        "--set", action="append", default=[], help="a SET command's argument"
    )
    parser.add_argument("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    for shape in arguments.shapes:
        with tempfile.TemporaryDirectory() as directory:
            measure_model(
                arguments,
                Model(shape, arguments.rows // 4, arguments.seed),
                Path(directory),
            )


if __name__ == "__main__":
    main()
