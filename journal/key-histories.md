# One key's history

## Problem

Rows are in time order, so each of 10,000 meters is in two of five blocks, and no block index helps. One meter's 6,036 of 60 million rows took 0.25 s.

## Decision

Rows stay in time order. A condition selects rows by their dictionary codes, only those rows of the other columns are decoded, and repeated lookups get a row index.
