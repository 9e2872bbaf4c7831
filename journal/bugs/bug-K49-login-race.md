# K49: a login that raced its role was locked out

**Found by.** The history checker, in its `lifecycle` scenario.

**Symptom.** A new session got `42501`, "has a new password".

**Cause.** The session read the verifier before the authentication read it again.

**Fix.** The session opens after the authentication, with the verifier that it used. An unauthenticated socket is
therefore not in `pg_stat_activity`.

**Cost.** None.

**Test.** `test_login_may_precede_the_arrival_of_its_role` in `tests/operations/test_sessions.py`.
