//! Finds the build rows that may satisfy a join's inequalities, without testing each pair.
//!
//! The rows of a key are sorted by one value, so its bounds select a range by binary search. A second
//! value, such as the end of a period, is searched through links to earlier rows with a greater one.
//! Values are compared by their *codes*, integers in the same order that may tie where the values do
//! not, so the join still tests its whole condition on each candidate.

use std::mem::discriminant;

use cutwise_algebra::RangeCondition;
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, DataType, Value};

use super::residual::ResidualInputs;
use crate::relation::take_indexes;

pub(super) const RANGE_INDEX_BYTES_PER_ROW: usize = 48;

pub(super) struct RangeIndex<'a> {
    /// Codes are negated where necessary, so that this bounds `sort_codes` from above.
    upper: RangeCondition<'a>,
    /// Bounds `sort_codes` from below, or `end_codes` if there are any.
    lower: Option<RangeCondition<'a>>,
    /// The entries of key `i` are `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u32>,
    rows: Vec<u32>,
    sort_codes: Vec<i64>,
    end_codes: Vec<i64>,
    /// One past the latest earlier entry of the key that has a greater end code.
    skip_targets: Vec<u32>,
    /// For each key, the result of its latest search. Probe rows are often in time order.
    hints: Vec<Cursor>,
    /// For each key, the first entry that may still be a candidate.
    first_entries: Vec<u32>,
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
        let (mut end_codes, mut skip_targets) = (Vec::new(), Vec::<u32>::new());
        if let Some(lower) = lower.filter(|lower| !bounds_sort_codes(lower)) {
            end_codes = take_indexes(&encode_values(&lower, false)?, &rows);
            for group in groups() {
                for entry in group.clone() {
                    let mut target = entry;
                    while target > group.start && end_codes[target - 1] <= end_codes[entry] {
                        target = skip_targets[target - 1] as usize;
                    }
                    skip_targets.push(target as u32);
                }
            }
        }
        let hints = vec![Cursor::default(); offsets.len()];
        let (offsets, first_entries) = (offsets.to_vec(), offsets.to_vec());
        Some(Self {
            upper,
            lower,
            offsets,
            rows,
            sort_codes,
            end_codes,
            skip_targets,
            hints,
            first_entries,
        })
    }

    pub fn has_two_bounds(&self) -> bool {
        self.lower.is_some()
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

    #[inline]
    pub fn open_cursor(&mut self, probe_row: u32, key_id: u32, bounds: &[Vec<i64>; 2]) -> Cursor {
        let key = key_id as usize;
        let (lower, upper) = (bounds[0][probe_row as usize], bounds[1][probe_row as usize]);
        let (mut start, hint) = (self.first_entries[key], self.hints[key]);
        let end =
            self.find_partition_point(start, self.offsets[key + 1], hint.end, |code| code <= upper);
        if self.lower.is_some() && self.end_codes.is_empty() {
            start = self.find_partition_point(start, end, hint.start, |code| code < lower);
        }
        self.hints[key] = Cursor { probe_row, start, end };
        self.hints[key]
    }

    /// Tries the entries around `hint` before the whole range.
    #[inline]
    fn find_partition_point(
        &self,
        start: u32,
        end: u32,
        hint: u32,
        is_before: impl Fn(i64) -> bool,
    ) -> u32 {
        const HINTED_ENTRY_COUNT: u32 = 4;
        let test_entry = |entry: u32| is_before(self.sort_codes[entry as usize]);
        let mut low = hint.max(start).min(end);
        let mut high = end.min(low + HINTED_ENTRY_COUNT);
        if (low > start && !test_entry(low - 1)) | (high < end && test_entry(high)) {
            (low, high) = (start, end);
        }
        low + self.sort_codes[low as usize..high as usize].partition_point(|&code| is_before(code))
            as u32
    }

    /// Advances `cursor` to its next candidate, and returns that build row.
    #[inline]
    pub fn take_candidate(&self, cursor: &mut Cursor, bounds: &[Vec<i64>; 2]) -> Option<u32> {
        let lower = bounds[0][cursor.probe_row as usize];
        while cursor.end > cursor.start {
            let entry = cursor.end as usize - 1;
            if self.end_codes.get(entry).is_none_or(|&code| code >= lower) {
                cursor.end -= 1;
                return Some(self.rows[entry]);
            }
            cursor.end = self.skip_targets[entry];
        }
        None
    }

    /// Excludes from later searches the first entries of a key, as far as their rows are matched.
    pub fn skip_matched_rows(&mut self, key_id: u32, is_matched: &[bool]) {
        let (first, end) =
            (&mut self.first_entries[key_id as usize], self.offsets[key_id as usize + 1]);
        while *first < end && is_matched[self.rows[*first as usize] as usize] {
            *first += 1;
        }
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
