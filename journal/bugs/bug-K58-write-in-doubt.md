# K58: an isolated home refuses the table of a write in flight (no fix exists)

Known from the design. The home sends a write, and all its links fail. In one run the write reached a candidate, and a query on the other side has read it. In another it
was lost, and a query there reads the table without it at any later time. The home sees the same in both. An answer without the write breaks the first run's
guarantee that later queries see what one has read. An answer with it breaks the second's, since the later query would lack a write that was read. So the home must
refuse, which the fourth promise permits and the manual's availability table states. The alternative, never to read replicas of an unreachable home, would refuse
queries after every crash.

`write_without_a_replica_is_unknown_if_sent_and_refused_otherwise` shows that a write that was not yet sent causes no refusal.

Three other known delays were read again for a livelock, without a find or a change. K37: writes wait only while the replica reports progress, and the set of
row ids is fixed meanwhile. K36 and STORAGE-5: an abandoned merge records the sizes that exclude it from the next plan, and each finished merge reduces the parts or the stored rows.

**Cost.** None; nothing changed.
