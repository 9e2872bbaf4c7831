# Leads on plans and marginals that showed no bug

Independent testers, which were models, left these suspicions. A model tried each once on running nodes.

| Lead | Trial | Result |
| --- | --- | --- |
| Colliding variable codes | `c172723` and `c56496206` have one 48-bit code. Eight models on 4 nodes, six of them with sections, gained factors on both | 252 queries, no wrong answer |
| A topology change with section files | A link was removed under the last of those models | Included above |
| A full disk during a section build | Six amounts of free space on a disk of 24 MiB | The same answer each time |
| One table outlasts `statement_timeout` | A query of 33 s with a timeout of 0.5 s | `57014` after 0.6 s, and no CPU time afterwards |
| A fragment of 1.2 million factor rows | A limit of 128 MiB | Answered with a peak of 32 MiB; the values were not checked |
| Spilling on a nearly full disk | An aggregate and a sort of 3 million texts on that disk, beside a writer | Both got `53100`. No write failed, and the reserve stayed |
| Large or damaged key indexes | 2 million keys; files with flipped bytes, zeroed or truncated | Every lookup found its row, and every duplicate got `23505` |
| Replica warming | 9 million rows, a query, a `DELETE`, then the home was killed | The replica gave the home's answer |

`active JOIN model USING (factor_id)` takes the home of `active`, as docs/marginals.md says. Over 6 million shared variables
were not tried.

**Cost.** None; nothing changed.
