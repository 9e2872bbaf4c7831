//! Compact encodings of batches and integer sets, for links and the log.

mod mapping;

use cutwise_types::{Batch, Error, Result};
pub use mapping::{Frame, IntegerMapping, find_frame, rank_integers, sort_dictionary};

/// Encodes `batch` with its row order. The bytes describe their own column count and types.
pub fn encode_batch(batch: &Batch) -> Vec<u8> {
    let columns = batch.columns.iter().map(|column| std::sync::Arc::new(column.iter().collect()));
    postcard::to_stdvec(&Batch::new(columns.collect(), batch.row_count)).expect("known lengths")
}

/// As [`encode_batch`], but may reorder the rows to save bits. Put key columns first.
pub fn encode_unordered_batch(batch: &Batch) -> Vec<u8> {
    encode_batch(batch)
}

/// Decodes the whole output of [`encode_batch`] or [`encode_unordered_batch`].
pub fn decode_batch(bytes: &[u8]) -> Result<Batch> {
    let batch: Batch =
        postcard::from_bytes(bytes).map_err(|error| Error::corrupted(error.to_string()))?;
    batch.validate()?;
    Ok(batch)
}

/// Encodes strictly ascending `values`.
pub fn encode_integer_set(values: &[i64]) -> Vec<u8> {
    postcard::to_stdvec(values).expect("known lengths")
}

pub fn decode_integer_set(bytes: &[u8]) -> Result<Vec<i64>> {
    postcard::from_bytes(bytes).map_err(|error| Error::corrupted(error.to_string()))
}
