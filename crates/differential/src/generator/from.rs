//! Generates `FROM` and `WHERE` clauses.

use itertools::Itertools;

use super::query::{Column, QueryGenerator, Scope};
use super::schema::{Family, Table};

pub fn build_table_scope(table: &Table, alias: &str) -> Scope {
    let columns = table.columns.iter().map(|column| (column.name.as_str(), column.family));
    let columns = columns
        .chain([("id", Family::Integer)])
        .map(|(name, family)| Column { sql: format!("{alias}.{name}"), family });
    Scope {
        columns: columns.collect(),
        unique_key: vec![format!("{alias}.id")],
        home_columns: vec![format!("{alias}.{}", table.get_home_column())],
        ..Scope::default()
    }
}

/// Names the columns `c0`, `c1` and so on.
pub fn build_derived_scope(families: &[Family], alias: &str) -> Scope {
    let columns = families
        .iter()
        .enumerate()
        .map(|(index, &family)| Column { sql: format!("{alias}.c{index}"), family });
    let columns = columns.collect_vec();
    Scope {
        unique_key: columns.iter().map(|column| column.sql.clone()).collect(),
        columns,
        ..Scope::default()
    }
}

impl QueryGenerator<'_> {
    /// Returns `FROM ... WHERE ...` and its scope.
    pub fn generate_source(&mut self, outer_columns: &[Column]) -> (String, Scope) {
        let mut scope = Scope { outer_columns: outer_columns.into(), ..Scope::default() };
        let mut conditions = Vec::new();
        let (first, first_scope) =
            self.generate_part(|generator| generator.generate_relation(&scope, false));
        let mut sql = format!("FROM {first}");
        scope.append(first_scope);
        for percent in [55, 30, 15] {
            sql += &self.generate_optional(percent, |generator| {
                generator.generate_join(&mut scope, &mut conditions)
            });
        }
        if !outer_columns.is_empty() {
            conditions.push(self.generate_optional(85, |generator| {
                generator.generate_link(&scope.columns, outer_columns)
            }));
        }
        conditions.push(self.generate_optional(45, |generator| {
            generator.generate_expression(&scope, Family::Boolean, 2)
        }));
        conditions.push(self.generate_optional(18, |generator| {
            if generator.reserve_subquery() {
                generator.generate_subquery(&scope, Family::Boolean)
            } else {
                String::new()
            }
        }));
        if !scope.home_columns.is_empty() {
            conditions.push(
                self.generate_optional(8, |generator| generator.generate_home_filter(&mut scope)),
            );
        }
        conditions.retain(|condition| !condition.is_empty());
        if !conditions.is_empty() {
            sql += &format!(" WHERE {}", conditions.join(" AND "));
        }
        (sql, scope)
    }

    /// Also makes `cutwise_node` available to other clauses.
    fn generate_home_filter(&mut self, scope: &mut Scope) -> String {
        let column = self.choices.draw_item(&scope.home_columns);
        scope.columns.push(Column { sql: column.clone(), family: Family::Text });
        let equality = format!("= {}", self.choices.draw_item(&scope.home_columns));
        format!(
            "{column} {}",
            self.choices.draw_item(&["<> 's001'", "IN ('s000', 's002')", "> 's000'", &equality])
        )
    }

    fn generate_relation(&mut self, preceding: &Scope, allows_lateral: bool) -> (String, Scope) {
        let alias = self.allocate_alias();
        let form = self.choices.draw_index(20);
        let (sql, families) = match form {
            10..16 if !self.ctes.is_empty() => self.choices.draw_item(&self.ctes),
            16..19 if self.reserve_subquery() => {
                let is_lateral = allows_lateral && form == 18;
                let outer_columns =
                    if is_lateral { &preceding.columns } else { &preceding.outer_columns };
                let families = self.draw_families();
                let keyword = if is_lateral { "LATERAL " } else { "" };
                (
                    format!("{keyword}({})", self.generate_limited_query(outer_columns, &families)),
                    families,
                )
            }
            9 if self.choices.draw_boolean(40) => (
                "generate_series(TIMESTAMP '2024-01-01', '2024-03-01', '9 days')".into(),
                vec![Family::Timestamp],
            ),
            19 if allows_lateral => {
                let array = self.generate_expression(preceding, Family::Array, 1);
                let functions = [
                    format!("unnest({array})"),
                    "generate_series(0, 4)".into(),
                    "(VALUES (1), (NULL), (1), (3))".into(),
                ];
                (self.choices.draw_item(&functions), vec![Family::Integer])
            }
            _ => {
                let table = &self.tables[self.choices.draw_index(self.tables.len())];
                return (format!("{} {alias}", table.name), build_table_scope(table, &alias));
            }
        };
        let names = (0..families.len()).map(|index| format!("c{index}")).join(", ");
        (format!("{sql} {alias} ({names})"), build_derived_scope(&families, &alias))
    }

    /// Adds a relation to `scope`. The condition of a cross join goes to `conditions`.
    fn generate_join(&mut self, scope: &mut Scope, conditions: &mut Vec<String>) -> String {
        if !self.reserve_join() {
            return String::new();
        }
        let kind = self.choices.draw_item(&[
            "", "", "", "", "", "CROSS ", "CROSS ", "LEFT ", "LEFT ", "RIGHT ", "FULL ",
        ]);
        let (relation, right) = self.generate_part(|generator| {
            generator.generate_relation(scope, !matches!(kind, "RIGHT " | "FULL "))
        });
        let mut condition = match kind {
            // PostgreSQL needs an equality for a full join.
            "FULL " => self.generate_equality(&scope.columns, &right.columns),
            _ => self.generate_link(&scope.columns, &right.columns),
        };
        condition += &self.generate_optional(15, |generator| {
            format!(" AND {}", generator.generate_link(&scope.columns, &right.columns))
        });
        scope.append(right);
        condition += &self.generate_optional(15, |generator| {
            format!(" AND {}", generator.generate_expression(scope, Family::Boolean, 1))
        });
        if kind == "CROSS " {
            conditions.push(condition);
            return format!(" CROSS JOIN {relation}");
        }
        format!(" {kind}JOIN {relation} ON {condition}")
    }

    /// Returns comparable columns of the two sides, if they have any.
    fn draw_column_pair(&mut self, left: &[Column], right: &[Column]) -> Option<(Column, Column)> {
        let is_number = |column: &Column| {
            matches!(column.family, Family::Integer | Family::Numeric | Family::Float)
        };
        let mixes_types = self.choices.draw_boolean(10);
        let pairs = left.iter().cartesian_product(right);
        let pairs = pairs.filter(|(left, right)| {
            left.family == right.family || mixes_types && is_number(left) && is_number(right)
        });
        let pairs = pairs.collect_vec();
        let (left, right) = (!pairs.is_empty()).then(|| self.choices.draw_item(&pairs))?;
        Some((left.clone(), right.clone()))
    }

    pub fn generate_equality(&mut self, left: &[Column], right: &[Column]) -> String {
        self.draw_column_pair(left, right)
            .map_or("true".into(), |(left, right)| format!("{} = {}", left.sql, right.sql))
    }

    fn draw_band_width(&mut self, family: Family) -> Option<&'static str> {
        let widths = match family {
            Family::Integer => ["1", "3", "9"],
            Family::Date => ["3", "9", "INTERVAL '9 days'"],
            Family::Timestamp => {
                ["INTERVAL '227 hours'", "INTERVAL '9 days'", "INTERVAL '1 month'"]
            }
            _ => return None,
        };
        Some(self.choices.draw_item(&widths))
    }

    /// Returns a join or correlation condition, which is usually an equality.
    pub fn generate_link(&mut self, left_columns: &[Column], right_columns: &[Column]) -> String {
        let Some((left, right)) = self.draw_column_pair(left_columns, right_columns) else {
            return "true".into();
        };
        let (family, left, right) = (left.family, left.sql, right.sql);
        let mut distinguishable = right_columns.iter().chain(left_columns).collect_vec();
        distinguishable.retain(|column| Family::DISTINGUISHABLE.contains(&column.family));
        match self.choices.draw_index(20) {
            3..6 if family == Family::Timestamp => {
                let [first, second] = [(); 2].map(|()| self.draw_comparison());
                let band = self.choices.draw_item(&[
                    format!("abs(extract(epoch FROM {left} - {right})) {first} 817200"),
                    format!("date_part('epoch', {left} - {right}) / 3600 {first} -227"),
                    format!("{left} {first} {right} + INTERVAL '9 days'"),
                ]);
                let day = Family::Date.format_literal(self.choices.draw_index(8));
                let period = self
                    .choices
                    .draw_item(&[format!("{right}::date"), format!("date_trunc('week', {left})")]);
                format!("{band} AND {period} {second} {day}")
            }
            6..12 if family == Family::Timestamp => {
                let (time, start) = self.choices.draw_item(&[(&left, &right), (&right, &left)]);
                let (lower, upper) =
                    self.choices.draw_item(&[(">=", "<"), (">", "<"), (">=", "<=")]);
                let width = self.draw_band_width(family).unwrap_or_default();
                format!("{time} {lower} {start} AND {time} {upper} {start} + {width}")
            }
            12 if let Some(width) = self.draw_band_width(family) => {
                (match self.choices.draw_index(3) {
                    0 => format!("{left} BETWEEN {right} AND {right} + {width}"),
                    1 => format!("{left} - {width} {} {right}", self.draw_comparison()),
                    _ => format!("{left} - {right} {} {width}", self.draw_comparison()),
                }) + &format!(
                    " AND {} {} {}",
                    self.choices.draw_item(&[&left, &right]),
                    self.draw_comparison(),
                    family.format_literal(self.choices.draw_index(8))
                )
            }
            13 if let Some(other) = self.draw_column(right_columns, family) => {
                format!("{left} IN ({right}, {other})")
            }
            14 | 15 if family == Family::Integer && !distinguishable.is_empty() => {
                let column = &self.choices.draw_item(&distinguishable).sql;
                format!("{left} = {right} AND (length({column}::text) + {left}) % 3 > 0")
            }
            16 if family == Family::Integer => format!("{left} + 1 = {right}"),
            17 => format!("{left} IS NOT DISTINCT FROM {right}"),
            18 => format!("{left} {} {right}", self.draw_comparison()),
            19 => format!(
                "({left} = {right} OR {})",
                self.generate_equality(left_columns, right_columns)
            ),
            _ => format!("{left} = {right}"),
        }
    }
}
