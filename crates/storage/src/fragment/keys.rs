//! Key look-ups and primary key checks.
//!
//! The keys that are looked up are hashed, and the stored rows probe them. Zone maps and key
//! indexes skip the segments and blocks that hold none of the keys.

use std::cell::OnceCell;
use std::ops::Range;

use cutwise_segment::{KeyHashes, Part, PartRows, TableSnapshot, Zone};
use cutwise_types::{
    Batch, Column, Error, Result, SqlState, TableSchema, Value, format_value, hash_rows,
};
use hashbrown::HashTable;

/// With more keys, only their range is compared with the zone maps.
const MAX_SORTED_KEY_COUNT: usize = 4096;

/// Returns, for each row of `keys`, the id of a live row whose `key_columns` equal it. CPU-bound.
pub fn find_rows_by_key(
    snapshot: &TableSnapshot,
    key_columns: &[usize],
    keys: &Batch,
) -> Result<Vec<Option<u64>>> {
    KeySet::new(keys.clone()).find_rows(&snapshot.parts, key_columns)
}

pub(crate) struct KeySet {
    keys: Batch,
    hashes: Vec<u64>,
    sorted_hashes: OnceCell<KeyHashes>,
    /// The first row with each key.
    distinct_rows: HashTable<u32>,
    /// Each later row with the key of an earlier row, and that earlier row.
    duplicates: Vec<(usize, usize)>,
    filters: Vec<ZoneFilter>,
}

/// What is known of the values of one key column.
enum ZoneFilter {
    SortedValues(Vec<Value>),
    Range(Option<(Value, Value)>),
}

impl ZoneFilter {
    fn new(column: &Column) -> Self {
        if column.len() > MAX_SORTED_KEY_COUNT {
            return Self::Range(Zone::from_column(column).range);
        }
        let mut values = column.to_values();
        values.sort_by(Value::compare);
        Self::SortedValues(values)
    }

    fn may_match(&self, zone: Option<&Zone>) -> bool {
        let Some((zone_min, zone_max)) = zone.and_then(|zone| zone.range.as_ref()) else {
            return true;
        };
        match self {
            Self::SortedValues(values) => values
                .get(values.partition_point(|value| value.compare(zone_min).is_lt()))
                .is_some_and(|value| value.compare(zone_max).is_le()),
            Self::Range(range) => range.as_ref().is_none_or(|(min, max)| {
                min.compare(zone_max).is_le() && max.compare(zone_min).is_ge()
            }),
        }
    }
}

fn are_rows_equal(left: &Batch, left_row: usize, right: &Batch, right_row: usize) -> bool {
    let mut pairs = left.columns.iter().zip(&right.columns);
    pairs.all(|(left, right)| left.compare_at(left_row, right, right_row).is_eq())
}

impl KeySet {
    pub fn new(keys: Batch) -> Self {
        let hashes = hash_rows(&keys.columns, keys.row_count);
        let mut distinct_rows = HashTable::<u32>::with_capacity(keys.row_count);
        let mut duplicates = Vec::new();
        for (row, &hash) in hashes.iter().enumerate() {
            let has_key = |&other: &u32| are_rows_equal(&keys, row, &keys, other as usize);
            let entry = distinct_rows.entry(hash, has_key, |&other| hashes[other as usize]);
            let first_row = *entry.or_insert(row as u32).get() as usize;
            if first_row != row {
                duplicates.push((row, first_row));
            }
        }
        let filters = keys.columns.iter().map(|column| ZoneFilter::new(column)).collect();
        Self { keys, hashes, sorted_hashes: OnceCell::new(), distinct_rows, duplicates, filters }
    }

    /// Reads the primary keys of the live rows of `part`, and checks that they are distinct.
    pub fn from_part(schema: &TableSchema, part: &Part) -> Result<Self> {
        let keys = Self::new(part.read_live(&schema.primary_key, 0..part.row_count())?);
        match keys.duplicates.first() {
            Some(&(row, _)) => Err(create_duplicate_key_error(schema, &keys.keys, row)),
            None => Ok(keys),
        }
    }

    /// Fails with 23505 if a live row of `parts` has one of the keys.
    pub fn check_absent(&self, schema: &TableSchema, parts: &[Part]) -> Result<()> {
        match self.find_rows(parts, &schema.primary_key)?.iter().position(Option::is_some) {
            Some(row) => Err(create_duplicate_key_error(schema, &self.keys, row)),
            None => Ok(()),
        }
    }

    pub fn find_rows(&self, parts: &[Part], key_columns: &[usize]) -> Result<Vec<Option<u64>>> {
        let mut row_ids = vec![None; self.keys.row_count];
        for part in parts {
            for rows in self.list_candidate_blocks(part, key_columns)? {
                self.probe_block(part, rows, key_columns, &mut row_ids)?;
            }
        }
        for &(row, first_row) in &self.duplicates {
            row_ids[row] = row_ids[first_row];
        }
        Ok(row_ids)
    }

    fn list_candidate_blocks(
        &self,
        part: &Part,
        key_columns: &[usize],
    ) -> Result<Vec<Range<usize>>> {
        let PartRows::Segment(segment) = &part.rows else {
            return Ok(std::iter::once(0..part.row_count()).collect());
        };
        let filters = || self.filters.iter().zip(key_columns);
        if !filters().all(|(filter, &column)| filter.may_match(segment.get_zone(column))) {
            return Ok(Vec::new());
        }
        let may_match = |&block: &usize| {
            filters()
                .all(|(filter, &column)| filter.may_match(segment.get_block_zone(column, block)))
        };
        let get_hashes = || self.sorted_hashes.get_or_init(|| KeyHashes::new(self.hashes.clone()));
        let blocks = match segment.find_key_blocks(key_columns, get_hashes) {
            Some(blocks) => blocks,
            None => {
                let blocks: Vec<usize> = (0..segment.block_count()).filter(may_match).collect();
                segment.record_key_scan(key_columns, &blocks, get_hashes)?;
                blocks
            }
        };
        Ok(blocks.into_iter().map(|block| segment.get_block_rows(block)).collect())
    }

    fn probe_block(
        &self,
        part: &Part,
        rows: Range<usize>,
        key_columns: &[usize],
        row_ids: &mut [Option<u64>],
    ) -> Result<()> {
        let block = part.read(key_columns, rows.clone())?;
        for (block_row, hash) in hash_rows(&block.columns, block.row_count).into_iter().enumerate()
        {
            let has_key = |&row: &u32| {
                self.hashes[row as usize] == hash
                    && are_rows_equal(&self.keys, row as usize, &block, block_row)
            };
            let offset = rows.start + block_row;
            if let Some(&row) = self.distinct_rows.find(hash, has_key)
                && part.count_deleted_rows(offset..offset + 1) == 0
            {
                row_ids[row as usize] = Some(part.get_row_id(offset));
            }
        }
        Ok(())
    }
}

/// Checks each of `parts[first_new_index..]` against itself and all parts before it.
pub(crate) fn check_primary_key(
    schema: &TableSchema,
    parts: &[Part],
    first_new_index: usize,
) -> Result<()> {
    if schema.primary_key.is_empty() {
        return Ok(());
    }
    (first_new_index..parts.len()).try_for_each(|index| {
        KeySet::from_part(schema, &parts[index])?.check_absent(schema, &parts[..index])
    })
}

/// As [`check_primary_key`], for rows that were written without the key and may have NULLs in it.
pub fn check_added_key(schema: &TableSchema, parts: &[Part], first_new_index: usize) -> Result<()> {
    for part in &parts[first_new_index..] {
        let keys = part.read_live(&schema.primary_key, 0..part.row_count())?;
        if keys.columns.iter().any(|column| column.count_nulls() > 0) {
            let message = format!("the primary key of table \"{}\" has a NULL", schema.name);
            return Err(Error::new(SqlState::NOT_NULL_VIOLATION, message));
        }
    }
    check_primary_key(schema, parts, first_new_index)
}

pub fn create_duplicate_key_error(schema: &TableSchema, keys: &Batch, row: usize) -> Error {
    let columns = schema.primary_key.iter().map(|&index| &schema.columns[index]);
    let (names, values): (Vec<&str>, Vec<String>) = columns
        .zip(keys.get_row(row))
        .map(|(column, value)| (column.name.as_str(), format_value(&value, &column.data_type)))
        .unzip();
    let message =
        format!("duplicate key value violates unique constraint \"{}_pkey\"", schema.name);
    let detail = format!("key ({})=({}) already exists", names.join(", "), values.join(", "));
    Error::new(SqlState::UNIQUE_VIOLATION, message).with_restricted_detail(schema.id, detail)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwise_segment::Segment;

    use super::*;

    fn create_keys(keys: impl IntoIterator<Item = i64>) -> Batch {
        let to_row = |key: i64| [Value::Text(format!("m{}", key % 7).into()), Value::Integer(key)];
        Batch::from_rows(2, &keys.into_iter().map(to_row).collect::<Vec<_>>())
    }

    fn create_part() -> Part {
        let segment = Segment::open(Segment::encode(&create_keys(0..50_000))).unwrap();
        let deleted = Some(Arc::new([9].into()));
        Part { first_row_id: 100, rows: PartRows::Segment(segment), deleted }
    }

    #[test]
    fn lookup_finds_live_rows_for_repeated_keys() {
        let snapshot = TableSnapshot { parts: vec![create_part()] };
        let row_ids = find_rows_by_key(&snapshot, &[0, 1], &create_keys([49_999, 9, -1, 3, 3]));
        assert_eq!(row_ids.unwrap(), [Some(50_099), None, None, Some(103), Some(103)]);
    }

    #[test]
    fn zone_maps_skip_the_blocks_between_distant_keys() {
        let keys = KeySet::new(create_keys([3, 49_999]));
        assert_eq!(keys.list_candidate_blocks(&create_part(), &[0, 1]).unwrap().len(), 2);
    }
}
