//! Computes aggregates over whole partitions without sorting: the rows are stored while they are
//! grouped, and then joined with their groups.

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan, Window};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Result;

use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator};
use crate::join::stream_join;
use crate::spill::RowWriter;
use crate::stream::{Flow, Input, Sink};

/// Returns `None` unless each call of `window` is a mergeable aggregate of its whole partition.
pub(super) fn find_partition_aggregation(window: &Window) -> Option<Aggregation> {
    let calls = window.list_partition_aggregates()?.into_iter().map(|(_, call)| call);
    Some(Aggregation { keys: window.partition_by.clone(), calls: calls.collect() })
}

/// Outputs each row of `input`, followed by the results of `aggregation` for its group.
pub(super) fn stream_totals(
    aggregation: &Aggregation,
    input: Input<'_>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let (row_columns, key_count) = (input.get_column_ids(), aggregation.keys.len());
    let first_id = row_columns.iter().max().map_or(0, |id| id.0 + 1);
    let group_columns =
        Vec::from_iter((first_id..).map(ColumnId).take(key_count + aggregation.calls.len()));
    let mut aggregator = Aggregator::new(aggregation, context);
    let mut rows = RowWriter::new(row_columns.len(), 1, context);
    let _ = input.stream(context, &[], &mut |chunk| {
        aggregator.add_chunk(&row_columns, &chunk)?;
        rows.append_rows(&chunk).map(Flow::Continue)
    })?;
    let rows = rows.finish()?;
    let mut groups = RowWriter::new(group_columns.len(), 1, context);
    let _ = aggregator.finish(&mut |batch| groups.append_rows(&batch).map(Flow::Continue))?;
    let groups = groups.finish()?;

    let keys = aggregation.keys.iter().zip(&group_columns).map(|(key, &id)| JoinKey {
        left: key.clone(),
        right: Expr::column(id, key.get_type().clone()),
        nulls_equal: true,
    });
    let (left, right) = (Plan::default(), Plan::default());
    let join = Join { kind: JoinKind::Inner, left, right, keys: keys.collect(), residual: None };
    let inputs = [(&row_columns, &rows), (&group_columns, &groups)]
        .map(|(columns, store)| Input::Partition { columns, store, index: 0 });
    stream_join(&join, inputs, context, &[], &mut |mut output| {
        output.columns.drain(row_columns.len()..row_columns.len() + key_count);
        sink(output)
    })
}
