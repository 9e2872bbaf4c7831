"""Runs the binary of the command line, and copies its nodes' data directories."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

BINARY, OUTPUT_DIRECTORY = sys.argv[1:]


def run_sql(node, text):
    command = [BINARY, "sql", "--dsn", node["dsn"], text]
    return subprocess.run(command, check=False, capture_output=True, text=True).stderr


def write_directories(run_scenario, topology_kind, node_count):
    with tempfile.TemporaryDirectory() as name:
        arguments = [
            BINARY,
            "generate",
            "topology",
            f"--kind={topology_kind}",
            f"--nodes={node_count}",
        ]
        Path(name, "topology.json").write_bytes(subprocess.check_output(arguments))
        arguments = [
            BINARY,
            "cluster",
            "up",
            f"--bundle={name}",
            f"--data-dir={name}/run",
        ]
        arguments.append(f"--base-port={os.environ.get('BASE_PORT', '17000')}")
        with subprocess.Popen(arguments, stdout=subprocess.PIPE) as cluster:
            try:
                assert b"nodes are up" in cluster.stdout.readline()
                nodes = json.loads(Path(name, "run/cluster.json").read_text())["nodes"]
                run_scenario(nodes)
            finally:
                cluster.terminate()
        for node in nodes:
            # The identity names a certificate authority, which a test cluster lacks.
            ignore = shutil.ignore_patterns("catalog-identity", "*.cutwise-tmp")
            shutil.copytree(
                node["data_dir"], Path(OUTPUT_DIRECTORY, node["id"]), ignore=ignore
            )
