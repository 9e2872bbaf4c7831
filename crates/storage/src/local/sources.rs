//! Finds a node that has what a copy lacks.
//!
//! A former candidate keeps its rows until its replacements are complete, so it may have the only
//! copy of them. No list of former candidates survives every fault, so they are searched for.

use cutwise_types::{NodeId, NodeSet};

use crate::context::Context;

/// How many distant nodes one attempt asks.
const DISTANT_SOURCE_COUNT: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct SourceSearch {
    last_source: Option<NodeId>,
    /// The attempts since the last success.
    attempt_count: usize,
}

impl SourceSearch {
    /// Returns the reachable nodes for one attempt: the home, its `candidates`, the last source and
    /// the home's other neighbours. Repeated attempts also cycle through all nodes, nearest first.
    pub fn list_sources(
        &mut self,
        context: &Context,
        home: NodeId,
        candidates: &[NodeId],
    ) -> Vec<NodeId> {
        let link_state = context.mesh.get_link_state();
        let reachable_nodes = link_state.get_reachable_nodes();
        let mut sources = [&[home], candidates, self.last_source.as_slice()].concat();
        sources.extend(context.list_neighbours(home));
        if self.attempt_count > 0 {
            let mut nodes: Vec<_> = reachable_nodes.iter().collect();
            nodes.sort_by_key(|&node| link_state.get_hop_count(node));
            let mut groups = nodes.chunks(DISTANT_SOURCE_COUNT);
            let group_index = (self.attempt_count - 1) % groups.len().max(1);
            sources.extend(groups.nth(group_index).unwrap_or_default());
        }
        self.attempt_count += 1;
        let mut listed_nodes = NodeSet::single(context.node);
        sources.retain(|&node| reachable_nodes.contains(node) && listed_nodes.insert(node));
        sources
    }

    pub fn record_success(&mut self, source: NodeId) {
        *self = Self { last_source: Some(source), attempt_count: 0 };
    }
}
