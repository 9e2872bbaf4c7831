"""Writes the data directories of two nodes whose catalog log ends with every kind of DDL.

Usage: write_schema_directories.py CUTWISE_BINARY OUTPUT_DIRECTORY
"""

import os
import signal

from local_cluster import run_sql, write_directories

REQUESTS = [
    "CREATE TABLE staging AS SELECT n AS id, n * 2 AS wh, 'x' AS flag FROM generate_series(1, 100) n",
    "ALTER TABLE staging RENAME TO readings; ALTER TABLE readings RENAME wh TO energy",
    "ALTER TABLE readings DROP COLUMN flag; ALTER TABLE readings ADD COLUMN seen_on DATE",
    "ALTER TABLE readings ADD PRIMARY KEY (id)",
    "ALTER TABLE readings SET (retention = '30 days', retention_column = 'seen_on')",
    "CREATE TABLE staging AS SELECT 1 AS id; CREATE VIEW staged AS TABLE staging",
    "DROP TABLE staging CASCADE; CREATE TABLE staging AS SELECT 2 AS id",
    "CREATE VIEW totals AS SELECT count(*) AS total FROM readings",
    "CREATE OR REPLACE VIEW totals AS SELECT sum(energy)::bigint AS total FROM readings",
    "CREATE ROLE auditor PASSWORD 'example'; GRANT SELECT ON totals TO auditor",
    "DROP TABLE IF EXISTS missing; CREATE TABLE unused (id INTEGER)",
    "DROP TABLE unused",
]


def change_schema(nodes):
    for request in REQUESTS:
        error = run_sql(nodes[0], request)
        assert not error, (request, error)
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)


write_directories(change_schema, "line", 2)
