use std::path::Path;

use cutwise_transport::credentials::{
    create_cluster_credentials, get_node_directory, revoke_certificate,
};
use cutwise_transport::{Class, Connector, NodeCredentials, TcpConnector};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;

use crate::*;

/// The line s000 - s001 - s002, of which only s002 runs.
struct Fixture {
    directory: TempDir,
    topology: Arc<Topology>,
    server: Mesh,
}

async fn bind_connector(directory: &Path, name: &str, node: u16) -> TcpConnector {
    let credentials = NodeCredentials::load(&get_node_directory(directory, name)).unwrap();
    TcpConnector::bind(NodeId(node), "127.0.0.1:0", &credentials).await.unwrap()
}

fn start_mesh(node: u16, topology: &Arc<Topology>, connector: TcpConnector) -> Mesh {
    let config = MeshConfig {
        identity: Default::default(),
        memory: cutwise_runtime::MemoryBudget::unlimited(),
        node: NodeId(node),
        topology: topology.clone(),
        connector: Arc::new(connector),
        emulates_latency: true,
        is_unreadable: false,
        seed: 0,
    };
    Mesh::start(config, CancellationToken::new())
}

impl Fixture {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        // The second call must issue the certificate of s002 from the existing authority.
        create_cluster_credentials(directory.path(), &Topology::from_pairs(2, &[(0, 1)]).unwrap())
            .unwrap();
        let mut topology = Topology::from_pairs(3, &[(0, 1), (1, 2)]).unwrap();
        create_cluster_credentials(directory.path(), &topology).unwrap();
        let connector = bind_connector(directory.path(), "s002", 2).await;
        topology.set_address(NodeId(2), connector.get_local_address().to_string());
        let topology = Arc::new(topology);
        Self { directory, server: start_mesh(2, &topology, connector), topology }
    }

    /// Returns whether the server greets a caller with the credentials of `name`.
    async fn is_accepted(&self, directory: &Path, name: &str) -> bool {
        let connector = bind_connector(directory, name, 1).await;
        connector.set_topology(&self.topology);
        let mut connection = connector.connect(NodeId(2)).await.unwrap();
        connection.stream.read_u8().await.is_ok()
    }
}

#[tokio::test]
async fn neighbours_exchange_messages_over_tls() {
    let fixture = Fixture::start().await;
    let connector = bind_connector(fixture.directory.path(), "s001", 1).await;
    let client = start_mesh(1, &fixture.topology, connector);
    assert_eq!(
        client.subscribe_events().recv().await,
        Some(MeshEvent::LinkUp { neighbour: NodeId(2) })
    );
    let mut messages = fixture.server.subscribe(SERVICE);
    for (is_shaped, length) in [(true, 20_000), (false, 20 << 20)] {
        client.set_shaping(is_shaped);
        client.send(NodeId(2), SERVICE, Class::Write, create_payload(length)).unwrap();
        assert!(messages.recv().await.unwrap().payload == create_payload(length));
    }
}

#[tokio::test]
async fn a_valid_node_that_is_no_neighbour_is_rejected() {
    let fixture = Fixture::start().await;
    assert!(fixture.is_accepted(fixture.directory.path(), "s001").await);
    assert!(!fixture.is_accepted(fixture.directory.path(), "s000").await);
}

#[tokio::test]
async fn a_certificate_from_another_authority_is_rejected() {
    let (fixture, foreign) = (Fixture::start().await, tempfile::tempdir().unwrap());
    create_cluster_credentials(foreign.path(), &fixture.topology).unwrap();
    // The caller trusts the server, so only the server's check can fail.
    let trusted_path = get_node_directory(foreign.path(), "s001").join("ca.pem");
    std::fs::copy(fixture.directory.path().join("ca.pem"), trusted_path).unwrap();
    assert!(!fixture.is_accepted(foreign.path(), "s001").await);
}

#[tokio::test]
async fn a_dialer_rejects_another_node_at_the_address() {
    let fixture = Fixture::start().await;
    let mut topology = (*fixture.topology).clone();
    topology.set_address(NodeId(1), fixture.topology.get_address(NodeId(2)).unwrap().to_owned());
    let connector = bind_connector(fixture.directory.path(), "s000", 0).await;
    connector.set_topology(&Arc::new(topology));
    let error = connector.connect(NodeId(1)).await.err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
}

#[test]
fn missing_credentials_name_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let error = NodeCredentials::load(directory.path()).err().unwrap();
    assert!(error.message.contains("ca.pem"), "{error}");
}

#[tokio::test]
async fn a_revoked_key_is_rejected_in_both_directions_and_its_replacement_is_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let mut topology = Topology::from_pairs(3, &[(0, 1), (1, 2)]).unwrap();
    let mut connectors = Vec::new();
    for is_revoked in [true, true, false] {
        create_cluster_credentials(directory.path(), &topology).unwrap();
        // The holder of the key does not get the files of its replacement.
        let copy = directory.path().join("copy");
        let original = get_node_directory(directory.path(), "s001");
        std::fs::rename(&original, &copy).unwrap();
        let credentials = NodeCredentials::load(&copy).unwrap();
        std::fs::rename(&copy, &original).unwrap();
        let connector = TcpConnector::bind(NodeId(1), "127.0.0.1:0", &credentials).await.unwrap();
        connectors.push((connector, is_revoked));
        if is_revoked {
            revoke_certificate(directory.path(), "s001").unwrap();
        }
    }
    let dialer = bind_connector(directory.path(), "s000", 0).await;
    let acceptor = bind_connector(directory.path(), "s002", 2).await;
    topology.set_address(NodeId(2), acceptor.get_local_address().to_string());
    let _server = start_mesh(2, &Arc::new(topology.clone()), acceptor);
    for (connector, is_revoked) in connectors {
        topology.set_address(NodeId(1), connector.get_local_address().to_string());
        let topology = Arc::new(topology.clone());
        dialer.set_topology(&topology);
        assert_eq!(dialer.connect(NodeId(1)).await.is_err(), is_revoked);
        connector.set_topology(&topology);
        let mut connection = connector.connect(NodeId(2)).await.unwrap();
        assert_eq!(connection.stream.read_u8().await.is_err(), is_revoked);
    }
}

#[tokio::test]
async fn a_running_node_connects_with_the_key_that_replaces_its_revoked_one() {
    // The lower index dials.
    for (revoked_index, other_index) in [(0, 1), (1, 0)] {
        let directory = tempfile::tempdir().unwrap();
        let mut topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
        create_cluster_credentials(directory.path(), &topology).unwrap();
        let names = [revoked_index, other_index].map(|index| format!("s00{index}"));
        let revoked = bind_connector(directory.path(), &names[0], revoked_index).await;
        revoke_certificate(directory.path(), &names[0]).unwrap();
        create_cluster_credentials(directory.path(), &topology).unwrap();
        let other = bind_connector(directory.path(), &names[1], other_index).await;
        topology.set_address(NodeId(revoked_index), revoked.get_local_address().to_string());
        topology.set_address(NodeId(other_index), other.get_local_address().to_string());
        let topology = Arc::new(topology);
        let _revoked_mesh = start_mesh(revoked_index, &topology, revoked);
        let mut link_states = start_mesh(other_index, &topology, other).watch_link_state();
        let connection = link_states.wait_for(|state| state.get_reachable_nodes().len() == 2);
        let result = tokio::time::timeout(std::time::Duration::from_secs(30), connection).await;
        assert!(result.is_ok(), "the link of {} stays down", names[0]);
    }
}

#[tokio::test]
async fn the_unspecified_ipv6_address_accepts_each_ip_version_of_the_machine() {
    let listener = cutwise_transport::bind_listener("[::]:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    for host in ["127.0.0.1"].into_iter().chain(has_ipv6.then_some("::1")) {
        let stream = tokio::net::TcpStream::connect((host, port)).await.unwrap();
        assert_eq!(listener.accept().await.unwrap().1.port(), stream.local_addr().unwrap().port());
    }
}
