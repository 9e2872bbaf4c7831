//! The window functions that are not aggregates.

use cutwise_algebra::{WindowCall, WindowFunction};
use cutwise_types::simd::map_pairs;
use cutwise_types::{Column, ColumnData, Error, NULL_INDEX, Result, SqlState, Value};

use super::frame::Page;
use super::frame_aggregate::aggregate_frames;

const INVALID_NTILE_ARGUMENT: SqlState = SqlState(*b"22014");
const INVALID_NTH_VALUE_ARGUMENT: SqlState = SqlState(*b"22016");

pub(super) fn compute_call(
    call: &WindowCall,
    page: &Page<'_>,
    page_totals: &mut [Option<Column>],
) -> Result<Column> {
    let partition_starts = &page.partitions.starts;
    let number_rows = |rows: &[u32]| {
        ColumnData::Integer(map_pairs(rows, partition_starts, |row, start| {
            i64::from(row - start) + 1
        }))
    };
    let compute_ratios = |peer_offset: i64, excluded_count: usize| {
        let rows = page.list_peer_starts(peer_offset).into_iter().zip(page.partitions.iter());
        ColumnData::Float(Vec::from_iter(rows.map(|(row, partition)| {
            (row as usize - partition.start) as f64
                / (partition.len() - excluded_count).max(1) as f64
        })))
    };
    Ok(match &call.function {
        WindowFunction::RowNumber => {
            number_rows(&Vec::from_iter(page.rows.start as u32..page.rows.end as u32)).into()
        }
        WindowFunction::Rank => number_rows(&page.list_peer_starts(0)).into(),
        WindowFunction::DenseRank => {
            let peers = &page.sorted.peers;
            let ranks = page.rows.clone().zip(partition_starts).map(|(row, &start)| {
                i64::from(peers.get_index(row) - peers.get_index(start as usize)) + 1
            });
            ColumnData::Integer(ranks.collect()).into()
        }
        WindowFunction::PercentRank => compute_ratios(0, 1).into(),
        WindowFunction::CumeDist => compute_ratios(1, 0).into(),
        WindowFunction::Ntile => compute_tiles(call, page)?,
        WindowFunction::Lag | WindowFunction::Lead => shift_values(call, page)?,
        WindowFunction::FirstValue | WindowFunction::LastValue | WindowFunction::NthValue => {
            page.sorted.gather_values(&call.arguments[0], &select_frame_rows(call, page)?)?
        }
        WindowFunction::Aggregate(aggregate) => aggregate_frames(
            aggregate,
            page.sorted,
            &page.compute_frames(&call.frame)?,
            page_totals,
        )?,
    })
}

fn select_frame_rows(call: &WindowCall, page: &Page<'_>) -> Result<Vec<u32>> {
    let frames = page.compute_frames(&call.frame)?;
    if call.function != WindowFunction::NthValue {
        let is_first = call.function == WindowFunction::FirstValue;
        return Ok(map_pairs(&frames.starts, &frames.ends, move |start, end| match start < end {
            true if is_first => start,
            true => end - 1,
            false => NULL_INDEX,
        }));
    }
    let positions = page.evaluate(&call.arguments[1])?;
    let rows = frames.iter().enumerate().map(|(index, mut frame)| {
        let position =
            get_positive_argument(&positions, index, "nth_value", INVALID_NTH_VALUE_ARGUMENT)?;
        Ok(position
            .and_then(|position| frame.nth(position - 1))
            .map_or(NULL_INDEX, |row| row as u32))
    });
    rows.collect()
}

/// Computes `lag` or `lead`.
fn shift_values(call: &WindowCall, page: &Page<'_>) -> Result<Column> {
    let sign = if call.function == WindowFunction::Lag { -1 } else { 1 };
    let find_source = |(row, partition): (usize, std::ops::Range<usize>), offset: i64| {
        let source = row.wrapping_add_signed(offset.saturating_mul(sign) as isize);
        if partition.contains(&source) { source as u32 } else { NULL_INDEX }
    };
    let rows = page.rows.clone().zip(page.partitions.iter());
    let offsets = match call.arguments.get(1) {
        Some(offset) => page.evaluate(offset)?,
        None => Column::repeat(&Value::Integer(1), page.rows.len()).into(),
    };
    let mut sources: Vec<u32> = match (&offsets.data, &offsets.nulls) {
        (ColumnData::Integer(offsets), None) => {
            rows.zip(offsets).map(|(row, &offset)| find_source(row, offset)).collect()
        }
        _ => Vec::from_iter(rows.zip(offsets.iter()).map(|(row, offset)| {
            offset.as_integer().map_or(NULL_INDEX, |offset| find_source(row, offset))
        })),
    };
    let values = page.sorted.gather_values(&call.arguments[0], &sources)?;
    let Some(default) =
        call.arguments.get(2).filter(|default| default.as_literal() != Some(&Value::Null))
    else {
        return Ok(values);
    };
    for (index, source) in sources.iter_mut().enumerate() {
        let uses_default = *source == NULL_INDEX && !offsets.is_null(index);
        *source = (index + usize::from(uses_default) * page.rows.len()) as u32;
    }
    Ok(Column::concatenate(&[&values, &*page.evaluate(default)?]).take(&sources))
}

/// As in PostgreSQL, the first row of a partition gives its tile count.
fn compute_tiles(call: &WindowCall, page: &Page<'_>) -> Result<Column> {
    let mut first_rows = page.partitions.starts.clone();
    first_rows.dedup();
    let tile_counts = page.sorted.gather_values(&call.arguments[0], &first_rows)?;
    let (mut tiles, mut nulls) = (Vec::with_capacity(page.rows.len()), Vec::new());
    for (index, &first_row) in first_rows.iter().enumerate() {
        let partition = first_row as usize..page.partitions.ends[tiles.len()] as usize;
        let rows = page.rows.start + tiles.len()..partition.end.min(page.rows.end);
        let tile_count =
            get_positive_argument(&tile_counts, index, "ntile", INVALID_NTILE_ARGUMENT)?;
        tiles.extend(rows.map(|row| {
            find_tile(row - partition.start, partition.len(), tile_count.unwrap_or(1)) as i64 + 1
        }));
        nulls.resize(tiles.len(), tile_count.is_none());
    }
    Ok(Column::new(ColumnData::Integer(tiles), Some(nulls)))
}

/// The first `row_count % tile_count` tiles have one more row than the others.
fn find_tile(index: usize, row_count: usize, tile_count: usize) -> usize {
    let (small_length, large_count) = (row_count / tile_count, row_count % tile_count);
    match index.checked_sub(large_count * (small_length + 1)) {
        Some(later_index) => large_count + later_index / small_length,
        None => index / (small_length + 1),
    }
}

fn get_positive_argument(
    column: &Column,
    row: usize,
    function_name: &str,
    state: SqlState,
) -> Result<Option<usize>> {
    match column.get_value(row).as_integer() {
        Some(..=0) => {
            Err(Error::new(state, format!("argument of {function_name} must be greater than zero")))
        }
        argument => Ok(argument.map(|argument| argument as usize)),
    }
}
