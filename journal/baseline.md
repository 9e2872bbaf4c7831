# The baseline

The tag `baseline` is commit `ac4d6335b35a`, the first that was measured with 640 nodes. One command
runs on it and on every later commit:

```sh
cargo build --release
KIND=mesh benchmarks/reference.sh 640 50000 --scenario shapes,steady,burst --duration 24
```

## Figures

640 processes on 8 cores of an AMD EPYC, with links of 2 Mbit/s and 5 ms and 46 million rows. The four
topologies ran at once, each on its own 8 cores. The baseline and `eba83a2` alternated, three runs each.
Every answer was exact. The mesh ran all 39 shapes; the others ran two path queries, the five-table
join and one marginal, each for the first time, so their times include index builds.

| Topology | Figure | Baseline | `eba83a2` |
| --- | --- | --- | --- |
| Mesh | Ready, s | 24, 26, 27 | 33, 31, 29 |
| Mesh | Memory when ready, MiB | 2,783, 2,783, 2,785 | 2,888, 2,895, 2,863 |
| Mesh | Memory at the end, MiB | 5,997, 5,927, 6,036 | 4,537, 4,525, 4,500 |
| Mesh | First-time shapes, median, s | 0.30, 0.29, 0.29 | 0.32, 0.33, 0.32 |
| Mesh | First-time shapes, maximum, s | 3.78, 3.79, 3.79 | 1.60, 1.56, 1.55 |
| Mesh | Steady, median of 12, s | 0.39, 0.40, 0.43 | 0.41, 0.40, 0.40 |
| Mesh | Burst of 30, maximum, s | 8.69, 10.15, 10.55 | 3.32, 3.17, 3.45 |
| Grid | Maximum, s | 2.40, 2.35, 2.35 | 2.35, 2.35, 2.35 |
| Tree | Maximum, s | 1.44, 1.42, 1.45 | 1.44, 1.41, 1.39 |
| Line | Maximum, s | 28.0, 28.1, 28.0 | cut off, 28.1, 28.1 |
| Line | Memory when ready, MiB | 9,335, 9,795, 9,713 | 9,476, 10,000, 9,653 |

One run on the line passed the 145 s limit for a whole run; its machine waited 49 s for host CPUs.

## Regressions and open questions

- Start-up became 5 to 8 s slower on every topology. Credentials, configuration and logs are now
  synced at start, which is the probable cause; it was not isolated.
- The median first-time query became 0.03 s slower, for a reason that was not found.
- A line uses over three times the memory of the other topologies. [node-cpu.md](node-cpu.md#the-line) has the cause.
