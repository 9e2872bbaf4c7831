//! Finds the factors in which two snapshots of a fragment differ, without keeping their rows.
//!
//! The hash of a factor is the sum of the 128-bit hashes of its rows. It does not depend on the
//! order of the rows or on the parts that store them, so a compaction changes no factor.

use std::num::Wrapping;
use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_segment::{Part, PartRows, SegmentId, SnapshotVersion, TableSnapshot};
use cutwise_types::Result;
use itertools::Itertools;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128;

use crate::load::{ColumnIndexes, Row, get_factor_id, iterate_live_offsets, visit_rows};

type FactorHash = (i64, Wrapping<u128>);

/// One digest for each part of a snapshot, in the same order.
#[derive(Clone)]
pub struct FragmentDigest(Vec<Arc<PartDigest>>);

struct PartDigest {
    version: SnapshotVersion,
    segment: Option<SegmentId>,
    deleted: Arc<RoaringBitmap>,
    /// Over the live rows, in ascending order of `factor_id`.
    hashes: Vec<FactorHash>,
    _reservation: Reservation,
}

/// Reads one snapshot of a fragment.
pub struct FragmentReader<'a> {
    pub snapshot: &'a TableSnapshot,
    pub column_indexes: ColumnIndexes,
    pub memory: &'a MemoryBudget,
}

impl FragmentReader<'_> {
    pub fn read_all_rows(
        &self,
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<FragmentDigest> {
        let read_part = |part| {
            self.create_digest(part, self.hash_rows(part, iterate_live_offsets(part), &mut visit)?)
        };
        self.snapshot.parts.iter().map(read_part).try_collect().map(FragmentDigest)
    }

    /// Reads only the new parts, and the rows whose delete markers differ from those of `earlier`.
    pub fn update_digest(&self, earlier: &FragmentDigest) -> Result<FragmentDigest> {
        let update_part = |part: &Part| {
            let (version, segment) = (part.compute_version(), get_segment_id(part));
            if let Some(digest) = earlier.0.iter().find(|digest| digest.version == version) {
                return Ok(digest.clone());
            }
            let hash_rows = |offsets: &mut dyn Iterator<Item = usize>| {
                self.hash_rows(part, offsets, |_| Ok(()))
            };
            let Some(other) =
                earlier.0.iter().find(|digest| segment.is_some() && digest.segment == segment)
            else {
                return self.create_digest(part, hash_rows(&mut iterate_live_offsets(part))?);
            };
            let hash_difference = |left: &RoaringBitmap, right: &RoaringBitmap| {
                hash_rows(&mut (left - right).into_iter().map(|offset| offset as usize))
            };
            let deleted = part.deleted.clone().unwrap_or_default();
            let mut hashes = other.hashes.clone();
            hashes.extend(hash_difference(&other.deleted, &deleted)?);
            hashes.extend(hash_difference(&deleted, &other.deleted)?.into_iter().map(negate_hash));
            self.create_digest(part, hashes)
        };
        self.snapshot.parts.iter().map(update_part).try_collect().map(FragmentDigest)
    }

    /// Visits the rows of the ascending `factor_ids`. `digest` is that of this snapshot.
    pub fn read_factors(
        &self,
        digest: &FragmentDigest,
        factor_ids: &[i64],
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        for (part, digest) in self.snapshot.parts.iter().zip(&digest.0) {
            let is_in_part = |id| digest.hashes.binary_search_by_key(id, |&(id, _)| id).is_ok();
            if factor_ids.iter().any(is_in_part) {
                let ids = part.read(&self.column_indexes[..1], 0..part.row_count())?;
                let offsets = iterate_live_offsets(part).filter(|&offset| {
                    let id = ids.columns[0].get_value(offset).as_integer();
                    id.is_some_and(|id| factor_ids.binary_search(&id).is_ok())
                });
                visit_rows(part, &self.column_indexes, offsets, |row| visit(&row))?;
            }
        }
        Ok(())
    }

    fn hash_rows(
        &self,
        part: &Part,
        offsets: impl Iterator<Item = usize>,
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<Vec<FactorHash>> {
        let (mut hashes, mut buffer) = (Vec::<FactorHash>::new(), Vec::new());
        visit_rows(part, &self.column_indexes, offsets, |row| {
            buffer.clear();
            postcard::to_io(&row, &mut buffer).expect("writing to a vector cannot fail");
            let (id, hash) = (get_factor_id(&row)?, Wrapping(xxh3_128(&buffer)));
            match hashes.last_mut() {
                Some((last_id, sum)) if *last_id == id => *sum += hash,
                _ => hashes.push((id, hash)),
            }
            visit(&row)
        })?;
        Ok(hashes)
    }

    fn create_digest(&self, part: &Part, hashes: Vec<FactorHash>) -> Result<Arc<PartDigest>> {
        let hashes = sum_hashes(hashes);
        Ok(Arc::new(PartDigest {
            version: part.compute_version(),
            segment: get_segment_id(part),
            deleted: part.deleted.clone().unwrap_or_default(),
            _reservation: self.memory.reserve(size_of::<FactorHash>() * hashes.capacity())?,
            hashes,
        }))
    }
}

impl FragmentDigest {
    /// Returns the ids of the added, changed and deleted factors, in ascending order.
    pub fn list_changed_factors(&self, other: &Self) -> Vec<i64> {
        let hashes =
            self.iterate_own_hashes(other).chain(other.iterate_own_hashes(self).map(negate_hash));
        sum_hashes(hashes.collect()).into_iter().map(|(id, _)| id).collect()
    }

    /// Skips the parts that `other` has too.
    fn iterate_own_hashes(&self, other: &Self) -> impl Iterator<Item = FactorHash> {
        let parts =
            self.0.iter().filter(|part| other.0.iter().all(|other| other.version != part.version));
        parts.flat_map(|part| part.hashes.iter().copied())
    }
}

/// Adds the hashes of each factor, and omits the factors whose hashes cancel.
fn sum_hashes(mut hashes: Vec<FactorHash>) -> Vec<FactorHash> {
    // The stable sort merges sorted runs in linear time.
    hashes.sort_by_key(|&(id, _)| id);
    hashes.dedup_by(|(id, hash), (kept_id, sum)| {
        if id == kept_id {
            *sum += *hash;
        }
        id == kept_id
    });
    hashes.retain(|(_, sum)| sum.0 != 0);
    hashes.shrink_to_fit();
    hashes
}

fn negate_hash((id, hash): FactorHash) -> FactorHash {
    (id, -hash)
}

fn get_segment_id(part: &Part) -> Option<SegmentId> {
    match &part.rows {
        PartRows::Segment(segment) => Some(segment.id()),
        PartRows::Memory(_) => None,
    }
}
