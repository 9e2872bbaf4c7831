"""A new cutwise cluster on the overlay, with no ANALYZE."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator

from background import wait_until_idle
from cluster import Cluster
from machine_data import EXPORT_DIRECTORY
from machines import start_local_nodes

from peers.workload import Client, Deployment, System

MAX_BACKGROUND_SECONDS = 90


@contextlib.contextmanager
def run_cutwise(
    deployment: Deployment, base_port: int, idle_seconds: int
) -> Iterator[System]:
    """Each node gets a core of its own, if there are enough."""
    network, source = deployment.network, deployment.workload.bundle
    bundle = network.directory / "bundle"
    bundle.mkdir()
    for path in source.iterdir():
        if path.name != "topology.json":
            (bundle / path.name).symlink_to(path)
    # A link with a loss rate is emulated by the relay, instead of by the nodes.
    links = [{"loss_percent": 0} | link for link in network.topology["links"]]
    (bundle / "topology.json").write_text(
        json.dumps(network.topology | {"links": links})
    )
    if (source / EXPORT_DIRECTORY).exists():
        (network.directory / EXPORT_DIRECTORY).symlink_to(source / EXPORT_DIRECTORY)
    has_enough_cores = len(network.nodes) <= len(os.sched_getaffinity(0))
    with start_local_nodes(
        deployment.program, bundle, network.directory, base_port, has_enough_cores
    ) as manifest_path:
        cluster = Cluster(manifest_path, [], deployment.timeout_seconds)
        ready_time = cluster.wait_until_ready()
        print(
            wait_until_idle(cluster, idle_seconds, ready_time, MAX_BACKGROUND_SECONDS)
        )

        def open_client(node: str) -> Client:
            connection = cluster.connect_to_node(node)
            return lambda statement: connection.execute(statement.sql)

        version = subprocess.check_output([deployment.program, "--version"], text=True)
        yield System(version.strip(), open_client)
