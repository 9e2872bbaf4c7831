//! Window functions.

use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::DataType;
use serde::{Deserialize, Serialize};

use crate::{AggregateCall, Plan, SortKey};

/// Outputs the input columns, then `calls`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub input: Plan,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    /// Orders the rows that tie on `order_by`. They remain peers.
    pub tie_breakers: Vec<SortKey>,
    pub calls: Vec<(ColumnId, WindowCall)>,
}

impl Window {
    /// Whether a result depends on the order of the rows that tie on `order_by`.
    pub fn observes_peer_order(&self) -> bool {
        use WindowFunction::{Aggregate, CumeDist, DenseRank, PercentRank, Rank};
        self.calls.iter().any(|(_, call)| match &call.function {
            Rank | DenseRank | PercentRank | CumeDist => false,
            Aggregate(aggregate) => {
                call.frame.unit == FrameUnit::Rows || aggregate.function.is_order_sensitive()
            }
            _ => true,
        })
    }

    /// Returns `None` unless each call is a mergeable aggregate of its whole partition.
    pub fn list_partition_aggregates(&self) -> Option<Vec<(ColumnId, AggregateCall)>> {
        let calls = self.calls.iter().map(|(id, call)| {
            let WindowFunction::Aggregate(aggregate) = &call.function else { return None };
            let has_one_peer_group = self.order_by.is_empty() && call.frame.unit != FrameUnit::Rows;
            let is_whole = [&call.frame.start, &call.frame.end].into_iter().all(|bound| {
                *bound == FrameBound::Unbounded
                    || *bound == FrameBound::CurrentRow && has_one_peer_group
            });
            (is_whole && aggregate.is_mergeable()).then(|| (*id, (**aggregate).clone()))
        });
        calls.collect()
    }

    /// Returns a number that the rank of each row that satisfies `predicate` does not exceed, and
    /// the index of the call that computes the rank. Returns `None` unless all calls are ranks, which
    /// depend on earlier rows only, so that rows beyond the limit can be dropped from the input.
    pub fn find_rank_limit(&self, predicate: &Expr) -> Option<(i64, usize)> {
        use WindowFunction::{DenseRank, Rank, RowNumber};
        let (comparison, rank, limit) = match predicate.as_call()? {
            (Function::And, conjuncts) => {
                return conjuncts.iter().find_map(|conjunct| self.find_rank_limit(conjunct));
            }
            (function, [limit @ Expr::Literal { .. }, rank]) => {
                (function.commute_comparison()?, rank, limit)
            }
            (function, [rank, limit]) => (function, rank, limit),
            _ => return None,
        };
        let is_limit =
            matches!(comparison, Function::Equal | Function::Less | Function::LessOrEqual)
                && self.tie_breakers.is_empty()
                && self
                    .calls
                    .iter()
                    .all(|(_, call)| matches!(call.function, RowNumber | Rank | DenseRank));
        let call_index = self.calls.iter().position(|(id, _)| rank.as_column() == Some(*id))?;
        is_limit.then_some((limit.as_literal()?.as_integer()?, call_index))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    /// Empty for `WindowFunction::Aggregate`, whose call has the arguments.
    pub arguments: Vec<Expr>,
    pub frame: WindowFrame,
    pub data_type: DataType,
}

impl WindowCall {
    /// A call of `row_number`, `rank` or `dense_rank`.
    pub fn rank_rows(function: WindowFunction) -> Self {
        let frame = WindowFrame {
            unit: FrameUnit::Range,
            start: FrameBound::Unbounded,
            end: FrameBound::CurrentRow,
        };
        Self { function, arguments: Vec::new(), frame, data_type: DataType::BigInt }
    }

    /// Whether the result depends on which rows tie on the window's `order_by`.
    pub fn reads_peers(&self) -> bool {
        use WindowFunction::*;
        let counts_peers =
            |bound| matches!(bound, &FrameBound::CurrentRow | &FrameBound::Offset(_));
        match self.function {
            RowNumber | Ntile | Lag | Lead => false,
            Rank | DenseRank | PercentRank | CumeDist => true,
            FirstValue | LastValue | NthValue | Aggregate(_) => {
                self.frame.unit != FrameUnit::Rows
                    && (counts_peers(&self.frame.start) || counts_peers(&self.frame.end))
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    /// The arguments are the value, the offset and the default, as for `Lead`.
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Box<AggregateCall>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowFrame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    Unbounded,
    CurrentRow,
    /// For `Rows` and `Groups`: negative for `PRECEDING`.
    Offset(i64),
    /// For `Range`: the sort key's value at the bound, computed from the current row.
    KeyValue(Expr),
}
