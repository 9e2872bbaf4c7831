//! The outcome of `ALTER CLUSTER`, which commits catalog changes while it runs.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_types::{Error, Result, SqlState};

use crate::Session;

/// How far the current statement got.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ClusterChangeProgress {
    #[default]
    NotProposed,
    InFlight,
    Committed,
}

impl Session {
    /// Commits `change` at once. Any later error of the statement becomes 40003.
    pub(crate) async fn propose_cluster_change(
        &mut self,
        change: CatalogChange,
    ) -> Result<Arc<CatalogSnapshot>> {
        let previous = self.cluster_change;
        self.cluster_change = previous.max(ClusterChangeProgress::InFlight);
        let result = self.node.catalog.propose(change).await;
        self.cluster_change =
            if result.is_ok() { ClusterChangeProgress::Committed } else { previous };
        result
    }

    pub(crate) fn finish_cluster_change<T>(&mut self, result: Result<T>) -> Result<T> {
        let outcome = match std::mem::take(&mut self.cluster_change) {
            ClusterChangeProgress::NotProposed => return result,
            ClusterChangeProgress::InFlight => "has an unknown outcome",
            ClusterChangeProgress::Committed => "changed the catalog, but did not finish",
        };
        result.map_err(|error| {
            Error::new(SqlState::OUTCOME_UNKNOWN, format!("ALTER CLUSTER {outcome}: {error}"))
        })
    }
}
