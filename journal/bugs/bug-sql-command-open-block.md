# `cutwise sql` reported success for a block without `COMMIT`

**Found by.** A model that reviewed the commands.

**Symptom.** `cutwise sql 'BEGIN; INSERT ...'` printed the row count and exited with 0, but stored nothing.

**Cause.** The connection closed inside the block, which rolls it back.

**Fix.** The command refuses, before it sends anything, a text that ends inside a block that may have written.

**Cost.** None.

**Test.** `outcomes::sql_refuses_a_write_in_a_block_that_never_ends` in `crates/cutwise`.
