//! The calls that request, copy and fetch metadata.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::encode_message;
use cutwise_transport::Request;
use cutwise_transport::{Class, FIRST_SHARED_FLOW, Service};
use serde::{Deserialize, Serialize};

use crate::catch_up::list_newer_publications;
use crate::domains::{KeyColumn, measure_overlaps};
use crate::epoch_copy::{
    CopyPiece, CopyRequest, DigestRequest, digest_local_keys, serve_copy, store_piece,
};
use crate::registration::{EarlierCalls, RegistrationMessage, record_holders, record_keys};
use crate::{Metadata, MetadataId, RefreshRequest, Version, refresh_as_leader};

/// Queries get slower while small updates are late, so those do not wait behind a copy of a fragment.
/// No job has this flow of the system's share.
const UPDATE_CLASS: Class = Class::Query { flow: FIRST_SHARED_FLOW - 1 };
pub(crate) const MAX_SMALL_UPDATE_BYTES: usize = 2 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum MetadataRequest {
    /// Sent to the leader. The reply is `Option<Result<Version>>`: a newer version, or
    /// `None` if the refresh is still running.
    Refresh(RefreshRequest),
    /// The reply is `Result<bool>`: whether the receiver has the copy's base and earlier pieces.
    StoreEpochCopy(CopyPiece),
    /// The reply is `Result<KeyDigest>`.
    DigestKeys(DigestRequest),
    /// The reply is `Option<(CopyName, EncodedKeys)>`.
    FetchEpochCopy(CopyRequest),
    /// The reply is `Option<Publication>`: the receiver's version, which may be stale.
    FetchPublication(MetadataId),
    /// Has the sender's versions. The reply is `Vec<(MetadataKey, Publication)>`.
    FetchNewerPublications(BTreeMap<MetadataId, Version>),
    /// The reply is `Result<Overlaps>`.
    MeasureOverlaps(Vec<KeyColumn>),
    /// Sent to the leader. The reply is `Result<HolderMap>`.
    RegisterKeys(RegistrationMessage, Option<EarlierCalls>),
    /// The reply is `Result<()>`.
    AddHolders(RegistrationMessage),
}

impl Request for MetadataRequest {
    const SERVICE: Service = Service::METADATA;

    fn get_class(&self) -> Class {
        match self {
            Self::Refresh(_) | Self::FetchEpochCopy(_) | Self::FetchPublication(_) => Class::Write,
            Self::StoreEpochCopy(piece) if piece.is_small() => UPDATE_CLASS,
            Self::RegisterKeys(message, _) | Self::AddHolders(message) if message.is_small() => {
                UPDATE_CLASS
            }
            Self::StoreEpochCopy(_)
            | Self::DigestKeys(_)
            | Self::FetchNewerPublications(_)
            | Self::RegisterKeys(..)
            | Self::AddHolders(_)
            | Self::MeasureOverlaps(_) => Class::Background,
        }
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
        MetadataRequest::DigestKeys(request) => {
            encode_message(&digest_local_keys(&metadata, request).await)
        }
        MetadataRequest::FetchEpochCopy(request) => {
            encode_message(&serve_copy(&metadata, request).await)
        }
        MetadataRequest::FetchNewerPublications(versions) => {
            encode_message(&list_newer_publications(&metadata, &versions))
        }
        MetadataRequest::MeasureOverlaps(columns) => {
            encode_message(&measure_overlaps(&metadata, columns).await)
        }
        MetadataRequest::RegisterKeys(message, earlier_calls) => {
            encode_message(&record_keys(&metadata, message, earlier_calls).await)
        }
        MetadataRequest::AddHolders(message) => encode_message(&record_holders(&metadata, message)),
        MetadataRequest::FetchPublication(metadata_id) => {
            encode_message(&metadata.find_publication(metadata_id))
        }
    }
}
