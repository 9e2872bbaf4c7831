//! Large sets of row ids in compressed chunks, which entries and manifests name by their hash.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::{encode_message, yield_if_preempted};
use cutwise_types::{Batch, Column, ColumnData, Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::row_ids::{RowIdSet, decode_runs, encode_runs};

/// Chunks are aligned to multiples of this, so that similar sets have equal chunks.
const CHUNK_ID_COUNT: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SetHash(u128);

/// Each chunk is its first possible id in 8 bytes, and a batch of gaps and run lengths.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedIds {
    pub chunks: Vec<Bytes>,
}

/// Serialized as its hash alone. The receiver attaches the content before it uses the reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SetReference {
    pub hash: SetHash,
    #[serde(skip)]
    content: OnceLock<Arc<PackedIds>>,
}

impl PackedIds {
    /// CPU-bound.
    pub fn from_set(set: &RowIdSet) -> Self {
        let (mut chunks, mut end) = (Vec::new(), 0);
        while let Some(first) = set.intersect_span(end..u64::MAX).next() {
            let start = first.start - first.start % CHUNK_ID_COUNT;
            end = start.saturating_add(CHUNK_ID_COUNT);
            let runs = encode_runs(start, set.intersect_span(start..end));
            let (gaps, lengths): (Vec<_>, Vec<_>) =
                runs.map(|(gap, length)| (gap as i64, length as i64)).unzip();
            let run_count = gaps.len();
            let columns = [gaps, lengths]
                .map(|values| Arc::new(Column { data: ColumnData::Integer(values), nulls: None }));
            let batch = encode_batch(&Batch::new(columns.into(), run_count));
            chunks.push([&start.to_le_bytes()[..], &batch].concat().into());
            yield_if_preempted();
        }
        Self { chunks }
    }

    pub fn unpack_ids(&self) -> Result<RowIdSet> {
        let mut result = Ok(());
        let chunks = self
            .chunks
            .iter()
            .map_while(|chunk| decode_chunk(chunk).map_err(|error| result = Err(error)).ok());
        let set = chunks.flat_map(|(start, runs)| decode_runs(start, runs.into_iter())).collect();
        result.map(|()| set)
    }

    pub fn list_chunk_hashes(&self) -> Vec<u128> {
        self.chunks.iter().map(|chunk| xxh3_128(chunk)).collect()
    }

    pub fn compute_hash(&self) -> SetHash {
        SetHash(xxh3_128(&encode_message(&self.list_chunk_hashes())))
    }
}

fn decode_chunk(chunk: &[u8]) -> Result<(u64, Vec<(u64, u64)>)> {
    if let Some((start, bytes)) = chunk.split_first_chunk()
        && let [gaps, lengths] = &decode_batch(bytes)?.columns[..]
        && let (ColumnData::Integer(gaps), ColumnData::Integer(lengths)) =
            (&gaps.data, &lengths.data)
    {
        let runs = gaps.iter().zip(lengths).map(|(&gap, &length)| (gap as u64, length as u64));
        return Ok((u64::from_le_bytes(*start), runs.collect()));
    }
    Err(Error::corrupted(format!("a chunk of row ids of {} bytes is malformed", chunk.len())))
}

impl SetReference {
    pub fn new(content: Arc<PackedIds>) -> Self {
        Self { hash: content.compute_hash(), content: content.into() }
    }

    pub fn attach_content(&self, content: Arc<PackedIds>) {
        self.content.get_or_init(|| content);
    }

    pub fn get_content(&self) -> Result<&Arc<PackedIds>> {
        self.content.get().ok_or_else(|| {
            Error::corrupted(format!("the row id set {:032x} is absent", self.hash.0))
        })
    }

    pub fn count_bytes(&self) -> usize {
        self.content.get().map_or(0, |content| content.chunks.iter().map(Bytes::len).sum())
    }
}
