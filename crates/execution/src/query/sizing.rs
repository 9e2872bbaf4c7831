//! The sizing pass: one round trip that measures a query's filtered scans on samples of blocks.
//!
//! It takes no fence, because its results affect cost only. See journal/sizing-pass.md.

use cutwise_algebra::{Plan, ScanSize};
use cutwise_catalog::CatalogSnapshot;
use cutwise_collective::Communicator;
use cutwise_job::{Failure, Job, JobResult, Program, ProgramKind, Rank};
use cutwise_operators::{ScanSummary, measure_scan};
use cutwise_planner::FilteredScan;
use cutwise_runtime::{decode_message, encode_message, run_compute_unless};
use cutwise_topology::Graph;
use cutwise_types::NodeSet;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::QueryRun;

#[derive(Serialize, Deserialize)]
pub(crate) struct SizingProgram {
    plans: Vec<Plan>,
}

impl SizingProgram {
    pub async fn run(self, rank: &Rank, communicator: &Communicator) -> JobResult<()> {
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
        let runs: Vec<_> = self.plans.into_iter().enumerate().map(measure_plan).collect();
        rank.deliver_profile(encode_message(&try_join_all(runs).await?));
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }
}

impl QueryRun<'_> {
    /// Returns the size of each of `scans`, or `None` if its predicate failed.
    pub(super) async fn run_sizing_pass(
        &self,
        scans: &[FilteredScan],
        catalog: &CatalogSnapshot,
        graph: &Graph,
    ) -> JobResult<Vec<Option<ScanSize>>> {
        let homes = scans.iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.scan.homes));
        let tree = graph
            .build_shallow_tree(self.node.id, &homes, self.route_seed)
            .ok_or(Failure::DISCONNECTED)?;
        let program = SizingProgram { plans: scans.iter().map(FilteredScan::build_plan).collect() };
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
        self.record_step(start_time, "Sizing pass".to_owned());
        Ok(decode_message(&output.profile.unwrap_or_default())?)
    }
}
