//! Kernels for comparisons and `IN` lists.

use std::cmp::Ordering;

use cutwise_types::simd::{map_pairs, take_indexes};
use cutwise_types::{Column, ColumnData, Text, Value};
use foldhash::HashSet;

use super::datum::{Datum, Primitives, align_decimals};
use crate::Function;

/// Up to this length, one vectorized pass for each list item is faster than hashing each row.
const MAX_SCANNED_LIST_LENGTH: usize = 6;

pub fn compare_inputs(comparison: Function, left: &Datum, right: &Datum) -> Option<Vec<bool>> {
    let integers = (left.as_integers().zip(right.as_integers()))
        .or_else(|| left.as_lengths().zip(right.as_lengths()))
        .or_else(|| rank_texts(left.as_column()?, right.as_column()?));
    if let Some((left, right)) =
        integers.or_else(|| align_decimals(left, right).map(|(left, right, _)| (left, right)))
    {
        return Some(compare_primitives(
            comparison,
            &left,
            &right,
            |left, right| left == right,
            |left, right| left < right,
        ));
    }
    if let Some((left, right)) = left.as_floats().zip(right.as_floats()) {
        let is_equal = |left: f64, right: f64| (left == right) | (left.is_nan() & right.is_nan());
        let is_less = |left: f64, right: f64| (left < right) | (right.is_nan() & !left.is_nan());
        return Some(compare_primitives(comparison, &left, &right, is_equal, is_less));
    }
    if let Some((left, right)) = left.as_booleans().zip(right.as_booleans()) {
        let is_less = |left: bool, right: bool| !left & right;
        return Some(compare_primitives(
            comparison,
            &left,
            &right,
            |left, right| left == right,
            is_less,
        ));
    }
    match (left, right) {
        (Datum::Column(left), Datum::Column(right))
            if !matches!(left.data, ColumnData::Text { .. }) =>
        {
            Some(
                (0..left.len())
                    .map(|row| comparison.accepts_ordering(left.compare_at(row, right, row)))
                    .collect(),
            )
        }
        _ => None,
    }
}

/// Evaluates `left IS NOT DISTINCT FROM right`.
pub fn test_identity(left: &Datum, right: &Datum, row_count: usize) -> Option<Vec<bool>> {
    let is_equal = compare_inputs(Function::Equal, left, right)?;
    let [left_nulls, right_nulls] = [left, right]
        .map(|input| input.get_nulls(row_count).unwrap_or_else(|| vec![false; row_count].into()));
    let null_counts =
        map_pairs(&left_nulls, &right_nulls, |left, right| u8::from(left) + u8::from(right));
    Some(map_pairs(&is_equal, &null_counts, |is_equal, count| {
        is_equal & (count == 0) | (count == 2)
    }))
}

/// Returns integers that compare as the texts of two columns do, if their dictionaries are short.
fn rank_texts<'a>(
    left: &Column,
    right: &Column,
) -> Option<(Primitives<'a, i64>, Primitives<'a, i64>)> {
    const MIN_ROWS_PER_ENTRY: usize = 8;
    let (
        ColumnData::Text { dictionary, codes },
        ColumnData::Text { dictionary: right_dictionary, codes: right_codes },
    ) = (&left.data, &right.data)
    else {
        return None;
    };
    (MIN_ROWS_PER_ENTRY * (dictionary.len() + right_dictionary.len()) <= codes.len())
        .then_some(())?;
    let mut texts = Vec::from_iter(dictionary.iter().chain(right_dictionary.iter()));
    texts.sort_unstable();
    let rank_rows = |dictionary: &[Text], codes| {
        let ranks =
            dictionary.iter().map(|text| texts.partition_point(|other| *other < text) as i64);
        Primitives::Vector(take_indexes(&Vec::from_iter(ranks), codes).into())
    };
    Some((rank_rows(dictionary, codes), rank_rows(right_dictionary, right_codes)))
}

fn compare_primitives<'a, T: Copy>(
    comparison: Function,
    left: &Primitives<'a, T>,
    right: &Primitives<'a, T>,
    is_equal: impl Fn(T, T) -> bool,
    is_less: impl Fn(T, T) -> bool,
) -> Vec<bool> {
    use Function::*;
    let is_negated = matches!(comparison, NotEqual | GreaterOrEqual | LessOrEqual);
    let (left, right) =
        if matches!(comparison, Greater | LessOrEqual) { (right, left) } else { (left, right) };
    match comparison {
        Equal | NotEqual => {
            left.zip_with(right, move |left, right| is_equal(left, right) != is_negated)
        }
        _ => left.zip_with(right, move |left, right| is_less(left, right) != is_negated),
    }
}

/// Selects `right` where its order relative to `left` is `direction`. Neither has a NULL.
pub fn select_extremes(direction: Ordering, left: &Datum, right: &Datum) -> Option<ColumnData> {
    let is_greatest = direction.is_gt();
    let select_integer =
        move |left: i64, right: i64| if is_greatest { left.max(right) } else { left.min(right) };
    if let Some((left, right)) = left.as_integers().zip(right.as_integers()) {
        return Some(ColumnData::Integer(left.zip_with(&right, select_integer)));
    }
    if let Some(((left, scale), (right, right_scale))) = left.as_decimals().zip(right.as_decimals())
    {
        return (scale == right_scale).then(|| ColumnData::Decimal {
            scale,
            mantissas: left.zip_with(&right, select_integer),
        });
    }
    let select = move |left: f64, right: f64| {
        let (lower, upper) = if is_greatest { (left, right) } else { (right, left) };
        if (lower < upper) | (upper.is_nan() & !lower.is_nan()) { right } else { left }
    };
    Some(ColumnData::Float(left.as_floats()?.zip_with(&right.as_floats()?, select)))
}

/// Tests each dictionary entry or each row, whichever are fewer.
fn test_text(data: &ColumnData, test: impl Fn(&str) -> bool) -> Option<Vec<bool>> {
    let ColumnData::Text { dictionary, codes } = data else { return None };
    if codes.len() <= dictionary.len() {
        return Some(codes.iter().map(|&code| test(&dictionary[code as usize])).collect());
    }
    let entry_results: Vec<bool> = dictionary.iter().map(|text| test(text)).collect();
    Some(codes.iter().map(|&code| entry_results[code as usize]).collect())
}

/// Evaluates `column IN (list)` for a nonempty list of constants.
pub fn test_membership(column: &Column, list: &[Datum]) -> Option<Column> {
    let items: Vec<&Value> = list.iter().map(Datum::as_scalar).collect::<Option<_>>()?;
    let integers = items.iter().filter_map(|item| item.as_integer());
    let is_member: Vec<bool> = match &column.data {
        _ if items.is_empty() => return None,
        ColumnData::Integer(values) if items.len() <= MAX_SCANNED_LIST_LENGTH => {
            let mut is_member = vec![false; values.len()];
            for item in integers {
                is_member.iter_mut().zip(values).for_each(|(flag, &value)| *flag |= value == item);
            }
            is_member
        }
        ColumnData::Integer(values) => {
            let set: HashSet<i64> = integers.collect();
            values.iter().map(|value| set.contains(value)).collect()
        }
        ColumnData::Text { .. } => {
            let set: HashSet<&str> = items.iter().filter_map(|item| item.as_text()).collect();
            test_text(&column.data, |text| set.contains(text))?
        }
        _ => {
            let set: HashSet<Value> = items.iter().map(|item| item.to_key()).collect();
            column.iter().map(|value| set.contains(&value.to_key())).collect()
        }
    };
    let nulls = match items.contains(&&Value::Null) {
        true => Some((0..column.len()).map(|row| column.is_null(row) || !is_member[row]).collect()),
        false => column.nulls.clone(),
    };
    Some(Column::new(ColumnData::Boolean(is_member), nulls))
}
