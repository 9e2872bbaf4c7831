//! Calls between executors, outside any job's channels.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, Result, TableId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::executor::NodeState;
use crate::job::{Digest, Failure, JobId};
use crate::metadata::{self, EpochCopy, RefreshRequest, SubjectId, Version};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Sent to the coordinator of `jobs`. The reply is `()`.
    ReportFailure { jobs: Vec<JobId>, failure: Failure },
    /// The reply is whether the receiver can pin `tables` of `home`.
    ProbeFragment { home: NodeId, tables: Vec<TableId> },
    /// Sent to the leader. The reply is `Option<Result<Publication>>`: a newer version, or
    /// `None` if the refresh is still running.
    Refresh(RefreshRequest),
    /// The reply is whether the copy was complete.
    StoreEpochCopy { subject: SubjectId, rank: NodeId, copy: EpochCopy },
    /// The reply is `Option<EpochCopy>`.
    FetchEpochCopy { subject: SubjectId, rank: NodeId, version: Version },
    /// The reply is `Option<Publication>`: the receiver's version, which may be stale.
    FetchPublication(SubjectId),
    /// The reply is `Option<Bytes>`.
    FetchDictionary(Digest),
}

impl NodeState {
    pub async fn call<T: DeserializeOwned>(
        &self,
        destination: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let class = match request {
            Request::StoreEpochCopy { .. } => Class::Background,
            Request::FetchEpochCopy { .. }
            | Request::FetchPublication(_)
            | Request::FetchDictionary(_)
            | Request::Refresh(_) => Class::Write,
            Request::ReportFailure { .. } | Request::ProbeFragment { .. } => Class::Control,
        };
        let payload = encode_message(request);
        decode_message(
            &self.mesh.call(destination, Service::EXECUTION, class, payload, timeout).await?,
        )
    }

    /// Returns the first value with which one of `nodes` replies to `request`.
    pub async fn ask_nodes<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: Request,
    ) -> Option<T> {
        let mut replies: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.call(node, &request, FETCH_TIMEOUT)).collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Some(value)) = reply {
                return Some(value);
            }
        }
        None
    }

    pub async fn ask_neighbours<T: DeserializeOwned>(&self, request: Request) -> Option<T> {
        self.ask_nodes(self.mesh.get_topology().get_neighbours(self.id), request).await
    }

    /// Sends `request` once, without waiting for a reply.
    pub fn notify(&self, destination: NodeId, request: &Request) {
        let payload = encode_message(request);
        if let Err(error) =
            self.mesh.send(destination, Service::EXECUTION, Class::Background, payload)
        {
            tracing::debug!(%error, ?destination, "cannot send a notification");
        }
    }
}

pub(crate) async fn serve_requests(node: Arc<NodeState>) {
    let mut subscription = node.mesh.subscribe(Service::EXECUTION);
    while let Some(message) = subscription.recv().await {
        let request = match decode_message(&message.payload) {
            Ok(request) => request,
            Err(error) => {
                tracing::warn!(%error, source = ?message.source, "malformed request");
                continue;
            }
        };
        let handler_node = node.clone();
        node.spawn_task(async move {
            let reply = handle_request(&handler_node, request).await;
            if let Some(address) = message.reply_address {
                handler_node.mesh.reply(address, reply);
            }
        });
    }
}

async fn handle_request(node: &Arc<NodeState>, request: Request) -> Bytes {
    match request {
        Request::ReportFailure { jobs, failure } => {
            node.registry.fail_coordinated_jobs(&jobs, &failure);
            Bytes::new()
        }
        Request::ProbeFragment { home, tables } => {
            encode_message(&node.store.pin(home, &tables, None).await.is_ok())
        }
        Request::Refresh(request) => {
            encode_message(&metadata::refresh_as_leader(node, request).await)
        }
        Request::StoreEpochCopy { subject, rank, copy } => {
            encode_message(&node.metadata.epochs.store_copy(subject, rank, copy))
        }
        Request::FetchEpochCopy { subject, rank, version } => {
            encode_message(&node.metadata.epochs.find_copy(subject, rank, version))
        }
        Request::FetchPublication(subject) => {
            encode_message(&node.metadata.find_publication(subject))
        }
        Request::FetchDictionary(digest) => encode_message(&node.programs.find_dictionary(digest)),
    }
}
