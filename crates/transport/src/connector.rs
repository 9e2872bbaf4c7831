//! The boundary between the mesh and the network.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;

/// An ordered, reliable byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn read_send_queue(&self) -> SendQueue;

    /// Returns the local and the remote port.
    fn get_ports(&self) -> [u16; 2];
}

/// The written bytes that the other end is not known to have received.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendQueue {
    pub byte_count: usize,
    /// Zero if it is unknown.
    pub min_round_trip: Duration,
}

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

    /// Stops listening. The mesh calls it at shutdown.
    fn close(&self);

    /// Whether the links run on the operating system's clock and may use its timers.
    fn uses_system_clock(&self) -> bool;
}

/// Authenticated connections that wait for [`Connector::accept`].
pub(crate) struct AcceptQueue(Mutex<Option<mpsc::UnboundedReceiver<Connection>>>);

impl AcceptQueue {
    pub fn new(receiver: mpsc::UnboundedReceiver<Connection>) -> Self {
        Self(Mutex::new(Some(receiver)))
    }

    /// Never completes once the queue is closed.
    pub async fn pop_connection(&self) -> Connection {
        poll_fn(|context| {
            match self.0.lock().as_mut().map(|receiver| receiver.poll_recv(context)) {
                Some(Poll::Ready(Some(connection))) => Poll::Ready(connection),
                _ => Poll::Pending,
            }
        })
        .await
    }

    pub fn close(&self) {
        self.0.lock().take();
    }
}
