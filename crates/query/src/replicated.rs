//! Separates the replicated tables of a query from those that have fragments to pin.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::Scan;
use cutwise_job::JobNode;
use cutwise_replicated::ReplicatedRead;

use crate::{Mode, QueryRequest};

impl QueryRequest {
    pub(crate) fn list_fragment_scans(&self) -> Vec<&Scan> {
        let mut scans = self.plan.list_scans();
        scans.retain(|scan| !self.catalog.is_replicated(scan.table));
        scans
    }

    /// Returns `None` if the plan scans no replicated table.
    pub(crate) fn create_replicated_read(
        &self,
        node: &JobNode,
        mode: Mode,
    ) -> Option<Arc<ReplicatedRead>> {
        let tables = self.plan.list_scans().into_iter().map(|scan| scan.table);
        let tables = BTreeSet::from_iter(tables.filter(|&id| self.catalog.is_replicated(id)));
        tables.first()?;
        // No client sees the rows of a setup.
        let fixed_versions = match mode {
            Mode::Setup { .. } => Some(self.catalog.replicated.list_versions(tables.clone())),
            _ => self.replicated_versions.clone(),
        };
        let (store, timeout) = (node.replicated.clone(), self.options.unavailable_timeout);
        Some(Arc::new(ReplicatedRead::new(store, Vec::from_iter(tables), fixed_versions, timeout)))
    }
}
