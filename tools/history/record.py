#!/usr/bin/env python3
"""Runs a scenario's load against a new cluster, and records every request and reply."""

import argparse
import gzip
from pathlib import Path

from analytics_recorder import AnalyticsRecorder
from blackout_recorder import BlackoutRecorder
from distributed_recorder import DistributedRecorder
from endpoints import Endpoints
from faults import BLACKOUT_SCENARIOS, SCENARIOS, read_faults, read_graph
from lifecycle_recorder import LifecycleRecorder
from partition_recorder import PartitionRecorder
from recorder import Recorder
from restore_point_recorder import RestorePointRecorder

SQL_RECORDERS: dict[
    str, type[PartitionRecorder | AnalyticsRecorder | DistributedRecorder]
] = {
    "partition": PartitionRecorder,
    "analytics": AnalyticsRecorder,
    "distributed": DistributedRecorder,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--config",
        type=Path,
        required=True,
        help="directory of topology.json and credentials",
    )
    parser.add_argument(
        "--base-port", type=int, help="the nodes' --base-port, if they use one"
    )
    parser.add_argument(
        "--start-time",
        type=float,
        required=True,
        help="Unix time at which the load starts",
    )
    parser.add_argument("--duration", type=int, required=True, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--output", type=Path, required=True, help="the history, as gzipped JSON Lines"
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="churn")
    parser.add_argument(
        "--faults",
        type=Path,
        help="the schedule, by which all scenarios but churn time their requests",
    )
    parser.add_argument(
        "--binary",
        type=Path,
        default="cutwise",
        help="the program whose subcommands the scenarios blackout and restore_points run",
    )
    arguments = parser.parse_args()
    if arguments.scenario != "churn" and arguments.faults is None:
        parser.error(f"--scenario {arguments.scenario} requires --faults")
    endpoints = Endpoints(arguments.config, arguments.base_port)
    graph = read_graph(arguments.config / "topology.json")
    with gzip.open(arguments.output, "wt", compresslevel=3) as output:
        if arguments.scenario == "churn":
            recorder = Recorder(endpoints.dsns, arguments.start_time, output)
        elif arguments.scenario == "restore_points":
            recorder = RestorePointRecorder(
                endpoints, arguments.start_time, output, arguments.binary
            )
        elif arguments.scenario in BLACKOUT_SCENARIOS:
            recorder = BlackoutRecorder(
                endpoints,
                arguments.start_time,
                output,
                read_faults(arguments.faults),
                arguments.binary if arguments.scenario == "blackout" else None,
            )
        elif recorder_class := SQL_RECORDERS.get(arguments.scenario):
            recorder = recorder_class(
                endpoints.dsns,
                arguments.start_time,
                output,
                graph,
                read_faults(arguments.faults),
            )
        else:
            recorder = LifecycleRecorder(
                endpoints,
                arguments.start_time,
                output,
                graph,
                read_faults(arguments.faults),
            )
        recorder.run_load(arguments.duration, arguments.seed)


if __name__ == "__main__":
    main()
