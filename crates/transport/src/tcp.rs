//! Links over TCP with mutual TLS.
#![allow(unused_variables)]
use crate::*;
use cutwise_types::{NodeId, Result};

pub struct TcpConnector {}

impl TcpConnector {
    /// Listens on `listen_address` (`host:port`). Peers are dialled at their topology addresses.
    pub async fn bind(node: NodeId, listen_address: &str, credentials: &NodeCredentials) -> Result<Self> { todo!() }
}

#[async_trait::async_trait]
impl Connector for TcpConnector {
    async fn connect(&self, peer: NodeId) -> std::io::Result<Connection> { todo!() }
    async fn accept(&self) -> Connection { todo!() }
    fn uses_system_clock(&self) -> bool { true }
}
