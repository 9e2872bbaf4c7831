//! Sends a change of the topology as a delta.
//!
//! Until the first change, each node takes addresses, rates and latencies from its own file. So the
//! voters log that one whole. It is flooded as a delta too, and a node on which that gives another
//! result fetches it whole.

use std::sync::Arc;

use cutwise_runtime::encode_message;
use cutwise_topology::{Topology, TopologyDelta};
use cutwise_types::{Error, Result, SqlState};
use xxhash_rust::xxh3::xxh3_64;

use crate::genesis::GENESIS_VERSION;
use crate::{CatalogChange, CatalogSnapshot};

/// Logged changes contain this value, so the hashed bytes are part of the format.
fn compute_checksum(topology: &Topology) -> u64 {
    xxh3_64(&encode_message(topology))
}

impl CatalogChange {
    /// Applies `replace` to this change, or to each change of a batch.
    fn replace_changes(&self, replace: &impl Fn(&Self) -> Option<Self>) -> Self {
        match self {
            Self::Batch(changes) => {
                Self::Batch(changes.iter().map(|change| change.replace_changes(replace)).collect())
            }
            change => replace(change).unwrap_or_else(|| change.clone()),
        }
    }
}

impl CatalogSnapshot {
    /// Returns the form of `change`, which follows this version, that is flooded.
    pub(crate) fn compress_change(&self, change: &CatalogChange) -> CatalogChange {
        change.replace_changes(&|change| match *change {
            CatalogChange::SetTopology { expected_topology_version, ref topology }
                if expected_topology_version == self.topology_version
                    && topology.get_index_count() >= self.topology.get_index_count() =>
            {
                let (delta, checksum) =
                    (self.topology.compute_delta(topology), compute_checksum(topology));
                Some(CatalogChange::ChangeTopology { expected_topology_version, delta, checksum })
            }
            _ => None,
        })
    }

    /// Returns the smallest form of `change` that has the same result on every node with this version.
    /// `change` is valid for this version, and its result has the topology `next`.
    pub(crate) fn normalize_change(
        &self,
        change: &CatalogChange,
        next: &Arc<Topology>,
    ) -> CatalogChange {
        if self.topology_version != GENESIS_VERSION {
            return self.compress_change(change);
        }
        change.replace_changes(&|change| match *change {
            CatalogChange::ChangeTopology { expected_topology_version, .. } => {
                Some(CatalogChange::SetTopology {
                    expected_topology_version,
                    topology: next.clone(),
                })
            }
            _ => None,
        })
    }

    /// Returns the change that gives the cluster `topology`, if it still has this version's.
    pub fn plan_topology_change(&self, topology: Arc<Topology>) -> Result<CatalogChange> {
        let expected_topology_version = self.topology_version;
        let change = CatalogChange::SetTopology { expected_topology_version, topology };
        Ok(self.normalize_change(&change, &self.apply_change(&change)?.topology))
    }

    pub(crate) fn apply_topology_delta(
        &self,
        delta: &TopologyDelta,
        checksum: u64,
    ) -> Result<Arc<Topology>> {
        let topology = self.topology.apply_delta(delta)?;
        if compute_checksum(&topology) != checksum {
            let message = "a topology delta was made for other addresses, rates or latencies";
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        Ok(Arc::new(topology))
    }
}
