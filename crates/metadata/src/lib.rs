//! Derived data about the whole cluster: table statistics and holder indexes.
//!
//! A refresh job computes a new version of one metadata key and publishes it on every reachable node.
//! Each node saves its latest versions. A node that lacks one asks its neighbours and then the
//! leader, which costs time only.

mod build_progress;
mod build_route;
mod catch_up;
mod coverage;
mod directories;
mod domains;
mod epoch;
mod epoch_copy;
mod epochs;
mod erasure;
mod files;
mod guess_choice;
mod index_build;
mod index_choice;
mod index_definition;
mod index_use;
mod key_reader;
mod leader;
mod monitor;
mod persistence;
mod preparation;
mod rank_keys;
mod references;
mod refresh;
mod refresh_jobs;
mod registration;
mod requests;
mod statistics;
mod time_windows;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::TableStatistics;
use cutwise_holders::{IndexSummary, Sides};
use cutwise_job::JobNode;
use cutwise_runtime::encode_message;
use cutwise_topology::Tree;
use cutwise_types::{Error, NodeId, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use self::build_progress::BuildProgress;
use self::epochs::EpochStore;
use self::files::MetadataFiles;
pub use self::guess_choice::GuessMethod;
use self::guess_choice::KeyHistory;
pub use self::index_choice::NamedIndex;
pub use self::index_definition::IndexDefinition;
pub use self::index_use::{HolderView, IndexUse, sum_proofs};
pub use self::leader::{RefreshPriority, obtain_publication};
use self::leader::{RefreshRequest, refresh_as_leader};
use self::monitor::{monitor_changes, suggest_refresh};
use self::persistence::{Persistence, persist_metadata};
pub use self::preparation::prepare_all_metadata;
pub use self::references::Reference;
pub use self::refresh::RefreshProgram;
pub use self::statistics::{FilledSlices, SLICE_RETENTION, SetupPolicy, StatisticsView};
pub use self::time_windows::IndexWindows;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataKey {
    Table(TableId),
    Index(IndexDefinition),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MetadataId([u8; 16]);

impl MetadataKey {
    pub fn compute_id(&self) -> MetadataId {
        MetadataId(xxh3_128(&encode_message(self)).to_le_bytes())
    }

    /// Returns distinct tables.
    pub fn list_tables(&self) -> Vec<TableId> {
        match self {
            Self::Table(table) => vec![*table],
            Self::Index(definition) => definition.list_tables(),
        }
    }
}

/// Names the result of one refresh job. The version of an index is its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    generation: u64,
    /// Random, because two leaders may reach the same generation.
    tag: [u8; 8],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    pub version: Version,
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    Table(Arc<TableStatistics>),
    Index(Arc<IndexSummary>),
    /// No query can use it yet.
    PartialIndex(BuildProgress),
    /// The build has failed, and would fail again.
    RefusedIndex(Error),
}

/// The rows of a node's own fragment that a table's statistics describe.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct DescribedRows {
    row_count: u64,
    row_id_limit: u64,
    /// Whether one of them has the least or greatest value of a column in the whole table.
    has_bound: bool,
}

#[derive(Clone)]
struct Entry {
    metadata_key: Arc<MetadataKey>,
    publication: Publication,
    /// `None` for an index, and if this node took no part in the refresh.
    own_rows: Option<DescribedRows>,
    last_use_time: Instant,
    /// Whether a query has used the index on this node.
    was_used: bool,
    /// For each set of sides, how many of the latest queries, without a gap, guessed the holders of a key wrongly.
    patch_counts: BTreeMap<Sides, u32>,
    history: KeyHistory,
    /// When this node last received a version or suggested a refresh.
    last_refresh_time: Instant,
}

impl Entry {
    fn is_in_use(&self) -> bool {
        const USE_PERIOD: std::time::Duration = std::time::Duration::from_secs(3600);
        self.was_used && self.last_use_time.elapsed() < USE_PERIOD
    }

    fn new(
        metadata_key: MetadataKey,
        publication: Publication,
        own_rows: Option<DescribedRows>,
    ) -> Self {
        Self {
            metadata_key: Arc::new(metadata_key),
            publication,
            own_rows,
            last_use_time: Instant::now(),
            was_used: false,
            patch_counts: BTreeMap::new(),
            history: KeyHistory::default(),
            last_refresh_time: Instant::now(),
        }
    }
}

pub struct Metadata {
    node: Arc<JobNode>,
    entries: Mutex<BTreeMap<MetadataId, Entry>>,
    /// Changes with each stored publication.
    publications: watch::Sender<()>,
    epochs: Arc<EpochStore>,
    pub filled_slices: FilledSlices,
    directories: Arc<directories::Directories>,
    files: MetadataFiles,
    persistence: Persistence,
    refreshes: leader::RunningRefreshes,
    /// A topology version and its nodes, nearest to the centre first.
    leader_order: Mutex<(u64, Vec<NodeId>)>,
}

impl Metadata {
    /// Starts to answer other nodes and to watch this node's writes.
    pub fn start(node: Arc<JobNode>) -> Arc<Self> {
        let (entries, publications, persistence, refreshes, leader_order) = Default::default();
        let directories = Arc::<directories::Directories>::default();
        let epochs = EpochStore::new(&node.resources.memory, directories.clone());
        let files = MetadataFiles::new(node.store.get_disk(), node.id);
        let metadata = Arc::new(Self {
            node: node.clone(),
            entries,
            publications,
            epochs,
            filled_slices: FilledSlices::default(),
            directories,
            files,
            persistence,
            refreshes,
            leader_order,
        });
        node.spawn_task(persist_metadata(metadata.clone()));
        node.spawn_task(monitor_changes(metadata.clone()));
        node.spawn_task(preparation::maintain_indexes(metadata.clone()));
        node.spawn_task(directories::maintain_directories(metadata.clone()));
        let server = metadata.clone();
        node.mesh.serve_requests(&node.shutdown, move |request| {
            requests::handle_request(server.clone(), request)
        });
        metadata
    }

    pub fn get_publication(&self, metadata_key: &MetadataKey) -> Option<Publication> {
        self.find_publication(metadata_key.compute_id())
    }

    pub fn get_version(&self, metadata_key: &MetadataKey) -> Option<Version> {
        self.get_publication(metadata_key).map(|publication| publication.version)
    }

    pub fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        match self.get_publication(&MetadataKey::Table(table))?.content {
            Content::Table(statistics) => Some(statistics),
            _ => None,
        }
    }

    fn find_summary(&self, metadata_key: &MetadataKey) -> Option<Arc<IndexSummary>> {
        Some(self.entries.lock().get(&metadata_key.compute_id())?.get_index()?.1.clone())
    }

    pub fn find_publication(&self, metadata_id: MetadataId) -> Option<Publication> {
        self.entries.lock().get(&metadata_id).map(|entry| entry.publication.clone())
    }

    /// Returns the memory of all holder indexes.
    pub fn get_index_bytes(&self) -> usize {
        self.epochs.memory.get_used_bytes()
    }

    /// Keeps `metadata_id` from being evicted. `late_row_time` is the end of a time window that had a
    /// new shared key.
    fn record_use(
        &self,
        metadata_id: MetadataId,
        index: &NamedIndex,
        tree: &Tree,
        is_patched: bool,
        late_row_time: Option<i64>,
    ) {
        let mut entries = self.entries.lock();
        let Some(entry) = entries.get_mut(&metadata_id) else { return };
        (entry.last_use_time, entry.was_used) = (Instant::now(), true);
        if index.guess_method == GuessMethod::Epoch {
            return late_row_time.into_iter().for_each(|time| entry.history.record_late_row(time));
        }
        if index.guess_method == (GuessMethod::Nearby { hop_count: 1 }) {
            entry.history.record_search(is_patched, tree);
        }
        let count = entry.patch_counts.remove(&index.sides).unwrap_or(0);
        entry.patch_counts.extend(is_patched.then_some((index.sides, count.saturating_add(1))));
    }

    fn record_shared_keys(&self, metadata_id: MetadataId) {
        let record_time =
            |entry: &mut Entry| entry.history.last_sharing_time = Some(Instant::now());
        self.entries.lock().entry(metadata_id).and_modify(record_time);
    }

    fn store_publication(
        &self,
        metadata_key: &MetadataKey,
        publication: Publication,
        own_rows: Option<DescribedRows>,
    ) {
        let id = metadata_key.compute_id();
        let mut entry = Entry::new(metadata_key.clone(), publication, own_rows);
        let mut entries = self.entries.lock();
        if let Some(previous) = entries.get(&id) {
            (entry.last_use_time, entry.was_used) = (previous.last_use_time, previous.was_used);
            entry.history.clone_from(&previous.history);
            if let (Content::Index(old), Content::Index(new)) =
                (&previous.publication.content, &entry.publication.content)
            {
                entry.history.record_epoch(old, new);
            }
            entry.patch_counts.clone_from(&previous.patch_counts);
        }
        entries.insert(id, entry);
        self.persistence.schedule_save(id);
        self.publications.send_replace(());
    }
}
