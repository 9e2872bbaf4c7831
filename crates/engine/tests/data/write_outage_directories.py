"""Writes the data directories of a ring that loses power during an outage.

Usage: write_outage_directories.py CUTWISE_BINARY OUTPUT_DIRECTORY

s002 is dead and sealed. The log of s000 ends with an entry that no replica has, and a torn one.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY, OUTPUT_DIRECTORY = sys.argv[1:]


def run_sql(node, text):
    command = [BINARY, "sql", "--dsn", node["dsn"], text]
    return subprocess.run(command, check=False, capture_output=True, text=True).stderr


def run_outage(nodes):
    assert not run_sql(nodes[0], "CREATE TABLE events (id INTEGER PRIMARY KEY)")
    for index, node in enumerate(nodes):
        series = f"generate_series({10_000 * index + 1}, {10_000 * index + 5000})"
        assert not run_sql(node, f"INSERT INTO events SELECT {series}")
        deletion = "DELETE FROM events WHERE id % 100 = 0"
        assert not run_sql(node, f"SET cutwise.scope = 'local'; {deletion}")
    os.kill(nodes[2]["pid"], signal.SIGKILL)
    time.sleep(30)
    assert not run_sql(nodes[1], "INSERT INTO events VALUES (-1)")
    for index in (1, 3):
        os.kill(nodes[index]["pid"], signal.SIGSTOP)
    for value in (-2, -3):
        text = f"SET statement_timeout = 200; INSERT INTO events VALUES ({value})"
        assert "40003" in run_sql(nodes[0], text)
    for index in (0, 1, 3):
        os.kill(nodes[index]["pid"], signal.SIGKILL)
    log_path = Path(nodes[0]["data_dir"], "fragment-0.log")
    os.truncate(log_path, log_path.stat().st_size - 20)


with tempfile.TemporaryDirectory() as name:
    arguments = [BINARY, "generate", "topology", "--kind=ring", "--nodes=4"]
    Path(name, "topology.json").write_bytes(subprocess.check_output(arguments))
    arguments = [BINARY, "cluster", "up", f"--bundle={name}", f"--data-dir={name}/run"]
    arguments.append("--base-port=17000")
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as cluster:
        try:
            assert b"nodes are up" in cluster.stdout.readline()
            nodes = json.loads(Path(name, "run/cluster.json").read_text())["nodes"]
            run_outage(nodes)
        finally:
            cluster.terminate()
    for node in nodes:
        shutil.copytree(node["data_dir"], Path(OUTPUT_DIRECTORY, node["id"]))
