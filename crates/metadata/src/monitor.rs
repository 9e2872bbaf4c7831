//! Notices when metadata is missing or stale for this node's rows, and evicts unused indexes.

use std::sync::Arc;
use std::time::Duration;

use cutwise_holders::Sides;
use cutwise_operators::LocalContext;
use cutwise_types::{NodeId, Result, TableId};
use tokio::time::{Instant, MissedTickBehavior};

use crate::catch_up::adopt_newer_publications;
use crate::preparation::StatisticsRequester;
use crate::requests::MetadataRequest;
use crate::{
    Content, Entry, IndexDefinition, Metadata, MetadataId, MetadataKey, RefreshPriority,
    RefreshRequest, Version,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A query asks for a refresh at most this often; otherwise a node asks once per check.
pub(crate) const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A deleted value stays in the range of a column for about this long.
const DELETION_REFRESH_INTERVAL: Duration = Duration::from_secs(45);
const INDEX_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// Queries that were planned before its replacement may still name an index.
const REPLACED_RETENTION: Duration = Duration::from_secs(60);
/// After this long, an index that was refused is tried again.
const REFUSAL_RETENTION: Duration = Duration::from_secs(600);
/// A node compares its versions with one neighbour at every this many checks.
const CATCH_UP_CHECK_COUNT: u64 = 6;
const MAX_INDEX_COUNT: usize = 256;
/// The keys of a smaller replica are read within milliseconds of a failover.
const MIN_SCANNED_REPLICA_ROW_COUNT: u64 = 200_000;

/// Asks the leader for a new or complete version of `metadata_id` without waiting for it.
pub fn suggest_refresh(metadata: &Metadata, metadata_id: MetadataId) {
    let request = match metadata.entries.lock().get_mut(&metadata_id) {
        Some(entry) if entry.last_refresh_time.elapsed() >= MIN_REFRESH_INTERVAL => {
            entry.last_refresh_time = Instant::now();
            MetadataRequest::Refresh(RefreshRequest {
                metadata_key: (*entry.metadata_key).clone(),
                stale: Some(entry.publication.version)
                    .filter(|_| entry.publication.content.get_progress().is_none()),
                priority: RefreshPriority::Background,
            })
        }
        _ => return,
    };
    metadata.node.mesh.notify(metadata.find_leader(), &request);
}

pub async fn monitor_changes(metadata: Arc<Metadata>) {
    // A random phase keeps the nodes that share a machine from checking at the same instant.
    let phase = CHECK_INTERVAL.mul_f64(metadata.node.draw_random() as f64 / u64::MAX as f64);
    let mut interval = tokio::time::interval_at(Instant::now() + phase, CHECK_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut requester = StatisticsRequester::default();
    metadata.persistence.wait_until_restored().await;
    // Concurrent requests would each fetch the same publications.
    let catch_up_lock = Arc::new(tokio::sync::Mutex::new(()));
    for check_index in 0u64.. {
        interval.tick().await;
        let topology = metadata.node.mesh.get_topology();
        let neighbours = topology.get_neighbours(metadata.node.id);
        if (check_index < CATCH_UP_CHECK_COUNT || check_index % CATCH_UP_CHECK_COUNT == 0)
            && let Some(index) =
                (metadata.node.draw_random() as usize).checked_rem(neighbours.len())
            && let Ok(guard) = catch_up_lock.clone().try_lock_owned()
        {
            let (follower, neighbour) = (metadata.clone(), neighbours[index]);
            metadata.node.spawn_task(async move {
                if let Err(error) = adopt_newer_publications(&follower, neighbour).await {
                    tracing::debug!(%error, ?neighbour, "cannot compare metadata versions");
                }
                drop(guard);
            });
        }
        requester.request_missing_statistics(&metadata);
        for (id, entry) in evict_entries(&metadata) {
            // An unreadable fragment has nothing new to publish.
            if entry.last_refresh_time.elapsed() >= CHECK_INTERVAL
                && is_stale(&metadata, id, &entry).await == Ok(true)
            {
                suggest_refresh(&metadata, id);
            }
        }
    }
}

/// Removes the metadata keys of dropped tables, and replaced or unused indexes. Returns the rest.
fn evict_entries(metadata: &Metadata) -> Vec<(MetadataId, Entry)> {
    let catalog = metadata.node.catalog.get_snapshot();
    let is_dropped =
        |table| table < catalog.next_table_id && catalog.get_table_by_id(table).is_none();
    let mut entries = metadata.entries.lock();
    let mut retained: Vec<_> = entries.iter().map(|(id, entry)| (*id, entry.clone())).collect();
    retained.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.last_use_time));
    let built_indexes = entries.values().filter_map(|entry| Some(entry.get_index()?.0));
    let domains = Vec::from_iter(built_indexes.filter(|index| index.is_domain()).cloned());
    let mut index_count = 0;
    retained.retain(|(id, entry)| {
        let is_expired = match entry.publication.content {
            Content::Table(_) => false,
            Content::RefusedIndex(_) => entry.last_refresh_time.elapsed() > REFUSAL_RETENTION,
            Content::Index(_) | Content::PartialIndex(_) => {
                index_count += 1;
                let retention = match entry.get_definition() {
                    Some(index) if domains.iter().any(|domain| domain.replaces_index(index)) => {
                        REPLACED_RETENTION
                    }
                    Some(index) if index.is_domain() => Duration::MAX,
                    _ => INDEX_RETENTION,
                };
                index_count > MAX_INDEX_COUNT || entry.last_use_time.elapsed() > retention
            }
        };
        let is_evicted = is_expired || entry.metadata_key.list_tables().into_iter().any(is_dropped);
        if is_evicted {
            entries.remove(id);
            metadata.epochs.remove_metadata(*id);
            metadata.persistence.schedule_save(*id);
        }
        !is_evicted
    });
    retained
}

async fn is_stale(metadata: &Metadata, id: MetadataId, entry: &Entry) -> Result<bool> {
    let node = &metadata.node;
    let pin = node.store.pin(node.id, &entry.metadata_key.list_tables(), None).await?;
    match (&*entry.metadata_key, &entry.publication.content) {
        (MetadataKey::Table(table), Content::Table(statistics)) => {
            let snapshot = &pin.snapshots[table];
            let may_have_lost_bound = match entry.own_rows {
                Some(rows) => {
                    rows.has_bound
                        && snapshot.select_row_range(0..rows.row_id_limit).count_live_rows()
                            != rows.row_count
                }
                None => statistics.fragment_row_counts.iter().any(|(home, _)| *home == node.id),
            };
            if may_have_lost_bound && entry.last_refresh_time.elapsed() >= DELETION_REFRESH_INTERVAL
            {
                return Ok(true);
            }
            let row_count = snapshot.count_live_rows();
            let described_count =
                entry.own_rows.map_or(row_count.min(statistics.row_count), |rows| rows.row_count);
            let mean_count =
                statistics.row_count / statistics.fragment_row_counts.len().max(1) as u64;
            Ok(row_count.abs_diff(described_count) > described_count.max(mean_count.min(512)) / 2)
        }
        (MetadataKey::Index(definition), Content::Index(_)) => {
            scan_index(metadata, id, definition, entry.publication.version).await
        }
        // The leader may have been lost during the build.
        (_, content) => Ok(content.get_progress().is_some()),
    }
}

/// Reads the keys of new rows, so that no query has to. Returns whether this node's have changed.
async fn scan_index(
    metadata: &Metadata,
    id: MetadataId,
    definition: &IndexDefinition,
    version: Version,
) -> Result<bool> {
    let mut is_changed = false;
    for (rank, epoch) in metadata.epochs.list_ranks(id, version) {
        let context = metadata.open_local_copy(rank, &definition.list_tables());
        let snapshots = definition.list_snapshots(&context, Sides::ALL).into_iter();
        let row_counts =
            Vec::from_iter(snapshots.map(|(side, rows)| (side, rows.count_live_rows())));
        let is_own_rank = rank == metadata.node.id;
        let is_large = row_counts.iter().any(|(_, count)| *count >= MIN_SCANNED_REPLICA_ROW_COUNT);
        if epoch.keys.lock().is_evicted || !(is_own_rank || is_large) {
            continue;
        }
        let keys = epoch.scan_keys(metadata, definition, Sides::ALL, &context, true).await?;
        if epoch.has_unsaved_coverage() {
            metadata.persistence.schedule_save(id);
        }
        is_changed |= is_own_rank
            && keys.is_none_or(|keys| {
                keys.count_pending_keys(Sides::ALL) > 0
                    || row_counts.iter().any(|&(side, count)| keys.needs_pruning(side, count))
            });
    }
    Ok(is_changed)
}

impl Metadata {
    /// Returns a context with those of `tables` that this node has all rows of. They may be stale.
    pub(crate) fn open_local_copy(&self, home: NodeId, tables: &[TableId]) -> LocalContext {
        let mut context = LocalContext::new(home, "", self.node.resources.clone());
        let open_table =
            |&table| Some((table, Arc::new(self.node.store.get_local_snapshot(home, table)?)));
        context.tables = tables.iter().filter_map(open_table).collect();
        context
    }
}
