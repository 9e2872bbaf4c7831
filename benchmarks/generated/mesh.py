"""Distances and cuts of a topology.json."""

import functools
import json
import subprocess
from pathlib import Path
from typing import TypeAlias

import networkx
import numpy as np
from numpy.typing import NDArray

Integers: TypeAlias = NDArray[np.int64]
Booleans: TypeAlias = NDArray[np.bool_]
# The nodes on one side, and the bytes per second in each direction.
Cut = tuple[Booleans, float]

BALANCED_CUT_COUNT = 2
MAX_IMBALANCE = 1.1


class Mesh:
    def __init__(self, path: Path) -> None:
        topology = json.loads(path.read_text())
        self.names: list[str] = [node["id"] for node in topology["nodes"]]
        self.node_count = len(self.names)
        self.graph = networkx.empty_graph(self.node_count)
        for link in topology["links"]:
            self.graph.add_edge(
                self.names.index(link["source"]),
                self.names.index(link["target"]),
                capacity=link["bandwidth_bps"] // 8,
                latency=link["latency_ms"] / 1000,
            )
        self.latencies = networkx.floyd_warshall_numpy(self.graph, weight="latency")
        self.capacities = networkx.to_numpy_array(self.graph, weight="capacity")
        self.node_capacities = self.capacities.sum(axis=1)
        self.minimum_cuts: dict[tuple[int, int], Cut] = {}

    def measure_cut(self, nodes: list[int]) -> Cut:
        side = np.isin(np.arange(self.node_count), nodes)
        return side, float(side @ self.capacities @ ~side)

    def find_minimum_cut(self, source: int, target: int) -> Cut:
        if (source, target) not in self.minimum_cuts:
            _, (side, _) = networkx.minimum_cut(self.graph, source, target)
            self.minimum_cuts[source, target] = self.measure_cut(list(side))
        return self.minimum_cuts[source, target]

    def list_spectral_orders(self) -> list[list[int]]:
        """Sorts the nodes along each of the Laplacian's first eigenvectors."""
        _, vectors = np.linalg.eigh(np.diag(self.node_capacities) - self.capacities)
        return [
            np.argsort(vector).tolist()
            for vector in vectors.T[1 : 1 + BALANCED_CUT_COUNT]
        ]

    def partition_nodes(self, nodes: list[int], part_count: int) -> list[list[int]]:
        """Divides `nodes` into parts of equal size with few links between them."""
        if part_count == 1:
            return [sorted(nodes)]
        left_count = part_count // 2
        size = len(nodes) * left_count // part_count
        graph = self.graph.subgraph(nodes).copy()
        random = np.random.default_rng(0)
        orders = [nodes, *(random.permutation(nodes).tolist() for _ in range(20))]
        bisections = (
            networkx.community.kernighan_lin_bisection(
                graph, (set(order[:size]), set(order[size:])), seed=0
            )
            for order in orders
        )
        sides = min(bisections, key=lambda sides: networkx.cut_size(graph, *sides))
        left, right = sorted(sides, key=len)
        return self.partition_nodes(
            [node for node in nodes if node in left], left_count
        ) + self.partition_nodes(
            [node for node in nodes if node in right], part_count - left_count
        )

    def balance_parts(
        self, parts: list[list[int]], weights: Integers
    ) -> list[list[int]]:
        """Swaps nodes until no part weighs over MAX_IMBALANCE times the mean, cutting few further links."""
        owners = np.zeros(self.node_count, np.int64)
        for index, part in enumerate(parts):
            owners[part] = index
        while (
            totals := np.bincount(owners, weights)
        ).max() > MAX_IMBALANCE * totals.mean():
            heaviest = totals.argmax()
            nodes = np.flatnonzero(owners == heaviest)
            transfers = weights[nodes, None] - weights
            gains = np.minimum(transfers, totals[heaviest] - totals[owners] - transfers)
            if gains.max() <= 0:
                break
            link_counts = (self.capacities > 0) @ np.eye(len(parts))[owners]
            changes = (
                link_counts - link_counts[np.arange(self.node_count), owners, None]
            )
            cut_counts = -changes[nodes][:, owners] - changes[:, heaviest]
            scores = gains / (1 + np.maximum(0, cut_counts))
            row, other = divmod(int(scores.argmax()), self.node_count)
            owners[[nodes[row], other]] = owners[other], heaviest
        return [np.flatnonzero(owners == index).tolist() for index in range(len(parts))]

    @functools.cached_property
    def balanced_cuts(self) -> list[Cut]:
        """Returns the sparsest cut in each spectral order."""
        cuts = []
        for order in self.list_spectral_orders():
            sweep = (self.measure_cut(order[:size]) for size in range(1, len(order)))
            cuts.append(
                min(sweep, key=lambda cut: cut[1] / cut[0].sum() / (~cut[0]).sum())
            )
        return cuts


def generate_mesh(
    binary: Path, bundle: Path, kind: str, node_count: int, seed: int
) -> Mesh:
    """Writes the topology.json of `bundle`."""
    bundle.mkdir(parents=True, exist_ok=True)
    path = bundle / "topology.json"
    arguments = [f"--kind={kind}", f"--nodes={node_count}", f"--seed={seed}"]
    subprocess.run(
        [binary, "generate", "topology", *arguments, "--output", path], check=True
    )
    return Mesh(path)
