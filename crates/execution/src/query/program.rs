//! The program that evaluates a distributed plan.
//!
//! The plan runs at once on the named epochs, while their pending keys are synchronized. If a
//! pending key proves to be shared, that result is discarded and the plan runs again, on the same
//! snapshot, with patched holder maps.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use bytes::Bytes;
use cutwise_algebra::Plan;
use cutwise_collective::Communicator;
use cutwise_holders::{RankKeys, Synchronization, WidespreadKeys, synchronize_keys};
use cutwise_topology::{Route, Tree};
use cutwise_types::Result;
use futures::future::{Either, select, try_join_all};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::warming::warm_replicas;
use crate::interpreter::{HolderView, Interpreter};
use crate::job::{Failure, JobResult, Rank};
use crate::metadata::{IndexDefinition, Subject, Version, load_rank_keys, suggest_refresh};

const SPECULATIVE_CHANNEL: usize = 0;
const PATCHED_CHANNEL: usize = 1;
const FIRST_INDEX_CHANNEL: usize = 2;
/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryProgram {
    pub root: Plan,
    /// The encoded trees and weights of each route but the control route.
    pub routes: Vec<Vec<(Bytes, u8)>>,
    /// Has the members of the control tree and less depth. `None` selects the control tree.
    pub central_tree: Option<Bytes>,
    /// One for each index of `IndexDefinition::list_for_plan`.
    pub epochs: Vec<(Version, WidespreadKeys)>,
    pub max_pending_count: usize,
    /// Whether an exchange that is far larger than predicted fails the job.
    pub checks_sizes: bool,
    /// Whether the plan starts before the pending keys are synchronized.
    pub is_speculative: bool,
}

impl QueryProgram {
    pub async fn run(&self, rank: &Rank, communicator: &Communicator) -> JobResult<()> {
        self.evaluate_plan(rank, communicator).await?;
        warm_replicas(rank, &self.root);
        Ok(())
    }

    async fn evaluate_plan(&self, rank: &Rank, communicator: &Communicator) -> JobResult<()> {
        let decode_tree = |bytes: &Bytes| Tree::decode(bytes, &rank.catalog.topology);
        let mut routes = vec![Route { trees: vec![(rank.control_tree.clone(), 1)] }];
        for trees in &self.routes {
            let trees = trees.iter().map(|(bytes, weight)| Ok((decode_tree(bytes)?, *weight)));
            routes.push(Route { trees: trees.collect::<Result<_>>()? });
        }
        let central_tree = self.central_tree.as_ref().map(decode_tree).transpose()?;
        let central_tree = central_tree.as_ref().unwrap_or(&rank.control_tree);

        let definitions = IndexDefinition::list_for_plan(&self.root);
        let loads = definitions.iter().zip(&self.epochs);
        let loads = loads
            .map(|(definition, (version, _))| load_rank_keys(rank, definition, Some(*version)));
        let mut keys = try_join_all(loads.collect::<Vec<_>>()).await?;
        let create_interpreter = |keys: &[RankKeys], widespread_keys: &[WidespreadKeys]| {
            let views = keys.iter().zip(widespread_keys);
            let views = views.map(|(keys, &widespread_keys)| HolderView {
                map: keys.holders.clone(),
                widespread_keys,
            });
            Interpreter::new(
                rank,
                &self.root,
                &routes,
                central_tree,
                definitions.iter().zip(views).collect(),
                self.checks_sizes,
            )
        };
        let mut widespread_keys: Vec<_> = self.epochs.iter().map(|epoch| epoch.1).collect();

        let speculative = create_interpreter(&keys, &widespread_keys);
        let outcomes = {
            let channel = communicator.open_channel(SPECULATIVE_CHANNEL);
            let (validation, is_valid) = tokio::sync::oneshot::channel();
            let (start, is_started) = tokio::sync::oneshot::channel();
            let run = std::pin::pin!(async {
                if !self.is_speculative {
                    channel.advance_clock(is_started.await.unwrap_or(0));
                }
                speculative.run(&self.root, &channel, is_valid).await
            });
            let synchronization = std::pin::pin!(self.synchronize(
                rank,
                communicator,
                central_tree,
                &definitions,
                &keys
            ));
            // Without validation, `run` neither finishes nor fails.
            let (outcomes, run) = match select(synchronization, run).await {
                Either::Left((outcomes, run)) => (outcomes?, run),
                Either::Right((result, _)) => return result,
            };
            if outcomes.iter().all(|outcome| matches!(outcome, Synchronization::Unchanged { .. })) {
                start.send(communicator.get_logical_time()).ok();
                validation.send(communicator.get_logical_time()).ok();
                return run.await;
            }
            outcomes
        };

        for ((keys, widespread_keys), outcome) in
            keys.iter_mut().zip(&mut widespread_keys).zip(&outcomes)
        {
            if let Synchronization::Patched(patch) = outcome {
                keys.apply_patch(patch);
                widespread_keys.merge(patch.find_widespread_keys());
            }
        }
        let (validation, is_valid) = tokio::sync::oneshot::channel();
        validation.send(0).ok();
        let channel = communicator.open_channel(PATCHED_CHANNEL);
        create_interpreter(&keys, &widespread_keys).run(&self.root, &channel, is_valid).await
    }

    async fn synchronize(
        &self,
        rank: &Rank,
        communicator: &Communicator,
        tree: &Tree,
        definitions: &[IndexDefinition],
        keys: &[RankKeys],
    ) -> JobResult<Vec<Synchronization>> {
        let synchronize_index = |index_position: usize| async move {
            let channel = communicator.open_channel(FIRST_INDEX_CHANNEL + index_position);
            let outcome =
                synchronize_keys(&channel, tree, &keys[index_position], self.max_pending_count)
                    .await?;
            let needs_refresh = match outcome {
                Synchronization::Unchanged { pending_count } => {
                    pending_count > REFRESH_PENDING_COUNT
                }
                Synchronization::Patched(_) => true,
                Synchronization::TooManyPendingKeys => {
                    return rank
                        .fail_on_coordinator(Failure::TooManyPendingKeys { index_position })
                        .await;
                }
            };
            let subject = Subject::Index(definitions[index_position].clone()).compute_id();
            rank.node.metadata.record_use(subject, matches!(outcome, Synchronization::Patched(_)));
            if needs_refresh && rank.id() == rank.control_tree.root {
                suggest_refresh(&rank.node, subject);
            }
            Ok(outcome)
        };
        try_join_all((0..keys.len()).map(synchronize_index).collect::<Vec<_>>()).await
    }
}

/// Whether `root` has operators that combine values on all ranks and need the result on all ranks.
pub(super) fn needs_central_tree(root: &Plan) -> bool {
    root.contains_operator(&|operator| {
        matches!(operator, Plan::Recursive(_)) || IndexDefinition::for_operator(operator).is_some()
    })
}

/// Hashes the operators and functions of `root`, but not its literals.
pub(super) fn compute_shape(root: &Plan) -> u32 {
    let mut hasher = Xxh3Default::new();
    root.visit_operators(&mut |operator| {
        discriminant(operator).hash(&mut hasher);
        if let Plan::Scan(scan) = operator {
            (scan.table, &scan.columns).hash(&mut hasher);
        }
        for expr in operator.list_expressions() {
            expr.visit(&mut |part| part.as_call().map(|(function, _)| function).hash(&mut hasher));
        }
    });
    hasher.finish() as u32
}
