//! The boundary between the mesh and the network.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};

/// An ordered, reliable byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A stream whose other end has been authenticated as `peer`.
pub struct Connection {
    pub peer: NodeId,
    pub stream: Box<dyn Stream>,
}

/// Opens and accepts the connections of one node.
#[async_trait]
pub trait Connector: Send + Sync {
    async fn connect(&self, peer: NodeId) -> io::Result<Connection>;

    /// Waits for the next authenticated connection.
    async fn accept(&self) -> Connection;

    /// Supplies the names and addresses of the peers. The mesh calls it at start and on changes.
    fn set_topology(&self, _topology: &Arc<Topology>) {}

    /// Whether the links run on the operating system's clock and may use its timers.
    fn uses_system_clock(&self) -> bool;
}
