//! Evaluates predicates on a table's sample, which reveals skew and correlation.

use std::sync::Arc;

use cutwise_algebra::ColumnSample;
use cutwise_expression::{ColumnId, Expr, evaluate_predicate};
use cutwise_types::Batch;
use itertools::Itertools;

/// The sampled rows of one scan that have passed its filters so far.
#[derive(Clone, Debug)]
pub struct RowSample {
    ids: Vec<ColumnId>,
    columns: Vec<Arc<ColumnSample>>,
    is_selected: Vec<bool>,
    /// Whether the sample has every row of the scan.
    is_complete: bool,
}

impl RowSample {
    /// `complete_row_count` is the table's size, if the scan reads all of it.
    pub fn new(
        columns: impl Iterator<Item = (ColumnId, Arc<ColumnSample>)>,
        complete_row_count: Option<u64>,
    ) -> Option<Self> {
        let (ids, columns): (Vec<_>, Vec<_>) = columns.unzip();
        let row_count = columns.first()?.values.len();
        let is_complete = complete_row_count == Some(row_count as u64);
        Some(Self { ids, columns, is_selected: vec![true; row_count], is_complete })
    }

    /// Returns false, and changes nothing, if the sample cannot evaluate `predicate`.
    pub fn apply_predicate(&mut self, predicate: &Expr) -> bool {
        // A function that can fail may also need unbounded time or memory.
        if predicate.can_fail() || !predicate.references_only(&|id| self.ids.contains(&id)) {
            return false;
        }
        let values = self.columns.iter().map(|column| column.values.clone());
        let batch = Batch::new(values.collect(), self.is_selected.len());
        let Ok(rows) = evaluate_predicate(predicate, &self.ids, &batch) else { return false };
        let was_selected = std::mem::replace(&mut self.is_selected, vec![false; batch.row_count]);
        rows.iter().for_each(|&row| self.is_selected[row as usize] = was_selected[row as usize]);
        true
    }

    fn count_rows(&self) -> f64 {
        self.is_selected.iter().filter(|&&is_selected| is_selected).count() as f64
    }

    /// Moves `assumed_selectivity` to within one standard error of the share of `input` that `self`
    /// has kept. So the assumption decides only what is too rare for the sample.
    pub fn correct_selectivity(&self, input: &Self, assumed_selectivity: f64) -> f64 {
        let (match_count, input_count) = (self.count_rows(), input.count_rows());
        if input_count == 0.0 {
            return assumed_selectivity;
        }
        let selectivity = match_count / input_count;
        if self.is_complete {
            return selectivity;
        }
        let error = (match_count.min(input_count - match_count)).sqrt() / input_count;
        assumed_selectivity.clamp(selectivity - error, selectivity + error + 1.0 / input_count)
    }

    /// Bounds the share of the distinct values of column `id` in `input` that `self` has kept.
    ///
    /// If a filter depends on the column, a selected row's successor in the column's order tends to
    /// be selected too. With that probability at 1, the filter removes values as it removes rows.
    pub fn bound_distinct_share(&self, input: &Self, id: ColumnId) -> Option<f64> {
        let column = &self.columns[self.ids.iter().position(|&other| other == id)?];
        let rows = column.sorted_rows.iter().map(|&row| usize::from(row));
        if self.is_complete {
            let count_values = |sample: &Self| {
                let rows = rows.clone().filter(|&row| sample.is_selected[row]);
                rows.map(|row| column.values.get_value(row)).dedup().count().max(1) as f64
            };
            return Some(count_values(self) / count_values(input));
        }
        let flags = rows.filter(|&row| input.is_selected[row]).map(|row| self.is_selected[row]);
        let pair_count =
            flags.tuple_windows().filter(|&(left, right)| left && right).count() as f64;
        let independent_pair_count = self.count_rows().powi(2) / input.count_rows();
        let threshold = independent_pair_count + 3.0 * independent_pair_count.sqrt() + 1.0;
        (pair_count > threshold).then(|| independent_pair_count / pair_count)
    }
}
