//! The conjuncts of a join condition that a search of sorted rows can evaluate.

use cutwise_expression::{ColumnId, Expr, Function};

use crate::{AggregateCall, AggregateFunction};

/// An inequality between `value`, over one input of a join, and `bound`, over the other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RangeCondition<'a> {
    pub conjunct: &'a Expr,
    pub value: &'a Expr,
    pub bound: &'a Expr,
    pub is_upper_bound: bool,
    pub is_strict: bool,
    /// Whether the conjunct is `value IS NULL OR ...`, as for the end of an open period.
    pub accepts_null: bool,
    /// Whether it is `bound IS NULL OR ...`.
    pub accepts_null_bound: bool,
}

impl<'a> RangeCondition<'a> {
    /// Returns the conjuncts of `predicate` that bound an expression of the `is_value_column` columns.
    pub fn list_conditions(
        predicate: &'a Expr,
        is_value_column: &impl Fn(ColumnId) -> bool,
    ) -> Vec<Self> {
        match predicate.as_call() {
            Some((Function::And, conjuncts)) => conjuncts
                .iter()
                .flat_map(|conjunct| Self::list_conditions(conjunct, is_value_column))
                .collect(),
            _ => Vec::from_iter(Self::match_conjunct(predicate, is_value_column)),
        }
    }

    pub fn match_conjunct(
        conjunct: &'a Expr,
        is_value_column: &impl Fn(ColumnId) -> bool,
    ) -> Option<Self> {
        use Function::{Greater, GreaterOrEqual, IsNull, Less, LessOrEqual, Or};
        let (function, [first, second]) = conjunct.as_call()? else { return None };
        [(first, second, false), (second, first, true)].into_iter().find_map(|(first, second, is_swapped)| {
            if function == Or {
                let (IsNull, [tested]) = first.as_call()? else { return None };
                let condition = Self::match_conjunct(second, is_value_column)?;
                let [accepts_null, accepts_null_bound] = [condition.value, condition.bound].map(|operand| {
 operand == tested || matches!(operand.as_call(), Some((Function::Cast, [source])) if source == tested)
});
return (condition.rejects_nulls() && (accepts_null || accepts_null_bound)).then_some(Self { conjunct, accepts_null, accepts_null_bound, ..condition });
}
let is_range = matches!(function, Less | LessOrEqual | Greater | GreaterOrEqual)
                && !first.is_constant()
                && !second.is_constant()
                && first.references_only(is_value_column)
                && second.references_only(&|id| !is_value_column(id));
            is_range.then_some(Self {
                conjunct,
                value: first,
                bound: second,
                is_upper_bound: matches!(function, Less | LessOrEqual) != is_swapped,
                is_strict: matches!(function, Less | Greater),
                accepts_null: false, accepts_null_bound: false,
            })
        })
    }

    /// Returns the aggregate of `value` that is within the bound exactly if some value is.
    pub fn find_extremum(&self) -> Option<AggregateCall> {
        let data_type = self.value.get_type();
        let is_ordered = data_type.is_number() || data_type.is_datetime() || data_type.is_text();
        let function =
            if self.is_upper_bound { AggregateFunction::Min } else { AggregateFunction::Max };
        (is_ordered && self.rejects_nulls() && !self.value.can_fail())
            .then(|| AggregateCall::new(function, vec![self.value.clone()], data_type.clone()))
    }

    pub fn rejects_nulls(&self) -> bool {
        !self.accepts_null && !self.accepts_null_bound
    }

    /// Returns a predicate that `value` is NULL or violates the bound. `bound` must not be NULL.
    pub fn build_violation(&self, value: Expr) -> Expr {
        let comparison = match (self.is_upper_bound, self.is_strict) {
            (true, true) => Function::GreaterOrEqual,
            (true, false) => Function::Greater,
            (false, true) => Function::LessOrEqual,
            (false, false) => Function::Less,
        };
        Expr::join_disjuncts([
            Expr::predicate(Function::IsNull, vec![value.clone()]),
            Expr::predicate(comparison, vec![value, self.bound.clone()]),
        ])
    }
}
