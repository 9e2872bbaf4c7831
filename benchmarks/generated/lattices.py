#!/usr/bin/env python3
"""Times the first marginal of wide lattices on one node and spread by column, beside one sweep in numpy's doubles."""

import argparse
import itertools
import tempfile
import time
from pathlib import Path
from typing import TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from background import wait_until_idle
from cluster import Cluster, resolve_path, start_cluster
from mesh import Mesh, generate_mesh
from numpy.typing import NDArray

COLUMN_COUNT = 48
IDLE_SECONDS = 5
# By column and row, the factors that join a variable to the previous column and to the previous row.
Weights: TypeAlias = NDArray[np.float64]


def sweep_lattice(weights: Weights) -> Weights:
    """Returns the marginal of the last variable."""
    _, width, _, state_count, _ = weights.shape
    message = np.ones(state_count**width)
    for column, row in itertools.product(range(COLUMN_COUNT), range(width)):
        horizontal, vertical = weights[column, row]
        # The variable of this row moves from the first axis to the last.
        message = message.reshape(state_count, -1).T
        message = message @ horizontal if column else message.copy()
        if row:
            message = message.reshape(-1, state_count, state_count) * vertical
        else:
            message /= message.max()
    belief: Weights = message.reshape(-1, state_count).sum(axis=0)
    return belief / float(belief.sum())


def write_fragments(weights: Weights, bundle: Path, homes: list[str]) -> None:
    _, width, _, state_count, _ = weights.shape
    rows: dict[str, list[dict[str, object]]] = {home: [] for home in homes}
    for factor_id, (column, row, is_vertical) in enumerate(
        np.ndindex(COLUMN_COUNT, width, 2)
    ):
        if row if is_vertical else column:
            variable = column * width + row
            rows[homes[column * len(homes) // COLUMN_COUNT]] += [
                {
                    "factor_id": factor_id,
                    "variables": [
                        f"v{variable - (1 if is_vertical else width)}",
                        f"v{variable}",
                    ],
                    "states": states,
                    "weight": weights[column, row, is_vertical][states],
                }
                for states in np.ndindex(state_count, state_count)
            ]
    for home in homes:
        (bundle / "data" / home).mkdir(parents=True)
        pq.write_table(
            pa.Table.from_pylist(rows[home]), bundle / "data" / home / "model.parquet"
        )


def time_first_query(
    arguments: argparse.Namespace, weights: Weights, expected: Weights, is_spread: bool
) -> str:
    """Queries a view, whose stages no background work compiles."""
    with tempfile.TemporaryDirectory() as name:
        bundle = Path(name)
        generate_mesh(arguments.binary, bundle, "mesh", arguments.nodes, arguments.seed)
        names = Mesh(bundle / "topology.json").names
        columns = "factor_id BIGINT, variables TEXT[], states INTEGER[], weight DOUBLE PRECISION"
        placement = "" if is_spread else f" WITH (nodes = '{names[0]}')"
        (bundle / "schema.sql").write_text(
            f"CREATE TABLE model ({columns}){placement};"
        )
        write_fragments(weights, bundle, names if is_spread else names[:1])
        with start_cluster(
            arguments.binary, bundle, bundle / "nodes", arguments.base_port
        ) as manifest_path:
            cluster = Cluster(manifest_path, [])
            wait_until_idle(cluster, IDLE_SECONDS, time.monotonic())
            with cluster.connect_to_node(names[0]) as connection:
                connection.execute(
                    "CREATE VIEW uncached AS SELECT * FROM model WHERE factor_id <> -1"
                )
                start_time, start_cpu = time.monotonic(), cluster.read_cpu_seconds()
                rows = connection.execute(
                    f"SELECT probability FROM marginals('uncached', ARRAY['v{COLUMN_COUNT * weights.shape[1] - 1}'])"
                ).fetchall()
                seconds, end_cpu = (
                    time.monotonic() - start_time,
                    cluster.read_cpu_seconds(),
                )
    np.testing.assert_allclose(np.ravel(rows), expected, rtol=1e-9)
    cpu_seconds = max(end_cpu[name] - start_cpu[name] for name in names)
    return f"{seconds:6.2f} s ({cpu_seconds:6.2f} s of CPU)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=resolve_path, default="target/release/cutwise")
    add(
        "--lattices",
        nargs="+",
        default=["4x8", "3x10", "2x18", "2x22"],
        help="each STATESxWIDTH",
    )
    add("--nodes", type=int, default=40)
    add("--seed", type=int, default=1)
    add("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    for lattice in arguments.lattices:
        state_count, width = map(int, lattice.split("x"))
        shape = (COLUMN_COUNT, width, 2, state_count, state_count)
        weights = np.random.default_rng(arguments.seed).uniform(0.5, 2, shape)
        start_cpu = time.process_time()
        expected = sweep_lattice(weights)
        sweep_seconds = time.process_time() - start_cpu
        pinned, spread = (
            time_first_query(arguments, weights, expected, is_spread)
            for is_spread in (False, True)
        )
        print(
            f"{lattice:5} numpy {sweep_seconds:6.2f} s, one node {pinned}, {arguments.nodes} nodes {spread}",
            flush=True,
        )


if __name__ == "__main__":
    main()
