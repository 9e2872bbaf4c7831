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
