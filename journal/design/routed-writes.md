# Routed writes

## Problem

A control room could change a substation's rows only by connecting to it. A central file loaded at the control room
stored every row there, which also ruined the locality of later plans.

## What crosses the links

| Option | Verdict |
| --- | --- |
| The statement's text, bound again on the home | Not built. `current_node()`, `now()`, prepared statements and temporary tables would all need a second meaning there |
| The finished write set, with row ids from a remote read | Not built. A conflict could be retried only across the mesh, and `ON CONFLICT` needs the home's key index |
| **The bound operation: rows or a plan** | Built. The home runs it through the code of a local write, including its retries |

A plan means something only under its catalog. Each step therefore names the sender's version, and a home with a later one
returns that instead of running the step. The sender checks its binding against it and sends the step again.

## At most once

| Option | Verdict |
| --- | --- |
| One call, never repeated | Not built. One round trip, but every link failure on the path and every silently dead home gives `40003` |
| An id that the sender chooses, and repeats | Not built. Two delayed copies could open and commit the transaction again after the home restarts |
| **The home chooses the id, in a call of its own** | Built. It costs a round trip. Every later message can be repeated, and a dead home gives `57P03` |

Over 10 hops of 5 ms, a single-row `UPDATE` takes 0.26 s, against 0.014 s on the connected node; each round trip is 0.12 s. Keeping a
remote session open between transactions would save one, and was not built. A million rows take 7.9 s, against 6.2 s.

## A mistake

`RETURNING cutwise_node` was a constant for the connected node. With the home in the rows it is unknown during binding, and the first
version left its placeholder unresolved.
