//! What zone maps tell about the parts of a scan, for dividing it.

use std::sync::Arc;

use cutwise_expression::{Expr, Function, evaluate};
use cutwise_segment::Part;
use cutwise_types::{Batch, Column, Result, Value};

use super::part_scanner::get_segment;
use super::pruning::simplify_conjuncts;
use super::{ScanPipeline, find_monotone_source};
use crate::LocalContext;

impl ScanPipeline<'_> {
    /// Returns the parts that zone maps do not exclude.
    pub fn list_candidate_parts<'c>(&self, context: &'c LocalContext) -> Result<Vec<&'c Part>> {
        let is_candidate = |part: &&Part| {
            simplify_conjuncts(&self.conjuncts, &|id| get_segment(part)?.get_zone(id.0 as usize))
                .is_some()
        };
        Ok(self.get_parts(context)?.iter().filter(is_candidate).collect())
    }

    /// Returns the greatest value of the output expression `expr` in the segments among `parts`, if
    /// it is a nondecreasing function of one stored column.
    pub fn find_greatest_value(&self, expr: &Expr, parts: &[&Part]) -> Option<Value> {
        find_greatest_value(&self.inline_outputs(expr), parts)
    }
}

/// As [`ScanPipeline::find_greatest_value`], for an expression of the stored columns.
pub(super) fn find_greatest_value(expr: &Expr, parts: &[&Part]) -> Option<Value> {
    let column = find_monotone_source(expr)?;
    let ranges = parts
        .iter()
        .filter_map(|part| get_segment(part)?.get_zone(column.0 as usize)?.range.as_ref());
    let (_, greatest) = ranges.max_by(|left, right| left.1.compare(&right.1))?;
    let row = Batch::new(vec![Arc::new(Column::from_values([greatest.clone()]))], 1);
    Some(evaluate(expr, &[column], &row).ok()?.get_value(0))
}

/// Returns conditions on `key` of which each row satisfies one, given its `maxima` in consecutive parts.
/// Returns `None` unless most of those ascend.
pub(crate) fn list_range_predicates(key: &Expr, maxima: Vec<Option<Value>>) -> Option<Vec<Expr>> {
    let (part_count, mut bounds) = (maxima.len(), Vec::from_iter(maxima.into_iter().flatten()));
    bounds.dedup_by(|later, earlier| later.compare(earlier).is_le());
    bounds.pop();
    (2 * bounds.len() >= part_count.max(1)).then_some(())?;
    let compare = |function, index: usize| {
        let bound = Expr::literal(bounds.get(index)?.clone(), key.get_type().clone());
        Some(Expr::predicate(function, vec![key.clone(), bound]))
    };
    let ranges = (0..=bounds.len()).map(|index| {
        let tests = [
            compare(Function::Greater, index.wrapping_sub(1)),
            compare(Function::LessOrEqual, index),
        ];
        Expr::join_conjuncts(tests.into_iter().flatten())
    });
    Some(ranges.chain([Expr::predicate(Function::IsNull, vec![key.clone()])]).collect())
}
