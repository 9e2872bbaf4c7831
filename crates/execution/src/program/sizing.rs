//! The program that measures scans on samples of blocks, and gathers the sizes of an attempt.

use cutwise_algebra::{Plan, ScanSize};
use cutwise_collective::Communicator;
use cutwise_job::{JobResult, Rank};
use cutwise_operators::{ScanSummary, measure_scan};
use cutwise_runtime::{encode_message, run_compute_unless};
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};

use crate::RankExecutor;
use crate::exchange::{ObservedSizes, SizeSummary};

#[derive(Serialize, Deserialize)]
pub struct SizingProgram {
    pub plans: Vec<Plan>,
    pub attempt_id: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SizingResult {
    /// The size of each scan, or `None` if its predicate failed.
    pub scan_sizes: Vec<Option<ScanSize>>,
    pub exchange_sizes: ObservedSizes,
}

impl SizingProgram {
    pub(crate) async fn run(
        self,
        executor: &RankExecutor,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        // Each scan has its own message, so that a relay forwards one while it receives the next.
        // The messages overtake the rows of an attempt that runs meanwhile.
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
            let channel = communicator.open_channel(index).open_control_channel();
            let total = channel.reduce(&rank.control_tree, summary, merge_summaries).await?;
            JobResult::Ok(total.flatten().map(ScanSummary::finish))
        };
        let channel = communicator.open_channel(self.plans.len());
        let gather_exchange_sizes = async {
            let Some(id) = self.attempt_id else { return Ok(ObservedSizes::new()) };
            let sizes = executor.size_log.open_sizes(id, rank.id()).summary.lock().clone();
            let total = channel.reduce(&rank.control_tree, sizes, SizeSummary::merge).await?;
            Ok(total.unwrap_or_default().finish())
        };
        let runs: Vec<_> = self.plans.into_iter().enumerate().map(measure_plan).collect();
        let (scan_sizes, exchange_sizes) =
            try_join(try_join_all(runs), gather_exchange_sizes).await?;
        rank.deliver_profile(encode_message(&SizingResult { scan_sizes, exchange_sizes }));
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }
}
