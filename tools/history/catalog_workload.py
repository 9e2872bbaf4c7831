"""The versions of the tables, views and roles that the lifecycle scenario changes.

An object is named `<kind>_<number>`. It does not exist at version 0, and statement n of its kind
takes it to version n.
"""

from typing import Any

from history import SUCCESS, CatalogRead

STATEMENTS = {
    "table": [
        "CREATE TABLE {} (a BIGINT)",
        "INSERT INTO {} VALUES (7)",
        "ALTER TABLE {} ADD COLUMN b BIGINT",
        "DROP TABLE {}",
        "CREATE TABLE {} (c BIGINT)",
    ],
    "view": [
        "CREATE VIEW {} AS SELECT 1 AS a",
        "CREATE OR REPLACE VIEW {} AS SELECT 2 AS a",
        "DROP VIEW {}",
    ],
    "role": [
        "CREATE ROLE {} READWRITE PASSWORD 'first'",
        "ALTER ROLE {} READONLY",
        "ALTER ROLE {} PASSWORD 'second'",
        "ALTER ROLE {} READWRITE",
        "DROP ROLE {}",
        "CREATE ROLE {} READWRITE PASSWORD 'second'",
        "ALTER ROLE {} PASSWORD 'first'",
        "ALTER ROLE {} NOACCESS",
        "GRANT INSERT ON probes TO {}",
        "REVOKE INSERT ON probes FROM {}",
    ],
}
ROLE_STATEMENT = "INSERT INTO probes VALUES (1)"

Reply = tuple[str, list[str], list[list[Any]]]
"""A status, column names and rows."""

UNDEFINED: Reply = ("42P01", [], [])
RELATION_REPLIES: dict[str, list[Reply]] = {
    "table": [
        UNDEFINED,
        (SUCCESS, ["a"], []),
        (SUCCESS, ["a"], [[7]]),
        (SUCCESS, ["a", "b"], [[7, None]]),
        UNDEFINED,
        (SUCCESS, ["c"], []),
    ],
    "view": [UNDEFINED, (SUCCESS, ["a"], [[1]]), (SUCCESS, ["a"], [[2]]), UNDEFINED],
}
# For each version of a role, the status of ROLE_STATEMENT with its valid password.
ROLE_STATUSES = [
    {},
    {"first": SUCCESS},
    {"first": "42501"},
    {"second": "42501"},
    {"second": SUCCESS},
    {},
    {"second": SUCCESS},
    {"first": SUCCESS},
    {"first": "42501"},
    {"first": SUCCESS},
    {"first": "42501"},
]
# A read with any other status was refused, and says nothing about the object.
CONCLUSIVE_STATUSES = {SUCCESS, "42P01", "42501", "28P01", "401"}


def get_object_kind(object_name: str) -> str:
    return object_name.partition("_")[0]


def get_expected_reply(read: CatalogRead, version: int) -> Reply:
    kind = get_object_kind(read.object_name)
    if kind != "role":
        return RELATION_REPLIES[kind][version]
    if read.login_version:
        # A new password or DROP ROLE ends a session's rights permanently.
        (password,) = ROLE_STATUSES[read.login_version]
        is_valid = all(
            password in statuses
            for statuses in ROLE_STATUSES[read.login_version : version]
        )
        return (
            ROLE_STATUSES[version].get(password, "42501") if is_valid else "42501",
            [],
            [],
        )
    if read.is_http:
        return SUCCESS if read.password in ROLE_STATUSES[version] else "401", [], []
    return ROLE_STATUSES[version].get(read.password, "28P01"), [], []
