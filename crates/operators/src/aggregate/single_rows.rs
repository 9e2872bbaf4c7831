//! Tells an aggregate that its groups of one row are not needed, as in a search for duplicates.

use std::rc::Rc;
use std::sync::Arc;

use cutwise_algebra::{Aggregate, AggregateCall};
use cutwise_expression::{ColumnId, Expr, evaluate_predicate};
use cutwise_types::{Batch, Column, ColumnData, Value};

use crate::runtime_filter::{KeySelection, RuntimeFilter};

/// Returns a filter on a row count of `aggregate`, if `predicate` rejects each group of one row.
pub(crate) fn create_count_filter(
    aggregate: &Aggregate,
    predicate: &Expr,
) -> Option<RuntimeFilter> {
    let rejects_one = |id: ColumnId, conjunct: &Expr| {
        conjunct.references_only(&|other| other == id)
            && evaluate_predicate(conjunct, &[id], &Batch::new(vec![create_one()], 1))
                .is_ok_and(|rows| rows.is_empty())
    };
    let id = list_row_counts(aggregate).find(|&id| {
        predicate.clone().split_conjuncts().iter().any(|conjunct| rejects_one(id, conjunct))
    })?;
    let test_counts =
        |counts: &Arc<Column>| counts.iter().map(|count| count != Value::Integer(1)).collect();
    Some(RuntimeFilter::from_selection(id, KeySelection::Test(Rc::new(test_counts))))
}

/// Whether one of `filters` on the output of `aggregate` rejects each group of one row.
pub(crate) fn excludes_single_rows(aggregate: &Aggregate, filters: &[RuntimeFilter]) -> bool {
    filters.iter().any(|filter| {
        list_row_counts(aggregate).any(|id| id == filter.column)
            && !filter.is_threshold()
            && filter
                .select_rows(&create_one())
                .is_ok_and(|rows| rows.is_some_and(|rows| rows.is_empty()))
    })
}

fn list_row_counts(aggregate: &Aggregate) -> impl Iterator<Item = ColumnId> {
    let calls = aggregate.calls.iter().filter(|_| !aggregate.is_optional);
    calls.filter(|(_, call)| *call == AggregateCall::count_rows()).map(|(id, _)| *id)
}

fn create_one() -> Arc<Column> {
    Arc::new(ColumnData::Integer(vec![1]).into())
}
