# One aggregate on several cores

## Problem

A query used one core however many its node had. DuckDB and ClickHouse were over 3.8 times faster on four.
