//! Generates `SELECT` statements, set operations and CTEs.

use itertools::Itertools;

use super::choices::Choices;
use super::from::{build_derived_scope, build_table_scope};
use super::schema::{Family, Table};

const MAX_SUBQUERY_COUNT: usize = 4;
const MAX_JOIN_COUNT: usize = 4;

#[derive(Clone)]
pub struct Column {
    pub sql: String,
    pub family: Family,
}

#[derive(Clone, Default)]
pub struct Scope {
    pub columns: Vec<Column>,
    pub outer_columns: Vec<Column>,
    /// Rows that agree on these columns agree on all.
    pub unique_key: Vec<String>,
    pub home_columns: Vec<String>,
}

impl Scope {
    pub fn append(&mut self, other: Self) {
        self.columns.extend(other.columns);
        self.unique_key.extend(other.unique_key);
        self.home_columns.extend(other.home_columns);
    }
}

pub struct QueryGenerator<'a> {
    pub tables: &'a [Table],
    pub choices: &'a mut Choices,
    pub ctes: Vec<(String, Vec<Family>)>,
    alias_count: usize,
    subquery_count: usize,
    join_count: usize,
}

impl<'a> QueryGenerator<'a> {
    pub fn new(tables: &'a [Table], choices: &'a mut Choices) -> Self {
        Self { tables, choices, ctes: Vec::new(), alias_count: 0, subquery_count: 0, join_count: 0 }
    }

    /// Returns the query, and whether it orders its rows completely.
    pub fn generate_statement(&mut self) -> (String, bool) {
        if self.choices.draw_boolean(30) {
            // Plain joins and aggregates have the most distributed strategies.
            self.subquery_count = MAX_SUBQUERY_COUNT;
        }
        if self.choices.draw_boolean(20) {
            return self.generate_order_statement();
        }
        if self.choices.draw_boolean(25) {
            return (self.generate_idiom(), false);
        }
        let with = self.generate_optional(12, Self::generate_cte);
        let families = self.draw_families();
        let (body, column_count) =
            self.generate_part(|generator| match generator.choices.draw_index(20) {
                19 => (format!("SELECT EXISTS ({})", generator.generate_query(&[], &families)), 1),
                14..19 => {
                    (generator.generate_grouped_select(&[], &families, true), families.len() + 1)
                }
                _ => (generator.generate_query(&[], &families), families.len()),
            });
        let order =
            self.generate_optional(35, |generator| generator.generate_ordering(column_count));
        (format!("{with}{body}{order}"), !order.is_empty())
    }

    pub fn generate_row_filter(&mut self, table: &Table) -> String {
        self.generate_expression(&build_table_scope(table, &table.name), Family::Boolean, 2)
    }

    /// Generates a part that shrinking can simplify independently.
    pub fn generate_part<T>(&mut self, generate: impl FnOnce(&mut Self) -> T) -> T {
        self.choices.enter_part();
        let part = generate(self);
        self.choices.leave_part();
        part
    }

    pub fn generate_optional(
        &mut self,
        percent: usize,
        generate: impl FnOnce(&mut Self) -> String,
    ) -> String {
        self.generate_part(|generator| {
            if generator.choices.draw_boolean(percent) {
                generate(generator)
            } else {
                String::new()
            }
        })
    }

    pub fn allocate_alias(&mut self) -> String {
        self.alias_count += 1;
        format!("r{}", self.alias_count)
    }

    pub fn reserve_subquery(&mut self) -> bool {
        self.subquery_count += 1;
        self.subquery_count <= MAX_SUBQUERY_COUNT
    }

    pub fn reserve_join(&mut self) -> bool {
        self.join_count += 1;
        self.join_count <= MAX_JOIN_COUNT
    }

    pub fn draw_families(&mut self) -> Vec<Family> {
        self.generate_part(|generator| {
            let extra_families =
                (0..generator.choices.draw_index(4)).map(|_| Family::draw(generator.choices));
            [Family::Integer].into_iter().chain(extra_families).collect()
        })
    }

    fn generate_cte(&mut self) -> String {
        if self.choices.draw_boolean(30) {
            return self.generate_recursive_cte();
        }
        let families = self.draw_families();
        let sql = format!("WITH shared AS ({}) ", self.generate_limited_query(&[], &families));
        self.ctes.push(("shared".into(), families));
        sql
    }

    /// Follows the edges from column `a` to column `b` of a table.
    fn generate_recursive_cte(&mut self) -> String {
        let table = &self.tables[self.choices.draw_index(self.tables.len())];
        let families = vec![Family::Integer; 2];
        let (source, scope) = self.generate_source(&[]);
        let start = self.generate_expression(&scope, Family::Integer, 0);
        let mut step_scope = build_table_scope(table, "edge");
        step_scope.append(build_derived_scope(&families, "reached"));
        let filter = self.generate_optional(40, |generator| {
            format!(" AND {}", generator.generate_expression(&step_scope, Family::Boolean, 1))
        });
        let (operator, increment) =
            self.choices.draw_item(&[("UNION", 0), ("UNION", 1), ("UNION ALL", 1)]);
        self.ctes.push(("reached".into(), families));
        format!(
            "WITH RECURSIVE reached (c0, c1) AS (SELECT DISTINCT ({start})::bigint, 0 {source} {operator} \
             SELECT edge.b::bigint, reached.c1 + {increment} FROM reached JOIN {} edge ON edge.a = reached.c0 \
             WHERE reached.c1 < 2{filter}) ",
            table.name
        )
    }

    /// Orders by every column, so that a limit selects definite rows.
    fn generate_ordering(&mut self, column_count: usize) -> String {
        let first = self.choices.draw_index(column_count);
        let keys = (0..column_count)
            .map(|index| format!("{}{}", 1 + (first + index) % column_count, self.draw_direction()))
            .join(", ");
        let limit = self.generate_optional(70, |generator| {
            format!(" LIMIT {}", generator.choices.draw_item(&[1, 2, 3, 10]))
        });
        let offset = self.generate_optional(20, |generator| {
            format!(" OFFSET {}", generator.choices.draw_index(4))
        });
        format!(" ORDER BY {keys}{limit}{offset}")
    }

    pub fn generate_limited_query(
        &mut self,
        outer_columns: &[Column],
        families: &[Family],
    ) -> String {
        self.generate_query(outer_columns, families)
            + &self.generate_optional(25, |generator| generator.generate_ordering(families.len()))
    }

    /// Returns a query without `ORDER BY` whose columns have `families`.
    pub fn generate_query(&mut self, outer_columns: &[Column], families: &[Family]) -> String {
        self.generate_part(|generator| match generator.choices.draw_index(20) {
            18.. if generator.reserve_subquery() => {
                let operator =
                    generator.choices.draw_item(&["UNION", "UNION", "INTERSECT", "EXCEPT"]);
                let quantifier = generator.choices.draw_item(&["", " ALL"]);
                let [left, right] =
                    [(); 2].map(|()| generator.generate_query(outer_columns, families));
                format!("{left} {operator}{quantifier} {right}")
            }
            11.. => generator.generate_grouped_select(outer_columns, families, false),
            _ => generator.generate_plain_select(outer_columns, families),
        })
    }

    fn generate_plain_select(&mut self, outer_columns: &[Column], families: &[Family]) -> String {
        let (source, scope) = self.generate_source(outer_columns);
        let mut is_first_window = true;
        let distinct = self.generate_optional(15, |_| "DISTINCT ".into());
        let mut items = families.iter().map(|&family| {
            self.generate_part(|generator| {
                if generator.choices.draw_boolean(8) {
                    generator.generate_window_function(
                        &scope,
                        family,
                        std::mem::take(&mut is_first_window),
                    )
                } else {
                    generator.generate_expression(&scope, family, 2)
                }
            })
        });
        format!("SELECT {distinct}{} {source}", items.join(", "))
    }

    pub fn generate_ungrouped_select(
        &mut self,
        outer_columns: &[Column],
        family: Family,
    ) -> String {
        let (source, scope) = self.generate_source(outer_columns);
        format!("SELECT {} {source}", self.generate_aggregate(&scope, Some(family)))
    }

    /// If `is_final`, adds a last column that is only fit for output.
    fn generate_grouped_select(
        &mut self,
        outer_columns: &[Column],
        families: &[Family],
        is_final: bool,
    ) -> String {
        let (source, scope) = self.generate_source(outer_columns);
        let keys = [70, 30].into_iter().filter_map(|percent| {
            self.generate_part(|generator| generator.generate_group_key(&scope, percent))
        });
        let groups = Scope {
            columns: keys.collect(),
            outer_columns: outer_columns.into(),
            ..Scope::default()
        };
        let mut items = families
            .iter()
            .map(|&family| self.generate_grouped_item(&scope, &groups, family))
            .collect_vec();
        if is_final {
            items.push(self.generate_aggregate(&scope, None));
        }
        let mut sql = format!("SELECT {} {source}", items.join(", "));
        if let [first, ..] = &groups.columns[..] {
            let keys = groups.columns.iter().map(|key| &key.sql).join(", ");
            sql += &match self.generate_part(|generator| generator.choices.draw_index(24)) {
                21 => format!(" GROUP BY ROLLUP ({keys})"),
                22 => format!(" GROUP BY CUBE ({keys})"),
                23 => format!(" GROUP BY GROUPING SETS (({keys}), ({}), ())", first.sql),
                _ => format!(" GROUP BY {keys}"),
            };
        }
        sql + &self.generate_optional(20, |generator| {
            format!(" HAVING {}", generator.generate_grouped_item(&scope, &groups, Family::Boolean))
        })
    }

    fn generate_group_key(&mut self, scope: &Scope, percent: usize) -> Option<Column> {
        let Column { sql, family } =
            self.choices.draw_boolean(percent).then(|| self.choices.draw_item(&scope.columns))?;
        let sql = match family {
            _ if Family::DISTINGUISHABLE.contains(&family) => {
                return Some(Column { sql: format!("({sql}::text)"), family: Family::Text });
            }
            _ if !self.choices.draw_boolean(20) => sql,
            Family::Integer => format!("mod({sql}, 3)"),
            Family::Text => format!("upper({sql})"),
            Family::Timestamp => format!("date_trunc('day', {sql})"),
            _ => format!("coalesce({sql}, {})", family.format_literal(1)),
        };
        Some(Column { sql, family })
    }

    fn generate_grouped_item(&mut self, rows: &Scope, groups: &Scope, family: Family) -> String {
        let has_key = groups.columns.iter().any(|key| key.family == family);
        match self.generate_part(|generator| generator.choices.draw_index(20)) {
            19 if family == Family::Integer && !groups.columns.is_empty() => {
                format!("GROUPING({})", groups.columns[0].sql)
            }
            17.. if !groups.columns.is_empty() => self.generate_expression(groups, family, 2),
            10.. if has_key => self.generate_expression(groups, family, 0),
            _ => self.generate_aggregate(rows, Some(family)),
        }
    }
}
