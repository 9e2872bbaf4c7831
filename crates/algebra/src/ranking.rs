//! Consumers that read only the first rows of each partition. Above a join on an inequality, they
//! make it an as-of join, which needs only each row's nearest matches.

use cutwise_expression::{ColumnId, Expr};

use crate::{
    Aggregate, AggregateFunction, Join, JoinKind, RangeCondition, SortKey, Window, WindowFunction,
};

/// The consumer ignores each row that `row_count` rows of its partition precede in `key`.
#[derive(Clone, Debug)]
pub struct Ranking {
    pub partition_by: Vec<Expr>,
    pub key: SortKey,
    pub row_count: u64,
}

impl Ranking {
    /// `predicate` filters the output of `window`.
    pub fn from_window(window: &Window, predicate: &Expr) -> Option<Self> {
        let (limit, call_index) = window.find_rank_limit(predicate)?;
        let counts_rows =
            limit <= 1 || window.calls[call_index].1.function != WindowFunction::DenseRank;
        let key = window.order_by.first().filter(|_| counts_rows)?.clone();
        Some(Self {
            partition_by: window.partition_by.clone(),
            key,
            row_count: limit.max(1) as u64,
        })
    }

    /// Returns `None` unless `aggregate` computes only one minimum or maximum.
    pub fn from_aggregate(aggregate: &Aggregate) -> Option<Self> {
        let [(_, call)] = &aggregate.calls[..] else { return None };
        (call.function.is_idempotent() && call.filter.is_none()).then(|| Self {
            partition_by: aggregate.group_by.iter().map(|(_, key)| key.clone()).collect(),
            key: SortKey {
                expr: call.arguments[0].clone(),
                is_descending: call.function == AggregateFunction::Max,
                nulls_first: false,
            },
            row_count: 1,
        })
    }

    /// Returns the same ranking over the input of a projection of `columns`.
    pub fn inline_projection(&self, columns: &[(ColumnId, Expr)]) -> Self {
        let find_definition = |id| Some(columns.iter().find(|column| column.0 == id)?.1.clone());
        let inline = |expr: &Expr| expr.clone().substitute_columns(&find_definition);
        Self {
            partition_by: self.partition_by.iter().map(inline).collect(),
            key: SortKey { expr: inline(&self.key.expr), ..self.key.clone() },
            row_count: self.row_count,
        }
    }

    /// Returns whether `key` is over the right input of `join`. Returns `None` unless all matches of a
    /// row of the other input are in one partition, and the residual bounds them on the side of the
    /// first ones.
    pub fn find_ranked_side(&self, join: &Join, right_columns: &[ColumnId]) -> Option<bool> {
        let is_right = self.key.expr.references_only(&|id| right_columns.contains(&id));
        let is_ranked_column = |id: ColumnId| right_columns.contains(&id) == is_right;
        let is_constant_for_matches = |expr: &Expr| {
            expr.references_only(&|id| !is_ranked_column(id))
                || join
                    .keys
                    .iter()
                    .any(|key| *expr == *if is_right { &key.right } else { &key.left })
        };
        let conditions =
            RangeCondition::list_conditions(join.residual.as_ref()?, &is_ranked_column);
        let is_valid = (join.kind == JoinKind::Inner || join.kind == JoinKind::Left && is_right)
            && !self.key.expr.is_constant()
            && self.key.expr.references_only(&is_ranked_column)
            && self.partition_by.iter().all(is_constant_for_matches)
            && conditions.iter().any(|condition| self.may_start_at(condition));
        is_valid.then_some(is_right)
    }

    /// Whether `condition`, if its value is `key`, excludes the rows before the first match.
    pub fn may_start_at(&self, condition: &RangeCondition<'_>) -> bool {
        condition.rejects_nulls()
            && condition.is_upper_bound == self.key.is_descending
            && condition.value.get_type() == self.key.expr.get_type()
    }
}
