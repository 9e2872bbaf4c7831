"""The PostgreSQL JDBC driver."""

import os
import subprocess
from pathlib import Path
from urllib.parse import urlparse

DRIVER_JAR = os.environ.get("POSTGRESQL_JAR", "/usr/share/java/postgresql.jar")


def test_driver_creates_loads_and_queries_a_table(dsn):
    url = urlparse(dsn)
    jdbc_url = f"jdbc:postgresql://{url.hostname}:{url.port}{url.path}"
    source = Path(__file__).with_name("JdbcClient.java")
    command = ["java", "-Duser.timezone=Europe/Oslo", "-cp", DRIVER_JAR, source]
    output = subprocess.check_output(
        [*command, jdbc_url, url.username, url.password], text=True
    )
    lines = output.splitlines()
    assert {"type int8 -5", "type uuid 1111", "type _interval 2003"} <= set(lines)
    assert [line for line in lines if not line.startswith("type ")] == [
        *["100 4.950 2024-02-29T12:00 meter 99"] * 7,
        "fetched 100",
        "table jdbc_readings TABLE",
        "column id int8 19 NO",
        "column kwh numeric 12 YES",
        "column taken_at timestamp 29 YES",
        "column name varchar 20 YES",
        "key id",
        "schema cutwise",
        "schema pg_catalog",
        "schema public",
        "reference reading jdbc_readings id",
        "index jdbc_readings_pkey id",
    ]
