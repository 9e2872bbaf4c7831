# A leftover `accept-data-loss` file accepts a later loss

Found on 7d8482e by the independent operations tester, a model. Open, and without a test.

- **Kind:** wrong answer, with no notice. **Takes:** a plausible mistake, and later two damaged disks. **Promises:** D10, R7 ("The running node removes it").
- **Trigger:** create the file on a reconciled home, as by running `touch` twice, or on the replica as well as the home. Insert 20 rows. Later, one byte of
  the log is corrupted on the leaf and on its only replica, and both restart.
- **Expected:** `57P03` and `lost acknowledged writes`, as in the control. **Actual:** `count(*)` is 9, with no notice, and the home has forked its log. 2 of 2 runs; the control passes.
- **Cause:** `take_acceptance_file` (crates/storage/src/home/loss.rs) runs only in `assess_copy`, and accepts a file that is older than the refusal. Its comment
  says that the file "cannot accept a later loss".
- **Same mistake (from reading):** `LossCheck::is_accepted` stays true across `Verdict::Repeat`, whatever loss is found next.
