//! Records the fragments that may lack acknowledged writes since a forced recovery or a rollback.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, RecoveryChange};
use cutwise_types::{Error, Result, SqlState};
use tokio::time::sleep;

use crate::catalog_barrier::run_catalog_barrier;
use crate::lost_nodes::find_nodes;
use crate::{ClusterChange, Member};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Makes answers warn of each home that has continued on an old disk, once a replica proves that.
pub(crate) async fn record_rolled_back_homes(node: &Member) {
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

impl ClusterChange {
    /// `ALTER CLUSTER ACKNOWLEDGE LOSS`: ends the warnings for the comma-separated `names`.
    pub async fn acknowledge_loss(&mut self, node: &Member, names: &str) -> Result<()> {
        let (catalog, homes) = (node.catalog.refresh().await?, find_nodes(node, names)?);
        let losses = &catalog.recovery.possible_losses;
        if let Some(home) = homes.iter().find(|home| !losses.contains_key(home)) {
            let name = catalog.topology.get_name(home);
            let message = format!("no forced recovery has left the rows of node {name} incomplete");
            return Err(Error::new(SqlState::INVALID_PARAMETER, message));
        }
        let changes = homes.iter().map(|home| RecoveryChange::AcknowledgeLoss.apply_to(home));
        let change = CatalogChange::Batch(changes.collect());
        let version = self.propose_change(node, change).await?.version;
        run_catalog_barrier(node, version).await;
        Ok(())
    }
}
