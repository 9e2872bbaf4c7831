#!/usr/bin/env python3
"""Checks a recorded history against the claims in tools/history/README.md.

Exits with 1 on a violation, and otherwise with 3 if a check is undecided.
"""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from analytics_safety import AnalyticsChecker
from availability import AvailabilityChecker, format_summary
from blackout import BlackoutChecker, extend_outages
from catalog_safety import CatalogChecker, check_default_privileges
from diagnostics import check_diagnostics
from distributed_safety import DistributedChecker
from faults import BLACKOUT_SCENARIOS, SCENARIOS, read_faults, read_graph
from handover import check_handovers
from history import SUCCESS, read_history
from liveness import LivenessChecker
from restore_point_safety import check_restore_points, count_successes
from safety import SafetyChecker

MAX_EXAMPLE_COUNT = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, required=True)
    parser.add_argument("--faults", type=Path, required=True)
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument(
        "--safety-only",
        action="store_true",
        help="on a shared machine: report success rates and latency without enforcing them",
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="churn")
    arguments = parser.parse_args()
    graph, faults = read_graph(arguments.topology), read_faults(arguments.faults)
    # Each collection would traverse the millions of rows of the history.
    gc.disable()
    history = read_history(arguments.history, list(graph))
    print(f"Faults ({len(faults)}):", dict(Counter(fault.kind for fault in faults)))
    print("Writes:", dict(Counter(write.status for write in history.writes)))
    routed = [write for write in history.writes if write.connected_node]
    print("Routed writes:", dict(Counter(write.status for write in routed)))
    print("Queries:", dict(Counter(query.status for query in history.queries)))
    answered = [query for query in history.queries if query.status == SUCCESS]
    print("Answers:", dict(Counter(query.kind for query in answered)))
    print(
        "Answers that read a replica:",
        sum(any("replica" in notice for notice in query.notices) for query in answered),
    )
    queries = [query for query in history.queries if not query.is_burst]
    print(format_summary("All queries, without the burst", queries))

    safety = SafetyChecker(history)
    violations = list(safety.check_history())
    availability = AvailabilityChecker(
        history,
        graph,
        extend_outages(faults) if arguments.scenario in BLACKOUT_SCENARIOS else faults,
    )
    timing_violations = list(availability.check_history())
    print(*safety.sensitivity.format_summaries(), *availability.summaries, sep="\n")
    if arguments.scenario == "lifecycle":
        catalog = CatalogChecker(history, graph, faults)
        liveness = LivenessChecker(history, graph, faults)
        violations += [
            *safety.sensitivity.check_coverage(),
            *catalog.check_coverage(),
            *catalog.check_history(),
            *check_default_privileges(history),
            *check_diagnostics(history, faults),
            *liveness.check_final_state(),
        ]
        timing_violations += liveness.check_replies()
        print(*catalog.format_summaries(), *liveness.format_summaries(), sep="\n")
    elif arguments.scenario in BLACKOUT_SCENARIOS:
        blackout = BlackoutChecker(history, graph, faults)
        violations += [*check_diagnostics(history, faults), *blackout.check_procedure()]
        timing_violations += [*blackout.check_return(), *blackout.check_redundancy()]
        print(*blackout.format_summaries(), sep="\n")
    elif arguments.scenario == "restore_points":
        violations += check_restore_points(history)
        print("Snapshots:", count_successes(history))
    elif arguments.scenario == "partition":
        violations += check_diagnostics(history, faults)
        timing_violations += check_handovers(history, faults)
    elif arguments.scenario == "analytics":
        analytics = AnalyticsChecker(history)
        violations += [*analytics.check_copies(), *analytics.check_coverage()]
        print(*analytics.format_summaries(), sep="\n")
    elif arguments.scenario == "distributed":
        distributed = DistributedChecker(history)
        violations += distributed.check_history()
        print(*distributed.format_summaries(), sep="\n")
    # The faults of `analytics` affect several copies of a fragment at once.
    if not arguments.safety_only and arguments.scenario != "analytics":
        violations += timing_violations
    counts: Counter[str] = Counter()
    for violation in violations:
        counts[violation.claim] += 1
        if counts[violation.claim] <= MAX_EXAMPLE_COUNT:
            print(f"VIOLATION of {violation.claim}: {violation.evidence}")
    print("Violations:", dict(counts) or "none")
    undecided_checks = safety.list_undecided_checks()
    for description in undecided_checks:
        print(f"UNDECIDED {description}")
    print(
        "Result:",
        "failed" if violations else "undecided" if undecided_checks else "passed",
    )
    sys.exit(1 if violations else 3 if undecided_checks else 0)


if __name__ == "__main__":
    main()
