//! Gives the space of retained versions to new rows, when the disk is nearly full.
//!
//! A copy discards only values. It still knows which rows the version has, so a query that needs them is
//! refused or reads another copy, and the copy fetches them again once it has room.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_types::{SnapshotId, TableId};
use tokio::time::{sleep, timeout};

use super::files::write_version_files;
use super::maintenance::share_current_segments;
use super::{Lifetime, RetainedVersion, get_segment, restrict_to_current_parts};
use crate::context::Context;
use crate::fragment::table::count_stored_bytes;
use crate::local::LocalCopy;
use crate::local::log_writer::list_used_segments;

/// A smaller table's rows in the file of a version are not worth their loss.
const MIN_INLINE_BYTES: u64 = 64 << 10;
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);
const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A table of a version that takes space of its own.
struct Victim {
    copy: Arc<LocalCopy>,
    id: SnapshotId,
    lifetime: Lifetime,
    table: TableId,
    byte_count: u64,
    has_own_segments: bool,
}

/// Returns the largest table of the oldest restore point, or else of a transaction's snapshot.
/// The rows in a version's file count only if the disk `is_full`.
fn find_victim(copies: &[Arc<LocalCopy>], is_full: bool) -> Option<Victim> {
    let mut victims = Vec::new();
    for copy in copies {
        let state = copy.read_state();
        if state.retained_versions.is_empty() {
            continue;
        }
        let current_ids: BTreeSet<SegmentId> = state.fragment.list_segment_ids().collect();
        for (&id, version) in &state.retained_versions {
            for (&table_id, table) in &version.fragment.tables {
                let segment_bytes = RetainedVersion::count_own_bytes(table, &current_ids);
                let inline_parts =
                    table.parts.iter().filter(|stored| get_segment(stored).is_none());
                let inline_bytes =
                    inline_parts.map(|stored| count_stored_bytes(&stored.part) as u64);
                let file_bytes = version.file.map_or(0, |file| file.byte_count);
                let inline_bytes = inline_bytes.sum::<u64>().min(file_bytes);
                if segment_bytes > 0 || is_full && inline_bytes >= MIN_INLINE_BYTES {
                    victims.push(Victim {
                        copy: copy.clone(),
                        id,
                        lifetime: version.lifetime,
                        table: table_id,
                        byte_count: segment_bytes + inline_bytes,
                        has_own_segments: segment_bytes > 0,
                    });
                }
            }
        }
    }
    victims.into_iter().min_by_key(|victim| {
        (!victim.has_own_segments, victim.lifetime, std::cmp::Reverse(victim.byte_count))
    })
}

pub(crate) fn has_evictable_rows(copies: &[Arc<LocalCopy>]) -> bool {
    find_victim(copies, true).is_some()
}

/// Frees the space of one table of one version, if any takes some. Returns whether it did.
pub(crate) async fn evict_retained_rows(
    context: &Context,
    copies: &[Arc<LocalCopy>],
    is_full: bool,
) -> bool {
    let Some(Victim { copy, id, table, byte_count, has_own_segments, .. }) =
        find_victim(copies, is_full)
    else {
        return false;
    };
    share_current_segments(&copy).await;
    let file_guard = copy.version_file_lock.lock().await;
    copy.update_state(|state| {
        let Some(version) = state.retained_versions.get_mut(&id) else { return };
        let restricted = match has_own_segments {
            true => restrict_to_current_parts(&version.fragment, &state.fragment, table),
            false => Arc::new(version.fragment.get_table(table).strip_rows()),
        };
        if !restricted.missing.is_empty() {
            let configuration = context.get_configuration();
            tracing::warn!(
                restore_point = configuration.restore_points.get(&id).map(|point| &point.name),
                home = context.format_names([copy.home]),
                table = configuration.schemas.get(&table).map(|schema| &schema.name),
                byte_count,
                "the disk is nearly full, so this copy discards rows of a snapshot"
            );
            version.evicted_bytes += byte_count;
        }
        version.replace_table(table, restricted);
        // There may be no room for a new file first.
        state.retained_versions.values_mut().for_each(RetainedVersion::release_unused_segments);
        state.log.request_checkpoint();
    });
    drop(file_guard);
    let removal = async {
        while !copy.segments.list_unused(&{ list_used_segments(&copy.read_state()) }).is_empty() {
            sleep(REMOVAL_POLL_INTERVAL).await;
        }
        drop(copy.segments.lock_files().await);
    };
    timeout(REMOVAL_TIMEOUT, removal).await.ok();
    write_version_files(context, &copy).await.ok();
    true
}
