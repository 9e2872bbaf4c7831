//! The outcome of `ALTER CLUSTER`, which commits catalog changes while it runs.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_types::{Error, Result, SqlState};

use crate::Member;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    #[default]
    NotProposed,
    InFlight,
    Committed,
}

/// One `ALTER CLUSTER` statement. It outlives the future that runs it, which may be cancelled.
#[derive(Default)]
pub struct ClusterChange {
    progress: Progress,
    pub notices: Vec<String>,
    pub warnings: Vec<String>,
}

impl ClusterChange {
    /// Commits `change` at once.
    pub(crate) async fn propose_change(
        &mut self,
        node: &Member,
        change: CatalogChange,
    ) -> Result<Arc<CatalogSnapshot>> {
        let previous = self.progress;
        self.progress = previous.max(Progress::InFlight);
        let result = node.catalog.propose(change).await;
        self.progress = if result.is_ok() { Progress::Committed } else { previous };
        result
    }

    /// Turns `error` into 40003 if the statement may have changed the catalog.
    pub fn classify_error(&self, error: Error) -> Error {
        let outcome = match self.progress {
            Progress::NotProposed => return error,
            Progress::InFlight => "has an unknown outcome",
            Progress::Committed => "changed the catalog, but did not finish",
        };
        Error::new(SqlState::OUTCOME_UNKNOWN, format!("ALTER CLUSTER {outcome}: {error}"))
    }
}
