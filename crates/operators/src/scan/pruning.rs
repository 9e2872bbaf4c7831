//! Decides predicates from zone maps.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Function, evaluate};
use cutwise_segment::{Segment, Zone};
use cutwise_types::{Batch, Column, Value};

/// For which rows of a zone a predicate is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PruningResult {
    NoRow,
    Unknown,
    AllRows,
}

pub(crate) fn decide_predicate<'a>(
    predicate: &Expr,
    get_zone: &dyn Fn(ColumnId) -> Option<&'a Zone>,
) -> PruningResult {
    try_decide(predicate, get_zone).unwrap_or(PruningResult::Unknown)
}

/// Returns the `conjuncts` that the zones leave undecided, or `None` if no row satisfies them all.
pub(super) fn simplify_conjuncts<'a, 'z>(
    conjuncts: impl IntoIterator<Item = &'a Expr>,
    get_zone: &dyn Fn(ColumnId) -> Option<&'z Zone>,
) -> Option<Vec<&'a Expr>> {
    let mut undecided = Vec::new();
    for conjunct in conjuncts {
        match decide_predicate(conjunct, get_zone) {
            PruningResult::NoRow => return None,
            PruningResult::Unknown => undecided.push(conjunct),
            PruningResult::AllRows => {}
        }
    }
    Some(undecided)
}

/// Whether `predicate` requires a column to equal values that its dictionary lacks.
pub(super) fn is_excluded_by_dictionary(predicate: &Expr, segment: &Segment) -> bool {
    let Some((Function::Equal | Function::InList, [Expr::Column(field), items @ ..])) =
        predicate.as_call()
    else {
        return false;
    };
    // The scan reports an unreadable dictionary.
    let Ok(Some(reader)) = segment.open_column(field.id.0 as usize) else { return false };
    items.iter().all(|item| item.as_literal().is_some_and(|value| !reader.may_contain(value)))
}

fn try_decide<'a>(
    predicate: &Expr,
    get_zone: &dyn Fn(ColumnId) -> Option<&'a Zone>,
) -> Option<PruningResult> {
    let decide = |operand| decide_predicate(operand, get_zone);
    let compare = |operand, function, literal: &Value| {
        decide_comparison(operand, function, literal, get_zone)
    };
    let Some((function, arguments)) = predicate.as_call() else {
        return match predicate.as_literal() {
            Some(_) if predicate.is_true() => Some(PruningResult::AllRows),
            Some(_) => Some(PruningResult::NoRow),
            None => compare(predicate, Function::Equal, &Value::Boolean(true)),
        };
    };
    match (function, arguments) {
        (Function::And, _) => arguments.iter().map(decide).min(),
        (Function::Or, _) => arguments.iter().map(decide).max(),
        (Function::Not, [operand]) => compare(operand, Function::Equal, &Value::Boolean(false)),
        (Function::IsNull | Function::IsNotNull, [operand]) => {
            let zone = get_zone(find_monotone_source(operand)?)?;
            let is_true = zone.is_all_null() == (function == Function::IsNull);
            let result = if is_true { PruningResult::AllRows } else { PruningResult::NoRow };
            (zone.is_all_null() || zone.null_count == 0).then_some(result)
        }
        (Function::InList, [operand, items @ ..]) => {
            let mut results =
                items.iter().map(|item| compare(operand, Function::Equal, item.as_literal()?));
            results
                .find(|&result| result != Some(PruningResult::NoRow))
                .unwrap_or(Some(PruningResult::NoRow))
        }
        (_, [operand, Expr::Literal { value, .. }]) if function.is_comparison() => {
            compare(operand, function, value)
        }
        (_, [Expr::Literal { value, .. }, operand]) => {
            compare(operand, function.commute_comparison()?, value)
        }
        (_, [Expr::Column(left), Expr::Column(right)])
            if function.is_comparison() && left.data_type == right.data_type =>
        {
            let (left, right) = (get_zone(left.id)?, get_zone(right.id)?);
            let (left_range, right_range) = (left.range.as_ref()?, right.range.as_ref()?);
            let orderings =
                left_range.0.compare(&right_range.1)..=left_range.1.compare(&right_range.0);
            decide_orderings(function, orderings, left.null_count > 0 || right.null_count > 0)
        }
        _ => None,
    }
}

fn decide_comparison<'a>(
    operand: &Expr,
    comparison: Function,
    literal: &Value,
    get_zone: &dyn Fn(ColumnId) -> Option<&'a Zone>,
) -> Option<PruningResult> {
    let column = find_monotone_source(operand)?;
    let zone = get_zone(column)?;
    if literal.is_null() || zone.is_all_null() {
        return Some(PruningResult::NoRow);
    }
    let (min, max) = zone.range.as_ref()?;
    let orderings = if operand.as_column().is_some() {
        min.compare(literal)..=max.compare(literal)
    } else {
        let bounds = Batch::new(vec![Arc::new(Column::from_values([min.clone(), max.clone()]))], 2);
        let images = evaluate(operand, &[column], &bounds).ok()?;
        images.get_value(0).compare(literal)..=images.get_value(1).compare(literal)
    };
    decide_orderings(comparison, orderings, zone.null_count > 0)
}

/// The non-NULL operands of `comparison` have only the `orderings`.
fn decide_orderings(
    comparison: Function,
    orderings: RangeInclusive<Ordering>,
    has_nulls: bool,
) -> Option<PruningResult> {
    let mut results = [Ordering::Less, Ordering::Equal, Ordering::Greater]
        .into_iter()
        .filter(|ordering| orderings.contains(ordering))
        .map(|ordering| comparison.accepts_ordering(ordering));
    if !results.clone().any(|is_true| is_true) {
        return Some(PruningResult::NoRow);
    }
    (!has_nulls && results.all(|is_true| is_true)).then_some(PruningResult::AllRows)
}

/// Returns the column of which `expr` is a nondecreasing function that is NULL only for NULL.
pub(crate) fn find_monotone_source(expr: &Expr) -> Option<ColumnId> {
    use DatetimeFunction::{DateBin, DateTrunc};
    let Some((function, arguments)) = expr.as_call() else { return expr.as_column() };
    let is_value = |argument: &Expr| argument.as_literal().is_some_and(|value| !value.is_null());
    match (function, arguments) {
        (Function::Cast, [source]) => {
            let (from, to) = (source.get_type(), expr.get_type());
            let is_monotone = from.is_number()
                && to.is_number()
                && !cutwise_expression::is_wrapping_cast(from, to)
                || from.is_datetime() && to.is_datetime()
                || cutwise_expression::is_identity_cast(from, to);
            find_monotone_source(source).filter(|_| is_monotone)
        }
        (Function::Datetime(DateTrunc | DateBin), [unit, source, origin @ ..])
            if source.get_type().is_datetime()
                && is_value(unit)
                && origin
                    .iter()
                    .all(|origin| is_value(origin) && origin.get_type().is_datetime()) =>
        {
            find_monotone_source(source)
        }
        _ => None,
    }
}
