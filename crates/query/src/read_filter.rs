//! Derives from a logical plan which inserted rows its fences need not delay.

use std::collections::BTreeMap;

use cutwise_algebra::{Plan, Scan, ScanColumn};
use cutwise_expression::{Expr, Function, is_identity_cast};
use cutwise_storage::{Comparison, Conjunction, ReadFilter};
use cutwise_types::{TableId, Value};

/// The filter travels in the header of a job, so these bound its size. Omitting a condition is safe.
const MAX_SCAN_COMPARISON_COUNT: usize = 6;
const MAX_TABLE_COMPARISON_COUNT: usize = 16;
const MAX_TEXT_BYTES: usize = 40;

/// A disjunction of conjunctions, or `None` for a condition that accepts every row.
type Condition = Option<Vec<Conjunction>>;

/// Returns a filter that accepts each row that can change the result of one of `plans`.
pub(crate) fn derive_read_filter<'a>(plans: impl IntoIterator<Item = &'a Plan>) -> ReadFilter {
    let mut conditions: BTreeMap<TableId, Vec<Condition>> = BTreeMap::new();
    for plan in plans {
        for (scan, predicates) in plan.list_filtered_scans() {
            let operands = predicates.iter().map(|predicate| convert_predicate(scan, predicate));
            conditions.entry(scan.table).or_default().push(intersect_conditions(operands));
        }
    }
    let tables = conditions.into_iter().filter_map(|(table, conditions)| {
        Some((table, unite_conditions(conditions, MAX_TABLE_COMPARISON_COUNT)?))
    });
    ReadFilter { tables: tables.collect() }
}

fn convert_predicate(scan: &Scan, predicate: &Expr) -> Condition {
    let convert_operand = |operand| convert_predicate(scan, operand);
    match predicate.as_call()? {
        (Function::And, operands) => intersect_conditions(operands.iter().map(convert_operand)),
        (Function::Or, operands) => {
            unite_conditions(operands.iter().map(convert_operand), MAX_SCAN_COMPARISON_COUNT)
        }
        (Function::InList, [operand, items @ ..]) => unite_conditions(
            items.iter().map(|item| convert_comparison(scan, operand, Function::Equal, item)),
            MAX_SCAN_COMPARISON_COUNT,
        ),
        (function, [left, right]) => {
            let commuted = function.commute_comparison()?;
            convert_comparison(scan, left, function, right)
                .or_else(|| convert_comparison(scan, right, commuted, left))
        }
        _ => None,
    }
}

fn convert_comparison(
    scan: &Scan,
    operand: &Expr,
    function: Function,
    literal: &Expr,
) -> Condition {
    let value = literal.as_literal().filter(|value| match value {
        Value::Boolean(_) | Value::Integer(_) | Value::Float(_) => true,
        Value::Numeric(_) | Value::Text(_) => {
            value.estimate_bytes() <= Value::Null.estimate_bytes() + MAX_TEXT_BYTES
        }
        _ => false,
    })?;
    let (operand_type, literal_type) = (operand.get_type(), literal.get_type());
    if !is_identity_cast(operand_type, literal_type)
        && !is_identity_cast(literal_type, operand_type)
    {
        return None;
    }
    let accepts_ordering = |ordering| function.accepts_ordering(ordering);
    let column_index = find_stored_column(scan, operand)?;
    Some(vec![vec![Comparison::new(column_index, accepts_ordering, value.clone())]])
}

/// Returns the index of the stored column that has the values of `expr`.
fn find_stored_column(scan: &Scan, expr: &Expr) -> Option<usize> {
    if let Some((Function::Cast, [source])) = expr.as_call() {
        let is_identity = is_identity_cast(source.get_type(), expr.get_type());
        return find_stored_column(scan, source).filter(|_| is_identity);
    }
    let id = expr.as_column()?;
    match scan.columns.iter().find(|(_, field)| field.id == id)? {
        (ScanColumn::Stored(index), _) => Some(*index),
        _ => None,
    }
}

fn count_comparisons(conjunctions: &[Conjunction]) -> usize {
    conjunctions.iter().map(Vec::len).sum()
}

fn unite_conditions(
    conditions: impl IntoIterator<Item = Condition>,
    max_comparison_count: usize,
) -> Condition {
    let mut union = Vec::new();
    for condition in conditions {
        for conjunction in condition? {
            if !union.contains(&conjunction) {
                union.push(conjunction);
            }
        }
        if count_comparisons(&union) > max_comparison_count {
            return None;
        }
    }
    Some(union)
}

/// Omits the largest conditions if the intersection would exceed [`MAX_SCAN_COMPARISON_COUNT`].
fn intersect_conditions(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    let mut conditions = Vec::from_iter(conditions.into_iter().flatten());
    conditions.sort_by_key(|conjunctions| count_comparisons(conjunctions));
    conditions.into_iter().reduce(|intersection, condition| {
        let product =
            Vec::from_iter(intersection.iter().flat_map(|left| {
                condition.iter().map(move |right| [left.as_slice(), right].concat())
            }));
        match count_comparisons(&product) <= MAX_SCAN_COMPARISON_COUNT {
            true => product,
            false => intersection,
        }
    })
}
