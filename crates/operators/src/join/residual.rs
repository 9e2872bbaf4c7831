//! The part of a join condition that is tested on each candidate pair.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, evaluate, evaluate_predicate};
use cutwise_types::{Batch, Result};

use super::payload::Payload;

pub(super) struct Residual {
    /// `ColumnId(i)` is `operands[i]`.
    predicate: Expr,
    operands: Vec<Operand>,
}

enum Operand {
    /// A value for each build row.
    Build(Payload),
    /// The index of a probe column.
    Probe(usize),
}

/// The inputs of a join, as a residual reads them.
pub(super) struct ResidualInputs<'a> {
    pub build_columns: &'a [ColumnId],
    pub build_rows: &'a Batch,
    pub probe_columns: &'a [ColumnId],
}

impl Residual {
    pub fn new(predicate: &Expr, inputs: &ResidualInputs<'_>) -> Self {
        let (mut predicate, mut operands) = (predicate.clone(), Vec::new());
        inputs.extract_operands(&mut predicate, &mut operands);
        Self { predicate, operands: operands.into_iter().map(|(_, operand)| operand).collect() }
    }

    /// Returns the positions of the pairs of `probe_rows` of `chunk` and `build_rows` that match.
    pub fn select_pairs(
        &self,
        chunk: &Batch,
        probe_rows: &[u32],
        build_rows: &[u32],
    ) -> Result<Vec<u32>> {
        let values = self.operands.iter().map(|operand| match operand {
            Operand::Build(column) => column.take_rows(build_rows),
            Operand::Probe(index) => Arc::new(chunk.columns[*index].take(probe_rows)),
        });
        let ids = Vec::from_iter((0..self.operands.len() as u32).map(ColumnId));
        evaluate_predicate(&self.predicate, &ids, &Batch::new(values.collect(), probe_rows.len()))
    }
}

impl ResidualInputs<'_> {
    fn extract_operands(&self, expr: &mut Expr, operands: &mut Vec<(Expr, Operand)>) {
        let index = operands.iter().position(|(other, _)| other == expr).or_else(|| {
            let operand = self.create_operand(expr)?;
            operands.push((expr.clone(), operand));
            Some(operands.len() - 1)
        });
        if let Some(index) = index {
            *expr = Expr::column(ColumnId(index as u32), expr.get_type().clone());
        } else if let Expr::Call { arguments, .. } = expr {
            arguments.iter_mut().for_each(|argument| self.extract_operands(argument, operands));
        }
    }

    /// A number or a time that depends only on the build row is computed once for that row. If that
    /// fails, it is left to the pairs, which may not include the failing row.
    fn create_operand(&self, expr: &Expr) -> Option<Operand> {
        if let Some(index) = self.probe_columns.iter().position(|&id| expr.as_column() == Some(id))
        {
            return Some(Operand::Probe(index));
        }
        let is_small = expr.as_column().is_some()
            || expr.get_type().is_number()
            || expr.get_type().is_datetime();
        let is_operand = is_small
            && !expr.is_constant()
            && expr.references_only(&|id| self.build_columns.contains(&id));
        is_operand
            .then(|| evaluate(expr, self.build_columns, self.build_rows).ok())?
            .map(|values| Operand::Build(Payload::new(values)))
    }
}
