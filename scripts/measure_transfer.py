"""Times loading, exporting and fetching a table on a running cluster.

Usage: measure_transfer.py CUTWISE CLUSTER_JSON ROW_COUNT...

The first node is the home of the rows. The remote fetch runs on the second node.
"""

import json
import random
import re
import subprocess
import sys
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path
from urllib.request import urlopen

CREATE_TABLE = """DROP TABLE IF EXISTS transfer;
CREATE TABLE transfer (meter_id BIGINT, taken_at TIMESTAMP, kwh DECIMAL(12,3))"""


def generate_lines(row_count: int) -> list[str]:
    meter_ids = random.sample(range(10**9), 1000)
    start_time = datetime.fromisoformat("2025-01-01")
    return [
        f"{meter_ids[row % 1000]},{start_time + timedelta(minutes=15 * (row // 1000))},"
        f"{random.randrange(50_000) / 1000:.3f}"
        for row in range(row_count)
    ]


def read_sent_bytes(metrics_url: str) -> list[float]:
    with urlopen(metrics_url) as response:
        text = response.read().decode()
    pattern = r"^cutwise_link_sent_bytes_total\S* (\S+)"
    return [float(count) for count in re.findall(pattern, text, re.MULTILINE)]


def measure_command(label: str, command: list[str], metrics_url: str) -> list[str]:
    """Prints the time and the traffic on the home's busiest link. Returns the output."""
    initial_bytes = read_sent_bytes(metrics_url)
    start_time = time.monotonic()
    output = subprocess.check_output(command, text=True)
    seconds = time.monotonic() - start_time
    counts = zip(initial_bytes, read_sent_bytes(metrics_url), strict=True)
    byte_count = max(final - initial for initial, final in counts)
    rate = 8 * byte_count / seconds / 1e6
    print(f"{label:14} {seconds:8.3f} s {byte_count:11.0f} bytes {rate:6.2f} Mbit/s")
    return output.splitlines()


def main() -> None:
    cutwise, manifest_path, *row_counts = sys.argv[1:]
    home, remote, *_ = json.loads(Path(manifest_path).read_text())["nodes"]
    reads = [
        ("export", home, "COPY transfer TO STDOUT CSV"),
        ("local fetch", home, "SELECT * FROM transfer"),
        ("remote fetch", remote, "SELECT * FROM transfer"),
    ]
    for row_count in map(int, row_counts):
        print(f"{row_count} rows")
        lines = generate_lines(row_count)
        subprocess.check_output([cutwise, "sql", "--dsn", home["dsn"], CREATE_TABLE])
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            print("meter_id,taken_at,kwh", *lines, sep="\n", file=file, flush=True)
            load = [
                cutwise,
                "load",
                "--dsn",
                home["dsn"],
                "--table=transfer",
                file.name,
            ]
            measure_command("load", load, home["metrics_url"])
        for label, node, query in reads:
            statements = f"SET cutwise.max_query_time = 0; {query}"
            psql = ["psql", "-XAtq", "-F,", node["dsn"], "-c", statements]
            if sorted(measure_command(label, psql, home["metrics_url"])) != sorted(
                lines
            ):
                sys.exit(f"{label}: the rows differ from those that were loaded")


if __name__ == "__main__":
    main()
