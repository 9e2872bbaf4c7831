#!/usr/bin/env python3
"""Writes a bundle that asks for three faults on linked sections, each within five minutes of the last.

Only the first fault has a constant time range, of one month. Run the bundle with `run.py --bundle`.
"""

import argparse
import json
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from answers import encode_rows
from mesh import Integers, Mesh, generate_mesh

SECTIONS_PER_NODE = 200
SECTIONS_PER_FEEDER = 25
FIRST_YEAR, YEAR_COUNT = 2016, 10
# The share of the faults that cause one on the next section, up to MAX_DELAY_SECONDS later.
CASCADE_SHARE = 0.03
MAX_DELAY_SECONDS = 600
MONTHS_PER_OUTPUT = 4
SCHEMA = """
CREATE TABLE links (source BIGINT, target BIGINT);
CREATE TABLE faults (section BIGINT, occurred_at TIMESTAMP);
"""
SOURCE = """FROM faults a JOIN links ab ON ab.source = a.section
JOIN faults b ON b.section = ab.target
AND b.occurred_at BETWEEN a.occurred_at AND a.occurred_at + INTERVAL '5 minutes'
JOIN links bc ON bc.source = b.section
JOIN faults c ON c.section = bc.target
AND c.occurred_at BETWEEN b.occurred_at AND b.occurred_at + INTERVAL '5 minutes'
WHERE a.occurred_at >= TIMESTAMP '{month}'
AND a.occurred_at < TIMESTAMP '{month}' + INTERVAL '1 month'"""
OUTPUTS = {
    "exists": "SELECT EXISTS (SELECT 1 {source})",
    "count": "SELECT count(*) {source}",
    "rows": "SELECT a.section, a.occurred_at, c.section, c.occurred_at {source}",
}


def draw_next_sections(rng: np.random.Generator, mesh: Mesh) -> Integers:
    """The last section of each feeder leads to a section of a neighbouring node."""
    targets = np.arange(1, mesh.node_count * SECTIONS_PER_NODE + 1)
    for section in range(SECTIONS_PER_FEEDER - 1, len(targets), SECTIONS_PER_FEEDER):
        neighbour = rng.choice(list(mesh.graph[section // SECTIONS_PER_NODE]))
        offset = rng.integers(SECTIONS_PER_NODE)
        targets[section] = neighbour * SECTIONS_PER_NODE + offset
    return targets


def draw_faults(
    rng: np.random.Generator, next_sections: Integers, fault_count: int
) -> pa.Table:
    """Returns the faults in time order. Their number on a node is log-normal."""
    node_weights = rng.lognormal(0, 0.7, len(next_sections) // SECTIONS_PER_NODE)
    weights = node_weights.repeat(SECTIONS_PER_NODE)
    sections = [rng.choice(len(weights), fault_count, p=weights / weights.sum())]
    seconds = [rng.integers(0, YEAR_COUNT * 365 * 86400, fault_count)]
    while count := int(CASCADE_SHARE * len(sections[-1])):
        sections.append(next_sections[sections[-1][:count]])
        seconds.append(seconds[-1][:count] + rng.integers(0, MAX_DELAY_SECONDS, count))
    times = np.datetime64(str(FIRST_YEAR), "s") + np.concatenate(seconds)
    columns = {"section": np.concatenate(sections), "occurred_at": times}
    return pa.table(columns).sort_by("occurred_at")


def write_fragments(bundle: Path, mesh: Mesh, name: str, table: pa.Table) -> None:
    """A row's home is the node of the section in its first column."""
    homes = table.column(0).to_numpy() // SECTIONS_PER_NODE
    for index, node in enumerate(mesh.names):
        (bundle / "data" / node).mkdir(parents=True, exist_ok=True)
        path = bundle / "data" / node / f"{name}.parquet"
        pq.write_table(table.filter(homes == index), path)


def write_queries(rng: np.random.Generator, bundle: Path, mesh: Mesh) -> None:
    database = duckdb.connect()
    for name in ("links", "faults"):
        database.read_parquet(f"{bundle}/data/*/{name}.parquet").create(name)
    lines = []
    for index in range(MONTHS_PER_OUTPUT):
        for name, output in OUTPUTS.items():
            month = (
                f"{FIRST_YEAR + rng.integers(YEAR_COUNT)}-{rng.integers(1, 13):02}-01"
            )
            sql = output.format(source=SOURCE.format(month=month))
            query = {
                "id": f"{name}{index}",
                "class": name,
                "node": rng.choice(mesh.names),
                "sql": sql,
                "ordered": False,
                "expected": encode_rows(database.execute(sql).fetchall()),
            }
            lines.append(json.dumps(query) + "\n")
    (bundle / "queries.jsonl").write_text("".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("bundle", type=Path, help="the output directory")
    add("--binary", type=Path, default="target/release/cutwise")
    add("--nodes", type=int, default=640)
    add("--faults", type=int, default=13_000_000, help="without those that they cause")
    add("--seed", type=int, default=1)
    arguments = parser.parse_args()
    bundle, rng = arguments.bundle, np.random.default_rng(arguments.seed)
    mesh = generate_mesh(
        arguments.binary, bundle, "mesh", arguments.nodes, arguments.seed
    )
    (bundle / "schema.sql").write_text(SCHEMA)
    targets = draw_next_sections(rng, mesh)
    links = pa.table({"source": np.arange(len(targets)), "target": targets})
    write_fragments(bundle, mesh, "links", links)
    write_fragments(bundle, mesh, "faults", draw_faults(rng, targets, arguments.faults))
    write_queries(rng, bundle, mesh)


if __name__ == "__main__":
    main()
