"""Fixtures that run real clients against a three-node cluster."""

import json
import os
import subprocess
from pathlib import Path

import pytest

CUTWISE = os.environ.get(
    "CUTWISE_BINARY", Path(__file__).parents[2] / "target/debug/cutwise"
)
BASE_PORT = os.environ.get("CUTWISE_BASE_PORT", "23900")


@pytest.fixture(scope="session")
def dsns(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    links = [
        {
            "source": source,
            "target": target,
            "bandwidth_bps": 20_000_000,
            "latency_ms": 1,
        }
        for source, target in ["ab", "bc", "ca"]
    ]
    topology = {"nodes": [{"id": name} for name in "abc"], "links": links}
    (directory / "topology.json").write_text(json.dumps(topology))
    command = [
        CUTWISE,
        "cluster",
        "up",
        "--bundle",
        directory,
        "--base-port",
        BASE_PORT,
    ]
    with subprocess.Popen(
        [*command, "--data-dir", directory / "run"], stdout=subprocess.PIPE
    ) as cluster:
        try:
            assert b"nodes are up" in cluster.stdout.readline()
            manifest = json.loads((directory / "run/cluster.json").read_text())
            yield [node["dsn"] for node in manifest["nodes"]]
        finally:
            cluster.terminate()


@pytest.fixture
def dsn(dsns):
    return dsns[0]
