"""psql and its meta-commands."""

import subprocess

import pytest


def run_psql(dsn, *commands):
    arguments = [f"--command={command}" for command in commands]
    result = subprocess.run(
        [
            "psql",
            "--no-psqlrc",
            "--no-align",
            "--quiet",
            "--set=ON_ERROR_STOP=1",
            dsn,
            *arguments,
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def test_describe_commands_show_tables_and_views(dsn):
    run_psql(
        dsn,
        "CREATE TABLE feeders (id INTEGER PRIMARY KEY)",
        "CREATE TABLE meters (id BIGINT PRIMARY KEY, feeder_id INTEGER REFERENCES feeders (id),"
        " rating DECIMAL(6,2) NOT NULL DEFAULT 1.5, tags TEXT[]) WITH (nodes = 'a,b')",
        "CREATE VIEW ratings AS SELECT rating FROM meters",
    )
    assert "public|meters|table|" in run_psql(dsn, r"\dt")
    assert "feeders" not in run_psql(dsn, r"\dt+ met*")
    assert "public|ratings|view|" in run_psql(dsn, r"\d")
    description = run_psql(dsn, r"\d meters")
    assert "rating|numeric(6,2)||not null|1.5\ntags|text[]|||\n" in description
    assert '"meters_pkey" PRIMARY KEY' in description
    assert "FOREIGN KEY (feeder_id) REFERENCES feeders(id)" in description
    assert 'TABLE "meters" CONSTRAINT' in run_psql(dsn, r"\d feeders")
    assert "public|meters_pkey|index|cutwise|meters" in run_psql(dsn, r"\di")
    assert "|=r/cutwise|" in run_psql(dsn, "GRANT SELECT ON meters TO PUBLIC", r"\dp")
    assert "Options: nodes=a,b" in run_psql(dsn, r"\d+ meters")
    assert "rating|numeric(6,2)" in run_psql(dsn, r"\d+ ratings")


@pytest.mark.parametrize(
    ("command", "expected"),
    [(r"\l", "cutwise|"), (r"\dn", "public|"), (r"\du", "operator|Superuser")],
)
def test_list_commands(dsn, command, expected):
    assert expected in run_psql(dsn, command)


def test_copy_round_trips_between_nodes(dsns, tmp_path):
    content = 'id,note\n1,"a,b"\n2,\n3,""\n4,"two\nlines"\n'
    (tmp_path / "in.csv").write_text(content)
    run_psql(
        dsns[0],
        "CREATE TABLE notes (id INTEGER, note TEXT)",
        rf"\copy notes FROM '{tmp_path}/in.csv' CSV HEADER",
    )
    run_psql(
        dsns[2],
        rf"\copy (SELECT * FROM notes ORDER BY id) TO '{tmp_path}/out.csv' CSV HEADER",
    )
    assert (tmp_path / "out.csv").read_text() == content
