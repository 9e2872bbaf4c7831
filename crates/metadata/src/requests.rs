//! The calls that request, copy and fetch metadata.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_job::Request;
use cutwise_runtime::encode_message;
use cutwise_transport::{Class, Service};
use serde::{Deserialize, Serialize};

use crate::epoch_copy::{CopyPiece, CopyRequest, serve_copy, store_piece};
use crate::{Metadata, RefreshRequest, SubjectId, refresh_as_leader};

#[derive(Serialize, Deserialize)]
pub(crate) enum MetadataRequest {
    /// Sent to the leader. The reply is `Option<Result<Publication>>`: a newer version, or
    /// `None` if the refresh is still running.
    Refresh(RefreshRequest),
    /// The reply is `Result<bool>`: whether the receiver has the copy's base and earlier pieces.
    StoreEpochCopy(CopyPiece),
    /// The reply is `Option<(CopyName, EncodedKeys)>`.
    FetchEpochCopy(CopyRequest),
    /// The reply is `Option<Publication>`: the receiver's version, which may be stale.
    FetchPublication(SubjectId),
}

impl Request for MetadataRequest {
    const SERVICE: Service = Service::METADATA;

    fn get_class(&self) -> Class {
        if matches!(self, Self::StoreEpochCopy(_)) { Class::Background } else { Class::Write }
    }
}

pub(crate) async fn handle_request(metadata: Arc<Metadata>, request: MetadataRequest) -> Bytes {
    metadata.persistence.wait_until_restored().await;
    match request {
        MetadataRequest::Refresh(request) => {
            encode_message(&refresh_as_leader(&metadata, request).await)
        }
        MetadataRequest::StoreEpochCopy(piece) => {
            encode_message(&store_piece(&metadata, piece).await)
        }
        MetadataRequest::FetchEpochCopy(request) => {
            encode_message(&serve_copy(&metadata, request).await)
        }
        MetadataRequest::FetchPublication(subject) => {
            encode_message(&metadata.find_publication(subject))
        }
    }
}
