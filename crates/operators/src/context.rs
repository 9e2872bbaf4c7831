//! What the operators of one rank of one query read and share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cutwise_algebra::RelationId;
use cutwise_segment::TableSnapshot;
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};

use crate::{
    MemoryBudget, OperatorLimits, OperatorProfiler, PartialCache, Relation, Reservation,
    SpillDirectory, SpillStorage,
};

const DEFAULT_MEMORY_BYTES: usize = 1536 << 20;
const DEFAULT_CACHE_BYTES: usize = 384 << 20;

/// The state that all queries on a node share. Cloning shares it.
#[derive(Clone)]
pub struct NodeResources {
    pub memory: MemoryBudget,
    pub cache: Arc<PartialCache>,
    pub limits: OperatorLimits,
    pub spill_storage: Arc<dyn SpillStorage>,
    /// Counts the partitioned rows that are in memory. They are also charged to `memory`.
    pub(crate) resident_runs: MemoryBudget,
}

impl NodeResources {
    /// Spills to the system's temporary directory.
    pub fn new(memory_bytes: usize, cache_bytes: usize) -> Self {
        Self {
            memory: MemoryBudget::new(memory_bytes),
            cache: Arc::new(PartialCache::new(cache_bytes)),
            limits: OperatorLimits::from_memory_limit(memory_bytes),
            spill_storage: Arc::new(SpillDirectory(std::env::temp_dir())),
            resident_runs: MemoryBudget::unlimited(),
        }
    }
}

/// Sized for a node with 4 GiB.
impl Default for NodeResources {
    fn default() -> Self {
        Self::new(DEFAULT_MEMORY_BYTES, DEFAULT_CACHE_BYTES)
    }
}

/// Cloning is cheap, and the clone shares `is_cancelled`.
#[derive(Clone)]
pub struct LocalContext {
    /// The home whose fragments `tables` holds. It may differ from the executing node.
    pub rank: NodeId,
    /// The value of `cutwise_node`.
    pub rank_name: Arc<str>,
    /// Must have every table that a scan reads on `rank`, also if its fragment is empty.
    pub tables: BTreeMap<TableId, Arc<TableSnapshot>>,
    /// The values of the enclosing `Let` and `Recursive` operators.
    pub relations: BTreeMap<RelationId, Relation>,
    pub resources: NodeResources,
    /// Setting this fails the running operator with SQLSTATE 57014 at its next chunk.
    pub is_cancelled: Arc<AtomicBool>,
    /// A join with repeated keys fails early if its pairs would take more CPU time than this.
    pub max_join_time: Option<Duration>,
    /// Scans call it now and then with the rows that they have read or skipped since the last call.
    pub progress_listener: Option<Arc<dyn Fn(usize) + Send + Sync>>,
    pub profiler: Option<Arc<OperatorProfiler>>,
}

impl LocalContext {
    /// Returns a context with its own memory account, and without tables or relations.
    pub fn new(rank: NodeId, rank_name: impl Into<Arc<str>>, mut resources: NodeResources) -> Self {
        resources.memory = resources.memory.open_subaccount();
        Self {
            rank,
            rank_name: rank_name.into(),
            tables: BTreeMap::new(),
            relations: BTreeMap::new(),
            resources,
            is_cancelled: Arc::default(),
            max_join_time: None,
            progress_listener: None,
            profiler: None,
        }
    }

    /// Waits for other queries to release memory before it fails with SQLSTATE 53200.
    pub fn reserve_memory(&self, byte_count: usize) -> Result<Reservation> {
        let mut reservation = self.resources.memory.create_reservation();
        self.resize_reservation(&mut reservation, byte_count)?;
        Ok(reservation)
    }

    /// Waits as [`Self::reserve_memory`] does.
    pub fn resize_reservation(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
    ) -> Result<()> {
        match byte_count.checked_sub(reservation.get_byte_count()) {
            Some(growth @ 1..) => reservation.grow_or_wait(growth, &|| self.check_cancellation()),
            _ => reservation.resize(byte_count),
        }
    }

    /// Returns false if a hash table of `byte_count` bytes should be partitioned instead. A table
    /// leaves as much memory again to the operators around it.
    pub(crate) fn try_resize_table(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
    ) -> bool {
        byte_count <= self.resources.limits.table_bytes
            && self.try_resize_reservation(reservation, byte_count, byte_count)
    }

    /// Returns false instead of growing `reservation` until under `spare_bytes` are free.
    pub fn try_resize_reservation(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
        spare_bytes: usize,
    ) -> bool {
        match byte_count.checked_sub(reservation.get_byte_count()) {
            Some(growth @ 1..) => {
                reservation.try_grow(growth, spare_bytes, &|| self.check_cancellation())
            }
            _ => reservation.resize(byte_count).is_ok(),
        }
    }

    pub(crate) fn report_progress(&self, row_count: usize) {
        self.progress_listener.iter().for_each(|listener| listener(row_count));
    }

    /// Also lets shorter computations run first, so call it without holding a lock.
    pub fn check_cancellation(&self) -> Result<()> {
        cutwise_runtime::yield_if_preempted();
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(Error::new(SqlState::CANCELLED, "the query was cancelled"));
        }
        Ok(())
    }
}
