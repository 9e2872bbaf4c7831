"""Loads every fragment and every background write of a bundle into one PostgreSQL database.

Usage: load_bundle.py BUNDLE_DIRECTORY DSN

Prints a cluster.json in which every node is that database, so that `cutwise bench` checks the
bundle's expected answers against PostgreSQL.
"""

import json
import re
import sys
from pathlib import Path

import psycopg
import pyarrow.parquet

# Cutwise enforces keys only inside a fragment, and PostgreSQL has no pinning.
UNSUPPORTED_CLAUSES = r" PRIMARY KEY| REFERENCES \w+ \(\w+\)| WITH \(nodes = '[^']*'\)"


def load_bundle(bundle: Path, dsn: str) -> None:
    with psycopg.connect(dsn) as connection, connection.cursor() as cursor:
        cursor.execute(
            re.sub(UNSUPPORTED_CLAUSES, "", (bundle / "schema.sql").read_text())
        )
        for path in bundle.glob("data/*/*.parquet"):
            with cursor.copy(f"COPY {path.stem} FROM STDIN") as copy:
                for row in pyarrow.parquet.read_table(path).to_pylist():
                    copy.write_row(list(row.values()))
        for line in (bundle / "writes.jsonl").read_text().splitlines():
            cursor.execute(json.loads(line)["sql"])
        cursor.execute("ANALYZE")


def main() -> None:
    bundle, dsn = Path(sys.argv[1]), sys.argv[2]
    load_bundle(bundle, dsn)
    nodes = json.loads((bundle / "topology.json").read_text())["nodes"]
    print(json.dumps({"nodes": [{"id": node["id"], "dsn": dsn} for node in nodes]}))


if __name__ == "__main__":
    main()
