"""Follows "Return from a blackout" and "Recover with --force" in docs/recovery.md."""

import os
import re
import signal
import subprocess

import psycopg
import pytest
from conftest import CUTWISE, run_cutwise, wait_until


def read_status(dsn):
    command = [CUTWISE, "status", "--dsn", dsn]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def find_lost_nodes(dsn):
    return re.findall(r"cutwise recover --lost (\S+)", read_status(dsn))


def list_query_warnings(dsn):
    warnings = []
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.add_notice_handler(
            lambda notice: warnings.append(notice.message_primary)
        )
        connection.execute("SET client_min_messages = warning")
        connection.execute("SELECT count(*) FROM readings")
    return warnings


def restart_without_one_node(cluster):
    """Returns the node that stays off, and the indexes of the others."""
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
    return lost_node, survivors


def check_every_row(cluster, survivors):
    for index in survivors:
        wait_until(lambda index=index: cluster.check_health(index, "ready"))
        cluster.run_sql(index, "INSERT INTO readings VALUES (0, -1)")
    assert cluster.run_sql(0, "SELECT count(*) FROM readings WHERE kwh = -1") == [(9,)]


def test_blackout_ends_without_a_command(start_cluster):
    cluster = start_cluster(5)
    _, survivors = restart_without_one_node(cluster)
    check_every_row(cluster, survivors)


def test_status_names_the_command_that_restores_every_row(start_cluster):
    cluster = start_cluster(5)
    lost_node, survivors = restart_without_one_node(cluster)
    dsn = cluster.nodes[0]["dsn"]
    wait_until(lambda: find_lost_nodes(dsn) == [lost_node])
    run_cutwise("recover", "--dsn", dsn, "--lost", lost_node)
    check_every_row(cluster, survivors)


def test_loss_of_a_node_with_its_replica_needs_force_and_warns(start_cluster):
    cluster = start_cluster(8)
    query = """SELECT node, split_part(replica_candidates, ',', 1) FROM cutwise.nodes
               ORDER BY hop_count DESC, node LIMIT 1"""
    [(home, replica)] = cluster.run_sql(0, query)
    for node in cluster.nodes:
        if node["id"] in (home, replica):
            os.kill(node["pid"], signal.SIGKILL)
    dsn, names = cluster.nodes[0]["dsn"], ",".join(sorted([home, replica]))
    wait_until(lambda: find_lost_nodes(dsn) == [names])

    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_cutwise("recover", "--dsn", dsn, "--lost", names)
    assert f"without the disks of {home}, {replica}" in failure.value.stderr
    run_cutwise("recover", "--dsn", dsn, "--lost", names, "--force")
    [warning] = list_query_warnings(dsn)
    assert home in warning

    for name in re.findall(r"--acknowledge-loss (\S+)", read_status(dsn)):
        run_cutwise("recover", "--dsn", dsn, "--acknowledge-loss", name)
    assert list_query_warnings(dsn) == []
