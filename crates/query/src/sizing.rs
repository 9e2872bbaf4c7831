//! The sizing pass: one round trip that measures a query's filtered scans on samples of blocks,
//! and gathers what the ranks of a delayed or aborted attempt measured.
//!
//! It takes no fence, because its results affect cost only. See journal/design/sizing-pass.md.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_execution::{SizingProgram, SizingResult};
use cutwise_job::{CostClass, Failure, Job, JobResult, Program, ProgramKind, Resumption};
use cutwise_planner::{FilteredScan, PlannedQuery};
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::NodeSet;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join};
use tokio::time::Instant;

use crate::QueryRun;
use crate::analysis::describe_gathered_sizes;
use crate::feedback::{Corrections, KnownSizes, SizeSource};
use crate::search::SearchInput;

/// Also yields the flow of its job.
pub(crate) type SizingPass = BoxFuture<'static, JobResult<(SizingResult, Option<u64>)>>;

/// An attempt whose ranks record their sizes.
pub(crate) struct StartedAttempt {
    pub id: u32,
    pub planned: Arc<PlannedQuery>,
    /// Those that `planned` assumes.
    pub corrections: Corrections,
}

impl QueryRun<'_> {
    /// Adds the sizes of the guessed scans to the known sizes, and returns those. If the future is
    /// dropped, the next call continues the same pass.
    pub(crate) async fn measure_scans(&self, input: &SearchInput<'_>) -> JobResult<KnownSizes> {
        let mut sizes = self.load_known_sizes(&input.scans);
        if sizes.source == SizeSource::ThisQuery {
            return Ok(sizes);
        }
        let is_measured =
            |scan: &&FilteredScan| scan.is_guessed && self.request.options.planner.sizing_pass;
        let plans =
            Vec::from_iter(input.scans.iter().filter(is_measured).map(FilteredScan::build_plan));
        let mut scan_sizes = Vec::new().into_iter();
        if !plans.is_empty() {
            let program = SizingProgram { plans, attempt_id: None };
            let start_pass =
                || (Instant::now(), self.create_pass(program, NodeSet::new(), input).shared());
            let (start_time, pass) = self.scan_sizing.lock().get_or_insert_with(start_pass).clone();
            let result = pass.await;
            *self.scan_sizing.lock() = None;
            let (result, flow) = result?;
            scan_sizes = result.scan_sizes.into_iter();
            let step_index = self.steps.record_step(start_time, "Sizing pass".to_owned());
            self.steps.update_step(step_index, |step| step.flow = flow);
        }
        let find_size = |scan| is_measured(&scan).then(|| scan_sizes.next())??;
        sizes.set_scan_sizes(input.scans.iter().map(find_size).collect());
        *self.known_sizes.lock() = Some(sizes.clone());
        Ok(sizes)
    }

    /// As [`Self::measure_scans`], and also adds what the ranks of `attempt` have measured.
    pub(crate) async fn measure_attempt(
        &self,
        attempt: &StartedAttempt,
        input: &SearchInput<'_>,
    ) -> JobResult<KnownSizes> {
        let program = SizingProgram { plans: Vec::new(), attempt_id: Some(attempt.id) };
        let (ranks, start_time) =
            (attempt.planned.plan.routes[0].trees[0].0.list_members(), Instant::now());
        let (mut sizes, (SizingResult { exchange_sizes, .. }, _)) =
            try_join(self.measure_scans(input), self.create_pass(program, ranks, input)).await?;
        self.record_step(start_time, describe_gathered_sizes(&exchange_sizes));
        sizes.corrections.clone_from(&attempt.corrections);
        sizes.add_exchange_sizes(exchange_sizes, &attempt.planned, &input.scans);
        Ok(self.known_sizes.lock().insert(sizes).clone())
    }

    /// The pass reaches `ranks` and the homes of the program's scans.
    fn create_pass(
        &self,
        program: SizingProgram,
        ranks: NodeSet,
        input: &SearchInput<'_>,
    ) -> SizingPass {
        self.join_deadline.expire();
        let scans = program.plans.iter().flat_map(Plan::list_scans);
        let homes = scans.fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes));
        let tree =
            input.graph.build_shallow_tree(self.node.id, &ranks.union(&homes), self.route_seed);
        let tables = self.tables.iter().map(|&table| (table, u64::MAX)).collect();
        let (catalog, hosts) = (input.catalog.clone(), self.hosts.clone());
        let (overlay, timeout) = (self.request.overlay.clone(), self.get_time_limit());
        let (shape, mut retrier) = (!self.shape, self.retrier.fork());
        Box::pin(async move {
            let tree = tree.ok_or(Failure::DISCONNECTED)?;
            let job = Job {
                catalog: &catalog,
                control_tree: &tree,
                hosts,
                homes,
                tables,
                replicated_read: None,
                view_names: &[],
                is_fenced: false,
                read_filter: Default::default(),
                resumption: Resumption::Never,
                caches_messages: false,
                summarizes_rows: false,
                // The query's own job counts toward admission, so this one must not.
                cost: CostClass::NONE,
                program: Program { kind: ProgramKind::Sizing, bytes: encode_message(&program) },
                shape,
                overlay,
                timeout,
                waits_for_completion: false,
                group: None,
            };
            let output = retrier.run_job(job).await?;
            Ok((decode_message(&output.profile.unwrap_or_default())?, retrier.get_latest_flow()))
        })
    }
}
