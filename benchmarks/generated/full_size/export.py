"""Completes a small grid's bundle with the files that a simulated cluster reads."""

import itertools
import json
import re
import tempfile
from pathlib import Path
from random import Random

from full_size.expected import write_queries
from full_size.grid import load_grid
from full_size.preparation import Machine, prepare_machine, write_bundle_data
from full_size.writes import draw_write

WRITE_COUNT = 50_000
TIMEDELTA = re.compile(r'"(?:(\d+ days?), )?(\d+:\d\d:\d\d)(\.\d+)?"')


def format_interval(timedelta: re.Match[str]) -> str:
    """The Rust driver compares an interval with PostgreSQL's text."""
    days, time, fraction = timedelta.groups()
    time = time.zfill(8) + (fraction or "").rstrip("0")
    parts = [days, None if days and time == "00:00:00" else time]
    return json.dumps(" ".join(filter(None, parts)))


def export_bundle(bundle: Path) -> None:
    write_bundle_data(bundle, None)
    with tempfile.TemporaryDirectory(dir=bundle) as name:
        directory = Path(name).resolve()
        prepare_machine(
            bundle, Machine(0, 1, directory, directory), [], lambda *_: None
        )
        write_queries(bundle, [directory.as_uri()])
    queries_path = bundle / "queries.jsonl"
    queries_path.write_text(TIMEDELTA.sub(format_interval, queries_path.read_text()))
    grid = load_grid(bundle)
    random = Random(grid.options.seed)
    nodes = itertools.cycle(random.sample(range(len(grid.names)), len(grid.names)))
    writes = (draw_write(grid, random, next(nodes)) for _ in range(WRITE_COUNT))
    (bundle / "writes.jsonl").write_text(
        "".join(json.dumps(write) + "\n" for write in writes)
    )
