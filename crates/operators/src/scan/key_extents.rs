//! The *extent* of a key is the range of its stored times. Summaries tell it for a hundredth of a scan.
//!
//! A search for a key's rows between two times need not read the blocks outside its extent. That matters
//! for a key that has moved: the times of its other holder mostly lie outside.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction, find_time_column};
use cutwise_expression::{ColumnId, Expr, Function, evaluate};
use cutwise_segment::{Part, TableSnapshot};
use cutwise_types::{Batch, Column, ColumnData, Result};

use super::part_scanner::{PartScan, get_segment};
use super::partials::aggregate_scan;
use super::summaries::has_usable_summary;
use super::{ROW_ID_COLUMN, ScanPipeline, list_columns};
use crate::LocalContext;
use crate::aggregate::Aggregation;
use crate::collector::collect_rows;
use crate::keys::{Access, ValueMap};
use crate::runtime_filter::RuntimeFilter;
use crate::stream::Sink;

/// More keys seldom leave a block that none of them needs.
pub(crate) const MAX_KEY_COUNT: usize = 1 << 12;
/// A scan of fewer than this many times the least rows on codes takes about as long as finding extents.
const MIN_SIZE_FACTOR: usize = 16;
/// At most one row in this many may lack a summary.
const MIN_ROWS_PER_SCANNED_ROW: usize = 4;

/// The least and the greatest time. `None` if there is no time.
pub(crate) type Extent = Option<[i64; 2]>;

/// Returns the operand of `time` if that only replaces NULL by a constant.
pub(crate) fn remove_default(time: &Expr) -> &Expr {
    match time.as_call() {
        Some((Function::Coalesce, [first, Expr::Literal { .. }]))
            if first.get_type() == time.get_type() =>
        {
            first
        }
        _ => time,
    }
}

impl ScanPipeline<'_> {
    /// Returns a superset of the extent of each of `keys`, which are values of the stored column `key`.
    /// Returns `None` if that would cost much. A NULL key has no extent.
    pub(super) fn find_extents(
        &self,
        [key, time]: [&Expr; 2],
        keys: &Arc<Column>,
        context: &LocalContext,
    ) -> Result<Option<Vec<Extent>>> {
        let Some(key_column) =
            key.as_column().filter(|&id| id != ROW_ID_COLUMN && keys.len() <= MAX_KEY_COUNT)
        else {
            return Ok(None);
        };
        let create_call =
            |function| AggregateCall::new(function, vec![time.clone()], time.get_type().clone());
        let calls = [AggregateFunction::Min, AggregateFunction::Max].map(create_call).into();
        let aggregation = Aggregation { keys: vec![key.clone()], calls };
        let filters = &[RuntimeFilter::from_keys(key_column, keys.clone())];
        let scan =
            PartScan { conjuncts: &[], filters, columns: &list_columns([key, time]), context };
        let parts = Vec::from_iter(self.list_candidate_parts(context)?.into_iter().cloned());
        let (row_count, min_row_count) = (
            parts.iter().map(Part::row_count).sum::<usize>(),
            context.resources.limits.min_coded_row_count,
        );
        let scanned_parts =
            parts.chunks(1).filter(|part| !has_usable_summary(&scan, &aggregation, part));
        if min_row_count > 0
            && (row_count < MIN_SIZE_FACTOR * min_row_count
                || MIN_ROWS_PER_SCANNED_ROW
                    * scanned_parts.map(|part| part[0].row_count()).sum::<usize>()
                    > row_count)
        {
            return Ok(None);
        }
        // The scan that follows reports these rows.
        let scan = PartScan {
            context: &LocalContext { progress_listener: None, ..context.clone() },
            ..scan
        };
        let select_groups = |sink: &mut Sink<'_>| {
            aggregate_scan(&scan, &aggregation, false, &parts, &mut |groups| {
                sink(groups.take(&filters[0].select_rows(&groups.columns[0])?.unwrap_or_default()))
            })
        };
        let (groups, _reservation) = collect_rows(3, context, select_groups)?;
        let mut map = ValueMap::default();
        let ids = map.map_values(&groups.columns[0], Access::Insert);
        let mut extents = vec![None; ids.len()];
        for (row, id) in ids.into_iter().enumerate() {
            let [min, max] = [1, 2].map(|index| groups.columns[index].get_value(row).as_integer());
            extents[id as usize] = min.zip(max).map(Into::into);
        }
        Ok(Some(
            map.map_values(keys, Access::Find)
                .into_iter()
                .map(|id| *extents.get(id as usize)?)
                .collect(),
        ))
    }

    /// `key` and `time` are expressions of the output, and each of `keys` has one of `ranges`. Returns a
    /// context in which the scan lacks blocks that have neither a NULL time nor a key within its range.
    pub fn restrict_to_ranges(
        &self,
        [key, time]: [&Expr; 2],
        keys: &Arc<Column>,
        ranges: &[Extent],
        context: &LocalContext,
    ) -> Result<Option<LocalContext>> {
        let time = self.inline_outputs(remove_default(time));
        let Some(column) = find_time_column(&time).filter(|&id| id != ROW_ID_COLUMN) else {
            return Ok(None);
        };
        let mut stored_time = time.clone();
        time.visit(&mut |node| {
            node.as_column().into_iter().for_each(|_| stored_time = node.clone())
        });
        let Some(extents) =
            self.find_extents([&self.inline_outputs(key), &stored_time], keys, context)?
        else {
            return Ok(None);
        };
        let Some(extents) = map_extents(&time, column, &extents) else { return Ok(None) };
        let intersect = |(extent, range): (Extent, &Extent)| {
            let (extent, range) = (extent?, (*range)?);
            Some([extent[0].max(range[0]), extent[1].min(range[1])]).filter(|[min, max]| min <= max)
        };
        let mut ranges = Vec::from_iter(extents.into_iter().zip(ranges).filter_map(intersect));
        ranges.sort_unstable();
        (1..ranges.len())
            .for_each(|index| ranges[index][1] = ranges[index][1].max(ranges[index - 1][1]));
        let is_needed = |[min, max]: [i64; 2]| {
            ranges[..ranges.partition_point(|range| range[0] <= max)]
                .last()
                .is_some_and(|range| range[1] >= min)
        };
        let mut parts = Vec::from_iter(self.list_candidate_parts(context)?.into_iter().cloned());
        for part in &mut parts {
            let Some(segment) = get_segment(part).cloned() else { continue };
            let get_extent = |index| {
                let zone = segment.get_block_zone(column.0 as usize, index)?;
                let (min, max) = zone.range.as_ref().filter(|_| zone.null_count == 0)?;
                Some([min.as_integer()?, max.as_integer()?])
            };
            let extents = map_extents(
                &time,
                column,
                &Vec::from_iter((0..segment.block_count()).map(get_extent)),
            );
            let deleted = Arc::make_mut(part.deleted.get_or_insert_default());
            for (index, _) in extents
                .into_iter()
                .flatten()
                .enumerate()
                .filter(|(_, extent)| !extent.is_none_or(is_needed))
            {
                let rows = segment.get_block_rows(index);
                deleted.insert_range(rows.start as u32..rows.end as u32);
            }
        }
        let mut context = context.clone();
        context.tables.insert(self.scan.table, Arc::new(TableSnapshot { parts }));
        Ok(Some(context))
    }
}

/// Applies `time`, a nondecreasing function of `column`. Returns `None` after an error.
fn map_extents(time: &Expr, column: ColumnId, extents: &[Extent]) -> Option<Vec<Extent>> {
    let bounds = Vec::from_iter(extents.iter().flatten().flatten().copied());
    let bounds = Batch {
        row_count: bounds.len(),
        columns: vec![Arc::new(ColumnData::Integer(bounds).into())],
    };
    let images = evaluate(time, &[column], &bounds).ok()?;
    let images = images.iter().map(|image| image.as_integer()).collect::<Option<Vec<_>>>()?;
    let mut images = images.as_chunks().0.iter().copied();
    Some(extents.iter().map(|extent| extent.and_then(|_| images.next())).collect())
}
