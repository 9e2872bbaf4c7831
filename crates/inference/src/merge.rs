//! One query's passes through a forest whose factors are the residuals of earlier stages.

use std::sync::Arc;

use cutwise_types::Result;

use crate::forest::Forest;
use crate::model::{IndexedTables, Model};
use crate::propagate::{Propagation, ResultRows};
use crate::stage::RankContext;
use crate::weight::Weight;

/// An earlier stage's residual, and what one query changes in it and needs from it.
pub struct StageInput<W> {
    pub residual: Arc<Model<W>>,
    pub changed_factors: IndexedTables<W>,
    pub requested_factors: Vec<u32>,
}

impl<W> StageInput<W> {
    pub fn from_unchanged(residual: Arc<Model<W>>) -> Self {
        Self { residual, changed_factors: Vec::new(), requested_factors: Vec::new() }
    }

    /// Yields the variables of the changed and the requested factors.
    pub fn iterate_affected_names(&self) -> impl Iterator<Item = &str> {
        let factors =
            self.changed_factors.iter().map(|(factor, _)| factor).chain(&self.requested_factors);
        let axes = factors.flat_map(|&factor| &self.residual.factors[factor as usize].axes);
        axes.map(|axis| &*self.residual.variables.get_variable(axis.variable).name)
    }
}

/// The forest after its upward pass.
pub struct Merged<W> {
    pub propagation: Propagation<W>,
    /// The input residuals, whose concatenated factors are the forest's input.
    sources: Vec<Arc<Model<W>>>,
}

impl<W: Weight> Merged<W> {
    pub fn run_upward(
        forest: Arc<Forest<W>>,
        inputs: Vec<StageInput<W>>,
        context: &RankContext,
    ) -> Result<Self> {
        let (mut changed_factors, mut requested_factors, mut offset) = (Vec::new(), Vec::new(), 0);
        let memory = &context.input.cache.query_memory;
        for input in &inputs {
            for (factor, table) in &input.changed_factors {
                let table =
                    forest.variables.import_table(table, &input.residual.variables.list, memory)?;
                changed_factors.push((offset + factor, Arc::new(table)));
            }
            requested_factors.extend(input.requested_factors.iter().map(|factor| offset + factor));
            offset += input.residual.factors.len() as u32;
        }
        let propagation =
            Propagation::run_upward(forest, changed_factors, requested_factors, context)?;
        Ok(Self { propagation, sources: inputs.into_iter().map(|input| input.residual).collect() })
    }

    /// Returns the outside messages for each input residual, in that residual's numbering.
    pub fn run_downward(
        &self,
        outside_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<Vec<IndexedTables<W>>> {
        let mut messages = self.propagation.run_downward(outside_messages, rows)?;
        let mut factors = 0..0;
        let select_messages = |source: &Arc<Model<W>>| {
            factors = factors.end..factors.end + source.factors.len() as u32;
            std::iter::from_fn(|| messages.pop_if(|(factor, _)| factors.contains(factor)))
                .map(|(factor, table)| {
                    let table = source.variables.import_table(
                        &table,
                        &self.propagation.forest.variables.list,
                        self.propagation.get_memory(),
                    )?;
                    Ok((factor - factors.start, Arc::new(table)))
                })
                .collect()
        };
        self.sources.iter().map(select_messages).collect()
    }
}
