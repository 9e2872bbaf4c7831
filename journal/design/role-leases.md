# A revoked role kept its access behind a partition

## Problem

Two of five nodes were cut off. 30 s after `DROP ROLE` had returned, the role logged in there, read both nodes' rows and deleted one node's rows for good.

## What is impossible

The cut-off side receives the same messages whether or not the majority has changed anything ([K21](../bugs/schema-changes.md#k21-a-cut-off-node-answered-with-old-definitions-partly-open)). So whatever it
allows a valid role, it allows a dropped one, and whatever it answers, it answers by its old definitions. Each action can only be allowed to both or to neither:

| Action | Choice |
| --- | --- |
| Insert | Both, without limit. A substation must save its readings, and an inserted row can be deleted later. |
| Change or delete | Neither. |
| Read | Both, for a time that the role's administrator chooses. The default is 20 s. |

A role that may read for longer therefore still misses an added column, and still reads a dropped table. By default that is `operator` alone. It must be able to inspect a
cut-off node, and to free a full disk while the voters are down, and a cut-off part must answer someone on its own tables. A reproduction that also expects `operator` to
see those two changes on the cut-off side asks for the impossible, unless that side refuses all queries.

## Options for changes of rows

| Option | Outcome |
| --- | --- |
| Refuse when the link state shows no majority | The detector takes up to 2 s and may be wrong, and `DROP ROLE` can return before it. |
| A quorum read for each statement | Safe, but every upsert crosses the grid. |
| Keep the deleted rows, and restore them after the partition | A new stored structure, and queries meanwhile omit acknowledged rows. |
| A lease of 2 s from the start of a quorum read, which a revocation waits out if it misses a node | Chosen. A node makes at most one read every 2 s. It assumes clock rates within 10%, as read leases do, and no synchronized clocks. |

The check runs before the statement, which is bound again if the privileges have changed, and again at the commit of a longer transaction.

Reading uses the same confirmation with the role's maximum age. A quorum read before an ad-hoc query would add a round trip to the leader and one to the voters,
so a node renews it in the background, but only for 10 minutes after such a role was active. An idle grid sends nothing.

Both limits are role settings, so the catalog's format is unchanged. The tests are in `crates/engine/tests/integration/role_leases.rs`.
