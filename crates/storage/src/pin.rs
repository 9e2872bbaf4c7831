//! Pins, and the fences that order them with writes on other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_segment::TableSnapshot;
use cutwise_topology::{Graph, Topology};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};

use crate::Position;
use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::fences::FenceId;
use crate::outcomes::settle_fragment;
use crate::protocol::Request;
use crate::read_filter::ReadFilter;
use crate::recovery_hint::describe_joining_home;

/// A candidate lets a query read an entry only this long after it arrived. So a home may leave a
/// younger unconfirmed entry out of a pin, without asking whether a query has read it elsewhere.
pub(crate) const REPLICA_READ_DELAY: Duration = Duration::from_millis(500);

const BASE_LEASE: Duration = Duration::from_secs(2);
const LEASE_PER_NODE: Duration = Duration::from_millis(5);
/// A failure can double the longest path, and a pin needs a round trip on it and a margin.
const LEASE_PER_DIAMETER: f32 = 5.0;

/// Returns the longest fence lease that nodes grant on `topology`. A restarted node acknowledges no
/// write for this long.
pub fn compute_max_lease(topology: &Topology) -> Duration {
    let graph = Graph::new(topology);
    let find_farthest = |source: NodeId| {
        let latencies = graph.get_latencies(source);
        let nodes = graph.get_nodes().iter().map(|node| (node, latencies[node.index()]));
        nodes
            .filter(|(_, latency)| latency.is_finite())
            .max_by(|left, right| left.1.total_cmp(&right.1))
    };
    // Two sweeps find the diameter of a tree, and at least half that of any other graph.
    let periphery = graph.get_nodes().first().and_then(find_farthest);
    let diameter_seconds =
        periphery.and_then(|(node, _)| find_farthest(node)).map_or(0.0, |end| end.1);
    // A slow link that no shortest path uses carries the pins once the others have failed.
    let link_latencies = topology.get_links().iter().map(|link| link.latency.as_secs_f32());
    let diameter_seconds = link_latencies.fold(diameter_seconds, f32::max);
    BASE_LEASE
        + LEASE_PER_NODE * topology.get_node_count() as u32
        + Duration::from_secs_f32(diameter_seconds * LEASE_PER_DIAMETER)
}

pub struct Pin {
    /// Has every requested table.
    pub snapshots: BTreeMap<TableId, TableSnapshot>,
    pub position: Position,
    pub fence: Fence,
    pub(crate) fragment: Fragment,
}

/// Delays the acknowledgement of later writes until it is dropped or its lease expires.
pub struct Fence {
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    holders: Vec<(NodeId, FenceId)>,
}

impl Pin {
    pub(crate) fn from_fragment(
        fragment: &Fragment,
        tables: &[TableId],
        fence: Fence,
    ) -> Result<Self> {
        let fragment = &settle_fragment(&fence.context, fence.copy.home, fragment, tables)?;
        let create_entry = |&id: &TableId| {
            Ok((id, create_snapshot(&fence.context, fence.copy.home, fragment, id)?))
        };
        let snapshots = tables.iter().map(create_entry).collect::<Result<BTreeMap<_, _>>>()?;
        if fence.context.get_configuration().joining_nodes.contains(fence.copy.home)
            && snapshots.values().any(|snapshot| snapshot.count_live_rows() > 0)
        {
            return Err(create_refusal(describe_joining_home(&fence.context, fence.copy.home)));
        }
        Ok(Self { snapshots, position: fragment.position, fence, fragment: fragment.clone() })
    }
}

/// Fails unless `fragment` has all rows of the table. Includes both the old and the new rows of intents.
pub(crate) fn create_snapshot(
    context: &Context,
    home: NodeId,
    fragment: &Fragment,
    id: TableId,
) -> Result<TableSnapshot> {
    let table = fragment.get_table(id);
    if table.is_dropped {
        let message = format!("the table with id {} was dropped", id.0);
        return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
    }
    if !table.missing.is_empty() {
        return Err(create_refusal(format!(
            "node {} is still fetching {} rows of the fragment of {}",
            context.format_names([context.node]),
            table.missing.count_ids(),
            context.format_names([home]),
        )));
    }
    Ok(table.create_snapshot())
}

impl Fence {
    pub(crate) fn new(context: &Arc<Context>, copy: &Arc<LocalCopy>) -> Self {
        Self { context: context.clone(), copy: copy.clone(), holders: Vec::new() }
    }

    pub(crate) fn add_holder(&mut self, node: NodeId, id: Option<FenceId>) {
        self.holders.extend(id.map(|id| (node, id)));
    }

    /// Lets the insertions pass that `filter` rejects, if this node is the home. Nothing may read the
    /// pin's snapshots but through that filter.
    pub fn narrow(&self, filter: &Arc<ReadFilter>) {
        if let [(node, id)] = self.holders[..]
            && node == self.copy.home
            && !filter.tables.is_empty()
        {
            self.copy.fences.update_value(|fences| fences.narrow_fence(id, filter.clone()));
        }
    }

    pub fn release(self) {}
}

impl Drop for Fence {
    fn drop(&mut self) {
        for &(node, id) in &self.holders {
            if node == self.context.node {
                self.copy.fences.update_value(|fences| fences.remove_fence(id));
            } else if !self.context.shutdown.is_cancelled() {
                // If the release is lost, the lease expires.
                let payload = encode_message(&(self.copy.home, Request::ReleaseFence(id)));
                let _ = self.context.mesh.send(node, Service::STORAGE, Class::Control, payload);
            }
        }
    }
}
