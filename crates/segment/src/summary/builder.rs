//! Computes the rollups of a segment, and stores the statistics that fit their share of its size.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_types::calendar::MICROSECONDS_PER_HOUR;
use cutwise_types::{Column, ColumnData, DataType, Result, TableSchema};

use super::choice::{ChosenRollup, Keys};
use super::grouping::Times;
use super::statistics::{Measure, StatisticColumns};
use super::{EncodedRollup, RollupLayout, Statistic, StoredStatistic, Summary};
use crate::{Part, PartRows, Segment, SegmentEncoder};

/// The rollups take at most the size of the segment divided by this, or a byte for each row.
const SEGMENT_BYTES_PER_SUMMARY_BYTE: usize = 6;

/// A rollup that has its keys, row counts, least times and remainder.
struct RollupEncoder {
    layout: RollupLayout,
    groups: SegmentEncoder,
    remainder: Option<Bytes>,
    remainder_rows: Vec<u32>,
    group_count: usize,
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
        let is_date = schema.columns[time_column].data_type == DataType::Date;
        let units_per_day = if is_date { 1 } else { 24 * MICROSECONDS_PER_HOUR };
        let times = Times { values, nulls: time_values.nulls.as_deref(), units_per_day };
        let keys = Keys::new(segment, schema, &check_progress)?;
        let rollups = keys.choose_rollups(&times, &check_progress)?;
        let mut statistics = Vec::from_iter(rollups.iter().map(|_| Vec::new()));
        for (index, column) in schema.columns.iter().enumerate().take(segment.column_count()) {
            let has_nulls = segment.get_zone(index).is_some_and(|zone| zone.null_count > 0);
            let is_ordered = column.data_type.is_number() || column.data_type.is_datetime();
            let needs_measure = |rollup: &ChosenRollup<'_>| {
                rollup.keys.iter().all(|key| key.column_index != index)
                    && (!rollup.is_histogram || index == time_column)
            };
            if column.is_dropped()
                || !segment.is_packed(index)
                || !(has_nulls || is_ordered)
                || !rollups.iter().any(needs_measure)
            {
                continue;
            }
            let other_values = (index != time_column).then(|| read_column(index)).transpose()?;
            let values = other_values.as_ref().unwrap_or(&time_values);
            let measure = Measure::new(index, values, column.data_type.is_number());
            for (rollup, statistics) in rollups.iter().zip(&mut statistics) {
                if needs_measure(rollup) {
                    check_progress()?;
                    statistics.extend(measure.compute_statistics(&rollup.grouping));
                }
            }
        }
        let mut budget_bytes =
            segment.row_count().max(segment.count_bytes() / SEGMENT_BYTES_PER_SUMMARY_BYTE);
        let (mut encoders, mut candidates) = (Vec::new(), Vec::new());
        for (rollup, mut statistics) in rollups.into_iter().zip(statistics) {
            check_progress()?;
            let least_times =
                statistics.extract_if(.., |entry| entry.0 == Statistic::Min(time_column));
            let least_times = least_times.collect();
            if let Some(encoder) = RollupEncoder::new(
                segment,
                rollup,
                least_times,
                encoders.last(),
                &mut budget_bytes,
            )? {
                candidates.extend(statistics.into_iter().map(|columns| (encoders.len(), columns)));
                encoders.push(encoder);
            }
        }
        candidates.sort_by_key(|(index, columns)| {
            encoders[*index].group_count * get_omission_weight(columns)
        });
        for (index, columns) in candidates {
            check_progress()?;
            encoders[index].add_statistic(columns, &mut budget_bytes);
        }
        let rollups = encoders.into_iter().map(RollupEncoder::finish).collect();
        Self::encode_file(segment, time_column, keys.get_main_key(), rollups).map(Some)
    }
}

/// The statistics with the greatest product of this and their number of groups are omitted first.
fn get_omission_weight((statistic, columns): &StatisticColumns) -> usize {
    match statistic {
        // A sum of floats takes about three times the space.
        Statistic::Sum(_) if columns[0].1.is_some() => 3,
        Statistic::RowCount | Statistic::ValueCount(_) | Statistic::Sum(_) => 1,
        Statistic::Max(_) => 3,
        Statistic::Min(_) | Statistic::SquareSum(_) => 4,
    }
}

impl RollupEncoder {
    /// Subtracts its size from `budget_bytes`, or returns `None` if that is too small.
    fn new(
        segment: &Segment,
        rollup: ChosenRollup<'_>,
        least_times: Vec<StatisticColumns>,
        previous: Option<&Self>,
        budget_bytes: &mut usize,
    ) -> Result<Option<Self>> {
        let ChosenRollup { keys, grouping, .. } = rollup;
        let shared = previous.filter(|previous| previous.remainder_rows == grouping.remainder_rows);
        let remainder = match shared {
            Some(previous) => previous.remainder.clone(),
            None if grouping.remainder_rows.is_empty() => None,
            None => Some(encode_remainder(segment, &grouping.remainder_rows)?),
        };
        let (group_count, statistics) = (grouping.sample_rows.len(), Vec::new());
        let key_columns = keys.iter().map(|key| key.column_index).collect();
        let layout = RollupLayout { key_columns, periods: grouping.periods, statistics };
        let mut groups = SegmentEncoder::new(group_count);
        let part =
            Part { first_row_id: 0, rows: PartRows::Segment(segment.clone()), deleted: None };
        let key_values = part.take_rows(&layout.key_columns, &grouping.sample_rows)?;
        key_values.columns.iter().for_each(|column| groups.add_column(column));
        let byte_count = groups.estimate_bytes()
            + remainder.as_ref().filter(|_| shared.is_none()).map_or(0, Bytes::len);
        let Some(mut remaining_bytes) = budget_bytes.checked_sub(byte_count) else {
            return Ok(None);
        };
        let mut encoder = Self {
            layout,
            groups,
            remainder,
            remainder_rows: grouping.remainder_rows,
            group_count,
        };
        let counts = vec![(ColumnData::Integer(grouping.row_counts).into(), None)];
        let mut statistics = [(Statistic::RowCount, counts)].into_iter().chain(least_times);
        Ok(statistics.all(|columns| encoder.add_statistic(columns, &mut remaining_bytes)).then(
            || {
                *budget_bytes = remaining_bytes;
                encoder
            },
        ))
    }

    /// Subtracts the size of the statistic from `budget_bytes`, or returns false if that is too small.
    fn add_statistic(
        &mut self,
        (statistic, columns): StatisticColumns,
        budget_bytes: &mut usize,
    ) -> bool {
        let is_added =
            self.groups.add_columns_within(columns.iter().map(|column| &column.0), budget_bytes);
        let RollupLayout { key_columns, statistics, .. } = &mut self.layout;
        for (_, exponent) in columns.into_iter().filter(|_| is_added) {
            let column = key_columns.len() + statistics.len();
            statistics.push((statistic, StoredStatistic { column, exponent }));
        }
        is_added
    }

    fn finish(self) -> EncodedRollup {
        EncodedRollup {
            layout: self.layout,
            groups: self.groups.finish(),
            remainder: self.remainder,
        }
    }
}

/// Copies the ascending `rows` of `segment`.
fn encode_remainder(segment: &Segment, rows: &[u32]) -> Result<Bytes> {
    let mut encoder = SegmentEncoder::new(rows.len());
    for index in 0..segment.column_count() {
        encoder.add_column(&segment.take_column(index, rows)?);
    }
    Ok(encoder.finish())
}
