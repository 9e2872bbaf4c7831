# Aggregates on stored codes

## Problem

At full size a query waits for one core with 60 million rows, and an ad-hoc aggregate often misses every stored summary. Such scans took 8 to 35 ns a row on our machine, and about
1.4 times that on the cluster's, for rooflines of 1 to 3. The profiles were flat. Each block was widened to 64-bit values, copied again by its selection vector, and given a mask of Booleans for
its NULLs. The allocator took up to 2 ns a row, and no loop had over a quarter of the time.

## Options

1. **Tune the general operators.** Not built: removing any one of a dozen passes gains under a tenth.
2. **A lazy column type that operators push codes through.** Not built: every operator and kernel matches on the column's representation.
3. **Count the combinations of all codes, and evaluate the query on those.** Right for a histogram, but meters times voltages are 4 million cells.
4. **Evaluate each expression of one column once for each value, into a table.** Chosen. Filters, keys, joined dimensions, `CASE`, casts and the limbs of exact sums all become tables, and the
   general evaluator fills them, so no function is written twice. A call of several columns uses the general accumulators with the same cells.

## Results

Nanoseconds of CPU time a row on a node with 60 million rows of the full-size generator, one of five, in first runs. Each figure is one run on a machine with a load average of 50 to 500, and varies by up to 40%.
The first two columns have the same data, with the summaries of that time, so they isolate this change. The last has another seed, and the later summaries, which answer the shapes without a figure.

| Shape | Before | On codes | With the later steps |
| --- | --: | --: | --: |
| `yearly_load_per_region` | 14.6 | 7.5 | |
| `load_profile_of_tariff` | 35.1 | 4.0 | 4.3 to 7.1 |
| `voltage_statistics_per_region` | 16.0 | 4.8 to 6.0 | |
| `data_quality_per_substation` | 8.3 | 5.1 | |
| `system_peak_hours` | 9.7 | 3.7 | |
| `voltage_histogram` | 11.1 | 3.0 | 2.3 to 3.0 |
| `switch_operations_by_weekday` | 10.5 | 4.2 | |
| `mean_daily_peak_per_tariff` | 30.2 | 20.7 | 11.3 to 14.8 |
| `voltage_load_correlation` | 29.7 | 23.9 | 13.0 to 15.9 |
| `feeder_peaks_of_region`, both attempts | 79.3 | 54.0 | 13.7 |

| Step | Gain |
| --- | --- |
| Prefetching the slots of a state over 256 KiB, and counting NULLs in the pass of the sum | `load_profile_of_tariff` 8.2 to 4.0 |
| Tables for the factors of a product, and its filter as a digit | The correlation 25.9 to 19.8 |
| Filters on a time for each block | An average of the evening hours 9.5 to 1.1 |
| `CASE` as two filtered calls | A conditional sum 9.9 to 5.5 |
| Chains of joins | `feeder_peaks_of_region` 47.2 to 13.7. Its first attempt has a semijoin below the join. |
| The price of an aggregate in time order, 12 ns a row instead of 4 | A sum by feeder and hour 30 to 4.3, because it joins first |

## What failed

- The first price ignored that the cells are the product of the keys' values. The planner then grouped by meter and voltage below a join, which does not run on codes, and took 2.5 s instead of 0.7.
- We expected tables to halve a correlation's time. Its 16 sums of 7,000 meters, and the limbs of 12,000 frequent energies, take 2 MB, and the second-level cache has 1 MB.
- Sixteen slices on four cores each built the tables again, and doubled the CPU time. One slice for each thread adds 10 to 30%.

## What remains

Of the 4 ns of a sum by a key, about 1.1 update the groups, 0.6 translate a segment's dictionary, and 0.6 copy and verify the blocks. Groups by key and day leave the scan in no order, so a later
aggregate of them hashes. The minimum or maximum of a time, and a call of several columns that can fail, still decode values, and take 8 to 12 ns.
