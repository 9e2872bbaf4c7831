"""Starts clusters of real processes on a generated mesh."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

CUTWISE = os.environ.get(
    "CUTWISE_BINARY", Path(__file__).parents[2] / "target/debug/cutwise"
)
BASE_PORT = int(os.environ.get("CUTWISE_BASE_PORT", "20000"))
SCHEMA = """
CREATE TABLE feeders (feeder_id BIGINT PRIMARY KEY, region TEXT);
CREATE TABLE meters (meter_id BIGINT PRIMARY KEY, feeder_id BIGINT REFERENCES feeders);
CREATE TABLE readings (meter_id BIGINT REFERENCES meters, kwh BIGINT);
"""


def run_cutwise(*arguments, binary=CUTWISE):
    return subprocess.run(
        [binary, *arguments], check=True, capture_output=True, text=True
    ).stdout


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)


class Cluster:
    def __init__(self, directory, node_count, cleanup, binary):
        self.cleanup = cleanup
        self.configuration = directory / "run/cluster-config"
        self.write_bundle(directory, node_count)
        command = [
            binary,
            "cluster",
            "up",
            "--bundle",
            directory,
            "--data-dir",
            directory / "run",
        ]
        supervisor = self.start_process([*command, "--base-port", str(BASE_PORT)])
        assert b"nodes are up" in supervisor.stdout.readline()
        self.nodes = json.loads((directory / "run/cluster.json").read_text())["nodes"]

    @staticmethod
    def write_bundle(directory, node_count):
        topology = run_cutwise(
            "generate", "topology", "--kind", "mesh", "--nodes", str(node_count)
        )
        (directory / "topology.json").write_text(topology)
        (directory / "schema.sql").write_text(SCHEMA)
        for index, node in enumerate(json.loads(topology)["nodes"]):
            fragments = directory / "data" / node["id"]
            fragments.mkdir(parents=True)
            meters = range(20 * index, 20 * index + 20)
            tables = {
                "feeders": ["feeder_id,region", f"{index},region {index % 12}"],
                "meters": [
                    "meter_id,feeder_id",
                    *(f"{meter},{index}" for meter in meters),
                ],
                "readings": [
                    "meter_id,kwh",
                    *(f"{meter},{kwh}" for meter in meters for kwh in range(9)),
                ],
            }
            for table, lines in tables.items():
                (fragments / f"{table}.csv").write_text("\n".join(lines))

    def start_process(self, command, log=None):
        process = self.cleanup.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        )
        self.cleanup.callback(process.terminate)
        return process

    def get_url(self, index, path):
        return self.nodes[index]["metrics_url"].replace("/metrics", path)

    def check_health(self, index, kind):
        try:
            with urllib.request.urlopen(self.get_url(index, f"/health/{kind}")):
                return True
        except OSError:
            return False

    def stop_node(self, index):
        os.kill(self.nodes[index]["pid"], signal.SIGTERM)
        wait_until(lambda: not self.check_health(index, "live"))

    def spawn_node(self, index, *options, log=None):
        command = [*self.nodes[index]["command"], *options]
        self.nodes[index]["pid"] = self.start_process(command, log).pid

    def start_node(self, index, *options):
        self.spawn_node(index, *options)
        wait_until(lambda: self.check_health(index, "ready"))

    def run_sql(self, index, text):
        with psycopg.connect(self.nodes[index]["dsn"], autocommit=True) as connection:
            cursor = connection.execute(text)
            return cursor.description and cursor.fetchall()


@pytest.fixture
def start_cluster(tmp_path):
    with ExitStack() as cleanup:
        yield lambda node_count, binary=CUTWISE: Cluster(
            tmp_path, node_count, cleanup, binary
        )
