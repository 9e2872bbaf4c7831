//! Confirms the catalog for a scan that selects only nodes which are not homes of its table.
//!
//! Any other scan reads a fragment, and so learns of a redefinition. This one contacts no node,
//! although the name may by now be that of a table with rows on the selected nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_query::format_node_names;
use cutwise_types::{Error, NodeSet, Result, SqlState, TableId};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::Node;
use crate::binding::CATALOG_REFRESH_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Waits until the catalog is not that of an older disk, for a statement that reads no fragment.
    pub(crate) async fn wait_for_current_views(&self, max_time: Duration) -> Result<()> {
        let deadline = Instant::now() + max_time;
        loop {
            match self.confirm_own_tables() {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result.map(drop),
            }
        }
    }

    /// Brings the catalog up to a version that has every table with rows on the nodes of `scans`.
    /// It comes from the voters, or else from those nodes. Fails with 57P03.
    pub(crate) async fn confirm_empty_scans(
        &self,
        scans: &BTreeMap<TableId, NodeSet>,
    ) -> Result<()> {
        let mut nodes = NodeSet::from_iter(scans.values().flat_map(NodeSet::iter));
        if self.confirm_own_tables().is_ok() {
            nodes.remove(self.get_id());
        }
        if nodes.is_empty()
            || matches!(timeout(CATALOG_REFRESH_TIMEOUT, self.catalog.refresh()).await, Ok(Ok(_)))
        {
            return Ok(());
        }
        let requests = nodes
            .iter()
            .map(|node| async move { (!self.fetch_table_list(node).await).then_some(node) });
        let silent_nodes = NodeSet::from_iter(join_all(requests).await.into_iter().flatten());
        let catalog = self.catalog.get_snapshot();
        for (&table, nodes) in scans {
            let nodes = nodes.intersection(&silent_nodes);
            if let Some(table) = catalog.get_table_by_id(table).filter(|_| !nodes.is_empty()) {
                let message = format!(
                    "cannot confirm that \"{}\" has no fragment on {}, because neither those nodes \
                     nor the catalog's voters supplied a current catalog",
                    table.name,
                    format_node_names(&catalog.topology, &nodes)
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
        }
        Ok(())
    }
}
