//! Keeps the space that it takes to free a full disk.
//!
//! A deletion frees its segments only after a log entry, a checkpoint and possibly the rewrite of a
//! segment. So the node holds a reserve. When the disk fills, it releases the reserve and stores no
//! new rows until it can take the reserve again.

use std::sync::Arc;
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::run_blocking;
use cutwise_segment::PartRows;
use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::Store;
use crate::context::Context;
use crate::fragment::table::count_stored_bytes;
use crate::local::LocalCopy;
use crate::local::log_writer::list_used_segments;
use crate::replica::solicit_probe;

/// Covers the catalog's files and the entries that were admitted before the disk filled.
const BASE_RESERVE_BYTES: u64 = 256 << 10;
/// The disk is full below this free space, until it has twice as much beside the reserve.
const MIN_AVAILABLE_BYTES: u64 = 32 << 10;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const FULL_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// While the disk is full, the bytes that a new segment may take beside a checkpoint.
    remainder: watch::Sender<Option<u64>>,
    failed_write: Notify,
}

#[derive(Clone, Copy, Default)]
struct Reserve {
    byte_count: u64,
    /// The part for the rewrite of a segment. Once taken, it shrinks only with the segments.
    rewrite_bytes: u64,
    is_released: bool,
}

#[derive(Clone, Copy)]
struct ReserveSizes {
    checkpoint_bytes: u64,
    /// Half of the largest segment. The reserve does without this part if there is no room for it.
    rewrite_bytes: u64,
}

impl DiskSpace {
    /// Returns the room for a new segment if the disk is full.
    pub fn get_remainder(&self) -> Option<u64> {
        *self.remainder.borrow()
    }

    pub fn is_full(&self) -> bool {
        self.get_remainder().is_some()
    }

    /// Releases the reserve after a write has failed for lack of space.
    pub async fn release_reserve(&self) {
        self.failed_write.notify_one();
        let _ = timeout(POLL_INTERVAL, self.remainder.subscribe().wait_for(Option::is_some)).await;
    }
}

pub(crate) fn create_full_disk_error(
    context: &Context,
    nodes: impl IntoIterator<Item = NodeId>,
) -> Error {
    let message = format!(
        "the disk of node {} is full; free it with DELETE, TRUNCATE or DROP TABLE",
        context.format_names(nodes)
    );
    Error::new(SqlState::DISK_FULL, message)
}

/// Fails unless this node may store new rows.
pub(crate) fn check_own_space(context: &Context) -> Result<()> {
    match context.space.is_full() {
        true => Err(create_full_disk_error(context, [context.node])),
        false => Ok(()),
    }
}

pub(crate) async fn manage_space(store: Store) {
    let (context, mut reserve, mut has_write_failed) =
        (store.get_context(), Reserve::default(), false);
    loop {
        let copies = store.list_local_copies();
        copies.iter().for_each(|copy| request_segment_removal(copy));
        let (disk, sizes) = (context.disk.clone(), ReserveSizes::from_copies(&copies));
        let remainder;
        (reserve, remainder) = run_blocking(move || {
            let remainder = reserve.adjust_size(&*disk, sizes, has_write_failed);
            (reserve, remainder)
        })
        .await;
        let previous = context.space.remainder.send_replace(remainder);
        if previous != remainder {
            copies.iter().for_each(|copy| copy.notify_waiters());
        }
        match (previous, remainder) {
            (None, Some(_)) => {
                tracing::error!("{}", create_full_disk_error(context, [context.node]));
                let replicas = copies.iter().filter(|copy| copy.home != context.node);
                replicas.for_each(|copy| solicit_probe(context, copy.home));
            }
            (Some(_), None) => tracing::info!("the disk has free space again"),
            _ => {}
        }
        let interval = if reserve.is_released { FULL_POLL_INTERVAL } else { POLL_INTERVAL };
        has_write_failed = timeout(interval, context.space.failed_write.notified()).await.is_ok();
    }
}

/// A checkpoint removes the segments whose rows were all deleted.
fn request_segment_removal(copy: &LocalCopy) {
    let used_ids = list_used_segments(&copy.read_state());
    if copy.segments.has_unused(&used_ids) {
        copy.update_state(|state| state.log.request_checkpoint());
    }
}

impl ReserveSizes {
    fn from_copies(copies: &[Arc<LocalCopy>]) -> Self {
        let (mut max_checkpoint_bytes, mut max_segment_bytes) = (0, 0);
        for copy in copies {
            let (fragment, mut checkpoint_bytes) = (copy.read_state().fragment.clone(), 0);
            for stored in fragment.tables.values().flat_map(|table| &table.parts) {
                let byte_count = count_stored_bytes(&stored.part);
                match stored.part.rows {
                    PartRows::Memory(_) => checkpoint_bytes += byte_count,
                    PartRows::Segment(_) => max_segment_bytes = byte_count.max(max_segment_bytes),
                }
                checkpoint_bytes +=
                    stored.part.deleted.as_ref().map_or(0, |rows| rows.serialized_size());
            }
            max_checkpoint_bytes = checkpoint_bytes.max(max_checkpoint_bytes);
        }
        // Rounding keeps the reserve from being resized at every poll.
        let round_up =
            |byte_count: usize| (byte_count as u64).next_multiple_of(MIN_AVAILABLE_BYTES);
        Self {
            checkpoint_bytes: round_up(max_checkpoint_bytes),
            rewrite_bytes: round_up(max_segment_bytes / 2),
        }
    }
}

impl Reserve {
    /// Returns the room for a new segment if the disk is full. Blocking.
    fn adjust_size(
        &mut self,
        disk: &dyn Disk,
        sizes: ReserveSizes,
        has_write_failed: bool,
    ) -> Option<u64> {
        // Without a measurement, only a failed write or allocation shows that the disk is full.
        let available_bytes = disk.get_available_bytes().unwrap_or(u64::MAX);
        let held_bytes = if self.is_released { 0 } else { self.byte_count };
        let free_bytes = available_bytes.saturating_add(held_bytes);
        let margin = MIN_AVAILABLE_BYTES * if self.is_released { 2 } else { 1 };
        let min_bytes = BASE_RESERVE_BYTES + sizes.checkpoint_bytes;
        let spare_bytes = free_bytes.saturating_sub(min_bytes + margin);
        self.rewrite_bytes = self.rewrite_bytes.max(spare_bytes / 4 * 3).min(sizes.rewrite_bytes);
        let byte_count = min_bytes + self.rewrite_bytes;
        let is_full =
            |result: Result<()>| result.is_err_and(|error| error.state == SqlState::DISK_FULL);
        self.is_released = has_write_failed
            || free_bytes < byte_count + margin
            // A quota does not show in the free space.
            || self.is_released && is_full(disk.set_reserve(byte_count + margin))
            || byte_count != held_bytes && is_full(disk.set_reserve(byte_count));
        if !self.is_released {
            self.byte_count = byte_count;
        } else if let Err(error) = disk.set_reserve(0) {
            tracing::debug!(%error, "cannot release the disk reserve");
        }
        self.is_released.then_some(free_bytes.saturating_sub(sizes.checkpoint_bytes + margin))
    }
}
