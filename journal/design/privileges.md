# Separating writing from administering

## Problem

Version 0.1.0 had read-only and read-write roles. The password on each of 640 data collectors could
therefore drop tables, change other passwords and remove nodes. `IN ROLE pg_write_all_data` gave the same
rights, which PostgreSQL does not.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where privileges are checked | In the binder, at each execution | On the plan's scans: views are already inlined there, and pruning removes scans, so `WHERE false` would need no privilege. |
| Owners | None; DDL needs an administrator | Owners and grant options: more state, and a table's placement and retention affect every node anyway. |
| `READWRITE` and a role without options | Keep their documented meanings; `NOACCESS` is new | PostgreSQL's default of no rights would break every script that creates an analyst. |
| `cutwise.max_query_time` | The role's value is an upper limit | A mere default: one analyst could occupy the narrowest cut for hours. |
| Failed logins | Delay by address and role, then refuse | Locking the role lets anyone lock out the control room. Refusing at once lets one collector with an old password take every permitted attempt of its host. |

Letting a role change its own password opened a race: a session with a leaked password could run
`ALTER ROLE`, wait for the administrator's reset, and commit after it. Such a transaction
therefore starts with a check of its session's verifier, which consensus orders with the reset.

`tests/clients/test_privileges.py` checks 23 statements against PostgreSQL 15: each must succeed with exactly
its privileges, and fail without any one of them.

## Views as security barriers

A cast in a reader's `WHERE` clause moved below a view's join, and its error showed a row that the view omits.

| Option | Outcome |
| --- | --- |
| Remove the values from such errors | `1 / (salary - 7300)` still tells whether a hidden row has that salary |
| Run without a barrier, and again with one after an error | No cost without an error, but the first error is in `cutwise.queries` |
| Always evaluate the view first | A filter on a view over the readings would hold the whole table |
| Evaluate it first only if the reader has an expression that can fail and can move | Chosen, and the only one built. The binder finds those expressions by binding once with a placeholder for the view |

`EXPLAIN` is refused instead of being stripped of numbers, because the choice of a plan also depends on hidden rows.

## Outdated passwords

With one limit for all logins, four clients that retried a wrong password delayed the right one by 3 to 5 s, and twelve
locked it out. SCRAM does not show whether two wrong proofs come from one password, so repeats cannot be discounted.
Never limiting valid logins would let a guesser stop waiting after a few milliseconds. The limiter therefore delays only
failures, which slows every client that waits for its reply, and refuses all logins beyond 20 failures a second. In
the test, 120 such clients delay no valid login. The cost is that one address can test 20 passwords a second, not one.

## Stored keys in errors

The session cut the key from the text of a `23505` error. A commit reports the same conflict as `40001` if the transaction also
has an `ON CONFLICT`, and a role without `SELECT` then saw `(9, hidden)`. The key now travels beside the message with its table's id, and
is appended only after a check of the privilege. A path that misses the check shows too little instead of too much.

## Outdated passwords and guesses

SCRAM gives the server no way to recognize a repeated wrong password.

| Option | Guesses a second | 120 clients with an outdated password |
| --- | --- | --- |
| Delay every login by up to 10 s, and refuse beyond that (d0c88f3) | 1 | Lock their address out |
| Delay only failures by up to 10 s, and refuse at a higher rate (5ea1b92) | 20 | No effect |
| Keep the salt and the previous verifier, and do not count that password | 1 | Not built. It misses a password that the client hashed, and one that was never valid |
| **Delay only failures, by up to 130 s** | 1 | No effect if they wait for the reply. With a connection timeout of N seconds, N clients are tolerated |

The burst stays at 150 failures, where d0c88f3 had 30, because those clients may all fail at once.
