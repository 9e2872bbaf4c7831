//! Names the command that ends a refusal which no node can end by itself.

use cutwise_types::{NodeId, NodeSet};

use crate::context::Context;
use crate::outcomes::LOST_OUTCOME_HINT;

const MAX_NAMED_NODE_COUNT: usize = 16;

pub(crate) fn describe_joining_home(context: &Context, home: NodeId) -> String {
    format!(
        "the seeded rows of new node {} are readable once every other node has learned of it, or is \
         declared lost",
        context.format_names([home])
    )
}

/// Returns the clauses to append to a refusal of the fragments of `homes`.
pub(crate) fn format_recovery_hint(context: &Context, homes: &NodeSet) -> String {
    let mut command_hint = format_command_hint(context, homes);
    let outcomes = &context.get_configuration().write_outcomes;
    if !outcomes.waiting_homes.intersection(homes).is_empty() {
        command_hint.insert_str(
            0,
            &format!("; the outcome of a write to several homes {LOST_OUTCOME_HINT}"),
        );
    } else if !outcomes.undecided_numbers.is_empty() {
        command_hint
            .insert_str(0, "; the outcome of a write to several homes is not known here yet");
    }
    match homes.intersection(&context.get_configuration().joining_nodes).first() {
        Some(home) => format!("; {}{command_hint}", describe_joining_home(context, home)),
        None => command_hint,
    }
}

/// Is empty if `homes` and the nodes around them are reachable. It names lost nodes too, because the
/// command checks their fragments again.
fn format_command_hint(context: &Context, homes: &NodeSet) -> String {
    let (configuration, topology) = (context.get_configuration(), context.mesh.get_topology());
    let unreachable_nodes =
        topology.list_nodes().difference(context.mesh.get_link_state().get_reachable_nodes());
    // The command needs a majority of the voters.
    if 2 * configuration.voters.intersection(&unreachable_nodes).len() >= configuration.voters.len()
    {
        return "; too few catalog voters are reachable, see `cutwise status`".to_owned();
    }
    let undeclared_nodes = unreachable_nodes.difference(&configuration.lost_nodes);
    // This node is then more likely to be cut off than the others are to be lost.
    if undeclared_nodes.len() >= context.mesh.get_link_state().get_reachable_nodes().len() {
        return String::new();
    }
    let mut nodes = homes.clone();
    for home in homes.iter() {
        nodes.extend(context.list_neighbours(home));
        nodes.extend(configuration.get_candidates(home).iter().copied());
    }
    if nodes.intersection(&unreachable_nodes).is_empty() {
        return String::new();
    }
    // A refusal need not list every unreadable fragment, and one command must restore them all.
    let names: Vec<_> = unreachable_nodes.iter().map(|node| topology.get_name(node)).collect();
    let command = match names.len() {
        ..=MAX_NAMED_NODE_COUNT => format!("`cutwise recover --lost {}`", names.join(",")),
        _ => "the `cutwise recover` command that `cutwise status` prints".to_owned(),
    };
    format!(
        "; the unreachable nodes may only be cut off and still take writes, so only if they are \
         switched off and stay off, run {command}"
    )
}
