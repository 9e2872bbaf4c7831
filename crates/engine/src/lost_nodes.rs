//! `ALTER CLUSTER DECLARE LOST`: continues without nodes that stay off, and keeps their rows.
//!
//! A restarted node cannot tell whether its disk was replaced by an older copy. Disks are assumed
//! to lose data one at a time, so the declaration that another disk is the lost one settles that.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RecoveryChange};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog_barrier::run_catalog_barrier;
use crate::{Node, Session, StatementResult, TransactionStatus};

const SEAL_TIMEOUT: Duration = Duration::from_secs(15);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the neighbours of the lost nodes may take to resume, beyond the revocation delay.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);

impl Session {
    /// If `is_forced`, a fragment without a surviving copy reads as empty until its home returns.
    pub(crate) async fn declare_nodes_lost(
        &mut self,
        names: &str,
        is_forced: bool,
    ) -> Result<StatementResult> {
        if self.transaction.status != TransactionStatus::Idle || !self.transaction.writes.is_empty()
        {
            return Err(Error::unsupported("ALTER CLUSTER in a transaction"));
        }
        let node = &self.node.clone();
        let nodes = find_unreachable_nodes(node, names)?;
        node.catalog.declare_voters_lost(&nodes).await?;
        let catalog = node.catalog.refresh().await?;
        let lost_nodes = &nodes.union(&catalog.recovery.lost_nodes);
        let homes = Vec::from_iter(nodes.iter());
        let checks =
            homes.iter().map(|&home| check_survivors(node, &catalog, home, lost_nodes, is_forced));
        let notices = try_join_all(checks.collect::<Vec<_>>()).await?;

        let changes = homes.iter().flat_map(|&home| {
            [RecoveryChange::SetLost(true).apply_to(home), CatalogChange::BeginSeal { home }]
        });
        let catalog = node.catalog.propose(CatalogChange::Batch(changes.collect())).await?;
        let seals = homes.iter().map(|&home| finish_seal(node, &catalog, home, lost_nodes));
        try_join_all(seals.collect::<Vec<_>>()).await?;
        self.notices.extend(notices.into_iter().flatten());
        run_catalog_barrier(node, node.catalog.get_snapshot().version).await;
        self.notices.extend(wait_for_neighbours(node, &catalog, &homes).await);
        Ok(StatementResult::from_tag("ALTER CLUSTER"))
    }
}

/// Resolves comma-separated `names`.
fn find_unreachable_nodes(node: &Node, names: &str) -> Result<NodeSet> {
    let topology = node.mesh.get_topology();
    let find_node = |name| match topology.find_node(name) {
        None => {
            Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist")))
        }
        Some(id) if node.mesh.is_reachable(id) => {
            let message = format!("node {name} is running, so it cannot be declared lost");
            Err(Error::new(SqlState::INVALID_PARAMETER, message))
        }
        Some(id) => Ok(id),
    };
    names.split(',').map(str::trim).map(find_node).collect()
}

/// Returns a notice if acknowledged writes of `home` may be on lost disks only.
async fn check_survivors(
    node: &Node,
    catalog: &CatalogSnapshot,
    home: NodeId,
    lost_nodes: &NodeSet,
    is_forced: bool,
) -> Result<Option<String>> {
    let survivors = node.store.find_surviving_copies(home, lost_nodes).await?;
    let name = catalog.topology.get_name(home);
    if survivors.holder.is_none() {
        let risk = format!("no copy of the rows of node {name} survives");
        if is_forced {
            return Ok(Some(format!("overridden by FORCE: {risk}, so queries leave them out")));
        }
        let message = format!(
            "{risk}; start a node that has one, or continue without them with FORCE (--force)"
        );
        return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message));
    }
    let matches_seal =
        catalog.seals.get(&home).is_some_and(|seal| seal.position == Some(survivors.position));
    Ok((survivors.may_lack_writes && !matches_seal).then(|| {
        format!("node {name} has lost a replica too, so its last writes may have no surviving copy")
    }))
}

/// Ends the log of `home` at its most advanced surviving copy.
async fn finish_seal(
    node: &Node,
    catalog: &CatalogSnapshot,
    home: NodeId,
    lost_nodes: &NodeSet,
) -> Result<()> {
    // The home may have returned and lifted the seal already.
    let Some(seal) = catalog.seals.get(&home) else { return Ok(()) };
    let deadline = Instant::now() + SEAL_TIMEOUT;
    let survivors = loop {
        match node.store.find_surviving_copies(home, lost_nodes).await {
            Ok(survivors) if survivors.seal_version == Some(seal.version) => break survivors,
            _ if Instant::now() < deadline => sleep(SEAL_POLL_INTERVAL).await,
            Err(error) => return Err(error),
            Ok(_) => {
                let name = catalog.topology.get_name(home);
                let message = format!(
                    "the replicas of node {name} did not store its seal within {SEAL_TIMEOUT:?}"
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
        }
    };
    let position = survivors.position;
    let has_candidate =
        catalog.get_candidates(home).iter().any(|&candidate| node.mesh.is_reachable(candidate));
    let change = match survivors.holder {
        Some(_) if has_candidate && seal.position.is_none_or(|sealed| sealed == position) => {
            CatalogChange::FinishSeal { home, version: seal.version, position }
        }
        holder => {
            let holder = holder.unwrap_or(node.get_id());
            RecoveryChange::MoveSeal { seal_version: seal.version, position, holder }.apply_to(home)
        }
    };
    node.catalog.propose(change).await.map(drop)
}

/// Waits until the running neighbours of `homes` are readable, and returns a notice if they are not.
async fn wait_for_neighbours(
    node: &Node,
    catalog: &CatalogSnapshot,
    homes: &[NodeId],
) -> Option<String> {
    let mut neighbours = NodeSet::new();
    for &home in homes {
        neighbours.extend(catalog.topology.get_neighbours(home).iter().copied());
    }
    let neighbours = neighbours.intersection(node.mesh.get_link_state().get_reachable_nodes());
    let duration = node.store.get_revocation_delay() + RESUMPTION_TIMEOUT;
    timeout(duration, node.wait_until_readable(&neighbours)).await.err()?;
    Some("a neighbour of the lost nodes is not readable yet; see `cutwise status`".to_owned())
}
