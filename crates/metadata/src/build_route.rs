//! The trees and limits of a job that builds or updates a holder index.

use bytes::Bytes;
use cutwise_holders::IndexBuilder;
use cutwise_job::Rank;
use cutwise_topology::{Topology, Tree};
use cutwise_types::Result;
use serde::{Deserialize, Serialize};

use crate::Metadata;

/// A filter's two round trips take as long as sending this many keys for each hop of depth.
const DIRECT_KEYS_PER_HOP: u64 = 600;
/// A step of a build has a bucket for this many bytes of the memory limit. The root needs a tenth of them.
const LIMIT_BYTES_PER_BUCKET: usize = 256;
/// Fewer would let the shared keys of one block of codes exceed a slice.
const MIN_BUCKET_COUNT: usize = 64 << 10;
/// More take over half a minute behind a cut of one link with 2 Mbit/s.
const MAX_BUCKET_COUNT: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct BuildRoute {
    /// The encoded trees besides the job's control tree.
    extra_trees: Vec<Bytes>,
    direct_key_count: u64,
}

impl BuildRoute {
    /// The first of `trees` is the control tree.
    pub(crate) fn new(trees: &[Tree], topology: &Topology) -> Result<Self> {
        let encode_tree = |tree: &Tree| Ok(tree.encode(topology)?.into());
        Ok(Self {
            extra_trees: trees[1..].iter().map(encode_tree).collect::<Result<_>>()?,

            direct_key_count: DIRECT_KEYS_PER_HOP * trees[0].compute_height() as u64,
        })
    }

    pub(crate) fn create_builder(&self, metadata: &Metadata, rank: &Rank) -> Result<IndexBuilder> {
        let mut trees = vec![rank.control_tree.clone()];
        for bytes in &self.extra_trees {
            trees.push(Tree::decode(bytes, &rank.catalog.topology)?);
        }
        Ok(IndexBuilder {
            trees,
            direct_key_count: self.direct_key_count,
            max_bucket_count: metadata.get_max_bucket_count(),
            memory: metadata.epochs.memory.clone(),
        })
    }
}

impl Metadata {
    /// Returns about how many unclustered keys of all ranks one slice may have.
    pub(crate) fn get_max_bucket_count(&self) -> u64 {
        let limit_bytes = self.node.resources.memory.get_limit_bytes();
        (limit_bytes / LIMIT_BYTES_PER_BUCKET).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT) as u64
    }
}
