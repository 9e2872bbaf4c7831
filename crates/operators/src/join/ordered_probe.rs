//! Keeps the time order of a join's large input, if each of its rows has few matches.

use cutwise_algebra::{Join, JoinKind};
use cutwise_expression::ColumnId;
use cutwise_types::Batch;

use super::key_ranges::searches_few_ranges;
use super::probe::Prober;
use super::{
    HashJoin, JoinTable, MIN_FILTER_SIZE_RATIO, Side, estimate_row_count, tests_membership,
};
use crate::LocalContext;
use crate::keys::ValueSet;
use crate::ordered::{Source, StateMemory, collect_state, map_rows, require};
use crate::relation::evaluate_all;
use crate::stream::Input;

/// All matches of one batch are held at once.
const MAX_MATCH_COUNT: u32 = 16;

/// `time` is output `time_index` of `join`.
pub(crate) fn find_join_source<'a>(
    join: &'a Join,
    time: ColumnId,
    time_index: usize,
    context: &'a LocalContext,
) -> Option<Source<'a>> {
    let columns = [&join.left, &join.right].map(|plan| plan.get_column_ids());
    let (probe_side, probe_plan, build_plan) = match columns[0].contains(&time) {
        true => (Side::Left, &join.left, &join.right),
        false => (Side::Right, &join.right, &join.left),
    };
    let build_side = probe_side.get_opposite();
    let outputs_probe_order =
        join.kind == JoinKind::Inner || probe_side == Side::Left && join.kind != JoinKind::Full;
    let source = Source::find(probe_plan, time, context).filter(|_| outputs_probe_order)?;
    let (summary, limits) = (source.summary.clone(), &context.resources.limits);
    let build_count = estimate_row_count(Input::Plan(build_plan), false, context);
    let is_small = build_count
        <= (summary.row_count / MIN_FILTER_SIZE_RATIO).min(limits.table_key_count as u64);
    let is_faster =
        is_small && !searches_few_ranges(join, probe_side, probe_plan, build_count, context);
    (is_faster || limits.min_ordered_row_count == 0).then_some(())?;
    Some(Source::new(time_index, summary, move |filters| {
        let hash_join = HashJoin { join, columns: &columns, context, depth: 0, nearest: None };
        let [build_filters, mut probe_filters] = [build_side, probe_side]
            .map(|side| side.select_filters(join.kind, &columns[side as usize], &filters));
        let (mut build_rows, mut memory): (Batch, StateMemory<'a>) =
            collect_state(Input::Plan(build_plan), &build_filters, context)?;
        if build_rows.is_empty() && join.kind == JoinKind::Anti {
            return source.open_cursor(probe_filters);
        }
        let table_bytes = JoinTable::estimate_bytes(build_rows.row_count, join.keys.len());
        memory
            .reserve_state(build_rows.row_count, build_rows.estimate_bytes() + table_bytes / 2)?;
        let build_keys = hash_join.evaluate_keys(build_side, &build_rows)?;
        probe_filters.extend(hash_join.create_filters(probe_side, &build_keys));
        let mut members = tests_membership(join, &build_keys)
            .then(|| ValueSet::new(build_keys.columns[0].clone()));
        let mut table = JoinTable::new(&build_keys, Some(&mut build_rows));
        let ignores_repeats = !join.kind.outputs_right_columns() && join.residual.is_none();
        let has_few_repeats = table.get_repeated_keys().is_none_or(|(offsets, _)| {
            offsets.windows(2).all(|pair| pair[1] - pair[0] <= MAX_MATCH_COUNT)
        });
        require(ignores_repeats || has_few_repeats)?;
        let mut prober = Prober::new(join, build_side, &build_rows, &columns, context);
        let input = source.open_cursor(probe_filters)?;
        Ok(map_rows(input, time_index, move |rows, sink| {
            let _memory = &memory;
            let keys = evaluate_all(
                probe_side.list_keys(&join.keys),
                &columns[probe_side as usize],
                &rows,
            )?;
            match &mut members {
                Some(members) => prober.emit_unpaired_rows(
                    probe_side,
                    &rows,
                    &members.test_values(&keys.columns[0], true),
                    sink,
                ),
                None => {
                    let key_ids = table.find_key_ids(&keys, &join.keys);
                    prober.probe_chunk(&table, None, &rows, &key_ids, sink)
                }
            }
        }))
    }))
}
