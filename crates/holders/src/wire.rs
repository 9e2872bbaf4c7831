//! Encodes sets of keys, and merges them up a tree without blocking the thread that serves the links.

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::{decode_message, encode_message, run_compute_unless};
use cutwise_topology::Tree;
use cutwise_types::{Batch, Column, ColumnData, Error, NodeId, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Decoding, merging and encoding this many keys takes under a millisecond.
const MAX_INLINE_KEY_COUNT: usize = 4096;

/// Runs `work`, which handles about `key_count` keys, without stalling the links.
pub async fn compute_keys<T: Send + 'static>(
    key_count: usize,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    run_compute_unless(key_count <= MAX_INLINE_KEY_COUNT, work).await
}

/// A serialized value whose number of keys is known before it is decoded. The length does not tell
/// it, because a range of keys takes a few bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EncodedKeys {
    pub key_count: usize,
    pub bytes: Bytes,
}

impl EncodedKeys {
    pub fn new(key_count: usize, value: &impl Serialize) -> Self {
        Self { key_count, bytes: encode_message(value) }
    }

    pub fn decode_value<T: DeserializeOwned>(&self) -> Result<T> {
        decode_message(&self.bytes)
    }
}

/// Returns the message of each child, and their number of keys.
pub(crate) async fn receive_child_keys(
    channel: &Communicator,
    tree: &Tree,
) -> Result<(Vec<(NodeId, EncodedKeys)>, usize)> {
    let messages = channel.receive_from_children::<EncodedKeys>(tree).await?;
    let key_count = messages.iter().map(|(_, message)| message.key_count).sum();
    Ok((messages, key_count))
}

pub(crate) fn encode_columns<const N: usize>(rows: impl Iterator<Item = [i64; N]>) -> Bytes {
    let mut columns = [const { Vec::new() }; N];
    for row in rows {
        columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
    }
    let row_count = columns[0].len();
    if row_count == 0 {
        return Bytes::new();
    }
    let columns = columns.map(|values| Column::new(ColumnData::Integer(values), None).into());
    encode_batch(&Batch::new(columns.into(), row_count)).into()
}

pub(crate) fn decode_columns<const N: usize>(
    bytes: &[u8],
) -> Result<impl ExactSizeIterator<Item = [i64; N]> + use<N>> {
    let mut columns = [const { Vec::new() }; N];
    if !bytes.is_empty() {
        let decoded = decode_batch(bytes)?.columns.into_iter();
        let integers =
            decoded.filter_map(|column| match std::sync::Arc::unwrap_or_clone(column).data {
                ColumnData::Integer(values) => Some(values),
                _ => None,
            });
        columns = Vec::from_iter(integers)
            .try_into()
            .map_err(|_| Error::corrupted(format!("expected {N} integer columns of keys")))?;
    }
    Ok((0..columns[0].len()).map(move |row| std::array::from_fn(|index| columns[index][row])))
}
