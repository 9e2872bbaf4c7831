//! Each rank's part of the recent epochs of each holder index.
//!
//! The part that cannot be derived from the fragment, an [`EpochCopy`], is also kept on the rank's
//! other hosts, so that neither a failover nor a restart loses the epoch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cutwise_holders::{HolderChanges, HolderMap, IndexMemory, KeySet, RankKeys};
use cutwise_job::Rank;
use cutwise_runtime::{EvictableCache, MemoryBudget, run_compute};
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::epoch::{ChargedHolders, Epoch, PublishedKeys};
use crate::index_definition::Watermarks;
use crate::requests::MetadataRequest;
use crate::{IndexDefinition, Metadata, Subject, SubjectId, Version};

/// A query names the epoch that was current when it was planned, so a few are enough. The least
/// recently used one is evicted: a refresh that fails may install an epoch that nothing ever names.
const RETAINED_EPOCH_COUNT: usize = 3;
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// Evicting fewer bytes of keys would cost more than it frees.
const MIN_EVICTED_BYTES: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct EpochCopy {
    version: Version,
    watermarks: Watermarks,
    holders: CopiedHolders,
}

#[derive(Clone, Serialize, Deserialize)]
enum CopiedHolders {
    Complete(Arc<HolderMap>),
    Changed { base: Version, changes: HolderChanges },
}

type EpochHistory = VecDeque<Arc<Epoch>>;

pub struct EpochStore {
    histories: Mutex<BTreeMap<(SubjectId, NodeId), EpochHistory>>,
    pub(crate) memory: IndexMemory,
}

/// Known keys can be read again, from their files or from the fragment. Holder maps cannot.
impl EvictableCache for EpochStore {
    fn evict_entry(&self) -> bool {
        let count_bytes = |history: &&EpochHistory| {
            let scans = history.iter().filter_map(|epoch| epoch.keys.lock().latest_scan.clone());
            scans
                .map(|scan| scan.published.known.count_bytes() + scan.pending.as_bytes().len())
                .max()
        };
        let histories = self.histories.lock();
        let largest = histories.values().max_by_key(count_bytes);
        let evicted = largest.filter(|history| count_bytes(history) >= Some(MIN_EVICTED_BYTES));
        for epoch in evicted.into_iter().flatten() {
            let mut keys = epoch.keys.lock();
            (keys.latest_scan, keys.is_evicted) = (None, true);
        }
        evicted.is_some()
    }
}

impl EpochStore {
    pub(crate) fn new(budget: &MemoryBudget) -> Arc<Self> {
        let store =
            Arc::new(Self { histories: Mutex::default(), memory: IndexMemory::new(budget) });
        budget.register_cache(Arc::<Self>::downgrade(&store));
        store
    }

    pub(crate) fn find_epoch(
        &self,
        subject: SubjectId,
        rank: NodeId,
        version: Version,
    ) -> Option<Arc<Epoch>> {
        let mut histories = self.histories.lock();
        let history = histories.get_mut(&(subject, rank))?;
        let epoch = history.remove(history.iter().position(|epoch| epoch.version == version)?)?;
        history.push_front(epoch.clone());
        Some(epoch)
    }

    /// Replaces any epoch with the same version.
    pub(crate) fn insert_epoch(
        &self,
        subject: SubjectId,
        rank: NodeId,
        version: Version,
        watermarks: Option<Watermarks>,
        map: Arc<HolderMap>,
    ) -> Result<Arc<Epoch>> {
        let history = self.histories.lock().get(&(subject, rank)).cloned().unwrap_or_default();
        let holders = match history.iter().find(|epoch| Arc::ptr_eq(&epoch.holders.map, &map)) {
            Some(epoch) => epoch.holders.clone(),
            None => {
                let _reservation = self.memory.reserve(map.estimate_bytes())?;
                Arc::new(ChargedHolders { map, _reservation })
            }
        };
        let epoch = Arc::new(Epoch::new(version, watermarks, holders));
        let mut histories = self.histories.lock();
        let history = histories.entry((subject, rank)).or_default();
        history.retain(|epoch| epoch.version != version);
        history.truncate(RETAINED_EPOCH_COUNT - 1);
        history.push_front(epoch.clone());
        Ok(epoch)
    }

    pub(crate) fn remove_subject(&self, subject: SubjectId) {
        self.histories.lock().retain(|key, _| key.0 != subject);
    }

    pub fn find_copy(
        &self,
        subject: SubjectId,
        rank: NodeId,
        version: Version,
    ) -> Option<EpochCopy> {
        let epoch = self.find_epoch(subject, rank, version)?;
        Some(EpochCopy {
            version,
            watermarks: epoch.watermarks?,
            holders: CopiedHolders::Complete(epoch.holders.map.clone()),
        })
    }

    /// Returns `false` if `copy` refers to an epoch that this node lacks. Ignores a copy for
    /// which there is no memory.
    pub fn store_copy(&self, subject: SubjectId, rank: NodeId, copy: EpochCopy) -> bool {
        let holders = match copy.holders {
            CopiedHolders::Complete(holders) => Some(holders),
            CopiedHolders::Changed { base, changes } => self
                .find_epoch(subject, rank, base)
                .map(|epoch| changes.apply_to(&epoch.holders.map)),
        };
        let Some(holders) = holders else { return false };
        let EpochCopy { version, watermarks, .. } = copy;
        if self.find_epoch(subject, rank, version).is_none_or(|epoch| epoch.watermarks.is_none())
            && let Err(error) = self.insert_epoch(subject, rank, version, Some(watermarks), holders)
        {
            tracing::debug!(%error, "cannot keep a copy of a holder index");
        }
        true
    }
}

/// Returns the rank's keys at its snapshot, relative to the epoch `version`, or `None` if none of
/// its hosts has that epoch.
pub async fn load_rank_keys(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    version: Option<Version>,
) -> Result<Option<RankKeys>> {
    if !holds_fragment(rank, definition) {
        return Ok(Some(RankKeys::default()));
    }
    let Some(version) = version else { return Ok(None) };
    metadata.persistence.wait_until_restored().await;
    let (subject, store) = (Subject::Index(definition.clone()).compute_id(), &metadata.epochs);
    let scan_keys = || async move {
        let Some(epoch) = store.find_epoch(subject, rank.id(), version) else { return Ok(None) };
        epoch.scan_keys(metadata, definition, &rank.local, rank.snapshot_sequence).await
    };
    if let Some(keys) = scan_keys().await? {
        return Ok(Some(keys));
    }
    let request = MetadataRequest::FetchEpochCopy { subject, rank: rank.id(), version };
    if let Some(copy) = rank.node.ask_nodes(&list_other_hosts(rank), request).await {
        store.store_copy(subject, rank.id(), copy);
    }
    scan_keys().await
}

/// Returns the keys of a rank that lacks the epoch: all of them are pending. They may be incomplete
/// if there are more than `max_count`.
pub async fn reset_rank_keys(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    max_count: usize,
) -> Result<RankKeys> {
    tracing::debug!(rank = ?rank.id(), host = ?rank.node.id, "all keys are pending");
    let (definition, context) = (definition.clone(), rank.local.clone());
    let read_keys = move || definition.read_keys(&context, |_, rows| rows.clone(), max_count);
    let pending = run_compute(read_keys).await?.charge_memory(&metadata.epochs.memory)?;
    Ok(RankKeys { pending, is_reset: true, ..RankKeys::default() })
}

/// Stores `keys`, none of them pending, as the rank's part of the epoch `version`.
pub(crate) fn install_epoch(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    keys: &RankKeys,
    version: Version,
    base: Option<Version>,
) -> Result<()> {
    let Some(snapshot_sequence) =
        rank.snapshot_sequence.filter(|_| holds_fragment(rank, definition))
    else {
        return Ok(());
    };
    let (home, store) = (rank.id(), &metadata.epochs);
    let subject = Subject::Index(definition.clone()).compute_id();
    let watermarks = definition.get_watermarks(&rank.local);
    let holders = keys.holders.clone();
    let changed = base.and_then(|base| {
        let changes =
            HolderChanges::compute(&store.find_epoch(subject, home, base)?.holders.map, &holders);
        Some(CopiedHolders::Changed { base, changes })
    });
    let coverage = definition.compute_coverage(&rank.local);
    let published = PublishedKeys { known: keys.known.clone(), coverage };
    let epoch = store.insert_epoch(subject, home, version, Some(watermarks), holders.clone())?;
    epoch.record_scan(snapshot_sequence, watermarks, published, KeySet::default());

    let Some(keeper) = list_other_hosts(rank).first().copied() else { return Ok(()) };
    let node = rank.node.clone();
    rank.node.spawn_task(async move {
        for holders in changed.into_iter().chain([CopiedHolders::Complete(holders)]) {
            let request = MetadataRequest::StoreEpochCopy {
                subject,
                rank: home,
                copy: EpochCopy { version, watermarks, holders },
            };
            if node.call(keeper, &request, STORE_TIMEOUT).await != Ok(false) {
                return;
            }
        }
    });
    Ok(())
}

fn holds_fragment(rank: &Rank, definition: &IndexDefinition) -> bool {
    let is_home = |table| {
        let pinned_nodes =
            rank.catalog.get_table_by_id(table).and_then(|schema| schema.pinned_nodes.as_ref());
        pinned_nodes.is_none_or(|nodes| nodes.contains(rank.id()))
    };
    rank.is_pinned() && definition.list_tables().into_iter().any(is_home)
}

/// Lists the other reachable nodes on which the rank may run.
fn list_other_hosts(rank: &Rank) -> Vec<NodeId> {
    let link_state = rank.node.mesh.get_link_state();
    let hosts =
        [rank.id()].into_iter().chain(rank.catalog.get_candidates(rank.id()).iter().copied());
    hosts
        .filter(|&host| host != rank.node.id && link_state.get_reachable_nodes().contains(host))
        .collect()
}
