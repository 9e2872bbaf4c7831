//! Typed calls between nodes.

use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{catch_panic, decode_message, encode_message, spawn_task};
use cutwise_types::{NodeId, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;

use crate::{Class, Mesh, Service};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// The requests of one service.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    const SERVICE: Service;

    fn get_class(&self) -> Class;
}

impl Mesh {
    /// As [`call`](Self::call), with an encoded request and reply.
    pub async fn send_request<T: DeserializeOwned, R: Request>(
        &self,
        destination: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<T> {
        let (class, payload) = (request.get_class(), encode_message(request));
        decode_message(&self.call(destination, R::SERVICE, class, payload, timeout).await?)
    }

    /// Returns the first value with which one of `nodes` replies to `request`.
    pub async fn fetch_from_nodes<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: impl Request,
    ) -> Option<T> {
        let mut replies: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.send_request(node, &request, FETCH_TIMEOUT)).collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Some(value)) = reply {
                return Some(value);
            }
        }
        None
    }

    pub async fn fetch_from_neighbours<T: DeserializeOwned>(
        &self,
        request: impl Request,
    ) -> Option<T> {
        self.fetch_from_nodes(self.get_topology().get_neighbours(self.get_node()), request).await
    }

    /// Sends `request` once, without waiting for a reply.
    pub fn notify<R: Request>(&self, destination: NodeId, request: &R) {
        let payload = encode_message(request);
        if let Err(error) = self.send(destination, R::SERVICE, Class::Background, payload) {
            tracing::debug!(%error, ?destination, "cannot send a notification");
        }
    }

    /// Answers each request of a service, in a task of its own, with the output of `handle_request`.
    pub fn serve_requests<R: Request, F: Future<Output = Bytes> + Send + 'static>(
        &self,
        shutdown: &CancellationToken,
        handle_request: impl Fn(R) -> F + Send + 'static,
    ) {
        let (mesh, mut subscription) = (self.clone(), self.subscribe(R::SERVICE));
        let handler_shutdown = shutdown.clone();
        spawn_task(shutdown, async move {
            while let Some(message) = subscription.recv().await {
                let reply = match decode_message(&message.payload) {
                    Ok(request) => catch_panic(handle_request(request)),
                    Err(error) => {
                        tracing::warn!(%error, source = ?message.source, "malformed request");
                        continue;
                    }
                };
                let mesh = mesh.clone();
                spawn_task(&handler_shutdown, async move {
                    if let (Ok(reply), Some(address)) = (reply.await, message.reply_address) {
                        mesh.reply(address, reply);
                    }
                });
            }
        });
    }
}
