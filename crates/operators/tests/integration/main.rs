mod code_filters;
mod codes;
mod cyclic_joins;
mod differential;
mod exact_sums;
mod generator;
mod grouped_scans;
mod key_lookups;
mod large_joins;
mod limits;
mod located_rows;
mod long_texts;
mod message_pass;
mod partials;
mod reference;
mod spilling;
mod summaries;
mod text_keys;
mod time_order;

use cutwise_algebra::Plan;
use cutwise_operators::{LocalContext, NodeResources, execute_local};
use cutwise_types::{NodeId, compare_rows};

fn create_context() -> LocalContext {
    LocalContext::new(NodeId(0), "s000", NodeResources::default())
}

fn get_sorted_rows(plan: &Plan, context: &LocalContext) -> Vec<reference::Row> {
    let mut rows = execute_local(plan, context).unwrap().batch.to_rows();
    rows.sort_by(|left, right| compare_rows(left, right));
    rows
}
