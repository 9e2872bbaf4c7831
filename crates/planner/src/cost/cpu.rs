//! The CPU time of each local operator, on the node that has the most rows.

use std::collections::BTreeSet;

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Join, JoinKind, Plan, RangeCondition,
};
use cutwise_expression::{ColumnId, Expr, Finalizer, Function, has_enclosable_operands};
use cutwise_segment::{MAX_TEXT_DICTIONARY_LENGTH, MIN_PARTIAL_ROWS_PER_GROUP};
use cutwise_types::DataType;
use itertools::Itertools;

use crate::alternative::PlanAlternative;
use crate::estimation::profile::{ColumnProfile, Profile};

/// The time to decode, compare, copy or add one value.
pub const VALUE_SECONDS: f64 = 1e-9;
/// The time to sort, encode and decode one row of a message.
pub const MESSAGE_ROW_SECONDS: f64 = 170e-9;
const SORTED_ROW_SECONDS: f64 = 80e-9;
/// The time to keep one value of a percentile, and to select among those of its group.
const SELECTED_VALUE_SECONDS: f64 = 6e-9;
const SELECTED_VALUE_BYTES: f64 = 8.0;
/// The time to add one value to a count or a sum of decimals. Exact sums of doubles take a multiple.
const ADDEND_SECONDS: f64 = 0.5e-9;
/// In an aggregate on stored codes: the time for one key of a row, and for all calls on one column.
const CODED_KEY_SECONDS: f64 = 0.6e-9;
const CODED_COLUMN_SECONDS: f64 = 1.2e-9;
/// The least rows of such an aggregate, and the most values of a column or rows of a joined relation.
const MIN_CODED_ROW_COUNT: f64 = 131_072.0;
const MAX_CODED_VALUE_COUNT: f64 = 131_072.0;
/// Such an aggregate has a state for each combination of its keys, also if no row has it.
const MAX_CODED_CELL_COUNT: f64 = 524_288.0;
/// The time to search one long text, and to extract or replace a match in it.
const PATTERN_SECONDS: (f64, f64) = (25e-9, 260e-9);
/// The time to divide two numerics for a sum, and for any other use.
const QUOTIENT_SECONDS: (f64, f64) = (4e-9, 20e-9);
/// The time to output one group's exact sum of doubles and to round it, and to compute a variance
/// or a correlation from such sums.
const EXACT_RESULT_SECONDS: f64 = 30e-9;
const STATISTIC_SECONDS: f64 = 200e-9;
/// The share of these times that remains if only a comparison reads the result.
const APPROXIMATED_COST_SHARE: f64 = 0.1;
/// The time to add one entry to a hash table, and to output it.
pub const ENTRY_SECONDS: f64 = 45e-9;
/// The time to find one key in a hash table: the least, and the addition for a cache miss.
const LOOKUP_SECONDS: (f64, f64) = (2e-9, 25e-9);
/// Half of the lookups in a table of this many entries miss the processor's cache.
const CACHED_ENTRY_COUNT: f64 = 2e6;
/// The time to write one value to disk and read it again.
const SPILLED_VALUE_SECONDS: f64 = 60e-9;
/// The memory for one value of a hash table or a sort.
const HELD_VALUE_BYTES: f64 = 32.0;
/// A scan's aggregate of up to this many groups is cached for each segment, and later queries
/// share its cost.
const MAX_CACHED_GROUP_COUNT: f64 = 130_000.0;
const CACHED_COST_SHARE: f64 = 0.5;
/// The time to decode a text that is in no dictionary, to look it up, and to send it in a message.
const TEXT_VALUE_SECONDS: f64 = 25e-9;
const TEXT_LOOKUP_SECONDS: f64 = 45e-9;
const TEXT_MESSAGE_SECONDS: f64 = 250e-9;

fn count_texts_without_dictionary<'a>(columns: impl Iterator<Item = &'a ColumnProfile>) -> f64 {
    let texts = columns.filter(|column| column.field.data_type.is_text());
    texts
        .filter(|column| column.estimate.distinct_count > MAX_TEXT_DICTIONARY_LENGTH as f64)
        .count() as f64
}

/// The time to sort, encode and decode all rows of `profile`.
pub fn estimate_message_seconds(profile: &Profile) -> f64 {
    let text_seconds =
        count_texts_without_dictionary(profile.columns.iter()) * TEXT_MESSAGE_SECONDS;
    profile.get_largest_row_count() * (MESSAGE_ROW_SECONDS + text_seconds)
}

/// The time to find the distinct keys of a fragment, and to sort and encode them.
pub fn estimate_indexing_seconds((row_count, key_count): (f64, f64)) -> f64 {
    row_count * (VALUE_SECONDS + estimate_lookup_seconds(key_count))
        + key_count * (ENTRY_SECONDS + MESSAGE_ROW_SECONDS)
}

/// The time to find the node of each row of `profile`.
pub fn estimate_routing_seconds(profile: &Profile) -> f64 {
    profile.get_largest_row_count() * ENTRY_SECONDS
}

pub fn estimate_scan_seconds(profile: &Profile) -> f64 {
    let text_seconds = count_texts_without_dictionary(profile.columns.iter()) * TEXT_VALUE_SECONDS;
    estimate_output_seconds(profile) + profile.get_largest_row_count() * text_seconds
}

/// The share of the rows of `scan` that zone maps leave for `predicate`. Rows are stored in time order.
pub fn estimate_read_share(scan: &Profile, predicate: &Expr) -> f64 {
    let bounds_time = |conjunct: &Expr| match conjunct.as_call() {
        Some((
            function,
            [Expr::Column(field), Expr::Literal { .. }]
            | [Expr::Literal { .. }, Expr::Column(field)],
        )) => function.is_comparison() && field.data_type.is_datetime(),
        _ => false,
    };
    let bounds =
        Vec::from_iter(predicate.clone().split_conjuncts().into_iter().filter(bounds_time));
    if bounds.is_empty() { 1.0 } else { scan.estimate_selectivity(&Expr::join_conjuncts(bounds)) }
}

fn estimate_lookup_seconds(entry_count: f64) -> f64 {
    LOOKUP_SECONDS.0 + LOOKUP_SECONDS.1 * entry_count / (entry_count + CACHED_ENTRY_COUNT)
}

/// The time to produce each value of `profile` once.
pub fn estimate_output_seconds(profile: &Profile) -> f64 {
    profile.get_largest_row_count() * profile.columns.len() as f64 * VALUE_SECONDS
}

pub fn is_scan_pipeline(alternative: &PlanAlternative) -> bool {
    match alternative.operator {
        Plan::Filter { .. } | Plan::Project { .. } => is_scan_pipeline(&alternative.inputs[0]),
        _ => matches!(alternative.operator, Plan::Scan(_)),
    }
}

fn is_quotient(expr: &Expr) -> bool {
    matches!((expr.as_call(), expr.get_type()), (Some((Function::Divide, _)), DataType::Numeric(_)))
}

fn estimate_addend_seconds(call: &AggregateCall) -> f64 {
    let argument = call.arguments.first().and_then(Expr::as_call);
    match (&call.data_type, argument) {
        (DataType::ExactFloat, Some((Function::Multiply, _))) => 4.0 * ADDEND_SECONDS,
        (DataType::ExactFloat, _) => 2.0 * ADDEND_SECONDS,
        _ => ADDEND_SECONDS,
    }
}

/// Returns the time for one row of `aggregate`, if it runs on the codes of a scan.
fn estimate_coded_seconds(
    aggregate: &Aggregate,
    input: &PlanAlternative,
    group_count: f64,
) -> Option<f64> {
    let row_count = input.profile.get_largest_row_count();
    let count_values = |(_, key): &(ColumnId, Expr)| match key.get_columns().len() {
        1 if key.get_type().is_datetime() => 1.0,
        1 => {
            let estimate = input.profile.estimate_expr(key);
            estimate.local_distinct_count.max(estimate.distinct_count * input.profile.largest_share)
        }
        _ => f64::INFINITY,
    };
    let value_counts = aggregate.group_by.iter().map(count_values);
    let has_codes = row_count
        >= MIN_CODED_ROW_COUNT.max(MIN_PARTIAL_ROWS_PER_GROUP as f64 * group_count)
        && value_counts.clone().all(|count| count <= MAX_CODED_VALUE_COUNT)
        && value_counts.product::<f64>() <= MAX_CODED_CELL_COUNT
        && aggregate.calls.iter().all(|(_, call)| call.is_mergeable());
    match (&input.operator, &input.inputs[..]) {
        _ if !has_codes => return None,
        // The join is a lookup in a table of codes, and its price covers the aggregate's.
        (Plan::Join(join), [left, right]) if join.keys.len() == 1 && join.residual.is_none() => {
            let is_dimension = |side: &PlanAlternative| {
                side.profile.get_largest_row_count() <= MAX_CODED_VALUE_COUNT
            };
            let is_coded_join = join.kind == JoinKind::Inner
                && (is_scan_pipeline(left) && is_dimension(right)
                    || is_scan_pipeline(right) && is_dimension(left));
            return is_coded_join.then_some(CODED_KEY_SECONDS);
        }
        _ => is_scan_pipeline(input).then_some(())?,
    }
    let list_columns = |call: &AggregateCall| {
        BTreeSet::from_iter(call.arguments.iter().flat_map(Expr::get_columns))
    };
    let (coded, others): (Vec<_>, Vec<_>) = aggregate
        .calls
        .iter()
        .map(|(_, call)| call)
        .partition(|call| list_columns(call).len() <= 1);
    let column_count = coded.into_iter().flat_map(list_columns).unique().count().max(1);
    let other_seconds: f64 = others
        .into_iter()
        .map(|call| CODED_COLUMN_SECONDS + 2.0 * estimate_addend_seconds(call))
        .sum();
    Some(
        aggregate.group_by.len() as f64 * CODED_KEY_SECONDS
            + column_count as f64 * CODED_COLUMN_SECONDS
            + other_seconds,
    )
}

/// The time for one row of the patterns in `operator` that read texts without a dictionary.
fn estimate_pattern_seconds(operator: &Plan, input: &Profile) -> f64 {
    let mut seconds = 0.0;
    for root in operator.list_expressions() {
        root.visit(&mut |expr| {
            if let Some((Function::Pattern(_), [text, ..])) = expr.as_call() {
                let columns = text.get_columns().into_iter().filter_map(|id| input.find_column(id));
                let is_search = *expr.get_type() == DataType::Boolean;
                seconds += count_texts_without_dictionary(columns).min(1.0)
                    * if is_search { PATTERN_SECONDS.0 } else { PATTERN_SECONDS.1 };
            }
        });
    }
    seconds
}

/// Whether `call` is a percentile that needs no sort.
fn is_selected_percentile(call: &AggregateCall) -> bool {
    use AggregateFunction::{PercentileCont, PercentileDisc};
    let has_fixed_width = |data_type: &DataType| data_type.is_number() || data_type.is_datetime();
    matches!(call.function, PercentileCont | PercentileDisc)
        && call.multiplicity.is_none()
        && call.order_by.iter().all(|key| has_fixed_width(key.expr.get_type()))
}

/// The time for one row of the calls in the expressions of `operator` that cost far more than most.
fn estimate_exact_arithmetic_seconds(operator: &Plan) -> f64 {
    let mut seconds = 0.0;
    for root in operator.list_expressions().into_iter().unique() {
        let is_summed = matches!(operator, Plan::Aggregate(_)) && is_quotient(root);
        seconds -= f64::from(is_summed) * (QUOTIENT_SECONDS.1 - QUOTIENT_SECONDS.0);
        seconds += estimate_exact_call_seconds(root, false);
    }
    seconds
}

/// Below a comparison that `is_approximated`, few rows need the exact results.
fn estimate_exact_call_seconds(expr: &Expr, is_approximated: bool) -> f64 {
    let Some((function, arguments)) = expr.as_call() else { return 0.0 };
    let own_seconds = match function {
        Function::Finalize(Finalizer::Average) => QUOTIENT_SECONDS.1,
        Function::Finalize(_) => STATISTIC_SECONDS,
        _ if is_quotient(expr) => QUOTIENT_SECONDS.1,
        _ => 0.0,
    };
    let has_approximations =
        is_approximated || function.is_comparison() && has_enclosable_operands(arguments);
    let argument_seconds =
        arguments.iter().map(|argument| estimate_exact_call_seconds(argument, has_approximations));
    argument_seconds.sum::<f64>()
        + own_seconds * if is_approximated { APPROXIMATED_COST_SHARE } else { 1.0 }
}

pub struct CpuModel {
    /// The query memory of a node.
    pub memory_bytes: usize,
}

impl CpuModel {
    /// `operator` has the one input `input`.
    pub fn estimate_operator_seconds(
        &self,
        operator: &Plan,
        input: &PlanAlternative,
        output: &Profile,
    ) -> f64 {
        let row_count = input.profile.get_largest_row_count();
        let mut call_count = 0.0;
        for expr in operator.list_expressions() {
            expr.visit(&mut |expr| call_count += f64::from(expr.as_call().is_some()));
        }
        let own_seconds = match operator {
            Plan::Filter { .. } | Plan::Project { .. } => 0.0,
            Plan::Aggregate(aggregate) => self.estimate_aggregate_seconds(aggregate, input, output),
            Plan::Sort { keys, .. } if keys.is_empty() => 0.0,
            Plan::Sort { .. } => row_count * VALUE_SECONDS + self.estimate_sort_seconds(output),
            Plan::Window(_) => self.estimate_sort_seconds(output),
            _ => estimate_output_seconds(output),
        };
        own_seconds
            + row_count
                * (call_count * VALUE_SECONDS / 2.0
                    + estimate_exact_arithmetic_seconds(operator)
                    + estimate_pattern_seconds(operator, &input.profile))
    }

    /// The smaller input of a join is its hash table.
    pub fn estimate_join_seconds(
        &self,
        join: &Join,
        mut inputs: [&Profile; 2],
        output: &Profile,
    ) -> f64 {
        inputs.sort_by(|left, right| {
            left.get_largest_row_count().total_cmp(&right.get_largest_row_count())
        });
        let [build_count, probe_count] = inputs.map(Profile::get_largest_row_count);
        let probe_keys = inputs[1].columns.iter().filter(|column| {
            let mut keys = join.keys.iter().flat_map(|key| [&key.left, &key.right]);
            keys.any(|key| key.as_column() == Some(column.field.id))
        });
        let key_seconds = join.keys.len() as f64 * estimate_lookup_seconds(build_count)
            + count_texts_without_dictionary(probe_keys) * TEXT_LOOKUP_SECONDS;
        let is_build_column = |id| inputs[0].find_column(id).is_some();
        let pair_count = match &join.residual {
            Some(residual)
                if join.keys.is_empty()
                    && RangeCondition::list_conditions(residual, &is_build_column).is_empty() =>
            {
                build_count * probe_count
            }
            Some(_) => 3.0 * output.get_largest_row_count(),
            None => 0.0,
        };
        build_count * ENTRY_SECONDS
            + (build_count + probe_count) * key_seconds
            + pair_count * 8.0 * VALUE_SECONDS
            + estimate_output_seconds(output)
            + self.estimate_spill_seconds(inputs[0], inputs[1])
    }

    fn estimate_aggregate_seconds(
        &self,
        aggregate: &Aggregate,
        input: &PlanAlternative,
        output: &Profile,
    ) -> f64 {
        let group_count = output.get_largest_row_count();
        let row_count = input.profile.get_largest_row_count();
        // A scan is in time order, so a segment and the processor's cache hold one period's groups.
        let has_runs =
            is_scan_pipeline(input) && row_count >= MIN_PARTIAL_ROWS_PER_GROUP as f64 * group_count;
        let time_keys =
            aggregate.group_by.iter().filter(|(_, key)| has_runs && key.get_type().is_datetime());
        let period_counts =
            time_keys.map(|(_, key)| input.profile.estimate_expr(key).distinct_count);
        let active_count = group_count / period_counts.fold(1.0, f64::max);
        let calls = Vec::from_iter(aggregate.calls.iter().map(|(_, call)| call));
        let lookup_count = aggregate.group_by.len() as f64 + calls.len().min(1) as f64 / 2.0;
        let exact_count =
            calls.iter().filter(|call| call.data_type == DataType::ExactFloat).count();
        let addend_seconds: f64 = calls.iter().copied().map(estimate_addend_seconds).sum();
        let row_seconds =
            estimate_coded_seconds(aggregate, input, group_count).unwrap_or_else(|| {
                lookup_count * estimate_lookup_seconds(active_count) + addend_seconds
            });
        let seconds = row_count * row_seconds
            + group_count * (ENTRY_SECONDS + exact_count as f64 * EXACT_RESULT_SECONDS);
        let holistic = Vec::from_iter(calls.iter().copied().filter(|call| !call.is_mergeable()));
        if !holistic.is_empty() {
            let value_count =
                row_count * holistic.iter().map(|call| &call.order_by).unique().count() as f64;
            let can_select = holistic.iter().copied().all(is_selected_percentile)
                && value_count * SELECTED_VALUE_BYTES <= self.memory_bytes as f64 / 2.0;
            seconds
                + match can_select {
                    true => value_count * SELECTED_VALUE_SECONDS,
                    false => self.estimate_sort_seconds(&input.profile) / 2.0,
                }
        } else if active_count <= MAX_CACHED_GROUP_COUNT && is_scan_pipeline(input) {
            seconds * CACHED_COST_SHARE
        } else {
            seconds + self.estimate_spill_seconds(output, &input.profile)
        }
    }

    fn estimate_sort_seconds(&self, rows: &Profile) -> f64 {
        rows.get_largest_row_count() * SORTED_ROW_SECONDS + self.estimate_spill_seconds(rows, rows)
    }

    /// If `state` exceeds half of a node's memory, the same share of `input` is written to disk.
    fn estimate_spill_seconds(&self, state: &Profile, input: &Profile) -> f64 {
        let count_values =
            |rows: &Profile| rows.get_largest_row_count() * rows.columns.len() as f64;
        let state_bytes = (count_values(state) * HELD_VALUE_BYTES).max(1.0);
        let spilled_share = (1.0 - self.memory_bytes as f64 / 2.0 / state_bytes).max(0.0);
        spilled_share * count_values(input) * SPILLED_VALUE_SECONDS
    }
}
