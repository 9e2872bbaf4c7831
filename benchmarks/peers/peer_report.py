"""The results of `compare_peers.py`, and their Markdown tables."""

import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple


class Sample(NamedTuple):
    query_id: str
    query_class: str
    shape: str
    seconds: float
    busiest_link_bytes: int


def write_samples(path: Path, version: str, samples: list[Sample]) -> None:
    path.write_text(json.dumps({"version": version, "samples": samples}))


def compute_median_seconds(samples: list[Sample]) -> float:
    return statistics.median(sample.seconds for sample in samples)


def format_samples(samples: list[Sample]) -> str:
    worst_seconds = max(sample.seconds for sample in samples)
    link_bytes = statistics.median(sample.busiest_link_bytes for sample in samples)
    return f"{compute_median_seconds(samples):.3f} ({worst_seconds:.3f}) s, {link_bytes / 1e3:.1f} kB"


def print_report(output_directory: Path) -> None:
    """Print a row for each class and shape, with a column for each system that has a result file."""
    paths = sorted(output_directory.glob("*.json"))
    results = {path.stem: json.loads(path.read_text()) for path in paths}
    rows: dict[str, dict[str, list[Sample]]] = defaultdict(lambda: defaultdict(list))
    for name, result in results.items():
        for sample in map(Sample._make, result["samples"]):
            for row in [
                "all",
                sample.query_class,
                f"{sample.query_class}: {sample.shape}",
            ]:
                rows[row][name].append(sample)
    if (
        len(
            {
                tuple(sample.query_id for sample in samples)
                for samples in rows["all"].values()
            }
        )
        > 1
    ):
        raise ValueError(
            f"the result files in {output_directory} are of different queries"
        )
    print("Median (worst) latency, and the median bytes on the busiest link")
    versions = " | ".join(result["version"] for result in results.values())
    print(f"| Queries | {versions} | cutwise over the best peer |")
    print("| --- " * (len(results) + 2) + "|")
    for row, columns in sorted(rows.items()):
        medians = {
            name: compute_median_seconds(samples) for name, samples in columns.items()
        }
        own_median = medians.pop("cutwise", None)
        ratio = (
            f"{own_median / min(medians.values()):.2f}"
            if own_median and medians
            else ""
        )
        print(
            f"| {row} | {' | '.join(map(format_samples, columns.values()))} | {ratio} |"
        )
