//! The replicated fragments of a node.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use cutwise_disk::{Disk, DiskImage, FileSystemDisk, MemoryDisk};
use cutwise_segment::TableSnapshot;
use cutwise_topology::Topology;
use cutwise_transport::Mesh;
use cutwise_types::{Batch, NodeId, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Identifies a log entry and the history before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub incarnation: u64,
    pub sequence: u64,
    pub checksum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealState {
    /// The catalog version that began the seal.
    pub version: u64,
    pub position: Option<Position>,
}

/// What storage needs of one catalog version.
#[derive(Clone, Debug)]
pub struct StoreConfiguration {
    pub version: u64,
    /// The ordered replica candidates of each home, indexed by node.
    pub candidates: Arc<Vec<Vec<NodeId>>>,
    pub seals: BTreeMap<NodeId, SealState>,
    pub tables: Vec<TableId>,
    /// A table below this identifier that is not in `tables` was dropped.
    pub next_table_id: TableId,
}

/// The longest fence lease that nodes grant on `topology`.
pub fn compute_max_lease(topology: &Topology) -> Duration { todo!() }

#[derive(Clone)]
pub struct Store {}

impl Store {
    /// Loads the copies on `disk` without waiting for other nodes. Calls `Mesh::set_unreadable`.
    pub async fn start(disk: Arc<dyn Disk>, mesh: Mesh, configuration: StoreConfiguration, shutdown: CancellationToken) -> Result<Self> { todo!() }
    pub fn set_configuration(&self, configuration: StoreConfiguration) { todo!() }
    /// Takes the write lock of this node's own fragment.
    pub async fn begin_write(&self) -> Result<WriteGuard> { todo!() }
    /// Starts staging many rows, without the write lock.
    pub async fn begin_bulk_load(&self, schema: Arc<TableSchema>) -> Result<BulkLoad> { todo!() }
    /// Pins the fragments of `home`. With a `lease` (at most `get_max_lease`), also fences them.
    pub async fn pin(&self, home: NodeId, tables: &[TableId], lease: Option<Duration>) -> Result<Pin> { todo!() }
    pub fn get_max_lease(&self) -> Duration { todo!() }
    /// Returns the local copy's rows, which may be stale; `None` without a complete copy.
    pub fn get_local_snapshot(&self, home: NodeId, table: TableId) -> Option<TableSnapshot> { todo!() }
    /// Describes the own fragment and the replicas on this node.
    pub fn list_copies(&self) -> Vec<CopyStatus> { todo!() }
    pub fn watch_readable(&self) -> watch::Receiver<bool> { todo!() }
}

pub struct Pin {
    /// Has every requested table.
    pub snapshots: BTreeMap<TableId, TableSnapshot>,
    pub position: Position,
    /// `None` on the home, and on a replica that has had no contact since it started.
    pub time_since_home_contact: Option<Duration>,
    pub fence: Fence,
}

/// Delays the acknowledgement of later writes until it is dropped or its lease expires.
pub struct Fence {}

impl Fence {
    pub fn release(self) {}
}

#[derive(Clone, Debug)]
pub struct CopyStatus {
    pub home: NodeId,
    pub position: Position,
    pub is_reconciled: bool,
    /// The candidate list in the log, which follows the catalog's.
    pub candidates: Vec<NodeId>,
    pub time_since_home_contact: Option<Duration>,
    pub tables: Vec<TableStatus>,
    /// Empty unless this node is the home.
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug)]
pub struct TableStatus {
    pub table: TableId,
    pub row_count: u64,
    /// The rows that this copy has not fetched yet.
    pub missing_row_count: u64,
    pub part_count: usize,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub node: NodeId,
    pub is_connected: bool,
    pub lag_entry_count: u64,
    pub missing_row_count: u64,
}

/// The home's write lock and the changes of one atomic write. Dropping it discards them.
/// Reads see every appended entry, confirmed or not, but not this guard's own changes.
pub struct WriteGuard {}

impl WriteGuard {
    pub async fn get_snapshot(&mut self, table: TableId) -> Result<TableSnapshot> { todo!() }
    /// `batch` has all the columns of `schema`.
    pub fn insert_rows(&mut self, schema: &Arc<TableSchema>, batch: Batch) { todo!() }
    pub fn insert_staged_rows(&mut self, rows: StagedRows) { todo!() }
    pub fn delete_rows(&mut self, schema: &Arc<TableSchema>, row_ids: impl IntoIterator<Item = u64>) { todo!() }
    /// Appends one log entry and releases the lock. Deletions apply before insertions. After an
    /// error nothing is applied: 23505 for a duplicate primary key, 40001 if a row to delete is
    /// no longer live, 57P03 without a reachable replica.
    pub async fn append(self) -> Result<PendingWrite> { todo!() }
}

pub struct PendingWrite {}

impl PendingWrite {
    /// Fails with 40003 if no replica confirms the write in time.
    pub async fn wait_for_acknowledgement(self) -> Result<()> { todo!() }
}

/// Returns, for each row of `keys`, the id of a live row whose `key_columns` equal it. CPU-bound.
pub fn find_rows_by_key(snapshot: &TableSnapshot, key_columns: &[usize], keys: &Batch) -> Result<Vec<Option<u64>>> { todo!() }

/// Streams rows into segments, which replicate in the background. Dropping it discards them.
pub struct BulkLoad {}

impl BulkLoad {
    pub async fn add_batch(&mut self, batch: Batch) -> Result<()> { todo!() }
    /// Waits until a replica has every segment. Commit with [`WriteGuard::insert_staged_rows`].
    pub async fn finish(self) -> Result<StagedRows> { todo!() }
}

pub struct StagedRows {}

impl StagedRows {
    pub fn count_rows(&self) -> u64 { todo!() }
}

/// Writes the initial fragment of `home` to the disks of stopped nodes. Blocking. Equal rows in
/// equal order give identical copies.
pub struct FragmentSeeder {}

impl FragmentSeeder {
    /// `disks` belong to the home, to its candidates, or to any subset of them.
    pub fn new(home: NodeId, disks: Vec<Arc<dyn Disk>>) -> Self { todo!() }
    /// Returns the row count. Checks the primary key.
    pub fn add_table(&mut self, schema: &Arc<TableSchema>, batches: impl IntoIterator<Item = Result<Batch>>) -> Result<u64> { todo!() }
    pub fn finish(self) -> Result<()> { todo!() }
}
