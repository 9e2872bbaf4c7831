# Which clock expires rows

## Problem

On three nodes with a retention of 90 days, two clocks were set a year ahead. The third node's clock postponed expiry
until that node stopped; a minute later every current row was deleted. With four or more clocks the earliest was
ignored as an outlier, so the one correct clock did not help even while it ran.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Require a reply from every voter and neighbour | One dead voter stops expiry on the whole grid, and disks fill |
| Never pass the newest row's time | A node with a wrong clock writes `now()` into its rows, and an idle table never expires |
| Let the expiry time advance at most twice as fast as the monotonic clock | Also covers all clocks being wrong, but only slows the loss, and needs a write every minute |
| Freeze an absent clock at its last reading | A voter that was two minutes slow stops expiry for its whole outage |
| Extrapolate an absent clock from its last reading, if that was over a minute behind | Chosen. It writes a file only during a disagreement |

An outlier is now ignored only if it is provably wrong: before 2020. The cost is that one clock that is a month behind
delays expiry by a month; the warning names its node. If every clock that a node can read is wrong from the same minute
on, it has no evidence, and rows expire early.
