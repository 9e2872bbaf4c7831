# Stored summaries

## Problem

A first rollup read every row: 0.57 s for a sum by region over 60 million readings, against 0.009 s with cached partials. That cache is in
memory, and is keyed by the exact list of aggregates, so a restart or a new question missed it.

## Decision

Each large segment has a derived file with its aggregates by time, and by key and day. The groups are stored as a segment, so the
ordinary scan reads them, with zone maps and join filters. A query's expressions are rewritten over their columns.
