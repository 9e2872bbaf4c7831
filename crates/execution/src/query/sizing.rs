//! The sizing pass: one round trip that measures a query's filtered scans on samples of blocks,
//! and gathers what the ranks of an aborted attempt measured.
//!
//! It takes no fence, because its results affect cost only. See journal/sizing-pass.md.

use std::sync::Arc;

use cutwise_algebra::{Plan, ScanSize};
use cutwise_catalog::CatalogSnapshot;
use cutwise_collective::Communicator;
use cutwise_job::{Failure, Job, JobResult, Program, ProgramKind, Rank};
use cutwise_operators::{ScanSummary, measure_scan};
use cutwise_planner::{FilteredScan, PlannedQuery};
use cutwise_runtime::{decode_message, encode_message, run_compute_unless};
use cutwise_topology::Graph;
use cutwise_types::NodeSet;
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::QueryRun;
use super::analysis::describe_sizing_pass;
use crate::exchange::ObservedSizes;
use crate::executor::ExecutorState;

#[derive(Serialize, Deserialize)]
pub(crate) struct SizingProgram {
    plans: Vec<Plan>,
    aborted_attempt_id: Option<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SizingResult {
    /// The size of each scan, or `None` if its predicate failed.
    pub scan_sizes: Vec<Option<ScanSize>>,
    pub exchange_sizes: ObservedSizes,
}

/// An attempt in which the exchange or lookup with `fingerprint` exceeded its limit.
pub(super) struct AbortedAttempt {
    pub id: u32,
    pub planned: Arc<PlannedQuery>,
    pub fingerprint: u32,
}

impl SizingProgram {
    pub async fn run(
        self,
        executor: &ExecutorState,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        // Each scan has its own message, so that a relay forwards one while it receives the next.
        let measure_plan = async |(index, plan): (usize, Plan)| {
            let is_relay = !plan.list_scans().iter().any(|scan| scan.homes.contains(rank.id()));
            let context = rank.local.clone();
            // A predicate may fail on a row that the query never reaches.
            let summary =
                run_compute_unless(is_relay, move || measure_scan(&plan, &context)).await.ok();
            let merge_summaries =
                |total: &mut Option<ScanSummary>, other| match (total.as_mut(), other) {
                    (Some(total), Some(other)) => total.merge(other),
                    _ => *total = None,
                };
            let channel = communicator.open_channel(index);
            let total = channel.reduce(&rank.control_tree, summary, merge_summaries).await?;
            JobResult::Ok(total.flatten().map(ScanSummary::finish))
        };
        let channel = communicator.open_channel(self.plans.len());
        let gather_exchange_sizes = async {
            let Some(id) = self.aborted_attempt_id else { return Ok(ObservedSizes::new()) };
            let sizes = executor.size_log.open_sizes(id, rank.id()).lock().clone();
            let merge_sizes = |total: &mut ObservedSizes, other: ObservedSizes| {
                other.into_iter().for_each(|(key, size)| total.entry(key).or_default().merge(size));
            };
            Ok(channel.reduce(&rank.control_tree, sizes, merge_sizes).await?.unwrap_or_default())
        };
        let runs: Vec<_> = self.plans.into_iter().enumerate().map(measure_plan).collect();
        let (scan_sizes, exchange_sizes) =
            try_join(try_join_all(runs), gather_exchange_sizes).await?;
        rank.deliver_profile(encode_message(&SizingResult { scan_sizes, exchange_sizes }));
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }
}

impl QueryRun<'_> {
    pub(super) async fn run_sizing_pass(
        &self,
        scans: &[FilteredScan],
        aborted: Option<&AbortedAttempt>,
        catalog: &CatalogSnapshot,
        graph: &Graph,
    ) -> JobResult<SizingResult> {
        if scans.is_empty() && aborted.is_none() {
            return Ok(SizingResult::default());
        }
        let homes = scans.iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.scan.homes));
        let list_ranks =
            |aborted: &AbortedAttempt| aborted.planned.plan.routes[0].trees[0].0.list_members();
        let ranks = aborted.map(list_ranks).unwrap_or_default().union(&homes);
        let tree = graph
            .build_shallow_tree(self.node.id, &ranks, self.route_seed)
            .ok_or(Failure::DISCONNECTED)?;
        let program = SizingProgram {
            plans: scans.iter().map(FilteredScan::build_plan).collect(),
            aborted_attempt_id: aborted.map(|aborted| aborted.id),
        };
        let job = Job {
            catalog,
            trees: vec![&tree],
            hosts: self.hosts.clone(),
            homes,
            tables: self.tables.iter().map(|&table| (table, u64::MAX)).collect(),
            view_names: &[],
            is_fenced: false,
            is_new_query: false,
            caches_messages: false,
            cost: Default::default(),
            program: Program { kind: ProgramKind::Sizing, bytes: encode_message(&program) },
            shape: !self.shape,
            overlay: self.request.overlay.clone(),
            timeout: self.get_time_limit(),
            waits_for_completion: false,
        };
        let start_time = Instant::now();
        let output = self.retrier.run_auxiliary_job(job).await?;
        let result: SizingResult = decode_message(&output.profile.unwrap_or_default())?;
        let size = aborted.and_then(|aborted| result.exchange_sizes.get(&aborted.fingerprint));
        self.record_step(start_time, describe_sizing_pass(size));
        Ok(result)
    }
}
