#!/usr/bin/env python3
"""Summarizes the queries of a `cutwise bench --output` file that a node's crash affected."""

import argparse
import json
import math
from pathlib import Path

WINDOW_SECONDS = 10


def list_latencies(results: Path, node: str, crash_time: float) -> list[float]:
    """Lists the queries in flight or in the next 10 s at other nodes. A miss is infinite."""
    latencies = []
    for report in json.loads(results.read_text()):
        offset = crash_time - report["start_unix_seconds"]
        for query in report["queries"]:
            start, latency = query["scheduled_seconds"], query["latency_seconds"]
            if (
                query["node"] != node
                and offset - latency <= start <= offset + WINDOW_SECONDS
            ):
                latencies.append(latency if query["outcome"] == "exact" else math.inf)
    return sorted(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("node", help="the id of the node that crashed")
    parser.add_argument("crash_time", type=float, help="in Unix seconds")
    arguments = parser.parse_args()
    latencies = list_latencies(arguments.results, arguments.node, arguments.crash_time)
    if not latencies:
        parser.error(f"no query ran near crash_time {arguments.crash_time}")
    print(
        f"{len(latencies)} queries, {latencies.count(math.inf)} misses, "
        f"p50 {latencies[(len(latencies) - 1) // 2]:.2f} s, max {latencies[-1]:.2f} s"
    )


if __name__ == "__main__":
    main()
