//! The files in which a node keeps each subject's latest publication and its own part of that epoch.
//!
//! A subject has one manifest. Large layers of known keys have files of their own, named by their
//! hash, so a new epoch rewrites only what changed. A file that is missing, damaged or from another
//! version of the program is discarded. docs/execution.md describes the format.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_holders::{HolderMap, IndexMemory, KeyLayer, KeySet, KnownKeys};
use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_transport::PROTOCOL_VERSION;
use cutwise_types::{NodeId, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use crate::coverage::Coverage;
use crate::epoch::PublishedKeys;
use crate::{Publication, Subject, SubjectId};

const FORMAT_VERSION: u8 = 1;
const MANIFEST_SUFFIX: &str = ".manifest";
const LAYER_SUFFIX: &str = ".keys";
/// A layer with at most this many keys is part of the manifest.
const MAX_INLINE_KEY_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub subject: Subject,
    pub publication: Publication,
    pub own_row_count: Option<u64>,
    /// This node's part of the epoch that `publication` names.
    pub epoch: Option<(Arc<HolderMap>, Arc<StoredKeys>)>,
}

/// The form of [`PublishedKeys`] on the disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredKeys {
    subject: SubjectId,
    layers: Vec<StoredLayer>,
    pub coverage: Arc<[Coverage; 2]>,
}

#[derive(Serialize, Deserialize)]
enum StoredLayer {
    Inline(KeySet),
    File { hash: u128 },
}

impl StoredKeys {
    pub fn new(subject: SubjectId, published: &PublishedKeys) -> Self {
        let describe_layer = |layer: &KeyLayer| match layer.keys.len() {
            ..=MAX_INLINE_KEY_COUNT => StoredLayer::Inline(layer.keys.clone()),
            _ => StoredLayer::File { hash: layer.hash },
        };
        let layers = published.known.get_layers().iter().map(describe_layer).collect();
        Self { subject, layers, coverage: published.coverage.clone() }
    }
}

impl Manifest {
    fn list_file_names(&self) -> BTreeSet<String> {
        let id = self.subject.compute_id();
        let layers = self.epoch.iter().flat_map(|(_, keys)| &keys.layers);
        let layer_names = layers.filter_map(|layer| match *layer {
            StoredLayer::File { hash } => Some(get_layer_name(id, hash)),
            StoredLayer::Inline(_) => None,
        });
        layer_names.chain([get_name_prefix(id) + MANIFEST_SUFFIX]).collect()
    }
}

fn get_name_prefix(subject: SubjectId) -> String {
    format!("metadata-{:032x}", u128::from_le_bytes(subject.0))
}

fn get_layer_name(subject: SubjectId, hash: u128) -> String {
    format!("{}-{hash:032x}{LAYER_SUFFIX}", get_name_prefix(subject))
}

fn parse_subject_id(name: &str) -> Option<SubjectId> {
    let stem = name.strip_suffix(MANIFEST_SUFFIX).or(name.strip_suffix(LAYER_SUFFIX))?;
    let digits = stem.strip_prefix("metadata-")?.get(..32)?;
    Some(SubjectId(u128::from_str_radix(digits, 16).ok()?.to_le_bytes()))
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

    /// Replaces the files of the manifest's subject. `layers` has those that may be new. Blocking.
    pub fn write_manifest(&self, manifest: &Manifest, layers: &[KeyLayer]) -> Result<()> {
        let id = manifest.subject.compute_id();
        let (old_names, names) =
            (self.list_files(|other| other == id)?, manifest.list_file_names());
        for layer in layers {
            let name = get_layer_name(id, layer.hash);
            if names.contains(&name) && !old_names.contains(&name) {
                self.disk.stage_derived_file(&name, layer.keys.as_bytes())?;
            }
        }
        let payload = encode_message(manifest);
        let content = [&payload[..], &self.compute_checksum(&payload)].concat();
        self.disk.stage_derived_file(&(get_name_prefix(id) + MANIFEST_SUFFIX), &content)?;
        self.remove_files(&old_names - &names)
    }

    /// Blocking.
    pub fn remove_subject(&self, id: SubjectId) -> Result<()> {
        self.remove_files(self.list_files(|other| other == id)?)
    }

    /// Returns `None` if a file is missing or damaged. Fails only for lack of memory.
    pub async fn read_keys(
        &self,
        stored: Arc<StoredKeys>,
        memory: IndexMemory,
    ) -> Result<Option<PublishedKeys>> {
        let files = self.clone();
        run_blocking(move || {
            let mut known = KnownKeys::default();
            for layer in &stored.layers {
                let keys = match *layer {
                    StoredLayer::Inline(ref keys) => Some(keys.clone()),
                    StoredLayer::File { hash } => files.read_layer(stored.subject, hash),
                };
                let Some(keys) = keys else { return Ok(None) };
                known = known.with_keys(keys.charge_memory(&memory)?, &memory)?;
            }
            Ok(Some(PublishedKeys { known, coverage: stored.coverage.clone() }))
        })
        .await
    }

    /// Removes a damaged file, so that an equal layer is written again.
    fn read_layer(&self, subject: SubjectId, hash: u128) -> Option<KeySet> {
        let name = get_layer_name(subject, hash);
        let content = self.read_file(&name).filter(|content| xxh3_128(content) == hash);
        if content.is_none() {
            let removal = self.disk.remove_file(&name);
            tracing::debug!(name, ?removal, "a file of index keys is missing or damaged");
        }
        content.map(KeySet::from_bytes)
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

    fn list_files(&self, is_selected: impl Fn(SubjectId) -> bool) -> Result<BTreeSet<String>> {
        let names = self.disk.list_files()?.into_iter();
        Ok(names.filter(|name| parse_subject_id(name).is_some_and(&is_selected)).collect())
    }

    fn remove_files(&self, names: BTreeSet<String>) -> Result<()> {
        names.iter().try_for_each(|name| self.disk.remove_file(name))
    }
}
