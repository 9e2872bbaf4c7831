//! Lets an added node take writes once no coordinator can leave it out of a query.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RecoveryChange};
use cutwise_runtime::run_compute;
use cutwise_storage::check_added_key;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableSchema};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::node_state::{NodeState, classify_node, describe_unreachable_nodes};
use super::send_request;
use super::service::{JOIN_TIMEOUT, Request};
use crate::Member;

#[derive(Default)]
pub(crate) struct JoinState {
    /// The definition whose primary key the seeded rows of this node violate.
    violated_table: Mutex<Option<Arc<TableSchema>>>,
    /// The unstarted nodes that may have served their seeded rows under an earlier release.
    pub unverified_nodes: Mutex<NodeSet>,
}

impl Member {
    /// Lists the nodes that `catalog` has as unstarted, but that may have served their seeded rows.
    pub fn list_unverified_nodes(&self, catalog: &CatalogSnapshot) -> NodeSet {
        self.join_state.unverified_nodes.lock().intersection(&catalog.unstarted_nodes)
    }

    fn check_no_violated_key(&self, catalog: &CatalogSnapshot) -> Result<()> {
        let table = self.join_state.violated_table.lock().clone();
        let Some(table) = table.filter(|table| catalog.get_table(&table.name) == Some(table))
        else {
            return Ok(());
        };
        let message = format!(
            "new node {} cannot join, because its seeded rows of table \"{}\" violate its primary \
             key; remove the node with --force, add it again with an empty data directory, and \
             load the rows with `cutwise load`",
            self.get_name(),
            table.name
        );
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }

    /// Fails unless the seeded rows of this node satisfy each key, which DDL may have added without them.
    async fn validate_seeded_keys(&self, catalog: &CatalogSnapshot) -> Result<()> {
        self.check_no_violated_key(catalog)?;
        for table in catalog.tables.values().filter(|table| !table.primary_key.is_empty()) {
            let rows = self.store.get_local_snapshot(self.get_id(), table.id).ok_or_else(|| {
                let message = format!("seeded rows of table \"{}\" are still missing", table.name);
                Error::new(SqlState::UNAVAILABLE, message)
            })?;
            let schema = table.clone();
            match run_compute(move || check_added_key(&schema, &rows.parts, 0)).await {
                Err(Error {
                    state: SqlState::UNIQUE_VIOLATION | SqlState::NOT_NULL_VIOLATION,
                    ..
                }) => *self.join_state.violated_table.lock() = Some(table.clone()),
                result => result?,
            }
            self.check_no_violated_key(catalog).inspect_err(|error| tracing::error!("{error}"))?;
        }
        Ok(())
    }

    /// Fails if `catalog` has this node as unstarted. Other nodes then omit its seeded rows, and
    /// join without its knowledge, so it serves no table.
    pub fn check_started(&self, catalog: &CatalogSnapshot) -> Result<()> {
        if !catalog.unstarted_nodes.contains(self.get_id()) {
            return Ok(());
        }
        self.check_no_violated_key(catalog)?;
        let message = format!(
            "new node {} serves no table until it reaches its replicas and a majority of the \
             catalog voters; see `cutwise status`",
            self.get_name()
        );
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }

    /// Waits for at most [`JOIN_TIMEOUT`] while this node is unstarted.
    pub async fn wait_until_started(&self) {
        let mut snapshots = self.catalog.watch_snapshot();
        let start = snapshots.wait_for(|catalog| !catalog.unstarted_nodes.contains(self.get_id()));
        let _ = timeout(JOIN_TIMEOUT, start).await;
    }
}

/// Ends the joining state of `new_node` once every node that may answer queries knows of it.
pub(crate) async fn finish_joining(
    node: &Member,
    catalog: &CatalogSnapshot,
    new_node: NodeId,
) -> Result<()> {
    let exempt_nodes = NodeSet::single(new_node);
    // Queries then wait for its seeded rows, even while another node is unreachable.
    if catalog.unstarted_nodes.contains(new_node) || catalog.may_be_unstarted(new_node) {
        node.store.pin(new_node, &[], None).await?;
        if new_node == node.get_id() && catalog.unstarted_nodes.contains(new_node) {
            node.validate_seeded_keys(catalog).await?;
        }
        let record =
            RecoveryChange::AddInitializedHomes(exempt_nodes.clone()).apply_to(node.get_id());
        let mut changes = vec![record, CatalogChange::MarkStarted { node: new_node }];
        // These fail if DDL has changed a seeded table without this node.
        for table in catalog.tables.values() {
            let rows = node.store.get_local_snapshot(new_node, table.id);
            if rows.is_none_or(|rows| rows.count_live_rows() > 0) {
                changes
                    .push(CatalogChange::ReplaceTable { old: table.clone(), new: table.clone() });
            }
        }
        node.catalog.propose(CatalogChange::Batch(changes)).await?;
    }
    confirm_catalog(node, &exempt_nodes).await?;
    let change = CatalogChange::SetRetired { node: new_node, is_retired: false };
    node.catalog.propose(change).await.map(drop)
}

fn list_absent_joining_nodes(node: &Member, catalog: &CatalogSnapshot) -> NodeSet {
    let is_absent =
        |&home: &NodeId| catalog.may_be_unstarted(home) && !node.mesh.is_reachable(home);
    catalog.retired_nodes.iter().filter(is_absent).collect()
}

/// Makes queries leave out the nodes that an earlier release has added, and that have never run.
pub(crate) async fn mark_unstarted_nodes(node: &Member, catalog: &CatalogSnapshot) -> Result<()> {
    let absent_nodes = list_absent_joining_nodes(node, catalog);
    for home in absent_nodes.difference(&catalog.unstarted_nodes).iter() {
        let copies = node.store.find_surviving_copies(home, &absent_nodes, catalog.version).await?;
        if copies.holder.is_none() && copies.risk.is_none_or(|risk| risk.watermark.incarnation == 0)
        {
            node.catalog.propose(RecoveryChange::MarkUnstarted.apply_to(home)).await?;
        }
    }
    Ok(())
}

/// Returns the first changes of a declaration that `nodes` are lost. An unstarted node needs no other,
/// and gets no seal. Any other joining node ends its join, because it takes writes after its seal.
pub(crate) async fn plan_lost_joining_nodes(
    node: &Member,
    catalog: &CatalogSnapshot,
    nodes: &NodeSet,
) -> Result<Vec<CatalogChange>> {
    let mut changes = Vec::new();
    for home in nodes.iter().filter(|&home| catalog.is_joining(home)) {
        if classify_node(catalog, home) == NodeState::Unstarted {
            changes.push(RecoveryChange::SetLost(true).apply_to(home));
            continue;
        }
        confirm_catalog(node, nodes).await?;
        let set_retired = |is_retired| CatalogChange::SetRetired { node: home, is_retired };
        changes.extend([set_retired(false), CatalogChange::BeginSeal { home }, set_retired(true)]);
    }
    Ok(changes)
}

/// Lists the nodes that may answer queries, apart from `exempt_nodes`. Fails if one is unreachable.
pub(super) fn list_coordinators(
    node: &Member,
    catalog: &CatalogSnapshot,
    exempt_nodes: &NodeSet,
) -> Result<NodeSet> {
    let nodes = catalog.topology.list_nodes().difference(exempt_nodes);
    let reachable_nodes = nodes.intersection(node.mesh.get_link_state().get_reachable_nodes());
    let may_answer = |&other: &NodeId| match classify_node(catalog, other) {
        NodeState::Unstarted => {
            !catalog.recovery.lost_nodes.contains(other)
                && catalog.candidates.iter().any(|candidates| candidates.contains(&other))
        }
        NodeState::Lost => false,
        NodeState::Sealed | NodeState::Active => true,
    };
    let missing_nodes: NodeSet =
        nodes.difference(&reachable_nodes).iter().filter(may_answer).collect();
    if missing_nodes.is_empty() {
        return Ok(reachable_nodes);
    }
    Err(Error::new(SqlState::UNAVAILABLE, describe_unreachable_nodes(catalog, &missing_nodes)))
}

/// Waits until every node that may answer queries has stored this node's catalog version.
async fn confirm_catalog(node: &Member, exempt_nodes: &NodeSet) -> Result<()> {
    let nodes = list_coordinators(node, &node.catalog.get_snapshot(), exempt_nodes)?;
    // A reply is lost if its sender has no route to this node yet, so the timeout is short.
    let timeout = node.store.get_max_lease();
    let confirm = |other| send_request::<()>(node, other, Request::ConfirmCatalog, timeout);
    try_join_all(nodes.iter().map(confirm)).await.map(drop)
}
