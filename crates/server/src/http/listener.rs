//! Accepts HTTP and HTTPS connections on one port.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::Node;
use cutwise_runtime::catch_panic;
use http::StatusCode;
use pgwire::tokio::TlsAcceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::either::Either;

use super::access::Peer;
use super::handle_request;
use super::message::{Request, Response};
use crate::LoginLimiter;
use crate::acceptor::Acceptor;

const MAX_CONNECTION_COUNT: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The first byte of a TLS handshake. No HTTP method starts with it.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// Serves requests until the future is dropped.
pub async fn serve_http(
    listener: TcpListener,
    node: Node,
    tls: Arc<rustls::ServerConfig>,
    limiter: LoginLimiter,
) {
    let mut acceptor = Acceptor::new(listener, MAX_CONNECTION_COUNT);
    loop {
        let (socket, address, permit) = acceptor.accept_socket().await;
        let connection = serve_socket(socket, node.clone(), tls.clone().into(), limiter.clone());
        node.spawn_task(async move {
            let connection = timeout(CONNECTION_TIMEOUT, catch_panic(connection));
            if let Some(Ok(Ok(Err(error)))) = permit.run_until_evicted(connection).await {
                tracing::debug!(%address, %error, "HTTP connection failed");
            }
        });
    }
}

async fn serve_socket(
    socket: TcpStream,
    node: Node,
    tls: TlsAcceptor,
    limiter: LoginLimiter,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let peer =
        Peer { address: socket.peer_addr()?.ip(), uses_tls: first_byte == [TLS_HANDSHAKE_BYTE] };
    let mut stream = match peer.uses_tls {
        true => Either::Left(tls.accept(socket).await?),
        false => Either::Right(socket),
    };
    let message = match Request::read_head(&mut stream).await? {
        Some(request) => handle_request(&node, &limiter, peer, &request)
            .await
            .encode_message(request.method != "HEAD"),
        None => Response::from_status(StatusCode::BAD_REQUEST, "malformed or oversized request")
            .encode_message(true),
    };
    stream.write_all(message.as_bytes()).await?;
    stream.shutdown().await
}
