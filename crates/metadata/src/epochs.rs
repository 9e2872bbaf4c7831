//! Each rank's part of the recent epochs of each holder index.
//!
//! The part that cannot be derived from the fragment, an [`EpochCopy`], is also kept on the rank's
//! other hosts, so that neither a failover nor a restart loses the epoch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cutwise_holders::{HolderChanges, HolderMap, KeySet, KnownKeys, RankKeys};
use cutwise_job::Rank;
use cutwise_runtime::run_compute;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::index_definition::Watermarks;
use crate::requests::MetadataRequest;
use crate::{IndexDefinition, Metadata, Subject, SubjectId, Version};

/// A query names the epoch that was current when it was planned, so a few are enough. The least
/// recently used one is evicted: a refresh that fails may install an epoch that nothing ever names.
const RETAINED_EPOCH_COUNT: usize = 3;
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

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

pub(crate) struct Epoch {
    version: Version,
    /// The keys of all live rows below these row ids were published.
    watermarks: Watermarks,
    holders: Arc<HolderMap>,
    latest_scan: Mutex<Option<KeyScan>>,
}

/// The keys of one snapshot. A later snapshot has no other keys below `watermarks`, but an earlier
/// one may: its rows can have been deleted since.
#[derive(Clone)]
struct KeyScan {
    snapshot_sequence: u64,
    watermarks: Watermarks,
    known: KnownKeys,
    pending: Arc<KeySet>,
}

type EpochHistory = VecDeque<Arc<Epoch>>;

#[derive(Default)]
pub struct EpochStore {
    histories: Mutex<BTreeMap<(SubjectId, NodeId), EpochHistory>>,
}

impl EpochStore {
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

    fn insert_epoch(&self, subject: SubjectId, rank: NodeId, epoch: Epoch) {
        let mut histories = self.histories.lock();
        let history = histories.entry((subject, rank)).or_default();
        history.truncate(RETAINED_EPOCH_COUNT - 1);
        history.push_front(Arc::new(epoch));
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
            watermarks: epoch.watermarks,
            holders: CopiedHolders::Complete(epoch.holders.clone()),
        })
    }

    /// Returns `false` if `copy` refers to an epoch that this node lacks.
    pub fn store_copy(&self, subject: SubjectId, rank: NodeId, copy: EpochCopy) -> bool {
        let holders = match copy.holders {
            CopiedHolders::Complete(holders) => Some(holders),
            CopiedHolders::Changed { base, changes } => {
                self.find_epoch(subject, rank, base).map(|epoch| changes.apply_to(&epoch.holders))
            }
        };
        let Some(holders) = holders else { return false };
        let EpochCopy { version, watermarks, .. } = copy;
        if self.find_epoch(subject, rank, version).is_none() {
            self.insert_epoch(
                subject,
                rank,
                Epoch { version, watermarks, holders, latest_scan: Mutex::default() },
            );
        }
        true
    }
}

impl Epoch {
    /// Returns the keys of the snapshot in `context`, reading only rows that no earlier call has.
    pub(crate) async fn scan_keys(
        &self,
        definition: &IndexDefinition,
        context: &cutwise_operators::LocalContext,
        snapshot_sequence: Option<u64>,
    ) -> Result<RankKeys> {
        let watermarks = definition.get_watermarks(context);
        let is_earlier = |scan: &KeyScan| Some(scan.snapshot_sequence) <= snapshot_sequence;
        let earlier_scan = self.latest_scan.lock().clone().filter(is_earlier);
        let (known, pending) = match earlier_scan {
            Some(scan) if scan.watermarks == watermarks => (scan.known, scan.pending),
            earlier_scan => {
                let (definition, context, published) =
                    (definition.clone(), context.clone(), self.watermarks);
                run_compute(move || {
                    let (known, pending, scanned) = match earlier_scan {
                        Some(scan) => (scan.known, scan.pending, scan.watermarks),
                        None => {
                            let keys = definition.read_keys(&context, [0, 0]..published)?;
                            (KnownKeys::default().with_keys(keys.into()), Arc::default(), published)
                        }
                    };
                    let gained =
                        known.find_unknown(&definition.read_keys(&context, scanned..watermarks)?);
                    Ok((
                        known,
                        if gained.is_empty() { pending } else { pending.union(&gained).into() },
                    ))
                })
                .await?
            }
        };
        let mut latest_scan = self.latest_scan.lock();
        if let Some(snapshot_sequence) =
            snapshot_sequence.filter(|_| latest_scan.as_ref().is_none_or(is_earlier))
        {
            *latest_scan = Some(KeyScan {
                snapshot_sequence,
                watermarks,
                known: known.clone(),
                pending: pending.clone(),
            });
        }
        Ok(RankKeys { holders: self.holders.clone(), known, pending, is_reset: false })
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
    if let Some(version) = version
        && let Some(epoch) =
            fetch_epoch(metadata, rank, Subject::Index(definition.clone()).compute_id(), version)
                .await
    {
        return epoch.scan_keys(definition, &rank.local, rank.snapshot_sequence).await.map(Some);
    }
    Ok(None)
}

/// Returns the keys of a rank that lacks the epoch: all of them are pending.
pub async fn reset_rank_keys(rank: &Rank, definition: &IndexDefinition) -> Result<RankKeys> {
    tracing::debug!(rank = ?rank.id(), host = ?rank.node.id, "all keys are pending");
    let (definition, context) = (definition.clone(), rank.local.clone());
    let pending = run_compute(move || definition.read_all_keys(&context)).await?;
    Ok(RankKeys { pending: pending.into(), is_reset: true, ..RankKeys::default() })
}

/// Stores `keys`, none of them pending, as the rank's part of the epoch `version`.
pub(crate) fn install_epoch(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    keys: &RankKeys,
    version: Version,
    base: Option<Version>,
) {
    let Some(snapshot_sequence) =
        rank.snapshot_sequence.filter(|_| holds_fragment(rank, definition))
    else {
        return;
    };
    let (home, store) = (rank.id(), &metadata.epochs);
    let subject = Subject::Index(definition.clone()).compute_id();
    let watermarks = definition.get_watermarks(&rank.local);
    let holders = keys.holders.clone();
    let changed = base.and_then(|base| {
        let changes =
            HolderChanges::compute(&store.find_epoch(subject, home, base)?.holders, &holders);
        Some(CopiedHolders::Changed { base, changes })
    });
    let scan = KeyScan {
        snapshot_sequence,
        watermarks,
        known: keys.known.clone(),
        pending: Arc::default(),
    };
    store.insert_epoch(
        subject,
        home,
        Epoch { version, watermarks, holders: holders.clone(), latest_scan: Some(scan).into() },
    );

    let Some(keeper) = list_other_hosts(rank).first().copied() else { return };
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
}

fn holds_fragment(rank: &Rank, definition: &IndexDefinition) -> bool {
    let is_home = |table| {
        let pinned_nodes =
            rank.catalog.get_table_by_id(table).and_then(|schema| schema.pinned_nodes.as_ref());
        pinned_nodes.is_none_or(|nodes| nodes.contains(rank.id()))
    };
    rank.is_pinned() && definition.list_tables().into_iter().any(is_home)
}

async fn fetch_epoch(
    metadata: &Metadata,
    rank: &Rank,
    subject: SubjectId,
    version: Version,
) -> Option<Arc<Epoch>> {
    let store = &metadata.epochs;
    if let Some(epoch) = store.find_epoch(subject, rank.id(), version) {
        return Some(epoch);
    }
    let request = MetadataRequest::FetchEpochCopy { subject, rank: rank.id(), version };
    let copy = rank.node.ask_nodes(&list_other_hosts(rank), request).await?;
    store.store_copy(subject, rank.id(), copy);
    store.find_epoch(subject, rank.id(), version)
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
