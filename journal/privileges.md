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
