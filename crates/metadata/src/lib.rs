//! Derived data about the whole cluster: table statistics and holder indexes.
//!
//! A refresh job computes a new version of one subject and publishes it on every reachable node.
//! Metadata lives in memory only. A node that lacks it asks its neighbours and then the leader,
//! which costs time only.

mod epochs;
mod index_definition;
mod index_use;
mod leader;
mod monitor;
mod refresh;
mod requests;
mod sample;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{HolderStatistics, KeySource, Statistics, TableStatistics};
use cutwise_holders::IndexSummary;
use cutwise_job::JobNode;
use cutwise_runtime::encode_message;
use cutwise_types::{NodeId, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use self::epochs::{EpochCopy, load_rank_keys, reset_rank_keys};
pub use self::index_definition::IndexDefinition;
pub use self::index_use::{HolderView, IndexUse, NamedEpoch};
use self::leader::{RefreshRequest, refresh_as_leader};
pub use self::leader::{prepare_declared_subjects, request_publication};
use self::monitor::{monitor_changes, suggest_refresh};
pub use self::refresh::RefreshProgram;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Table(TableId),
    Index(IndexDefinition),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubjectId([u8; 16]);

impl Subject {
    pub fn compute_id(&self) -> SubjectId {
        SubjectId(xxh3_128(&encode_message(self)).to_le_bytes())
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
    Index(IndexSummary),
    OversizeIndex,
}

#[derive(Clone)]
struct Entry {
    subject: Arc<Subject>,
    publication: Publication,
    /// The rows of this node's fragments that the publication describes.
    own_row_count: Option<u64>,
    last_use_time: Instant,
    /// How many of the latest queries, without a gap, found a shared pending key.
    consecutive_patch_count: u32,
    /// When this node last received a version or suggested a refresh.
    last_refresh_time: Instant,
}

pub struct Metadata {
    node: Arc<JobNode>,
    entries: Mutex<BTreeMap<SubjectId, Entry>>,
    epochs: epochs::EpochStore,
    refreshes: leader::RunningRefreshes,
    /// A topology version and its nodes, nearest to the centre first.
    leader_order: Mutex<(u64, Vec<NodeId>)>,
}

impl Metadata {
    /// Starts to answer other nodes and to watch this node's writes.
    pub fn start(node: Arc<JobNode>) -> Arc<Self> {
        let (entries, epochs, refreshes, leader_order) = Default::default();
        let metadata =
            Arc::new(Self { node: node.clone(), entries, epochs, refreshes, leader_order });
        node.spawn_task(monitor_changes(metadata.clone()));
        let server = metadata.clone();
        node.serve_requests(move |request| requests::handle_request(server.clone(), request));
        metadata
    }

    pub fn get_publication(&self, subject: &Subject) -> Option<Publication> {
        self.find_publication(subject.compute_id())
    }

    pub fn get_version(&self, subject: &Subject) -> Option<Version> {
        self.get_publication(subject).map(|publication| publication.version)
    }

    pub fn find_publication(&self, subject: SubjectId) -> Option<Publication> {
        self.entries.lock().get(&subject).map(|entry| entry.publication.clone())
    }

    /// Keeps `subject` from being evicted.
    pub fn record_use(&self, subject: SubjectId, is_patched: bool) {
        if let Some(entry) = self.entries.lock().get_mut(&subject) {
            entry.last_use_time = Instant::now();
            entry.consecutive_patch_count =
                if is_patched { entry.consecutive_patch_count.saturating_add(1) } else { 0 };
        }
    }

    /// Whether a speculative run on `index` would probably be discarded.
    pub fn expects_patch(&self, index: &Subject) -> bool {
        self.entries
            .lock()
            .get(&index.compute_id())
            .is_some_and(|entry| entry.consecutive_patch_count >= 2)
    }

    fn store_publication(
        &self,
        subject: &Subject,
        publication: Publication,
        own_row_count: Option<u64>,
    ) {
        let (id, now) = (subject.compute_id(), Instant::now());
        let mut entries = self.entries.lock();
        let (last_use_time, consecutive_patch_count) = entries
            .get(&id)
            .map_or((now, 0), |entry| (entry.last_use_time, entry.consecutive_patch_count));
        let subject = Arc::new(subject.clone());
        entries.insert(
            id,
            Entry {
                subject,
                publication,
                own_row_count,
                last_use_time,
                consecutive_patch_count,
                last_refresh_time: now,
            },
        );
    }
}

impl Statistics for Metadata {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        match self.get_publication(&Subject::Table(table))?.content {
            Content::Table(statistics) => Some(statistics),
            Content::Index(_) | Content::OversizeIndex => None,
        }
    }

    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics> {
        let definition = IndexDefinition::for_pair(source, target);
        let sides = (definition.get_side(source), definition.get_side(target));
        match self.get_publication(&Subject::Index(definition))?.content {
            Content::Index(summary) => Some(summary.get_statistics(sides.0, sides.1)),
            Content::OversizeIndex => Some(HolderStatistics {
                key_count: 1,
                transfer_count: u64::MAX / 4,
                pair_count: u64::MAX / 4,
                ..HolderStatistics::default()
            }),
            Content::Table(_) => None,
        }
    }
}
