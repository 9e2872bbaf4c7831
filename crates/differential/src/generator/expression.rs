//! Generates scalar, aggregate, window and subquery expressions.

use itertools::Itertools;

use super::query::{Column, QueryGenerator, Scope};
use super::schema::Family;
use super::templates::*;

const COMPARISONS: [&str; 7] = ["=", "=", "<>", "<", "<=", ">", ">="];

impl QueryGenerator<'_> {
    pub fn draw_column(&mut self, columns: &[Column], family: Family) -> Option<String> {
        let candidates = columns.iter().filter(|column| column.family == family).collect_vec();
        (!candidates.is_empty()).then(|| self.choices.draw_item(&candidates).sql.clone())
    }

    pub fn draw_comparison(&mut self) -> &'static str {
        self.choices.draw_item(&COMPARISONS)
    }

    pub fn draw_direction(&mut self) -> &'static str {
        self.choices.draw_item(&["", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn generate_constant(&mut self, family: Family) -> String {
        if self.choices.draw_boolean(3) {
            return format!("NULL::{}", family.list_types()[0]);
        }
        family.format_literal(self.choices.draw_skewed_index(14))
    }

    pub fn generate_expression(&mut self, scope: &Scope, family: Family, depth: usize) -> String {
        self.generate_part(|generator| {
            let choices = &mut generator.choices;
            let compound_percent = if family == Family::Boolean { 90 } else { 30 };
            let has_column = scope.columns.iter().any(|column| column.family == family);
            if depth == 0 || !choices.draw_boolean(if has_column { compound_percent } else { 95 }) {
                let columns =
                    if choices.draw_boolean(8) { &scope.outer_columns } else { &scope.columns };
                return generator
                    .draw_column(columns, family)
                    .unwrap_or_else(|| generator.generate_constant(family));
            }
            let allows_subquery = !Family::DISTINGUISHABLE.contains(&family);
            if allows_subquery && choices.draw_boolean(10) && generator.reserve_subquery() {
                return generator.generate_subquery(scope, family);
            }
            let templates = if generator.choices.draw_boolean(15) {
                CONDITIONALS
            } else {
                list_scalar_templates(family)
            };
            generator.expand_template(templates, scope, family, depth - 1)
        })
    }

    pub fn expand_template(
        &mut self,
        templates: &[&str],
        scope: &Scope,
        result: Family,
        depth: usize,
    ) -> String {
        let mut pieces = self.choices.draw_item(templates).split('$');
        let shared = self.draw_family(scope);
        let mut sql = pieces.next().unwrap_or_default().to_string();
        let mut first_operand = None;
        for piece in pieces {
            let (placeholder, rest) = piece.split_at(1);
            let mut generate = |family| self.generate_expression(scope, family, depth);
            let operand = match placeholder {
                "i" => generate(Family::Integer),
                "t" => generate(Family::Text),
                "n" => generate(Family::Numeric),
                "f" => generate(Family::Float),
                "d" => generate(Family::Date),
                "s" => generate(Family::Timestamp),
                "a" => generate(Family::Array),
                "v" => generate(Family::Interval),
                "m" => generate(Family::MixedScale),
                "z" => generate(Family::SignedZero),
                "r" => generate(result),
                "x" => generate(shared),
                "b" => self.generate_expression(scope, Family::Boolean, depth.max(1)),
                "c" => self.generate_constant(shared),
                "o" => self.draw_comparison().into(),
                _ => first_operand.clone().expect("$1 follows an operand"),
            };
            sql = sql + &operand + rest;
            first_operand.get_or_insert(operand);
        }
        sql
    }

    /// Prefers the families that `scope` has columns of.
    pub fn draw_family(&mut self, scope: &Scope) -> Family {
        if scope.columns.is_empty() || self.choices.draw_boolean(10) {
            return Family::draw(self.choices);
        }
        self.choices.draw_item(&scope.columns).family
    }

    /// With no `family`, the result is only fit for output.
    pub fn generate_aggregate(&mut self, scope: &Scope, family: Option<Family>) -> String {
        // An aggregate of only outer columns would belong to the enclosing query.
        let scope = Scope { outer_columns: Vec::new(), ..scope.clone() };
        self.generate_part(|generator| {
            let templates = match family {
                None => FINAL_AGGREGATES,
                Some(family) if generator.choices.draw_boolean(20) => {
                    list_holistic_templates(family)
                }
                Some(family) => list_aggregate_templates(family),
            };
            let mut call =
                generator.expand_template(templates, &scope, family.unwrap_or(Family::Integer), 1);
            if call == "count(*)@" && generator.choices.draw_boolean(30) {
                let column = generator.choices.draw_item(&scope.unique_key);
                call = format!("count({}.*)@", column.split('.').next().unwrap_or_default());
            }
            let filter = generator.generate_optional(12, |generator| {
                format!(
                    " FILTER (WHERE {})",
                    generator.generate_expression(&scope, Family::Boolean, 1)
                )
            });
            call.replace('@', &filter)
        })
    }

    /// Two functions that each number duplicate rows could pair their results in several ways, so
    /// only one in a select list `allows_total_order`.
    pub fn generate_window_function(
        &mut self,
        scope: &Scope,
        family: Family,
        allows_total_order: bool,
    ) -> String {
        let partition = self.generate_optional(70, |generator| {
            format!("PARTITION BY {} ", generator.choices.draw_item(&scope.columns).sql)
        });
        let key = self.draw_column(&scope.columns, Family::Integer).unwrap_or("1 + 1".into());
        let mut order = format!("ORDER BY {key}{}", self.draw_direction());
        let is_total_order = allows_total_order && self.choices.draw_boolean(50);
        if is_total_order {
            order = format!("{order}, {}", scope.unique_key.join(", "));
        }
        let templates = match (self.choices.draw_index(3), family, is_total_order) {
            (1, Family::Integer, false) => &["rank()@", "dense_rank()@"],
            (1, Family::Integer, true) => &["row_number()@", "ntile(3)@"],
            (2, _, true) => POSITIONAL_FUNCTIONS,
            _ => list_aggregate_templates(family),
        };
        if !is_total_order && self.choices.draw_boolean(30) {
            return self
                .expand_template(templates, scope, family, 1)
                .replace('@', &format!(" OVER ({partition})"));
        }
        let frame = self.choices.draw_item(if is_total_order { ROW_FRAMES } else { PEER_FRAMES });
        self.expand_template(templates, scope, family, 1)
            .replace('@', &format!(" OVER ({partition}{order}{frame})"))
    }

    pub fn generate_subquery(&mut self, scope: &Scope, family: Family) -> String {
        let outer_columns = self.draw_outer_columns(scope);
        let operand_family = self.draw_family(scope);
        let negation = self.choices.draw_item(&["", "NOT "]);
        let operand = self.generate_expression(scope, operand_family, 1);
        let form = self.choices.draw_index(if family == Family::Boolean { 10 } else { 3 });
        let mut generate_rows = |families: &[Family]| self.generate_query(&outer_columns, families);
        match form {
            0 | 1 => format!("({})", self.generate_ungrouped_select(&outer_columns, family)),
            2 => format!(
                "(({}) ORDER BY 1{} LIMIT 1)",
                generate_rows(&[family]),
                self.draw_direction()
            ),
            5 => format!(
                "((SELECT count(*) FROM ({}) counted) {})",
                generate_rows(&[Family::Integer]),
                self.choices.draw_item(&["> 0", "= 0", ">= 1", "< 1", "> 1"])
            ),
            3 | 4 => format!("({negation}EXISTS ({}))", generate_rows(&[Family::Integer])),
            6 | 7 => format!("({operand} {negation}IN ({}))", generate_rows(&[operand_family])),
            8 => {
                let rows = generate_rows(&[operand_family, Family::Integer]);
                format!(
                    "(({operand}, {}) {negation}IN ({rows}))",
                    self.generate_expression(scope, Family::Integer, 0)
                )
            }
            _ => {
                let rows = generate_rows(&[operand_family]);
                format!(
                    "({operand} {} {} ({rows}))",
                    self.draw_comparison(),
                    self.choices.draw_item(&["ANY", "ALL"])
                )
            }
        }
    }

    /// Returns the columns that a subquery of `scope` may reference.
    pub fn draw_outer_columns(&mut self, scope: &Scope) -> Vec<Column> {
        match self.choices.draw_index(5) {
            0 | 1 => Vec::new(),
            2 | 3 => scope.columns.clone(),
            _ => [&scope.columns[..], &scope.outer_columns].concat(),
        }
    }
}
