//! Sizing, ordering and splitting rows for the links.

use std::ops::Range;

use bytes::Bytes;
use cutwise_algebra::{Plan, SortKey};
use cutwise_encoding::{decode_batch, encode_batch, encode_unordered_batch};
use cutwise_expression::Field;
use cutwise_operators::{LocalContext, Relation, apply_operator};
use cutwise_topology::Route;
use cutwise_transport::MAX_FRAME_PAYLOAD_BYTES;
use cutwise_types::{Batch, Error, Result, hash_rows};

const SAMPLE_ROW_COUNT: usize = 1024;
/// The headers of a chunk, its message, its frame, TLS and TCP.
const CHUNK_OVERHEAD_BYTES: usize = 120;
const MIN_CHUNK_BYTES: usize = 400;
const MAX_CHUNK_FRAME_COUNT: usize = 6;
/// Leaves room in a chunk's last frame for the message header and an error of the size estimate.
const FRAME_MARGIN_BYTES: usize = 100;
/// A chunk ends within the last sixteenth of its greatest length.
const BOUNDARY_WINDOW_BITS: u32 = 4;

/// Divides `rows` into slices of bounded decoded size. None is empty.
pub(super) fn split_into_pieces(rows: &Batch) -> Vec<Batch> {
    const MAX_PIECE_BYTES: usize = 1 << 20;
    let row_count = rows.row_count;
    if row_count < 2 || rows.count_referenced_bytes() <= MAX_PIECE_BYTES {
        return Vec::from_iter((row_count > 0).then(|| rows.clone()));
    }
    let halves = [0..row_count / 2, row_count / 2..row_count];
    halves.into_iter().flat_map(|half| split_into_pieces(&rows.slice(half))).collect()
}

/// No rows take no bytes.
pub(super) fn encode_rows(rows: &Batch) -> Bytes {
    if rows.is_empty() { Bytes::new() } else { encode_unordered_batch(rows).into() }
}

pub(super) fn decode_rows(bytes: &[u8], column_count: usize) -> Result<Batch> {
    if bytes.is_empty() {
        return Ok(Batch::empty(column_count));
    }
    let rows = decode_batch(bytes)?;
    if rows.columns.len() != column_count {
        return Err(Error::corrupted(format!(
            "a message has {} columns, expected {column_count}",
            rows.columns.len()
        )));
    }
    Ok(rows)
}

/// Appends whether `payload` is its sender's last. An empty last payload stays empty.
pub(super) fn append_end_flag(payload: Bytes, is_last: bool) -> Bytes {
    if is_last && payload.is_empty() {
        return payload;
    }
    [&payload[..], &[is_last.into()]].concat().into()
}

/// Reverses [`append_end_flag`].
pub(super) fn split_end_flag(message: Bytes) -> (Bytes, bool) {
    (message.slice(..message.len().saturating_sub(1)), message.last() != Some(&0))
}

/// Estimates the encoded size of `rows` from a sample.
pub(super) fn estimate_encoded_bytes(rows: &Batch) -> u64 {
    let sample = rows.slice(0..rows.row_count.min(SAMPLE_ROW_COUNT));
    encode_rows(&sample).len() as u64 * rows.row_count as u64 / sample.row_count.max(1) as u64
}

/// As [`estimate_encoded_bytes`], and allows for the smaller gaps between more rows once they are sorted.
pub(crate) fn estimate_sorted_bytes(rows: &Batch) -> u64 {
    let (unsorted_bytes, stride) =
        (estimate_encoded_bytes(rows), rows.row_count / SAMPLE_ROW_COUNT);
    if stride < 2 {
        return unsorted_bytes;
    }
    let indexes = Vec::from_iter((0..SAMPLE_ROW_COUNT).map(|index| (index * stride) as u32));
    let sample_bits = (8 * encode_rows(&rows.take(&indexes)).len()) as f64 / indexes.len() as f64;
    let row_bits = (sample_bits - (stride as f64).log2()).max(sample_bits / stride as f64);
    unsorted_bytes.min((row_bits * rows.row_count as f64 / 8.0) as u64)
}

/// Extrapolates the size of all rows in a range of the first column, which are as dense as the others.
/// Unlike [`estimate_sorted_bytes`], this reads every row.
pub(super) fn measure_sorted_bytes(rows: &Batch) -> u64 {
    let stride = rows.row_count / SAMPLE_ROW_COUNT;
    let Some(column) = rows.columns.first().filter(|_| stride > 2) else {
        return encode_rows(rows).len() as u64;
    };
    let compare = |left: usize, right: usize| column.compare_at(left, column, right);
    let mut pivots = Vec::from_iter((0..SAMPLE_ROW_COUNT).map(|index| index * stride));
    pivots.sort_by(|&left, &right| compare(left, right));
    let [low, high] =
        [0, SAMPLE_ROW_COUNT.div_ceil(stride)].map(|offset| pivots[SAMPLE_ROW_COUNT / 2 + offset]);
    let is_selected = |row| compare(low, row).is_le() && compare(row, high).is_le();
    let sample = rows.filter(&Vec::from_iter((0..rows.row_count).map(is_selected)));
    encode_rows(&sample).len() as u64 * rows.row_count as u64 / sample.row_count as u64
}

/// Minimizes the chunks' headers plus the transmission time that one chunk adds at each hop. Every
/// frame has most of those headers, so a chunk of one frame or more fills whole frames.
fn choose_chunk_bytes(total_bytes: usize, hop_count: usize) -> usize {
    let best_bytes = (total_bytes * CHUNK_OVERHEAD_BYTES / hop_count.max(1)).isqrt();
    let frame_count = (best_bytes / MAX_FRAME_PAYLOAD_BYTES).clamp(1, MAX_CHUNK_FRAME_COUNT);
    // A short chunk also costs CPU time at every hop, so its headers count four times.
    let min_bytes = (2 * best_bytes).clamp(MIN_CHUNK_BYTES, 2 * MIN_CHUNK_BYTES);
    best_bytes.clamp(min_bytes, frame_count * MAX_FRAME_PAYLOAD_BYTES - FRAME_MARGIN_BYTES)
}

/// Encodes `rows`, in their order, as chunks that a relay can forward one at a time.
pub(super) fn encode_chunks(rows: &Batch, hop_count: usize) -> Vec<Bytes> {
    if rows.is_empty() {
        return Vec::new();
    }
    let sample_row_count = rows.row_count.min(SAMPLE_ROW_COUNT);
    let sample_start = (rows.row_count - sample_row_count) / 2;
    let sample = encode_batch(&rows.slice(sample_start..sample_start + sample_row_count));
    if sample_row_count == rows.row_count && sample.len() <= 2 * MIN_CHUNK_BYTES {
        return vec![sample.into()];
    }
    let total_bytes = sample.len() * rows.row_count / sample_row_count;
    let chunk_bytes = choose_chunk_bytes(total_bytes, hop_count);
    let chunk_row_count = (chunk_bytes * sample_row_count).div_ceil(sample.len());
    encode_ranges(rows, chunk_row_count, chunk_bytes)
}

/// Divides a range again if its rows are far larger than those of the sample.
fn encode_ranges(rows: &Batch, chunk_row_count: usize, chunk_bytes: usize) -> Vec<Bytes> {
    let encode_range = |range| {
        let rows = rows.slice(range);
        let chunk = encode_batch(&rows);
        if chunk.len() <= 2 * chunk_bytes || rows.row_count == 1 {
            return vec![chunk.into()];
        }
        encode_ranges(&rows, (rows.row_count * chunk_bytes).div_ceil(chunk.len()), chunk_bytes)
    };
    split_by_content(rows, chunk_row_count).flat_map(encode_range).collect()
}

/// Divides `rows` into ranges of slightly under `max_row_count` rows. A range ends before the row
/// with the least hash among its last few, so a few changed rows leave the other ranges unchanged.
fn split_by_content(rows: &Batch, max_row_count: usize) -> impl Iterator<Item = Range<usize>> {
    // Rounding keeps a small change of the sample from moving every boundary.
    let window_length = 1 << max_row_count.ilog2().saturating_sub(BOUNDARY_WINDOW_BITS);
    let max_row_count = max_row_count / window_length * window_length;
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut end = rows.row_count.min(start + max_row_count);
        if end < rows.row_count {
            let window = end + 1 - window_length..end + 1;
            let hashes = hash_rows(&rows.slice(window.clone()).columns, window_length);
            end = hashes.into_iter().zip(window).min()?.1;
        }
        (start < end).then(|| std::mem::replace(&mut start, end)..end)
    })
}

pub(super) fn list_ascending_keys(fields: &[Field], key_count: usize) -> Vec<SortKey> {
    let create_key =
        |field: &Field| SortKey { expr: field.to_expr(), is_descending: false, nulls_first: false };
    fields.iter().take(key_count).map(create_key).collect()
}

/// Sorts by the first `key_count` columns, in the order of `Column::compare_at`.
pub(super) fn sort_rows(
    rows: Batch,
    fields: &[Field],
    key_count: usize,
    context: &LocalContext,
) -> Result<Batch> {
    if rows.row_count < 2 || key_count == 0 {
        return Ok(rows);
    }
    let plan = Plan::empty(fields.to_vec()).sort(list_ascending_keys(fields, key_count), 0, None);
    Ok(apply_operator(&plan, vec![Relation::new(fields.to_vec(), rows)], context)?.batch)
}

/// Divides `0..length` among the trees of `route` by weight. Different `seed`s round differently,
/// so that many short inputs also divide by weight.
pub(super) fn split_by_weight(route: &Route, length: usize, seed: u64) -> Vec<Range<usize>> {
    let weights = route.trees.iter().map(|(_, weight)| usize::from(*weight).max(1));
    let total_weight: usize = weights.clone().sum();
    let rounding = seed as usize % total_weight;
    let (mut cumulative_weight, mut start) = (0, 0);
    let take_share = |weight| {
        cumulative_weight += weight;
        let end = (length * cumulative_weight + rounding) / total_weight;
        std::mem::replace(&mut start, end)..end
    };
    weights.map(take_share).collect()
}

#[cfg(test)]
mod tests {
    use cutwise_topology::Tree;
    use cutwise_types::{NodeId, Value, mix_bits};

    use super::*;

    #[test]
    fn shares_partition_the_input_for_every_rounding() {
        let tree = Tree { root: NodeId(0), parents: vec![None] };
        let route = Route { trees: [3, 1, 2].map(|weight| (tree.clone(), weight)).into() };
        for (length, seed) in (0..20).flat_map(|length| (0..6).map(move |seed| (length, seed))) {
            let covered: Vec<usize> =
                split_by_weight(&route, length, seed).into_iter().flatten().collect();
            assert_eq!(covered, Vec::from_iter(0..length));
        }
        assert_eq!(split_by_weight(&route, 60, 0), [0..30, 30..40, 40..60]);
    }

    #[test]
    fn chunks_keep_every_row_in_order() {
        let rows: Vec<_> =
            (0..5000).map(|index| vec![Value::Integer(mix_bits(index) as i64)]).collect();
        let chunks = encode_chunks(&Batch::from_rows(1, &rows), 3);
        assert!(chunks.len() > 1);
        let decoded: Vec<_> =
            chunks.iter().flat_map(|chunk| decode_rows(chunk, 1).unwrap().to_rows()).collect();
        assert_eq!(decoded, rows);
    }

    #[test]
    fn chunks_stay_short_where_keys_are_sparser_than_the_sample() {
        let keys =
            (0..40_000).chain((1..20_000).map(|index| (index << 20) + mix_bits(index) % 1000));
        let rows = Vec::from_iter(keys.map(|key| vec![Value::Integer(key as i64)]));
        let chunks = encode_chunks(&Batch::from_rows(1, &rows), 4);
        assert!(chunks.iter().all(|chunk| chunk.len() <= 2 * MAX_FRAME_PAYLOAD_BYTES));
        let decoded = chunks.iter().flat_map(|chunk| decode_rows(chunk, 1).unwrap().to_rows());
        assert_eq!(Vec::from_iter(decoded), rows);
    }

    #[test]
    fn measured_size_of_a_dense_set_is_near_its_encoded_size() {
        let keys = (0..200_000).map(|index| index * 7919 % 250_007);
        let rows =
            Vec::from_iter(keys.map(|key| [key / 40, key % 40].map(Value::Integer).to_vec()));
        let rows = Batch::from_rows(2, &rows);
        let ratio = measure_sorted_bytes(&rows) as f64 / encode_rows(&rows).len() as f64;
        assert!((0.7..1.4).contains(&ratio), "{ratio}");
    }

    #[test]
    fn a_removed_row_changes_few_chunks() {
        let mut rows: Vec<_> =
            (0..50_000).map(|index| vec![Value::Integer(mix_bits(index) as i64 >> 32)]).collect();
        let old_chunks = encode_chunks(&Batch::from_rows(1, &rows), 10);
        rows.remove(2000);
        let new_chunks = encode_chunks(&Batch::from_rows(1, &rows), 10);
        let changed_count = new_chunks.iter().filter(|chunk| !old_chunks.contains(chunk)).count();
        assert!(10 * changed_count < new_chunks.len(), "{changed_count} of {}", new_chunks.len());
    }
}
