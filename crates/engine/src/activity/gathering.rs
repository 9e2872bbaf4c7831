//! Collects the reports of all reachable nodes along the tree of fastest paths. Each node merges
//! those of its subtree, so a link carries one request and one reply.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, NodeSet};
use futures::future::{OptionFuture, join, join_all};
use serde::{Deserialize, Serialize};

use super::health::subtract_median_offset;
use super::{ActivityFilter, ActivityReport, NodeHealth, Request};
use crate::Node;

/// A node waits this long for a subtree, and `TIMEOUT_PER_HOP` more for each level of it. A call
/// ends earlier if its link fails.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT_PER_HOP: Duration = Duration::from_millis(200);
/// Allows for nodes that route differently while the link state changes.
const SPARE_HOP_COUNT: u16 = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct GatherRequest {
    filter: ActivityFilter,
    viewer: String,
    nodes: NodeSet,
    hop_limit: u16,
}

impl Node {
    /// Returns the activity of those `nodes` that answer, as the role `viewer` may see it.
    pub async fn gather_activity(
        &self,
        nodes: NodeSet,
        filter: ActivityFilter,
        viewer: &str,
    ) -> ActivityReport {
        let state = self.mesh.get_link_state();
        let depth = nodes.iter().filter_map(|node| state.get_hop_count(node)).max().unwrap_or(0);
        let request = GatherRequest {
            filter,
            viewer: viewer.into(),
            nodes,
            hop_limit: depth + SPARE_HOP_COUNT,
        };
        let mut report = request.gather_report(self, self.create_query_class()).await;
        subtract_median_offset(&mut report.health);
        report
    }
}

impl GatherRequest {
    pub async fn gather_report(mut self, node: &Node, class: Class) -> ActivityReport {
        if let Some(id) = self.filter.traced_query_id.filter(|_| self.nodes.contains(node.get_id()))
        {
            node.gather_trace(id, &self.viewer).await;
        }
        let mut own_report = match self.nodes.remove(node.get_id()) {
            true => ActivityReport::describe_node(node, self.filter, &self.viewer),
            false => ActivityReport::default(),
        };
        let Some(hop_limit) = self.hop_limit.checked_sub(1) else { return own_report };
        let (state, mut subtrees) =
            (node.mesh.get_link_state(), BTreeMap::<NodeId, NodeSet>::new());
        for target in self.nodes.iter() {
            if let Some(neighbour) = state.get_first_hop(target) {
                subtrees.entry(neighbour).or_default().insert(target);
            }
        }
        let timeout = MIN_TIMEOUT + TIMEOUT_PER_HOP * hop_limit.into();
        let calls = subtrees.into_iter().map(|(neighbour, nodes)| {
            let request =
                Self { filter: self.filter, viewer: self.viewer.clone(), nodes, hop_limit };
            let payload = encode_message(&Request::Gather(request));
            let call = node.mesh.call(neighbour, Service::ACTIVITY, class, payload, timeout);
            let probe = self.filter.includes_health.then(|| node.measure_clock_offset(neighbour));
            async move {
                let (offset, reply) = join(OptionFuture::from(probe), call).await;
                let mut report: ActivityReport = decode_message(&reply.ok()?).ok()?;
                report
                    .health
                    .iter_mut()
                    .for_each(|health| health.add_clock_offset(offset.flatten()));
                Some(report)
            }
        });
        let includes_health = self.filter.includes_health && !own_report.nodes.is_empty();
        let own_health =
            OptionFuture::from(includes_health.then(|| NodeHealth::describe_node(node)));
        let (replies, own_health) = join(join_all(calls), own_health).await;
        own_report.health.extend(own_health);
        own_report.merge_reports(replies.into_iter().flatten())
    }
}
