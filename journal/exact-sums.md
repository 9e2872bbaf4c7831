# Exact sums in machine words

## Problem

Each sum was a pass of its own, with a checked 128-bit addition for each row, and a product was two such passes. `corr` took ten
passes and a count. A quotient of decimals became a `Value`, and was added in arbitrary precision.
