//! Finds the build rows that may satisfy a join's inequalities, without testing each pair.
//!
//! The rows of a key are sorted by one value, so its bounds select a range by binary search. A second
//! value, such as the end of a period, is searched through links to earlier rows with a greater one.
//! Values are compared by their *codes*, integers in the same order that may tie where the values do
//! not, so the join still tests its whole condition on each candidate.

use std::mem::discriminant;

use cutwise_algebra::{RangeCondition, Ranking};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, DataType, Value};

use super::batch_search::{Search, find_partition_points};
use super::residual::ResidualInputs;
use crate::relation::take_indexes;

pub(super) const RANGE_INDEX_BYTES_PER_ROW: usize = 48;
/// The entries that this many searches read are still in the first-level cache afterwards.
pub(super) const SEARCH_BATCH_LENGTH: usize = 64;

pub(super) struct RangeIndex<'a> {
    /// Codes are negated where necessary, so that this bounds `sort_codes` from above.
    upper: RangeCondition<'a>,
    /// Bounds `sort_codes` from below, or the end codes if the index `has_end_codes`.
    lower: Option<RangeCondition<'a>>,
    /// The entries of key `i` are `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u32>,
    has_end_codes: bool,
    sort_codes: Vec<i64>,
    entries: Vec<Entry>,
    /// For each key, the result of its latest search. Probe rows are often in time order.
    hints: Vec<Cursor>,
    /// For each key, the codes on both sides of its latest upper bound. No entry is between them.
    gaps: Vec<(i64, i64)>,
    /// For each key, the first entry that may still be a candidate.
    first_entries: Vec<u32>,
    /// If set, a probe row needs only this many matches, and the candidates that tie with them.
    pub match_limit: Option<usize>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// `i64::MAX` in an index without end codes.
    end_code: i64,
    row: u32,
    /// One past the latest earlier entry of the key that has a greater end code.
    skip_target: u32,
}

/// The entries that remain to be tested for a probe row.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor {
    pub probe_row: u32,
    start: u32,
    end: u32,
}

impl Cursor {
    pub fn has_entries(&self) -> bool {
        self.end > self.start
    }
}

impl<'a> RangeIndex<'a> {
    /// Returns the conditions to search, or `None` if `residual` has none.
    pub fn choose_conditions(
        residual: &'a Expr,
        build_columns: &[ColumnId],
    ) -> Option<(RangeCondition<'a>, Option<RangeCondition<'a>>)> {
        let mut conditions =
            RangeCondition::list_conditions(residual, &|id| build_columns.contains(&id));
        conditions.retain(|condition| {
            have_comparable_codes(condition.value.get_type(), condition.bound.get_type())
        });
        conditions.sort_by_key(|condition| (condition.accepts_null, !condition.is_upper_bound));
        // Opposite conditions that share an operand are the two ends of one period.
        let period = conditions.iter().find_map(|first| {
            let second = conditions.iter().find(|second| {
                second.is_upper_bound != first.is_upper_bound
                    && (second.value == first.value || second.bound == first.bound)
            });
            Some((*first, Some(*second?)))
        });
        period.or_else(|| Some((*conditions.first()?, conditions.get(1).copied())))
    }

    /// Returns conditions with which the candidates come in the order of `ranking`, if there are any.
    pub fn choose_ranked_conditions(
        residual: &'a Expr,
        ranking: &Ranking,
        inputs: &ResidualInputs<'_>,
    ) -> Option<(RangeCondition<'a>, Option<RangeCondition<'a>>)> {
        let mut conditions =
            RangeCondition::list_conditions(residual, &|id| inputs.build_columns.contains(&id));
        conditions.retain(|condition| {
            have_comparable_codes(condition.value.get_type(), condition.bound.get_type())
        });
        // An aggregate below the join may output one value in two columns.
        let compute_codes = |expr| {
            let values = evaluate(expr, inputs.build_columns, inputs.build_rows).ok()?;
            Some((encode_column(&values, false, 0), values.nulls.clone()))
        };
        let is_key = |value| {
            value == &ranking.key.expr
                || compute_codes(value)
                    .is_some_and(|codes| Some(codes) == compute_codes(&ranking.key.expr))
        };
        let index = conditions
            .iter()
            .position(|condition| ranking.may_start_at(condition) && is_key(condition.value))?;
        let first = conditions.remove(index);
        Some((
            first,
            conditions.into_iter().find(|other| {
                other.value != first.value || other.is_upper_bound != first.is_upper_bound
            }),
        ))
    }

    /// `offsets` divides `rows` by key. Returns `None` if a value fails for a row that may have no pair.
    pub fn new(
        (upper, lower): (RangeCondition<'a>, Option<RangeCondition<'a>>),
        inputs: &ResidualInputs<'_>,
        offsets: &[u32],
        rows: &[u32],
    ) -> Option<Self> {
        let encode_values = |condition: &RangeCondition, is_upper: bool| {
            let values = evaluate(condition.value, inputs.build_columns, inputs.build_rows).ok()?;
            let null_code = if condition.accepts_null == is_upper { i64::MIN } else { i64::MAX };
            Some(encode_column(&values, condition.is_upper_bound != is_upper, null_code))
        };
        let groups = || offsets.windows(2).map(|pair| pair[0] as usize..pair[1] as usize);
        let mut sort_codes = take_indexes(&encode_values(&upper, true)?, rows);
        let (mut rows, mut entries) = (rows.to_vec(), Vec::new());
        for group in groups() {
            if !sort_codes[group.clone()].is_sorted() {
                entries.extend(group.clone().map(|entry| (sort_codes[entry], rows[entry])));
                entries.sort_unstable_by_key(|entry| entry.0);
                for (entry, sorted) in group.zip(entries.drain(..)) {
                    (sort_codes[entry], rows[entry]) = sorted;
                }
            }
        }
        let bounds_sort_codes = |lower: &RangeCondition| {
            lower.value == upper.value
                && lower.is_upper_bound != upper.is_upper_bound
                && !lower.accepts_null
                && !upper.accepts_null
        };
        let mut entries = Vec::from_iter(rows.iter().map(|&row| Entry {
            end_code: i64::MAX,
            row,
            skip_target: 0,
        }));
        let end_condition = lower.filter(|lower| !bounds_sort_codes(lower));
        if let Some(condition) = &end_condition {
            let end_codes = encode_values(condition, false)?;
            entries.iter_mut().for_each(|entry| entry.end_code = end_codes[entry.row as usize]);
            for group in groups() {
                for index in group.clone() {
                    let mut target = index;
                    while target > group.start
                        && entries[target - 1].end_code <= entries[index].end_code
                    {
                        target = entries[target - 1].skip_target as usize;
                    }
                    entries[index].skip_target = target as u32;
                }
            }
        }
        let hints = vec![Cursor::default(); offsets.len()];
        let (offsets, first_entries) = (offsets.to_vec(), offsets.to_vec());
        Some(Self {
            upper,
            lower,
            offsets,
            has_end_codes: end_condition.is_some(),
            sort_codes,
            entries,
            gaps: vec![(i64::MAX, i64::MIN); hints.len()],
            hints,
            first_entries,
            match_limit: None,
        })
    }

    /// Returns the inclusive lower and upper bound of each row of `chunk`.
    pub fn encode_bounds(&self, columns: &[ColumnId], chunk: &Batch) -> [Vec<i64>; 2] {
        [(self.lower, false), (Some(self.upper), true)].map(|(condition, is_upper)| {
            let (unbounded, step) = if is_upper { (i64::MAX, -1) } else { (i64::MIN, 1) };
            let codes = condition.and_then(|condition| {
                let bounds = evaluate(condition.bound, columns, chunk).ok()?;
                let null_code = if condition.accepts_null_bound { unbounded } else { !unbounded };
                let codes = encode_column(&bounds, condition.is_upper_bound != is_upper, null_code);
                Some(match condition.is_strict && matches!(bounds.data, ColumnData::Integer(_)) {
                    true => map_slice(&codes, move |code| {
                        if code == null_code { code } else { code.saturating_add(step) }
                    }),
                    false => codes,
                })
            });
            codes.unwrap_or_else(|| vec![unbounded; chunk.row_count])
        })
    }

    /// Returns `probe_rows` without those whose bounds are in the gap that the last search of their key
    /// found. Many rows in time order fall between two build rows.
    pub fn skip_empty_ranges(
        &self,
        probe_rows: &[u32],
        key_ids: &[u32],
        [lower_bounds, upper_bounds]: &[Vec<i64>; 2],
    ) -> Vec<u32> {
        if self.lower.is_none() || self.has_end_codes {
            return probe_rows.to_vec();
        }
        let (mut rows, mut count) = (probe_rows.to_vec(), 0);
        for &row in probe_rows {
            let (start, end) = self.gaps[key_ids[row as usize] as usize];
            rows[count] = row;
            count += usize::from(
                (lower_bounds[row as usize] <= start) | (upper_bounds[row as usize] >= end),
            );
        }
        rows.truncate(count);
        rows
    }

    /// Returns a cursor for each of `probe_rows`, which index `key_ids` and `bounds`.
    pub fn open_cursors(
        &mut self,
        probe_rows: &[u32],
        key_ids: &[u32],
        [lower_bounds, upper_bounds]: &[Vec<i64>; 2],
    ) -> Vec<Cursor> {
        let rows = || probe_rows.iter().map(|&row| (row as usize, key_ids[row as usize] as usize));
        let mut searches = Vec::from_iter(rows().map(|(row, key)| Search {
            bound: upper_bounds[row],
            start: self.offsets[key],
            end: self.offsets[key + 1],
            hint: self.hints[key].end,
        }));
        let ends = find_partition_points(&self.sort_codes, &searches, |code, upper| code <= upper);
        let starts = if self.lower.is_some() && !self.has_end_codes {
            for (search, (row, key)) in searches.iter_mut().zip(rows()) {
                (search.bound, search.hint) = (lower_bounds[row], self.hints[key].start);
            }
            find_partition_points(&self.sort_codes, &searches, |code, lower| code < lower)
        } else {
            searches.iter().map(|search| search.start).collect()
        };
        // Reading all first candidates here overlaps their cache misses.
        let candidates = ends.iter().map(|&end| self.entries[end.saturating_sub(1) as usize].row);
        std::hint::black_box(candidates.fold(0, u32::wrapping_add));
        let cursors = rows().zip(starts).zip(ends).map(|(((row, key), start), end)| {
            if self.lower.is_some() && !self.has_end_codes {
                let (first, last) = (self.offsets[key] as usize, self.offsets[key + 1] as usize);
                let (earlier, later) = self.sort_codes[first..last].split_at(end as usize - first);
                self.gaps[key] =
                    (*earlier.last().unwrap_or(&i64::MIN), *later.first().unwrap_or(&i64::MAX));
            }
            self.hints[key] = Cursor { probe_row: row as u32, start, end };
            self.hints[key]
        });
        cursors.collect()
    }

    /// Advances `cursor` past `quota` candidates, and returns their build rows. With a `match_limit`,
    /// it does not stop between two that tie.
    #[inline]
    pub fn take_candidates(
        &self,
        cursor: &mut Cursor,
        bounds: &[Vec<i64>; 2],
        mut quota: usize,
    ) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let is_tied = || {
                let next = cursor.end as usize;
                self.match_limit.is_some()
                    && cursor.has_entries()
                    && self.sort_codes[next - 1] == self.sort_codes[next]
            };
            if quota == 0 && !is_tied() {
                return None;
            }
            quota = quota.saturating_sub(1);
            self.take_candidate(cursor, bounds)
        })
    }

    #[inline]
    fn take_candidate(&self, cursor: &mut Cursor, bounds: &[Vec<i64>; 2]) -> Option<u32> {
        let lower = bounds[0][cursor.probe_row as usize];
        while cursor.end > cursor.start {
            let entry = self.entries[cursor.end as usize - 1];
            if entry.end_code >= lower {
                cursor.end -= 1;
                return Some(entry.row);
            }
            cursor.end = entry.skip_target;
        }
        None
    }

    /// Excludes from `cursor` the first entries of its key, as far as their rows are matched.
    pub fn skip_matched_rows(&mut self, cursor: &mut Cursor, key_id: u32, is_matched: &[bool]) {
        let (first, end) =
            (&mut self.first_entries[key_id as usize], self.offsets[key_id as usize + 1]);
        while *first < end && is_matched[self.entries[*first as usize].row as usize] {
            *first += 1;
        }
        cursor.start = cursor.start.max(*first);
    }

    pub fn restore_skipped_rows(&mut self) {
        self.first_entries.clone_from(&self.offsets);
    }
}

fn have_comparable_codes(left: &DataType, right: &DataType) -> bool {
    left.is_integer() && right.is_integer() || discriminant(left) == discriminant(right)
}

fn encode_column(column: &Column, is_negated: bool, null_code: i64) -> Vec<i64> {
    let mask = -i64::from(is_negated);
    let mut codes = match &column.data {
        ColumnData::Integer(values) => map_slice(values, move |value| value ^ mask),
        ColumnData::Float(values) => map_slice(values, move |value| encode_float(value) ^ mask),
        _ => column.iter().map(|value| encode_value(&value) ^ mask).collect(),
    };
    for (code, &is_null) in codes.iter_mut().zip(column.nulls.as_deref().unwrap_or_default()) {
        *code = if is_null { null_code } else { *code };
    }
    codes
}

/// All values of a type without codes tie.
fn encode_value(value: &Value) -> i64 {
    match value {
        Value::Integer(integer) => *integer,
        Value::Float(float) => encode_float(*float),
        Value::Numeric(numeric) => encode_float(numeric.to_f64()),
        Value::Text(text) => {
            let prefix = std::array::from_fn(|index| *text.as_bytes().get(index).unwrap_or(&0));
            i64::from_be_bytes(prefix) ^ i64::MIN
        }
        _ => 0,
    }
}

/// In SQL, NaN is the greatest value and both zeros are equal.
fn encode_float(value: f64) -> i64 {
    let magnitude = value.abs().to_bits() as i64;
    match value {
        _ if value.is_nan() => i64::MAX,
        ..0.0 => -magnitude,
        _ => magnitude,
    }
}
