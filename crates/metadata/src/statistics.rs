//! The planner's view of the metadata.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{HolderStatistics, KeySource, Statistics, TableStatistics};
use cutwise_types::TableId;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Entry, IndexDefinition, Metadata, MetadataId, MetadataKey};

/// A node keeps an unused slice for this long.
pub const SLICE_RETENTION: Duration = Duration::from_secs(24 * 3600);
const SLICE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The share of their keys that lookup slices cover, by the queries that this node took part in.
pub struct FilledSlices(Mutex<LruCache<u64, (f32, Instant)>>);

impl Default for FilledSlices {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SLICE_CAPACITY)))
    }
}

impl FilledSlices {
    /// Records that a query has requested `requested_share` of the keys, taken to be random ones.
    pub fn record_fill(&self, name: u64, requested_share: f32) {
        let share = self.get_share(name);
        self.0.lock().put(name, (share + (1.0 - share) * requested_share, Instant::now()));
    }

    fn get_share(&self, name: u64) -> f32 {
        let shares = self.0.lock();
        let entry = shares.peek(&name).filter(|(_, time)| time.elapsed() < SLICE_RETENTION);
        entry.map_or(0.0, |(share, _)| *share)
    }
}

/// What a plan is charged for missing holder indexes and unfilled lookup slices.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SetupPolicy {
    /// This many queries share the cost.
    Shared { query_count: u32 },
    /// A missing or stale index is priced like one that is refused.
    NoBuilds { stale: Option<MetadataId> },
}

pub struct StatisticsView {
    pub metadata: Arc<Metadata>,
    pub setup_policy: SetupPolicy,
}

impl Statistics for StatisticsView {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        let replicated = self.metadata.node.replicated.get_statistics(table);
        replicated.or_else(|| self.metadata.get_table(table))
    }

    fn get_setup_share(&self) -> f64 {
        match self.setup_policy {
            SetupPolicy::Shared { query_count } => 1.0 / f64::from(query_count),
            SetupPolicy::NoBuilds { .. } => 1.0,
        }
    }

    fn get_key_bytes(&self, source: &KeySource) -> Option<f64> {
        let entry = self.metadata.find_index(&IndexDefinition::for_pair(source, source))?;
        let (_, summary) = entry.get_index()?;
        (summary.entry_count > 0).then(|| summary.encoded_bytes as f64 / summary.entry_count as f64)
    }

    fn get_filled_share(&self, name: u64) -> f64 {
        self.metadata.filled_slices.get_share(name).into()
    }

    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics> {
        let required = IndexDefinition::for_pair(source, target);
        let entry = self.metadata.find_index(&required).filter(|entry| match self.setup_policy {
            SetupPolicy::NoBuilds { stale: Some(stale) } => {
                entry.metadata_key.compute_id() != stale
            }
            _ => true,
        });
        if let Some((definition, summary)) = entry.as_ref().and_then(Entry::get_index) {
            let sides = (definition.find_side(source)?, definition.find_side(target)?);
            return Some(summary.get_statistics(sides.0, sides.1));
        }
        let is_refused = self.metadata.find_refusal(&MetadataKey::Index(required)).is_some();
        (is_refused || matches!(self.setup_policy, SetupPolicy::NoBuilds { .. })).then_some(
            HolderStatistics {
                key_count: 1,
                transfer_count: u64::MAX / 4,
                pair_count: u64::MAX / 4,
                ..HolderStatistics::default()
            },
        )
    }
}
