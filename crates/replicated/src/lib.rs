//! The copy of each replicated table on every node.
//!
//! A table is a list of immutable files, and the catalog names the current list. A write first
//! distributes its file to all nodes, and then commits a small catalog change. A read needs no
//! message while its node has a lease on the catalog and the table's write window is closed.
//! docs/replicated-tables.md describes the protocol.

mod content;
mod distribution;
mod files;
mod maintenance;
mod reads;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_catalog::{Catalog, RunFile};
use cutwise_disk::Disk;
use cutwise_runtime::spawn_task;
use cutwise_transport::Mesh;
use cutwise_types::{Result, TableId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use crate::content::TableContent;
use crate::files::FileEntry;
pub use crate::reads::{READ_LEASE, ReplicatedRead};
pub use crate::writes::{MAX_MEMORY_BYTES, MAX_STORED_BYTES, TableWrite, create_size_error};

/// One node's copies of all replicated tables.
pub struct ReplicatedStore {
    catalog: Catalog,
    mesh: Mesh,
    disk: Arc<dyn Disk>,
    shutdown: CancellationToken,
    files: Mutex<BTreeMap<RunFile, Arc<FileEntry>>>,
    /// The latest version of each table that has been loaded.
    contents: Mutex<BTreeMap<TableId, Arc<TableContent>>>,
    /// Each unconfirmed read of a table holds a receiver.
    readers: Mutex<BTreeMap<TableId, watch::Sender<()>>>,
    /// The revision of each table at its latest distribution, and until when that may be running.
    distribution_deadlines: Mutex<BTreeMap<TableId, (u64, Instant)>>,
}

impl ReplicatedStore {
    /// The store's file names start with `replicated`.
    pub async fn start(
        catalog: Catalog,
        mesh: Mesh,
        disk: Arc<dyn Disk>,
        shutdown: CancellationToken,
    ) -> Result<Arc<Self>> {
        let store = Arc::new(Self {
            catalog,
            mesh,
            disk,
            shutdown,
            files: Mutex::default(),
            contents: Mutex::default(),
            readers: Mutex::default(),
            distribution_deadlines: Mutex::default(),
        });
        store.register_stored_files().await?;
        store.spawn_task(store.clone().serve_requests());
        store.spawn_task(store.clone().maintain_files());
        store.spawn_task(store.clone().close_idle_windows());
        Ok(store)
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        spawn_task(&self.shutdown, task);
    }
}
