# Fences that delay only the writes that a query can read

## Problem

At five grid-wide queries a second, most writes of a table met some query's fence, which lasts a round trip across the grid. At full size they took 72 ms in the median and 534 ms at p99, and
1.1 s at p99 on real links. Without queries they take 17 ms.

## Why some writes must wait

Let X and Y be further apart than a write takes, and let write A run on X and B on Y. Without synchronized clocks, no node can tell an execution in which A ended before B began from one with the
opposite order. A snapshot must be right in both, so it holds both writes or neither. If both nodes write continuously, that ties all writes together, and a snapshot exists only if the query makes a gap. The gaps on X and Y must add
up to their round trip. So a write that can change an answer cannot avoid a wait of about the grid's diameter, and only the number of such writes, and a factor of two in the gap, can be saved.

## Options

| Option | Gain | Verdict |
| --- | --- | --- |
| **A write that cannot change the answer passes the fence** | All of the wait, for closed windows and selective filters. None for an aggregate of the last hour | Built |
| A rank pins when its subtree has reported | The gap becomes twice the rank's depth: about 40% less on average, by estimate | Not built. A rank near the coordinator would compute up to a round trip later, and the largest node decides most queries |
| Release from the tree's centre instead of its root | Up to half, and nothing for a central coordinator | Not built |
| Timestamps from measured clock offsets | None: at a drift of 10%, an offset that is 1 s old is as uncertain as a round trip | Rejected |
| Tables or roles without fences | All | Rejected: it drops the order of writes from promise 2 |

## The argument

Let T be the instant of the last pin. The snapshot is the pinned writes, plus the passed ones that were acknowledged before T. The latter do not change the answer. Each write of that set began before T. A write that was
acknowledged before one of them began was therefore acknowledged before T, so it is pinned or has passed.

| Case | Decision |
| --- | --- |
| An insertion whose key check relied on a fenced deletion | A pin advances over a prefix of the log. After the first entry that may change the answer, all later ones wait |
| Deletions and updates; rows in segments | The entry lacks their values, so they wait |
| Replanning and resumption | The filter comes from the logical plan, so it holds for every plan of the statement |
| A snapshot that other statements read | It has no filter. The default of each interface is the full fence |
| A fence on a candidate | It stays full. Its home is usually dead |
| Where the filter travels | In the header, at about 11 bytes for each bound of a timestamp. In the program it would be free, but a program can wait behind bulk traffic, and follows the pins after an expired lease |
| What is evaluated | Comparisons with constants, for each row. The least and greatest value of a statement would not do: a quarter of the statements have a late row, and 30 meter ids span most of their range |

## Measurements

`cutwise-experiments peak BUNDLE 15 0 5` runs 640 simulated nodes with the full-size workload's shapes and writes, on small tables. It checks every answer. Computation takes no time, and its links have the declared delays and rates
but no jitter or loss, so fences are about half as long as at full size. "Before" also has one append in flight, which does not matter at one write a second. Each cell is one run of 9,600 writes, and gives p50 and p99.

```sh
full_grid.py define --bundle BUNDLE --links real --seed 7 --weeks 2 --min-rows 500 --max-rows 5000 --model-rows 1000 --model-kind monitored --variant-factor 0.5
full_grid.py export --bundle BUNDLE
```

| Links | Writes without queries | 5 queries a second, before | After | Queries, before and after |
| --- | --- | --- | --- | --- |
| Calm | 17, 52 ms | 18, 159 ms | **17, 53 ms** | 190, 586 ms; 190, 580 ms |
| Real | 20, 190 ms | 82, 392 ms | **21, 194 ms** | 458, 2,858 ms in both |

`cutwise-experiments load SEED 24 200000 50 200` offers two to three times the saturating load. Over four seeds, the median write fell from 504 to 643 ms to between 57 and 74 ms, and p99 from 0.8 to 1 s to about 0.2 s. A
fifth run, with more rates, had 131 ms and a p99 of 2 s.

**Both workloads ask only for closed windows.** A query such as `read_at > now() - INTERVAL '1 hour'` without another filter can read every new row, and its fences cost what the column "before" shows.

The simulation's schedule `narrow-fences` passed 500 seeds. The planted fault `narrow-fence`, which ignores one alternative of a filter, fails 2 of 40.
