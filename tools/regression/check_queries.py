#!/usr/bin/env python3
"""Compares the queries of PostgreSQL 15's regression tests on four nodes and on PostgreSQL.

Usage: scripts/with-postgres tools/regression/check_queries.py POSTGRESQL_SOURCE/src/test/regress

PostgreSQL runs the statements that define and fill tables and views. Before each query, the
relations that it names are copied to the cluster as tables, with their rows in round-robin order.
"""

import argparse
import collections
import enum
import hashlib
import itertools
import math
import os
import re
import sys
from pathlib import Path

from databases import Cluster, Oracle, Outcome, Row, start_cluster
from statements import Statement, list_test_names, read_statements

QUERY = re.compile(r"(?i)[(\s]*(select|with|values|table)\b")
WRITE = re.compile(r"(?i)\b(into|update\s+\w+\s+(\w+\s+)?set|delete\s+from)\b")
SETUP = re.compile(
    r"(?i)((create|alter|drop)\s+(or\s+replace\s+)?(temp\w*\s+|unlogged\s+)?(table|view)"
    r"|insert|update|delete|truncate|begin|start|commit|end|rollback|abort|savepoint|release"
    r"|analyze|vacuum|(re)?set\s+(local\s+)?time\s*zone)\b"
)
# The answers of these describe the server, the session or the current time, or depend on
# inheritance or the type `name`, which the copies lack.
SERVER_STATE = re.compile(
    r"(?i)\b(pg_(?!typeof)\w+|lo_\w+|has_\w+_privilege|information_schema|current_\w+"
    r"|session_user|localtime\w*|now\s*\(|version\s*\(|from\s+only\b|name_tbl|to_reg\w+)"
)
FLOAT_AGGREGATE = re.compile(
    r"(?i)\b(sum|avg|var\w+|stddev\w*|corr|covar\w+|regr\w+)\s*\("
)
FLOAT_TOLERANCES = {700: 1e-5, 701: 1e-9}
# cutwise has `text` for `name` and `regtype`.
TEXT_OIDS = {19: 25, 2206: 25}


class Verdict(enum.Enum):
    EQUAL = "equal answers"
    BOTH_FAIL = "both fail"
    UNSUPPORTED = "refused with 0A000 or 54000"
    FLOAT_AGGREGATE = "a floating-point aggregate that PostgreSQL rounds more than once"
    TIE_ORDER = "equal but for the order of ties"
    OPEN_ORDER = "PostgreSQL's own answer changes with the order of stored rows"
    DOCUMENTED = "another documented difference"
    SERVER_STATE = "skipped: reads the server's state"
    NOT_COPIED = "skipped: a relation has an unsupported type or value"
    WRONG = "FAILED: different answers"
    ACCEPTED = "FAILED: only PostgreSQL fails"
    MISREPORTED = "FAILED: valid SQL is reported as a mistake"


def compute_digest(sql: str) -> str:
    return hashlib.sha256(" ".join(sql.split()).encode()).hexdigest()[:8]


def read_documented_digests() -> set[str]:
    lines = Path(__file__).with_name("differences.txt").read_text().splitlines()
    return {line.split()[0] for line in lines if line and not line.startswith("#")}


def has_outer_order(sql: str) -> bool:
    count = 1
    while count:
        sql, count = re.subn(r"\([^()]*\)", " ", sql)
    return bool(re.search(r"(?i)\border\s+by\b", sql))


def are_rows_close(expected: Row, actual: Row, type_oids: list[int]) -> bool:
    return all(
        left == right
        or (
            oid in FLOAT_TOLERANCES
            and left is not None
            and right is not None
            and math.isclose(float(left), float(right), rel_tol=FLOAT_TOLERANCES[oid])
        )
        for left, right, oid in zip(expected, actual, type_oids, strict=True)
    )


def compare_outcomes(sql: str, expected: Outcome, actual: Outcome) -> Verdict:
    if actual.sqlstate:
        if expected.sqlstate and not actual.sqlstate.startswith("XX"):
            return Verdict.BOTH_FAIL
        is_refusal = actual.sqlstate in ("0A000", "54000")
        return Verdict.UNSUPPORTED if is_refusal else Verdict.MISREPORTED
    if expected.sqlstate:
        return Verdict.ACCEPTED
    type_oids = [TEXT_OIDS.get(oid, oid) for oid in expected.type_oids]
    if type_oids != actual.type_oids or len(expected.rows) != len(actual.rows):
        return Verdict.WRONG
    if not has_outer_order(sql):
        expected.rows.sort(key=repr)
        actual.rows.sort(key=repr)
    if expected.rows == actual.rows:
        return Verdict.EQUAL
    if FLOAT_AGGREGATE.search(sql) and all(
        are_rows_close(left, right, type_oids)
        for left, right in zip(expected.rows, actual.rows, strict=True)
    ):
        return Verdict.FLOAT_AGGREGATE
    return Verdict.WRONG


def differs_only_in_ties(sql: str, oracle: Oracle, actual: Outcome) -> bool:
    """A run of ties ends where opposite tie-breakers have given the same rows so far."""
    positions = range(1, len(actual.type_oids) + 1)
    ascending, descending = (
        oracle.run_query(
            sql + "".join(f", {position} {direction}" for position in positions)
        )
        for direction in ("ASC", "DESC")
    )
    if (
        not has_outer_order(sql)
        or not actual.rows
        or len(ascending.rows) != len(actual.rows)
    ):
        return False
    prefixes = (
        itertools.accumulate(hash(repr(row)) for row in outcome.rows)
        for outcome in (ascending, descending, actual)
    )
    return [
        TEXT_OIDS.get(oid, oid) for oid in ascending.type_oids
    ] == actual.type_oids and all(
        first != second or first == third for first, second, third in zip(*prefixes)
    )


def format_outcome(outcome: Outcome, other: Outcome) -> str:
    """Shows the first rows that `other` lacks, or else the first rows in another position."""
    if outcome.sqlstate:
        return f"{outcome.sqlstate} {outcome.message}"
    rows = list(collections.Counter(outcome.rows) - collections.Counter(other.rows))
    label = "extra" if rows else "moved"
    rows = rows or [row for row, peer in zip(outcome.rows, other.rows) if row != peer]
    return f"{len(outcome.rows)} rows of types {outcome.type_oids}, {label}: {rows[:4]}"


def check_query(
    statement: Statement, oracle: Oracle, cluster: Cluster, documented: set[str]
) -> Verdict:
    sql = statement.sql
    relations = oracle.list_relations(sql)
    zone = oracle.run_query("SHOW TIME ZONE")
    if SERVER_STATE.search(sql) or any(relations.values()) or zone.sqlstate:
        return Verdict.SERVER_STATE
    for name in set(re.findall(r"\w+", sql.lower())) & cluster.copies.keys():
        if name not in relations:
            cluster.drop_table(name)
    if not all(cluster.copy_relation(oracle, name) for name in relations):
        return Verdict.NOT_COPIED
    node = cluster.nodes[statement.line_number % len(cluster.nodes)]
    expected = oracle.run_query(sql)
    actual = node.run_statement(f"SET TIME ZONE '{zone.rows[0][0]}'")
    if not actual.sqlstate:
        actual = node.run_statement(sql)
    verdict = compare_outcomes(sql, expected, actual)
    if verdict == Verdict.WRONG and len(expected.type_oids) == len(actual.type_oids):
        if differs_only_in_ties(sql, oracle, actual):
            return Verdict.TIE_ORDER
        variants = (
            oracle.run_reordered(sql, list(relations), seed) for seed in range(9)
        )
        if any(
            not variant.sqlstate
            and collections.Counter(variant.rows) != collections.Counter(expected.rows)
            for variant in variants
        ):
            return Verdict.OPEN_ORDER
    if verdict.value.startswith("FAILED"):
        digest = compute_digest(sql)
        if digest in documented:
            return Verdict.DOCUMENTED
        print(f"{verdict.name} {digest} {statement.file_name}:{statement.line_number}")
        print(f"  query:      {' '.join(sql.split())}")
        print(f"  PostgreSQL: {format_outcome(expected, actual)}")
        print(f"  cutwise:    {format_outcome(actual, expected)}", flush=True)
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", default="target/release/cutwise")
    parser.add_argument("--base-port", type=int, default=12000)
    parser.add_argument("--tests", nargs="+", help="compares only these files' queries")
    arguments = parser.parse_args()
    documented = read_documented_digests()
    counts: collections.Counter[Verdict] = collections.Counter()
    with start_cluster(arguments.binary, arguments.base_port) as cluster:
        for test_name in list_test_names(arguments.directory):
            oracle = Oracle(os.environ["POSTGRES_DSN"] + " options=-ctimezone=PST8PDT")
            is_selected = not arguments.tests or test_name in arguments.tests
            for statement in read_statements(arguments.directory, test_name):
                is_query = QUERY.match(statement.sql)
                if statement.copy_data is not None:
                    oracle.copy_rows(statement.sql, statement.copy_data)
                elif SETUP.match(statement.sql) or (
                    is_query and WRITE.search(statement.sql)
                ):
                    oracle.run_statement(statement.sql)
                elif is_query and is_selected:
                    counts[check_query(statement, oracle, cluster, documented)] += 1
            oracle.connection.close()
    for verdict in Verdict:
        print(f"{counts[verdict]:6} {verdict.value}")
    has_failures = any(verdict.value.startswith("FAILED") for verdict in counts)
    sys.exit(int(has_failures or not counts[Verdict.EQUAL]))


if __name__ == "__main__":
    main()
