//! Brings the holder indexes of a program up to its snapshot, once for all the jobs of a group.
//!
//! A check is a shared future. No job owns it, and it advances while any of them polls it.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_job::{Failure, JobResult, Rank, Stale, WorkRequest};
use cutwise_metadata::{HolderView, IndexUse, IndexWindows, sum_proofs};
use cutwise_runtime::{compute_digest, decode_message, encode_message};
use cutwise_topology::Tree;
use cutwise_types::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use tokio::sync::oneshot;

use super::QueryProgram;
use crate::executor::RankExecutor;
use crate::interpreter::HolderViewFuture;

/// These follow the channels of the program's two runs.
const PROOF_CHANNEL: usize = 2;
const FIRST_INDEX_CHANNEL: usize = 3;

type SharedResult<'a, T> = Shared<BoxFuture<'a, JobResult<T>>>;

#[derive(Clone)]
struct IndexCheck<'a> {
    valid_view: SharedResult<'a, HolderView>,
    first_view: HolderViewFuture,
    proof: Shared<oneshot::Receiver<u64>>,
}

/// One for each index of a program.
pub(super) struct IndexChecks<'a>(Vec<IndexCheck<'a>>);

impl QueryProgram {
    /// Lists the check of each index, and then the sum of their proofs.
    pub fn list_shared_work(&self) -> Vec<WorkRequest> {
        let request_check = |index| WorkRequest {
            name: compute_digest(&encode_message(&(
                index,
                &self.central_tree,
                self.max_pending_count,
            ))),
            argument: encode_message(&IndexWindows::new(index, &self.root)),
            merge_arguments: |left, right| {
                Ok(encode_message(
                    &decode_message::<IndexWindows>(left)?.unite(decode_message(right)?),
                ))
            },
        };
        let mut requests = Vec::from_iter(self.indexes.iter().map(request_check));
        if !requests.is_empty() {
            let names = Vec::from_iter(requests.iter().map(|request| request.name));
            requests.push(WorkRequest {
                name: compute_digest(&encode_message(&names)),
                argument: Bytes::new(),
                merge_arguments: |_, _| Ok(Bytes::new()),
            });
        }
        requests
    }
}

impl<'a> IndexCheck<'a> {
    fn new(
        program: &QueryProgram,
        index_position: usize,
        executor: &RankExecutor,
        rank: impl std::ops::Deref<Target = Rank> + Send + Sync + 'a,
        tree: &Tree,
        channel: Communicator,
        windows: Result<IndexWindows>,
    ) -> Self {
        let ((view_sender, first_view), (proof_sender, proof)) =
            (oneshot::channel(), oneshot::channel());
        let (metadata, tree) = (executor.metadata.clone(), tree.clone());
        let (index, max_pending_count) =
            (program.indexes[index_position].clone(), program.max_pending_count);
        let valid_view = async move {
            let (metadata, rank, index, windows) = (&*metadata, &*rank, &index, &windows?);
            let index =
                IndexUse { metadata, rank, windows, index, index_position, max_pending_count };
            index.synchronize_view(channel, &tree, view_sender, proof_sender).await
        };
        Self {
            valid_view: valid_view.boxed().shared(),
            first_view: first_view.shared(),
            proof: proof.shared(),
        }
    }
}

impl<'a> IndexChecks<'a> {
    pub fn start(
        program: &QueryProgram,
        executor: &RankExecutor,
        rank: &'a Rank,
        central_tree: &Tree,
        communicator: &Communicator,
    ) -> Self {
        let start_check = |position| -> IndexCheck<'a> {
            let start_shared_check = |rank: Arc<Rank>, channel, windows: &[u8]| {
                IndexCheck::new(
                    program,
                    position,
                    executor,
                    rank,
                    central_tree,
                    channel,
                    decode_message(windows),
                )
            };
            if let Some(check) =
                rank.share_work::<IndexCheck<'static>>(position, start_shared_check)
            {
                let IndexCheck { valid_view, first_view, proof } = check;
                // The job that started the check has its own order of indexes.
                let valid_view = valid_view
                    .map(move |result| result.map_err(|failure| rename_index(failure, position)));
                return IndexCheck { valid_view: valid_view.boxed().shared(), first_view, proof };
            }
            let channel = communicator.detach_clock().open_channel(FIRST_INDEX_CHANNEL + position);
            let windows = IndexWindows::new(&program.indexes[position], &program.root);
            IndexCheck::new(program, position, executor, rank, central_tree, channel, Ok(windows))
        };
        Self((0..program.indexes.len()).map(start_check).collect())
    }

    /// Each is the guessed view if its use is speculative, and otherwise the valid one.
    pub fn list_first_views(&self) -> Vec<HolderViewFuture> {
        self.0.iter().map(|check| check.first_view.clone()).collect()
    }

    pub async fn wait_for_views(&self) -> JobResult<Vec<HolderView>> {
        try_join_all(self.0.iter().map(|check| check.valid_view.clone())).await
    }

    /// Returns, on the coordinator, the logical time at which all guesses were known to be right.
    pub async fn prove_guesses(
        &self,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<Option<u32>> {
        let start_sum = |channel: Communicator| -> SharedResult<'static, Option<u32>> {
            let proofs = Vec::from_iter(self.0.iter().map(|check| check.proof.clone()));
            let tree = rank.control_tree.clone();
            let sum = async move {
                Ok(sum_proofs(&channel, &tree, proofs).await?.then(|| channel.get_logical_time()))
            };
            sum.boxed().shared()
        };
        let start_own_sum = || start_sum(communicator.detach_clock().open_channel(PROOF_CHANNEL));
        rank.share_work(self.0.len(), |_, channel, _| start_sum(channel))
            .unwrap_or_else(start_own_sum)
            .await
    }
}

fn rename_index(mut failure: Failure, position: usize) -> Failure {
    if let Failure::Stale(Stale::Epoch { index_position } | Stale::PendingKeys { index_position }) =
        &mut failure
    {
        *index_position = position;
    }
    failure
}
