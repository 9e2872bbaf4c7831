"""Writes the data directories of a ring that loses power during an outage.

Usage: write_outage_directories.py CUTWISE_BINARY OUTPUT_DIRECTORY

s002 is dead and sealed. The log of s000 ends with an entry that no replica has, and a torn one.
"""

import os
import signal
import time
from pathlib import Path

from local_cluster import run_sql, write_directories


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


write_directories(run_outage, "ring", 4)
