//! Brings a rank's part of a holder index up to a query's snapshot.

use cutwise_collective::Communicator;
use cutwise_holders::{RankKeys, Synchronization, WidespreadKeys, synchronize_keys};
use cutwise_topology::Tree;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::interpreter::HolderView;
use crate::job::{Failure, JobResult, Rank};
use crate::metadata::{
    IndexDefinition, Subject, SubjectId, Version, load_rank_keys, reset_rank_keys, suggest_refresh,
};

/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;

/// The epoch that a query names for one index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NamedEpoch {
    pub version: Version,
    pub widespread_keys: WidespreadKeys,
    /// Whether exchanges use the epoch before its pending keys are synchronized.
    pub is_speculative: bool,
}

/// One index of one query, on one rank.
pub(super) struct IndexUse<'a> {
    pub rank: &'a Rank,
    pub definition: &'a IndexDefinition,
    pub index_position: usize,
    pub epoch: NamedEpoch,
    pub max_pending_count: usize,
}

impl IndexUse<'_> {
    /// Returns the view that is valid for the snapshot. Sends `first_view` the epoch's view if the
    /// use is speculative, and otherwise the valid one.
    pub async fn synchronize_view(
        self,
        channel: Communicator,
        tree: &Tree,
        first_view: oneshot::Sender<HolderView>,
    ) -> JobResult<HolderView> {
        let subject = Subject::Index(self.definition.clone()).compute_id();
        let mut keys = self.load_keys(subject).await?;
        let mut view = HolderView {
            map: keys.holders.clone(),
            widespread_keys: self.epoch.widespread_keys,
            is_patched: false,
            logical_time: 0,
        };
        let mut first_view = Some(first_view);
        // A plan that has failed no longer waits for its views.
        let mut send_first_view =
            |view: &HolderView| first_view.take().map(|sender| sender.send(view.clone()).is_ok());
        if self.epoch.is_speculative {
            send_first_view(&view);
        }
        let needs_refresh = match synchronize_keys(&channel, tree, &keys, self.max_pending_count)
            .await?
        {
            Synchronization::Unchanged { pending_count } => pending_count > REFRESH_PENDING_COUNT,
            Synchronization::Patched(patch) => {
                keys.apply_patch(&patch);
                view.widespread_keys.merge(patch.widespread_keys);
                (view.map, view.is_patched) = (keys.holders, true);
                true
            }
            Synchronization::TooManyPendingKeys => {
                let failure = Failure::TooManyPendingKeys { index_position: self.index_position };
                return self.rank.fail_on_coordinator(failure).await;
            }
        };
        view.logical_time = channel.get_logical_time();
        send_first_view(&view);
        self.rank.node.metadata.record_use(subject, view.is_patched);
        if needs_refresh && self.rank.id() == self.rank.control_tree.root {
            suggest_refresh(&self.rank.node, subject);
        }
        Ok(view)
    }

    async fn load_keys(&self, subject: SubjectId) -> JobResult<RankKeys> {
        let version = self.epoch.version;
        if let Some(keys) = load_rank_keys(self.rank, self.definition, Some(version)).await? {
            return Ok(keys);
        }
        let publication = self.rank.node.metadata.find_publication(subject);
        if publication.is_some_and(|publication| publication.version > version) {
            return Err(Failure::StaleEpoch { index_position: self.index_position });
        }
        Ok(reset_rank_keys(self.rank, self.definition).await?)
    }
}
