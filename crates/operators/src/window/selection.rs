//! The filters above a window, and the columns that they keep.
//!
//! A window that applies them itself copies and restores only the rows and columns that are read.

use cutwise_algebra::{Plan, Window};
use cutwise_expression::{ColumnId, Expr, evaluate_predicate};
use cutwise_types::{Batch, Result};

use crate::ordered::EncodedKey;

pub(crate) struct Selection {
    pub predicate: Expr,
    /// The window's columns.
    columns: Vec<ColumnId>,
    output_indexes: Vec<usize>,
}

impl Selection {
    /// Returns `None` unless `plan` only drops rows and columns of a window, and has a filter.
    pub fn find_window(plan: &Plan) -> Option<(&Window, Self)> {
        let (mut operator, mut predicates) = (plan, Vec::new());
        let window = loop {
            operator = match operator {
                Plan::Filter { input, predicate } => {
                    predicates.push(predicate);
                    input
                }
                Plan::Project { input, columns }
                    if columns.iter().all(|(id, expr)| expr.as_column() == Some(*id)) =>
                {
                    input
                }
                Plan::Window(window) if !predicates.is_empty() => break window,
                _ => return None,
            };
        };
        let columns = operator.get_column_ids();
        let find_index = |id| columns.iter().position(|&other| other == id);
        let output_indexes =
            plan.get_column_ids().into_iter().map(find_index).collect::<Option<_>>()?;
        let conjuncts = predicates.into_iter().rev().cloned().flat_map(Expr::split_conjuncts);
        Some((window, Self { predicate: Expr::join_conjuncts(conjuncts), columns, output_indexes }))
    }

    /// `rows` are an output of the window, which still has the ids of `key`.
    pub fn apply(&self, mut rows: Batch, mut key: Option<&EncodedKey>) -> Result<Batch> {
        let is_read =
            |index: usize| !self.predicate.references_only(&|id| id != self.columns[index]);
        if let Some(key) = key.take_if(|key| is_read(key.index)) {
            rows = key.restore_keys(rows);
        }
        let selected_rows = evaluate_predicate(&self.predicate, &self.columns, &rows)?;
        let mut output = rows.select_columns(&self.output_indexes);
        if selected_rows.len() < rows.row_count {
            output = output.take(&selected_rows);
        }
        for (position, &index) in self.output_indexes.iter().enumerate() {
            if let Some(key) = key.filter(|key| key.index == index && !output.is_empty()) {
                output = key.ids.restore_keys(output, position);
            }
        }
        Ok(output)
    }
}
