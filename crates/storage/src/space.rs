//! Keeps the space that it takes to free a full disk.
//!
//! A deletion frees its segments only after a log entry, a checkpoint and possibly the rewrite of a
//! segment. So the node holds a reserve. When the disk fills, only those writes use the reserve, and
//! the node stores no new rows until it has the whole reserve again.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::{align_interval, run_blocking};
use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::Store;
use crate::context::Context;
use crate::fragment::Fragment;
use crate::fragment::image::{count_bitmap_bytes, estimate_image_bytes};
use crate::local::LocalCopy;
use crate::local::log_writer::list_used_segments;
use crate::local::snapshots::eviction::{evict_retained_rows, has_evictable_rows};
use crate::replica::solicit_probe;

/// Covers the catalog's files and the entries that were admitted before the disk filled.
const BASE_RESERVE_BYTES: u64 = 256 << 10;
/// The disk is full below this free space, until it has twice as much beside the reserve.
const MIN_AVAILABLE_BYTES: u64 = 32 << 10;
/// Retained versions leave an eighth of the size of the current segments free, within these bounds.
const HEADROOM_BYTES: RangeInclusive<u64> = 128 << 10..=256 << 20;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const FULL_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// While the disk is full, the bytes that a new segment may take beside a checkpoint.
    remainder: watch::Sender<Option<u64>>,
    /// The same, whether or not the disk is full. It includes the reserve.
    spare_bytes: AtomicU64,
    /// The free bytes beyond twice the headroom, into which a retained version may grow.
    retention_bytes: AtomicU64,
    /// Whether a retained version takes space. Is set at each measurement.
    has_evictable_rows: watch::Sender<bool>,
    failed_write: Notify,
}

#[derive(Clone, Copy, Default)]
struct Reserve {
    /// The part for the rewrite of a segment. Once taken, it shrinks only with the segments.
    rewrite_bytes: u64,
    is_full: bool,
}

#[derive(Clone, Copy)]
struct ReserveSizes {
    checkpoint_bytes: u64,
    /// The ids that the deletion of all rows would log beside the checkpoint.
    deletion_bytes: u64,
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

    /// Whether a segment that replaces a larger one may take `byte_count` bytes of the reserve.
    pub fn admits_rewrite(&self, byte_count: usize) -> bool {
        (byte_count as u64).saturating_sub(MIN_AVAILABLE_BYTES)
            <= self.spare_bytes.load(Ordering::Relaxed)
    }

    /// Whether a retained version may fetch rows, of which it has discarded `evicted_bytes`.
    pub fn admits_retained_bytes(&self, evicted_bytes: u64) -> bool {
        evicted_bytes < self.retention_bytes.load(Ordering::Relaxed)
    }

    /// Marks the disk as full after a write has failed for lack of space.
    pub fn report_failed_write(&self) {
        self.failed_write.notify_one();
    }
}

/// Returns by how many bytes the log of `copy` can grow, with the reserve, and still be replaced.
pub(crate) async fn measure_log_space(context: &Context, copy: &LocalCopy) -> u64 {
    let (disk, fragment) = (context.disk.clone(), copy.read_state().fragment.clone());
    run_blocking(move || {
        let _guard = disk.lock_reserve();
        measure_free_bytes(&*disk).saturating_sub(estimate_image_bytes(&fragment) as u64)
    })
    .await
}

/// Returns whether a file of `byte_count` bytes fits beside the reserve. If necessary, retained versions
/// give up their space first.
pub(crate) async fn make_room(context: &Context, byte_count: usize) -> bool {
    loop {
        let disk = context.disk.clone();
        let available_bytes = run_blocking(move || disk.get_available_bytes()).await;
        if !available_bytes.is_ok_and(|count| count < byte_count as u64) {
            return true;
        }
        let mut measurements = context.space.has_evictable_rows.subscribe();
        if !*measurements.borrow_and_update() {
            return false;
        }
        context.space.report_failed_write();
        measurements.changed().await.ok();
    }
}

/// Includes the reserve. Without a measurement, only a failed write or allocation shows a full disk.
fn measure_free_bytes(disk: &dyn Disk) -> u64 {
    disk.get_available_bytes().unwrap_or(u64::MAX).saturating_add(disk.get_reserved_bytes())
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
        let fragments =
            Vec::from_iter(copies.iter().map(|copy| copy.read_state().fragment.clone()));
        let disk = context.disk.clone();
        let (spare_bytes, available_bytes, headroom_bytes);
        (reserve, spare_bytes, available_bytes, headroom_bytes) = run_blocking(move || {
            let sizes = ReserveSizes::from_fragments(&fragments);
            let spare_bytes = reserve.adjust_size(&*disk, sizes, has_write_failed);
            let available_bytes = disk.get_available_bytes().unwrap_or(u64::MAX);
            (reserve, spare_bytes, available_bytes, compute_headroom(&fragments))
        })
        .await;
        let retention_bytes = available_bytes.saturating_sub(2 * headroom_bytes);
        context.space.retention_bytes.store(retention_bytes, Ordering::Relaxed);
        // No write is refused while a retained version has space to give up.
        if (reserve.is_full || available_bytes < headroom_bytes)
            && evict_retained_rows(context, &copies, reserve.is_full).await
        {
            (reserve.is_full, has_write_failed) = (context.space.is_full(), false);
            continue;
        }
        context.space.has_evictable_rows.send_replace(has_evictable_rows(&copies));
        context.space.spare_bytes.store(spare_bytes, Ordering::Relaxed);
        let remainder = reserve.is_full.then_some(spare_bytes);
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
        let interval = if reserve.is_full { FULL_POLL_INTERVAL } else { POLL_INTERVAL };
        has_write_failed =
            timeout(align_interval(interval), context.space.failed_write.notified()).await.is_ok();
    }
}

fn compute_headroom(fragments: &[Fragment]) -> u64 {
    let tables = fragments.iter().flat_map(|fragment| fragment.tables.values());
    let sizes = tables.flat_map(|table| table.list_segments()).map(|segment| segment.count_bytes());
    (sizes.sum::<usize>() as u64 / 8).clamp(*HEADROOM_BYTES.start(), *HEADROOM_BYTES.end())
}

/// A checkpoint removes the segments whose rows were all deleted.
fn request_segment_removal(copy: &LocalCopy) {
    let used_ids = list_used_segments(&copy.read_state());
    if !copy.segments.list_unused(&used_ids).is_empty() {
        copy.update_state(|state| state.log.request_checkpoint());
    }
}

impl ReserveSizes {
    fn from_fragments(fragments: &[Fragment]) -> Self {
        let tables = || fragments.iter().flat_map(|fragment| fragment.tables.values());
        let segment_sizes =
            tables().flat_map(|table| table.list_segments()).map(|segment| segment.count_bytes());
        // Rounding keeps the reserve from being resized at every poll.
        let round_up = |byte_count: Option<usize>| {
            (byte_count.unwrap_or(0) as u64).next_multiple_of(MIN_AVAILABLE_BYTES)
        };
        Self {
            checkpoint_bytes: round_up(fragments.iter().map(estimate_image_bytes).max()),
            deletion_bytes: tables().map(|table| count_bitmap_bytes(table)).max().unwrap_or(0)
                as u64
                / MIN_AVAILABLE_BYTES
                * MIN_AVAILABLE_BYTES,
            rewrite_bytes: round_up(segment_sizes.max().map(|byte_count| byte_count / 2)),
        }
    }
}

impl Reserve {
    /// Returns the room for a new segment beside a checkpoint. Blocking.
    fn adjust_size(&mut self, disk: &dyn Disk, sizes: ReserveSizes, has_write_failed: bool) -> u64 {
        let _guard = disk.lock_reserve();
        let free_bytes = measure_free_bytes(disk);
        let margin = MIN_AVAILABLE_BYTES * if self.is_full { 2 } else { 1 };
        let min_bytes = BASE_RESERVE_BYTES + sizes.checkpoint_bytes + sizes.deletion_bytes;
        let spare_bytes = free_bytes.saturating_sub(min_bytes + margin);
        self.rewrite_bytes = self.rewrite_bytes.max(spare_bytes / 4 * 3).min(sizes.rewrite_bytes);
        let byte_count = min_bytes + self.rewrite_bytes;
        let lacks_space = |byte_count: u64| {
            byte_count != disk.get_reserved_bytes()
                && disk
                    .set_reserve(byte_count)
                    .is_err_and(|error| error.state == SqlState::DISK_FULL)
        };
        let lacks_margin = has_write_failed
            || free_bytes < byte_count + margin
            // A quota does not show in the free space.
            || self.is_full && lacks_space(byte_count + margin);
        self.is_full = lacks_space(byte_count.min(free_bytes)) || lacks_margin;
        free_bytes.saturating_sub(sizes.checkpoint_bytes + 2 * MIN_AVAILABLE_BYTES)
    }
}
