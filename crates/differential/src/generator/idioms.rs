//! Generates the forms that the rewrites for equivalent SQL match, which the grammar rarely draws.

use itertools::Itertools;

use super::from::build_table_scope;
use super::query::{QueryGenerator, Scope};
use super::schema::{Family, Table};

/// A placeholder is a kind, followed by the aliases whose columns it may read. The aliases `r` and
/// `s` are of one table. `{key}` and `{time}` each name one integer column throughout a query.
const IDIOMS: &[&str] = &[
    "SELECT l.{key}, {aggregate r} FROM {rows l} LEFT JOIN {rows r} ON {link l r} GROUP BY 1",
    "SELECT l.c, count(r.id), {aggregate r} FROM {rows l} \
     LEFT JOIN {rows r} ON l.{key} = r.a AND {link l r} GROUP BY 1",
    "SELECT l.{key}, {aggregate m} FROM {rows l} LEFT JOIN {rows r} ON l.{key} = r.a \
     LEFT JOIN {rows m} ON {link r m} GROUP BY 1",
    "SELECT m.c, {aggregate l r} FROM {rows l} JOIN {rows m} ON {link l m} \
     LEFT JOIN {rows r} ON l.{key} = r.a AND {filter l m r} GROUP BY 1",
    "SELECT l.id, r.id, step, count(r.b) OVER (PARTITION BY l.{key} ORDER BY step), {window l r} \
     FROM {rows l} CROSS JOIN generate_series(0, 2) step \
     LEFT JOIN {rows r} ON l.{key} = r.a AND r.{time} >= step",
    "SELECT l.id, r.id, s.id FROM {rows l} LEFT JOIN {rows r} ON l.{key} = r.a \
     LEFT JOIN {rows s} ON l.{key} = s.b AND {filter l s}",
    "SELECT l.id, EXISTS (SELECT FROM {rows r} WHERE l.{key} = r.a AND {link l r}) FROM {rows l}",
    "SELECT l.{key}, {aggregate l m} FROM {rows l} JOIN {rows m} ON {link l m} WHERE NOT EXISTS \
     (SELECT FROM {rows r} WHERE l.{key} = r.a AND r.{time} {comparison} m.b) GROUP BY 1",
    "SELECT l.{key}, r.a, {aggregate l r} FROM {rows l} \
     FULL JOIN {rows r} ON l.{key} = r.a AND {filter l r} GROUP BY 1, 2",
    "SELECT * FROM (SELECT l.{key}, {aggregate l} FROM {rows l} GROUP BY 1) x (k, v) \
     FULL JOIN (SELECT r.a, {aggregate r} FROM {rows r} GROUP BY 1) y (k, w) USING (k)",
    "SELECT k, count(*), sum(v), max(w) FROM (SELECT l.{key}, {aggregate l}, NULL::bigint \
     FROM {rows l} GROUP BY 1 UNION ALL SELECT r.a, 1, {aggregate r} FROM {rows r} GROUP BY 1) \
     u (k, v, w) GROUP BY k",
    "SELECT k, c, count(DISTINCT v), sum(v) FROM (SELECT l.{key}, l.c, l.b FROM {rows l} UNION ALL \
     SELECT r.a, r.c, r.b FROM {rows r} UNION ALL SELECT m.a, NULL, m.id FROM {rows m}) u (k, c, v) \
     GROUP BY k, c",
    "WITH x (k, v) AS (SELECT l.{key}, {aggregate l} FROM {rows l} GROUP BY 1), \
     y (k, w) AS (SELECT r.a, {aggregate r} FROM {rows r} GROUP BY 1) \
     SELECT v, w FROM x LEFT JOIN y USING (k) \
     UNION ALL SELECT v, w FROM y LEFT JOIN x USING (k) WHERE v IS NULL",
    "SELECT l.id, nearest.id FROM {rows l} LEFT JOIN LATERAL (SELECT r.id FROM {rows r} \
     WHERE l.{key} = r.a AND r.{time} {comparison} l.b ORDER BY r.{time}{direction}, r.id LIMIT 2) \
     nearest ON true",
    "SELECT l.c, sum((SELECT r.b FROM {rows r} WHERE l.{key} = r.a AND r.{time} {comparison} l.b \
     ORDER BY r.{time}{direction}, r.b{direction} LIMIT 1)) FROM {rows l} GROUP BY 1",
    "SELECT l.id, (SELECT max(r.{time}) FROM {rows r} WHERE l.{key} = r.a \
     AND r.{time} {comparison} l.b) FROM {rows l}",
    "SELECT l.id, nearest.id FROM {rows l} LEFT JOIN LATERAL (SELECT r.id FROM {rows r} \
     WHERE l.{key} = r.a AND r.{time} {comparison} l.b AND {filter l r} \
     ORDER BY r.{time}{direction}, r.id LIMIT 2 OFFSET 1) nearest ON true",
    "SELECT l.id, nearest.id FROM {rows l} JOIN LATERAL (SELECT r.id FROM {rows r} \
     WHERE l.{key} = r.a AND (r.{time}, r.id) {comparison} (l.b, l.id) \
     ORDER BY r.{time}{direction} FETCH FIRST 1 ROW WITH TIES) nearest ON true",
    "SELECT DISTINCT ON (l.id) l.id, r.id FROM {rows l} LEFT JOIN {rows r} ON l.{key} = r.a \
     AND r.{time} {comparison} l.b ORDER BY l.id, r.{time}{direction}, r.id",
    "SELECT l.c, {aggregate l r} FROM {rows l} LEFT JOIN {rows r} ON l.{key} = r.a \
     AND r.{time} > l.{time} - 2 AND r.{time} <= l.{time} + 1 GROUP BY 1",
    "SELECT l.id, lag(l.c) OVER w, lead(l.id, 2) OVER w, sum(l.b) OVER (w ROWS BETWEEN 2 PRECEDING \
     AND 1 FOLLOWING) FROM {rows l} WINDOW w AS (PARTITION BY l.{key} ORDER BY l.{time}{direction}, l.id)",
    "SELECT l.id FROM {rows l} WHERE (l.{key}, l.c) NOT IN (SELECT r.a, r.c FROM {rows r} WHERE {filter r})",
    "SELECT l.id, l.b {comparison} ALL (ARRAY(SELECT r.{time} FROM {rows r} WHERE {link l r})), \
     (l.a, l.b) {comparison} ANY (SELECT s.{key}, s.b FROM {rows s} WHERE {link l s}) FROM {rows l}",
    "SELECT l.{key}, l.c FROM {rows l} EXCEPT SELECT r.a, r.c FROM {rows r} \
     INTERSECT SELECT m.{time}, m.c FROM {rows m}",
    "SELECT l.id, r.id, m.id FROM {rows l} FULL JOIN {rows r} ON l.{key} = r.a \
     JOIN {rows m} ON {link r m} WHERE m.{key} IS NOT NULL",
    "SELECT l.c, max(l.id) FROM {rows l} JOIN {rows r} ON l.{key} = r.a JOIN {rows m} ON {link r m} \
     WHERE r.{time} {comparison} l.b AND m.id {comparison} l.a GROUP BY 1",
    "SELECT l.id, first_value(r.c) OVER (PARTITION BY l.{key} ORDER BY r.b{direction}, r.id) \
     FROM {rows l} LEFT JOIN {rows r} ON {link l r}",
    "SELECT l.c, {aggregate l} FROM {rows l} LEFT JOIN {rows r} ON l.{key} = r.a \
     WHERE r.b IS NULL OR {filter r} GROUP BY 1",
    "SELECT m.c, percentile_cont(0.5) WITHIN GROUP (ORDER BY r.{time}{direction}), count(*), sum(l.b * r.id) \
     FROM {rows l} JOIN {rows m} ON {link l m} LEFT JOIN {rows r} ON l.{key} = r.a GROUP BY 1",
    "SELECT l.id, {window l}, {window l} FROM {rows l}",
    "SELECT l.id, (SELECT {aggregate r} FROM {rows r} WHERE {link l r}) FROM {rows l}",
    "SELECT l.id, r.id FROM {rows l} JOIN {rows r} ON l.{key} = r.a AND r.{time} <= l.b \
     WHERE NOT EXISTS (SELECT FROM {rows s} WHERE s.a = r.a AND s.{time} > r.{time} \
     AND s.{time} {comparison} l.b)",
];

impl QueryGenerator<'_> {
    pub fn generate_idiom(&mut self) -> String {
        let tables = [(); 3].map(|()| &self.tables[self.choices.draw_index(self.tables.len())]);
        let get_table = |alias: &str| tables["lm".find(alias).unwrap_or(2)];
        let [key, time] =
            [["a", "b", "id"], ["b", "b", "id"]].map(|names| self.choices.draw_item(&names));
        let mut pieces = self.choices.draw_item(IDIOMS).split(['{', '}']);
        let mut sql = pieces.next().unwrap_or_default().to_string();
        for (placeholder, text) in pieces.tuples() {
            let (kind, aliases) = placeholder.split_once(' ').unwrap_or((placeholder, ""));
            let scopes = (aliases.split_whitespace())
                .map(|alias| build_table_scope(get_table(alias), alias))
                .collect_vec();
            let mut scope = Scope::default();
            scopes.iter().for_each(|part| scope.append(part.clone()));
            sql += &self.generate_part(|generator| match kind {
                "key" => key.into(),
                "time" => time.into(),
                "comparison" => generator.draw_comparison().into(),
                "direction" => generator.draw_direction().into(),
                "rows" => generator.generate_rows(get_table(aliases), aliases),
                "link" => generator.generate_link(&scopes[0].columns, &scopes[1].columns),
                "filter" => generator.generate_expression(&scope, Family::Boolean, 1),
                "window" => generator.generate_window_function(&scope, Family::Integer, false),
                "aggregate" => generator.generate_aggregate(&scope, Some(Family::Integer)),
                _ => unreachable!("\"{kind}\" is not a kind of placeholder"),
            });
            sql += text;
        }
        sql
    }

    /// Returns a `FROM` item with the columns of `table`.
    fn generate_rows(&mut self, table: &Table, alias: &str) -> String {
        let input_count = self.choices.draw_item(&[0, 0, 0, 1, 2]);
        if input_count == 0 {
            return format!("{} {alias}", table.name);
        }
        let mut inputs = (0..input_count).map(|_| {
            format!("SELECT * FROM {} WHERE {}", table.name, self.generate_row_filter(table))
        });
        format!("({}) {alias}", inputs.join(" UNION ALL "))
    }
}
