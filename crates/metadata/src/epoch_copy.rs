//! Copies a rank's part of each epoch to another of its hosts, so that a failover keeps the epoch.
//!
//! A copy has the published keys themselves. Row ids could not stand for them, because the receiver's
//! fragment may continue another history. But a large first copy leaves out the keys that the receiver has
//! read from that fragment, as far as checksums prove them equal.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_holders::{
    EncodedKeys, EqualBuckets, HolderMap, KeyDigest, KeySet, Sides, compute_keys,
};
use cutwise_job::Rank;
use cutwise_runtime::run_compute;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::epoch::{Epoch, LoadedKeys};
use crate::requests::{MAX_SMALL_UPDATE_BYTES, MetadataRequest};
use crate::{IndexDefinition, Metadata, MetadataId, Version};

/// Other background messages wait for one piece only.
const PIECE_BYTES: usize = 32 << 10;
const PIECE_TIMEOUT: Duration = Duration::from_secs(60);
/// A query waits for a fetched copy, which must arrive within a second.
const MAX_FETCHED_BYTES: usize = 128 << 10;
/// A digest has a bucket for this many bytes of encoded keys, and takes 9 bytes for each.
const BUCKET_BYTES: usize = 512;
/// With fewer buckets, sending all keys takes at most an eighth of a second.
const MIN_BUCKET_COUNT: usize = 64;
const MAX_BUCKET_COUNT: usize = 8192;

/// Names the difference between two epochs of a rank.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CopyName {
    metadata_id: MetadataId,
    rank: NodeId,
    /// `None` for a complete copy.
    base: Option<Version>,
    version: Version,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CopyPiece {
    name: CopyName,
    offset: usize,
    bytes: Bytes,
    /// Present in the last piece.
    key_count: Option<usize>,
}

impl CopyPiece {
    pub fn is_small(&self) -> bool {
        self.offset + self.bytes.len() <= MAX_SMALL_UPDATE_BYTES
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CopyRequest {
    metadata_id: MetadataId,
    rank: NodeId,
    version: Version,
    /// The epochs that the requester has.
    bases: Vec<Version>,
}

#[derive(Serialize, Deserialize)]
struct EpochChanges {
    holders: HolderMap,
    added: KeySet,
    deleted: KeySet,
    /// The receiver's local keys that are added too, and a digest of all added keys.
    reused_keys: Option<(EqualBuckets, KeyDigest)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DigestRequest {
    definition: IndexDefinition,
    rank: NodeId,
    bucket_count: usize,
}

#[derive(Default)]
pub(crate) struct CopyState {
    /// The latest epoch that was sent or received, and the other host. Locked while one is sent.
    common_epoch: tokio::sync::Mutex<Option<(NodeId, Arc<Epoch>)>>,
    /// The latest epoch that was received. The home probably has it when it returns from a crash.
    received_epoch: Mutex<Option<Arc<Epoch>>>,
    unsent_epoch: Mutex<Option<(NodeId, Arc<Epoch>)>>,
    partial_copy: Mutex<Option<(CopyName, Vec<u8>)>>,
    /// The keys of this node's replica, from their digest until the copy that refers to it.
    local_keys: Mutex<KeySet>,
}

impl CopyState {
    pub fn release_bases(&self) {
        self.received_epoch.lock().take();
        *self.local_keys.lock() = KeySet::default();
        self.common_epoch.try_lock().ok().and_then(|mut epoch| epoch.take());
    }
}

/// Sends `epoch` to the rank's next host in the background, unless a later one overtakes it.
pub(crate) fn start_copy(
    metadata: &Arc<Metadata>,
    rank: &Rank,
    definition: IndexDefinition,
    epoch: Arc<Epoch>,
    base: Option<Version>,
) {
    let Some(&host) = list_other_hosts(rank).first() else { return };
    let (metadata, home, metadata_id) = (metadata.clone(), rank.id(), definition.compute_id());
    let state = metadata.epochs.get_copy_state(metadata_id, home);
    *state.unsent_epoch.lock() = Some((host, epoch));
    rank.node.spawn_task(async move {
        let mut common_epoch = state.common_epoch.lock().await;
        let Some((host, epoch)) = state.unsent_epoch.lock().take() else { return };
        let base = match common_epoch.take() {
            Some((other_host, epoch)) if other_host == host => Some(epoch),
            _ => base.and_then(|base| metadata.epochs.find_epoch(metadata_id, home, base)),
        };
        for base in base.map(Some).into_iter().chain([None]) {
            match send_copy(&metadata, host, &definition, home, base, &epoch).await {
                Ok(false) => continue,
                Ok(true) => *common_epoch = Some((host, epoch)),
                Err(error) => tracing::debug!(%error, ?host, "cannot copy a holder index"),
            }
            return;
        }
    });
}

/// Returns `false` if either node lacks the keys of `base`.
async fn send_copy(
    metadata: &Metadata,
    host: NodeId,
    definition: &IndexDefinition,
    rank: NodeId,
    base: Option<Arc<Epoch>>,
    epoch: &Epoch,
) -> Result<bool> {
    let base_version = base.as_ref().map(|base| base.version);
    let metadata_id = definition.compute_id();
    let name = CopyName { metadata_id, rank, base: base_version, version: epoch.version };
    let mut digest = None;
    if base.is_none()
        && let Some(keys) = epoch.load_keys(metadata).await?
        && let bucket_count @ MIN_BUCKET_COUNT.. =
            MAX_BUCKET_COUNT.min(keys.known.estimate_encoded_bytes() / BUCKET_BYTES)
    {
        let request = MetadataRequest::DigestKeys(DigestRequest {
            definition: definition.clone(),
            rank,
            bucket_count,
        });
        digest = metadata
            .node
            .mesh
            .send_request::<Result<_>, _>(host, &request, PIECE_TIMEOUT)
            .await
            .flatten()
            .ok();
    }
    let Some(changes) = encode_changes(metadata, base, epoch, digest).await? else {
        return Ok(false);
    };
    for offset in (0..changes.bytes.len()).step_by(PIECE_BYTES) {
        let end = changes.bytes.len().min(offset + PIECE_BYTES);
        let key_count = (end == changes.bytes.len()).then_some(changes.key_count);
        let piece = CopyPiece { name, offset, bytes: changes.bytes.slice(offset..end), key_count };
        let request = MetadataRequest::StoreEpochCopy(piece);
        if !metadata
            .node
            .mesh
            .send_request::<Result<bool>, _>(host, &request, PIECE_TIMEOUT)
            .await??
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads the keys of this node's replica, and keeps them for the copy that follows.
pub(crate) async fn digest_local_keys(
    metadata: &Metadata,
    request: DigestRequest,
) -> Result<KeyDigest> {
    let DigestRequest { definition, rank, bucket_count } = request;
    let state = metadata.epochs.get_copy_state(definition.compute_id(), rank);
    let context = metadata.open_local_copy(rank, &definition.list_tables());
    let memory = metadata.epochs.memory.clone();
    run_compute(move || {
        let keys =
            definition.read_sides(&context, Sides::ALL, usize::MAX)?.charge_memory(&memory)?;
        *state.local_keys.lock() = keys.clone();
        Ok(KeyDigest::new(&keys, bucket_count))
    })
    .await
}

/// Returns `false` if this node lacks the copy's base or its earlier pieces.
pub(crate) async fn store_piece(metadata: &Metadata, piece: CopyPiece) -> Result<bool> {
    let CopyPiece { name, offset, .. } = piece;
    let state = metadata.epochs.get_copy_state(name.metadata_id, name.rank);
    let mut bytes = match state.partial_copy.lock().take() {
        _ if offset == 0 => Vec::new(),
        Some((partial_name, bytes)) if partial_name == name && bytes.len() == offset => bytes,
        _ => return Ok(false),
    };
    bytes.extend_from_slice(&piece.bytes);
    let Some(key_count) = piece.key_count else {
        *state.partial_copy.lock() = Some((name, bytes));
        return Ok(true);
    };
    store_copy(metadata, name, EncodedKeys { key_count, bytes: bytes.into() }).await
}

/// Asks the rank's other hosts for the epoch `version`, and stores it if one replies.
pub(crate) async fn fetch_copy(
    metadata: &Metadata,
    rank: &Rank,
    metadata_id: MetadataId,
    version: Version,
) -> Result<()> {
    let epochs = metadata.epochs.list_epochs(metadata_id, rank.id());
    let mut bases = Vec::new();
    for epoch in epochs {
        bases.extend(epoch.load_keys(metadata).await?.map(|_| epoch.version));
    }
    let request = MetadataRequest::FetchEpochCopy(CopyRequest {
        metadata_id,
        rank: rank.id(),
        version,
        bases,
    });
    if let Some((name, changes)) =
        rank.node.mesh.fetch_from_nodes(&list_other_hosts(rank), request).await
    {
        store_copy(metadata, name, changes).await?;
    }
    Ok(())
}

pub(crate) async fn serve_copy(
    metadata: &Metadata,
    request: CopyRequest,
) -> Option<(CopyName, EncodedKeys)> {
    let CopyRequest { metadata_id, rank, version, bases } = request;
    let epoch = metadata.epochs.find_epoch(metadata_id, rank, version)?;
    let mut epochs = metadata.epochs.list_epochs(metadata_id, rank);
    epochs.extend(metadata.epochs.get_copy_state(metadata_id, rank).received_epoch.lock().clone());
    epochs.retain(|epoch| bases.contains(&epoch.version));
    let base = epochs.into_iter().max_by_key(|epoch| epoch.version);
    let name =
        CopyName { metadata_id, rank, base: base.as_ref().map(|base| base.version), version };
    let changes = encode_changes(metadata, base, &epoch, None).await.ok()??;
    (changes.bytes.len() <= MAX_FETCHED_BYTES).then_some((name, changes))
}

async fn load_base_keys(
    metadata: &Metadata,
    base: Option<&Arc<Epoch>>,
) -> Result<Option<Arc<LoadedKeys>>> {
    match base {
        Some(base) => base.load_keys(metadata).await,
        None => Ok(Some(Arc::default())),
    }
}

async fn encode_changes(
    metadata: &Metadata,
    base: Option<Arc<Epoch>>,
    epoch: &Epoch,
    receiver_digest: Option<KeyDigest>,
) -> Result<Option<EncodedKeys>> {
    let base_keys = load_base_keys(metadata, base.as_ref()).await?;
    let Some((base_keys, keys)) = base_keys.zip(epoch.load_keys(metadata).await?) else {
        return Ok(None);
    };
    let (base_map, map) = (base_keys.get_holder_map(), keys.get_holder_map());
    compute_keys(keys.known.count_entries().max(base_keys.known.count_entries()), move || {
        let is_map_unchanged = Arc::ptr_eq(&map, &base_map);
        let mut changes = EpochChanges {
            reused_keys: None,
            holders: if is_map_unchanged {
                HolderMap::default()
            } else {
                map.find_changes(&base_map)
            },
            added: keys.known.difference(&base_keys.known),
            deleted: base_keys.known.difference(&keys.known),
        };
        let key_count = changes.holders.len() + changes.added.len() + changes.deleted.len();
        if let Some(digest) = receiver_digest {
            let (buckets, total_digest) =
                (digest.compare_keys(&changes.added), KeyDigest::new(&changes.added, 1));
            changes.added = changes.added.difference(&buckets.select_keys(&changes.added));
            changes.reused_keys = Some((buckets, total_digest));
        }
        Ok(Some(EncodedKeys::new(key_count, &changes)))
    })
    .await
}

async fn store_copy(metadata: &Metadata, name: CopyName, changes: EncodedKeys) -> Result<bool> {
    let (CopyName { metadata_id, rank, version, .. }, store) = (name, &metadata.epochs);
    let base = name.base.and_then(|base| store.find_epoch(metadata_id, rank, base));
    let base_keys = load_base_keys(metadata, base.as_ref()).await?;
    let Some(base_keys) = base_keys.filter(|_| base.is_some() == name.base.is_some()) else {
        return Ok(false);
    };
    let memory = store.memory.clone();
    let local_keys =
        std::mem::take(&mut *store.get_copy_state(metadata_id, rank).local_keys.lock());
    let epoch = compute_keys(changes.key_count + base_keys.known.count_entries(), move || {
        let EpochChanges { holders, mut added, deleted, reused_keys } = changes.decode_value()?;
        if let Some((buckets, expected_digest)) = reused_keys {
            added = added.union(&buckets.select_keys(&local_keys));
            if KeyDigest::new(&added, 1) != expected_digest {
                return Ok(None);
            }
        }
        let keys = base_keys.apply_changes(&holders, added, &deleted, &memory)?;
        Ok(Some(Epoch::new(version, keys.into())))
    })
    .await?;
    let Some(epoch) = epoch else { return Ok(false) };
    if rank != metadata.node.id {
        *store.get_copy_state(metadata_id, rank).received_epoch.lock() = Some(epoch.clone());
    }
    store.insert_epoch(metadata_id, rank, epoch);
    // Otherwise the publication is still on its way, and will have the copy saved.
    if metadata.find_publication(metadata_id).is_some_and(|current| current.version == version) {
        metadata.persistence.schedule_save(metadata_id);
    }
    Ok(true)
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
