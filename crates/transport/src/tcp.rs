//! Links over TCP with mutual TLS 1.3.
//!
//! Both ends present a certificate from the cluster's authority. The dialling end checks that it
//! reached the node that it dialled, and the accepting end identifies the caller.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cutwise_runtime::{align_interval, run_blocking};
use cutwise_topology::Topology;
use cutwise_types::{Error, NodeId, Result, SqlState};
use rustls::client::verify_server_name;
use rustls::server::ParsedCertificate;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::task::AbortOnDropHandle;

use crate::connector::AcceptQueue;
use crate::credentials::derive_link_identity;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::socket::{bind_listener, connect_host, read_send_queue, shorten_retransmission_timeout};
use crate::{Connection, Connector, NodeCredentials, SendQueue, Stream};

/// Further connections wait in the listen backlog.
const MAX_CONCURRENT_HANDSHAKES: usize = 128;
/// A caller whose name is not in this node's topology. It may be in a newer one.
const UNKNOWN_NODE: NodeId = NodeId(u16::MAX);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const KEY_POLL_INTERVAL: Duration = Duration::from_secs(2);

type TopologyWatch = watch::Receiver<Option<Arc<Topology>>>;

struct LinkTls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl LinkTls {
    fn new(credentials: &NodeCredentials) -> Result<Self> {
        Ok(Self {
            connector: credentials.build_link_client_config()?.into(),
            acceptor: credentials.build_link_server_config()?.into(),
        })
    }
}

/// Uses the replacement of a revoked key without a restart, so that neighbours may restart first.
async fn reload_key(mut credentials: NodeCredentials, tls: watch::Sender<LinkTls>) {
    while timeout(align_interval(KEY_POLL_INTERVAL), tls.closed()).await.is_err() {
        let current = credentials.clone();
        // The key does not match the certificate while only one of them has been copied.
        if let Some(next) = run_blocking(move || current.load_new_key()).await
            && let Ok(next_tls) = LinkTls::new(&next)
        {
            tracing::info!("links now use this node's new key, and clients get it after a restart");
            tls.send_replace(next_tls);
            credentials = next;
        }
    }
}

pub struct TcpConnector {
    tls: watch::Receiver<LinkTls>,
    local_address: SocketAddr,
    topology: watch::Sender<Option<Arc<Topology>>>,
    accepted: AcceptQueue,
    listener: AbortOnDropHandle<()>,
}

impl TcpConnector {
    /// Listens on `listen_address` (`host:port`). Peers are dialled at their topology addresses.
    pub async fn bind(
        node: NodeId,
        listen_address: &str,
        credentials: &NodeCredentials,
    ) -> Result<Self> {
        let describe_error = |error| {
            let message = format!("cannot listen for links on {listen_address}: {error}");
            Error::new(SqlState::IO_ERROR, message)
        };
        let listener = bind_listener(listen_address).await.map_err(describe_error)?;
        let local_address = listener.local_addr().map_err(describe_error)?;
        let (topology, topology_watch) = watch::channel(None);
        let (sender, receiver) = mpsc::unbounded_channel();
        let (tls_sender, tls) = watch::channel(LinkTls::new(credentials)?);
        tokio::spawn(reload_key(credentials.clone(), tls_sender));
        let acceptor =
            Acceptor { node, tls: tls.clone(), topology: topology_watch, accepted: sender };
        Ok(Self {
            tls,
            local_address,
            topology,
            accepted: AcceptQueue::new(receiver),
            listener: AbortOnDropHandle::new(tokio::spawn(acceptor.run(listener))),
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

#[async_trait]
impl Connector for TcpConnector {
    async fn connect(&self, peer: NodeId) -> io::Result<Connection> {
        let topology = wait_for_topology(&mut self.topology.subscribe()).await?;
        let name = topology.get_name(peer);
        let Some(address) = topology.get_address(peer) else {
            let message = format!("node {name} has no address in the topology");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        let socket = connect_host(address).await?;
        let tls = self.tls.borrow().connector.clone();
        let stream = tls.connect(derive_link_identity(name), socket).await?;
        Ok(Connection { peer, stream: Box::new(TlsStream::from(stream)) })
    }

    async fn accept(&self) -> Connection {
        self.accepted.pop_connection().await
    }

    fn set_topology(&self, topology: &Arc<Topology>) {
        self.topology.send_replace(Some(topology.clone()));
    }

    fn close(&self) {
        self.listener.abort();
        self.accepted.close();
    }

    fn uses_system_clock(&self) -> bool {
        true
    }
}

/// Whether a connection failed because the peer presented a revoked certificate of this cluster.
pub(crate) fn is_revocation_error(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>());
    cause == Some(&rustls::CertificateError::Revoked.into())
}

async fn wait_for_topology(watch: &mut TopologyWatch) -> io::Result<Arc<Topology>> {
    let topology = watch.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    Ok(topology.clone().expect("the topology is set"))
}

impl Stream for TlsStream<TcpStream> {
    fn read_send_queue(&self) -> SendQueue {
        read_send_queue(self.get_ref().0)
    }

    fn get_ports(&self) -> [u16; 2] {
        let socket = self.get_ref().0;
        [socket.local_addr(), socket.peer_addr()]
            .map(|address| address.map_or(0, |address| address.port()))
    }
}

#[derive(Clone)]
struct Acceptor {
    node: NodeId,
    tls: watch::Receiver<LinkTls>,
    topology: TopologyWatch,
    accepted: mpsc::UnboundedSender<Connection>,
}

impl Acceptor {
    async fn run(self, listener: TcpListener) {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let acceptor = self.clone();
                    tokio::spawn(async move {
                        acceptor.handle_socket(socket, address).await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a link connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn handle_socket(mut self, socket: TcpStream, address: SocketAddr) {
        match timeout(HANDSHAKE_TIMEOUT, self.authenticate_peer(socket)).await {
            Ok(Ok(connection)) => drop(self.accepted.send(connection)),
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%address, %error, "rejected a link connection");
            }
            Ok(Err(_)) | Err(_) => {}
        }
    }

    async fn authenticate_peer(&mut self, socket: TcpStream) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        shorten_retransmission_timeout(&socket);
        let tls = self.tls.borrow().acceptor.clone();
        let stream = tls.accept(socket).await?;
        let topology = wait_for_topology(&mut self.topology).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.and_then(|der| ParsedCertificate::try_from(der).ok());
        let certificate = certificate.ok_or(io::ErrorKind::InvalidData)?;
        // A node that was added again has a higher index than the removed one of its name.
        let others = (0..topology.get_index_count() as u16).rev().map(NodeId);
        let mut nodes = topology.get_neighbours(self.node).iter().copied().chain(others);
        let peer = nodes.find(|&node| {
            verify_server_name(&certificate, &derive_link_identity(topology.get_name(node))).is_ok()
        });
        let peer = peer.unwrap_or(UNKNOWN_NODE);
        Ok(Connection { peer, stream: Box::new(TlsStream::from(stream)) })
    }
}
