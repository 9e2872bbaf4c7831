//! Keeps a job that resumes another from sending the chunks that have already reached a root.
//!
//! The message cache saves only the links that a chunk has crossed before, and the host of a moved
//! relay has others. So a sender asks the root itself, which takes each chunk that it has from its cache.

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_job::Rank;
use cutwise_runtime::{Digest, compute_digest};
use cutwise_types::{Error, NodeId, Result};

const OFFER_CHANNEL: usize = 0;

/// Returns those of `chunks` that `root` has not taken from its cache. `encode_payload` returns the
/// message in which a chunk reaches the root.
pub(super) async fn omit_delivered_chunks(
    channel: &Communicator,
    root: NodeId,
    chunks: Vec<Bytes>,
    encode_payload: impl Fn(&Bytes) -> Bytes,
) -> Result<Vec<Bytes>> {
    let channel = channel.open_channel(OFFER_CHANNEL);
    let digests = chunks.iter().map(|chunk| compute_digest(&encode_payload(chunk)));
    channel.send(root, &Vec::from_iter(digests));
    let are_delivered: Vec<bool> = channel.receive(root).await?;
    if are_delivered.len() != chunks.len() {
        let message = format!("{} replies to {} chunks", are_delivered.len(), chunks.len());
        return Err(Error::internal(message));
    }
    let pairs = chunks.into_iter().zip(are_delivered);
    Ok(pairs.filter_map(|(chunk, is_delivered)| (!is_delivered).then_some(chunk)).collect())
}

/// Runs on the root. Returns the payloads that the next sender omits, which count as received.
pub(super) async fn take_delivered_chunks(
    rank: &Rank,
    channel: Communicator,
) -> Result<Vec<Bytes>> {
    let channel = channel.open_channel(OFFER_CHANNEL);
    let (sender, digests) = channel.receive_any::<Vec<Digest>>().await?;
    let payloads = Vec::from_iter(digests.iter().map(|digest| rank.find_cached_payload(digest)));
    channel.send(sender, &Vec::from_iter(payloads.iter().map(Option::is_some)));
    Ok(payloads.into_iter().flatten().collect())
}
