//! Keeps a grouping that the planner adds from merging equal values that a later expression
//! distinguishes, such as `'1 month'` and `'30 days'`.

use std::collections::BTreeSet;

use cutwise_algebra::build_representation_key;
use cutwise_expression::{ColumnId, Expr, Function};

use crate::planner::Planner;

/// Returns the columns that `expr` reads other than by comparing them.
pub fn find_distinguished_columns(expr: &Expr) -> BTreeSet<ColumnId> {
    use Function::{InList, IsNotDistinctFrom, IsNotNull, IsNull};
    let Some((function, arguments)) = expr.as_call() else { return expr.get_columns() };
    let only_compares = function.is_comparison()
        || matches!(function, InList | IsNotDistinctFrom | IsNotNull | IsNull);
    (arguments.iter())
        .filter(|argument| !only_compares || argument.as_column().is_none())
        .flat_map(find_distinguished_columns)
        .collect()
}

/// Extends the group `keys`, so that those that satisfy `is_distinguished` merge only if they
/// are identical.
pub fn append_representation_keys(
    planner: &Planner,
    mut keys: Vec<(ColumnId, Expr)>,
    is_distinguished: impl Fn(ColumnId) -> bool,
) -> Vec<(ColumnId, Expr)> {
    let representations: Vec<_> = (keys.iter())
        .filter(|(id, _)| is_distinguished(*id))
        .filter_map(|(_, key)| build_representation_key(key))
        .map(|key| (planner.allocate_field(key.get_type().clone()).id, key))
        .collect();
    keys.extend(representations);
    keys
}
