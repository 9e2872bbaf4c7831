//! The calls that request, copy and fetch metadata.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_job::Request;
use cutwise_runtime::encode_message;
use cutwise_transport::{Class, Service};
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{EpochCopy, Metadata, RefreshRequest, SubjectId, Version, refresh_as_leader};

#[derive(Serialize, Deserialize)]
pub(crate) enum MetadataRequest {
    /// Sent to the leader. The reply is `Option<Result<Publication>>`: a newer version, or
    /// `None` if the refresh is still running.
    Refresh(RefreshRequest),
    /// The reply is whether the copy was complete.
    StoreEpochCopy { subject: SubjectId, rank: NodeId, copy: EpochCopy },
    /// The reply is `Option<EpochCopy>`.
    FetchEpochCopy { subject: SubjectId, rank: NodeId, version: Version },
    /// The reply is `Option<Publication>`: the receiver's version, which may be stale.
    FetchPublication(SubjectId),
}

impl Request for MetadataRequest {
    const SERVICE: Service = Service::METADATA;

    fn get_class(&self) -> Class {
        if matches!(self, Self::StoreEpochCopy { .. }) { Class::Background } else { Class::Write }
    }
}

pub(crate) async fn handle_request(metadata: Arc<Metadata>, request: MetadataRequest) -> Bytes {
    metadata.persistence.wait_until_restored().await;
    match request {
        MetadataRequest::Refresh(request) => {
            encode_message(&refresh_as_leader(&metadata, request).await)
        }
        MetadataRequest::StoreEpochCopy { subject, rank, copy } => {
            encode_message(&metadata.epochs.store_copy(subject, rank, copy))
        }
        MetadataRequest::FetchEpochCopy { subject, rank, version } => {
            encode_message(&metadata.epochs.find_copy(subject, rank, version))
        }
        MetadataRequest::FetchPublication(subject) => {
            encode_message(&metadata.find_publication(subject))
        }
    }
}
