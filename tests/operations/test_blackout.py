"""Follows "Return from a blackout" in docs/operations.md."""

import os
import re
import signal
import subprocess

from conftest import CUTWISE, run_cutwise, wait_until


def find_lost_nodes(dsn):
    command = [CUTWISE, "status", "--dsn", dsn]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return re.findall(r"cutwise recover --lost (\S+)", output)


def test_status_names_the_command_that_restores_every_row(start_cluster):
    cluster = start_cluster(5)
    for index in range(5):
        cluster.run_sql(index, "INSERT INTO readings VALUES (0, -1)")
    # The farthest node is never on the only path between two others.
    query = "SELECT node FROM cutwise.nodes ORDER BY hop_count DESC LIMIT 1"
    [(lost_node,)] = cluster.run_sql(0, query)
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: not any(cluster.check_health(i, "live") for i in range(5)))
    survivors = [i for i, node in enumerate(cluster.nodes) if node["id"] != lost_node]
    for index in survivors:
        cluster.start_process(cluster.nodes[index]["command"])

    dsn = cluster.nodes[0]["dsn"]
    wait_until(lambda: find_lost_nodes(dsn) == [lost_node])
    run_cutwise("recover", "--dsn", dsn, "--lost", lost_node)
    for index in survivors:
        wait_until(lambda index=index: cluster.check_health(index, "ready"))
        cluster.run_sql(index, "INSERT INTO readings VALUES (0, -1)")
    assert cluster.run_sql(0, "SELECT count(*) FROM readings WHERE kwh = -1") == [(9,)]
