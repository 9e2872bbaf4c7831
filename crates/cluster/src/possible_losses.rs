//! Records the fragments that may lack acknowledged writes since a forced recovery or a rollback.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, LostCommitChange, RecoveryChange};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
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

/// Records the homes whose copies on this node wait for an outcome that the voters have lost.
pub(crate) async fn record_waiting_homes(node: Member) {
    let mut snapshots = node.catalog.watch_snapshot();
    while snapshots.wait_for(|next| !next.lost_commits.unknown_numbers.is_empty()).await.is_ok() {
        for (home, number) in node.store.list_intents() {
            let catalog = node.catalog.get_snapshot();
            let homes = catalog.lost_commits.waiting_homes.get(&number);
            let change = LostCommitChange::AddWaitingHome { number, home };
            if catalog.lost_commits.unknown_numbers.contains(number)
                && catalog.topology.contains(home)
                && homes.is_none_or(|homes| !homes.contains(home))
                && let Err(error) = node.catalog.propose(change.into()).await
            {
                tracing::debug!(%error, number, "cannot record a write with a lost outcome yet");
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

impl ClusterChange {
    /// `ALTER CLUSTER ACKNOWLEDGE LOSS`: ends the warnings for the comma-separated `names` of nodes and
    /// replicated tables.
    pub async fn acknowledge_loss(&mut self, node: &Member, names: &str) -> Result<()> {
        let catalog = node.catalog.refresh().await?;
        let (mut homes, mut tables) = (NodeSet::new(), BTreeSet::new());
        for name in names.split(',').map(str::trim) {
            match catalog.get_table(name).map(|table| table.id) {
                Some(id) if catalog.lost_commits.incomplete_tables.contains(&id) => {
                    tables.insert(id);
                }
                _ => homes = homes.union(&find_nodes(node, name)?),
            }
        }
        let has_loss = |home: &NodeId| catalog.recovery.possible_losses.contains_key(home);
        let complete_homes = homes.difference(&catalog.list_incomplete_homes());
        if let Some(home) = complete_homes.iter().find(|home| !has_loss(home)) {
            let name = catalog.topology.get_name(home);
            let message = format!("no forced recovery has left the rows of node {name} incomplete");
            return Err(Error::new(SqlState::INVALID_PARAMETER, message));
        }
        let acknowledge = |home| RecoveryChange::AcknowledgeLoss.apply_to(home);
        let mut changes = Vec::from_iter(homes.iter().filter(has_loss).map(acknowledge));
        changes.push(LostCommitChange::Acknowledge { homes, tables }.into());
        let change = CatalogChange::Batch(changes);
        let version = self.propose_change(node, change).await?.version;
        run_catalog_barrier(node, version).await;
        Ok(())
    }
}
