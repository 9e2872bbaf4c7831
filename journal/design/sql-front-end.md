# Own binder and operators instead of DataFusion

## Problem

The starting design used DataFusion for parsing, binding, expressions and local operators, but not
for arithmetic or accumulators. Two requirements pull against it: every answer must equal
PostgreSQL's, and every node evaluates every grid-wide plan, so a fixed cost is paid 640 times.

## Options

The DataFusion figures come from the library survey that preceded the code (version 55.3, a shared
8-core machine). They were not measured again, and no DataFusion variant of the engine was built, so
this is a decision from a survey and not from a comparison of two engines.

| | DataFusion | `sqlparser` with our binder and operators |
| --- | --- | --- |
| Fixed cost of a five-table query on a node | 2.0 ms to plan physically and run, 0.4 ms to decode | No planning on the nodes; the total per node is in journal/design/job-protocol.md |
| Plan on the wire | 2,312 bytes, 853 compressed | One plan type; a repeated shape is compressed against its predecessor |
| Differences from PostgreSQL | 18 known kinds, each needing a rewrite or a refusal | Semantics are written once, and compared with a real server |
| `NUMERIC` | Fixed precision and scale for a column | A scale for each value, unbounded |
| Grouped sum over 60 million rows | 760 to 1,580 ms, of which Parquet decoding is 500 | See docs/performance-operators.md |
| Binary, without debug information | 152 MB | 48 MB |
| Cold build | 63 CPU-minutes | Not measured in isolation |

## Decision

Our own binder, expressions and operators. Replacing DataFusion's arithmetic, casts, decimals,
accumulators and set operations would have left little of it in use, and per-segment partials need
control of the scan anyway. Libraries still do what is not particular to this product: `sqlparser`,
`pgwire`, `rustls`, `openraft`, `parquet`, `dashu`, `jiff`, `roaring`, `zstd`.

## Cost

The project owns a binder, a decorrelator and the scalar functions, and a function that is missing
is an error until someone writes it. The differential test against PostgreSQL is what makes that
affordable.

A wrong guess: that without DataFusion builds would be quick. `sqlparser`, `parquet` and `openraft`
dominate, and one new procedural macro that changed the features of `syn` rebuilt all of them.
