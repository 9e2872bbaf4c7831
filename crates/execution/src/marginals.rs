//! Runs the `marginals` table function on one rank.

use std::sync::Arc;

use cutwise_algebra::Marginals;
use cutwise_collective::Communicator;
use cutwise_inference::{RankInput, compute_marginals};
use cutwise_job::JobResult;
use cutwise_metadata::IndexDefinition;
use cutwise_types::{Batch, Error};

use crate::interpreter::Interpreter;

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
            cache: self.executor.inference_cache.clone(),
        };
        if factors.homes.contains(rank.id()) {
            let snapshot = rank.local.tables.get(&factors.table);
            input.snapshot.clone_from(
                snapshot.ok_or_else(|| Error::internal("the factor table is not pinned"))?,
            );
            if let Some(definition) = IndexDefinition::for_marginals(marginals) {
                input.holders = self.wait_for_holders(&definition, communicator).await?.1.map;
            }
        }
        Ok(compute_marginals(communicator, &rank.control_tree, input).await?)
    }
}
