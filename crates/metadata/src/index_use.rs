//! Brings a rank's part of a holder index up to a query's snapshot.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_holders::{
    HolderMap, PendingLimit, RankKeys, Sides, WidespreadKeys, compute_keys, synchronize_keys,
};
use cutwise_job::{JobResult, Rank, Stale};
use cutwise_topology::Tree;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::rank_keys::{holds_fragment, reset_rank_keys, scan_rank_keys};
use crate::{IndexDefinition, Metadata, SubjectId, Version, suggest_refresh};

/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;

/// The epoch that a query names for one index.
#[derive(Clone, Serialize, Deserialize)]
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
        let subject = self.definition.compute_id();
        let keys = self.load_keys(subject).await?;
        let mut view = HolderView {
            map: keys.holders.clone(),
            widespread_keys: self.epoch.widespread_keys.clone(),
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
        let limit = PendingLimit { key_count: self.max_pending_count, byte_count: usize::MAX };
        let Some(outcome) = synchronize_keys(&channel, tree, &keys, Sides::ALL, limit).await?
        else {
            let failure = Stale::PendingKeys { index_position: self.index_position }.into();
            return self.rank.fail_on_coordinator(failure).await;
        };
        let needs_refresh = outcome.is_patched || outcome.pending_count > REFRESH_PENDING_COUNT;
        view.widespread_keys.merge(&outcome.widespread_keys);
        (view.map, view.is_patched) = (outcome.holders, outcome.is_patched);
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
        let sides = Sides::ALL;
        if !holds_fragment(self.rank, self.definition, sides) {
            return Ok(RankKeys::default());
        }
        if let Some((epoch, keys)) =
            scan_rank_keys(self.metadata, self.rank, self.definition, sides, version).await?
        {
            let key_count = keys.count_pending_keys(sides);
            let merge_sides = move || Ok(keys.to_rank_keys(epoch.holders.map.clone(), sides));
            return Ok(compute_keys(key_count, merge_sides).await?);
        }
        let publication = self.metadata.find_publication(subject);
        if publication.is_some_and(|publication| publication.version > version) {
            return Err(Stale::Epoch { index_position: self.index_position }.into());
        }
        Ok(reset_rank_keys(
            self.metadata,
            self.rank,
            self.definition,
            sides,
            self.max_pending_count,
        )
        .await?)
    }
}
