# Inference on live data

## The most probable joint state

The answer must have the greatest exact weight, and ties must break the same way on every placement. Ties are common, because
real models repeat weights such as 0.5.

| Option | Verdict |
| --- | --- |
| Max-product with a backtracking pass | Not built. Its choice among ties follows the elimination order, which follows the placement |
| Max-marginals, then fix one tied variable and repeat | Not built. A pass over the mesh for each tie. Proving a tie also needs the whole product: 53 bits for each factor |
| Sums of fixed-point logarithms | Not built. They are associative, but order two products wrongly if those differ by less than the rounding |
| **Bounded weights, a fingerprint and a tie key** | Built. One pass, through the unchanged junction tree |

The existing 128-bit weights order two products unless their error bounds overlap. Then the products' odd parts modulo a 64-bit prime
tell a tie from a near miss, and a near miss repeats the query with more precision. Among ties, the least sum of state times a hash
of the name wins. That sum does not depend on the order of multiplication, and two joint states share it with a probability of
about 2^-64. A test has two products that agree in their first 190 bits.

## Evidence from a subquery

| Option | Verdict |
| --- | --- |
| Run the subquery first, as a query of its own | Not built. Evidence and model would come from two snapshots |
| The same, and check it again in the second query | Not built. It never finishes while the evidence changes quickly, which is the case in a storm |
| **A child of the operator, broadcast in the same job** | Built. On 64 nodes it adds one round trip: 0.26 s instead of 0.13 s |

## A view as the model

Gathering the view's rows is general, but a fragment may have 60 million. A view that only filters rows or changes weights is therefore
applied on each home as deletions and insertions, like a transaction's own writes. The holder index stays valid, because no variable
gains a holder, and only the changed sections are compiled again. Every other view is gathered.
