//! Changes of the topology, as an operator makes them.

use cutwise_topology::{REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, Topology, TopologyFile};
use cutwise_types::{NodeId, Result};

use crate::clients::Clients;

#[derive(Clone, Copy, Debug)]
pub enum TopologyChange {
    AddNode { neighbours: [NodeId; 2] },
    RemoveNode { node: NodeId, is_forced: bool },
    AddLink(NodeId, NodeId),
    RemoveLink(NodeId, NodeId),
}

impl TopologyChange {
    /// Fails if the result is no valid topology, for example because it is disconnected.
    fn apply_change(self, topology: &Topology) -> Result<Topology> {
        let (mut file, new_index) = (topology.to_file(), topology.get_index_count());
        let create_file = |pairs: &[(usize, usize)]| {
            TopologyFile::from_pairs(
                new_index + 1,
                pairs,
                REFERENCE_BANDWIDTH_BPS,
                REFERENCE_LATENCY,
            )
        };
        let remove_links = |file: &mut TopologyFile, ends: &[NodeId]| {
            file.links.retain(|link| {
                let mut names = ends.iter().map(|&end| topology.get_name(end));
                !names.all(|name| link.source == name || link.target == name)
            })
        };
        match self {
            Self::AddNode { neighbours } => {
                let mut added = create_file(&neighbours.map(|node| (node.index(), new_index)));
                added.links.dedup();
                file.nodes.extend(added.nodes.pop());
                file.links.extend(added.links);
            }
            Self::RemoveNode { node, .. } => {
                remove_links(&mut file, &[node]);
                file.nodes.retain(|entry| entry.id != topology.get_name(node));
            }
            Self::AddLink(first, second) => {
                remove_links(&mut file, &[first, second]);
                file.links.extend(create_file(&[(first.index(), second.index())]).links);
            }
            Self::RemoveLink(first, second) => remove_links(&mut file, &[first, second]),
        }
        file.build_topology()
    }
}

impl Clients {
    /// Returns `None` if the change is not submitted, or if `coordinator` crashes.
    pub async fn change_topology(&self, coordinator: NodeId, change: TopologyChange) -> Option<()> {
        let catalog = self.find_serving_node(coordinator)?.catalog.refresh().await.ok()?;
        let json = change.apply_change(&catalog.topology).ok()?.to_json();
        let mut statement = format!("ALTER CLUSTER SET TOPOLOGY '{json}'");
        let start_time = self.record_time();
        match change {
            TopologyChange::RemoveNode { node, is_forced: true } => {
                self.history.lock().discard_times.entry(node).or_insert(start_time);
                statement.push_str(" FORCE");
                if self.cluster.get_node(node).is_none() {
                    // This excuses no warning about another home.
                    self.history.lock().forcibly_removed_nodes.insert(node);
                    let name = catalog.topology.get_name(node);
                    let declaration = format!("ALTER CLUSTER DECLARE LOST '{name}' FORCE");
                    self.run_sql(coordinator, &declaration).await;
                }
            }
            TopologyChange::AddNode { .. } => self.history.lock().has_added_node = true,
            _ => {}
        }
        let result = self.run_sql(coordinator, &statement).await.map(|result| result.map(drop));
        tracing::info!("{change:?} on {coordinator:?} from {start_time:?}: {result:?}");
        result.map(drop)
    }
}
