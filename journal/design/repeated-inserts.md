# A client's failover stored a keyed row twice

## Problem

A connection string names two hosts, and the first dies before it acknowledges an `INSERT`. The client repeats it on the second, with
`ON CONFLICT DO NOTHING`. A key is unique only within a home, so `sum(kwh)` was 200 instead of 100. The documented remedy, naming the first home,
gets `57P03` while that home is dead.

## What is impossible

A node that hears nothing of the first home gets the same input from a repetition and from a new reading. It must save the new reading, so it saves both.
Only a node that holds the replica can tell, or a client that names its home.

## Options

They were compared by argument. The danger of each is the opposite error: a skipped reading is lost, and a duplicate can still be deleted.

| Option | Outcome |
| --- | --- |
| Refuse keyed inserts while a neighbour is down | Stops the collectors of every neighbour of a dead node. |
| Check keys against the dead home's replica | Two substations that both number their readings from 1 lose rows for the whole outage. |
| Skip only rows that are equal in every column | Still loses `(57, 0)` if the neighbour ever recorded it, and `(12:00, closed)` of two switches. |
| Log the client in each entry | Exact and durable, but changes the log format, and adds bytes to every write. |
| The home announces its writers to its candidates | Chosen. A row is a repetition only if the link was lost, and the same role and address wrote it last. One control message for each writer, table and candidate every 5 s, and nothing stored. |
| A fixed home for a role | Also built, as the setting `cutwise.home`. Role settings are a map of texts, so the catalog's format is unchanged. |
| A replica takes over the dead home's log | Would also accept new writes for that home. That is a redesign of replication. |

A skip tells the client that the row is saved, so it follows a real pin of the replica, which puts the entry on two disks. The first insert of the client
also pins once, because the entry may have reached only the other candidate. A cut-off node does not repeat that attempt, and refuses only statements with a matching row.

## A wrong guess

The reproduction was believed to kill the home after its replica had the write, and it still failed with the check above. A home pings an idle candidate before it sends an entry,
so the entry was only in the home's log, and took effect at the restart. No other node can see such a row. A starting home therefore discards the entries that no candidate
has, if all candidates have stayed reconciled: those have every entry that they confirmed, so the rest was never acknowledged or read.

## What remains

A repetition is stored again on a node that is no candidate of the first home, on a candidate that has restarted or still has its link, under another
address, or with another value, such as an explicit `now()`. So it is if the first write reached no replica, and its home was only paused or cut off, or restarted with a candidate.
`cutwise.home` covers all of these. Two clients with one role and address that write an identical row
to two neighbours, just as one of those fails, count as one; the notice says so.

The tests are in `crates/engine/tests/integration/repeated_inserts.rs`.

## What an independent test found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A client's own row was skipped because another role had stored an equal one 45 s after the client's last write | The announcement did not expire while only the link was down | It is kept only while the home is unreachable |
| A new reading with an explicit, different time was skipped | Every date or time column with a default was ignored | Only a value that is the statement's default is |
| A repetition was stored twice if the link had failed before the home | An announcement that came by another path cleared the mark of the lost link | It keeps the mark |
