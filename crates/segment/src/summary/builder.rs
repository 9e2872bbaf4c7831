//! Chooses the rollups of a segment, and the statistics that fit their share of its size.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_types::{Column, ColumnData, DataType, Result, TableSchema};

use super::grouping::{Grouping, KeyCodes, Times};
use super::statistics::{Measure, StatisticColumns};
use super::{RollupLayout, Statistic, StoredStatistic, Summary};
use crate::layout::ColumnFormat;
use crate::{Segment, SegmentEncoder};

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
/// The rollup without keys has the first of these widths that leaves enough rows in a period.
const TIMESTAMP_WIDTHS: [i64; 5] = [SECOND, 60 * SECOND, 900 * SECOND, 3600 * SECOND, DAY];
const MIN_ROWS_PER_PERIOD: usize = 1024;
/// The rows of a day are scanned if it has fewer for each key.
const MIN_ROWS_PER_DAILY_GROUP: usize = 8;
/// A column with fewer rows for each value is no key.
pub const MIN_ROWS_PER_KEY: usize = 24;
/// Columns with few values share one rollup, of at most this many combinations.
pub const MAX_CATEGORY_COUNT: usize = 256;
/// The first other key also gets a rollup with the categories, over the whole segment, if that leaves
/// this many rows a group.
pub const MIN_ROWS_PER_COMBINED_GROUP: usize = 64;
/// This many other columns get a rollup each.
const MAX_LARGE_KEY_COUNT: usize = 2;
/// The rollups take at most the size of the segment divided by this, or `MIN_BUDGET_BYTES`.
const SEGMENT_BYTES_PER_SUMMARY_BYTE: usize = 10;
const MIN_BUDGET_BYTES: usize = 32 << 10;

struct RollupBuilder {
    grouping: Grouping,
    keys: Vec<(usize, Column)>,
    statistics: Vec<StatisticColumns>,
    /// It takes at most the remaining budget divided by this.
    budget_divisor: usize,
}

impl Summary {
    /// Returns the file of the summary of `segment`, or `None` if the table has no time column.
    /// Calls `check_progress` every few milliseconds.
    pub fn encode(
        segment: &Segment,
        schema: &TableSchema,
        check_progress: impl Fn() -> Result<()>,
    ) -> Result<Option<Bytes>> {
        let Some(time_column) = schema.find_time_column() else { return Ok(None) };
        let read_column = |index: usize| -> Result<Column> {
            check_progress()?;
            Ok(Arc::unwrap_or_clone(
                segment.read(&[index], 0..segment.row_count())?.columns.remove(0),
            ))
        };
        let time_values = read_column(time_column)?;
        let ColumnData::Integer(values) = &time_values.data else { return Ok(None) };
        let times = Times { values, nulls: time_values.nulls.as_deref() };
        let is_date = schema.columns[time_column].data_type == DataType::Date;
        let widths: &[i64] = if is_date { &[1] } else { &TIMESTAMP_WIDTHS };
        let (categories, large_keys) = choose_keys(segment, schema, read_column)?;
        let create_rollup = |widths: &[i64], keys: Vec<&KeyCodes>| {
            choose_runs(&times, widths, &keys).map(|runs| RollupBuilder::new(&times, runs, &keys))
        };
        // The most useful come first, because they share the budget in this order.
        let mut rollups = Vec::from_iter(create_rollup(widths, Vec::new()));
        let day_width = &widths[widths.len() - 1..];
        if !categories.is_empty() {
            rollups.extend(create_rollup(day_width, categories.iter().collect()));
            let combined = large_keys
                .first()
                .and_then(|key| create_rollup(&[], [key].into_iter().chain(&categories).collect()));
            let max_group_count = segment.row_count() / MIN_ROWS_PER_COMBINED_GROUP;
            let combined =
                combined.filter(|rollup| rollup.grouping.sample_rows.len() <= max_group_count);
            rollups.extend(combined.map(|rollup| RollupBuilder { budget_divisor: 2, ..rollup }));
        }
        for key in &large_keys {
            check_progress()?;
            rollups.extend(create_rollup(day_width, vec![key]));
        }
        for (index, column) in schema.columns.iter().enumerate().take(segment.column_count()) {
            let has_nulls = segment.get_zone(index).is_some_and(|zone| zone.null_count > 0);
            let is_ordered = column.data_type.is_number() || column.data_type.is_datetime();
            if column.is_dropped() || !is_packed(segment, index) || !(has_nulls || is_ordered) {
                continue;
            }
            let values = read_column(index)?;
            let measure = Measure::new(index, &values, column.data_type.is_number());
            for rollup in
                rollups.iter_mut().filter(|rollup| rollup.keys.iter().all(|key| key.0 != index))
            {
                check_progress()?;
                rollup.statistics.extend(measure.compute_statistics(&rollup.grouping));
            }
        }
        let mut budget_bytes =
            MIN_BUDGET_BYTES.max(segment.count_bytes() / SEGMENT_BYTES_PER_SUMMARY_BYTE);
        let rollups =
            rollups.into_iter().filter_map(|rollup| rollup.encode(time_column, &mut budget_bytes));
        Ok(Some(Self::encode_file(segment, time_column, rollups.collect())))
    }
}

fn is_packed(segment: &Segment, index: usize) -> bool {
    segment.get_layout(index).is_some_and(|layout| !matches!(layout.format, ColumnFormat::Batches))
}

/// Returns the categories, and the other keys with the most useful first.
fn choose_keys(
    segment: &Segment,
    schema: &TableSchema,
    read_column: impl Fn(usize) -> Result<Column>,
) -> Result<(Vec<KeyCodes>, Vec<KeyCodes>)> {
    let max_count = segment.row_count() / MIN_ROWS_PER_KEY;
    let estimate_count =
        |index| segment.get_sketch(index).map_or(0, |sketch| sketch.estimate_count() as usize);
    let is_candidate = |&index: &usize| {
        let column = &schema.columns[index];
        (column.data_type.is_integer()
            || column.data_type.is_text()
            || matches!(column.data_type, DataType::Boolean))
            && !column.is_dropped()
            && is_packed(segment, index)
            && (1..=max_count).contains(&estimate_count(index))
    };
    let is_declared = |index: &usize| {
        schema.primary_key.contains(index)
            || schema.foreign_keys.iter().any(|key| key.columns.contains(index))
    };
    let mut candidates = Vec::from_iter((0..schema.columns.len()).filter(is_candidate));
    candidates.sort_by_key(|&index| estimate_count(index));
    let (mut categories, mut other_columns) = (Vec::<KeyCodes>::new(), Vec::new());
    for index in candidates {
        let max_count =
            MAX_CATEGORY_COUNT / categories.iter().map(|key| key.code_count).product::<usize>();
        let key = match estimate_count(index) <= max_count {
            true => KeyCodes::new(index, read_column(index)?, max_count),
            false => None,
        };
        other_columns.extend(key.is_none().then_some(index));
        categories.extend(key);
    }
    // Identifiers usually precede measures.
    other_columns.sort_by_key(|index| (!is_declared(index), *index));
    let mut large_keys = Vec::new();
    for index in other_columns.into_iter().take(MAX_LARGE_KEY_COUNT) {
        large_keys.extend(KeyCodes::new(index, read_column(index)?, max_count));
    }
    Ok((categories, large_keys))
}

/// Returns the rows of each period. They have the first of `widths` that covers most rows, or none.
fn choose_runs(times: &Times<'_>, widths: &[i64], keys: &[&KeyCodes]) -> Option<Vec<Range<usize>>> {
    let (row_count, code_count) =
        (times.values.len(), keys.iter().map(|key| key.code_count).product::<usize>());
    widths.iter().copied().map(Some).chain([None]).find_map(|width| {
        let mut runs = times.cut_runs(width, (row_count / MIN_ROWS_PER_PERIOD).max(32))?;
        runs.retain(|run| keys.is_empty() || run.len() >= MIN_ROWS_PER_DAILY_GROUP * code_count);
        (4 * runs.iter().map(Range::len).sum::<usize>() >= 3 * row_count).then_some(runs)
    })
}

impl RollupBuilder {
    fn new(times: &Times<'_>, runs: Vec<Range<usize>>, keys: &[&KeyCodes]) -> Self {
        let grouping = Grouping::new(times, runs, keys);
        let take_key = |key: &&KeyCodes| (key.column_index, key.values.take(&grouping.sample_rows));
        let counts = ColumnData::Integer(grouping.row_counts.clone()).into();
        let statistics = vec![(Statistic::RowCount, vec![(counts, None)])];
        Self { keys: keys.iter().map(take_key).collect(), grouping, statistics, budget_divisor: 1 }
    }

    /// Stores the statistics that fit `budget_bytes`, and subtracts their size. Returns `None` if not
    /// even the row counts and the least times fit.
    fn encode(
        mut self,
        time_column: usize,
        budget_bytes: &mut usize,
    ) -> Option<(RollupLayout, Bytes)> {
        let get_priority = |statistic: Statistic| match statistic {
            Statistic::RowCount => 0,
            Statistic::Min(column) if column == time_column => 0,
            Statistic::ValueCount(_) | Statistic::Sum(_) => 1,
            Statistic::Min(_) | Statistic::Max(_) => 2,
            Statistic::SquareSum(_) => 3,
        };
        self.statistics.sort_by_key(|entry| get_priority(entry.0));
        let mut encoder = SegmentEncoder::new(self.grouping.sample_rows.len());
        self.keys.iter().for_each(|(_, values)| encoder.add_column(values));
        let mut statistics = Vec::new();
        for (statistic, columns) in self.statistics {
            if !encoder.add_columns_within(
                columns.iter().map(|column| &column.0),
                *budget_bytes / self.budget_divisor,
            ) {
                match get_priority(statistic) {
                    0 => return None,
                    _ => continue,
                }
            }
            for (_, exponent) in columns {
                statistics.push((
                    statistic,
                    StoredStatistic { column: self.keys.len() + statistics.len(), exponent },
                ));
            }
        }
        let bytes = encoder.finish();
        *budget_bytes = budget_bytes.saturating_sub(bytes.len());
        let key_columns = self.keys.iter().map(|key| key.0).collect();
        Some((RollupLayout { key_columns, periods: self.grouping.periods, statistics }, bytes))
    }
}
