//! Restricts counts and sums to some rows of a chunk without copying those.
//!
//! A mask marks the rows to skip, as a NULL mask does. They then add zeros.

use std::borrow::Cow;

use cutwise_expression::{ColumnId, Expr, Function, evaluate, evaluate_predicate};
use cutwise_types::simd::{fold_slice, map_pairs, map_slice};
use cutwise_types::{Batch, ColumnData, DataType, Result, find_set_indexes};

/// If fewer than one row in this many remains, copying those costs less than adding zeros.
const MAX_ROWS_PER_REMAINING_ROW: usize = 6;

pub(super) fn merge_masks<'a>(
    left: Option<&'a [bool]>,
    right: Option<&'a [bool]>,
) -> Option<Cow<'a, [bool]>> {
    match (left, right) {
        (Some(left), Some(right)) => {
            Some(map_pairs(left, right, |left, right| left | right).into())
        }
        _ => left.or(right).map(Cow::Borrowed),
    }
}

pub(super) fn list_remaining_rows(is_skipped: &[bool]) -> Vec<u32> {
    find_set_indexes(&map_slice(is_skipped, |is_skipped| !is_skipped))
}

/// Marks the rows that `is_skipped` marks, and those for which `predicate` is not true. Only the
/// others can raise an error.
pub(crate) fn mask_failing_rows(
    predicate: &Expr,
    columns: &[ColumnId],
    chunk: &Batch,
    is_skipped: Option<&[bool]>,
) -> Result<Vec<bool>> {
    if !predicate.can_fail()
        && let Ok(outcomes) = evaluate(predicate, columns, chunk)
        && let ColumnData::Boolean(values) = &outcomes.data
    {
        return Ok(match merge_masks(outcomes.nulls.as_deref(), is_skipped) {
            Some(mask) => map_pairs(values, &mask, |is_true, is_skipped| !is_true | is_skipped),
            None => map_slice(values, |is_true| !is_true),
        });
    }
    let (rows, mut mask) = (is_skipped.map(list_remaining_rows), vec![true; chunk.row_count]);
    let chunk = rows.as_ref().map_or(Cow::Borrowed(chunk), |rows| Cow::Owned(chunk.take(rows)));
    for index in evaluate_predicate(predicate, columns, &chunk)? {
        mask[rows.as_ref().map_or(index, |rows| rows[index as usize]) as usize] = false;
    }
    Ok(mask)
}

/// Whether it is safe and faster to evaluate `arguments` also for the rows that `is_skipped` marks.
pub(super) fn should_mask<'a>(
    mut arguments: impl Iterator<Item = &'a Expr>,
    is_skipped: &[bool],
) -> bool {
    let remaining_count =
        fold_slice(is_skipped, 0u32, |count, is_skipped| count + u32::from(!is_skipped));
    MAX_ROWS_PER_REMAINING_ROW * remaining_count as usize >= is_skipped.len()
        && arguments.all(is_cheap_and_total)
}

pub(crate) fn is_cheap_and_total(expr: &Expr) -> bool {
    use Function::{Add, Cast, Multiply, Negate, Subtract};
    let Some((function, arguments)) = expr.as_call() else { return true };
    let is_exact_product = function == Multiply && *expr.get_type() == DataType::ExactFloat;
    matches!(function, Add | Subtract | Multiply | Negate | Cast)
        && arguments
            .iter()
            .all(|argument| argument.get_type().is_number() && is_cheap_and_total(argument))
        && (is_exact_product || !expr.can_fail())
}
