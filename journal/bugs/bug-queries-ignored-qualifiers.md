# Qualifiers are ignored, and a table hides the catalog

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `other.public.t` read `t`. A table named `pg_class` replaced the catalog for every client.

**Cause:** Names were reduced to their last parts, and `public` is searched first.

**Fix:** Unknown databases and schemas are errors. A new relation cannot have the name of one in `pg_catalog`. Searching
`pg_catalog` first was rejected: existing queries of such a table would silently read the catalog.

**Cost:** PostgreSQL allows such a name.

**Test:** `crates/differential/tests/slt/spellings.slt`.
