//! The planner's view of the metadata.

use std::sync::Arc;

use cutwise_algebra::{HolderStatistics, KeySource, Statistics, TableStatistics};
use cutwise_types::TableId;

use crate::{Entry, IndexDefinition, Metadata, Subject, SubjectId};

/// Which holder indexes a plan may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IndexPolicy {
    Any,
    /// A missing or stale index is priced like one that is too large.
    Built {
        stale: Option<SubjectId>,
    },
}

pub struct StatisticsView {
    pub metadata: Arc<Metadata>,
    pub index_policy: IndexPolicy,
}

impl Statistics for StatisticsView {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        self.metadata.get_table(table)
    }

    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics> {
        let required = IndexDefinition::for_pair(source, target);
        let entry = self.metadata.find_index(&required).filter(|entry| match self.index_policy {
            IndexPolicy::Built { stale: Some(stale) } => entry.subject.compute_id() != stale,
            _ => true,
        });
        if let Some((definition, summary)) = entry.as_ref().and_then(Entry::get_index) {
            let sides = (definition.find_side(source)?, definition.find_side(target)?);
            return Some(summary.get_statistics(sides.0, sides.1));
        }
        let is_oversize = self.metadata.get_publication(&Subject::Index(required)).is_some();
        (is_oversize || matches!(self.index_policy, IndexPolicy::Built { .. })).then_some(
            HolderStatistics {
                key_count: 1,
                transfer_count: u64::MAX / 4,
                pair_count: u64::MAX / 4,
                ..HolderStatistics::default()
            },
        )
    }
}
