#!/usr/bin/env python3
"""Writes a bundle of metering data with the questions of analyst_forms.sql, each in equivalent forms.

Run it with `run.py --bundle DIR --phases forms`. DuckDB answers the first form of each question.
"""

import argparse
import json
from pathlib import Path
from random import Random

import duckdb
from answers import encode_rows
from mesh import Mesh, generate_mesh

SENSORS_PER_NODE = 1000
# `draw(id, salt, bound)` is a hash below `bound`. Each table has a last column `home`.
TABLES = {
    "sensors": "SELECT id * 7919 % 1000003 AS sensor, id // 4 AS station, home FROM ids",
    "samples": """SELECT sensor, to_time(hour) AS sampled_at, draw((sensor, hour), 1, 5000) AS energy, home
        FROM sensors, range(42 * 24) hours(hour) WHERE draw((sensor, hour // 24), 2, 300) > 0 ORDER BY 2""",
    "old_samples": """SELECT sensor, to_time(hour) AS sampled_at, draw((sensor, hour), 1, 5000) AS energy, home
        FROM sensors, range(-14 * 24, 0) hours(hour) WHERE draw(sensor, 3, 50) > 0 ORDER BY 2""",
    "alarms": """SELECT CASE WHEN draw((sensor, number), 4, 200) > 0 THEN sensor END AS sensor,
        to_time(0) + to_seconds(draw((sensor, number), 5, 42 * 86400)) AS raised_at,
        draw((sensor, number), 6, 10) AS kind, to_node(home + (draw((sensor, number), 7, 500) = 0)::int) AS home
        FROM sensors, range(12) numbers(number) WHERE draw(sensor, 8, 20) > 0 ORDER BY 2""",
    "switchings": """SELECT DISTINCT station, to_time(6 * step + draw((station, step), 9, 6)) AS switched_at,
        draw((station, step), 10, 3) AS tap, home FROM sensors, range(42 * 4) steps(step) ORDER BY 2""",
    "stations": """SELECT DISTINCT station, home // 3 AS district, 17000 + draw(station, 11, 3000) AS capacity,
        to_node(draw(0, 12, 1000)) AS home FROM sensors""",
    "accounts": """SELECT row_number() OVER (ORDER BY draw(sensor, 13, 1e9), sensor) AS account, sensor,
        draw(sensor, 14, 6) AS plan, to_time(24 * (draw(sensor, 15, 300) - 280)) AS opened_at,
        CASE WHEN draw(sensor, 16, 10) = 0 THEN to_time(24 * 30) END AS closed_at,
        to_node(draw(0, 17, 1000)) AS home FROM sensors""",
    "rates": """SELECT to_time(hour) AS starts_at, to_time(hour + 1) AS ends_at, draw(hour, 18, 400) AS rate,
        to_node(draw(0, 19, 1000)) AS home FROM range(42 * 24) hours(hour)""",
}


def create_tables(mesh: Mesh, seed: int) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect()
    database.execute(f"""
        CREATE MACRO draw(id, salt, bound) AS (md5_number_lower(concat_ws(' ', id, salt, {seed})) % bound::ubigint)::bigint;
        CREATE MACRO to_time(hour) AS TIMESTAMP '2025-01-20' + to_hours(hour);
        CREATE MACRO to_node(number) AS number % {mesh.node_count};
        CREATE TABLE ids AS SELECT id, id // {SENSORS_PER_NODE} AS home
        FROM range({mesh.node_count * SENSORS_PER_NODE}) ids(id)""")
    for name, query in TABLES.items():
        database.execute(f"CREATE TABLE {name} AS {query}")
    return database


def write_table(
    database: duckdb.DuckDBPyConnection, mesh: Mesh, name: str, bundle: Path
) -> str:
    """Returns the table's definition."""
    homes = database.execute(f"SELECT DISTINCT home FROM {name}").fetchall()
    for (home,) in homes:
        node_directory = bundle / "data" / mesh.names[home]
        node_directory.mkdir(parents=True, exist_ok=True)
        rows = database.sql(f"SELECT * EXCLUDE home FROM {name} WHERE home = {home}")
        rows.write_parquet(str(node_directory / f"{name}.parquet"))
    columns = ", ".join(map("{} {}".format, rows.columns, rows.types))
    placement = f" WITH (nodes = '{node_directory.name}')" * (len(homes) == 1)
    return f"CREATE TABLE {name} ({columns}){placement};\n"


def read_questions() -> dict[str, list[str]]:
    sections = Path(__file__).with_suffix(".sql").read_text().split("-- ")[1:]
    pairs = (section.split("\n", 1) for section in sections)
    return {name: text.split(";")[:-1] for name, text in pairs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("bundle", type=Path, help="the output directory")
    add("--binary", type=Path, default="target/release/cutwise")
    add("--nodes", type=int, default=16)
    add("--seed", type=int, default=1)
    arguments = parser.parse_args()
    bundle, seed = arguments.bundle, arguments.seed
    mesh = generate_mesh(arguments.binary, bundle, "mesh", arguments.nodes, seed)
    database, random = create_tables(mesh, seed), Random(seed)
    definitions = [write_table(database, mesh, name, bundle) for name in TABLES]
    (bundle / "schema.sql").write_text("".join(definitions))
    with (bundle / "queries.jsonl").open("w") as file:
        for index, (name, forms) in enumerate(read_questions().items()):
            query = {
                "id": f"q{index}",
                "class": name,
                "shape_index": index,
                "node": random.choice(mesh.names),
                "sql": forms[0],
                "forms": {str(number): sql for number, sql in enumerate(forms, 1)},
                "ordered": False,
                "expected": encode_rows(database.execute(forms[0]).fetchall()),
            }
            print(json.dumps(query), file=file)


if __name__ == "__main__":
    main()
