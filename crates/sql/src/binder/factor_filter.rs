//! Finds the factors that a view of a model may change, so that a query need not scan the others.

use cutwise_algebra::FactorFilter;
use cutwise_expression::{ArrayFunction, ElementTest, Expr, Function};
use cutwise_types::Value;

/// The stored columns. In a valid row, neither they nor the elements of `variables` are NULL.
pub(super) struct ModelColumns<'a> {
    pub factor_id: &'a Expr,
    pub variables: &'a Expr,
    pub weight: &'a Expr,
}

impl ModelColumns<'_> {
    /// Selects at least the valid rows that `predicate` omits or whose weight differs from `weight`.
    pub fn select_changed_rows(&self, predicate: &Expr, weight: &Expr) -> FactorFilter {
        FactorFilter::Any(vec![
            self.select_rows(predicate, false, true),
            self.select_reweighted_rows(weight),
        ])
    }

    fn select_reweighted_rows(&self, weight: &Expr) -> FactorFilter {
        let select_branch = |branch: &[Expr]| match branch {
            [condition, result] => FactorFilter::All(vec![
                self.select_rows(condition, true, false),
                self.select_reweighted_rows(result),
            ]),
            _ => self.select_reweighted_rows(&branch[0]),
        };
        match weight.as_call() {
            _ if weight == self.weight => FactorFilter::Any(Vec::new()),
            Some((Function::Case, arguments)) => {
                FactorFilter::Any(arguments.chunks(2).map(select_branch).collect())
            }
            _ => FactorFilter::TRUE,
        }
    }

    /// Selects at least the valid rows for which `condition` is `outcome`, or NULL if `accepts_null`.
    fn select_rows(&self, condition: &Expr, outcome: bool, accepts_null: bool) -> FactorFilter {
        let Some((function, arguments)) = condition.as_call() else {
            let is_never = condition.as_literal() == Some(&Value::Boolean(!outcome));
            return if is_never { FactorFilter::Any(Vec::new()) } else { FactorFilter::TRUE };
        };
        let select_each =
            || arguments.iter().map(|part| self.select_rows(part, outcome, accepts_null)).collect();
        match (function, arguments, outcome) {
            (Function::Not, [input], _) => self.select_rows(input, !outcome, accepts_null),
            (Function::Coalesce, [input, default], _) if *default == Expr::boolean(false) => {
                self.select_rows(input, outcome, !outcome)
            }
            (Function::And, _, true) | (Function::Or, _, false) => FactorFilter::All(select_each()),
            (Function::And, _, false) | (Function::Or, _, true) => FactorFilter::Any(select_each()),
            (Function::Equal, [left, right], true) | (Function::NotEqual, [left, right], false) => {
                let filters = [(left, right), (right, left)];
                FactorFilter::All(
                    filters
                        .map(|(left, right)| self.select_equal_rows(left, right, accepts_null))
                        .into(),
                )
            }
            (Function::InList, [input, list @ ..], true) => FactorFilter::Any(
                list.iter().map(|item| self.select_equal_rows(input, item, accepts_null)).collect(),
            ),
            (Function::Any(ElementTest::Equal), [name, array], true) if array == self.variables => {
                name.as_literal().map_or(FactorFilter::TRUE, select_variable)
            }
            (Function::Array(function), [array, names], true) if array == self.variables => {
                match (function, select_variables(names)) {
                    (ArrayFunction::Contains, Some(filters)) => FactorFilter::All(filters),
                    (ArrayFunction::Overlaps, Some(filters)) => FactorFilter::Any(filters),
                    _ => FactorFilter::TRUE,
                }
            }
            _ => FactorFilter::TRUE,
        }
    }

    fn select_equal_rows(&self, input: &Expr, constant: &Expr, accepts_null: bool) -> FactorFilter {
        match (input.as_call(), constant.as_literal()) {
            (_, Some(&Value::Integer(id))) if input == self.factor_id => FactorFilter::HasId(id),
            _ if input == self.variables => {
                select_variables(constant).map_or(FactorFilter::TRUE, FactorFilter::All)
            }
            (Some((Function::Array(ArrayFunction::Subscript), [array, _])), Some(name))
                if array == self.variables && !accepts_null =>
            {
                select_variable(name)
            }
            _ => FactorFilter::TRUE,
        }
    }
}

fn select_variable(name: &Value) -> FactorFilter {
    name.as_text().map_or(FactorFilter::TRUE, |name| FactorFilter::HasVariable(name.into()))
}

fn select_variables(names: &Expr) -> Option<Vec<FactorFilter>> {
    Some(names.as_literal()?.as_array()?.iter().map(select_variable).collect())
}
