//! The filters above a window, and the columns that they keep.
//!
//! A window that applies them itself copies and restores only the rows and columns that are read.

use cutwise_algebra::{Plan, Window};
use cutwise_expression::{ColumnId, Expr, evaluate_predicate};
use cutwise_types::{Batch, Result};

use super::streaming::count_delayed_rows;
use crate::ordered::EncodedKey;

#[derive(Clone)]
pub(crate) struct Selection {
    pub predicate: Expr,
    /// The window's columns.
    columns: Vec<ColumnId>,
    output_indexes: Vec<usize>,
}

/// Returns the window below the filters and the selections of columns in `plan`. Appends the filters'
/// predicates, the uppermost first.
pub(crate) fn find_filtered_window<'a>(
    plan: &'a Plan,
    predicates: &mut Vec<&'a Expr>,
) -> Option<&'a Window> {
    match plan {
        Plan::Filter { input, predicate } => {
            predicates.push(predicate);
            find_filtered_window(input, predicates)
        }
        Plan::Project { input, columns }
            if columns.iter().all(|(id, expr)| expr.as_column() == Some(*id)) =>
        {
            find_filtered_window(input, predicates)
        }
        Plan::Window(window) => Some(window),
        _ => None,
    }
}

/// Returns `None` unless `plan` aggregates a filtered window that delays a column which it does not read.
pub(crate) fn drop_unread_columns(plan: &Plan) -> Option<Plan> {
    let Plan::Aggregate(aggregate) = plan else { return None };
    let (window, selection) = Selection::find_window(&aggregate.input)?;
    let (exprs, mut fields) = (plan.list_expressions(), aggregate.input.get_fields());
    fields.retain(|field| exprs.iter().any(|expr| reads_column(expr, field.id)));
    (count_delayed_rows(window) > 0 && fields.len() < selection.output_indexes.len())
        .then(|| plan.clone().map_children(|input| input.select_fields(fields.clone())))
}

pub(super) fn reads_column(expr: &Expr, column: ColumnId) -> bool {
    !expr.references_only(&|id| id != column)
}

impl Selection {
    /// Returns `None` unless `plan` only drops rows and columns of a window, and has a filter.
    pub fn find_window(plan: &Plan) -> Option<(&Window, Self)> {
        let mut predicates = Vec::new();
        let window =
            find_filtered_window(plan, &mut predicates).filter(|_| !predicates.is_empty())?;
        let mut columns = window.input.get_column_ids();
        columns.extend(window.calls.iter().map(|(id, _)| *id));
        let find_index = |id| columns.iter().position(|&other| other == id);
        let output_indexes =
            plan.get_column_ids().into_iter().map(find_index).collect::<Option<_>>()?;
        let conjuncts = predicates.into_iter().rev().cloned().flat_map(Expr::split_conjuncts);
        Some((window, Self { predicate: Expr::join_conjuncts(conjuncts), columns, output_indexes }))
    }

    /// Removes and returns the conjuncts that read only `columns`, and cannot fail.
    pub fn take_conjuncts(&mut self, columns: &[ColumnId]) -> Option<Expr> {
        let (taken, kept): (Vec<_>, Vec<_>) =
            (self.predicate.clone().split_conjuncts().into_iter()).partition(|conjunct| {
                !conjunct.can_fail() && conjunct.references_only(&|id| columns.contains(&id))
            });
        self.predicate = Expr::join_conjuncts(kept);
        (!taken.is_empty()).then(|| Expr::join_conjuncts(taken))
    }

    pub fn reads_column(&self, index: usize) -> bool {
        self.output_indexes.contains(&index) || reads_column(&self.predicate, self.columns[index])
    }

    /// `rows` are an output of the window, which still has the ids of `key`.
    pub fn apply(&self, mut rows: Batch, mut key: Option<&EncodedKey>) -> Result<Batch> {
        if let Some(key) = key.take_if(|key| reads_column(&self.predicate, self.columns[key.index]))
        {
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
