# The plan cache

## Problem

At full size, each of three coordinators planned 40 shapes at every refresh of its screens, on one core. A panel's planning step took 260 to 750 ms, and the time windows move at each refresh.

## Which literals may change

The planner reads literals for more than estimates: the limit of a rank, the offset of a band join, the fraction of a percentile, and the equality of two subplans.

| Option | Decision |
| --- | --- |
| Replace old values by new ones in the plan | Wrong. The planner adds literals of its own, such as `count > 0` |
| A variant `Expr::Parameter` | Safe by construction, but every estimate that matches a literal would silently stop working, also those written later |
| Record the search's choices and replay them | Safe for every literal, but the search cannot be guided, and routes and explanation would be computed again |
| **Only a literal that is compared with a stored column, checked in the planner's output** | Kept. The output must have each such comparison, and its encoding must not have the literal anywhere else. Otherwise the plan serves only that value. Equal values are one parameter, so a statement whose values stop being equal has another key |

## What else a plan depends on

| Input | Treatment |
| --- | --- |
| Role, planner options, time budget, homes, topology, measured exchanges | In the key |
| Table definitions | Compared. The catalog version is not, because each outage raises it |
| Row counts of tables and filtered scans | Within 30%. The factor 2 of the shape feedback would make ranks report excess sizes |
| Holder indexes and slices | The search's reads are recorded and repeated. An expiry time was rejected: all shapes of a screen would expire in one refresh |
| Links and hosts | Not in the key. The nodes of each operator stay, each tree is repaired, and the control tree is built again. A shuffle names links, and is planned again |

## Measurements

On the grid of [job-groups.md](job-groups.md#measurements), every panel of the second and third refresh on 100 nodes had a cached plan.

On 640 nodes, binding and planning the 40 shapes without the cache takes 289 ms of one core: 3.5 ms in the median, and at most 45 ms. Five joins take half of it. A first refresh still pays that, and more for a join
that has a sizing pass. A narrower search under load, with a later full one in the background, would halve it, and was not built.
