//! Random tables, and random queries over them that exercise the planner's rewrites.

use cutwise_types::{Numeric, Value};
use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub const TABLE_COUNT: usize = 4;
pub const COLUMN_DEFINITIONS: &str =
    "(a INTEGER, b BIGINT, x INTEGER, d DECIMAL(6,1), f DOUBLE PRECISION, s TEXT)";
pub const COLUMN_COUNT: usize = 6;

// In these templates, `@` is any table of the query, and `$` is the table being added.
const JOIN_KINDS: &[&str] =
    &["JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"];
const JOIN_CONDITIONS: &[&str] = &[
    "$.a = @.a",
    "$.a = @.b",
    "$.b = @.a",
    "$.b = @.b AND $.a = @.a",
    "$.s = @.s",
    "$.a = @.b + 1",
    "$.a % 3 = @.b % 3",
    "$.d = @.x",
    "$.a = @.a AND $.x < @.x",
    "$.a = @.a AND $.b = @.a",
    "$.a = @.a + @.b",
    "$.a = coalesce(@.a, 1)",
    "$.a IS NOT DISTINCT FROM @.a",
    "$.cutwise_node = @.cutwise_node",
    "$.cutwise_node = @.cutwise_node AND $.a = @.a",
    "$.x > @.x + 3",
    "$.x = 1",
];
const FILTERS: &[&str] = &[
    "@.x > -2",
    "@.s <> 'a'",
    "@.a IS NULL",
    "@.x <> @.x",
    "(@.x > 0 OR @.s = 'b')",
    "@.cutwise_node <> 's001'",
    "CASE WHEN @.x > 9 THEN 1 / (@.x * 0) > 0 ELSE true END",
    "EXISTS (SELECT 1 FROM t0 e WHERE e.a = @.b)",
    "EXISTS (SELECT 1 FROM t1 e JOIN t2 g ON e.b = g.b WHERE e.a = @.a AND g.x <> @.x)",
    "NOT EXISTS (SELECT 1 FROM t2 e WHERE e.b = @.a AND e.x > 1)",
    "(@.x > 1 OR EXISTS (SELECT 1 FROM t3 e WHERE e.a = @.a AND e.s = @.s))",
    "@.a NOT IN (SELECT x FROM t1 WHERE s = 'c')",
    "@.a IN (SELECT a FROM t3 GROUP BY a HAVING count(*) > 1)",
    "@.x <= (SELECT max(e.x) FROM t0 e WHERE e.a = @.a)",
    "@.d < (SELECT avg(d) FROM t2)",
];
const GROUP_KEYS: &[&str] =
    &["@.a", "@.b", "@.s", "@.x % 2", "@.a + @.b", "@.cutwise_node", "coalesce(@.a, 2)"];
const CALLS: &[&str] = &[
    "count(*)",
    "count(@.x)",
    "count(@.x + @.d)",
    "count(*) FILTER (WHERE @.x > 0 AND @.s = 'a')",
    "count(*) FILTER (WHERE @.x IS NULL)",
    "sum(1)",
    "sum(@.x)",
    "sum(@.f)",
    "sum(@.x * @.b)",
    "sum(@.f * @.f * @.x)",
    "sum(@.d * (1 - @.d) - @.d * @.x)",
    "sum(@.x) FILTER (WHERE @.x > 2)",
    "sum(CASE WHEN @.s = 'a' THEN @.d ELSE 0 END)",
    "sum(CASE WHEN @.x > 0 THEN @.f WHEN @.x < @.a THEN @.f END)",
    "sum(coalesce(@.x, 5))",
    "sum(@.x * interval '1 hour')",
    "sum(12 / r0.x) FILTER (WHERE r0.x <> 0)",
    "avg(@.d)",
    "var_pop(@.x)",
    "min(@.s)",
    "max(@.x) FILTER (WHERE @.a > 1)",
    "min(@.x + @.x + @.b)",
    "max(@.d - @.d)",
    "max(@.x * @.x * @.x)",
    "min(@.d * @.x)",
    "max(@.f * @.f * @.f)",
    "min(@.f + @.f - @.f)",
    "bool_or(@.x > @.a)",
    "count(DISTINCT @.a)",
    "sum(DISTINCT @.b) FILTER (WHERE @.x > 0)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY @.x)",
    "mode() WITHIN GROUP (ORDER BY @.s)",
    "array_agg(r0.x ORDER BY r0.x)",
    "string_agg(DISTINCT r0.s, ',' ORDER BY r0.s)",
];
/// `{}` is the `FROM` and `WHERE` clauses.
const QUERIES: &[&str] = &[
    "SELECT @.a, @.x, @.s {}",
    "SELECT DISTINCT @.a, @.s {}",
    "SELECT EXISTS (SELECT 1 {})",
    "SELECT 1 {} LIMIT 1",
    "SELECT @.x, @.a {} ORDER BY 1 DESC, 2 LIMIT 1",
    "SELECT @.x, @.d {} ORDER BY 1, 2 DESC LIMIT 4 OFFSET 1",
    "SELECT @.a, rank() OVER (PARTITION BY @.a, @.s ORDER BY @.x), sum(@.d) OVER (PARTITION BY @.b) {}",
    "SELECT @.a, sum(@.x) {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT @.x, @.s, sum(@.d), min(@.f) {} GROUP BY 1, 2 ORDER BY 3 DESC NULLS LAST, 1, 2 LIMIT 3",
    "SELECT @.x, count(*) {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2 OFFSET 1",
    "SELECT @.x, max(@.d) {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT @.a {} UNION SELECT x FROM t1",
    "SELECT DISTINCT ON (1) @.a, @.x {} ORDER BY 1, 2 DESC",
    "SELECT * FROM (SELECT @.d, rank() OVER w n, dense_rank() OVER w {} \
     WINDOW w AS (PARTITION BY @.s ORDER BY @.x)) u WHERE n <= 3",
    "SELECT * FROM (SELECT @.x, row_number() OVER (PARTITION BY @.s ORDER BY @.a) n {}) u WHERE n <= 3",
    "SELECT k, count(*), count(q), sum(p - k), max(q) FROM (SELECT @.a k, lag(@.x) OVER w p, lead(@.b, 2) OVER w q {} \
     WINDOW w AS (PARTITION BY @.s ORDER BY @.x)) u WHERE p <> 1 GROUP BY k",
    "SELECT @.a {} EXCEPT ALL SELECT a FROM t2",
    "SELECT k, count(*), sum(v) FROM (SELECT @.a k, @.d v {} UNION ALL SELECT x, d FROM t3) u GROUP BY k",
    "SELECT u.k, count(t0.a) FROM (SELECT @.a k {}) u FULL JOIN t0 ON t0.b = u.k GROUP BY 1",
    "WITH u AS MATERIALIZED (SELECT DISTINCT @.a k, @.b v {}) \
     SELECT p.v, q.k, count(*) FROM u p JOIN u q ON p.k = q.v GROUP BY 1, 2",
    "WITH u AS (SELECT a, b FROM t0 UNION ALL SELECT b, a FROM t0) \
     SELECT count(*) FROM u p JOIN u q ON p.b = q.a JOIN t1 ON t1.a = q.b WHERE p.a IN (SELECT @.a {})",
    "WITH RECURSIVE u(k) AS (SELECT @.b {} UNION SELECT t0.b FROM u JOIN t0 ON t0.a = u.k) SELECT k FROM u",
    "WITH RECURSIVE u(k, n) AS (SELECT DISTINCT @.b, 0 {} UNION ALL \
     SELECT t1.b, n + 1 FROM u JOIN t1 ON t1.a = u.k WHERE n < 3) SELECT k, n, count(*) FROM u GROUP BY 1, 2",
    "WITH RECURSIVE u(k) AS (SELECT @.b {} UNION SELECT t2.b FROM u JOIN t1 ON t1.a = u.k JOIN t2 ON t2.a = t1.b) \
     SELECT sum(t3.x) FROM u JOIN t3 ON t3.a = u.k",
];

pub fn generate_row(random: &mut ChaCha8Rng) -> Vec<Value> {
    let values = [
        Value::Integer(random.random_range(0..6)),
        Value::Integer(random.random_range(0..6)),
        Value::Integer(random.random_range(-3..4)),
        Value::Numeric(Numeric { mantissa: (5 * random.random_range(-6..7)).into(), scale: 1 }),
        // Products of these are exact, so the unfactored plan is a valid oracle.
        Value::Float(f64::from(random.random_range(-8..8)) / 4.0 + 0.125),
        ["a", "b", "c"][random.random_range(0..3)].into(),
    ];
    values
        .into_iter()
        .map(|value| if random.random_bool(0.1) { Value::Null } else { value })
        .collect()
}

/// Chooses one of `templates`, and replaces each `@` by one of the first `alias_count` aliases.
fn instantiate_template(random: &mut ChaCha8Rng, templates: &[&str], alias_count: usize) -> String {
    let template = templates.choose(random).unwrap().replace('$', &format!("r{alias_count}"));
    let expand = |character| match character {
        '@' => format!("r{}", random.random_range(0..alias_count)),
        other => other.to_string(),
    };
    template.chars().map(expand).collect()
}

pub fn generate_query(random: &mut ChaCha8Rng) -> String {
    let alias_count = *[1, 2, 2, 3, 3, 4, 5, 7].choose(random).unwrap();
    let mut clauses = format!("FROM t{} r0", random.random_range(0..TABLE_COUNT));
    for alias in 1..alias_count {
        let (kind, table) =
            (JOIN_KINDS.choose(random).unwrap(), random.random_range(0..TABLE_COUNT));
        clauses += &format!(
            " {kind} t{table} r{alias} ON {}",
            instantiate_template(random, JOIN_CONDITIONS, alias)
        );
    }
    let mut instantiate_several = |templates, counts: std::ops::Range<usize>| {
        (0..random.random_range(counts))
            .map(|_| instantiate_template(random, templates, alias_count))
            .collect_vec()
    };
    clauses += " WHERE true";
    clauses
        .extend(instantiate_several(FILTERS, 0..3).iter().map(|filter| format!(" AND {filter}")));
    let (keys, calls) = (instantiate_several(GROUP_KEYS, 0..3), instantiate_several(CALLS, 1..4));
    if random.random_bool(0.4) {
        return instantiate_template(random, QUERIES, alias_count).replace("{}", &clauses);
    }
    let group_by = if keys.is_empty() {
        String::new()
    } else {
        format!(" GROUP BY {}", (1..=keys.len()).join(", "))
    };
    format!("SELECT {} {clauses}{group_by}", keys.iter().chain(&calls).join(", "))
}
