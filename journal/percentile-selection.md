# Percentiles by selection

## Problem

A percentile by key sorted all rows, or grouped them by key and value first. Where 2% of the keys had rows on two nodes, the
plan made three passes with joins, or sent the histograms of all keys to one node.
