//! Brings a rank's part of a holder index up to a query's snapshot.

use std::future::pending;
use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_holders::{
    HolderMap, PendingLimit, RankKeys, RegistryLocation, Side, Synchronization, WidespreadKeys,
    compute_keys, search_directory, search_nearby, synchronize_keys,
};
use cutwise_job::{JobResult, Rank, Stale};
use cutwise_topology::Tree;
use cutwise_types::{Result, mix_bits};
use futures::future::Shared;
use tokio::sync::oneshot;

use crate::epoch::Epoch;
use crate::rank_keys::{holds_fragment, reset_rank_keys, scan_rank_keys};
use crate::time_windows::{IndexWindows, TimeWindows};
use crate::{GuessMethod, Metadata, MetadataId, NamedIndex, suggest_refresh};

const TREE_CHANNEL: usize = 0;
const SEARCH_CHANNEL: usize = 1;
const FALLBACK_CHANNEL: usize = 2;
/// Above this many pending keys, broadcasting them for each query costs more than a new epoch.
const REFRESH_PENDING_COUNT: usize = 200;
/// `max_pending_count` counts random keys. Keys that compress cost only CPU time, so more are allowed.
const RANDOM_KEY_BYTES: usize = 6;
const CLUSTERED_KEY_RATIO: usize = 64;
/// With a directory the keys only go up the tree, as they would for a new epoch, so more are allowed.
const DIRECTORY_BYTES_RATIO: usize = 8;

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
    pub windows: &'a IndexWindows,
    pub index: &'a NamedIndex,
    pub index_position: usize,
    pub max_pending_count: usize,
}

/// Returns true on the root of `tree` if the `proofs` of all ranks, one for each index, show that every
/// guess is right. Unlike the check at the leader, this needs no detour, but cannot correct a guess.
pub async fn sum_proofs(
    channel: &Communicator,
    tree: &Tree,
    proofs: Vec<Shared<oneshot::Receiver<u64>>>,
) -> Result<bool> {
    let mut sum = Some(0u64);
    for (position, proof) in (1..).zip(proofs) {
        // The terms of different indexes must not cancel.
        let terms = proof.await.ok().map(|terms| terms.wrapping_mul(mix_bits(position) | 1));
        add_terms(&mut sum, terms);
    }
    Ok(channel.reduce(tree, sum, add_terms).await? == Some(Some(0)))
}

fn add_terms(sum: &mut Option<u64>, terms: Option<u64>) {
    *sum = sum.zip(terms).map(|(sum, terms)| sum.wrapping_add(terms));
}

impl IndexUse<'_> {
    /// Returns the view that is valid for the snapshot. Sends `first_view` the guessed view if the
    /// use is speculative, and otherwise the valid one. Sends `proof` the rank's input to [`sum_proofs`].
    pub async fn synchronize_view(
        self,
        channel: Communicator,
        tree: &Tree,
        first_view: oneshot::Sender<HolderView>,
        proof: oneshot::Sender<u64>,
    ) -> JobResult<HolderView> {
        let metadata_id = self.index.definition.compute_id();
        let (epoch, mut keys) = self.load_keys(metadata_id).await?;
        if !self.index.consults_null && !keys.pending.is_empty() {
            let pending = keys.pending;
            keys.pending =
                compute_keys(pending.len() / 8, move || Ok(pending.without_null())).await?;
        }
        keys.absent_ranks = self.rank.catalog.topology.list_nodes().difference(&self.rank.homes);
        keys.directory = self.metadata.directories.find_directory(metadata_id, self.index.version);
        let guessed_keys =
            self.guess_holders(&channel, tree, epoch.as_deref(), keys.clone()).await?;
        let mut view = HolderView {
            map: guessed_keys.holders.clone(),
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
        let send_proof = async {
            match self.prove_guesses(epoch.as_deref(), guessed_keys.clone()).await {
                Some(terms) => proof.send(terms).unwrap_or_default(),
                None => drop(proof),
            }
            pending().await
        };
        let mut outcome = tokio::select! {
            biased;
            never = send_proof => never,
            outcome = self.check_keys(channel.open_channel(TREE_CHANNEL), tree, &guessed_keys) => outcome?,
        };
        if outcome.is_registry_lost {
            epoch.inspect(|epoch| epoch.registration.discard_registrations());
            outcome = self.check_keys(channel.open_channel(FALLBACK_CHANNEL), tree, &keys).await?;
            outcome.is_patched = true;
        }
        if outcome.has_shared_keys {
            self.metadata.record_shared_keys(metadata_id);
        }
        view.map = outcome.holders;
        view.widespread_keys.merge(&outcome.widespread_keys);
        // Exchanges skip the tree for a kind of widespread key that the epoch lacks.
        view.is_patched = outcome.is_patched || view.widespread_keys != self.index.widespread_keys;
        // The next epoch would have as many keys on their way to its registry.
        let has_many_keys = outcome.pending_count > REFRESH_PENDING_COUNT
            && guessed_keys.registry_location != RegistryLocation::Root;
        let needs_refresh = view.is_patched || has_many_keys;
        view.logical_time = channel.get_logical_time();
        send_first_view(&view);
        let late_row_time = (outcome.has_shared_keys && !outcome.has_reset_ranks)
            .then(|| self.find_end_time())
            .flatten();
        self.metadata.record_use(metadata_id, self.index, tree, view.is_patched, late_row_time);
        if needs_refresh && self.rank.id() == self.rank.control_tree.root {
            suggest_refresh(self.metadata, metadata_id);
        }
        Ok(view)
    }

    /// Returns `keys` with a map that has the registered holders, and those found nearby.
    async fn guess_holders(
        &self,
        channel: &Communicator,
        tree: &Tree,
        epoch: Option<&Epoch>,
        mut keys: RankKeys,
    ) -> Result<RankKeys> {
        let (rank, sides, topology) =
            (self.rank.id(), self.index.sides, &self.rank.catalog.topology);
        if self.index.guess_method == GuessMethod::Epoch {
            return Ok(keys);
        }
        if let Some((registrations, location)) =
            epoch.and_then(|epoch| epoch.registration.get_registrations(tree.root))
        {
            let key_count = (keys.pending.len() + registrations.entries.len()) / 4;
            let add_registrations =
                move || Ok(keys.with_registrations(rank, registrations, location, sides));
            keys = compute_keys(key_count, add_registrations).await?;
        }
        let channel = channel.open_channel(SEARCH_CHANNEL);
        if let GuessMethod::Nearby { hop_count: hop_count @ 1.. } = self.index.guess_method {
            let mut neighbours = topology.get_neighbours(rank).to_vec();
            neighbours.retain(|&neighbour| tree.contains(neighbour));
            keys = search_nearby(&channel, &neighbours, &keys, sides, hop_count).await?;
        } else if self.index.guess_method == GuessMethod::Directory {
            keys = search_directory(&channel, tree, &keys, sides).await?;
        }
        keys.apply_guesses().await
    }

    /// Returns `None` unless the ranks report only the keys of the rows that the plan can read.
    fn list_windows(&self) -> Option<Vec<(Side, Option<TimeWindows>)>> {
        (!self.windows.0.is_empty()).then(|| self.windows.0.clone())
    }

    fn find_end_time(&self) -> Option<i64> {
        let windows = self.list_windows()?.into_iter().filter_map(|(_, windows)| windows);
        windows.map(|windows| windows.get_end_time()).max()
    }

    async fn prove_guesses(&self, epoch: Option<&Epoch>, keys: RankKeys) -> Option<u64> {
        let registrations = match keys.pending.is_empty() {
            true => Default::default(),
            false => epoch?.registration.wait_for_calls().await?,
        };
        let (rank, sides) = (self.rank.id(), self.index.sides);
        let key_count = (keys.pending.len() + keys.guesses.len()) / 4;
        compute_keys(key_count, move || Ok(keys.prove_guesses(rank, &registrations, sides)))
            .await
            .ok()?
    }

    async fn check_keys(
        &self,
        channel: Communicator,
        tree: &Tree,
        keys: &RankKeys,
    ) -> JobResult<Synchronization> {
        let mut limit = self.get_limit();
        if keys.registry_location == RegistryLocation::Root {
            limit.byte_count = limit.byte_count.saturating_mul(DIRECTORY_BYTES_RATIO);
        }
        match synchronize_keys(&channel, tree, keys, self.index.sides, limit).await? {
            Some(outcome) => Ok(outcome),
            None => {
                let failure = Stale::PendingKeys { index_position: self.index_position }.into();
                self.rank.fail_on_coordinator(failure).await
            }
        }
    }

    fn get_limit(&self) -> PendingLimit {
        PendingLimit {
            key_count: self.max_pending_count.saturating_mul(CLUSTERED_KEY_RATIO),
            byte_count: self.max_pending_count.saturating_mul(RANDOM_KEY_BYTES),
        }
    }

    async fn load_keys(
        &self,
        metadata_id: MetadataId,
    ) -> JobResult<(Option<Arc<Epoch>>, RankKeys)> {
        let NamedIndex { ref definition, version, sides, .. } = *self.index;
        if !holds_fragment(self.rank, definition, sides) {
            return Ok(Default::default());
        }
        if let Some((epoch, keys)) =
            scan_rank_keys(self.metadata, self.rank, definition, sides, version).await?
        {
            let key_count = keys.count_pending_keys(sides);
            let keys = match (key_count > 0).then(|| self.list_windows()).flatten() {
                Some(windows) => {
                    let (definition, context) = (definition.clone(), self.rank.local.clone());
                    let row_count = keys.count_unpublished_rows(&definition, &context, sides);
                    let select_keys =
                        move || keys.to_windowed_rank_keys(&definition, &context, &windows);
                    compute_keys(key_count + row_count / 8, select_keys).await?
                }
                None => compute_keys(key_count, move || Ok(keys.to_rank_keys(sides))).await?,
            };
            return Ok((Some(epoch), keys));
        }
        let publication = self.metadata.find_publication(metadata_id);
        if publication.is_some_and(|publication| publication.version > version) {
            return Err(Stale::Epoch { index_position: self.index_position }.into());
        }
        let max_count = self.get_limit().key_count;
        Ok((None, reset_rank_keys(self.metadata, self.rank, definition, sides, max_count).await?))
    }
}
