//! The program that computes and publishes a new version of a metadata key.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_holders::{
    DirectoryState, HolderMap, IndexBuilder, IndexSummary, PendingLimit, RankKeys, Sides,
    compute_keys, fill_directory, synchronize_keys,
};
use cutwise_job::{Failure, JobResult, Rank, Stale};
use cutwise_operators::{FragmentSummary, summarize_fragment};
use cutwise_runtime::run_compute;

use cutwise_types::{Error, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::build_progress::Checkpoint;
use crate::build_route::BuildRoute;
use crate::epoch::{ChargedHolders, Epoch, LoadedKeys};
use crate::epoch_copy::start_copy;
use crate::rank_keys::{holds_fragment, reset_rank_keys, scan_rank_keys};
use crate::registration::start_registration;
use crate::{Content, DescribedRows, IndexDefinition, Metadata, MetadataKey, Publication, Version};

/// Every node decodes each folded key, and has it in memory.
const MAX_FOLDED_KEY_COUNT: usize = 2_000_000;

#[derive(Serialize, Deserialize)]
pub struct RefreshProgram {
    pub metadata_key: MetadataKey,
    pub version: Version,
    pub method: Method,
}

#[derive(Serialize, Deserialize)]
pub enum Method {
    GatherStatistics,
    /// Applies the changed keys to the epoch `base`, unless they take over `max_bytes`.
    Fold {
        base: Version,
        max_bytes: usize,
        directory_state: DirectoryState,
    },
    /// As a fold, for more keys. It leaves the new epoch without a directory.
    Update {
        route: BuildRoute,
        base: Version,
    },
    /// Adds a slice to one of `checkpoints`, or to no epoch.
    Build {
        route: BuildRoute,
        max_width: u64,
        checkpoints: Vec<Checkpoint>,
    },
    /// Sends the keys of the existing epoch to the leader's directory, and publishes nothing.
    FillDirectory {
        chunk_count: usize,
    },
}

/// One rank of a job that makes the epoch `version`.
#[derive(Clone, Copy)]
pub(crate) struct IndexRefresh<'a> {
    pub metadata: &'a Arc<Metadata>,
    pub rank: &'a Rank,
    pub communicator: &'a Communicator,
    pub definition: &'a IndexDefinition,
    pub version: Version,
}

impl RefreshProgram {
    pub async fn run(
        &self,
        metadata: &Arc<Metadata>,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let version = self.version;
        let (content, own_rows) = match &self.metadata_key {
            MetadataKey::Table(table) => gather_statistics(rank, communicator, *table).await?,
            MetadataKey::Index(definition) => {
                let refresh = IndexRefresh { metadata, rank, communicator, definition, version };
                let content = match &self.method {
                    &Method::Fold { base, max_bytes, directory_state } => {
                        refresh.fold_changes(base, max_bytes, directory_state).await?
                    }
                    Method::Update { route, base } => {
                        refresh
                            .update_entries(&route.create_builder(metadata, rank)?, *base)
                            .await?
                    }
                    Method::Build { route, max_width, checkpoints } => {
                        refresh
                            .build_slice(
                                &route.create_builder(metadata, rank)?,
                                *max_width,
                                checkpoints,
                            )
                            .await?
                    }
                    Method::FillDirectory { chunk_count } => {
                        refresh.send_known_keys(*chunk_count).await?;
                        rank.deliver_answer(Default::default(), 0);
                        return Ok(());
                    }
                    Method::GatherStatistics => {
                        return Err(Error::internal("an index has no table statistics").into());
                    }
                };
                (content, None)
            }
        };
        if rank.id() == rank.node.id {
            metadata.store_publication(
                &self.metadata_key,
                Publication { version, content },
                own_rows,
            );
        }
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }
}

impl IndexRefresh<'_> {
    async fn send_known_keys(&self, chunk_count: usize) -> JobResult<()> {
        let Self { metadata, rank, communicator, definition, version } = *self;
        let mut known = Default::default();
        if holds_fragment(rank, definition, Sides::ALL) {
            let keys = scan_rank_keys(metadata, rank, definition, Sides::default(), version);
            known = keys.await?.ok_or(Failure::DISCONNECTED)?.1.known.clone();
        }
        let directory = metadata.directories.find_directory(definition.compute_id(), version);
        let (tree, memory) = (&rank.control_tree, &metadata.epochs.memory);
        Ok(fill_directory(communicator, tree, known, chunk_count, directory, memory).await?)
    }

    /// Derives the directory of the new epoch from that of `base`, if this node has it.
    async fn extend_directory(&self, base: Version, entries: HolderMap) {
        let (id, directories) = (self.definition.compute_id(), &self.metadata.directories);
        let Some(directory) = directories.find_directory(id, base) else { return };
        let memory = self.metadata.epochs.memory.clone();
        match run_compute(move || directory.with_changes(&entries, &memory)).await {
            Ok(directory) => directories.insert_directory(id, self.version, directory),
            Err(error) => tracing::debug!(%error, "cannot keep the directory of a holder index"),
        }
    }

    /// Makes the leader try its next alternative. Every rank must call it.
    pub async fn reject_method<T>(&self) -> JobResult<T> {
        self.rank.fail_on_coordinator(Stale::PendingKeys { index_position: 0 }.into()).await
    }

    async fn fold_changes(
        &self,
        base: Version,
        max_bytes: usize,
        directory_state: DirectoryState,
    ) -> JobResult<Content> {
        let Self { metadata, rank, communicator, definition, .. } = *self;
        let (tree, metadata_id) = (&rank.control_tree, definition.compute_id());
        let mut state = self.read_changes(base, directory_state, MAX_FOLDED_KEY_COUNT).await?;
        let keys = &mut state.keys;
        keys.directory_state = directory_state;
        let directory = metadata.directories.find_directory(metadata_id, base);
        keys.directory = directory.filter(|_| directory_state != DirectoryState::Missing);
        let limit = PendingLimit { key_count: MAX_FOLDED_KEY_COUNT, byte_count: max_bytes };
        let Some(outcome) = synchronize_keys(communicator, tree, keys, Sides::ALL, limit).await?
        else {
            return self.reject_method().await;
        };
        if outcome.is_registry_lost {
            return rank.fail_on_coordinator(Failure::DISCONNECTED).await;
        }
        if outcome.has_shared_keys {
            metadata.record_shared_keys(metadata_id);
        }
        keys.holders = outcome.holders;
        if let Some(entries) = outcome.changed_entries.filter(|_| keys.directory.is_some()) {
            self.extend_directory(base, entries).await;
        }
        let (folded_call_count, base) = (keys.folded_call_count, state.base.clone());
        self.publish_changes(state, |epoch| {
            if matches!(directory_state, DirectoryState::Complete { .. })
                && rank.id() == rank.node.id
            {
                let base = base.as_deref().map(|base| (base, folded_call_count));
                start_registration(metadata, metadata_id, epoch.clone(), base, tree.root);
            }
        })
        .await
    }

    async fn update_entries(&self, builder: &IndexBuilder, base: Version) -> JobResult<Content> {
        let mut state = self.read_changes(base, DirectoryState::Missing, usize::MAX).await?;
        let Some(holders) = builder.update_index(self.communicator, &state.keys).await? else {
            return self.reject_method().await;
        };
        state.keys.holders = holders;
        self.publish_changes(state, |_| {}).await
    }

    /// Makes the pending keys of `state` known. Its holder map already has their entries.
    async fn publish_changes(
        &self,
        state: RankState,
        on_install: impl FnOnce(&Arc<Epoch>),
    ) -> JobResult<Content> {
        let RankState { base, loaded, keys, pruned_sides } = state;
        let (definition, context) = (self.definition.clone(), self.rank.local.clone());
        let memory = self.metadata.epochs.memory.clone();
        let key_count = keys.known.count_entries() / 4 + keys.pending.len();
        let loaded = compute_keys(key_count, move || {
            let known = keys.known.with_keys(keys.pending, &memory)?;
            let holders =
                ChargedHolders::from_base(loaded.holders.as_ref(), keys.holders, &memory)?;
            Ok(loaded.publish_snapshot(holders, known, &definition, &context, pruned_sides))
        })
        .await?;
        let is_installed = holds_fragment(self.rank, self.definition, Sides::ALL);
        self.publish_epoch(loaded, is_installed, base.map(|base| base.version), on_install).await
    }

    /// Installs `loaded` as the rank's part of the new epoch, unless it has none, and returns the summary
    /// of all parts.
    pub async fn publish_epoch(
        &self,
        loaded: LoadedKeys,
        is_installed: bool,
        base: Option<Version>,
        on_install: impl FnOnce(&Arc<Epoch>),
    ) -> JobResult<Content> {
        let Self { metadata, rank, communicator, definition, version } = *self;
        let (rank_id, link_state) = (rank.id(), rank.node.mesh.get_link_state());
        let side_count = definition.iterate_sources(Sides::ALL).count();
        let (known, holders) = (loaded.known.clone(), loaded.get_holder_map());
        let summary = compute_keys(holders.len() / 4, move || {
            let count_hops = |partner| link_state.get_hop_count(partner).map_or(1, u32::from);
            Ok(IndexSummary::new(rank_id, side_count, &known, &holders, count_hops))
        })
        .await?;
        if is_installed {
            let epoch = Epoch::new(version, loaded.into());
            metadata.epochs.insert_epoch(definition.compute_id(), rank_id, epoch.clone());
            on_install(&epoch);
            start_copy(metadata, rank, definition.clone(), epoch, base);
        }
        // The summary arrives only after every rank has installed the epoch.
        let summary = communicator.all_reduce(&rank.control_tree, summary, IndexSummary::merge);
        Ok(Content::Index(Arc::new(summary.await?)))
    }

    /// A rank that lacks the epoch `base` reads its keys only until it has over `max_count`.
    async fn read_changes(
        &self,
        base: Version,
        directory_state: DirectoryState,
        max_count: usize,
    ) -> Result<RankState> {
        let Self { metadata, rank, definition, .. } = *self;
        if !holds_fragment(rank, definition, Sides::ALL) {
            return Ok(RankState::default());
        }
        let Some((base, loaded)) =
            scan_rank_keys(metadata, rank, definition, Sides::ALL, base).await?
        else {
            let keys = reset_rank_keys(metadata, rank, definition, Sides::ALL, max_count).await?;
            return Ok(RankState { keys, pruned_sides: Sides::ALL, ..RankState::default() });
        };
        let mut snapshots = definition.list_snapshots(&rank.local, Sides::ALL);
        snapshots
            .retain(|(side, snapshot)| loaded.needs_pruning(*side, snapshot.count_live_rows()));
        let key_count =
            if snapshots.is_empty() { loaded.count_pending_keys(Sides::ALL) } else { usize::MAX };
        let calls = match directory_state {
            DirectoryState::Complete { has_registry: true } => {
                base.registration.list_calls(rank.control_tree.root)
            }
            _ => Vec::new(),
        };
        let (definition, context) = (definition.clone(), rank.local.clone());
        let memory = metadata.epochs.memory.clone();
        compute_keys(key_count, move || {
            let mut keys = loaded.to_rank_keys(Sides::ALL);
            keys.fold_calls(calls, &memory)?;
            let mut pruned_sides = Sides::default();
            for (side, snapshot) in snapshots {
                let live_keys = definition.read_keys(&context, side, &snapshot, usize::MAX)?;
                keys.deleted = keys.deleted.union(&keys.known.find_deleted(side, &live_keys));
                pruned_sides = pruned_sides | side.into();
            }
            keys.known = keys.known.without_keys(&keys.deleted, &memory)?;
            keys.pending = keys.pending.charge_memory(&memory)?;
            Ok(RankState { base: Some(base), loaded, keys, pruned_sides })
        })
        .await
    }
}

/// What a rank starts a refresh from.
#[derive(Default)]
struct RankState {
    base: Option<Arc<Epoch>>,
    loaded: Arc<LoadedKeys>,
    keys: RankKeys,
    /// The sides whose deleted keys are all in `keys.deleted`.
    pruned_sides: Sides,
}

async fn gather_statistics(
    rank: &Rank,
    communicator: &Communicator,
    table: TableId,
) -> Result<(Content, Option<DescribedRows>)> {
    let schema = rank.catalog.get_table_by_id(table);
    let column_count = schema.map_or(0, |schema| schema.columns.len());
    let (home, tree) = (rank.id(), &rank.control_tree);
    let snapshot = rank.local.tables.get(&table).cloned().unwrap_or_default();
    let row_id_limit = snapshot.next_row_id();
    let summary =
        run_compute(move || Ok(summarize_fragment(home, column_count, &snapshot))).await?;
    let own = summary.finish();
    let total = communicator.reduce(tree, summary, |total, other| total.merge(&other)).await?;
    let statistics =
        communicator.broadcast(tree, total.as_ref().map(FragmentSummary::finish)).await?;
    let has_bound = own.columns.iter().zip(&statistics.columns).any(|(own, total)| {
        let ranges = own.range.as_ref().zip(total.range.as_ref());
        ranges.is_some_and(|(own, total)| own.0 == total.0 || own.1 == total.1)
    });
    let own_rows = DescribedRows { row_count: own.row_count, row_id_limit, has_bound };
    Ok((Content::Table(Arc::new(statistics)), rank.is_pinned().then_some(own_rows)))
}
