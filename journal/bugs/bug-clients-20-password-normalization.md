# clients-20: some Unicode passwords could never log in

**Found by.** The independent clients tester, a model.

**Symptom.** A password with U+1F21A got `28P01` from libpq.

**Cause.** libpq applies the checks of SASLprep before the normalization, and the `stringprep` crate after it.

**Fix.** A password on which the two differ is refused with `22023`. Following libpq would lock out the `cutwise`
commands, whose client uses that crate.

**Cost.** Such passwords cannot be set.

**Test.** `requests::password_that_clients_normalize_differently_is_refused` in `crates/engine`.
