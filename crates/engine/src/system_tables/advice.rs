//! `cutwise.advice`: what an operator can do about unreachable nodes and lost writes.

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::CatalogRelation;
use cutwise_types::NodeSet;

use super::TableBuilder;
use super::operations::join_names;
use crate::Node;

struct Advice {
    text: String,
    command: Option<String>,
}

pub fn list_advice(node: &Node) -> CatalogRelation {
    let catalog = node.catalog.get_snapshot();
    TableBuilder::new(
        advise_on_outage(node, &catalog).into_iter().chain(advise_on_losses(&catalog)),
    )
    .add_column("advice", |advice| advice.text.clone())
    .add_column("command", |advice| advice.command.clone())
    .build()
}

fn advise_on_outage(node: &Node, catalog: &CatalogSnapshot) -> Option<Advice> {
    let link_state = node.mesh.get_link_state();
    let reachable_nodes = link_state.get_reachable_nodes();
    if let Some(remedy) = catalog.describe_missing_voters(reachable_nodes) {
        let text =
            format!("The catalog cannot change, so no node can be declared lost. First {remedy}.");
        return Some(Advice { text, command: None });
    }
    let unreachable_nodes = catalog.topology.list_nodes().difference(reachable_nodes);
    let undeclared_count = unreachable_nodes.difference(&catalog.recovery.lost_nodes).len();
    // A running node that stays unreadable may need a node that is already declared lost.
    let may_help = undeclared_count > 0
        || !reachable_nodes.intersection(link_state.get_unreadable_nodes()).is_empty();
    // A node that reaches only a minority is more likely to be cut off than the others to be lost.
    let reaches_majority = undeclared_count < reachable_nodes.len();
    let names = join_names(&catalog.topology, unreachable_nodes.iter());
    (may_help && reaches_majority && !names.is_empty()).then(|| Advice {
        text:
            "The unreachable nodes may only be cut off and still take writes. If queries or writes \
               stay refused, and those nodes are switched off and stay off, run:"
                .to_owned(),
        command: Some(format!("cutwise recover --lost {names}")),
    })
}

fn advise_on_lost_commits(catalog: &CatalogSnapshot) -> Vec<Advice> {
    let (lost_commits, topology) = (&catalog.lost_commits, &catalog.topology);
    let format_homes =
        |homes: &NodeSet| join_names(topology, homes.intersection(&topology.list_nodes()).iter());
    let tables =
        lost_commits.incomplete_tables.iter().filter_map(|&id| catalog.get_table_by_id(id));
    let items = [
        (
            format_homes(&lost_commits.list_waiting_homes()),
            "A recovery may have discarded the commit of a write to several homes, so its tables are \
             refused on the homes that have prepared it. Start the lost nodes with their data \
             directories. If those are gone, or do not know the outcome, abort the write with:",
        ),
        (
            format_homes(&lost_commits.incomplete_homes),
            "Since a recovery, a write to several homes may be missing on some or all of them. Check \
             the last such writes before it, and then end the warnings with:",
        ),
        (
            Vec::from_iter(tables.map(|table| table.name.as_str())).join(","),
            "A recovery may have discarded writes to replicated tables. Check their rows, and then end \
             the warnings with:",
        ),
    ];
    let create_advice = |(names, text): (String, &str)| Advice {
        text: text.to_owned(),
        command: Some(format!("cutwise recover --acknowledge-loss {names}")),
    };
    items.into_iter().filter(|(names, _)| !names.is_empty()).map(create_advice).collect()
}

fn advise_on_losses(catalog: &CatalogSnapshot) -> Vec<Advice> {
    let (mut items, incomplete_homes) =
        (advise_on_lost_commits(catalog), catalog.list_unacknowledged_losses());
    let exception = match catalog.lost_commits.unknown_numbers.is_empty() {
        true => "",
        false => {
            " If --acknowledge-loss has aborted an UPDATE of several homes, NAME_deleted_ID may have \
             its old rows while no table has its new rows. Do not delete those; repeat the UPDATE there."
        }
    };
    // The tables of a removed home remain.
    for home in (0..catalog.topology.get_index_count() as u16).map(cutwise_types::NodeId) {
        let (name, tables) = (catalog.topology.get_name(home), catalog.list_diverged_tables(home));
        if !tables.is_empty() {
            let text = format!(
                "Writes that {name} has lost are kept in {}. On {name}, delete the rows of each \
                 NAME_deleted_ID from NAME, and insert those of each NAME_diverged_ID. Then drop \
                 those tables. The tables of different nodes may hold the same rows; apply those once.",
                tables.join(", ")
            );
            items.push(Advice { text: text + exception, command: None });
        }
        if incomplete_homes.contains(home) {
            let text = format!(
                "The rows of {name} may lack acknowledged writes since a forced recovery. Start the \
                 lost nodes with their data directories. If those are gone, end the warnings with:"
            );
            let command = Some(format!("cutwise recover --acknowledge-loss {name}"));
            items.push(Advice { text, command });
        }
    }
    items
}
