"""Checks that tables, views and roles behave as their acknowledged changes require."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from catalog_workload import (
    CONCLUSIVE_STATUSES,
    ROLE_STATUSES,
    STATEMENTS,
    get_expected_reply,
    get_object_kind,
)
from faults import OUTAGE_KINDS, Fault, Graph, find_reachable_nodes
from history import SUCCESS, CatalogChange, CatalogRead, History, Operation, Violation
from safety import WRITE_STATUSES, check_status


def is_cut_off(
    read: Operation, change: CatalogChange, graph: Graph, faults: list[Fault]
) -> bool:
    """Returns whether faults separated the nodes of `change` and `read` from one until the other.

    A restart or pause of the reading node does not count, because it must catch up before it answers.
    """
    excluded: set[str] = set()
    for fault in faults:
        if not (
            fault.overlaps_interval(change.start, change.end)
            and fault.overlaps_interval(read.start, read.end)
        ):
            continue
        if fault.kind == "partition":
            excluded.update(
                graph.keys() - fault.nodes if read.node in fault.nodes else fault.nodes
            )
        elif fault.kind in OUTAGE_KINDS:
            excluded.update(set(fault.nodes) - {change.node, read.node})
    return change.node not in find_reachable_nodes(graph, read.node, excluded)


def find_matching_versions(read: CatalogRead, versions: range) -> set[int]:
    reply = (read.status, read.columns, read.rows)
    matches = {
        version for version in versions if get_expected_reply(read, version) == reply
    }
    if read.password and not read.is_http:
        # The role may change between the login and the statement. A dropped role may not write.
        matches |= {
            version
            for login_version in versions
            if read.password in ROLE_STATUSES[login_version]
            for version in range(login_version, versions.stop)
            if read.status in (ROLE_STATUSES[version].values() or ["42501"])
        }
    return matches


def check_default_privileges(history: History) -> Iterator[Violation]:
    """Checks that no role that was created without an access option read a table."""
    probes = [probe for probe in history.probes if probe.claim == "access"]
    for probe in probes:
        if probe.status == SUCCESS:
            yield Violation("access", f"a role without privileges ran {probe}")
    if not any(probe.status == "42501" for probe in probes):
        yield Violation("coverage", "no role without privileges was denied a query")


class CatalogChecker:
    def __init__(self, history: History, graph: Graph, faults: list[Fault]) -> None:
        self.history = history
        self.graph = graph
        self.faults = faults
        self.changes: defaultdict[str, list[CatalogChange]] = defaultdict(list)
        for change in history.catalog_changes:
            self.changes[change.object_name].append(change)
        self.final_versions: dict[str, set[int]] = {}
        self.stale_reads: list[CatalogRead] = []

    def check_read(self, read: CatalogRead) -> Iterator[Violation]:
        changes = [
            change
            for change in self.changes[read.object_name]
            if change.start < read.end
        ]
        acknowledged = [
            change
            for change in changes
            if change.status == SUCCESS and change.end < read.start
        ]
        kind = get_object_kind(read.object_name)
        # No fault excuses an old version in an answer: that of a table has pinned every fragment,
        # and a view is redefined only under a lock on every node.
        is_answer = kind != "role" and read.status == SUCCESS
        oldest = max(
            (
                change.version
                for change in acknowledged
                if is_answer or not is_cut_off(read, change, self.graph, self.faults)
            ),
            default=0,
        )
        newest = max(
            (change.version for change in changes if not change.is_refused()), default=0
        )
        versions = find_matching_versions(read, range(oldest, newest + 1))
        if not versions:
            evidence = f"{read} returned {read.columns} {read.rows} after {', '.join(map(str, changes[-2:]))}"
            yield Violation("access" if kind == "role" else "catalog", evidence)
        elif read.is_final:
            self.final_versions.setdefault(
                read.object_name, versions
            ).intersection_update(versions)
        elif any(change.version > max(versions) for change in acknowledged):
            self.stale_reads.append(read)

    def check_change(self, change: CatalogChange) -> Iterator[Violation]:
        statuses = WRITE_STATUSES
        if any(
            earlier.version < change.version
            and is_cut_off(change, earlier, self.graph, self.faults)
            for earlier in self.changes[change.object_name]
        ):
            # The node may bind the statement to an old version: no such table or role, or a duplicate.
            statuses = statuses | {"42P01", "42704", "42P07"}
        yield from check_status(change, statuses)

    def check_history(self) -> Iterator[Violation]:
        for change in self.history.catalog_changes:
            yield from self.check_change(change)
        for read in self.history.catalog_reads:
            if read.status in CONCLUSIVE_STATUSES:
                yield from self.check_read(read)
            else:
                yield from check_status(read, WRITE_STATUSES | {"503"})
        for object_name in sorted(
            {change.object_name for change in self.history.catalog_changes}
        ):
            if not self.final_versions.get(object_name):
                yield Violation(
                    "catalog",
                    f"the final reads of {object_name} agree on no valid version",
                )

    def check_coverage(self) -> Iterator[Violation]:
        acknowledged = {
            (get_object_kind(change.object_name), change.version)
            for change in self.history.catalog_changes
            if change.status == SUCCESS
        }
        for kind, statements in STATEMENTS.items():
            if (kind, len(statements)) not in acknowledged:
                yield Violation(
                    "coverage", f"no {kind} reached version {len(statements)}"
                )

    def format_summaries(self) -> list[str]:
        return [
            f"Catalog changes: {dict(Counter(change.status for change in self.history.catalog_changes))}",
            f"Catalog reads: {dict(Counter(read.status for read in self.history.catalog_reads))}",
            f"Reads of an old version on a node that was cut off: {len(self.stale_reads)}",
            *(f"  {read}" for read in self.stale_reads[:10]),
        ]
