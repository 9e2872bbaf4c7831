//! The planner's view of the metadata.

use std::sync::Arc;

use cutwise_algebra::{HolderStatistics, KeySource, Statistics, TableStatistics};
use cutwise_types::TableId;

use crate::{Content, IndexDefinition, Metadata, Subject};

/// Which holder indexes a plan may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IndexPolicy {
    Any,
    /// A missing index is priced like one that is too large.
    Built,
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
        let definition = IndexDefinition::for_pair(source, target);
        let sides = (definition.find_side(source)?, definition.find_side(target)?);
        let publication = self.metadata.get_publication(&Subject::Index(definition));
        match publication.map(|publication| publication.content) {
            Some(Content::Index(summary)) => Some(summary.get_statistics(sides.0, sides.1)),
            None if self.index_policy == IndexPolicy::Any => None,
            _ => Some(HolderStatistics {
                key_count: 1,
                transfer_count: u64::MAX / 4,
                pair_count: u64::MAX / 4,
                ..HolderStatistics::default()
            }),
        }
    }
}
