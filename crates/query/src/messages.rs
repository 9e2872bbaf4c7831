//! The errors and notices that a query shows its client.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_job::is_binding_valid;
use cutwise_topology::Topology;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId};

use crate::QueryRequest;

const MAX_NAMED_NODE_COUNT: usize = 50;

/// Fails if the plan of `request`, over `tables`, has another meaning in `current`.
pub(crate) fn check_binding(
    request: &QueryRequest,
    current: &CatalogSnapshot,
    tables: &[TableId],
) -> Result<()> {
    let bound = &request.catalog;
    if is_binding_valid(bound, current, tables, &request.view_names) {
        return Ok(());
    }
    let message = format!(
        "the catalog changed from version {} to {} during the query",
        bound.version, current.version
    );
    Err(Error::new(SqlState::SERIALIZATION_FAILURE, message))
}

pub(crate) fn create_unavailable_error(
    plan: &Plan,
    catalog: &CatalogSnapshot,
    homes: &NodeSet,
    timeout: Duration,
) -> Error {
    let format_table_names = |is_affected: &dyn Fn(&NodeSet) -> bool| {
        let scans = plan.list_scans().into_iter();
        let scans = scans.filter(|scan| !scan.homes.is_empty() && is_affected(&scan.homes));
        let schemas = scans.filter_map(|scan| catalog.get_table_by_id(scan.table));
        let names = BTreeSet::from_iter(schemas.map(|schema| format!("\"{}\"", schema.name)));
        Vec::from_iter(names).join(", ")
    };
    let advice = match format_table_names(&|scanned| scanned.is_subset(homes)) {
        names if names.is_empty() => {
            "to leave them out, add the predicate cutwise_node IN (SELECT \
            node FROM cutwise.nodes WHERE has_current_copy)"
                .into()
        }
        names => {
            format!("the query reads no other fragment of {names}, so retry when they are back")
        }
    };
    let message = format!(
        "no current copy of the fragments of {} on {} was reachable for {timeout:?}; {advice}",
        format_table_names(&|scanned| !scanned.intersection(homes).is_empty()),
        format_node_names(&catalog.topology, homes)
    );
    Error::new(SqlState::UNAVAILABLE, message)
}

/// Lists the names of `nodes` for a message, and counts those beyond a limit.
pub fn format_node_names(topology: &Topology, nodes: &NodeSet) -> String {
    let names = nodes.iter().take(MAX_NAMED_NODE_COUNT).map(|node| topology.get_name(node));
    let names = Vec::from_iter(names).join(", ");
    match nodes.len().saturating_sub(MAX_NAMED_NODE_COUNT) {
        0 => names,
        omitted_count => format!("{names}, and {omitted_count} more"),
    }
}

pub(crate) fn describe_replica_read(
    home: NodeId,
    time_since_contact: Option<Duration>,
    topology: &Topology,
) -> String {
    let last_contact = match time_since_contact {
        Some(elapsed) => format!("{:.1} s ago", elapsed.as_secs_f64()),
        None => "before the replica started".to_owned(),
    };
    format!(
        "node {} was read from a replica; its last contact was {last_contact}",
        topology.get_name(home)
    )
}
