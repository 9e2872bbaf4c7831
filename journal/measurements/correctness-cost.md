# What the correctness fixes cost on the path of every query and write

`benchmarks/reference.sh 64 20000 --scenario shapes,peak --duration 20`, release builds, three alternating runs of each commit. The 64 nodes
shared an otherwise idle machine with 32 cores, on the generated mesh's emulated links. `4bc54e3` has the fixes of keys, bindings, schema
changes, request outcomes, witnesses and catalog transfers. The fixes were not timed one by one, and later ones were not timed.

| | `7d8482e` | `4bc54e3` |
| --- | --- | --- |
| Median latency of `load_per_region` | 0.167 to 0.170 s | 0.168 to 0.171 s |
| Median latency of `readings_of_meter` | 0.136 to 0.138 s | 0.137 to 0.139 s |
| Write acknowledgements, median | 15 ms | 15 ms |
| Write acknowledgements, slowest | 155 to 156 ms | 155 to 157 ms |
| CPU time of all nodes | 33.5, 34.3, 37.6 s | 35.9, 36.7, 40.9 s |
| Memory of all nodes | 438 to 442 MiB | 444 to 450 MiB |
| The whole script, including the cluster's start | 32.1 to 32.7 s | 33.4 to 35.0 s |

Latencies are level. Each pair of runs shows 7 to 9% more CPU time, although the ranges overlap. Every run passed its check of the answers.

## On 640 nodes

`SEED=481207 benchmarks/reference.sh 640 2000 --scenario shapes,peak --duration 20`, on the same kind of machine, with three alternating runs of
each commit. All 139 answers of every run were exact. Other tenants took CPU time from the first three runs, which are in parentheses.

| | `7d8482e` | `ac1843a` |
| --- | --- | --- |
| First runs, median | (0.280, 0.253), 0.220 s | (0.270), 0.222, 0.221 s |
| Peak, median | (0.927, 0.259), 0.264 s | (0.519), 0.266, 0.261 s |
| Write acknowledgements, median | (2,113, 18), 21 ms | (234), 26, 25 ms |
| The cluster's start | (17, 22), 12 s | (26), 22, 23 s |
| CPU time after the start | (491, 375), 355 s | (498), 358, 356 s |

With `SEED=730519`, every answer was exact again:

| | `7d8482e` | `75e2747` |
| --- | --- | --- |
| First runs, median | 0.209 to 0.211 s | 0.210 to 0.214 s |
| Peak, median | 0.246 to 0.257 s | 0.246 to 0.273 s |
| Peak, p99 | 0.358 to 0.426 s | 0.373 to 0.470 s |
| Write acknowledgements, median | 17 to 19 ms | 22 to 27 ms |
| Write acknowledgements, p99 | 242 to 268 ms | 256 to 358 ms |
| The cluster's start | 10 to 14 s | 22 s |
| CPU time after the start | 337 to 343 s | 353 to 373 s |

With `SEED=915733`, after [A write just after an isolation made its table unreadable on a busy node](../bugs/durability.md#a-write-just-after-an-isolation-made-its-table-unreadable-on-a-busy-node) added a ping to most writes, every answer was exact again. In the second and
third run of `a222d3c`, the machine's cores waited 25 s and 93 s for the host, against at most 4 s in the other runs.

| | `7d8482e` | `a222d3c` |
| --- | --- | --- |
| First runs, median | 0.206, 0.206, 0.207 s | 0.208, 0.205, 0.207 s |
| Peak, median | 0.246, 0.236, 0.238 s | 0.257, 0.269, 0.367 s |
| Peak, p99 | 0.432, 0.396, 0.407 s | 0.479, 0.654, 0.954 s |
| Write acknowledgements, median | 16, 16, 16 ms | 29, 33, 103 ms |
| Write acknowledgements, p99 | 252, 246, 233 ms | 304, 467, 882 ms |
| The cluster's start | 9, 13, 12 s | 20, 20, 20 s |
| CPU time after the start | 327, 318, 322 s | 375, 384, 427 s |
