//! Relational operators.

use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{NodeSet, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::{AggregateCall, Exchange, Lookup, Marginals, Window};

/// A tree of operators over bags of rows. The output columns of an operator have distinct ids.
///
/// No operator depends on the order of its input. The order of the result is that of a `Sort` or
/// `Values`, if only `Project`, `Filter`, `Unnest` and `Let` are above it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Plan {
    Scan(Scan),
    Values {
        fields: Vec<Field>,
        rows: Vec<Vec<Value>>,
    },
    Filter {
        input: Box<Plan>,
        predicate: Expr,
    },
    /// Outputs exactly `columns`. A column that is passed through keeps its id.
    Project {
        input: Box<Plan>,
        columns: Vec<(ColumnId, Expr)>,
    },
    Join(Box<Join>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    /// With no `keys`, applies `offset` and `limit` to the rows in any order.
    Sort {
        input: Box<Plan>,
        keys: Vec<SortKey>,
        offset: u64,
        limit: Option<u64>,
    },
    /// The columns of each input correspond to `fields` by position.
    UnionAll {
        inputs: Vec<Plan>,
        fields: Vec<Field>,
    },
    /// Outputs the input columns, one element of each array (NULL past a shorter array's end) and
    /// the element's one-based `BIGINT` position.
    Unnest {
        input: Box<Plan>,
        arrays: Vec<(ColumnId, Expr)>,
        ordinality: Option<ColumnId>,
    },
    /// Evaluates `value` once, for the `Reference`s in `body`.
    Let {
        id: RelationId,
        value: Box<Plan>,
        body: Box<Plan>,
    },
    /// The rows of an enclosing `Let`, or of the previous iteration of an enclosing `Recursive`,
    /// renamed to `fields` by position.
    Reference {
        id: RelationId,
        fields: Vec<Field>,
    },
    Recursive(Box<Recursive>),
    Marginals(Box<Marginals>),
    /// Only in distributed plans: `input` is active on `nodes` and has no rows elsewhere.
    At {
        nodes: NodeSet,
        input: Box<Plan>,
    },
    /// Only in distributed plans.
    Exchange(Box<Exchange>),
    /// Only in distributed plans.
    Lookup(Box<Lookup>),
    /// Only in distributed plans: one row, with the `BIGINT` index of the node that it is on.
    NodeIndex(ColumnId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub table: TableId,
    pub columns: Vec<(ScanColumn, Field)>,
    /// The homes whose fragments are read, after pruning. The scan has no rows elsewhere.
    pub homes: NodeSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ScanColumn {
    /// An index into the table's columns.
    Stored(usize),
    /// `cutwise_node`: the name of the fragment's home.
    HomeName,
    /// The `BIGINT` that identifies a row within its fragment.
    RowId,
}

/// Two rows match if all `keys` are equal and `residual` is true.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Plan,
    pub right: Plan,
    pub keys: Vec<JoinKey>,
    pub residual: Option<Expr>,
}

/// Unless stated otherwise, the output is the left columns followed by the right columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// As `Left`, but a second match of a left row is a cardinality violation.
    Single,
    /// The left rows that have a match; left columns only.
    Semi,
    /// The left rows that have no match; left columns only.
    Anti,
    /// Every left row, followed by a non-NULL Boolean that tells whether it has a match.
    Mark(ColumnId),
}

/// Both sides have the same [`Value`] variant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: Expr,
    pub right: Expr,
    pub nulls_equal: bool,
}

/// Outputs `group_by`, then `calls`. With no `group_by` it outputs exactly one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub input: Plan,
    pub group_by: Vec<(ColumnId, Expr)>,
    pub calls: Vec<(ColumnId, AggregateCall)>,
    /// Whether the consumer also accepts several rows for a group, each over a part of its rows.
    /// Then all `calls` are mergeable.
    pub is_optional: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub is_descending: bool,
    pub nulls_first: bool,
}

/// The union of `base` and of `step` applied to each iteration's new rows until there are none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recursive {
    pub id: RelationId,
    /// The columns of `base` and `step` correspond to these by position.
    pub fields: Vec<Field>,
    pub base: Plan,
    pub step: Plan,
    /// Whether a node discards rows that it has already output.
    pub is_distinct: bool,
}
