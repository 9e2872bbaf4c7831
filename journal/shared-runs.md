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
