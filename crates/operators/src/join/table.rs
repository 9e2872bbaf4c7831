//! The index of a join's build side.
//!
//! A lookup costs its cache misses, so the index is as small as the keys allow. Integer keys are
//! first tested in a bitmap, and dense unique ones need nothing else.

use cutwise_algebra::JoinKey;
use cutwise_types::simd::{find_min_max, fold_slice, gather_clamped, map_pairs, map_slice};
use cutwise_types::{Batch, ColumnData, find_set_indexes};

use crate::keys::{ABSENT, KeyPacker, KeyTable, ValueSet};
use crate::relation::take_indexes;

/// A smaller table stays in the cache as it is.
const MIN_COMPACTED_ROW_COUNT: usize = 4096;
/// Rows are arranged by key if the range of the keys is under this many times their number.
const MAX_SPAN_PER_ROW: usize = 2;
/// A filter that passed over half of a chunk's rows is not tried for this many chunks.
const FILTER_BACKOFF_CHUNK_COUNT: u32 = 31;
/// Keys are nearly unique if there are this many for each further row.
const KEYS_PER_REPEAT: usize = 8;

pub(super) struct JoinTable {
    packer: Option<KeyPacker>,
    /// The keys, if they are many integers.
    filter: Option<ValueSet>,
    backoff_count: u32,
    keys: KeyTable,
    layout: RowLayout,
}

enum RowLayout {
    /// The row of a key is its packed form.
    ByKey,
    /// The row of a key is its id.
    ById,
    /// The rows with key id `i` are `rows[offsets[i]..offsets[i + 1]]`.
    Grouped { offsets: Vec<u32>, rows: Vec<u32> },
}

impl JoinTable {
    /// The most memory that the table of `row_count` rows and `key_count` keys usually takes.
    pub fn estimate_bytes(row_count: usize, key_count: usize) -> usize {
        row_count * (16 + 48 * key_count)
    }

    /// If the join outputs only matched build rows, it may pass them as `movable_rows`. The table may
    /// then reorder them, and insert up to as many rows that match nothing.
    pub fn new(row_keys: &Batch, movable_rows: Option<&mut Batch>) -> Self {
        let is_large = row_keys.row_count >= MIN_COMPACTED_ROW_COUNT;
        let packer = (row_keys.columns.len() > usize::from(!is_large))
            .then(|| KeyPacker::new(row_keys))
            .flatten();
        let row_keys =
            &packer.as_ref().map_or_else(|| row_keys.clone(), |packer| packer.pack_keys(row_keys));
        let filter = (is_large && get_integers(row_keys).is_some())
            .then(|| ValueSet::new(row_keys.columns[0].clone()));
        let mut keys = KeyTable::new(row_keys.columns.len());
        let layout = if let Some(rows) = movable_rows.filter(|_| is_large && packer.is_some())
            && let Some(sources) = get_integers(row_keys).and_then(arrange_by_key)
        {
            *rows = rows.take(&sources);
            RowLayout::ByKey
        } else {
            group_rows(&keys.insert_keys(row_keys), keys.key_count())
        };
        Self { packer, filter, backoff_count: 0, keys, layout }
    }

    /// Returns the build row of each of `key_ids`, or `None` unless all keys are unique.
    pub fn find_unique_rows(&self, key_ids: impl FnOnce() -> Vec<u32>) -> Option<Vec<u32>> {
        let RowLayout::Grouped { rows, .. } = &self.layout else { return Some(key_ids()) };
        (self.keys.key_count() == rows.len()).then(|| take_indexes(rows, &key_ids()))
    }

    /// Returns the key id of each probe row, or [`ABSENT`] if no build row has an equal key.
    pub fn find_key_ids(&mut self, probe_keys: &Batch, join_keys: &[JoinKey]) -> Vec<u32> {
        let packed = self.packer.as_ref().map(|packer| packer.pack_keys(probe_keys));
        let mut ids = self.find_ids(packed.as_ref().unwrap_or(probe_keys));
        for (column, _) in
            probe_keys.columns.iter().zip(join_keys).filter(|(_, key)| !key.nulls_equal)
        {
            for (id, &is_null) in ids.iter_mut().zip(column.nulls.as_deref().unwrap_or_default()) {
                *id = if is_null { ABSENT } else { *id };
            }
        }
        ids
    }

    fn find_ids(&mut self, keys: &Batch) -> Vec<u32> {
        self.backoff_count = self.backoff_count.saturating_sub(1);
        let Some(filter) = self.filter.as_mut().filter(|_| self.backoff_count == 0) else {
            return self.keys.find_ids(keys);
        };
        if let (RowLayout::ByKey, Some(rows)) = (&self.layout, get_integers(keys)) {
            let is_member = filter.test_values(&keys.columns[0], true);
            return map_pairs(
                rows,
                &is_member,
                |row, is_member| if is_member { row as u32 } else { ABSENT },
            );
        }
        let candidates = find_set_indexes(&filter.test_values(&keys.columns[0], false));
        if 2 * candidates.len() > keys.row_count {
            self.backoff_count = FILTER_BACKOFF_CHUNK_COUNT + 1;
        }
        let mut ids = vec![ABSENT; keys.row_count];
        for (&row, id) in candidates.iter().zip(self.keys.find_ids(&keys.take(&candidates))) {
            ids[row as usize] = id;
        }
        ids
    }

    /// Counts the build rows that have each of `key_ids`. Returns zero if the keys are unique.
    pub fn count_repeated_matches(&self, key_ids: &[u32]) -> u64 {
        let Some((offsets, _)) = self.get_repeated_keys() else { return 0 };
        fold_slice(&find_lists(offsets, key_ids).1, 0, |sum, length| sum + u64::from(length))
    }

    /// Returns each of `probe_rows` once for each build row of its id in `key_ids`, and those build
    /// rows. Returns `None` unless nearly all ids have one row, so that the work is mostly copying.
    pub fn pair_nearly_unique_rows(
        &self,
        probe_rows: &[u32],
        key_ids: impl FnOnce() -> Vec<u32>,
    ) -> Option<[Vec<u32>; 2]> {
        let is_nearly_unique =
            |pair_count, key_count| pair_count - key_count <= key_count / KEYS_PER_REPEAT;
        let (offsets, rows) = self
            .get_repeated_keys()
            .filter(|(_, rows)| is_nearly_unique(rows.len(), self.keys.key_count()))?;
        let (starts, lengths) = find_lists(offsets, &key_ids());
        let pair_count = fold_slice(&lengths, 0, |sum, length| sum + length as usize);
        if !is_nearly_unique(pair_count, probe_rows.len()) {
            return None;
        }
        let first_rows = gather_clamped(rows, &starts, |start| start as usize);
        let (mut pairs, mut copied_count) = ([(); 2].map(|()| Vec::with_capacity(pair_count)), 0);
        for index in find_set_indexes(&map_slice(&lengths, |length| length > 1)) {
            let index = index as usize;
            pairs[0].extend_from_slice(&probe_rows[copied_count..index]);
            pairs[1].extend_from_slice(&first_rows[copied_count..index]);
            pairs[1].extend_from_slice(&rows[starts[index] as usize..][..lengths[index] as usize]);
            let length = pairs[1].len();
            pairs[0].resize(length, probe_rows[index]);
            copied_count = index + 1;
        }
        pairs[0].extend_from_slice(&probe_rows[copied_count..]);
        pairs[1].extend_from_slice(&first_rows[copied_count..]);
        Some(pairs)
    }

    /// Returns the fields of [`RowLayout::Grouped`], or `None` if the keys are unique.
    pub fn get_repeated_keys(&self) -> Option<(&[u32], &[u32])> {
        let RowLayout::Grouped { offsets, rows } = &self.layout else { return None };
        (self.keys.key_count() < rows.len()).then_some((offsets, rows))
    }

    /// Returns the build rows, at least one, that have the key. The keys must not be unique.
    #[inline]
    pub fn get_rows(&self, key_id: u32) -> &[u32] {
        let RowLayout::Grouped { offsets, rows } = &self.layout else {
            unreachable!("the keys are unique")
        };
        &rows[offsets[key_id as usize] as usize..offsets[key_id as usize + 1] as usize]
    }
}

/// Returns the start and the length of the rows of each of `key_ids`. [`ABSENT`] has none.
fn find_lists(offsets: &[u32], key_ids: &[u32]) -> (Vec<u32>, Vec<u32>) {
    let [starts, ends] =
        [0, 1].map(|step| gather_clamped(&offsets[step..], key_ids, |id| id as usize));
    let lengths = map_pairs(&starts, &ends, |start, end| end - start);
    (starts, lengths)
}

/// Returns `None` unless `keys` is one column of integers without NULL.
fn get_integers(keys: &Batch) -> Option<&[i64]> {
    let [column] = &keys.columns[..] else { return None };
    if let (ColumnData::Integer(values), None) = (&column.data, &column.nulls) {
        Some(values)
    } else {
        None
    }
}

/// Returns the row of each packed key, and any row for an absent one, if `keys` are dense and unique.
fn arrange_by_key(keys: &[i64]) -> Option<Vec<u32>> {
    let max_key =
        Some(find_min_max(keys)?.1 as usize).filter(|&key| key < MAX_SPAN_PER_ROW * keys.len())?;
    let mut rows = vec![ABSENT; max_key + 1];
    let are_unique = (0..)
        .zip(keys)
        .all(|(row, &key)| std::mem::replace(&mut rows[key as usize], row) == ABSENT);
    are_unique.then(|| map_slice(&rows, |row| if row == ABSENT { 0 } else { row }))
}

fn group_rows(ids: &[u32], key_count: usize) -> RowLayout {
    if key_count == ids.len() && ids.is_sorted() {
        return RowLayout::ById;
    }
    let mut offsets = vec![0; key_count + 1];
    ids.iter().for_each(|&id| offsets[id as usize] += 1);
    let mut end = 0;
    for offset in &mut offsets {
        end += *offset;
        *offset = end;
    }
    let mut rows = vec![0; ids.len()];
    for (row, &id) in ids.iter().enumerate().rev() {
        offsets[id as usize] -= 1;
        rows[offsets[id as usize] as usize] = row as u32;
    }
    RowLayout::Grouped { offsets, rows }
}
