# SQL semantics

**Invariant:** A statement means what it means in PostgreSQL, or it is refused.

## K13: two spellings of a group key

**Found by:** The differential test.

**Symptom:** `x % 3` was NULL in the set `(x)` beside the key `mod(x, 3)`.

**Cause:** That of [sql-6](sql-semantics.md#sql-6-group-key-matched-after-binding).

**Fix:** The same. Another spelling is still the key if its columns are not grouped, so that stored views keep working.
The generator uses `mod(x, 3)` again (K67).

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.

## indkey starts at 1, regclass sorts by name, and a stored oid is a bigint

**Found by:** Independent testers, who are models. The manual listed the first two as differences.

**Symptom:** `indkey[0]` was NULL, `ORDER BY oid::regclass` disagreed with `<`, and after `CREATE TABLE t AS SELECT
(-1)::oid AS o`, `o = -1` was false.

**Cause:** An array value has no lower bound, a `regclass` is held as its text, and no stored column has either type.

**Fix:** The binder tracks the array columns of `pg_index` through subqueries and CTEs, and shifts their subscripts. It
sorts an object name by its OID. It refuses `min`, `max`, `greatest`, `least` and ordered-set aggregates of such names,
and `CREATE TABLE AS` with either type. `indkey` is still printed and sent as an array.

**Undone:** Refusing `oid` too broke copies of catalog tables, which release 7d8482e makes with the right values. An `oid` is
stored as a `bigint`, and then compares as one.

**Cost:** Those refusals, which a cast avoids.

**Test:** `crates/differential/tests/slt/catalog_orders.slt`. Before the fix, 17 of its statements differed from
PostgreSQL on running nodes.

## clients-6: untyped parameter in set operation

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `SELECT day FROM days UNION SELECT $1` got `42804`.

**Cause:** The column's type was not recorded for its parameter.

**Fix:** Resolving an untyped column also infers the parameter, for set operations and `INSERT` alike.

**Cost:** None.

**Test:** `crates/differential/tests/slt/parameter_types.slt`.

## Aggregates of constants in IN, and CASE on a row of one column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `0.1::real IN (max(0.1), min(0.2))` was false, and `CASE ROW(x)` matched no NULL.

**Cause:** An aggregate counted as a column, and a row was recognized by its length.

**Fix:** The aggregate's arguments and the written `ROW` decide.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.

## clients-lead: escaped bytes and NUL in strings

**Found by.** The independent clients tester, a model.

**Symptom.** `E'\303\251'` was a syntax error, and `U&'\0000'` gave text with a NUL.

**Cause.** sqlparser rejects escaped bytes above 127 and surrogate pairs, and does not check Unicode strings for NUL.

**Fix.** `append_tokens` decodes a rejected string itself, and resumes the tokenizer after it, so the time stays linear.
A NUL is an error. `SET TIME ZONE INTERVAL` stays unsupported, but with `0A000` instead of `42601`.

**Cost.** None.

**Test.** `escape_strings.slt` in `crates/differential`, and `requests::invalid_escapes_and_zones_have_accurate_errors`
in `crates/engine`.

## now() as a ROLLUP key is not NULL in an expression

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** The total row showed `current_date::text`.

**Cause:** The binder makes such calls literals, which match no key.

**Fix:** With grouping sets they get a marker.

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.

## CREATE TABLE AS drops type modifiers

**Found by:** An independent tester, a model; narrowed by comparing 12 forms of query with PostgreSQL.

**Symptom:** A table from a recursive CTE or from `ARRAY(SELECT ...)` stored 1.239 where PostgreSQL stores 1.24. The
other forms agreed.

**Cause:** The binder removed the modifiers of the working table and of the array.

**Fix:** Both keep them.

**Cost:** None.

**Test:** `crates/differential/tests/slt/derived_modifiers.slt`. Before the fix, 5 of its statements differed from
PostgreSQL on running nodes.

## Four leads about statements

**Found by:** Leads of independent testers, who are models.

**Symptom:** `CREATE TABLE IF NOT EXISTS ... AS` ran its query, and failed with its error, although the table existed.
`EXPLAIN TABLE t` and `PREPARE p AS TABLE t` gave `42601`. From reading, `COPY` failed on an invalid default of a column
that it supplied.

**Cause:** The query ran before the name was checked, sqlparser does not accept `TABLE` there, and `COPY` evaluated the
whole default row.

**Fix:** The name is checked first, against the newest catalog. `TABLE` becomes `SELECT * FROM` there. `COPY` evaluates
only the defaults that it needs. `ON CONFLICT ON CONSTRAINT` with an unknown name now gives `42704`, as in PostgreSQL,
and names the key.

**Ruled out:** `TRUNCATE` of a temporary table in a read-only transaction gives `25006` in PostgreSQL too.

**Cost:** None.

**Test:** `crates/differential/tests/slt/statement_forms.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes. `copy_evaluates_only_the_defaults_of_omitted_columns` covers `COPY`.

## One parameter for two columns is stored with the precision of the first

Found by the independent clients tester, a model.

- **Symptom:** `INSERT INTO t (day, seen_at) VALUES ($1, $1)` stored midnight.
- **Cause:** the first inferred type won, and later uses were cast from it.
- **Fix:** a row is bound before its columns give types, and inconsistent types get `42P08`, as in PostgreSQL.
- **Test:** `parameter_with_inconsistent_types_is_refused`. The tester's script failed without the fix.
- **Cost:** such a statement needs casts or two parameters.
- **Regression, since fixed:** `$1 IN (SELECT i FROM t WHERE n = $1)` with two types got `42P08`. The subquery is now bound first, as in PostgreSQL (`parameter_types_are_inferred_from_their_context`).

## Valid spellings are refused, and invalid qualifiers accepted

**Found by:** Independent testers, models, on running nodes.

**Symptom:** `INSERT INTO a TABLE b`, a source in parentheses, a column `interval`, the aliases `join` and `natural`,
`LIKE ALL ((SELECT ...) UNION ...)` and `WITH (security_barrier)` were errors. `information_schema.abs(k)` was accepted.

**Cause:** sqlparser takes those sources for an alias or a column list, and any expression after `INTERVAL` for a
literal. The binder ignored any known schema.

**Fix:** The tokens are corrected before parsing. PostgreSQL's functions, types and collations exist only in
`pg_catalog`. `CREATE TABLE t (a) AS` gives `0A000`. `pg_catalog.t.k` is still accepted for a column of `public.t`.

**Cost:** A stored view that calls `public.abs` must be replaced.

**Test:** `crates/differential/tests/slt/insert_sources.slt`. Before the fix, 9 of its statements differed from
PostgreSQL on running nodes. So did 14 of `names.slt`.

## An array beside `indkey` gets shifted subscripts

Found by the independent tester of the SQL fixes, a model.

- **Symptom:** `(coalesce(conkey, indkey::int2[]))[1]` gave the second element. After a window or a recursion, `indkey` started at 1.
- **Cause:** an array has no lower bound, and the binder treated a result as starting at 0 if any branch did.
- **Fix:** the binder tracks the bound through every operator. A subscript of a mixed value, and storing such an array, get `0A000`.
- **Test:** `array_with_an_unknown_lower_bound_is_not_subscripted_or_stored`.
- **Cost:** those statements need the slice `indkey[:]`.

## `OVERLAPS` beside dates drops the time of an untyped operand

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `(day, day + 2) OVERLAPS ('2025-03-29 22:00', '2025-03-30 06:00')` was false for March 30.
- **Cause:** the operands took the common type `date`. PostgreSQL has no such function, and uses `timestamptz`.
- **Fix:** untyped operands beside dates, or alone, are `timestamptz`.
- **Test:** `operand_conversion.slt`. Only the tester's script was run without the fix.
- **Cost:** none.

## A parameter takes its type from a later clause

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `INSERT ... VALUES (1, $1) ON CONFLICT ... WHERE $1 > 0` described `$1` as `integer`, and stored 1.00 for
1.4.

**Cause:** The first use of a parameter sets its type, and the clauses were bound in another order than in PostgreSQL.

**Fix:** A description binds them in PostgreSQL's order.

**Cost:** A description binds the `WHERE` of a modification with `RETURNING` twice.

**Test:** `crates/differential/tests/slt/parameter_clause_order.slt`. Before the fix, 7 of its statements differed from
PostgreSQL on running nodes.

The independent tester of the fix, a model, found that `LIMIT` was still bound before `OFFSET`, so that `LIMIT $2 - $1 OFFSET $1` gave
`42725`. They are swapped, and the test file has that query.

## queries: adjacent quotes in a name

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `COPY TO`, `TABLE` and a view's column list read another name if it had two adjacent quotes.

**Cause:** The name was printed by sqlparser and parsed again.

**Fix:** It is quoted by `format_token`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## queries: case on row with null

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `CASE (id, kwh) WHEN (2, NULL::int)` did not match.

**Cause:** It was a row comparison, where PostgreSQL compares records.

**Fix:** It uses `IS NOT DISTINCT FROM`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## queries: comment after operator

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** In `kwh <--40`, the comment ran as SQL, and a `DELETE` removed other rows.

**Cause:** sqlparser does not end an operator at a comment.

**Fix:** The comment is replaced with spaces, and the text is tokenized again. More than 16 MiB of repeated work gets
`0A000`.

**Cost:** One more pass for each such comment.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## Qualifiers are ignored, and a table hides the catalog

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `other.public.t` read `t`. A table named `pg_class` replaced the catalog for every client.

**Cause:** Names were reduced to their last parts, and `public` is searched first.

**Fix:** Unknown databases and schemas are errors. A new relation cannot have the name of one in `pg_catalog`. Searching
`pg_catalog` first was rejected: existing queries of such a table would silently read the catalog.

**Cost:** PostgreSQL allows such a name.

**Test:** `crates/differential/tests/slt/spellings.slt`.

## queries: interval qualifier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `interval '1 day 2' hour` was one day.

**Cause:** The qualifier was the unit only of a lone number.

**Fix:** It is the unit of the last number.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## A negative OID is refused, or unequal to its integer

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(-1)::oid` gave `22003`. After a first fix, which reinterpreted only the operand of the cast, `(-1)::oid =
-1` was false.

**Cause:** The result of the cast was a `bigint`, so no later operator knew that it was an OID.

**Fix:** The cast has the type `oid`, which is also the common type of an OID and an integer. Casts between `integer`
and `oid` keep the 32 bits, and segment pruning no longer takes them for monotone. Most catalog columns remain `bigint`,
as the manual says, so `pg_class.oid > -1` is still true.

**Cost:** None measured.

**Test:** `crates/differential/tests/slt/oids.slt`. Before the fix, 12 of its statements differed from PostgreSQL on
running nodes.

## queries: nested array cast

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `ARRAY[phases, phases]::text[]` turned each array into a string.

**Cause:** An inner array was detected by syntax.

**Fix:** It is detected by type, and gets the documented `0A000`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## queries: not exists precedence

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `NOT EXISTS (...) IS NULL` had the opposite value.

**Cause:** sqlparser reads `NOT EXISTS` as one operand.

**Fix:** The tokenizer puts `EXISTS (...)` in parentheses.

**Cost:** `NOT EXISTS` uses more of the 200 nesting levels.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## queries: parenthesized query clauses

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(SELECT ... LIMIT 2) OFFSET 1` returned one row instead of two.

**Cause:** The parentheses made a subquery.

**Fix:** The clauses inside and outside are merged, and `INSERT` finds `VALUES` in parentheses. A repeated clause, which
PostgreSQL rejects, still makes a subquery.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## queries: stored parameter

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A view or default with `$1` took the parameters of later statements.

**Cause:** Stored text was bound with the statement's parameters.

**Fix:** A definition has no parameters, when it is created or read, so both get `42P02`.

**Cost:** An existing definition with a parameter must be created again.

**Test:** `definitions_cannot_have_parameters` in `crates/sql`.

## Valid spellings get a syntax error

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `42601` for a `CROSS JOIN` nested without parentheses, `LIKE ALL (SELECT ...)`, `substring(s FOR n FROM i)`
and `SELECT x ON CONFLICT`; `42883` for `generate_subscripts` in reverse.

**Cause:** sqlparser reads only other spellings, and the function lacked its third argument.

**Fix:** `regroup_tokens` rewrites them. `INSERT INTO t (VALUES ...)` and `(WITH ...)` without a column list still get
`42601`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/spellings.slt`.

## queries: using takes converted column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** An inner join `USING` an integer and a numeric gave 1 for 1.00.

**Cause:** The merged column was always the left one.

**Fix:** It is the right one if only the left needs a conversion.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.

## Variants of fixed SQL bugs (open)

Found by independent testers, models.

- **Constant keys:** a constant key of a grouping set is replaced in outputs, but not in window keys.
- **IN lists:** the common type looks into aggregates, but not window calls.
- **Guards:** constant folding deferred only data exceptions. It now defers every error (`inlined_constants.slt`).
- **Model views:** see [the next section](#the-home-of-a-factor-in-a-view).
- **Large offsets:** a `Reduce` of the first rows does not spill.
- **Node lists:** names from `cutwise.nodes` count as an explicit list, which needs no confirmation. Refusing it would also refuse `is_readable` in a restarted partition.
  A refusal of only the statements that name no column of reachability was built and dropped: it failed `a_cut_off_part_answers_on_its_fragments_after_restarts`. That needs a partition and a restart,
  whereas the wrong answer needs a forced recovery of running nodes too.
- **Test:** `known_bug_join_with_the_node_list_omits_a_node_that_joined_meanwhile`.
- **Cost:** none.

## The home of a factor in a view

Found by models; the first row by a new test of the second.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A union of a model with a replicated table gave another result, or `22000`, on a node that has a factor with the same id | The scan of a replicated table outputs the connected node as its home | Such a factor has no home |
| `22000` for `(VALUES (1)) ids (factor_id) JOIN model USING (factor_id)` | The id had no home, so the factors of two nodes became one | It takes the home of a column that it must equal, if that row also supplies `states` |
| An id that is computed from two rows of one home belonged to another factor than a stored one | The home was the list `s001, s001` | Equal homes count once |

- **Failed attempt:** Following every equality. A constant factor that is joined with weights from two homes was then split in two, without an error.
- **Tests:** `factor_of_a_replicated_table_does_not_belong_to_the_connected_node` and `view_is_a_model_whose_factors_keep_their_homes`.

## Grouping sets miss the keys that PostgreSQL rewrites

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** After [the first fix](sql-semantics.md#grouping-sets-match-keys-before-simplification), 25 of 78 probe queries still differed, such as `a ||
''` beside the key `a::text`.

**Cause:** PostgreSQL expands `IN` lists, inlines `||`, pushes down `NOT` and folds constants in both outputs and keys
before it matches them. cutwise compared only whole conditions after folding.

**Fix:** `binder/key_rewrites.rs` applies those rewrites at every depth, and keeps the spelling markers. The written
form still decides if a rewrite would leave a column ungrouped.

**Failed attempts:** The guess that PostgreSQL 18 agrees with cutwise was wrong: 18.6 differed on the same 25 queries.
The first version did not negate comparisons, because it hid a call's operands from folding.

**Cost:** Two more passes over the outputs of a query with several sets; not measured.

**Test:** `crates/differential/tests/slt/rewritten_group_keys.slt`. Before the fix, 6 of its first 10 statements differed from
PostgreSQL on running nodes.
After it, 6,079 queries of the tester's generator, with 14 more forms, return the rows of PostgreSQL 15. In two of
them PostgreSQL ignores `ORDER BY`, and cutwise sorts.

## Grouping sets match keys before simplification

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 78 of 1,481 generated queries differed from PostgreSQL 15, such as `NOT a = 2` beside the key `a <> 2`. A
key `concat('a', 'b')` was not matched.

**Cause:** PostgreSQL 15 looks for keys after it has simplified both sides, and does not fold stable functions.

**Fix:** With several sets, conditions are compared after folding, a key that folds to a literal is that literal inside
other expressions, and stable calls of constants are keys. 25 of the 78 queries still differ. They depend on rewrites
that only PostgreSQL makes, such as `1 IN (1, a)` to `true` and `a || ''` to `a::text || ''`.

**Cost:** None measured.

**Test:** `crates/differential/tests/slt/simplified_group_keys.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes. The remainder was [fixed later](sql-semantics.md#grouping-sets-miss-the-keys-that-postgresql-rewrites).

## Signs before a power, parentheses in `ROLLUP`, and `regclass` literals

Found by independent testers, models.

- **Symptom:** `- -2 ^ 2` was negative, `ROLLUP ((g + 1) * 2)` got `42601`, and a literal beside a `regclass` kept its spelling.
- **Cause:** only the innermost sign moved to the base; a leading parenthesis began a list; the literal was not parsed as a name.
- **Fix:** all three follow PostgreSQL.
- **Test:** `signs_and_rollup_keys_are_parsed_as_in_postgresql` has the first two.
- **Cost:** none.

## sql-10: infinite range offset

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A frame with an infinite offset was empty at an infinite key.

**Cause:** The bound was infinity minus infinity.

**Fix:** That bound excludes no number, as in PostgreSQL. A NaN offset gets `22013`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.

## sql-14: aggregate of the wrong query

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `count(f.*) FILTER (WHERE m.is_active)` in a subquery aggregated the outer query.

**Cause:** The owning query was found from the lowered call, which had lost `f.*`, `ORDER BY` and the argument of
`pg_typeof`.

**Fix:** Each level counts the names that are resolved in it.

**Cost:** None.

**Test:** `crates/differential/tests/slt/aggregate_levels.slt`.

## sql-6: group key matched after binding

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Grouping sets made constants NULL, dropped a total under `HAVING true`, and changed `nullif(code, 1)`.

**Cause:** Keys were compared with bound expressions, which have lost their spelling and gained calls.

**Fix:** With grouping sets, the binder marks each call that PostgreSQL represents differently, and grouping removes the
markers. A constant is a key only in its own select item. Comparing syntax alone would be wrong, because PostgreSQL does
match implicit numeric casts and the comparisons of `BETWEEN`. Matches that depend on PostgreSQL's constant folding,
such as `NOT (x = 1)` with the key `x = 1`, were not compared.

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.

## sql-7: in list common type

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `real_column IN (numeric_a, numeric_b)` differed from the same test with `OR`.

**Cause:** All operands got one type.

**Fix:** Only two or more items without columns get a common type, and `=` is resolved for each type. The first attempt
compared as the right operand's type, which was wrong for `numeric IN (real, real)`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.

## sql-9: overlaps adds before cast

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `OVERLAPS` was an hour off across a change of daylight saving time.

**Cause:** The length was added before the start was converted.

**Fix:** The endpoints are converted first, and dates with a length become `TIMESTAMPTZ`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.

## A window ignored a ROLLUP key that folds to a literal

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** `sum(sum(a)) OVER (PARTITION BY k)` was doubled. It was a regression of the fix of simplified group keys.
- **Cause:** Only whole outputs were matched with their key before simplification.
- **Fix:** Whole partition and sort keys of windows are matched too.
- **Cost:** None.
- **Test:** The last query of `simplified_group_keys.slt`. Its two windows failed in the tester's script before the fix.

## A subquery or negation is not matched with its key of a grouping set

Found by the independent tester of the SQL fixes, a model.

- **Symptom:** such a key had a value in rows where PostgreSQL gives NULL, in 20 of 1,892 generated queries.
- **Cause:** each occurrence of a subquery got its own column, and some negations were not simplified as PostgreSQL simplifies them.
- **Fix:** equal subqueries are matched with the key. Negated `ANY` and `ALL`, and `IS DISTINCT FROM NULL`, are rewritten first.
- **Remains:** 27 of 3,053 generated statements differ: 22 sort or partition by an uncorrelated subquery, and 5 repeat a key. 61 get `42803`, as for a subquery key in `HAVING`. These have no test.
- **Test:** `exists_is_matched_with_its_grouping_key`. No negated form has a test.
- **Cost:** the subqueries of a grouped query are compared when it is bound.
- **Later:** A key inside another expression is matched when it reads an ungrouped column, and a constant key is matched in windows and `ORDER BY`.
  `nested_group_keys.slt` tests both. The manual lists the difference in sorting.

## writes-20: unnest keeps type modifier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A column that `CREATE TABLE AS` derived from `unnest` rounded later inserts.

**Cause:** The element kept the array's modifier, while subscripts and `nullif` lost theirs.

**Fix:** `unnest` drops it, and the others keep it.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.

## writes-8: returning omits joined columns

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `RETURNING *` lacked the tables of `FROM` and `USING`.

**Cause:** Only the target was in scope.

**Fix:** The plan outputs the joined columns that `RETURNING` reads after the written row.

**Cost:** None.

**Test:** `crates/differential/tests/slt/joined_returning.slt`.

## writes-9: prepare rounds parameters

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `PREPARE p(numeric(3,1))` rounded its argument.

**Cause:** The declared modifier was kept.

**Fix:** It is dropped, as in PostgreSQL.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.

## writes-lead: qualified target column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `UPDATE t SET other.v = 3` set `t.v`.

**Cause:** The qualifier was ignored, also in the column list of `INSERT`.

**Fix:** Both get `42703`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.
