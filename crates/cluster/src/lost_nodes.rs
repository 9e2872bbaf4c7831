//! `ALTER CLUSTER DECLARE LOST`: continues without nodes that stay off, and keeps their rows.
//!
//! A restarted node cannot tell whether its disk was replaced by an older copy. Disks are assumed
//! to lose data one at a time, so the declaration that another disk is the lost one settles that.
//! If a fragment has lost a second disk, the declaration needs `FORCE`, and the catalog records it.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RecoveryChange};
use cutwise_storage::{LossRisk, SurvivingCopies};
use cutwise_types::{Error, NodeId, NodeSet, Position, Result, SqlState, TableSchema};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog_barrier::run_catalog_barrier;
use crate::membership::{check_not_running, plan_lost_joining_nodes};
use crate::{ClusterChange, Member};

const SEAL_TIMEOUT: Duration = Duration::from_secs(15);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the neighbours of the lost nodes may take to resume, beyond the revocation delay.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A fragment that may lack acknowledged writes without the lost nodes.
struct EndangeredFragment {
    home: NodeId,
    risk: LossRisk,
}

impl ClusterChange {
    /// Fails unless `is_forced` if an acknowledged write may be missing afterwards.
    pub async fn declare_nodes_lost(
        &mut self,
        node: &Member,
        names: &str,
        is_forced: bool,
    ) -> Result<()> {
        let nodes = find_nodes(node, names)?;
        check_not_running(node, &nodes).await?;
        node.catalog.declare_voters_lost(&nodes, is_forced).await?;
        let catalog = node.catalog.refresh().await?;
        let reachable_nodes = node.mesh.get_link_state().get_reachable_nodes().clone();
        let lost_nodes = &nodes.union(&catalog.recovery.lost_nodes.difference(&reachable_nodes));
        // The named nodes may store the last copies of a node that was declared lost earlier.
        let needs_check = |&home: &NodeId| may_hold_replica(&catalog, &nodes, home);
        let nodes = nodes.union(&lost_nodes.iter().filter(needs_check).collect());
        let fragments = list_endangered_fragments(node, &catalog, &nodes, lost_nodes).await?;
        let mut changes = self.accept_risks(&catalog, fragments, is_forced)?;
        changes.splice(..0, plan_lost_joining_nodes(node, &catalog, &nodes).await?);
        let homes = Vec::from_iter(nodes.difference(&catalog.unstarted_nodes).iter());
        changes.extend(homes.iter().flat_map(|&home| {
            [RecoveryChange::SetLost(true).apply_to(home), CatalogChange::BeginSeal { home }]
        }));
        let catalog = self.propose_change(node, CatalogChange::Batch(changes)).await?;

        let surveys = homes.iter().map(|&home| wait_for_seal(node, &catalog, home, lost_nodes));
        let (mut changes, mut fragments) = (Vec::new(), Vec::new());
        for (&home, survivors) in homes.iter().zip(try_join_all(surveys.collect::<Vec<_>>()).await?)
        {
            let Some(survivors) = survivors else { continue };
            changes.push(plan_final_seal(node, &catalog, home, &survivors));
            // A disk may have been lost since the first survey.
            fragments.extend(survivors.risk.map(|risk| EndangeredFragment { home, risk }));
        }
        changes.extend(self.accept_risks(&catalog, fragments, is_forced)?);
        let version = self.propose_change(node, CatalogChange::Batch(changes)).await?.version;
        run_catalog_barrier(node, version).await;
        self.notices.extend(wait_for_neighbours(node, &catalog, &homes).await);
        Ok(())
    }

    /// Returns the changes that record the risks of `fragments` which `catalog` does not have yet.
    fn accept_risks(
        &mut self,
        catalog: &CatalogSnapshot,
        mut fragments: Vec<EndangeredFragment>,
        is_forced: bool,
    ) -> Result<Vec<CatalogChange>> {
        fragments.retain(|fragment| !fragment.is_recorded(catalog));
        let risks: Vec<_> =
            fragments.iter().map(|fragment| fragment.describe_risk(catalog)).collect();
        if !is_forced && !risks.is_empty() {
            let message = format!(
                "{}; start or reconnect the nodes that have those writes, with their latest data \
                 directories. They may only be cut off and still take writes, so only if they are \
                 switched off, continue without them with FORCE (--force)",
                risks.join("; ")
            );
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message));
        }
        for risk in risks {
            tracing::warn!("overridden by FORCE: {risk}");
            self.warnings.push(format!("overridden by FORCE: {risk}"));
        }
        Ok(fragments.into_iter().map(EndangeredFragment::into_change).collect())
    }
}

impl EndangeredFragment {
    /// Whether an earlier forced declaration has accepted the same risk.
    fn is_recorded(&self, catalog: &CatalogSnapshot) -> bool {
        let Self { home, risk } = self;
        let sealed_position = catalog.seals.get(home).and_then(|seal| seal.position);
        catalog.recovery.possible_losses.get(home).is_some_and(|loss| {
            loss.is_open_at(risk.position.max(risk.watermark))
                && risk.candidates.is_subset(&loss.candidates)
                && sealed_position <= Some(risk.position)
        })
    }

    fn describe_risk(&self, catalog: &CatalogSnapshot) -> String {
        let LossRisk { candidates, position, watermark, lacks_rows } = &self.risk;
        let name = catalog.topology.get_name(self.home);
        if *lacks_rows && candidates.is_empty() {
            return format!(
                "no running node has all rows of node {name}, so some of its tables stay refused \
                 until a node that has the rest has supplied them"
            );
        }
        let nodes = [self.home].into_iter().chain(candidates.iter());
        let holders: Vec<_> = nodes.map(|node| catalog.topology.get_name(node)).collect();
        let extent = match watermark.sequence.saturating_sub(position.sequence) {
            _ if *position == Position::default() => {
                format!("no copy of the rows of node {name} survives")
            }
            0 => format!("node {name} may lose acknowledged writes"),
            count => format!("node {name} would lose at least {count} log entries"),
        };
        let refusal = if *lacks_rows { ", and some of its tables stay refused" } else { "" };
        format!("{extent} without the disks of {}{refusal}", holders.join(", "))
    }

    fn into_change(self) -> CatalogChange {
        let LossRisk { candidates, position, watermark, .. } = self.risk;
        RecoveryChange::RecordPossibleLoss { candidates, position, watermark }.apply_to(self.home)
    }
}

/// Resolves comma-separated `names`.
pub(crate) fn find_nodes(node: &Member, names: &str) -> Result<NodeSet> {
    let topology = node.mesh.get_topology();
    let find_node = |name| {
        topology.find_node(name).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist"))
        })
    };
    names.split(',').map(str::trim).map(find_node).collect()
}

/// Whether one of `nodes` is a current or former candidate of `home`, or could have been one.
fn may_hold_replica(catalog: &CatalogSnapshot, nodes: &NodeSet, home: NodeId) -> bool {
    let mut holders = catalog.list_dropped_candidates(home);
    holders.extend(
        catalog.topology.get_neighbours(home).iter().chain(catalog.get_candidates(home)).copied(),
    );
    catalog.topology.contains(home) && !holders.intersection(nodes).is_empty()
}

/// Checks the fragments that `nodes` own, and those of the running homes that they may replicate.
async fn list_endangered_fragments(
    node: &Member,
    catalog: &CatalogSnapshot,
    nodes: &NodeSet,
    lost_nodes: &NodeSet,
) -> Result<Vec<EndangeredFragment>> {
    let is_affected = |&home: &NodeId| {
        nodes.contains(home)
            || node.mesh.is_reachable(home) && may_hold_replica(catalog, nodes, home)
    };
    let assess_home = |home| async move {
        let risk = match nodes.contains(home) {
            true => node.store.find_surviving_copies(home, lost_nodes, catalog.version).await?.risk,
            false => node.store.assess_running_home(home, lost_nodes).await?,
        };
        Ok::<_, Error>(risk.map(|risk| EndangeredFragment { home, risk }))
    };
    let checks: Vec<_> =
        catalog.list_started_nodes().iter().filter(is_affected).map(assess_home).collect();
    Ok(try_join_all(checks).await?.into_iter().flatten().collect())
}

/// Returns the copies of `home` once they take no more entries, or `None` if it has returned and
/// lifted its seal already.
async fn wait_for_seal(
    node: &Member,
    catalog: &CatalogSnapshot,
    home: NodeId,
    lost_nodes: &NodeSet,
) -> Result<Option<SurvivingCopies>> {
    let Some(seal) = catalog.seals.get(&home) else { return Ok(None) };
    let deadline = Instant::now() + SEAL_TIMEOUT;
    loop {
        match node.store.find_surviving_copies(home, lost_nodes, catalog.version).await {
            Ok(survivors) if survivors.seal_version == Some(seal.version) => {
                return Ok(Some(survivors));
            }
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
    }
}

/// Returns the change that ends the log of the sealed `home` at its most advanced surviving copy.
pub(crate) fn plan_final_seal(
    node: &Member,
    catalog: &CatalogSnapshot,
    home: NodeId,
    survivors: &SurvivingCopies,
) -> CatalogChange {
    let (seal, position) = (catalog.seals[&home], survivors.position);
    let has_candidate =
        catalog.get_candidates(home).iter().any(|&candidate| node.mesh.is_reachable(candidate));
    match survivors.holder {
        Some(_) if has_candidate && seal.position.is_none_or(|sealed| sealed == position) => {
            CatalogChange::FinishSeal { home, version: seal.version, position }
        }
        holder => {
            let holder = holder.unwrap_or(node.get_id());
            RecoveryChange::MoveSeal { seal_version: seal.version, position, holder }.apply_to(home)
        }
    }
}

/// Returns the last entry that the lost `home` can have acknowledged, unless a forced recovery may
/// have left out later ones that a disk can bring back.
pub fn find_final_position(catalog: &CatalogSnapshot, home: NodeId) -> Option<Position> {
    let position = catalog.seals.get(&home)?.position?;
    (catalog.recovery.lost_nodes.contains(home) && !may_regain_writes(catalog, home))
        .then_some(position)
}

pub fn may_regain_writes(catalog: &CatalogSnapshot, lost_home: NodeId) -> bool {
    let position = catalog.seals.get(&lost_home).and_then(|seal| seal.position);
    let loss = catalog.recovery.possible_losses.get(&lost_home);
    loss.is_some_and(|loss| loss.is_open_at(position.unwrap_or_default()))
}

/// Keeps the unconfirmed writes of a returning `node` from contradicting DDL that did not wait for it.
pub(crate) async fn discard_conflicting_writes(
    node: &Member,
    catalog: &CatalogSnapshot,
) -> Result<()> {
    let Some(position) = find_final_position(catalog, node.get_id()) else { return Ok(()) };
    let is_settled = |table: &&Arc<TableSchema>| {
        let mut transactions = catalog.prepared_transactions.values();
        !catalog.dropped_tables.contains_key(&table.id)
            && !transactions.any(|prepared| prepared.locks_name(&table.name, None))
    };
    let tables = catalog.tables.values().filter(is_settled).map(|table| (table.id, table.clone()));
    node.store.discard_conflicting_entries(position, tables.collect()).await
}

/// Waits until the running neighbours of `homes` are readable, and returns a notice if they are not.
async fn wait_for_neighbours(
    node: &Member,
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
