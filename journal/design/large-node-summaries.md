# Summaries on the largest nodes

## Problem

At full size, an aggregate over the whole history took 1.06 s in the median, and all of it was the largest node's CPU time. In `yearly_load_per_region` the median node took
15 ms and the largest 1,069 ms. Three nodes of the real generator, with 2, 11 and 60 million rows, reproduced that. There were four causes.

1. **The rollup by key and category needed 64 rows a group.** A segment of the largest node has 152 rows of each of 6,900 meters. The 3% of rows with a quality flag made 73% of its groups, which left 41.
2. **The budget was spent in the order of the rollups,** so the last one had sums but no maxima.
3. **Some spellings had no translation,** such as `sum(CASE WHEN quality >= 3 ...)`, and categories had no period under a day.
4. **The planner priced every function of the time as summarized.** For `load_profile_of_tariff` it therefore grouped 60 million rows by meter and hour of day, before the join that drops four
   fifths of the meters, and predicted 0.09 s for 2.6. That fits the shape's rise from 0.6 to 3.0 s between the two full-size runs. We did not bisect it.

## Options

| Option | Outcome |
| --- | --- |
| A lower threshold | 25,600 groups of 42 bytes are 21% of a segment, for one rollup. Not built |
| Summaries over runs of segments | Not built. A time bound cuts a run, and the newest run is incomplete. Runs of eight leave about 11 million rows to scan, and runs of three 3.4 million, which is what the groups of single segments cost to read. They would save disk space only, and each deletion or erasure would invalidate a file of other segments. They are the design for nodes with over 40,000 keys, whose segments have no rollup by key |
| Larger segments | The same arithmetic, and every merge and rewrite would need more memory |
| A rollup by key and hour of day | 6 rows a group in one segment. The aggregate on codes takes 0.2 s instead |
| **A remainder:** the rows of groups under five rows are copied, and scanned as rows | Chosen. 6,800 groups and 32,000 rows take 9% of the segment. The daily rollup can then have the categories too, and shares that remainder |
| Subtracting deleted rows from their groups | Not built: extremes cannot be subtracted. A deleted row instead excludes its key from the rollup, and that key's rows are scanned |

## Measurements

CPU milliseconds of first runs on the node with 60 million rows, bound to one core of a machine with a load average of 60 to 600. Each figure is one run, and the old code's varied by 1.7 times.
"Summaries" is the commit "Summarize the largest nodes by key and category" by itself. "All" also has the aggregates on codes, and the later changes below.

| Shape | Before | Summaries | All |
| --- | --: | --: | --: |
| `yearly_load_per_region` | 636 | 54 | 38 |
| `monthly_revenue_per_class` | 55 | 60 | 93 |
| `load_profile_of_tariff` | 2,055 | 505 | 183 |
| `voltage_statistics_per_region` | 892 | 201 | 77 |
| `data_quality_per_substation` | 427 | 36 | 25 |
| `largest_consumers` | 412 | 41 | 22 |
| `system_peak_hours` | 576 | 15 | 13 |
| `voltage_histogram` | 487 | 453 | 141 |
| `monthly_history_of_meter` | 71 | 16 | 14 |
| `monthly_faults_per_cause` | 6 | 10 | 8 |
| `worst_sections` | 551 | 30 | 25 |
| `interruptions_by_region_and_severity` | 483 | 55 | 38 |
| `faulted_sections_per_cause` | 257 | 36 | 20 |
| `switch_operations_by_weekday` | 539 | 69 | 107 |

"All" still had the merge by segment that is described below; without it, `switch_operations_by_weekday` took 45. `monthly_revenue_per_class` is slower, because it now also reads the remainders.
On 640 machines, the class went from 1.06 s in the median and 3.3 s at worst to 0.36 s and 0.83 s. The two slowest are the scans `voltage_histogram` and `load_profile_of_tariff`.

## Costs and wrong guesses

- **Disk.** The summaries of that node grew from 56 to 132 MB, while its segments shrank from 762 to 703. Packing outliers as exceptions was meant to pay for that. We expected 12%, and got 6% on readings,
  7% on faults, 1% on switch states and 2% on the wide readings of `benchmarks/scan`. A base above the low outliers, and a list instead of a bitmap for rare NULLs, would each save a bit a row more.
- A monthly rollup first replaced the one over the whole segment. In a segment that crosses a month it had twice the groups, so its sums of squares did not fit, and `voltage_statistics_per_region`
  scanned every fifth segment. Where a daily rollup has the same keys, the longer one must now have under a quarter of its groups.
- By key and day, the result has as many groups as the rollups. Merging 2.5 million of them in one table takes 0.4 s, although a join follows. Merging each segment by itself and passing
  its groups on took 0.35 to 0.49 s, and doubled the time by key and weekday. The commit "Merge the groups of each segment by themselves below a join" has it, and the next one reverts it.
- A threshold on a measure still scans, unless the column has a histogram and the query only counts. So does a key by hour of day, and a key by local day.

## Ingest

Insertions with their background work took 29% more CPU time than in the release before summaries. The profile has no peak: each row was encoded five times instead of four, once more after its
day's deletions, and summarized at three sizes.

| Change | Gain by itself |
| --- | --- |
| A segment that may still be merged is summarized after 20 s instead of 1; statistics take one pass | 34.4 to 33.1 s, with the larger summaries |
| Columns are decoded into one vector, deleted rows and the new order take one copy, and key codes come from the stored integers | Encoding a million wide rows again: 180 to 135–160 ns a row. Their summary: 225 to 145–175 |
| Four to seven segments wait until they make a final one | Not measured alone. It removes one encoding of five |

These are CPU seconds of the home for 3,840 insertions of 2,000 rows (`compare.py --day-count 8 aged`). The three binaries ran at once on one core, twice.

| | Release `c8142634` | `5bf324ca` | Now |
| --- | --: | --: | --: |
| Until the last statement | 27.4, 28.6 | 31.8, 33.6 | 30.2, 31.9 |
| Until the node is idle | 27.4, 28.6 | 35.4, 37.2 | 33.4, 35.1 |

So the limit of 10% is still missed, at 22%. Half of the excess comes after the last statement, when every segment that has lost a row is rewritten and summarized again. Without that
rewrite, a deleted meter would make each short period unusable. Rebuilding only the summary, for the live rows, would save about half of it.

At 63 days in 14 minutes, about 15 s of rewrites were left when the node became idle, probably because their budget was spent. Until they had run, a sum of all rows took 0.16 s instead of 0.01.
