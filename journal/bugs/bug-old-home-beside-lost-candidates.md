# Two missing warnings after a forced recovery

## A home on an old disk beside two lost candidates

Simulation seeds 880009325 and 880015139: both candidates of a home are off, the home starts on a backup, and the operator runs `cutwise recover --force`. Answers warned of the two
lost nodes, but not of the home, whose last writes were gone until a candidate returned with them as diverged rows.

**Cause.** `list_required_candidates` returned nothing for an intact log, on the assumption that disks lose data one at a time and that the declared ones were those. A write that both
candidates confirm is not reported to a witness, which hears of it up to 4 s later. With both candidates lost, nothing contradicted the old log.

The first guess was to require `--force` whenever all candidates of an unreconciled home are lost. That misses the rest of the kind: a home on a backup beside *one* lost candidate with which it
had written alone, and a lost home whose surviving candidate is on a backup. It would also have demanded `--force` from every ordinary blackout with two absent neighbours.

**Fix.** An intact log counts only if it is also *original*, which its [stamp](../design/absent-nodes.md) shows. That applies in all three decisions that had read `Integrity::Intact`: which candidates a home needs, whether
a surviving candidate is verified, and whether a returning home resolves a recorded loss. Without the last, the home passed `has_all_writes` with its old log and ended the warning that the command had just recorded.

The tests are `copied_home_whose_candidates_are_lost_is_read_with_a_warning` and `copied_replica_of_a_cut_off_pair_needs_force`. The second had been a known bug. The price: a data directory that was
copied on purpose, or was last used by an earlier release, needs `--force` if a neighbour is lost before it has reconciled once. A snapshot of the device still passes.

## A loss that is recorded and resolved during one query

Seed 880005587: a query pinned a sealed copy while a possible loss was recorded, and a returning disk resolved that loss before the query ended. The coordinator looked at its catalog only
before and after the query, and saw the loss in neither. Commit 5bf324ca made it collect the losses of every catalog version that it sees while the query runs.

That left a gap: a watch channel delivers only the latest value, and a lagging node receives several versions at once, so a coordinator may see neither version. Each rank now reports with its pin whether its own catalog had the loss just before or after that pin. No test produces the skip. The coordinator still collects the versions that it sees, because a resumed query
reuses earlier pins.
