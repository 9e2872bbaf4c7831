# The latency of marginals on 640 nodes

## Problem

At full size the first marginal took 1.05 s, later ones 0.34 to 0.53 s, and those at peak up to 2.4 s. The limit is 0.11 s. The traces of 640 small
processes, with a monitored model, showed four causes on the critical paths:

| Cause | Evidence |
| --- | --- |
| Cold residuals | The first query's messages grew from 1.7 to 36 kB over nine hops, each stored and forwarded |
| Concurrent queries resent residuals | In 4 of the 8 slowest of 15 queries, a parent asked for a whole residual, of up to 54 kB |
| Messages of 26 bytes a weight | A table of three variables has 1,678 bytes, which doubles the time of a hop |
| New variables | With any, proving that they are private takes four passes after the job's arrival: about 50 hops in all |

The second was not expected. Each end of a link kept one version, and the child patched the last one that it had *sent*. A query with an older
snapshot, or a cancelled one, left the two ends with different versions. A background exchange would have made that the usual case.

## Options

| Design | Verdict |
| --- | --- |
| The leader runs `marginals` without variables, as a background job | Chosen. It shares all code with queries, and its tree and holders are theirs. A home triggers it when its summaries change, so an idle grid sends nothing. |
| Each node pushes its changed residual to its parent | Not built. It would send only along changed paths, but needs a job for the tree and the holders anyway. |
| A child patches a version whose attempt has ended, and a parent keeps eight | Chosen. It needs no further message. A patch may now change the variables too, so a new tree or shared variable resends only some factors. |
| Query messages with 96 bits and no residues | Chosen: 914 bytes instead of 1,678. A tie behind such a message takes a second attempt. Patches keep all bits, because the parent caches them. |
| Carry the query variables up, to save the downward pass | Not built. Each state multiplies the upward bytes, and four states cost more than the pass. |
| A directory of the variables on the leader | Not built. It would save two passes, but takes 24 bytes a key, or 2.4 GB. One of code ranges would fit for serial names. |

## Measurements

640 processes on one 32-core machine with a load average of 40 to 100, so the bytes are reliable and the times are not. Each is one run of
`run.py --only marginal --scenario first calm` on `--model-kind monitored --model-rows 20000`, with seed 3.

| | `5bf324ca` | All three changes |
| --- | --: | --: |
| First query | 1.11 s | 0.24 s |
| Its busiest link | 39,281 bytes | 550 bytes |
| The next five | 0.36 to 0.49 s | 0.32 to 0.37 s |
| Busiest link of any traced query at 30 a minute | 58 kB | 6 kB |

At 30 queries a minute the median fell from 0.72 to 0.41 s, and the slowest from 1.9 to 1.2 s. The changes were not run separately, but each removes its own messages from the paths. What remains is mostly the fourth cause: 50 hops of 7 ms. It is
three times the limit, and belongs to the holder index.
