//! What zone maps tell about the parts of a scan, for dividing it.

use std::sync::Arc;

use cutwise_expression::{Expr, evaluate};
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
        let expr = self.inline_outputs(expr);
        let column = find_monotone_source(&expr)?;
        let ranges = parts
            .iter()
            .filter_map(|part| get_segment(part)?.get_zone(column.0 as usize)?.range.as_ref());
        let (_, greatest) = ranges.max_by(|left, right| left.1.compare(&right.1))?;
        let row = Batch::new(vec![Arc::new(Column::from_values([greatest.clone()]))], 1);
        Some(evaluate(&expr, &[column], &row).ok()?.get_value(0))
    }
}
