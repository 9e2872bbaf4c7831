# clients-lead: a locked-out session read portals and view definitions

**Found by.** The independent clients tester, a model.

**Symptom.** After a password reset, a binding error showed a view's text.

**Cause.** The role was checked only after binding.

**Fix.** `check_login` precedes binding and each read of a portal.

**Cost.** None.

**Test.** `requests::locked_out_session_binds_no_statement` in `crates/engine`, which failed before the fix.
