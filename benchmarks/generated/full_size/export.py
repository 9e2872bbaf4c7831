"""Completes a small grid's bundle with the files that a simulated cluster reads."""

import itertools
import json
import tempfile
from pathlib import Path
from random import Random

from full_size.expected import write_queries
from full_size.grid import load_grid
from full_size.preparation import Machine, prepare_machine, write_bundle_data
from full_size.writes import draw_write

WRITE_COUNT = 10_000


def export_bundle(bundle: Path) -> None:
    write_bundle_data(bundle, None)
    with tempfile.TemporaryDirectory(dir=bundle) as name:
        directory = Path(name).resolve()
        prepare_machine(
            bundle, Machine(0, 1, directory, directory), [], lambda *_: None
        )
        write_queries(bundle, [directory.as_uri()])
    grid = load_grid(bundle)
    random = Random(grid.options.seed)
    nodes = itertools.cycle(random.sample(range(len(grid.names)), len(grid.names)))
    writes = (draw_write(grid, random, next(nodes)) for _ in range(WRITE_COUNT))
    (bundle / "writes.jsonl").write_text(
        "".join(json.dumps(write) + "\n" for write in writes)
    )
