"""The results of compare_peers.py, and their Markdown table."""

import json
import math
import statistics
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

TARGET_SPEEDUP = 2


class Sample(NamedTuple):
    system: str
    run_index: int
    query_id: str
    query_class: str
    shape: str
    # Infinite after a timeout, an error or a wrong answer, which `failure` then describes.
    seconds: float
    busiest_link_bytes: int
    failure: str = ""


def append_sample(path: Path, sample: Sample) -> None:
    with path.open("a") as file:
        file.write(json.dumps(sample._asdict()) + "\n")


def format_seconds(seconds: float) -> str:
    return "miss" if math.isinf(seconds) else f"{seconds:.3g}"


def format_cell(samples: list[Sample]) -> str:
    if not samples:
        return ""
    times = [sample.seconds for sample in samples]
    link_bytes = statistics.median(sample.busiest_link_bytes for sample in samples)
    text = f"{format_seconds(statistics.median(times))} ({format_seconds(max(times))}), {link_bytes / 1e3:.1f} kB"
    miss_count = sum(map(math.isinf, times))
    return text + f", {miss_count} of {len(times)} missed" * bool(miss_count)


def list_speedups(samples: list[Sample]) -> list[float]:
    """Returns the time of the best peer over that of cutwise, for each query that both ran."""
    own_times: dict[tuple[int, str], float] = {}
    peer_times = defaultdict(list)
    for sample in samples:
        key = sample.run_index, sample.query_id
        if sample.system.startswith("cutwise"):
            own_times[key] = sample.seconds
        else:
            peer_times[key].append(sample.seconds)
    return [
        0 if math.isinf(seconds) else min(peer_times[key]) / seconds
        for key, seconds in own_times.items()
        if key in peer_times
    ]


def format_report(paths: list[Path], lists_shapes: bool) -> str:
    lines = [line for path in paths for line in path.read_text().splitlines()]
    samples = [Sample(**json.loads(line)) for line in lines]
    systems = list(dict.fromkeys(sample.system for sample in samples))
    groups = defaultdict(list)
    for sample in samples:
        titles = ["all", sample.query_class, f"{sample.query_class}: {sample.shape}"]
        for title in titles[: 2 + lists_shapes]:
            groups[title].append(sample)
    rows = [
        [
            "Queries",
            *systems,
            "Speedup over the best peer: median (least)",
            f"At least {TARGET_SPEEDUP}",
        ],
        ["---"] * (len(systems) + 3),
    ]
    for title, group in sorted(groups.items()):
        cells = [
            format_cell([item for item in group if item.system == system])
            for system in systems
        ]
        if speedups := list_speedups(group):
            cells += [
                f"{statistics.median(speedups):.2f} ({min(speedups):.2f})",
                f"{sum(speedup >= TARGET_SPEEDUP for speedup in speedups)} of {len(speedups)}",
            ]
        rows.append([title, *cells])
    caption = "Median (worst) seconds, and the median bytes on the busiest link"
    return "\n".join([caption, "", *(f"| {' | '.join(row)} |" for row in rows)])
