//! Finds the keys of a rank's snapshot, relative to an epoch.

use std::sync::Arc;

use cutwise_holders::{RankKeys, Sides};
use cutwise_job::Rank;
use cutwise_runtime::run_compute;
use cutwise_types::Result;

use crate::epoch::{Epoch, LoadedKeys};
use crate::epoch_copy::fetch_copy;
use crate::{IndexDefinition, Metadata, Version};

/// Returns the rank's part of the epoch `version`, with `sides` scanned up to its snapshot, or `None`
/// if none of its hosts has that epoch.
pub(crate) async fn scan_rank_keys(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    sides: Sides,
    version: Version,
) -> Result<Option<(Arc<Epoch>, Arc<LoadedKeys>)>> {
    metadata.persistence.wait_until_restored().await;
    let metadata_id = definition.compute_id();
    let scan_keys = || async move {
        let Some(epoch) = metadata.epochs.find_epoch(metadata_id, rank.id(), version) else {
            return Ok(None);
        };
        let keeps_scan = rank.is_snapshot_committed && !rank.is_snapshot_retained;
        let keys = epoch.scan_keys(metadata, definition, sides, &rank.local, keeps_scan).await?;
        Ok(keys.map(|keys| (epoch, keys)))
    };
    if let Some(keys) = scan_keys().await? {
        return Ok(Some(keys));
    }
    fetch_copy(metadata, rank, metadata_id, version).await?;
    scan_keys().await
}

/// Returns the keys of a rank that lacks the epoch: all of them are pending. They may be incomplete
/// if there are more than `max_count`.
pub(crate) async fn reset_rank_keys(
    metadata: &Metadata,
    rank: &Rank,
    definition: &IndexDefinition,
    sides: Sides,
    max_count: usize,
) -> Result<RankKeys> {
    tracing::debug!(rank = ?rank.id(), host = ?rank.node.id, "all keys are pending");
    let (definition, context) = (definition.clone(), rank.local.clone());
    let read_keys = move || definition.read_sides(&context, sides, max_count);
    let pending = run_compute(read_keys).await?.charge_memory(&metadata.epochs.memory)?;
    Ok(RankKeys { pending, is_reset: true, ..RankKeys::default() })
}

/// Whether the rank has pinned a fragment of one of `sides`.
pub(crate) fn holds_fragment(rank: &Rank, definition: &IndexDefinition, sides: Sides) -> bool {
    let is_home = |table| {
        let pinned_nodes =
            rank.catalog.get_table_by_id(table).and_then(|schema| schema.pinned_nodes.as_ref());
        pinned_nodes.is_none_or(|nodes| nodes.contains(rank.id()))
    };
    rank.is_pinned() && definition.iterate_sources(sides).any(|(_, source)| is_home(source.table))
}
