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
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::either::Either;

use super::access::Peer;
use super::handle_request;
use super::message::{Request, Response};

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The first byte of a TLS handshake. No HTTP method starts with it.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// Serves requests until the future is dropped.
pub async fn serve_http(listener: TcpListener, node: Node, tls: Arc<rustls::ServerConfig>) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let connection = serve_socket(socket, node.clone(), tls.clone().into());
        node.spawn_task(async move {
            if let Ok(Ok(Err(error))) = timeout(CONNECTION_TIMEOUT, catch_panic(connection)).await {
                tracing::debug!(%address, %error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_socket(socket: TcpStream, node: Node, tls: TlsAcceptor) -> io::Result<()> {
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
        Some(request) => {
            handle_request(&node, peer, &request).await.encode_message(request.method != "HEAD")
        }
        None => Response::from_status(StatusCode::BAD_REQUEST, "malformed or oversized request")
            .encode_message(true),
    };
    stream.write_all(message.as_bytes()).await?;
    stream.shutdown().await
}
