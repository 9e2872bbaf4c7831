//! Scans fused with the filters and projections above them.
//!
//! Inside this module `ColumnId(i)` is stored column `i` of the table, whatever ids the plan uses.
//! So equal computations of different queries have equal expressions, and can share partials.

mod cache;
mod code_filters;
mod coded;
mod dense_key;
mod grouped_scan;
mod key_encoder;
mod key_extents;
mod key_ids;
mod key_lookup;
mod located_rows;
mod message_pass;
mod nearest_rows;
mod ordered_scan;
mod part_scanner;
mod partials;
mod pruning;
mod ranges;
mod sizing;
mod summaries;
mod text_chains;

pub use cache::{CacheStatistics, PartialCache};
pub(crate) use coded::{aggregate_coded_join, may_join_on_codes};
use cutwise_algebra::{Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{BLOCK_ROW_COUNT, Part};
use cutwise_types::{Batch, Error, Result, Value};
pub(crate) use key_extents::{MAX_KEY_COUNT, remove_default};
pub(crate) use key_ids::KeyIds;
pub(crate) use message_pass::MessagePass;
pub(crate) use nearest_rows::Probes;
use part_scanner::{PartScan, ScanState, get_segment};
pub(crate) use partials::aggregate_pipeline;
pub(crate) use pruning::{PruningResult, decide_predicate, find_monotone_source};
pub(crate) use ranges::list_range_predicates;
pub use sizing::{ScanSummary, measure_scan};
pub(crate) use summaries::aggregate_semijoin;

use crate::LocalContext;
use crate::runtime_filter::{RuntimeFilter, prefers_reverse_scan, translate_filters};
use crate::stream::{Flow, Sink, evaluate_in_slices};

const ROW_ID_COLUMN: ColumnId = ColumnId(u32::MAX);
/// Inlining stacked projections can grow expressions exponentially, so it stops at this size.
const MAX_INLINED_NODE_COUNT: usize = 64;

pub(crate) struct ScanPipeline<'a> {
    scan: &'a Scan,
    /// Each is evaluated only on the rows that satisfy the earlier ones.
    conjuncts: Vec<Expr>,
    /// The plan's output columns.
    outputs: Vec<(ColumnId, Expr)>,
}

impl<'a> ScanPipeline<'a> {
    /// Returns `None` unless `plan` is a chain of filters and projections over a scan.
    pub fn from_plan(plan: &'a Plan, context: &LocalContext) -> Option<Self> {
        let from_input = |input| Self::from_plan(input, context).filter(Self::can_inline_outputs);
        match plan {
            Plan::Scan(scan) => Some(Self::from_scan(scan, context)),
            Plan::Filter { input, predicate } => {
                let mut pipeline = from_input(input)?;
                pipeline.conjuncts.extend(pipeline.inline_outputs(predicate).split_conjuncts());
                Some(pipeline)
            }
            Plan::Project { input, columns } => {
                let pipeline = from_input(input)?;
                let outputs = columns.iter().map(|(id, expr)| (*id, pipeline.inline_outputs(expr)));
                Some(Self { outputs: outputs.collect(), ..pipeline })
            }
            _ => None,
        }
    }

    pub fn stream(
        &self,
        context: &LocalContext,
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let (mut outputs, mut state) = (self.outputs.clone(), ScanState::new(&[]));
        let segments = Vec::from_iter(self.get_parts(context)?.iter().filter_map(get_segment));
        outputs
            .iter_mut()
            .for_each(|(_, expr)| state.chains.extract_chains(expr, false, &segments));
        let columns = list_columns(outputs.iter().map(|(_, expr)| expr));
        let filters = intersect_filters(translate_filters(filters, &self.outputs))?;
        let conjuncts: Vec<&Expr> = self.conjuncts.iter().collect();
        let scan =
            PartScan { conjuncts: &conjuncts, filters: &filters, columns: &columns, context };
        let mut parts: Vec<&Part> = self.get_parts(context)?.iter().collect();
        if prefers_reverse_scan(&filters) {
            parts.reverse();
        }
        let mut emit_values = |_: &Batch, values| sink(values);
        scan.stream_with_state(parts, &mut state, &mut |chunk| {
            evaluate_in_slices(&outputs, &columns, &chunk, context, &mut emit_values)
        })
    }

    /// Estimates the output from a few evenly spaced blocks.
    pub fn sample_row_count(&self, context: &LocalContext) -> Result<u64> {
        const SAMPLE_BLOCK_COUNT: usize = 8;
        let conjuncts: Vec<&Expr> = self.conjuncts.iter().collect();
        let scan = PartScan { conjuncts: &conjuncts, filters: &[], columns: &[], context };
        let parts = self.get_parts(context)?;
        let stride = parts.iter().map(Part::row_count).sum::<usize>() / SAMPLE_BLOCK_COUNT + 1;
        let (mut row, mut estimate) = (stride / 2, 0.0);
        for part in parts {
            while row < part.row_count() {
                estimate +=
                    stride as f64 * scan.measure_selectivity(part, row / BLOCK_ROW_COUNT)?;
                row += stride;
            }
            row -= part.row_count();
        }
        // A sample without a match does not show that the output is empty.
        Ok((estimate as u64).max((stride / BLOCK_ROW_COUNT) as u64))
    }

    fn from_scan(scan: &'a Scan, context: &LocalContext) -> Self {
        let outputs = scan.columns.iter().map(|(column, field)| {
            let data_type = field.data_type.clone();
            let expr = match column {
                ScanColumn::Stored(index) => Expr::column(ColumnId(*index as u32), data_type),
                ScanColumn::RowId => Expr::column(ROW_ID_COLUMN, data_type),
                ScanColumn::HomeName => Expr::literal(Value::from(&*context.rank_name), data_type),
            };
            (field.id, expr)
        });
        Self { scan, conjuncts: Vec::new(), outputs: outputs.collect() }
    }

    fn can_inline_outputs(&self) -> bool {
        self.outputs.iter().all(|(_, expr)| {
            let mut node_count = 0;
            expr.visit(&mut |_| node_count += 1);
            node_count <= MAX_INLINED_NODE_COUNT
        })
    }

    /// Rewrites an expression over the output columns as one over the stored columns.
    fn inline_outputs(&self, expr: &Expr) -> Expr {
        expr.clone().substitute_columns(&|id| {
            self.outputs
                .iter()
                .find(|(output_id, _)| *output_id == id)
                .map(|(_, expr)| expr.clone())
        })
    }

    fn get_parts<'c>(&self, context: &'c LocalContext) -> Result<&'c [Part]> {
        if !self.scan.homes.contains(context.rank) {
            return Ok(&[]);
        }
        let snapshot = context.tables.get(&self.scan.table).ok_or_else(|| {
            Error::internal(format!(
                "table {} is not pinned on {}",
                self.scan.table.0, context.rank_name
            ))
        })?;
        Ok(&snapshot.parts)
    }
}

/// Replaces the filters on a column with one list of keys, if one of them is a short list.
fn intersect_filters(mut filters: Vec<RuntimeFilter>) -> Result<Vec<RuntimeFilter>> {
    const MAX_KEY_COUNT: usize = 1 << 12;
    let has_short_list =
        |filter: &RuntimeFilter| filter.get_keys().is_some_and(|keys| keys.len() <= MAX_KEY_COUNT);
    let mut lists = Vec::new();
    while let Some(index) = filters.iter().position(has_short_list) {
        let mut list = filters.remove(index);
        let column = list.column;
        for other in filters.extract_if(.., |other| other.column == column && !other.is_threshold())
        {
            if let Some(keys) = list.get_keys()
                && let Some(rows) = other.select_rows(keys)?
            {
                list = RuntimeFilter::from_keys(column, keys.take(&rows).into());
            }
        }
        lists.push(list);
    }
    lists.extend(filters);
    Ok(lists)
}

/// Returns the distinct columns that `exprs` read.
fn list_columns<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<ColumnId> {
    let mut columns = Vec::new();
    exprs.into_iter().for_each(|expr| expr.visit(&mut |node| columns.extend(node.as_column())));
    columns.sort_unstable();
    columns.dedup();
    columns
}
