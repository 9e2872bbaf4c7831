"""dbt builds table, view and incremental models, and builds them again from another node."""

import os
import subprocess
import sys
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

PROJECT = Path(__file__).with_name("dbt_project")


def run_dbt(dsn, output_directory, *arguments):
    options = conninfo_to_dict(dsn)
    environment = os.environ | {
        f"PG{name.upper()}": options[name]
        for name in ["host", "port", "user", "password"]
    }
    environment |= {
        "DBT_PROJECT_DIR": PROJECT,
        "DBT_PROFILES_DIR": PROJECT,
        "DBT_LOG_PATH": output_directory,
        "DBT_TARGET_PATH": output_directory,
    }
    command = [Path(sys.executable).with_name("dbt"), *arguments]
    subprocess.run(command, env=environment, check=True)


def test_models_follow_their_source(dsns, tmp_path):
    connection = psycopg.connect(dsns[2], autocommit=True)
    connection.execute("""
        CREATE ROLE dbt_analyst PASSWORD 'analyst password';
        CREATE TABLE dbt_readings (meter_id integer, read_at timestamptz, kwh numeric(8, 2));
        INSERT INTO dbt_readings VALUES (1, '2026-01-01 10:00', 1), (2, '2026-01-01 11:00', 2)""")

    def read_models():
        queries = [
            "TABLE dbt_grand_total",
            "SELECT count(*) FROM dbt_history",
            "SELECT meter_id, kwh, status FROM dbt_latest ORDER BY 1",
            "SELECT grantee FROM information_schema.table_privileges WHERE table_name = 'dbt_daily'",
            "SELECT count(*) FROM cutwise.tables WHERE table_name LIKE 'dbt%'",
        ]
        return [connection.execute(query).fetchall() for query in queries]

    run_dbt(dsns[0], tmp_path, "build")
    latest = [(1, 1, "valid"), (2, 2, "valid")]
    assert read_models() == [[(3,)], [(2,)], latest, [("dbt_analyst",)], [(6,)]]

    connection.execute(
        "INSERT INTO dbt_readings VALUES (2, '2026-01-02', 4), (3, '2026-01-02', 8)"
    )
    latest = [(1, 1, "valid"), (2, 4, "valid"), (3, 8, "valid")]
    for arguments in [["build"], ["run", "--full-refresh"]]:
        run_dbt(dsns[1], tmp_path, *arguments)
        assert read_models() == [[(15,)], [(4,)], latest, [("dbt_analyst",)], [(6,)]]
