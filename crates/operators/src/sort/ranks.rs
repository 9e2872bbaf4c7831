//! Converts the values of a column to integers in the same order.

use std::borrow::Cow;
use std::cmp::Ordering;

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, Text, Value, canonicalize_float, find_set_indexes};

/// Up to this many dictionary entries per row, the used entries are found with a table.
const MAX_ENTRIES_PER_ROW: usize = 32;

/// Returns integers that compare as the non-NULL values of `column` do.
pub(crate) fn rank_values(column: &Column) -> Cow<'_, [i64]> {
    match &column.data {
        ColumnData::Boolean(values) => map_slice(values, i64::from).into(),
        ColumnData::Integer(values)
        | ColumnData::Decimal { mantissas: values, .. }
        | ColumnData::Interval { lengths: values, .. } => values.into(),
        ColumnData::Float(values) => map_slice(values, rank_float).into(),
        ColumnData::Text { dictionary, codes } => rank_codes(dictionary, codes).into(),
        ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
            rank_items(column.iter(), Value::compare).into()
        }
        ColumnData::Generic(values) => {
            let get_length = |value: &Value| match value {
                Value::Interval(interval) => interval.get_total_microseconds().try_into().ok(),
                _ => value.is_null().then_some(0),
            };
            values.iter().map(get_length).collect::<Option<_>>().unwrap_or_else(|| {
                rank_items(values.iter(), |left, right| left.compare(right)).into()
            })
        }
    }
}

#[inline(always)]
pub(crate) fn rank_float(value: f64) -> i64 {
    let bits = canonicalize_float(value).to_bits() as i64;
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

/// Returns the first eight of `bytes`, padded with zeros, as an integer in the same order.
pub(crate) fn rank_prefix(bytes: &[u8]) -> i64 {
    let pad = || std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
    i64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(pad)) ^ i64::MIN
}

fn rank_codes(dictionary: &[Text], codes: &[u32]) -> Vec<i64> {
    if dictionary.len() > MAX_ENTRIES_PER_ROW * codes.len() {
        return rank_texts(dictionary, codes);
    }
    let mut is_used = vec![false; dictionary.len()];
    codes.iter().for_each(|&code| is_used[code as usize] = true);
    let used_codes = find_set_indexes(&is_used);
    let mut entry_ranks = vec![0; dictionary.len()];
    for (&code, rank) in used_codes.iter().zip(rank_texts(dictionary, &used_codes)) {
        entry_ranks[code as usize] = rank as u32;
    }
    codes.iter().map(|&code| entry_ranks[code as usize].into()).collect()
}

/// Most comparisons read only the eight bytes that follow the common prefix of all texts.
fn rank_texts(dictionary: &[Text], codes: &[u32]) -> Vec<i64> {
    let get_bytes = |code: u32| dictionary[code as usize].as_bytes();
    let common_prefix = codes.iter().map(|&code| get_bytes(code)).reduce(|prefix, text| {
        &prefix[..prefix.iter().zip(text).take_while(|(left, right)| left == right).count()]
    });
    let start = common_prefix.map_or(0, <[u8]>::len);
    let prefixes = codes.iter().map(|&code| rank_prefix(&get_bytes(code)[start..]));
    let mut entries: Vec<(i64, u32)> = prefixes.zip(0..).collect();
    entries.sort_unstable_by_key(|entry| entry.0);
    let get_text = |entry: &(i64, u32)| &dictionary[codes[entry.1 as usize] as usize];
    let (mut ranks, mut rank) = (vec![0; codes.len()], 0);
    for ties in entries.chunk_by_mut(|left, right| left.0 == right.0) {
        ties.sort_unstable_by_key(get_text);
        for run in ties.chunk_by(|left, right| get_text(left) == get_text(right)) {
            run.iter().for_each(|entry| ranks[entry.1 as usize] = rank);
            rank += 1;
        }
    }
    ranks
}

fn rank_items<T>(items: impl Iterator<Item = T>, compare: impl Fn(&T, &T) -> Ordering) -> Vec<i64> {
    let mut entries: Vec<(usize, T)> = items.enumerate().collect();
    entries.sort_unstable_by(|left, right| compare(&left.1, &right.1));
    let mut ranks = vec![0; entries.len()];
    for (rank, run) in (0..).zip(entries.chunk_by(|left, right| compare(&left.1, &right.1).is_eq()))
    {
        run.iter().for_each(|entry| ranks[entry.0] = rank);
    }
    ranks
}

/// Sets `is_change[row]` where `column` differs from its previous row.
pub(crate) fn mark_changes(column: &Column, is_change: &mut [bool]) {
    let Some(later_flags) = is_change.get_mut(1..) else { return };
    let differs = |row: usize| column.compare_at(row, column, row + 1).is_ne();
    let changes = match (&column.data, &column.nulls) {
        (ColumnData::Text { codes, .. }, None) => {
            let pairs = codes.iter().zip(&codes[1..]).enumerate();
            pairs.map(|(row, (left, right))| left != right && differs(row)).collect()
        }
        (ColumnData::Generic(_) | ColumnData::Array { .. } | ColumnData::FloatTerms(_), _)
        | (_, Some(_)) => (0..later_flags.len()).map(differs).collect(),
        _ => {
            let ranks = rank_values(column);
            map_pairs(&ranks, &ranks[1..], |left, right| left != right)
        }
    };
    later_flags.iter_mut().zip(changes).for_each(|(flag, differs)| *flag |= differs);
}
