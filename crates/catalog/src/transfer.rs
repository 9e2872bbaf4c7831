//! Calls whose request or reply can have any size.
//!
//! The mesh keeps sending a message after its call has timed out, so retries of a large message would
//! fill the links with its copies. A large request or reply therefore travels in chunks, each of which
//! is acknowledged before the next is sent. A repeated request continues where the last attempt ended.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Mesh, Message, ReplyAddress, Service};
use cutwise_types::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) const MAX_CONTROL_MESSAGE_BYTES: usize = 4096;
pub(crate) const CHUNK_BYTES: usize = 32 << 10;
/// The bytes of one transfer that precede queries. The rest is background traffic.
const PRIORITY_BYTES: usize = 2 * CHUNK_BYTES;
/// Background traffic can get as little as a tenth of a link. A call fails sooner if its destination
/// becomes unreachable.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the bytes of an idle transfer are kept.
const TRANSFER_RETENTION: Duration = Duration::from_secs(60);

type Digest = u128;

#[derive(Serialize, Deserialize)]
enum TransferRequest {
    Whole(Bytes),
    /// Appends `chunk` to a request if the receiver has `offset` bytes of it.
    Upload {
        digest: Digest,
        offset: usize,
        chunk: Bytes,
    },
    /// Runs an uploaded request.
    Uploaded(Digest),
    /// Asks for the chunk of a reply that starts at `offset`.
    Download {
        digest: Digest,
        offset: usize,
    },
}

#[derive(Serialize, Deserialize)]
enum TransferReply {
    /// A whole reply, or the requested chunk of one.
    Payload(Bytes),
    UploadedByteCount(usize),
    Downloadable {
        digest: Digest,
        byte_count: usize,
    },
    Expired,
}

/// Keeps large messages, such as topologies, from delaying control frames.
pub(crate) fn choose_class(payload: &Bytes) -> Class {
    if payload.len() <= MAX_CONTROL_MESSAGE_BYTES { Class::Control } else { Class::Write }
}

fn choose_chunk_class(offset: usize) -> Class {
    if offset < PRIORITY_BYTES { Class::Write } else { Class::Background }
}

fn slice_chunk(payload: &Bytes, offset: usize) -> Bytes {
    let start = offset.min(payload.len());
    payload.slice(start..payload.len().min(start + CHUNK_BYTES))
}

/// Calls the [`TransferServer`] of `service` on `destination`.
pub(crate) struct TransferClient<'a> {
    pub mesh: &'a Mesh,
    pub destination: NodeId,
    pub service: Service,
}

impl TransferClient<'_> {
    /// As [`Mesh::call`], but `timeout` excludes the time that chunks take.
    pub async fn send_request(&self, payload: Bytes, timeout: Duration) -> Result<Bytes> {
        let (class, request) = match payload.len() <= CHUNK_BYTES {
            true => (choose_class(&payload), TransferRequest::Whole(payload)),
            false => {
                (Class::Control, TransferRequest::Uploaded(self.upload_request(payload).await?))
            }
        };
        match self.exchange_messages(&request, class, timeout).await? {
            TransferReply::Payload(reply) => Ok(reply),
            TransferReply::Downloadable { digest, byte_count } => {
                self.download_reply(digest, byte_count).await
            }
            _ => Err(describe_expiry()),
        }
    }

    async fn upload_request(&self, payload: Bytes) -> Result<Digest> {
        let digest = xxh3_128(&payload);
        // The first chunk is empty, and learns how much an earlier attempt has delivered.
        let (mut offset, mut chunk) = (0, Bytes::new());
        while offset < payload.len() {
            let request = TransferRequest::Upload { digest, offset, chunk };
            let reply = self.exchange_messages(&request, choose_chunk_class(offset), CHUNK_TIMEOUT);
            let TransferReply::UploadedByteCount(byte_count) = reply.await? else {
                return Err(describe_expiry());
            };
            (offset, chunk) = (byte_count, slice_chunk(&payload, byte_count));
        }
        Ok(digest)
    }

    async fn download_reply(&self, digest: Digest, byte_count: usize) -> Result<Bytes> {
        let mut payload = BytesMut::new();
        while payload.len() < byte_count {
            let request = TransferRequest::Download { digest, offset: payload.len() };
            match self.exchange_messages(&request, Class::Control, CHUNK_TIMEOUT).await? {
                TransferReply::Payload(chunk) if !chunk.is_empty() => {
                    payload.extend_from_slice(&chunk);
                }
                _ => return Err(describe_expiry()),
            }
        }
        Ok(payload.freeze())
    }

    async fn exchange_messages(
        &self,
        request: &TransferRequest,
        class: Class,
        timeout: Duration,
    ) -> Result<TransferReply> {
        let payload = encode_message(request);
        decode_message(
            &self.mesh.call(self.destination, self.service, class, payload, timeout).await?,
        )
    }
}

fn describe_expiry() -> Error {
    Error::new(SqlState::UNAVAILABLE, "the other node no longer has the catalog transfer")
}

/// The payloads of transfers by caller and digest, with the time of their last use.
type Transfers<T> = Mutex<BTreeMap<(NodeId, Digest), (T, Instant)>>;

fn expire_transfers<T>(transfers: &Transfers<T>) {
    transfers.lock().retain(|_, (_, use_time)| use_time.elapsed() < TRANSFER_RETENTION);
}

/// Answers the calls of a [`TransferClient`].
pub(crate) struct TransferServer {
    mesh: Mesh,
    uploads: Transfers<Vec<u8>>,
    downloads: Transfers<Bytes>,
}

impl TransferServer {
    pub fn new(mesh: Mesh) -> Self {
        Self { mesh, uploads: Mutex::default(), downloads: Mutex::default() }
    }

    /// Returns a complete request, which [`Self::send_reply`] answers. Answers other messages itself.
    pub fn receive_request(&self, message: &Message) -> Option<Bytes> {
        let (mut address, caller) = (message.reply_address?, message.source);
        expire_transfers(&self.uploads);
        expire_transfers(&self.downloads);
        address.class = Class::Control;
        let reply = match decode_message(&message.payload).ok()? {
            TransferRequest::Whole(payload) => return Some(payload),
            TransferRequest::Upload { digest, offset, chunk } => {
                let mut uploads = self.uploads.lock();
                let (payload, use_time) =
                    uploads.entry((caller, digest)).or_insert_with(|| (Vec::new(), Instant::now()));
                *use_time = Instant::now();
                if payload.len() == offset {
                    payload.extend_from_slice(&chunk);
                }
                TransferReply::UploadedByteCount(payload.len())
            }
            TransferRequest::Uploaded(digest) => match self.uploads.lock().get(&(caller, digest)) {
                Some((payload, _)) if xxh3_128(payload) == digest => {
                    return Some(Bytes::copy_from_slice(payload));
                }
                _ => TransferReply::Expired,
            },
            TransferRequest::Download { digest, offset } => {
                address.class = choose_chunk_class(offset);
                self.read_chunk(caller, digest, offset)
                    .map_or(TransferReply::Expired, TransferReply::Payload)
            }
        };
        self.mesh.reply(address, encode_message(&reply));
        None
    }

    fn read_chunk(&self, caller: NodeId, digest: Digest, offset: usize) -> Option<Bytes> {
        let mut downloads = self.downloads.lock();
        let (payload, _) = downloads.remove(&(caller, digest))?;
        let chunk = slice_chunk(&payload, offset);
        if offset.saturating_add(chunk.len()) < payload.len() {
            downloads.insert((caller, digest), (payload, Instant::now()));
        }
        Some(chunk)
    }

    pub fn send_reply(&self, caller: NodeId, mut address: ReplyAddress, payload: Bytes) {
        let reply = encode_message(&match payload.len() {
            ..=CHUNK_BYTES => TransferReply::Payload(payload),
            byte_count => {
                let digest = xxh3_128(&payload);
                self.downloads.lock().insert((caller, digest), (payload, Instant::now()));
                TransferReply::Downloadable { digest, byte_count }
            }
        });
        address.class = choose_class(&reply);
        self.mesh.reply(address, reply);
    }
}
