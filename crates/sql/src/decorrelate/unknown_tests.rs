//! Finds whether a comparison with the rows of a subquery is NULL for some row, as `NOT IN` must,
//! without comparing all pairs.
//!
//! Such a pair has a NULL operand on one side, so each side's rows with a NULL are joined separately.

use cutwise_algebra::{Agreement, JoinKind, Plan, may_vary, rename_columns};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{DataType, Result};

use super::{domain, lower_join};
use crate::plan_factory::PlanFactory;
use crate::predicate::{ColumnSet, build_is_null, references_any, references_only};
use crate::properties::get_column_set;

/// A join condition that tests whether a Boolean combination of comparisons is NULL.
pub struct UnknownTest {
    condition: Expr,
    /// Whether an operand is NULL, over the left and over the right input.
    null_tests: [Vec<Expr>; 2],
}

impl UnknownTest {
    pub fn match_conditions(conditions: &[Expr], [left, right]: [&Plan; 2]) -> Option<Self> {
        let [condition] = conditions else { return None };
        let (Function::IsNull, [test]) = condition.as_call()? else { return None };
        let mut matched = Self { condition: condition.clone(), null_tests: Default::default() };
        let has_domain = references_any(test, &get_column_set(left));
        let is_match = has_domain && matched.add_operands(test, &get_column_set(right));
        (is_match && !may_vary(right, Agreement::from_readers([test]))).then_some(matched)
    }

    fn add_operands(&mut self, test: &Expr, right_columns: &ColumnSet) -> bool {
        match test.as_call() {
            Some((Function::And | Function::Or | Function::Not, terms)) => {
                terms.iter().all(|term| self.add_operands(term, right_columns))
            }
            Some((function, [left, right])) if function.is_comparison() => {
                self.null_tests[0].push(build_is_null(left.clone()));
                self.null_tests[1].push(build_is_null(right.clone()));
                !references_any(left, right_columns)
                    && references_only(right, right_columns)
                    && !test.can_fail()
            }
            _ => false,
        }
    }

    /// Appends to `left` the column `mark`: whether the condition holds for some row of `right`.
    pub fn lower_mark_join(
        self,
        factory: &mut PlanFactory,
        mark: ColumnId,
        [left, right]: [Plan; 2],
        filters: &[Expr],
    ) -> Result<Plan> {
        let is_row_comparison = self.null_tests[0].len() > 1;
        let [has_left_null, has_right_null] = self.null_tests.map(Expr::join_disjuncts);
        let marks = [(); 2].map(|()| factory.columns.allocate_field(DataType::Boolean));
        let [left_kind, right_kind] = marks.each_ref().map(|mark| JoinKind::Mark(mark.id));
        let copy = factory.copy_plan(&right)?;
        let mut right_conditions = vec![has_right_null];
        let left = if is_row_comparison {
            let mut condition = self.condition.clone();
            let new_ids = right.get_column_ids().into_iter().zip(copy.get_column_ids());
            rename_columns(&mut condition, &new_ids.collect());
            right_conditions.push(self.condition);
            // The first conjunct reduces the domain to the values with a NULL.
            let copy = copy.filter(Expr::join_conjuncts([has_left_null.clone(), condition]));
            domain::join_rows(factory, left_kind, left, copy, Vec::new(), filters)?
        } else {
            lower_join(factory, left_kind, left, copy, Vec::new(), filters)?
        };
        let rows = lower_join(factory, right_kind, left, right, right_conditions, filters)?;
        let [left_mark, right_mark] = marks.map(Expr::Column);
        let is_unknown =
            Expr::join_disjuncts([Expr::join_conjuncts([has_left_null, left_mark]), right_mark]);
        Ok(rows.append_columns(vec![(mark, is_unknown)]))
    }
}
