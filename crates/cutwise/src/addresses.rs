//! The addresses on which a node listens and at which it finds its neighbours.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use cutwise_topology::Topology;
use cutwise_transport::{Connection, Connector, TcpConnector};
use cutwise_types::NodeId;

pub const PORTS_PER_NODE: usize = 4;
const SQL_PORT_OFFSET: u32 = 1000;
const HTTP_PORT_OFFSET: u32 = 2000;

/// Each is `host:port`.
pub struct ListenAddresses {
    pub sql: String,
    pub mesh: String,
    pub http: String,
}

impl ListenAddresses {
    /// The layout of a cluster on one machine.
    pub fn from_base_port(base_port: u16, node: NodeId) -> Self {
        let first_port = usize::from(base_port) + PORTS_PER_NODE * node.index();
        let [sql, mesh, http] =
            [0, 1, 2].map(|offset| format!("127.0.0.1:{}", first_port + offset));
        Self { sql, mesh, http }
    }

    /// Listens on all interfaces, because a node's links may each have their own, unless the
    /// node's address is a loopback address.
    pub fn from_topology(topology: &Topology, node: NodeId) -> Result<Self> {
        let get_address = |node| {
            topology.get_address(node).with_context(|| {
                let name = topology.get_name(node);
                format!("node {name} has no \"address\" in the topology; add one, or pass --base-port if all nodes share this machine")
            })
        };
        let address = get_address(node)?;
        for &neighbour in topology.get_neighbours(node) {
            get_address(neighbour)?;
        }
        let (host, port) = address
            .rsplit_once(':')
            .and_then(|(host, port)| Some((host, port.parse::<u32>().ok()?)))
            .with_context(|| format!("the address \"{address}\" is not of the form host:port"))?;
        let host = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => host,
            Ok(IpAddr::V4(_)) => "0.0.0.0",
            Err(_) if host == "localhost" => "127.0.0.1",
            // Neighbours may resolve a name to either IP version.
            Ok(IpAddr::V6(_)) | Err(_) => "[::]",
        };
        let [sql, mesh, http] = [SQL_PORT_OFFSET, 0, HTTP_PORT_OFFSET]
            .map(|offset| format!("{host}:{}", port + offset));
        Ok(Self { sql, mesh, http })
    }
}

/// Dials the addresses of [`ListenAddresses::from_base_port`]. They stay out of the catalog, so a
/// cluster can restart on other ports.
pub struct LoopbackConnector {
    pub connector: TcpConnector,
    pub base_port: u16,
}

#[async_trait::async_trait]
impl Connector for LoopbackConnector {
    async fn connect(&self, peer: NodeId) -> io::Result<Connection> {
        self.connector.connect(peer).await
    }

    async fn accept(&self) -> Connection {
        self.connector.accept().await
    }

    fn set_topology(&self, topology: &Arc<Topology>) {
        let mut topology = Topology::clone(topology);
        for node in topology.list_nodes().iter() {
            topology.set_address(node, ListenAddresses::from_base_port(self.base_port, node).mesh);
        }
        self.connector.set_topology(&Arc::new(topology));
    }

    fn close(&self) {
        self.connector.close();
    }

    fn uses_system_clock(&self) -> bool {
        self.connector.uses_system_clock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_name_listens_on_both_ip_versions() {
        for (address, expected) in [
            ("north.example:7000", "[::]:7000"),
            ("[2001:db8::1]:7000", "[::]:7000"),
            ("192.0.2.1:7000", "0.0.0.0:7000"),
            ("[::1]:7000", "[::1]:7000"),
            ("localhost:7000", "127.0.0.1:7000"),
        ] {
            let mut topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
            topology.set_address(NodeId(0), address.to_owned());
            topology.set_address(NodeId(1), "south.example:7000".to_owned());
            assert_eq!(
                ListenAddresses::from_topology(&topology, NodeId(0)).unwrap().mesh,
                expected
            );
        }
    }
}
