# The voter files of formats 1 and 2 did not open after a refused change

- **Symptom:** after an upgrade from faf4dea or d0c88f3, every voter logged `cannot decode 6003 bytes as ...VoterState` and restarted. No DDL or role confirmation succeeded.
- **Condition:** the old cluster had refused a catalog change, such as the second of two concurrent `CREATE TABLE`, among the 1,024 changes before a voter's last snapshot.
- **Cause:** a voter stores the outcomes of recent proposals, errors included. `Error` gained `restricted_detail` at the time of format 3, so an older error was read one byte too far. Nothing marked `Error` as part of a disk format, and no compatibility check had a refused change.
- **Found** by listing every serialized type that contains an `Error`, before adding another field to it.
- **Fix:** the file has its own `StoredError`, with the bytes of formats 3 and later, which reads the extra byte only from those.
- **Tests:** `an_error_of_each_format_ends_before_the_next_value`; `record_refused_changes` in `scripts/check_compatibility.py`, which fails for both releases with the binary of 58012e47.
