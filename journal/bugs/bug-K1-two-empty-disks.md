# K1: a home whose copies were all empty started as new

Found by simulation seed 83009519, and reproduced on processes by the independent history tester, a model
(`history_k01_two_empty_disks.py`). A leaf and its replica returned with empty disks while their witness was cut off. Answers then
lacked the leaf's rows without a warning.

**Cause.** The absence of evidence counted as proof that the fragment was new.

**Fix.** The catalog records the homes that have been readable. A home that finds no log on any copy starts only after a quorum read shows
no such record. The first reachable voter adds the homes that its link state shows as readable, once a second. A home announces that only
after its first entry is on two disks, so that the loss of one disk raises no false alarm. It also reports to its witnesses at once
instead of after 4 s, which covers the second before the record.

| Rejected by reasoning | Why |
| --- | --- |
| Wait for all witnesses | They may be empty too |
| Each home proposes its own record | 640 changes at the first start, each flooded to 640 nodes |
| Record a home at its first write | A home that is cut off before that write could not take it |

**Cost.** An unseeded node's first start needs a majority of the voters. The catalog has a new field and a new change.

**Test.** `empty_leaf_without_a_witness_does_not_start_as_a_new_node`, also with empty witnesses.
