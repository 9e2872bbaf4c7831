//! The state that all ranks on a node share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cutwise_collective::Communicator;
use cutwise_inference::InferenceCache;
use cutwise_job::{JobNode, JobResult, Program, ProgramKind, ProgramRunner, Rank};
use cutwise_metadata::{Metadata, RefreshProgram};
use cutwise_runtime::decode_message;
use futures::future::BoxFuture;

use crate::exchange::SizeLog;
use crate::export::ExportStores;
use crate::program::{QueryProgram, RetainedOutputs, SizingProgram};
use crate::stage::{Backlog, Delegations, RunningScans, serve_delegations};

/// Runs this node's ranks of all jobs.
pub struct RankExecutor {
    pub metadata: Arc<Metadata>,
    pub inference_cache: Arc<InferenceCache>,
    pub size_log: SizeLog,
    pub export_stores: ExportStores,
    pub retained_outputs: RetainedOutputs,
    pub(crate) backlog: Backlog,
    pub(crate) delegations: Arc<Delegations>,
    pub(crate) running_scans: RunningScans,
}

impl RankExecutor {
    pub fn start(node: &Arc<JobNode>, inference_cache: Arc<InferenceCache>) -> Arc<Self> {
        let executor = Arc::new(Self {
            metadata: Metadata::start(node.clone()),
            inference_cache,
            size_log: SizeLog::default(),
            export_stores: ExportStores::default(),
            retained_outputs: RetainedOutputs::default(),
            backlog: Backlog::default(),
            delegations: Arc::default(),
            running_scans: RunningScans::default(),
        });
        node.start_services(Arc::<Self>::downgrade(&executor));
        serve_delegations(node, executor.backlog.clone());
        executor
    }

    /// Returns how many pipelines of this node's ranks other copies have computed.
    pub fn count_delegated_pipelines(&self) -> u64 {
        self.delegations.output_count.load(Relaxed)
    }
}

impl ProgramRunner for RankExecutor {
    fn run_program<'a>(
        &'a self,
        program: Program,
        rank: &'a Rank,
        channel: &'a Communicator,
    ) -> BoxFuture<'a, JobResult<()>> {
        match program.kind {
            ProgramKind::Query => Box::pin(async move {
                QueryProgram::decode(program.bytes).await?.run(self, rank, channel).await
            }),
            ProgramKind::Sizing => Box::pin(async move {
                decode_message::<SizingProgram>(&program.bytes)?.run(self, rank, channel).await
            }),
            ProgramKind::Empty => Box::pin(async move {
                rank.deliver_answer(Default::default(), channel.get_logical_time());
                Ok(())
            }),
            ProgramKind::Refresh => Box::pin(async move {
                let program: RefreshProgram = decode_message(&program.bytes)?;
                program.run(&self.metadata, rank, channel).await
            }),
        }
    }
}
