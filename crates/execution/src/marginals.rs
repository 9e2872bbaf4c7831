//! Runs the `marginals` table function on one rank.

use std::sync::Arc;

use cutwise_algebra::{KeySource, Marginals, ScanColumn};
use cutwise_collective::Communicator;
use cutwise_expression::{ColumnId, Expr};
use cutwise_inference::{RankInput, compute_marginals};
use cutwise_types::{Batch, Error};

use crate::interpreter::Interpreter;
use crate::job::JobResult;
use crate::metadata::IndexDefinition;

/// Returns the index of the model's variable names, or `None` if the model has a single home.
pub(crate) fn define_variable_index(marginals: &Marginals) -> Option<IndexDefinition> {
    let factors = &marginals.factors;
    let (ScanColumn::Stored(index), field) = factors.columns.get(1)? else { return None };
    let keys = vec![Expr::column(ColumnId(*index as u32), field.data_type.clone())];
    (factors.homes.len() > 1)
        .then(|| IndexDefinition::for_elements(KeySource { table: factors.table, keys }))
}

impl Interpreter<'_> {
    pub async fn compute_marginals(
        &self,
        marginals: &Marginals,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let (rank, factors) = (self.rank, &marginals.factors);
        let mut input = RankInput {
            query: Arc::new(marginals.clone()),
            model_tree: Arc::new(self.central_tree.clone()),
            snapshot: Default::default(),
            holders: Arc::default(),
            cache: rank.node.inference_cache.clone(),
        };
        if factors.homes.contains(rank.id()) {
            let snapshot = rank.local.tables.get(&factors.table);
            input.snapshot.clone_from(
                snapshot.ok_or_else(|| Error::internal("the factor table is not pinned"))?,
            );
            if let Some(definition) = define_variable_index(marginals) {
                input.holders = self.wait_for_holders(&definition, communicator).await?.map;
            }
        }
        Ok(compute_marginals(communicator, &rank.control_tree, input).await?)
    }
}
