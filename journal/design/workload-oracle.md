# The benchmark's oracle

## Problem

Every benchmark answer must be checked against an evaluation that shares nothing with the engine.
At full size that is about 1.9 billion readings and over 2,000 queries with different literals,
about half of which read `readings`.

## Options

- **A centralized SQL engine over all rows.** Not built. DuckDB needs about 1 s of CPU to join and
  group 60 million such rows, so 1,000 queries over 30 times as many would take hours of CPU, and
  the data would have to exist on one machine.
- **SQL over daily rollups.** Not built. It would force every time window onto day boundaries and
  forbid filters on values. That would favour exactly the per-segment caches under test.
- **Direct evaluation in one shared pass (chosen).** A reading is a hash of its meter and interval,
  so the oracle regenerates one meter's history at a time, from all the nodes that hold a part of it,
  and lets every query visit it. Prefix sums answer a window in two binary searches. Windows start
  at any minute.

The price is a second, purpose-written evaluation for each shape, which could itself be wrong. So CI loads
a 32-node bundle and its background writes into PostgreSQL and replays it with the same driver: all
341 queries that PostgreSQL can run matched on the first run. Marginals are checked against
enumeration of the joint distribution on small random models.
