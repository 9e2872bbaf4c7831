//! The CPU time of an aggregate that the stored summaries of a scan's segments answer.
//!
//! This predicts the choices of `Summary::encode` from the table's statistics.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::{Aggregate, AggregateFunction, Plan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_segment::{
    MAX_CATEGORY_COUNT, MIN_ROWS_PER_COMBINED_GROUP, MIN_ROWS_PER_KEY, MIN_SUMMARIZED_ROW_COUNT,
    SEGMENT_ROW_COUNT,
};
use cutwise_types::{DataType, TableId, TableSchema};

use super::cpu::is_scan_pipeline;
use crate::alternative::PlanAlternative;

/// The time to read a rollup, over that to scan its rows: with at most categories, and with another key.
const CATEGORY_TIME_SHARE: f64 = 0.01;
const KEY_TIME_SHARE: f64 = 0.05;

/// Returns the share of the time of scanning and aggregating `input` that remains with summaries.
pub fn estimate_summary_share(
    aggregate: &Aggregate,
    input: &PlanAlternative,
    group_count: f64,
    get_schema: &dyn Fn(TableId) -> Option<Arc<TableSchema>>,
) -> Option<f64> {
    let row_count = input.profile.get_largest_row_count();
    if !is_scan_pipeline(input) || row_count < MIN_ROWS_PER_KEY as f64 * group_count {
        return None;
    }
    let mut constants = Vec::from_iter(aggregate.group_by.iter().map(|(_, key)| key.clone()));
    let (mut arguments, mut conditions, mut rows) = (Vec::new(), Vec::new(), input);
    for (_, call) in &aggregate.calls {
        call.is_mergeable().then_some(())?;
        let counts_values = |filter: &&Expr| {
            call.function == AggregateFunction::Count
                && matches!(filter.as_call(), Some((Function::IsNotNull, _)))
        };
        constants.extend(call.filter.iter().filter(|filter| !counts_values(filter)).cloned());
        arguments.extend(call.arguments.iter().cloned());
    }
    let scan = loop {
        match &rows.operator {
            Plan::Scan(scan) => break scan,
            Plan::Filter { predicate, .. } => conditions.push(predicate.clone()),
            Plan::Project { columns, .. } => {
                let find_output =
                    |id| Some(columns.iter().find(|column| column.0 == id)?.1.clone());
                for expr in constants.iter_mut().chain(&mut arguments).chain(&mut conditions) {
                    *expr = expr.clone().substitute_columns(&find_output);
                }
            }
            _ => return None,
        }
        rows = &rows.inputs[0];
    };
    let time_column = ScanColumn::Stored(get_schema(scan.table)?.find_time_column()?);
    let time = scan.columns.iter().find(|column| column.0 == time_column).map(|column| column.1.id);
    let key_ids: BTreeSet<ColumnId> =
        constants.iter().chain(&conditions).flat_map(Expr::get_columns).collect();
    let mut key_counts = Vec::new();
    for id in key_ids.into_iter().filter(|&id| Some(id) != time) {
        let column = rows.profile.find_column(id)?;
        let data_type = &column.field.data_type;
        (data_type.is_integer() || data_type.is_text() || *data_type == DataType::Boolean)
            .then_some(())?;
        key_counts.push(column.estimate.local_distinct_count);
    }
    let segment_row_count = rows.profile.get_largest_row_count().min(SEGMENT_ROW_COUNT as f64);
    let rollup_share = match key_counts[..] {
        _ if !arguments.iter().all(is_stored_statistic) => return None,
        _ if key_counts.iter().product::<f64>() <= MAX_CATEGORY_COUNT as f64 => CATEGORY_TIME_SHARE,
        [key_count] if key_count * MIN_ROWS_PER_KEY as f64 <= segment_row_count => KEY_TIME_SHARE,
        _ if key_counts.iter().filter(|&&count| count > MAX_CATEGORY_COUNT as f64).count() == 1
            && key_counts.iter().product::<f64>() * MIN_ROWS_PER_COMBINED_GROUP as f64
                <= segment_row_count =>
        {
            KEY_TIME_SHARE
        }
        _ => return None,
    };
    // The newest rows have no summary, and a time bound cuts a day of a rollup with keys.
    let bounds_time =
        conditions.iter().any(|condition| !condition.references_only(&|id| Some(id) != time));
    let scanned_share = match bounds_time && !key_counts.is_empty() {
        true => segment_row_count / row_count,
        false => MIN_SUMMARIZED_ROW_COUNT as f64 / rows.profile.get_largest_row_count(),
    };
    Some(rollup_share + scanned_share).filter(|&share| share < 1.0)
}

fn is_stored_statistic(argument: &Expr) -> bool {
    match argument.as_call() {
        Some((Function::Cast, [source])) => is_stored_statistic(source),
        Some((Function::Multiply, [left, right])) => left == right && left.as_column().is_some(),
        _ => argument.as_column().is_some(),
    }
}
