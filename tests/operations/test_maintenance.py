"""Follows the procedures of docs/operations.md and docs/recovery.md on real processes."""

import base64
import itertools
import json
import os
import random
import shutil
import ssl
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest
from conftest import BASE_PORT, CUTWISE, run_cutwise, wait_until
from prometheus_client.openmetrics.parser import text_string_to_metric_families

NODE_COUNT = 8


def test_metrics_parse_and_need_a_password_under_a_remote_host_name(start_cluster):
    cluster = start_cluster(NODE_COUNT)
    cluster.run_sql(0, "SELECT count(*) FROM readings")
    credentials = cluster.configuration / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    url = cluster.get_url(0, "/metrics").replace("http:", "https:")
    request = urllib.request.Request(url, headers={"Host": "node.example"})
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(request, context=context)

    secret = b"operator:" + (credentials / "operator.password").read_bytes().strip()
    request.add_header("Authorization", "Basic " + base64.b64encode(secret).decode())
    with urllib.request.urlopen(request, context=context) as response:
        families = text_string_to_metric_families(response.read().decode())
    samples = [sample for family in families for sample in family.samples]
    sent = [
        sample for sample in samples if sample.name == "cutwise_link_sent_bytes_total"
    ]
    neighbours = cluster.run_sql(
        0, "SELECT target FROM cutwise.links WHERE source = current_node()"
    )
    assert {(sample.labels["peer"],) for sample in sent if sample.value > 0} == set(
        neighbours
    )
    assert {sample.name: sample.value for sample in samples}[
        "cutwise_query_duration_seconds_count"
    ] >= 1


def generate_load(cluster, index, acknowledged, stopped):
    """Returns the number of answers, each of which held every earlier acknowledged write once."""
    answer_count = 0
    for identifier in itertools.count(index, NODE_COUNT):
        if stopped.wait(0.05):
            return answer_count
        try:
            cluster.run_sql(index, f"INSERT INTO events VALUES ({identifier})")
            acknowledged.add((identifier,))
            expected = acknowledged.copy()
            rows = cluster.run_sql(index, "SELECT id FROM events")
        except psycopg.OperationalError:
            continue
        assert expected <= set(rows) and len(rows) == len(set(rows))
        answer_count += 1


def add_and_remove_node(cluster, directory):
    first = cluster.nodes[0]
    connection = ["--dsn", first["dsn"]]
    path = directory / "new-topology.json"
    topology = json.loads(run_cutwise("topology", "show", *connection))
    topology["nodes"].append({"id": "added"})
    topology["links"] += [
        {**topology["links"][0], "source": "added", "target": node["id"]}
        for node in cluster.nodes[:2]
    ]
    path.write_text(json.dumps(topology))
    run_cutwise("topology", "apply", *connection, path)
    path.write_text(run_cutwise("topology", "show", *connection))
    credentials = cluster.configuration / "credentials"
    run_cutwise("credentials", "--topology", path, "--output", credentials)

    port = BASE_PORT + 4 * NODE_COUNT
    command = [first["command"][0], "node", "--topology", path, "--id", "added"]
    command += ["--data-dir", directory / "added", "--credentials", credentials]
    cluster.nodes.append(
        {
            "command": [*command, "--base-port", str(BASE_PORT)],
            "dsn": first["dsn"].replace(f":{BASE_PORT}/", f":{port}/"),
            "metrics_url": f"http://127.0.0.1:{port + 2}/metrics",
        }
    )
    cluster.start_node(-1)
    cluster.run_sql(-1, "INSERT INTO feeders VALUES (-1, 'added')")
    assert cluster.run_sql(
        3, "SELECT cutwise_node FROM feeders WHERE feeder_id < 0"
    ) == [("added",)]

    removal = [
        "topology",
        "apply",
        *connection,
        cluster.configuration / "topology.json",
    ]
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        run_cutwise(*removal)
    assert 'discards its rows (1 in "feeders")' in refusal.value.stderr
    cluster.run_sql(-1, "DELETE FROM feeders WHERE cutwise_node = current_node()")
    run_cutwise(*removal)
    assert cluster.run_sql(3, "SELECT count(*) FROM cutwise.nodes") == [(NODE_COUNT,)]


@contextmanager
def check_load(cluster):
    """Writes and reads on every node meanwhile, and then requires each acknowledged write."""
    cluster.run_sql(0, "CREATE TABLE events (id BIGINT)")
    acknowledged, stopped = set(), threading.Event()
    with ThreadPoolExecutor(NODE_COUNT) as pool:
        clients = [
            pool.submit(generate_load, cluster, index, acknowledged, stopped)
            for index in range(NODE_COUNT)
        ]
        try:
            yield acknowledged
        finally:
            stopped.set()
    answer_counts = [client.result() for client in clients]
    print(
        f"{len(acknowledged)} acknowledged writes, {sum(answer_counts)} checked answers"
    )
    assert all(answer_counts)
    assert acknowledged <= set(cluster.run_sql(2, "SELECT id FROM events"))


def test_maintenance_under_load_loses_no_write(start_cluster, tmp_path):
    cluster = start_cluster(NODE_COUNT)
    with check_load(cluster):
        for index in range(NODE_COUNT):
            cluster.stop_node(index)
            cluster.start_node(index)
        add_and_remove_node(cluster, tmp_path)
        cluster.stop_node(2)
        shutil.rmtree(cluster.nodes[2]["data_dir"])
        cluster.start_node(2)


def test_upgrade_under_load_loses_no_write(start_cluster, tmp_path):
    """Starts from CUTWISE_OLD_BINARY, or else from the same binary."""
    old_binary = os.environ.get("CUTWISE_OLD_BINARY", CUTWISE)
    cluster, log_path = start_cluster(NODE_COUNT, old_binary), tmp_path / "nodes.log"
    status = ["status", "--dsn", cluster.nodes[0]["dsn"]]
    indexes = random.Random(1).sample(range(NODE_COUNT), NODE_COUNT)
    with check_load(cluster) as acknowledged, log_path.open("a") as log:
        wait_until(lambda: len(acknowledged) > 10 * NODE_COUNT)
        run_cutwise(*status, binary=old_binary)
        for group in (indexes[:3], indexes[3:-1], indexes[-1:]):
            if old_binary != CUTWISE and group != indexes[:3]:
                # The side with the majority seals and replaces the other nodes meanwhile.
                time.sleep(40)
                assert "the peer has link protocol version" in log_path.read_text()
            for index in group:
                cluster.stop_node(index)
                cluster.nodes[index]["command"][0] = CUTWISE
                cluster.spawn_node(index, log=log)
        wait_until(lambda: subprocess.call([CUTWISE, *status], stdout=log) == 0)
        cluster.run_sql(5, "CREATE TABLE upgraded (id INTEGER)")
        for index in indexes:
            cluster.run_sql(index, "INSERT INTO upgraded VALUES (1)")
    assert cluster.run_sql(7, "SELECT count(*) FROM readings") == [(180 * NODE_COUNT,)]
