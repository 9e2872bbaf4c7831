# Operators that use the time order

## Problem

Per-key queries over a whole history took 50 to 310 ns a row, against rooflines of 1.5 to 2 ns. They partitioned and sorted rows
that were already stored in time order. Over half of a `lag` query went to differences of timestamps, which had no column type.
Most spellings of an as-of join ranked all pairs of a key.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who knows the order? | Each node, from a sample of 128 zone maps | A plan property. Layouts differ between nodes, and a wrong promise would be a wrong answer. |
| Push or pull? | Cursors beside the pushing operators, because a union and a join read two inputs in step | Running the existing plan once for each time slice loses the joins' key filters, and rebuilds their tables. |
| What if the state is too large, or a sum overflows? | Abandon the attempt, run the general operator, and skip the times that were output | A spilling path for each kernel. One restart covers them all, and the tests force it at random points. |
| `lead` and frames with following rows | Delay all columns by the lookahead, and flush with padding rows | A backward scan cannot mix `lag` and `lead`. |
| Ties in time | Find them with one array, and sort only the tied rows as the general sort would | |
| As-of joins | The consumer's rank limit or extremum reaches the range index as a hint | A new join kind, which each rewrite and placement would have to know, and which would miss `DISTINCT ON` and `max`. |
| Intervals | One length for each row, and a flag that says whether it has whole days | Three fields for each row. Intervals with months stay boxed. No stored format changed. |

## Each step's gain

CPU nanoseconds a row, of two nodes on one core. The tables have 20 million rows of 2,500 or 900 keys, 1% of which are on both nodes. The machine was
compiling throughout, also on that core, and one binary varied by up to 2x. Each figure is a single run.

| Step | Gaps by `lag` | Repeated (key, time) | Band semijoin | Join with the next day | Hourly maxima |
| --- | --: | --: | --: | --: | --: |
| c8142634 | 140 | 311 | 132 | 49 | 52 |
| Interval column and ordered operators | 17.7 | 313 | 89 | 20 | 33 |
| Stages defer ordered aggregates; private groups pass the directory; prices | 15.9 | 30 | 13.3 | 17 | 34 |
| Late rows merged by ranges; no deduplication below a band semijoin; a price for held groups. Grouping on codes arrived with these. | 11.8 | 19.9 | 8.7 | 14.0 | 17.8 |
| Scalar probes of small tables, ranges in anti joins, one batch in the band's buffer; at a load average of 150 | 10.5 | 23.6 | 10.6 | 15.7 | 17.5 |
| c8142634 again, in the same minute | 223 | 462 | 229 | 84 | 80 |

The aim was four times the rooflines, which is 6 to 8 ns. All five miss it, at 5.5 to 16 times their rooflines. No run had an idle machine.
Eight statements that were written after the tuning take 16 to 46 ns a row, against 97 to 707 ns before. The slowest are a sliding maximum and buckets with about one row.

The interval column was not measured by itself. Nine spellings of an as-of join of 140,000 with 120,000 rows take 0.06 to 0.2 s of CPU time;
four of them had exceeded a timeout of 10 s. The latest row of each key went from 6.6 to 2.7 ns a row.

## Wrong guesses

- **Fast operators are enough.** The duplicate check gained nothing at first. Its stage took any aggregate for a blocking operator, and
  spilled 20 million groups with the message codec.
- **True prices are harmless.** The tolerance for an exchange's size is a share of the predicted time. A directory expects one remote row,
  because sketches cannot see that 2% of the keys have moved. With a prediction of 1.3 s instead of 10 s, that error caused a second plan, which
  was conservative, grouped both inputs by time, and took 15 s. The limit now has slack for 1% of the rows, and a conservative plan
  no longer groups one large table by its time.
- **A key filter for the directory's anti join helps.** It removes 1% of the rows, and an aggregate applies it exactly: 6 ns a row were lost.

A scan's aggregate uses the order below 12 rows a group. That threshold is an estimate: at 24, either path took 25 to 30 ns a row.

## What stands in the way

No single cost remains. The gap query at 10.9 ns a row had: decoding 1.6, key lookups 1.5, the delay 1.2, the merge 1.4, the difference and
its test 1.5, and the allocator and copies 1.6 within those. The roofline takes a key's id from its dictionary code, and makes one pass.

- Cursors expand dictionary codes and hash them again, once for the window and once for the directory's anti join.
- A directory plan makes three passes. The count reads summaries, and the remote rows are selected on codes, so those two take 1 to 2 ns. They are not one pass.
- The anti join, the union and the merge of late rows each copy every column. With moved and late rows, they double the time.
- A sliding extremum has a queue for each key, whose branches mispredict: about 30 ns a row.
- A window without a time order is still partitioned and sorted, at about 60 ns a row. Partitioning has half of that and the sort a fifth, so a
  counting sort would have to replace both. It was not built.
- An as-of join of two large inputs indexes one of them whole.
