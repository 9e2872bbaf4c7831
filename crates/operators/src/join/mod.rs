//! The hash join, for every join kind and with either side as the build side.
//!
//! The smaller input is materialized and indexed, and the other streams past it. Candidate pairs
//! exist one chunk at a time. A join without keys is the case of one key that all rows share.

mod estimate;
mod probe;
mod table;

use cutwise_algebra::{Join, JoinKey, JoinKind};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Result;
use estimate::estimate_row_count;
use probe::Prober;
use table::JoinTable;

use crate::LocalContext;
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, find_source_column};
use crate::stream::{Flow, Input, Sink, try_continue};

/// A runtime filter pays for its construction when the probe side is this many times larger.
const MIN_FILTER_SIZE_RATIO: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left = 0,
    Right = 1,
}

impl Side {
    fn get_opposite(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }

    fn list_keys(self, keys: &[JoinKey]) -> impl Iterator<Item = &Expr> {
        keys.iter().map(move |key| if self == Self::Left { &key.left } else { &key.right })
    }

    /// Whether a row of this side can be output without a match.
    fn is_preserved(self, kind: JoinKind) -> bool {
        match self {
            Self::Left => !matches!(kind, JoinKind::Inner | JoinKind::Semi),
            Self::Right => kind == JoinKind::Full,
        }
    }

    /// Returns those `filters` on the join's output that may be applied to this input instead.
    fn select_filters(
        self,
        kind: JoinKind,
        columns: &[ColumnId],
        filters: &[RuntimeFilter],
    ) -> Vec<RuntimeFilter> {
        let is_valid = kind == JoinKind::Inner || self == Self::Left && kind != JoinKind::Full;
        filters
            .iter()
            .filter(|filter| is_valid && columns.contains(&filter.column))
            .cloned()
            .collect()
    }
}

pub(crate) fn stream_join(
    join: &Join,
    inputs: [Input<'_>; 2],
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let columns = inputs.map(Input::get_column_ids);
    let estimates = inputs.map(|input| estimate_row_count(input, context));
    let build_side = if estimates[0] < estimates[1] { Side::Left } else { Side::Right };
    let probe_side = build_side.get_opposite();
    let (build_columns, probe_columns) =
        (&columns[build_side as usize], &columns[probe_side as usize]);

    let build_filters = build_side.select_filters(join.kind, build_columns, filters);
    let build_rows = inputs[build_side as usize].compute(context, &build_filters)?;
    if build_rows.is_empty() && !probe_side.is_preserved(join.kind) {
        return Ok(Flow::Continue(()));
    }
    let table_bytes = JoinTable::estimate_bytes(build_rows.row_count, join.keys.len());
    let _reservation =
        context.resources.memory.reserve(build_rows.estimate_bytes() + table_bytes)?;
    let build_keys = evaluate_all(build_side.list_keys(&join.keys), build_columns, &build_rows)?;

    let mut probe_filters = probe_side.select_filters(join.kind, probe_columns, filters);
    if !probe_side.is_preserved(join.kind)
        && estimates[probe_side as usize] >= MIN_FILTER_SIZE_RATIO * build_rows.row_count as u64
    {
        let keys = join.keys.iter().zip(probe_side.list_keys(&join.keys)).zip(&build_keys.columns);
        probe_filters.extend(keys.filter_map(|((key, probe_key), values)| {
            let column = find_source_column(probe_key).filter(|_| !key.nulls_equal)?;
            Some(RuntimeFilter::from_keys(column, values.clone()))
        }));
    }

    let mut table = JoinTable::new(&build_keys);
    let mut prober = Prober::new(join, build_side, &build_rows, &columns, context);
    try_continue!(inputs[probe_side as usize].stream(context, &probe_filters, &mut |chunk| {
        let keys = evaluate_all(probe_side.list_keys(&join.keys), probe_columns, &chunk)?;
        let key_ids = table.find_key_ids(&keys, &join.keys);
        prober.probe_chunk(&table, &chunk, &key_ids, sink)
    }));
    prober.finish(sink)
}
