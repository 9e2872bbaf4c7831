//! The program that evaluates a distributed plan.
//!
//! The plan starts at once, while the pending keys of its indexes are synchronized. An exchange
//! either waits for that, or speculates on a guess of their holders. If that is wrong, the result is
//! discarded and the plan runs again, on the same snapshot, with patched holder maps.

use std::future::pending;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cutwise_algebra::Plan;
use cutwise_collective::Communicator;
use cutwise_job::{JobResult, Rank};
use cutwise_metadata::{IndexDefinition, NamedIndex};
use cutwise_runtime::{decode_message, encode_message, run_compute_unless};
use cutwise_topology::{Route, Tree};
use cutwise_types::Result;
use futures::FutureExt;
use futures::future::FusedFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::Xxh3Default;

use super::index_checks::IndexChecks;
use crate::executor::RankExecutor;
use crate::interpreter::{HolderViewFuture, Interpreter, ProgramContext};
use crate::stage::{CacheMode, DelegationMode, Pipeline, Profiler, StageGraph, record_second_run};

const FIRST_RUN_CHANNEL: usize = 0;
const SECOND_RUN_CHANNEL: usize = 1;
/// Decoding a larger program would stall the links.
const MAX_INLINE_DECODED_BYTES: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
pub struct QueryProgram {
    pub root: Plan,
    pub replicated_versions: cutwise_catalog::TableVersions,
    /// The encoded trees and weights of each route but the control route.
    pub routes: Vec<Vec<(Bytes, u8)>>,
    /// Has the members of the control tree and less depth. `None` selects the control tree.
    pub central_tree: Option<Bytes>,
    pub indexes: Vec<NamedIndex>,
    /// The name of the slices of each lookup, and the share of their keys that it requests.
    pub slice_fills: Vec<(u64, f32)>,
    pub max_pending_count: usize,
    pub size_check: SizeCheck,
    /// Names the attempt in each node's `SizeLog`.
    pub attempt_id: u32,
    /// See `LocalContext::max_join_time`.
    pub max_join_time: Option<Duration>,
    pub cache_mode: CacheMode,
    pub delegation_mode: DelegationMode,
    pub is_first_attempt: bool,
    /// Whether every pipeline's output counts as too large to hold.
    pub forces_streaming: bool,
    /// Whether the ranks measure each operator, and not only each stage.
    pub is_profiled: bool,
    pub result_storage: crate::ResultStorage,
    /// Whether each rank [retains](super::retained_rows) its rows for the homes of a write.
    pub retains_rows: bool,
}

/// Whether an exchange that is far larger than predicted fails the job.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum SizeCheck {
    Off,
    On,
    /// For most exchanges, which `seed` selects, any row is too many.
    Forced {
        seed: u64,
    },
}

impl QueryProgram {
    pub async fn encode(self) -> Result<Bytes> {
        let has_many_rows = self.root.contains_operator(&|operator| {
            matches!(operator, Plan::Values { rows, .. } if !Pipeline::is_short_work(rows.len()))
        });
        run_compute_unless(!has_many_rows, move || Ok(encode_message(&self))).await
    }

    pub(crate) async fn decode(bytes: Bytes) -> Result<Self> {
        run_compute_unless(bytes.len() <= MAX_INLINE_DECODED_BYTES, move || decode_message(&bytes))
            .await
    }

    pub(crate) async fn run(
        &self,
        executor: &RankExecutor,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let mut versions = self.replicated_versions.clone();
        versions.retain(|&table, _| {
            let mut scans = self.root.list_scans().into_iter();
            scans.any(|scan| scan.table == table && scan.homes.contains(rank.id()))
        });
        let extended_rank = match versions.is_empty() {
            true => None,
            false => Some(Box::new(Box::pin(rank.load_replicated_tables(&versions)).await?)),
        };
        let rank = extended_rank.as_deref().unwrap_or(rank);
        let profiler = Profiler::new(self.is_profiled.then_some(&self.root));
        self.evaluate_plan(executor, rank, &profiler, communicator).await?;
        for &(name, share) in &self.slice_fills {
            executor.metadata.filled_slices.record_fill(name, share);
        }
        Ok(())
    }

    /// Whether the plan runs on guesses whose check goes by another node than the coordinator.
    fn has_detour(&self, central_tree: &Tree, control_tree: &Tree) -> bool {
        central_tree.root != control_tree.root
            && !self.indexes.is_empty()
            && self.indexes.iter().all(|index| index.is_speculative)
    }

    async fn evaluate_plan(
        &self,
        executor: &RankExecutor,
        rank: &Rank,
        profiler: &Profiler,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let decode_tree = |bytes: &Bytes| rank.node.trees.decode_tree(bytes, &rank.catalog);
        let mut routes = vec![Route { trees: vec![(rank.control_tree.clone(), 1)] }];
        for trees in &self.routes {
            let trees = trees.iter().map(|(bytes, weight)| Ok((decode_tree(bytes)?, *weight)));
            routes.push(Route { trees: trees.collect::<Result<_>>()? });
        }
        let central_tree = self.central_tree.as_ref().map(decode_tree).transpose()?;
        let central_tree = central_tree.as_ref().unwrap_or(&rank.control_tree);

        let context = ProgramContext {
            executor,
            rank,
            program: self,
            routes,
            central_tree,
            profiler,
            sizes: executor.size_log.open_sizes(self.attempt_id, rank.id()),
            is_recursive: self.root.contains_operator(&|plan| matches!(plan, Plan::Recursive(_))),
            is_refusable: self.is_first_attempt.into(),
        };
        let graph = StageGraph::new(&self.root, rank.id(), rank.id() == rank.control_tree.root);
        let run_plan = |views: Vec<HolderViewFuture>, channel, validation| {
            let views = self.indexes.iter().zip(views).collect();
            Interpreter::run_plan(&context, &graph, views, channel, validation)
        };
        let checks = IndexChecks::start(self, executor, rank, central_tree, communicator);
        let first_views = checks.list_first_views();

        let views = {
            let channel = communicator.detach_clock().open_channel(FIRST_RUN_CHANNEL);
            let (validation, is_valid) = oneshot::channel();
            let mut validation = Some(validation);
            let mut validate = |time| validation.take().map(|sender| sender.send(time));
            // Without validation, `run` neither finishes nor fails.
            let mut run = pin!(run_plan(first_views, channel, is_valid).fuse());
            let validate_early = async {
                if self.has_detour(central_tree, &rank.control_tree)
                    && let Some(time) = checks.prove_guesses(rank, communicator).await?
                {
                    validate(time);
                }
                pending().await
            };
            // The other ranks need this one's part of the check, even after the answer.
            let run_until_failure = async {
                run.as_mut().await?;
                pending().await
            };
            let views = tokio::select! {
                biased;
                views = checks.wait_for_views() => views?,
                failure = validate_early => return failure,
                failure = run_until_failure => return failure,
            };
            let mut uses = self.indexes.iter().zip(&views);
            if !uses.any(|(index, view)| index.is_speculative && view.is_patched) {
                validate(views.iter().map(|view| view.logical_time).max().unwrap_or(0));
                return if run.is_terminated() { Ok(()) } else { run.await };
            }
            views
        };
        record_second_run();
        let channel = communicator.open_channel(SECOND_RUN_CHANNEL);
        views.iter().for_each(|view| channel.advance_clock(view.logical_time));
        let views = views.into_iter().map(|view| create_ready_receiver(view).shared()).collect();
        run_plan(views, channel, create_ready_receiver(0)).await
    }
}

fn create_ready_receiver<T>(value: T) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    sender.send(value).ok();
    receiver
}

/// Whether `root` has operators that combine values on all ranks and need the result on all ranks.
pub fn needs_central_tree(root: &Plan) -> bool {
    root.contains_operator(&|operator| {
        matches!(operator, Plan::Recursive(_))
            || matches!(operator, Plan::NodeIndex(_))
            || IndexDefinition::for_operator(operator).is_some()
    })
}

/// Hashes the operators and functions of `root`, but not its literals.
pub fn compute_shape(root: &Plan) -> u32 {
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
