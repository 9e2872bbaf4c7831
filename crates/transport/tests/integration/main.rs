//! Tests of whole meshes. All but the TLS tests run on in-memory links with a paused clock.

mod delays;
mod delivery;
mod detours;
mod failures;
mod reliability;
mod shaping;
mod slow_links;
mod tls;

use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::MemoryBudget;
use cutwise_topology::{Outages, Topology, TopologyKind};
use cutwise_transport::{Class, MemoryNetwork, Mesh, MeshConfig, MeshEvent, Service};
use cutwise_types::NodeId;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const SERVICE: Service = Service::ENGINE;
const MEMORY_BYTES: usize = 16 << 20;
const SECOND: Duration = Duration::from_secs(1);

struct TestMesh {
    network: MemoryNetwork,
    topology: Arc<Topology>,
    nodes: Vec<(Mesh, CancellationToken)>,
    emulates_latency: bool,
    run_count: u64,
    memory: Vec<MemoryBudget>,
}

impl TestMesh {
    async fn start(kind: TopologyKind, node_count: usize) -> Self {
        Self::start_with(Topology::generate(kind, node_count, 1).unwrap(), true).await
    }

    async fn start_with(topology: Topology, emulates_latency: bool) -> Self {
        let (network, topology) = (MemoryNetwork::new(), Arc::new(topology));
        let memory =
            (0..topology.get_node_count()).map(|_| MemoryBudget::new(MEMORY_BYTES)).collect();
        let mut mesh =
            Self { network, topology, nodes: Vec::new(), emulates_latency, run_count: 0, memory };
        mesh.nodes = mesh.topology.list_nodes().iter().map(|node| mesh.start_node(node)).collect();
        mesh.wait_until_converged().await;
        sleep(SECOND / 5).await;
        mesh
    }

    fn start_node(&mut self, node: NodeId) -> (Mesh, CancellationToken) {
        self.run_count += 1;
        let config = MeshConfig {
            identity: Default::default(),
            node,
            topology: self.topology.clone(),
            connector: self.network.create_connector(node),
            emulates_latency: self.emulates_latency,
            is_unreadable: false,
            seed: self.run_count,
            memory: self.memory[node.index()].clone(),
        };
        let shutdown = CancellationToken::new();
        (Mesh::start(config, shutdown.clone()), shutdown)
    }

    async fn wait_until_converged(&self) {
        for (mesh, _) in &self.nodes {
            let mut states = mesh.watch_link_state();
            let converged = states.wait_for(|state| state.list_outages() == Outages::default());
            timeout(10 * SECOND, converged).await.expect("the mesh converges").unwrap();
        }
    }

    fn count_sent_bytes(&self, node: usize, neighbour: u16) -> u64 {
        let links = self[node].list_link_statistics();
        links.iter().find(|link| link.neighbour.0 == neighbour).unwrap().sent_bytes
    }
}

impl Index<usize> for TestMesh {
    type Output = Mesh;

    fn index(&self, index: usize) -> &Mesh {
        &self.nodes[index].0
    }
}

const fn create_class(flow: u64) -> Class {
    Class::Reliable { flow, is_control: false }
}

fn create_payload(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn drain_events(events: &mut UnboundedReceiver<MeshEvent>) -> Vec<MeshEvent> {
    std::iter::from_fn(|| events.try_recv().ok()).collect()
}
