//! Brings a rank's part of a holder index up to a query's snapshot.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_holders::{HolderMap, RankKeys, Synchronization, WidespreadKeys, synchronize_keys};
use cutwise_job::{JobResult, Rank, Stale};
use cutwise_topology::Tree;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{
    IndexDefinition, Metadata, Subject, SubjectId, Version, load_rank_keys, reset_rank_keys,
    suggest_refresh,
};

/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;

/// The epoch that a query names for one index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NamedEpoch {
    pub version: Version,
    pub widespread_keys: WidespreadKeys,
    /// Whether exchanges use the epoch before its pending keys are synchronized.
    pub is_speculative: bool,
}

/// A rank's part of one holder index.
#[derive(Clone)]
pub struct HolderView {
    pub map: Arc<HolderMap>,
    /// Equal on all ranks.
    pub widespread_keys: WidespreadKeys,
    /// Whether the view of any rank differs from the epoch's. Equal on all ranks.
    pub is_patched: bool,
    /// When the view became known.
    pub logical_time: u32,
}

/// One index of one query, on one rank.
pub struct IndexUse<'a> {
    pub metadata: &'a Metadata,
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
                let failure = Stale::PendingKeys { index_position: self.index_position }.into();
                return self.rank.fail_on_coordinator(failure).await;
            }
        };
        view.logical_time = channel.get_logical_time();
        send_first_view(&view);
        self.metadata.record_use(subject, view.is_patched);
        if needs_refresh && self.rank.id() == self.rank.control_tree.root {
            suggest_refresh(self.metadata, subject);
        }
        Ok(view)
    }

    async fn load_keys(&self, subject: SubjectId) -> JobResult<RankKeys> {
        let version = self.epoch.version;
        if let Some(keys) =
            load_rank_keys(self.metadata, self.rank, self.definition, Some(version)).await?
        {
            return Ok(keys);
        }
        let publication = self.metadata.find_publication(subject);
        if publication.is_some_and(|publication| publication.version > version) {
            return Err(Stale::Epoch { index_position: self.index_position }.into());
        }
        Ok(reset_rank_keys(self.metadata, self.rank, self.definition, self.max_pending_count)
            .await?)
    }
}
