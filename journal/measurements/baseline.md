# The baseline

The tag `baseline` is commit `ac4d6335b35a`, the first that was measured with 640 nodes. One command
runs on it and on every later commit:

```sh
cargo build --release
SEED=4173 KIND=mesh taskset -c 0-7 benchmarks/reference.sh 640 50000 \
    --scenario shapes,steady,burst,peak --duration 24 --timeout 30
```

## Against `c8142634` and `13ce8f9c`, on 24 cores

The three commits ran in turn, three times, always in the order of the columns, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB. Each used its own release build
as the driver. These runs have 24 cores, because recent commits do not become ready on 8 (see the next section), and half the usual duration, so they are not comparable with the other sections.

```sh
SEED=52907 KIND=mesh taskset -c 0-23 benchmarks/reference.sh 640 50000 \
    --scenario shapes,steady,burst,peak --duration 12 --timeout 30
```

The cells have all three runs. Every answer was exact, and no query or write missed. Bold marks a median of `13ce8f9c` that is worse than all three runs of at least one other commit.

| Figure | Baseline | `c8142634` | `13ce8f9c` |
| --- | --- | --- | --- |
| Ready, s | 11, 8, 12 | 19, 19, 22 | **13, 19, 15** |
| Memory when ready, MiB | 2,818, 2,779, 2,793 | 3,394, 3,394, 3,376 | **4,581, 4,540, 4,657** |
| 39 first runs, median, s | 0.245, 0.243, 0.248 | 0.216, 0.215, 0.222 | **0.224, 0.241, 0.220** |
| First runs, maximum, s | 3.87, 3.87, 3.88 | 0.64, 0.64, 0.66 | 0.66, 0.45, 0.66 |
| Steady, median of 6, s | 0.247, 0.246, 0.254 | 0.241, 0.248, 0.245 | 0.242, 0.247, 0.243 |
| Steady, maximum, s | 0.59, 0.59, 0.61 | 0.29, 0.30, 0.31 | 0.29, 0.31, 0.27 |
| Steady writes, median, ms | 14, 14, 15 | 26, 27, 28 | **27, 28, 27** |
| Steady writes, p99, ms | 147, 146, 158 | 190, 207, 214 | 58, 62, 71 |
| Burst of 30, median, s | 1.35, 1.17, 1.30 | 1.39, 1.54, 1.57 | **3.33, 4.20, 1.69** |
| Burst of 30, maximum, s | 1.89, 1.76, 2.99 | 1.56, 1.76, 1.78 | **3.63, 4.46, 2.57** |
| Writes during the burst, p99, s | 1.26, 1.05, 1.19 | 1.26, 1.49, 1.57 | 0.66, 0.78, 0.90 |
| Peak, median of 60, s | 0.40, 0.38, 0.40 | 0.40, 0.37, 0.42 | **0.42, 0.46, 0.36** |
| Peak, maximum, s | 1.62, 1.58, 1.62 | 0.86, 1.03, 1.01 | 1.00, 1.08, 0.92 |
| Peak, missed queries and writes | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Peak writes, median, ms | 24, 21, 39 | 75, 77, 119 | **43, 113, 29** |
| Peak writes, p99, ms | 325, 306, 413 | 480, 610, 748 | **429, 756, 318** |
| CPU time of all nodes, s | 395, 394, 471 | 473, 481, 551 | **555, 667, 535** |
| Memory at the end, MiB | 5,739, 5,620, 5,920 | 4,706, 4,721, 4,680 | **7,163, 7,172, 7,005** |

The machine waited 92 s for host CPUs in the second run of `13ce8f9c`, 18 s in the third runs of the other two together, and at most about 3 s otherwise.

- Against `c8142634`, the medians of the three runs show regressions: the slowest query of the burst takes 2.1 times as long, memory at the end is 52% higher, and CPU time is 15% higher. The causes were not isolated.
- The p99 of steady writes fell from 207 to 62 ms, and start-up from 19 to 15 s.
- A peak of 12 s on 24 cores overloads none of the commits, so it does not show how they behave under overload.

## Against `c8142634` and `41ad7b9b`

The same command with seed 27361. Three sets of 8 cores of one 32-core AMD EPYC virtual machine each ran the three commits in turn, in a rotated order. A PostgreSQL benchmark used the other 8 cores. A run was
stopped after 235 s. The cells have all three runs, and no answer in a reported scenario was wrong.

| Figure | Baseline | `c8142634` | `41ad7b9b` |
| --- | --- | --- | --- |
| Ready, s | 20, 16, 23 | 30, 37, 32 | **Not within 235 s, in all three** |
| Memory when ready, MiB | 2,813, 2,792, 2,831 | 3,427, 3,372, 3,418 | |
| First runs, median, s | 0.29, 0.30, 0.30 | 0.30, 0.31, 0.33 | |
| First runs, maximum, s | 1.54, 1.51, 1.58 | 0.86, 0.96, 0.93 | |
| Steady, median of 12, s | 0.40, 0.41, 0.42 | 0.39, 0.40, 0.43 | |
| Steady writes, p99, s | 0.26, 0.37, 0.25 | 0.41, 0.46, 0.45 | |
| Burst of 30, maximum, s | 13.9, 13.0, 13.5 | 4.6, 5.2, 4.6 | |
| Peak, misses of 120 | 105, cut off, cut off | 19, 36, 68 | |
| CPU time of all nodes, s | 1,320, cut off, cut off | 795, 842, 833 | |

With 80 nodes a core, `41ad7b9b` has no figures, which is a regression. One further run of `7482d33e` started two such clusters at once. On 24 cores, it was ready after 15 s, with 4,606 MiB and 149 s of CPU time, and its
39 first runs were exact, with a median of 0.23 s and a maximum of 0.80 s. On 8 cores, it was not ready after 85 s. Those cores stayed busy in user code, at a load average of over 400, and all 640 nodes
warned that they accept no client until they reach their cluster or a majority of its catalog voters has started. No other warning was logged. The cause and the commit that introduced it are not known.

## Against `faf4dea`, `d0c88f3` and `bf636da`

Each of ten idle 8-core machines ran the command once on each commit, with seed 48311, in a rotated order in which `bf636da` was never
first. The cells have the median and range. No answer was wrong. One baseline run reported no peak.

| Figure | Baseline | `faf4dea` | `d0c88f3` | `bf636da` |
| --- | --- | --- | --- | --- |
| First runs, median, s | 0.37 (0.30-0.43) | 0.31 (0.27-0.37) | 0.38 (0.33-0.40) | 0.35 (0.28-0.36) |
| First runs, maximum, s | 3.26 (3.22-3.31) | 1.44 (1.37-1.51) | 1.58 (1.40-1.89) | 0.75 (0.65-0.94) |
| Steady, median of 12, s | 0.52 (0.49-0.65) | 0.41 (0.34-0.50) | 0.51 (0.36-0.60) | 0.46 (0.40-0.61) |
| Steady writes, p99, s | 0.33 (0.27-0.47) | 0.26 (0.21-0.31) | 0.30 (0.23-0.35) | **0.45** (0.31-0.61) |
| Burst of 30, maximum, s | 22.4 (15.6-miss) | 4.5 (3.5-5.5) | 6.2 (4.6-7.1) | **10.8** (4.6-13.1) |
| Peak, median, s | miss | 3.4 (1.7-4.8) | 7.1 (3.4-19.9) | **19.4** (4.1-miss) |
| Peak, misses of 120 | 112 (106-118) | 0 | 0 (0-35) | **35** (0-78) |
| CPU time of all nodes, s | 1,390 | 490 | 717 | **903** (516-1,003) |
| Memory at the end, MiB | 15,700 | 4,343 | 5,339 | 5,300 |

The slowest first run has halved, but with 80 nodes a core `bf636da` is slower than `faf4dea` in every other row, and the bold ones
are regressions against `d0c88f3` too. The added CPU time was not traced to a change. In a profile after the burst, the network threads had 76% of the samples,
and no function had over about 4%; the allocator had 12%. A threshold amplifies it: once the pins take over 5.3 s, the fences' lease expires and the query
runs again. With `46d2708` on six cores, the burst had 21 such failures. [With a core for each node](../design/peak-latency.md#with-a-core-for-each-node), the burst takes 1.3 s.

Two faster machines then ran `d0c88f3` and `65c9943` once each, without the peak. No lease expired, but that may be due to the machines.

| Figure | `d0c88f3` | `65c9943` |
| --- | --- | --- |
| Burst of 30, maximum, s | 4.8, 4.0 | 5.3, 4.0 |
| CPU time of all nodes, s | 351, 302 | 346, 277 |
| Steady writes, p99, ms | 262, 238 | **381, 379** |

## Against `d95fa2e`

The same command with seed 6029 and without the peak, on an otherwise idle machine. The commits
alternated, three runs each, and every answer was exact.

| Figure | Baseline | `d95fa2e` |
| --- | --- | --- |
| Ready, s | 14, 19, 19 | 14, 15, 16 |
| 39 first-time shapes, median, s | 0.30, 0.29, 0.28 | 0.29, 0.30, 0.29 |
| The same, maximum, s | 3.17, 3.20, 3.19 | 1.47, 1.51, 1.48 |
| Steady, median of 12, s | 0.31, 0.31, 0.31 | 0.31, 0.31, 0.31 |
| Steady, maximum, s | 1.23, 1.17, 1.15 | 0.69, 0.70, 0.69 |
| Steady writes, median, ms | 15, 15, 15 | **26, 26, 26** |
| Steady writes, p99, ms | 290, 327, 276 | 225, 238, 223 |
| Burst of 30, maximum, s | 14.85, 11.63, 10.85 | 3.54, 3.50, 3.56 |
| Memory at the end, MiB | 5,810, 5,830, 5,845 | 3,860, 3,771, 3,787 |

## Against `1d07e9a`

640 processes shared 8 cores of a 32-core AMD EPYC virtual machine, with links of 2 Mbit/s and 5 ms and
46 million rows of a fresh seed. The commits alternated, three runs each, each with its own generator and
driver. Once the mesh was ready, a line of 640 nodes and `benchmarks/packing.py` started on other cores.
No answer was wrong. Queries after `shapes` repeat a shape with new literals.

| Figure | Baseline | `1d07e9a` |
| --- | --- | --- |
| Ready, s | 15, 15, 23 | 11, 15, 12 |
| Memory when ready, MiB | 2,792, 2,811, 2,807 | 2,693, 2,688, 2,683 |
| 39 first-time shapes, median, s | 0.30, 0.27, 0.30 | 0.27, 0.31, 0.27 |
| The same, maximum, s | 3.58, 3.53, 3.64 | 1.36, 1.64, 1.32 |
| Steady, median of 12, s | 0.50, 0.41, 0.48 | 0.39, 0.42, 0.36 |
| Steady, maximum, s | 1.19, 1.08, 1.07 | 0.65, 0.81, 0.64 |
| Steady writes, median, ms | 15, 15, 15 | **26, 27, 26** |
| Steady writes, p99, ms | 273, 254, 249 | 221, 284, 225 |
| Burst of 30, median, s | 8.34, 11.98, 8.54 | 2.26, 2.62, 2.22 |
| Burst of 30, maximum, s | 10.80, 14.37, 10.65 | 3.08, 3.47, 3.22 |
| Writes during the burst, p99, s | 3.07, 3.95, 2.96 | 1.93, 2.49, 2.08 |
| Peak, timeouts among 120 queries | 69, cut off, 77 | 0, 0, 0 |
| Peak, median, s | miss, cut off, miss | 1.64, 2.05, 1.57 |
| Peak, p99, s | miss, cut off, miss | 3.87, 5.90, 4.64 |
| Peak writes, missed | 69%, cut off, 78% | 0, 0, 0 |
| Peak writes, median, s | miss, cut off, miss | 1.5, 3.0, 2.9 |
| Peak writes, p99, s | miss, cut off, miss | 8.4, 13.3, 11.9 |
| Memory at the end, MiB | 9,612, cut off, 10,693 | 3,899, 4,085, 4,024 |
| CPU time of all nodes, s | 786, cut off, 1,003 | 381, 440, 390 |
| Line: ready, s | 37, 32, 37 | 33, 41, 35 |
| Line: memory when ready, MiB | 9,069, 9,673, 9,728 | 8,123, 8,008, 7,970 |
| Line: first `load_per_region`, s | 10.4, 10.4, 10.4 | 10.7, 10.8, 10.7 |
| Line: memory after that query, MiB | 9,159, 9,773, 9,822 | 3,680, 3,137, 3,725 |

The baseline's second run had not reported its peak at the limit of 215 s for a whole run. The machine
waited 34 to 42 s for host CPUs in the baseline's second and third runs and in the second of `1d07e9a`,
and under 1 s in the others.

- The median steady write became 11 ms slower. That is one round trip, and matches the ping before a
  write to an idle replica; it was not isolated.
- The peak still overloads 8 cores: writes queue for seconds, and a longer peak would probably be worse.
  [node-cpu.md](../design/node-cpu.md) has the profile.

## Scans and packing, `9bca49f` against `002254a`

The baseline lacks the scan benchmark. Between these two commits, block reads began to verify checksums,
computations were limited to one a core, and the links' charges and scheduler changed. The changes were not
timed one by one. The commands are those of [performance-operators.md](../../docs/performance-operators.md) and
`benchmarks/packing.py`, alternating on the same kind of machine.

| Figure | `9bca49f` | `002254a` |
| --- | --- | --- |
| Decimal sum by dense key, ns a row | 2.26, 2.30, 3.50 | 2.85, 2.77, 2.87 |
| Its roofline, ns a row | 0.89, 0.83, 1.02 | 1.41, 1.51, 0.91 |
| That sum as a first-time query, 60 million rows, ms | 148, 140, 145 | 154, 149, 151 |
| The same with new literals, ms | 7.1, 7.6, 8.6 | **10.8, 9.3, 9.9** |
| A sum of doubles with new literals, ms | 22, 19, 20 | **33, 26, 27** |
| First-time query, 600 million rows, ms | 1,380, 1,346, 1,546 | 1,479, 1,662, 1,622 |
| Rounds on a line, ring and clique, median | 643, 337, 228 | 654, 340, 230 |
| Packed burst, s | 11.1, 10.5, 10.5 | 10.6, 10.4, 10.6 |
| Slowest of 50 small queries beside it, s | 0.14, 0.14, 0.56 | **1.00, 0.28, 0.17** |

`1d07e9a` confirmed the last row, with 0.90, 0.71 and 0.16 s. A small query can wait for the first level of
all 30 older ones, so `544d09a` lowered that level from 4 KiB to 512 bytes. Three alternating runs, each with
four clusters at once, showed a smaller gain than those outliers suggested, and one unexplained outlier:

| First level | Slowest small query: median of 12 bursts | Bursts where it is over 0.16 s | Worst | Packed burst |
| --- | --- | --- | --- | --- |
| 4 KiB (`1d07e9a`) | 0.18 s | 10 | 0.37 s | 10.4 to 10.6 s |
| 512 bytes (`aa41aed`) | 0.15 s | 2 | 0.62 s | 10.4 to 10.6 s |

## Against `eba83a2`

This earlier comparison had no peak and no `--timeout`.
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

- Start-up became 5 to 8 s slower on every topology. Credentials, configuration and logs are now
  synced at start, which is the probable cause; it was not isolated.
- The median first-time query became 0.03 s slower, for a reason that was not found.
- A line uses over three times the memory of the other topologies. [node-cpu.md](../design/node-cpu.md#the-line) has the cause.
