//! Chooses the keys and the periods of the rollups of a segment.

use cutwise_types::calendar::{
    MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MICROSECONDS_PER_SECOND,
};
use cutwise_types::{DataType, Result, TableSchema};

use super::grouping::{Grouping, KeyCodes, Remainder, Times, Width};
use super::{
    MAX_CATEGORY_COUNT, MAX_HISTOGRAM_VALUE_COUNT, MIN_ROWS_PER_DAILY_ENTRY, MIN_ROWS_PER_KEY,
    MIN_ROWS_PER_SHORT_GROUP,
};
use crate::Segment;

const SHORT_WIDTHS: [i64; 4] = [
    MICROSECONDS_PER_SECOND,
    MICROSECONDS_PER_MINUTE,
    15 * MICROSECONDS_PER_MINUTE,
    MICROSECONDS_PER_HOUR,
];
const LONG_WIDTHS: [Width; 2] = [Width::Month, Width::Unlimited];
const MAX_LARGE_KEY_COUNT: usize = 2;
const MAX_HISTOGRAM_COUNT: usize = 2;

/// The columns by which the rollups of a segment group.
#[derive(Default)]
pub(super) struct Keys {
    /// The columns with the fewest values, in ascending order of those.
    categories: Vec<KeyCodes>,
    /// Other integers and texts. The first is the *main key*.
    large_keys: Vec<KeyCodes>,
    /// Other numbers with few values.
    histogram_keys: Vec<KeyCodes>,
}

pub(super) struct ChosenRollup<'a> {
    pub keys: Vec<&'a KeyCodes>,
    pub grouping: Grouping,
    /// Whether it has only the row counts and the times.
    pub is_histogram: bool,
}

impl Keys {
    pub fn new(
        segment: &Segment,
        schema: &TableSchema,
        check_progress: impl Fn() -> Result<()>,
    ) -> Result<Self> {
        let read_key = |index, max_count| {
            check_progress()?;
            KeyCodes::new(segment, index, max_count)
        };
        let max_count = segment.row_count() / MIN_ROWS_PER_KEY;
        let estimate_count =
            |index| segment.get_sketch(index).map_or(0, |sketch| sketch.estimate_count() as usize);
        let is_candidate = |&index: &usize| {
            !schema.columns[index].is_dropped()
                && segment.is_packed(index)
                && (1..=max_count).contains(&estimate_count(index))
        };
        let mut candidates = Vec::from_iter((0..schema.columns.len()).filter(is_candidate));
        candidates.sort_by_key(|&index| estimate_count(index));
        let (mut keys, mut other_columns) = (Self::default(), Vec::new());
        for index in candidates {
            let data_type = &schema.columns[index].data_type;
            if data_type.is_integer() || data_type.is_text() || *data_type == DataType::Boolean {
                let code_counts = keys.categories.iter().map(|key| key.code_count);
                let max_count = MAX_CATEGORY_COUNT / code_counts.product::<usize>();
                let key = match estimate_count(index) <= max_count {
                    true => read_key(index, max_count)?,
                    false => None,
                };
                other_columns.extend(key.is_none().then_some(index));
                keys.categories.extend(key);
            } else if data_type.is_number()
                && estimate_count(index) <= MAX_HISTOGRAM_VALUE_COUNT
                && keys.histogram_keys.len() < MAX_HISTOGRAM_COUNT
            {
                keys.histogram_keys.extend(read_key(index, max_count)?);
            }
        }
        let is_declared = |index: &usize| {
            schema.primary_key.contains(index)
                || schema.foreign_keys.iter().any(|key| key.columns.contains(index))
        };
        // Identifiers usually precede measures.
        other_columns.sort_by_key(|index| (!is_declared(index), *index));
        for index in other_columns.into_iter().take(MAX_LARGE_KEY_COUNT) {
            keys.large_keys.extend(read_key(index, max_count)?);
        }
        Ok(keys)
    }

    pub fn get_main_key(&self) -> Option<usize> {
        Some(self.large_keys.first()?.column_index)
    }

    /// Returns the most useful rollups first.
    pub fn choose_rollups(
        &self,
        times: &Times<'_>,
        check_progress: impl Fn() -> Result<()>,
    ) -> Result<Vec<ChosenRollup<'_>>> {
        let day = Width::Fixed(times.units_per_day);
        let day_or_longer = [day, LONG_WIDTHS[0], LONG_WIDTHS[1]];
        let mut rollups = self.choose_time_rollups(times, &day_or_longer);
        if let Some(key) = self.large_keys.first() {
            check_progress()?;
            rollups.extend(self.choose_key_rollups(times, key));
        }
        for key in self.large_keys.iter().skip(1) {
            check_progress()?;
            rollups.extend(group_rows(times, &day_or_longer, vec![key], Remainder::None, 0));
        }
        for key in &self.histogram_keys {
            check_progress()?;
            let rollup = group_rows(
                times,
                &day_or_longer,
                vec![key],
                Remainder::None,
                MIN_ROWS_PER_SHORT_GROUP,
            );
            rollups.extend(rollup.map(|rollup| ChosenRollup { is_histogram: true, ..rollup }));
        }
        Ok(rollups)
    }

    /// Returns a rollup by the categories, and one without keys if that has shorter periods.
    fn choose_time_rollups(
        &self,
        times: &Times<'_>,
        long_widths: &[Width],
    ) -> Vec<ChosenRollup<'_>> {
        let short_widths = SHORT_WIDTHS.into_iter().filter(|&width| width < times.units_per_day);
        let short_widths = Vec::from_iter(short_widths.map(Width::Fixed));
        let group_by = |keys: Vec<_>| {
            group_rows(
                times,
                &short_widths,
                keys.clone(),
                Remainder::None,
                MIN_ROWS_PER_SHORT_GROUP,
            )
            .or_else(|| group_rows(times, long_widths, keys, Remainder::None, 0))
        };
        let count_periods = |rollup: &ChosenRollup<'_>| rollup.grouping.periods.len();
        let by_categories = match self.categories.is_empty() {
            true => None,
            false => group_by(self.categories.iter().collect()),
        };
        let period_count = by_categories.as_ref().map_or(0, count_periods);
        let by_time =
            group_by(Vec::new()).filter(|rollup| count_periods(rollup) > 2 * period_count);
        by_time.into_iter().chain(by_categories).collect()
    }

    /// Returns the rollups of the main `key` by month and by day, each with the categories that fit.
    fn choose_key_rollups<'a>(
        &'a self,
        times: &Times<'_>,
        key: &'a KeyCodes,
    ) -> Vec<ChosenRollup<'a>> {
        let list_keys =
            |count: usize| Vec::from_iter([key].into_iter().chain(&self.categories[..count]));
        let (day, category_count) = ([Width::Fixed(times.units_per_day)], self.categories.len());
        let group_with_categories = |widths: &[Width], count: usize, min_rows_per_entry| match count
        {
            0 => group_rows(times, widths, vec![key], Remainder::None, 0),
            _ => group_rows(
                times,
                widths,
                list_keys(count),
                Remainder::SmallGroups,
                min_rows_per_entry,
            ),
        };
        let daily = [category_count, 0]
            .into_iter()
            .find_map(|count| group_with_categories(&day, count, MIN_ROWS_PER_DAILY_ENTRY));
        let monthly = match daily.as_ref().filter(|daily| daily.keys.len() > category_count) {
            // It only spares reading the daily groups, so it must have far fewer.
            Some(ChosenRollup { keys, grouping, .. }) => {
                LONG_WIDTHS.into_iter().find_map(|width| {
                    group_rows(
                        times,
                        &[width],
                        keys.clone(),
                        Remainder::Shared(&grouping.remainder_rows),
                        0,
                    )
                    .filter(|rollup| {
                        4 * rollup.grouping.sample_rows.len() < grouping.sample_rows.len()
                    })
                })
            }
            None => (0..=category_count)
                .rev()
                .find_map(|count| group_with_categories(&LONG_WIDTHS, count, 0)),
        };
        monthly.into_iter().chain(daily).collect()
    }
}

/// Uses the first of `widths` that leaves `min_rows_per_entry`.
fn group_rows<'a>(
    times: &Times<'_>,
    widths: &[Width],
    keys: Vec<&'a KeyCodes>,
    remainder: Remainder<'_>,
    min_rows_per_entry: usize,
) -> Option<ChosenRollup<'a>> {
    let grouping = widths.iter().find_map(|&width| {
        Grouping::new(times, width, &keys, remainder)
            .filter(|grouping| grouping.count_entries() * min_rows_per_entry <= times.values.len())
    })?;
    Some(ChosenRollup { keys, grouping, is_histogram: false })
}
