//! Accepts client connections.

use std::io;
use std::sync::Arc;

use cutwise_engine::Node;
use futures::FutureExt;
use pgwire::tokio::TlsAcceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::cancel::CancelRegistry;
use super::peer_timeout::PeerTimeout;
use super::startup::open_connection;
use crate::LoginLimiter;
use crate::acceptor::{Acceptor, SocketPermit};

/// Sockets beyond the sessions, so that a full node still sends refusals and takes cancel requests.
const SPARE_SOCKET_COUNT: usize = 128;

pub struct PostgresConfig {
    pub tls: Arc<rustls::ServerConfig>,
    /// The certificate of `tls`, to which SCRAM binds an authentication.
    pub certificate_pem: String,
    pub max_connection_count: usize,
    pub login_limiter: LoginLimiter,
}

/// What all connections share.
pub struct Server {
    pub node: Node,
    pub tls_acceptor: TlsAcceptor,
    pub certificate_pem: String,
    pub max_connection_count: usize,
    pub session_permits: Arc<Semaphore>,
    pub cancel_registry: CancelRegistry,
    pub login_limiter: LoginLimiter,
    pub drain: CancellationToken,
}

/// Serves clients until `drain` is cancelled, then waits for the running statements.
pub async fn serve_postgres(
    listener: TcpListener,
    node: Node,
    config: PostgresConfig,
    drain: CancellationToken,
) {
    let mut tls = Arc::unwrap_or_clone(config.tls);
    // A client that starts with the TLS handshake, without an `SSLRequest`, requires it.
    tls.alpn_protocols = vec![b"postgresql".into()];
    let server = Arc::new(Server {
        node,
        tls_acceptor: Arc::new(tls).into(),
        certificate_pem: config.certificate_pem,
        max_connection_count: config.max_connection_count,
        session_permits: Arc::new(Semaphore::new(config.max_connection_count)),
        cancel_registry: CancelRegistry::default(),
        login_limiter: config.login_limiter,
        drain,
    });
    let tasks = TaskTracker::new();
    server.drain.run_until_cancelled(accept_connections(listener, &server, &tasks)).await;
    tasks.close();
    tasks.wait().await;
}

async fn accept_connections(listener: TcpListener, server: &Arc<Server>, tasks: &TaskTracker) {
    let mut acceptor = Acceptor::new(listener, server.max_connection_count + SPARE_SOCKET_COUNT);
    loop {
        let (socket, address, permit) = acceptor.accept_socket().await;
        let server = server.clone();
        tasks.spawn(async move {
            if let Err(error) = serve_socket(socket, &server, permit).await {
                tracing::debug!(%address, %error, "client connection ended");
            }
        });
    }
}

async fn serve_socket(socket: TcpStream, server: &Server, permit: SocketPermit) -> io::Result<()> {
    let peer_timeout = PeerTimeout::start(&socket)?;
    let startup = open_connection(socket, server);
    let startup = server.drain.run_until_cancelled(permit.run_until_evicted(startup));
    let Some(connection) = startup.await.flatten().transpose()?.flatten() else { return Ok(()) };
    let send_timeout = connection.writer.send_timeout.subscribe();
    let service = connection.serve_messages(&server.drain);
    // A statement that is running must end through its cancellation, so the service is not dropped.
    let limit = peer_timeout.limit_send_time(send_timeout).then(|_| std::future::pending());
    tokio::select! {
        biased;
        result = service => result,
        result = limit => result,
    }
}
