//! Brings a rank's part of a holder index up to a query's snapshot.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_holders::{
    HolderMap, PendingLimit, RankKeys, WidespreadKeys, compute_keys, guess_holders,
    synchronize_keys,
};
use cutwise_job::{JobResult, Rank, Stale};
use cutwise_topology::Tree;
use tokio::sync::oneshot;

use crate::rank_keys::{holds_fragment, reset_rank_keys, scan_rank_keys};
use crate::{Metadata, NamedIndex, SubjectId, suggest_refresh};

const TREE_CHANNEL: usize = 0;
const NEIGHBOUR_CHANNEL: usize = 1;
/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;
/// `max_pending_count` counts random keys. Keys that compress cost only CPU time, so more are allowed.
const RANDOM_KEY_BYTES: usize = 6;
const CLUSTERED_KEY_RATIO: usize = 64;

/// A rank's part of one holder index.
#[derive(Clone)]
pub struct HolderView {
    pub map: Arc<HolderMap>,
    /// Equal on all ranks.
    pub widespread_keys: WidespreadKeys,
    /// Whether the view of any rank differs from its guess. Equal on all ranks.
    pub is_patched: bool,
    /// When the view became known.
    pub logical_time: u32,
}

/// One index of one query, on one rank.
pub struct IndexUse<'a> {
    pub metadata: &'a Metadata,
    pub rank: &'a Rank,
    pub index: &'a NamedIndex,
    pub index_position: usize,
    pub max_pending_count: usize,
}

impl IndexUse<'_> {
    /// Returns the view that is valid for the snapshot. Sends `first_view` the guessed view if the
    /// use is speculative, and otherwise the valid one.
    pub async fn synchronize_view(
        self,
        channel: Communicator,
        tree: &Tree,
        first_view: oneshot::Sender<HolderView>,
    ) -> JobResult<HolderView> {
        let subject = self.index.definition.compute_id();
        let (mut keys, sides) = (self.load_keys(subject).await?, self.index.sides);
        if !self.index.consults_null && !keys.pending.is_empty() {
            let pending = keys.pending;
            keys.pending =
                compute_keys(pending.len() / 8, move || Ok(pending.without_null())).await?;
        }
        keys.directory = self.metadata.directories.find_directory(subject, self.index.version);
        if self.index.searches_nearby {
            let mut neighbours = self.rank.catalog.topology.get_neighbours(self.rank.id()).to_vec();
            neighbours.retain(|&neighbour| tree.contains(neighbour));
            keys =
                guess_holders(&channel.open_channel(NEIGHBOUR_CHANNEL), &neighbours, &keys, sides)
                    .await?;
        }
        let mut view = HolderView {
            map: keys.holders.clone(),
            widespread_keys: self.index.widespread_keys.clone(),
            is_patched: false,
            logical_time: channel.get_logical_time(),
        };
        let mut first_view = Some(first_view);
        // A plan that has failed no longer waits for its views.
        let mut send_first_view =
            |view: &HolderView| first_view.take().map(|sender| sender.send(view.clone()).is_ok());
        if self.index.is_speculative {
            send_first_view(&view);
        }
        let channel = channel.open_channel(TREE_CHANNEL);
        let Some(outcome) =
            synchronize_keys(&channel, tree, &keys, sides, self.get_limit()).await?
        else {
            let failure = Stale::PendingKeys { index_position: self.index_position }.into();
            return self.rank.fail_on_coordinator(failure).await;
        };
        if outcome.has_shared_keys {
            self.metadata.record_shared_keys(subject);
        }
        view.map = outcome.holders;
        view.widespread_keys.merge(&outcome.widespread_keys);
        // Exchanges skip the tree for a kind of widespread key that the epoch lacks.
        view.is_patched = outcome.is_patched || view.widespread_keys != self.index.widespread_keys;
        let needs_refresh = view.is_patched || outcome.pending_count > REFRESH_PENDING_COUNT;
        view.logical_time = channel.get_logical_time();
        send_first_view(&view);
        self.metadata.record_use(subject, sides, view.is_patched);
        if needs_refresh && self.rank.id() == self.rank.control_tree.root {
            suggest_refresh(self.metadata, subject);
        }
        Ok(view)
    }

    fn get_limit(&self) -> PendingLimit {
        PendingLimit {
            key_count: self.max_pending_count.saturating_mul(CLUSTERED_KEY_RATIO),
            byte_count: self.max_pending_count.saturating_mul(RANDOM_KEY_BYTES),
        }
    }

    async fn load_keys(&self, subject: SubjectId) -> JobResult<RankKeys> {
        let NamedIndex { ref definition, version, sides, .. } = *self.index;
        if !holds_fragment(self.rank, definition, sides) {
            return Ok(RankKeys::default());
        }
        if let Some((epoch, keys)) =
            scan_rank_keys(self.metadata, self.rank, definition, sides, version).await?
        {
            let key_count = keys.count_pending_keys(sides);
            let merge_sides = move || Ok(keys.to_rank_keys(epoch.holders.map.clone(), sides));
            return Ok(compute_keys(key_count, merge_sides).await?);
        }
        let publication = self.metadata.find_publication(subject);
        if publication.is_some_and(|publication| publication.version > version) {
            return Err(Stale::Epoch { index_position: self.index_position }.into());
        }
        Ok(reset_rank_keys(self.metadata, self.rank, definition, sides, self.get_limit().key_count)
            .await?)
    }
}
