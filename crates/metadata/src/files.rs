//! The files in which a node keeps each metadata key's latest publication and its parts of that epoch.
//!
//! A metadata key has one manifest. Large layers of known keys and large holder maps have files of their
//! own, named by their hash, so a new epoch rewrites only what changed. A file that is missing, damaged
//! or from another version of the program is discarded. crates/metadata/README.md has the format.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_holders::{HolderMap, IndexMemory, KeySet};
use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_transport::PROTOCOL_VERSION;
use cutwise_types::{NodeId, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use crate::coverage::Coverage;
use crate::epoch::{ChargedHolders, Epoch, EpochKeys, LoadedKeys, SideScan};
use crate::{DescribedRows, MetadataId, MetadataKey, Publication};

const FORMAT_VERSION: u8 = 4;
const MANIFEST_SUFFIX: &str = ".manifest";
const BLOB_SUFFIX: &str = ".keys";
/// A smaller blob is part of the manifest.
const MAX_INLINE_BYTES: usize = 12 << 10;
/// A holder map is written again once one in this many of its keys has changed.
const REWRITE_DIVISOR: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub metadata_key: MetadataKey,
    pub publication: Publication,
    pub own_rows: Option<DescribedRows>,
    /// The parts of the epoch that `publication` names: this node's, and the copies that it keeps.
    pub epochs: Vec<StoredEpoch>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredEpoch {
    pub rank: NodeId,
    base_holders: StoredBlob,
    holder_changes: Arc<HolderMap>,
    pub keys: Arc<StoredKeys>,
}

/// The form of [`LoadedKeys`] on the disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredKeys {
    metadata_id: MetadataId,
    layers: Vec<StoredBlob>,
    pub coverage: Vec<Coverage>,
}

#[derive(Clone)]
pub(crate) struct Blob {
    bytes: Bytes,
    hash: u128,
}

#[derive(Clone, Serialize, Deserialize)]
enum StoredBlob {
    Inline(Bytes),
    File { hash: u128 },
}

impl From<&Blob> for StoredBlob {
    fn from(blob: &Blob) -> Self {
        match blob.bytes.len() {
            ..=MAX_INLINE_BYTES => Self::Inline(blob.bytes.clone()),
            _ => Self::File { hash: blob.hash },
        }
    }
}

/// A holder map as an encoded earlier map and the changes since.
#[derive(Clone)]
pub(crate) struct EncodedHolders {
    base: Blob,
    changes: Arc<HolderMap>,
}

impl EncodedHolders {
    pub fn new(map: &HolderMap) -> Self {
        let bytes = encode_message(map);
        Self { base: Blob { hash: xxh3_128(&bytes), bytes }, changes: Arc::default() }
    }

    /// Returns the encoding of `map`, given that this is the one of `earlier_map`.
    pub fn update_map(&self, earlier_map: &HolderMap, map: &HolderMap) -> Self {
        let changes = Arc::new(self.changes.append_changes(&map.find_changes(earlier_map)));
        if changes.len() > map.len() / REWRITE_DIVISOR {
            return Self::new(map);
        }
        Self { base: self.base.clone(), changes }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.base.bytes.len() + self.changes.estimate_bytes()
    }
}

impl StoredEpoch {
    /// Appends the blobs that are in memory to `blobs`. Records the keys as stored at once, so that a
    /// failed write is repeated only after the next change.
    pub fn new(
        metadata_id: MetadataId,
        rank: NodeId,
        epoch: &Epoch,
        blobs: &mut Vec<Blob>,
    ) -> Option<Self> {
        let mut keys = epoch.keys.lock();
        if let Some(loaded) = keys.loaded.clone() {
            let layers = loaded.known.get_layers().iter();
            let layers: Vec<Blob> = layers
                .map(|layer| Blob { bytes: layer.keys.get_bytes().clone(), hash: layer.hash })
                .collect();
            let stored_keys = Arc::new(StoredKeys {
                metadata_id,
                layers: layers.iter().map(Into::into).collect(),
                coverage: loaded.scans.iter().map(|scan| scan.published_rows.clone()).collect(),
            });
            let EncodedHolders { base, changes: holder_changes } =
                loaded.holders.as_ref()?.encoded.clone();
            let base_holders = StoredBlob::from(&base);
            keys.stored =
                Some(Arc::new(Self { rank, base_holders, holder_changes, keys: stored_keys }));
            blobs.extend(layers.into_iter().chain([base]));
        }
        keys.stored.as_deref().cloned()
    }
}

impl Manifest {
    /// Returns the parts of the epoch, without loading their keys and holder maps.
    pub fn list_epochs(&self) -> Vec<(NodeId, Arc<Epoch>)> {
        let create_epoch = |stored: &StoredEpoch| {
            let keys = EpochKeys { stored: Some(Arc::new(stored.clone())), ..EpochKeys::default() };
            (stored.rank, Epoch::new(self.publication.version, keys))
        };
        self.epochs.iter().map(create_epoch).collect()
    }

    fn list_file_names(&self) -> BTreeSet<String> {
        let id = self.metadata_key.compute_id();
        let blobs = self
            .epochs
            .iter()
            .flat_map(|epoch| epoch.keys.layers.iter().chain([&epoch.base_holders]));
        let blob_names = blobs.filter_map(|blob| match *blob {
            StoredBlob::File { hash } => Some(get_blob_name(id, hash)),
            StoredBlob::Inline(_) => None,
        });
        blob_names.chain([get_name_prefix(id) + MANIFEST_SUFFIX]).collect()
    }
}

fn get_name_prefix(metadata_id: MetadataId) -> String {
    format!("metadata-{:032x}", u128::from_le_bytes(metadata_id.0))
}

fn get_blob_name(metadata_id: MetadataId, hash: u128) -> String {
    format!("{}-{hash:032x}{BLOB_SUFFIX}", get_name_prefix(metadata_id))
}

fn parse_metadata_id(name: &str) -> Option<MetadataId> {
    let stem = name.strip_suffix(MANIFEST_SUFFIX).or(name.strip_suffix(BLOB_SUFFIX))?;
    let digits = stem.strip_prefix("metadata-")?.get(..32)?;
    Some(MetadataId(u128::from_str_radix(digits, 16).ok()?.to_le_bytes()))
}

#[derive(Clone)]
pub(crate) struct MetadataFiles {
    disk: Arc<dyn Disk>,
    /// Makes the checksum of a manifest fail on another node, and after an upgrade, which may change
    /// the serialized types or the value of a key expression.
    checksum_seed: u64,
}

impl MetadataFiles {
    pub fn new(disk: Arc<dyn Disk>, node: NodeId) -> Self {
        let identity = (FORMAT_VERSION, PROTOCOL_VERSION, env!("CARGO_PKG_VERSION"), node);
        Self { disk, checksum_seed: xxh3_64(&encode_message(&identity)) }
    }

    /// Returns the intact manifests, and removes the files that none of them names. Blocking.
    pub fn read_manifests(&self) -> Result<Vec<Manifest>> {
        let names = self.list_files(|_| true)?;
        let manifest_names = names.iter().filter(|name| name.ends_with(MANIFEST_SUFFIX));
        let manifests: Vec<_> =
            manifest_names.filter_map(|name| self.read_manifest(name)).collect();
        self.remove_files(
            &names - &manifests.iter().flat_map(Manifest::list_file_names).collect(),
        )?;
        Ok(manifests)
    }

    /// Replaces the files of the manifest's metadata key. `blobs` has those that may be new. Blocking.
    pub fn write_manifest(&self, manifest: &Manifest, blobs: &[Blob]) -> Result<()> {
        let id = manifest.metadata_key.compute_id();
        let (old_names, names) =
            (self.list_files(|other| other == id)?, manifest.list_file_names());
        for blob in blobs {
            let name = get_blob_name(id, blob.hash);
            if names.contains(&name) && !old_names.contains(&name) {
                self.disk.stage_derived_file(&name, &blob.bytes)?;
            }
        }
        let payload = encode_message(manifest);
        let content = [&payload[..], &self.compute_checksum(&payload)].concat();
        self.disk.stage_derived_file(&(get_name_prefix(id) + MANIFEST_SUFFIX), &content)?;
        self.remove_files(&old_names - &names)
    }

    /// Blocking.
    pub fn remove_metadata(&self, id: MetadataId) -> Result<()> {
        self.remove_files(self.list_files(|other| other == id)?)
    }

    /// Returns `None` if a file is missing or damaged. Fails only for lack of memory.
    pub async fn read_keys(
        &self,
        epoch: Arc<StoredEpoch>,
        memory: IndexMemory,
    ) -> Result<Option<LoadedKeys>> {
        let files = self.clone();
        run_blocking(move || {
            let (stored, changes) = (&epoch.keys, epoch.holder_changes.clone());
            let Some(bytes) = files.read_blob(stored.metadata_id, &epoch.base_holders) else {
                return Ok(None);
            };
            let Ok(map) = decode_message::<HolderMap>(&bytes) else { return Ok(None) };
            let map = Arc::new(map.apply_changes(&changes));
            let encoded = EncodedHolders { base: Blob { hash: xxh3_128(&bytes), bytes }, changes };
            let holders = Some(Arc::new(ChargedHolders::new(map, encoded, &memory)?));
            let mut loaded = LoadedKeys { holders, ..LoadedKeys::default() };
            for layer in &stored.layers {
                let Some(bytes) = files.read_blob(stored.metadata_id, layer) else {
                    return Ok(None);
                };
                let keys = KeySet::from_bytes(bytes).charge_memory(&memory)?;
                loaded.known = loaded.known.with_keys(keys, &memory)?;
            }
            for (scan, rows) in loaded.scans.iter_mut().zip(&stored.coverage) {
                *scan = SideScan::new(rows.clone());
            }
            Ok(Some(loaded))
        })
        .await
    }

    /// Removes a damaged file, so that an equal blob is written again.
    fn read_blob(&self, metadata_id: MetadataId, blob: &StoredBlob) -> Option<Bytes> {
        let hash = match blob {
            StoredBlob::Inline(bytes) => return Some(bytes.clone()),
            StoredBlob::File { hash } => *hash,
        };
        let name = get_blob_name(metadata_id, hash);
        let content = self.read_file(&name).filter(|content| xxh3_128(content) == hash);
        if content.is_none() {
            let removal = self.disk.remove_file(&name);
            tracing::debug!(name, ?removal, "a file of index keys is missing or damaged");
        }
        content
    }

    fn read_manifest(&self, name: &str) -> Option<Manifest> {
        let content = self.read_file(name)?;
        let (payload, checksum) = content.split_last_chunk()?;
        (self.compute_checksum(payload) == *checksum).then(|| decode_message(payload).ok())?
    }

    fn read_file(&self, name: &str) -> Option<Bytes> {
        self.disk.read_file(name).ok()?
    }

    fn compute_checksum(&self, payload: &[u8]) -> [u8; 16] {
        xxh3_128_with_seed(payload, self.checksum_seed).to_le_bytes()
    }

    fn list_files(&self, is_selected: impl Fn(MetadataId) -> bool) -> Result<BTreeSet<String>> {
        let names = self.disk.list_files()?.into_iter();
        Ok(names.filter(|name| parse_metadata_id(name).is_some_and(&is_selected)).collect())
    }

    fn remove_files(&self, names: BTreeSet<String>) -> Result<()> {
        names.iter().try_for_each(|name| self.disk.remove_file(name))
    }
}
