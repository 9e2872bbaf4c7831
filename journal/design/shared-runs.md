# Identical statements run once

## Problem

Fifty screens refresh ten panels together. Each of the 500 statements was a job of its own, and admission refused 61% of them at full size.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What is identical? | The text and the parameters; the bound plan | The plan. The binder has then checked each statement's privileges and replaced `now()`, and no volatile function exists. The role, the settings and the catalog must be equal too |
| Until when may a statement join? | Until the answer, which breaks promise 2; until the first job | Until the first job, a sizing pass included, or the first failed attempt. A statement that joined a run which had waited 9 s for a fragment would be refused after 1 s |
| Who runs it? | The first statement, which hands over when it is cancelled; a task of the node; a shared future | A shared future. No statement owns it, it ends with the last one, and a lone query takes no extra hop |
| When does the next run start? | At once, which shares only what arrives during planning; when the previous one ends, which doubles the latency of a long query | When the previous one ends, or 100 ms after its start for each unfinished run, at most 500 ms |

`application_name` is the only setting that may differ, because screens are likely to have a name each.

The simulation's schedule `shared-runs` finds the planted fault `late-join`, in which a statement joins a run that has pinned.

## Fewer runs in a burst

| Change | Measurement |
| --- | --- |
| The design above | 50 screens of ten panels on 24 processes: none refused instead of 73%, at a median of 0.45 s. They took 5.0 times the link bytes of one screen, because one client process spread its statements and their literals changed each second |
| A delayed run waits while identical statements keep arriving | 6.3 times, at twice the machine's load average, so the run shows nothing about the change |
| On a node that has seen duplicates, a first run waits for the end of a burst of any statements | With both, `cutwise-experiments load 1 64 2000000 screens` takes 1.5 times one screen's bytes for statements within 300 ms, at a p99 of 0.54 s instead of a lone screen's 0.20 s |

## Open

At full size, before the last change, a refresh had 118 distinct pairs of panel and coordinator, and the latencies suggest at least 160 runs. The median panel took 1.2 s and the p99 2.2 s, on all three coordinators alike.
The coordinator's planning step took 260 to 750 ms for each panel, because one core plans 40 shapes at once. Three steps followed:

- Distinct statements in one job: [job-groups.md](job-groups.md).
- One computation of a pipeline that three coordinators ask a node for at once: the later ones wait for the first, whose output is kept for 2 s.
- A plan cache: [plan-cache.md](plan-cache.md).
