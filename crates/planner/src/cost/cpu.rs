//! The CPU time of each local operator, on the node that has the most rows.

use cutwise_algebra::{Aggregate, Join, Plan, RangeCondition};
use cutwise_expression::Expr;
use cutwise_segment::{MAX_TEXT_DICTIONARY_LENGTH, MIN_PARTIAL_ROWS_PER_GROUP};

use crate::alternative::PlanAlternative;
use crate::estimation::profile::{ColumnProfile, Profile};

/// The time to decode, compare, copy or add one value.
pub const VALUE_SECONDS: f64 = 1e-9;
/// The time to sort, encode and decode one row of a message.
pub const MESSAGE_ROW_SECONDS: f64 = 170e-9;
const SORTED_ROW_SECONDS: f64 = 80e-9;
/// The time to add one entry to a hash table, and to output it.
const ENTRY_SECONDS: f64 = 45e-9;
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

fn is_scan_pipeline(alternative: &PlanAlternative) -> bool {
    match alternative.operator {
        Plan::Filter { .. } | Plan::Project { .. } => is_scan_pipeline(&alternative.inputs[0]),
        _ => matches!(alternative.operator, Plan::Scan(_)),
    }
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
        own_seconds + row_count * call_count * VALUE_SECONDS / 2.0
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
        let lookup_count = aggregate.group_by.len() as f64 + aggregate.calls.len() as f64 / 2.0;
        let seconds = row_count * lookup_count * estimate_lookup_seconds(active_count)
            + group_count * ENTRY_SECONDS;
        if !aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) {
            seconds + self.estimate_sort_seconds(&input.profile) / 2.0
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
