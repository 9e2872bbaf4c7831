//! Warns of fragments that may lack acknowledged writes since a forced recovery or a rollback.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::{CatalogChange, RecoveryChange};
use cutwise_types::{Error, NodeSet, Result, SqlState};
use tokio::time::sleep;

use crate::catalog_barrier::run_catalog_barrier;
use crate::lost_nodes::find_nodes;
use crate::{Node, Session, StatementResult};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn list_scanned_homes(plan: &Plan) -> NodeSet {
    plan.list_scans().iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes))
}

/// Collects the incomplete homes of the current and each later catalog, until it is dropped.
/// A loss may be both recorded and resolved while one query runs.
pub(crate) async fn track_incomplete_homes(node: &Node, homes: &mut NodeSet) -> Infallible {
    let mut snapshots = node.catalog.watch_snapshot();
    loop {
        *homes = homes.union(&snapshots.borrow_and_update().list_incomplete_homes());
        if snapshots.changed().await.is_err() {
            return pending().await;
        }
    }
}

/// Makes answers warn of each home that has continued on an old disk, once a replica proves that.
pub(crate) async fn record_rolled_back_homes(node: &Node) {
    loop {
        let home = node.store.wait_for_rolled_back_home().await;
        let record_loss = || async {
            let catalog = node.catalog.refresh().await?;
            if catalog.topology.contains(home)
                && !catalog.recovery.possible_losses.contains_key(&home)
            {
                tracing::error!(
                    home = catalog.topology.get_name(home),
                    "a node has continued on an old disk, without writes that this replica has"
                );
                node.catalog.propose(catalog.plan_permanent_loss(home)?).await?;
            }
            Ok::<_, Error>(())
        };
        while record_loss().await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Session {
    /// Warns of those `homes` that are incomplete now or among `tracked_homes`.
    pub(crate) fn add_loss_warning(&mut self, homes: &NodeSet, tracked_homes: &NodeSet) {
        let catalog = self.node.catalog.get_snapshot();
        let homes = catalog.list_incomplete_homes().union(tracked_homes).intersection(homes);
        if homes.is_empty() {
            return;
        }
        let names: Vec<_> = homes.iter().map(|home| catalog.topology.get_name(home)).collect();
        let warning = format!(
            "the rows of {} may lack acknowledged writes since a forced recovery; see `cutwise status`",
            names.join(", ")
        );
        if !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }

    /// `ALTER CLUSTER ACKNOWLEDGE LOSS`: ends the warnings for the comma-separated `names`.
    pub(crate) async fn acknowledge_loss(&mut self, names: &str) -> Result<StatementResult> {
        self.check_no_transaction()?;
        let (catalog, homes) = (self.node.catalog.refresh().await?, find_nodes(&self.node, names)?);
        let losses = &catalog.recovery.possible_losses;
        if let Some(home) = homes.iter().find(|home| !losses.contains_key(home)) {
            let name = catalog.topology.get_name(home);
            let message = format!("no forced recovery has left the rows of node {name} incomplete");
            return Err(Error::new(SqlState::INVALID_PARAMETER, message));
        }
        let changes = homes.iter().map(|home| RecoveryChange::AcknowledgeLoss.apply_to(home));
        let change = CatalogChange::Batch(changes.collect());
        let version = self.propose_cluster_change(change).await?.version;
        run_catalog_barrier(&self.node, version).await;
        Ok(StatementResult::from_tag("ALTER CLUSTER"))
    }
}
