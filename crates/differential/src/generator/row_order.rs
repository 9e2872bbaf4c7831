//! Generates queries that observe a row order without an `ORDER BY` of their own.
//!
//! PostgreSQL's result for each is the same under every insertion order and plan. Where the order of
//! the rows is open, the query returns only what holds under any single order.

use itertools::Itertools;

use super::from::build_derived_scope;
use super::query::{Column, QueryGenerator, Scope};
use super::schema::Family;

/// The columns `c0` and `c1` of every ordered query.
const FAMILIES: [Family; 2] = [Family::Integer, Family::Text];
const MAX_STAGE_COUNT: usize = 3;

/// Ordered rows that come from no table. The placeholders are those of `templates`.
const CONSTANT_SOURCES: &[&str] = &[
    "VALUES (3, 'b'), (1, 'c'), (NULL, 'a'), (3, 'a'), (2, NULL)",
    "VALUES ($i, $t), ($i, $t), ($i, $t)",
    "SELECT x, (x % 4)::text FROM unnest('{30,10,20,10}'::integer[] || $a) x",
    "SELECT unnest(ARRAY[7, $i, 2]), unnest(ARRAY['z', $t])",
    "SELECT x % 3, x::text FROM generate_series(12, 1, -2) x",
    "SELECT length(x), x FROM string_to_table('north,b,,' || $t, ',') x",
    "WITH RECURSIVE chain (c0, c1) AS (SELECT 9, 'z' UNION ALL \
     SELECT c0 * 5 % 13, c0 || c1 FROM chain WHERE length(c1) < 8) SELECT * FROM chain",
];

/// Each has an order that follows from that of `{rows}`. `{r}` is the alias of those rows, and
/// `{other}` is a second ordered query.
const STAGES: &[&str] = &[
    "SELECT $i, $t FROM {rows}",
    // PostgreSQL would turn a bare `EXISTS` or `IN` into a join, in any order.
    "SELECT * FROM {rows} WHERE $b IS NOT FALSE",
    "SELECT * FROM {rows} WHERE c0 $o (SELECT max(c0) - 1 FROM ({other}) o (c0))",
    "SELECT (SELECT count(*) FROM ({other}) o (c0) WHERE o.c0 $o {r}.c0), c1 FROM {rows}",
    "SELECT * FROM {rows} LIMIT 4",
    "SELECT $i, c1 FROM {rows} WHERE $b IS NOT FALSE LIMIT 2 OFFSET 1",
    "SELECT * FROM {rows} OFFSET 2",
    "SELECT * FROM {rows} OFFSET 0",
    "SELECT * FROM {rows} UNION ALL ({other})",
    "SELECT unnest(ARRAY[5, $i, 1]), c1 FROM {rows}",
    "SELECT x, c1 FROM {rows}, unnest(ARRAY[9, c0, 2]) x",
    "SELECT o.c0, {r}.c1 FROM {rows}, \
     LATERAL (SELECT * FROM ({other}) o (c0) WHERE o.c0 $o {r}.c0 LIMIT 2) o",
    "SELECT o.c0, {r}.c1 FROM {rows} LEFT JOIN \
     LATERAL (SELECT * FROM ({other}) o (c0) WHERE o.c0 $o {r}.c0 LIMIT 3) o ON true",
    "WITH {r}_cte AS (SELECT * FROM {rows}) \
     SELECT c0 + (SELECT count(*) FROM {r}_cte), (SELECT c1 FROM {r}_cte LIMIT 1) || c1 FROM {r}_cte",
    "WITH {r}_cte AS MATERIALIZED (SELECT * FROM {rows}) SELECT * FROM {r}_cte",
    "SELECT row_number() OVER (), c1 FROM {rows}",
    "SELECT rank() OVER () + sum(c0) OVER (ROWS 1 PRECEDING)::bigint, lag($t) OVER () FROM {rows}",
    "SELECT count(*) OVER () + c0, left(string_agg(c1, '') OVER (), 20) FROM {rows}",
    // PostgreSQL's sort is stable only for input that is already in its order.
    "SELECT c0, lag(c1) OVER (ORDER BY c0) FROM {sorted}",
    "SELECT dense_rank() OVER w, last_value(c1) OVER w FROM {sorted} WINDOW w AS (ORDER BY c0)",
    "SELECT row_number() OVER (PARTITION BY c0), c1 FROM {sorted}",
    "SELECT DISTINCT ON (c0) c0, c1 FROM {sorted}",
    "SELECT * FROM {sorted} ORDER BY c0",
    "SELECT c0, left(string_agg(c1, ''), 20) FROM {sorted} GROUP BY 1 ORDER BY 1",
];

const SUBQUERY_CONSUMERS: &[&str] = &[
    "ARRAY(SELECT $i FROM {rows})",
    "(SELECT c1 FROM {rows} LIMIT 1)",
    "(SELECT c1 FROM {rows} WHERE c0 $o {outer} LIMIT 1)",
    "ARRAY(SELECT c1 FROM {rows} WHERE c0 $o {outer})",
    "(SELECT concat(string_agg($t, ','), array_agg(c0) FILTER (WHERE $b)) FROM {rows})",
];

/// The results do not depend on the order of `{rows}`, provided that all calls read the same one.
const ALIGNMENT_QUERIES: &[&str] = &[
    "SELECT unnest(a), unnest(b) FROM (SELECT array_agg($i) a, array_agg($t) b FROM {rows}) lists",
    "SELECT k, unnest(a), unnest(b), string_to_table(c, '|') FROM (SELECT c0 % 2 k, array_agg(c0) a, \
     array_agg(c1) b, string_agg(concat('x', $t), '|') c FROM {rows} GROUP BY 1) lists",
    "SELECT unnest(a), unnest(b) FROM (SELECT array_agg(c0 ORDER BY c0 % 3) a, \
     array_agg(c1 ORDER BY c0 % 3) b FROM {rows} GROUP BY ROLLUP (c0 > 2)) lists",
    "SELECT c0, c1, a[n::integer], b[n::integer] FROM (SELECT *, row_number() OVER () n, \
     array_agg(c0) OVER () a, array_agg(c1) OVER () b FROM {rows}) numbered",
    "SELECT n, previous, count(*) FROM (SELECT n, lag(n) OVER () previous \
     FROM {rows}, unnest(ARRAY[4, c0, 1]) WITH ORDINALITY e (x, n)) elements GROUP BY 1, 2",
    "SELECT c0, array_agg(x) FROM (SELECT c0 FROM {rows} ORDER BY 1) keys, \
     unnest(ARRAY[4, c0, 1]) x GROUP BY 1",
];

impl QueryGenerator<'_> {
    /// Returns the query, and whether the order of its rows is defined.
    pub fn generate_order_statement(&mut self) -> (String, bool) {
        match self.choices.draw_index(5) {
            0 | 1 => (self.generate_ordered_query(&[], MAX_STAGE_COUNT), true),
            2 | 3 => {
                let (source, scope) = self.generate_source(&[]);
                let outer_columns = self.draw_outer_columns(&scope);
                let rows = self.generate_ordered_query(&outer_columns, MAX_STAGE_COUNT - 1);
                let outer = self.draw_column(&scope.columns, Family::Integer).unwrap_or("1".into());
                let subquery = self.expand_stage(SUBQUERY_CONSUMERS, &rows, &[]);
                (format!("SELECT {outer}, {} {source}", subquery.replace("{outer}", &outer)), false)
            }
            _ => {
                let rows = self.generate_query(&[], &FAMILIES);
                (self.expand_stage(ALIGNMENT_QUERIES, &rows, &[]), false)
            }
        }
    }

    fn generate_ordered_query(
        &mut self,
        outer_columns: &[Column],
        max_stage_count: usize,
    ) -> String {
        self.generate_part(|generator| {
            if max_stage_count == 0 || !generator.choices.draw_boolean(75) {
                return generator.generate_ordered_source(outer_columns);
            }
            let stage = generator.choices.draw_item(STAGES);
            // In a materialized CTE, PostgreSQL 15.18 keeps the first value of a scalar subquery that
            // references only an enclosing query.
            let is_correlated_cte = stage.starts_with("WITH") && !outer_columns.is_empty();
            let stage_count = if is_correlated_cte { 0 } else { max_stage_count - 1 };
            let rows = generator.generate_ordered_query(outer_columns, stage_count);
            generator.expand_stage(&[stage], &rows, outer_columns)
        })
    }

    fn generate_ordered_source(&mut self, outer_columns: &[Column]) -> String {
        if self.choices.draw_boolean(30) {
            let scope = Scope { columns: outer_columns.into(), ..Scope::default() };
            return self.expand_template(CONSTANT_SOURCES, &scope, Family::Integer, 0);
        }
        let (source, scope) = self.generate_source(outer_columns);
        let [number, text] = FAMILIES.map(|family| self.generate_expression(&scope, family, 1));
        let keys = [self.choices.draw_item(&scope.columns).sql].into_iter().chain(scope.unique_key);
        let keys = keys.map(|key| key + self.draw_direction()).join(", ");
        if self.choices.draw_boolean(15) {
            return format!("SELECT rank() OVER (ORDER BY {keys}), {text} {source}");
        }
        let limit = self.choices.draw_item(&["", "", " LIMIT 6"]);
        format!("SELECT {number}, {text} {source} ORDER BY {keys}{limit}")
    }

    fn expand_stage(&mut self, templates: &[&str], rows: &str, outer_columns: &[Column]) -> String {
        let alias = self.allocate_alias();
        let scope =
            Scope { outer_columns: outer_columns.into(), ..build_derived_scope(&FAMILIES, &alias) };
        let sql = self
            .expand_template(templates, &scope, Family::Integer, 1)
            .replace("{sorted}", "(SELECT * FROM {rows} ORDER BY c0, c1 DESC) {r}")
            .replace("{rows}", "(/* isolate */ {rows} /* end */) {r} (c0, c1)")
            .replace("{r}", &alias)
            .replace("{rows}", rows);
        if !sql.contains("{other}") {
            return sql;
        }
        let other = self.generate_ordered_query(outer_columns, 0);
        sql.replace("{other}", &format!("/* isolate */ {other} /* end */"))
    }
}
