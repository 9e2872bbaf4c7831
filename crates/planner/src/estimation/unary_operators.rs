//! Derives the [`Profile`] of an operator with one input.

use cutwise_algebra::{Plan, Window, WindowFunction, convert_to_float};
use cutwise_expression::{ArrayFunction, Expr, Function, ZonedFunction};
use cutwise_types::Value;

use crate::alternative::compute_hash;
use crate::estimation::profile::{ColumnEstimate, ColumnProfile, Profile};
use crate::estimation::tuple_count::Determinant;

pub fn derive_profile(operator: &Plan, input: &Profile) -> Profile {
    let mut profile = match operator {
        Plan::Project { columns, .. } => return input.project(columns),
        Plan::Aggregate(aggregate) => return input.aggregate(aggregate),
        _ => input.clone(),
    };
    match operator {
        Plan::Filter { predicate, .. } => profile.apply_filter(predicate),
        Plan::Sort { limit: Some(limit), .. } => {
            profile.row_count = profile.row_count.min(*limit as f64 * profile.node_count);
            profile.known_row_count = profile.known_row_count.min(*limit as f64);
        }
        Plan::Unnest { arrays, .. } => {
            profile.row_count *=
                arrays.iter().map(|(_, array)| estimate_array(array).0).fold(1.0, f64::max);
            profile.known_row_count = 0.0;
            profile.columns.iter_mut().for_each(|column| column.estimate.is_nearly_unique = false);
        }
        _ => {}
    }
    // The placeholder input has no columns, so these are the columns that the operator appends.
    let row_count = profile.row_count;
    profile.columns.extend(
        operator.get_fields().into_iter().map(|field| ColumnProfile::guess(field, row_count)),
    );
    if let Plan::Unnest { arrays, .. } = operator {
        for (column, (_, array)) in profile.columns[input.columns.len()..].iter_mut().zip(arrays) {
            if array.is_constant() {
                let (length, range) = estimate_array(array);
                column.estimate = ColumnEstimate {
                    range,
                    ..ColumnEstimate::guess(&column.field.data_type, length.max(1.0))
                };
            }
        }
    }
    if let Plan::Window(window) = operator {
        for (column, (_, call)) in
            profile.columns[input.columns.len()..].iter_mut().zip(&window.calls)
        {
            // Every function with arguments but `ntile` returns values of the first.
            if let Some(value) = call.arguments.first().filter(|value| !value.is_constant()) {
                column.estimate = input.estimate_expr(value);
            } else if matches!(call.function, WindowFunction::RowNumber | WindowFunction::Rank) {
                let partition_size = row_count / input.count_keys(&window.partition_by).total;
                column.estimate = ColumnEstimate {
                    range: Some((0.0, partition_size)),
                    ..ColumnEstimate::guess(&call.data_type, partition_size)
                };
            }
        }
        relate_to_peer_groups(&mut profile, window);
    }
    profile.limit_distinct_counts();
    profile
}

/// Records that the keys of `window` determine each result that all peers share.
fn relate_to_peer_groups(profile: &mut Profile, window: &Window) {
    let keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr));
    let results = (window.calls.iter().filter(|(_, call)| call.reads_peers()))
        .map(|(id, call)| Expr::column(*id, call.data_type.clone()));
    let Some(first) = results.clone().next() else { return };
    let (id, count) = (compute_hash(first), profile.count_keys(keys.clone()));
    for expr in results.chain(keys.cloned()) {
        if let Some(column) = profile.find_column_mut(&expr) {
            column.determinants.key = Some(Determinant { id, count });
        }
    }
}

/// Returns the length of `array`, and the range of its elements if it is a series of literals.
fn estimate_array(array: &Expr) -> (f64, Option<(f64, f64)>) {
    const DEFAULT_LENGTH: f64 = 5.0;
    let estimate_series = || {
        let (
            Function::Array(ArrayFunction::GenerateSeries)
            | Function::Zoned(ZonedFunction::GenerateSeries),
            arguments,
        ) = array.as_call()?
        else {
            return None;
        };
        let get_number = |index: usize| {
            let value = arguments.get(index).map_or(Some(&Value::Integer(1)), Expr::as_literal)?;
            convert_to_float(value)
                .or_else(|| Some(value.as_interval()?.get_total_microseconds() as f64))
        };
        let (start, stop, step) = (get_number(0)?, get_number(1)?, get_number(2)?);
        Some((((stop - start) / step).floor() + 1.0, Some((start.min(stop), start.max(stop)))))
    };
    match array.as_literal().and_then(Value::as_array) {
        Some(elements) => (elements.len() as f64, None),
        None => estimate_series().unwrap_or((DEFAULT_LENGTH, None)),
    }
}
