//! The handle through which a node reads and changes the catalog.
#![allow(unused_variables)]
use crate::*;
use cutwise_disk::Disk;
use cutwise_transport::Mesh;
use cutwise_types::Result;
use std::sync::Arc;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub struct CatalogConfig {
    pub genesis: CatalogSnapshot,
    pub mesh: Mesh,
    /// The catalog's file names start with `catalog`.
    pub disk: Arc<dyn Disk>,
    /// Must differ between runs of a node.
    pub seed: u64,
}

/// Also keeps the mesh's topology equal to the catalog's.
#[derive(Clone)]
pub struct Catalog {}

impl Catalog {
    /// Loads the stored catalog, or the genesis. It does not wait for other nodes.
    pub async fn start(config: CatalogConfig, shutdown: CancellationToken) -> Result<Self> {
        todo!()
    }
    /// Waits until this node has caught up with its reachable neighbours. Call it before serving.
    pub async fn wait_until_synchronized(&self) {
        todo!()
    }
    pub fn get_snapshot(&self) -> Arc<CatalogSnapshot> {
        todo!()
    }
    pub fn watch_snapshot(&self) -> watch::Receiver<Arc<CatalogSnapshot>> {
        todo!()
    }
    /// Commits `change` and returns a local snapshot that includes it.
    pub async fn propose(&self, change: CatalogChange) -> Result<Arc<CatalogSnapshot>> {
        todo!()
    }
    /// Returns a snapshot of at least `version`, pulling it from neighbours. Fails with 57P03 after a timeout.
    pub async fn wait_for_version(&self, version: u64) -> Result<Arc<CatalogSnapshot>> {
        todo!()
    }
    /// Returns a snapshot with every change acknowledged before the call. Fails with 57P03 if too few voters answer.
    pub async fn refresh(&self) -> Result<Arc<CatalogSnapshot>> {
        todo!()
    }
}
