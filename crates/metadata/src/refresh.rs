//! The program that computes and publishes a new version of a metadata key.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_holders::{
    DirectoryState, HolderMap, IndexSummary, PendingLimit, RankKeys, Sides, build_index,
    compute_keys, fill_directory, synchronize_keys,
};
use cutwise_job::{Failure, JobResult, Rank, Stale};
use cutwise_operators::{FragmentSummary, summarize_fragment};
use cutwise_runtime::run_compute;
use cutwise_topology::Tree;
use cutwise_types::{Result, TableId};
use serde::{Deserialize, Serialize};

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

/// How an index is refreshed.
#[derive(Serialize, Deserialize)]
pub enum Method {
    /// Applies the changed keys to the epoch `base`, unless they take over `max_bytes`.
    Fold { base: Version, max_bytes: usize, directory_state: DirectoryState },
    /// Starts from no epoch, over the control tree and the encoded `extra_trees`.
    Build { extra_trees: Vec<Bytes>, direct_key_count: u64 },
    /// Sends the keys of the existing epoch to the leader's directory, and publishes nothing.
    FillDirectory { chunk_count: usize },
}

impl RefreshProgram {
    pub async fn run(
        &self,
        metadata: &Arc<Metadata>,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let (content, own_rows) = match &self.metadata_key {
            MetadataKey::Table(table) => gather_statistics(rank, communicator, *table).await?,
            MetadataKey::Index(definition) => {
                if let Method::FillDirectory { chunk_count } = self.method {
                    self.send_known_keys(metadata, rank, communicator, definition, chunk_count)
                        .await?;
                    rank.deliver_answer(Default::default(), 0);
                    return Ok(());
                }
                (self.refresh_index(metadata, rank, communicator, definition).await?, None)
            }
        };
        if rank.id() == rank.node.id {
            let publication = Publication { version: self.version, content };
            metadata.store_publication(&self.metadata_key, publication, own_rows);
        }
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }

    async fn send_known_keys(
        &self,
        metadata: &Metadata,
        rank: &Rank,
        channel: &Communicator,
        definition: &IndexDefinition,
        chunk_count: usize,
    ) -> JobResult<()> {
        let mut known = Default::default();
        if holds_fragment(rank, definition, Sides::ALL) {
            let keys = scan_rank_keys(metadata, rank, definition, Sides::default(), self.version);
            known = keys.await?.ok_or(Failure::DISCONNECTED)?.1.known.clone();
        }
        let directory = metadata.directories.find_directory(definition.compute_id(), self.version);
        let (tree, memory) = (&rank.control_tree, &metadata.epochs.memory);
        Ok(fill_directory(channel, tree, known, chunk_count, directory, memory).await?)
    }

    /// Derives the directory of the new epoch from that of `base`, if this node has it.
    async fn extend_directory(&self, metadata: &Metadata, base: Version, entries: HolderMap) {
        let (id, memory) = (self.metadata_key.compute_id(), metadata.epochs.memory.clone());
        let Some(directory) = metadata.directories.find_directory(id, base) else { return };
        match run_compute(move || directory.with_changes(&entries, &memory)).await {
            Ok(directory) => metadata.directories.insert_directory(id, self.version, directory),
            Err(error) => tracing::debug!(%error, "cannot keep the directory of a holder index"),
        }
    }

    async fn refresh_index(
        &self,
        metadata: &Arc<Metadata>,
        rank: &Rank,
        communicator: &Communicator,
        definition: &IndexDefinition,
    ) -> JobResult<Content> {
        let tree = &rank.control_tree;
        let memory = metadata.epochs.memory.clone();
        let mut state = self.read_changes(metadata, rank, definition).await?;
        let keys = &mut state.keys;
        match &self.method {
            &Method::Fold { base, max_bytes, directory_state } => {
                keys.directory_state = directory_state;
                let directory = metadata.directories.find_directory(definition.compute_id(), base);
                keys.directory = directory.filter(|_| directory_state != DirectoryState::Missing);
                let limit = PendingLimit { key_count: MAX_FOLDED_KEY_COUNT, byte_count: max_bytes };
                match synchronize_keys(communicator, tree, keys, Sides::ALL, limit).await? {
                    Some(outcome) if outcome.is_registry_lost => {
                        return rank.fail_on_coordinator(Failure::DISCONNECTED).await;
                    }
                    Some(outcome) => {
                        if outcome.has_shared_keys {
                            metadata.record_shared_keys(definition.compute_id());
                        }
                        keys.holders = outcome.holders;
                        if let Some(entries) =
                            outcome.changed_entries.filter(|_| keys.directory.is_some())
                        {
                            self.extend_directory(metadata, base, entries).await;
                        }
                    }
                    None => {
                        let failure = Stale::PendingKeys { index_position: 0 }.into();
                        return rank.fail_on_coordinator(failure).await;
                    }
                }
            }
            Method::FillDirectory { .. } => unreachable!("filling a directory makes no epoch"),
            Method::Build { extra_trees, direct_key_count } => {
                let extra_trees =
                    extra_trees.iter().map(|bytes| Tree::decode(bytes, &rank.catalog.topology));
                let trees: Vec<Tree> =
                    [Ok(tree.clone())].into_iter().chain(extra_trees).collect::<Result<_>>()?;
                match build_index(communicator, &trees, &keys.pending, *direct_key_count, &memory)
                    .await?
                {
                    Some(holders) => keys.holders = Arc::new(holders),
                    None => return Ok(Content::OversizeIndex),
                }
            }
        }
        let folded_call_count = keys.folded_call_count;
        let (version, base) = (self.version, state.base.clone());
        let (own_definition, context) = (definition.clone(), rank.local.clone());
        let link_state = rank.node.mesh.get_link_state();
        let key_count = state.keys.known.count_entries() / 4 + state.keys.pending.len();
        let (epoch, summary) = compute_keys(key_count, move || {
            let RankState { loaded, keys, pruned_sides, .. } = state;
            let known = keys.known.with_keys(keys.pending, &memory)?;
            let count_hops = |partner| link_state.get_hop_count(partner).map_or(1, u32::from);
            let side_count = own_definition.iterate_sources(Sides::ALL).count();
            let summary =
                IndexSummary::new(context.rank, side_count, &known, &keys.holders, count_hops);
            let holders =
                ChargedHolders::from_base(loaded.holders.as_ref(), keys.holders, &memory)?;
            let loaded =
                loaded.publish_snapshot(holders, known, &own_definition, &context, pruned_sides);
            Ok((Epoch::new(version, loaded.into()), summary))
        })
        .await?;
        if holds_fragment(rank, definition, Sides::ALL) {
            let metadata_id = definition.compute_id();
            metadata.epochs.insert_epoch(metadata_id, rank.id(), epoch.clone());
            if let Method::Fold { directory_state: DirectoryState::Complete { .. }, .. } =
                self.method
                && rank.id() == rank.node.id
            {
                let base = base.as_deref().map(|base| (base, folded_call_count));
                start_registration(metadata, metadata_id, epoch.clone(), base, tree.root);
            }
            start_copy(metadata, rank, definition.clone(), epoch, base.map(|base| base.version));
        }
        // The summary arrives only after every rank has installed the epoch.
        Ok(Content::Index(Arc::new(
            communicator.all_reduce(tree, summary, IndexSummary::merge).await?,
        )))
    }

    async fn read_changes(
        &self,
        metadata: &Metadata,
        rank: &Rank,
        definition: &IndexDefinition,
    ) -> Result<RankState> {
        if !holds_fragment(rank, definition, Sides::ALL) {
            return Ok(RankState::default());
        }
        let (base, max_count) = match self.method {
            Method::Fold { base, .. } => (
                scan_rank_keys(metadata, rank, definition, Sides::ALL, base).await?,
                MAX_FOLDED_KEY_COUNT,
            ),
            _ => (None, usize::MAX),
        };
        let Some((base, loaded)) = base else {
            let keys = reset_rank_keys(metadata, rank, definition, Sides::ALL, max_count).await?;
            return Ok(RankState { keys, pruned_sides: Sides::ALL, ..RankState::default() });
        };
        let mut snapshots = definition.list_snapshots(&rank.local, Sides::ALL);
        snapshots
            .retain(|(side, snapshot)| loaded.needs_pruning(*side, snapshot.count_live_rows()));
        let key_count =
            if snapshots.is_empty() { loaded.count_pending_keys(Sides::ALL) } else { usize::MAX };
        let calls = match self.method {
            Method::Fold {
                directory_state: DirectoryState::Complete { has_registry: true },
                ..
            } => base.registration.list_calls(rank.control_tree.root),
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
