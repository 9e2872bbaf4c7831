//! Compares snapshots by the content of their live rows, whatever their parts.
//!
//! Row ids, row counts and log positions do not identify content: a fragment that continues from a
//! backup or from a lagging copy revives deleted rows, and gives used row ids to other values.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::{Result, mix_bits, update_exact_hashes};
use itertools::{EitherOrBoth, Itertools};
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::{BLOCK_ROW_COUNT, Part, PartRows, SegmentId, SnapshotVersion, TableSnapshot};

/// The wrapping sum of a hash of each live row's id and values. Values that are equal in SQL but
/// distinguishable, such as 1.0 and 1.00, have different hashes.
pub type RowDigest = u64;

/// The first row id of a part, and its content.
type SegmentKey = (u64, SegmentId);

/// Computes the digests of successive snapshots, reading only the rows in which they differ.
#[derive(Clone, Default)]
pub struct DigestCache {
    /// The deleted rows, and the digest of the others.
    segments: BTreeMap<SegmentKey, (Option<Arc<RoaringBitmap>>, RowDigest)>,
}

impl DigestCache {
    /// `columns` must be the same in every call.
    pub fn compute_digest(
        &mut self,
        snapshot: &TableSnapshot,
        columns: &[usize],
    ) -> Result<RowDigest> {
        let (earlier_segments, mut total) = (std::mem::take(&mut self.segments), 0u64);
        for part in &snapshot.parts {
            let key = get_segment_key(part);
            let digest = match key.and_then(|key| earlier_segments.get(&key)) {
                Some((deleted, digest)) => {
                    let earlier = Part { deleted: deleted.clone(), ..part.clone() };
                    digest
                        .wrapping_add(sum_hashes(
                            subtract_part(part, &earlier).as_slice(),
                            columns,
                        )?)
                        .wrapping_sub(sum_hashes(
                            subtract_part(&earlier, part).as_slice(),
                            columns,
                        )?)
                }
                None => sum_hashes(std::slice::from_ref(part), columns)?,
            };
            self.segments.extend(key.map(|key| (key, (part.deleted.clone(), digest))));
            total = total.wrapping_add(digest);
        }
        Ok(total)
    }
}

/// Recognizes the rows of one snapshot at the start of another, also after a flush. Neither
/// creating nor checking it reads a large segment.
pub struct PrefixVersion {
    columns: Vec<usize>,
    row_id_limit: u64,
    row_count: u64,
    /// In ascending order.
    segment_versions: Vec<SnapshotVersion>,
    memory_digest: RowDigest,
}

impl PrefixVersion {
    pub fn new(snapshot: &TableSnapshot, columns: Vec<usize>) -> Result<Self> {
        let (segments, memory_parts): (Vec<Part>, Vec<Part>) =
            snapshot.parts.iter().cloned().partition(|part| get_segment_key(part).is_some());
        Ok(Self {
            row_id_limit: snapshot.next_row_id(),
            row_count: snapshot.count_live_rows(),
            segment_versions: segments.iter().map(Part::compute_version).sorted().collect(),
            memory_digest: sum_hashes(&memory_parts, &columns)?,
            columns,
        })
    }

    /// Returns the rows that `snapshot` has gained, or `None` if any other row may differ.
    pub fn find_appended_rows(&self, snapshot: &TableSnapshot) -> Result<Option<TableSnapshot>> {
        let mut prefix = snapshot.select_row_range(0..self.row_id_limit);
        let (row_count, part_count) = (prefix.count_live_rows(), prefix.parts.len());
        prefix.parts.retain(|part| {
            get_segment_key(part).is_none()
                || self.segment_versions.binary_search(&part.compute_version()).is_err()
        });
        let is_equal = row_count == self.row_count
            && part_count - prefix.parts.len() == self.segment_versions.len()
            && sum_hashes(&prefix.parts, &self.columns)? == self.memory_digest;
        Ok(is_equal.then(|| snapshot.select_rows_from(self.row_id_limit)))
    }
}

impl TableSnapshot {
    /// Returns the ids of the rows that are live in only one snapshot, or differ in `columns`.
    pub fn find_changed_rows(&self, other: &Self, columns: &[usize]) -> Result<RoaringTreemap> {
        let (own_parts, other_parts) =
            (self.subtract_segments(other), other.subtract_segments(self));
        hash_rows(&own_parts, columns).process_results(|own_rows| {
            hash_rows(&other_parts, columns).process_results(|other_rows| {
                let pairs = own_rows.merge_join_by(other_rows, |own, other| own.0.cmp(&other.0));
                pairs
                    .filter(|pair| !matches!(pair, EitherOrBoth::Both(own, other) if own == other))
                    .map(|pair| pair.into_left().0)
                    .collect()
            })
        })?
    }

    /// Returns the parts without the rows that `other` has in the same segment.
    fn subtract_segments(&self, other: &Self) -> Vec<Part> {
        let segments: BTreeMap<_, _> =
            other.parts.iter().filter_map(|part| Some((get_segment_key(part)?, part))).collect();
        let subtract = |part: &Part| match get_segment_key(part).and_then(|key| segments.get(&key))
        {
            Some(other_part) => subtract_part(part, other_part),
            None => Some(part.clone()),
        };
        self.parts.iter().filter_map(subtract).collect()
    }
}

fn get_segment_key(part: &Part) -> Option<SegmentKey> {
    let PartRows::Segment(segment) = &part.rows else { return None };
    Some((part.first_row_id, segment.id()))
}

/// Returns the rows that are live in `part` and deleted in `other`, which has the same segment.
fn subtract_part(part: &Part, other: &Part) -> Option<Part> {
    part.select_live_rows(other.deleted.as_deref()?)
}

fn sum_hashes(parts: &[Part], columns: &[usize]) -> Result<RowDigest> {
    hash_rows(parts, columns).fold_ok(0, |sum: u64, (_, hash)| sum.wrapping_add(hash))
}

/// Yields the id and the hash of each live row, in ascending order of ids.
fn hash_rows(parts: &[Part], columns: &[usize]) -> impl Iterator<Item = Result<(u64, u64)>> {
    parts.iter().map(|part| hash_part(part, columns)).flatten_ok()
}

fn hash_part(part: &Part, columns: &[usize]) -> Result<Vec<(u64, u64)>> {
    let open_reader = |&index: &usize| match &part.rows {
        PartRows::Segment(segment) => segment.open_column(index),
        PartRows::Memory(_) => Ok(None),
    };
    let readers: Vec<_> = columns.iter().map(open_reader).try_collect()?;
    let mut live_rows = Vec::with_capacity(part.count_live_rows());
    for start in (0..part.row_count()).step_by(BLOCK_ROW_COUNT) {
        let rows = start..part.row_count().min(start + BLOCK_ROW_COUNT);
        if part.count_deleted_rows(rows.clone()) == rows.len() {
            continue;
        }
        let row_ids = part.list_row_ids(rows.clone());
        let mut block: Vec<(u64, u64)> = row_ids.map(|id| (id, mix_bits(id))).collect();
        for (&index, reader) in columns.iter().zip(&readers) {
            let column = match reader {
                Some(reader) => Arc::new(reader.read_block(start / BLOCK_ROW_COUNT)?),
                None => part.read(&[index], rows.clone())?.columns.swap_remove(0),
            };
            update_exact_hashes(&column, block.iter_mut().map(|(_, hash)| hash));
        }
        match part.find_live_rows(rows) {
            Some(offsets) => live_rows.extend(offsets.iter().map(|&row| block[row as usize])),
            None => live_rows.extend(block),
        }
    }
    live_rows.sort_by_key(|&(row_id, _)| row_id);
    Ok(live_rows)
}

#[cfg(test)]
mod tests {
    use cutwise_types::{Batch, Numeric, Value};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Segment;

    /// For each row id, the index of its value, or `None` if it is deleted.
    type Rows = Vec<Option<usize>>;

    /// Cuts `rows` into parts at random.
    fn create_snapshot(rows: &Rows, segment_share: f64, random: &mut ChaCha8Rng) -> TableSnapshot {
        let values = [
            Value::Null,
            Value::Numeric(Numeric::new(10, 1)),
            Value::Numeric(Numeric::new(100, 2)),
            Value::Numeric(Numeric::new(u128::MAX, 1)),
        ];
        let length = random.random_range(1..4);
        let create_part = |(index, rows): (usize, &[Option<usize>])| {
            let cells = rows.iter().map(|row| [values[row.unwrap_or(1)].clone()]);
            let batch = Batch::from_rows(1, &cells.collect_vec());
            let deleted = rows.iter().positions(Option::is_none).map(|offset| offset as u32);
            Part {
                first_row_id: (index * length) as u64,
                deleted: Some(Arc::new(deleted.collect())),
                rows: match random.random_bool(segment_share) {
                    true => PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap()),
                    false => PartRows::Memory(batch),
                },
            }
        };
        TableSnapshot { parts: rows.chunks(length).enumerate().map(create_part).collect() }
    }

    #[test]
    fn snapshots_compare_by_their_rows_and_not_by_their_parts() {
        let (mut random, mut cache) = (ChaCha8Rng::seed_from_u64(1), DigestCache::default());
        let mut rows: Rows = vec![Some(1); 6];
        for _ in 0..500 {
            let earlier_rows = rows.clone();
            for _ in 0..random.random_range(0..3) {
                rows[random.random_range(0..6)] = random.random_range(0..5usize).checked_sub(1);
            }
            let [earlier, current] =
                [&earlier_rows, &rows].map(|rows| create_snapshot(rows, 0.7, &mut random));
            let expected: RoaringTreemap =
                (0..6).filter(|&id| rows[id as usize] != earlier_rows[id as usize]).collect();
            assert_eq!(current.find_changed_rows(&earlier, &[0]).unwrap(), expected);
            let digests =
                [&earlier, &current].map(|rows| cache.compute_digest(rows, &[0]).unwrap());
            assert_eq!(digests[0] == digests[1], expected.is_empty());
            let version = PrefixVersion::new(&earlier, vec![0]).unwrap();
            assert!(expected.is_empty() || version.find_appended_rows(&current).unwrap().is_none());
        }
    }

    #[test]
    fn prefix_is_recognized_after_a_flush() {
        let (mut random, mut rows) = (ChaCha8Rng::seed_from_u64(1), vec![Some(2), None, Some(0)]);
        let version = PrefixVersion::new(&create_snapshot(&rows, 0.0, &mut random), vec![0]);
        rows.extend([Some(1), Some(3)]);
        let appended =
            version.unwrap().find_appended_rows(&create_snapshot(&rows, 1.0, &mut random));
        assert_eq!(appended.unwrap().unwrap().list_live_row_ids(), (3..5).collect());
    }
}
