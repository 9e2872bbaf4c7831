//! The uncommitted changes of a transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cutwise_catalog::{CatalogSnapshot, SchemaTransaction};
use cutwise_segment::{FIRST_PROVISIONAL_ROW_ID, Part, PartRows, TableSnapshot};
use cutwise_storage::find_rows_by_key;
use cutwise_types::{
    Batch, Error, NodeId, Result, SqlState, TableId, TableSchema, Value, compare_rows, hash_rows,
};
use hashbrown::HashTable;
use roaring::RoaringTreemap;

use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;

/// Bounds the memory of a key check, which has no reservation.
const MAX_CHECKED_ROW_COUNT: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct WriteSet {
    pub ddl: SchemaTransaction,
    /// The names that `ddl` expects only for a foreign key, or for privileges on all relations.
    pub implicit_relations: BTreeSet<String>,
    /// The tables that its new foreign keys refer to.
    pub referenced_tables: BTreeSet<String>,
    /// `base_catalog` with `ddl` applied and with the same version, if there is any DDL.
    pub catalog: Option<Arc<CatalogSnapshot>>,
    pub base_catalog: Option<Arc<CatalogSnapshot>>,
    pub tables: BTreeMap<TableId, Arc<TableWrites>>,
    /// The tables that have writes on each other home.
    pub routed_tables: BTreeMap<NodeId, BTreeSet<TableId>>,
    /// The tables whose rows on all homes one statement has deleted.
    pub emptied_tables: BTreeMap<TableId, super::refills::EmptiedTable>,
    pub dropped_temporary_tables: BTreeSet<TableId>,
}

impl WriteSet {
    pub fn is_empty(&self) -> bool {
        self.ddl.changes.is_empty()
            && self.tables.is_empty()
            && self.routed_tables.is_empty()
            && self.emptied_tables.is_empty()
            && self.dropped_temporary_tables.is_empty()
    }

    /// Returns `snapshot`, a fragment on this node, as the transaction sees it.
    pub fn overlay_snapshot(
        &self,
        table: TableId,
        snapshot: TableSnapshot,
    ) -> Result<TableSnapshot> {
        if table >= FIRST_PROVISIONAL_TABLE_ID
            && self.routed_tables.values().any(|tables| tables.contains(&table))
        {
            return Err(Error::unsupported(
                "reading a table in the transaction that creates it with rows on other nodes",
            ));
        }
        match self.tables.get(&table) {
            Some(writes) => writes.overlay_snapshot(snapshot),
            None => Ok(snapshot),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.tables.values().map(|writes| writes.estimate_bytes()).sum()
    }

    /// Returns the memory that a clone keeps for itself once the original changes. Rows stay shared.
    pub fn estimate_clone_bytes(&self) -> usize {
        let estimate_table = |writes: &Arc<TableWrites>| {
            let part_bytes = size_of::<Part>() + size_of::<usize>() * writes.schema.columns.len();
            part_bytes * writes.inserted.parts.len() + writes.deleted_row_ids.serialized_size()
        };
        self.tables.values().map(estimate_table).sum()
    }
}

#[derive(Clone)]
pub struct TableWrites {
    /// The newest definition that a statement used. Earlier rows may have fewer columns.
    pub schema: Arc<TableSchema>,
    /// Whether rows were moved to a bulk load, where they cannot be read.
    pub is_spilled: bool,
    pub inserted_bytes: usize,
    /// Whether any row was inserted, even if it was spilled or deleted since.
    pub has_insertions: bool,
    /// Set by a deletion of all rows: how many replacements of the fragment preceded its snapshot.
    /// For a replicated table it is the revision.
    pub replacement_count: Option<u64>,
    /// No live committed row below this id has the key of an indexed row.
    checked_row_id: CheckedRowId,
    inserted: TableSnapshot,
    deleted_row_ids: Arc<RoaringTreemap>,
    /// At least the number of ranges of consecutive ids in `deleted_row_ids`.
    deleted_range_count: usize,
    /// The hash of the key and the id of each row in the first `indexed_part_count` parts. A clone
    /// shares these tables, and adds its own rows to a further one.
    key_indexes: Vec<Arc<HashTable<(u64, u64)>>>,
    indexed_part_count: usize,
}

/// Advances through a shared reference, so that no query repeats the check of an earlier one.
#[derive(Default)]
struct CheckedRowId(AtomicU64);

impl CheckedRowId {
    fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Clone for CheckedRowId {
    fn clone(&self) -> Self {
        Self(self.get().into())
    }
}

impl TableWrites {
    pub fn new(schema: Arc<TableSchema>) -> Self {
        Self {
            schema,
            is_spilled: false,
            inserted_bytes: 0,
            has_insertions: false,
            replacement_count: None,
            checked_row_id: CheckedRowId::default(),
            inserted: TableSnapshot::default(),
            deleted_row_ids: Arc::default(),
            deleted_range_count: 0,
            key_indexes: Vec::new(),
            indexed_part_count: 0,
        }
    }

    pub fn insert_rows(&mut self, batch: Batch) {
        if !batch.is_empty() {
            self.has_insertions = true;
            self.inserted_bytes += batch.estimate_bytes();
            let first_row_id = self.inserted.next_row_id().max(FIRST_PROVISIONAL_ROW_ID);
            self.inserted.parts.push(Part {
                first_row_id,
                rows: PartRows::Memory(batch),
                deleted: None,
            });
        }
    }

    /// Bounds the size of the inserted rows in a log entry, whatever dictionaries they share.
    pub fn count_encoded_bytes(&self) -> usize {
        let count_bytes = |part: &Part| match &part.rows {
            PartRows::Memory(batch) => batch.count_referenced_bytes(),
            PartRows::Segment(segment) => segment.count_bytes(),
        };
        self.inserted.parts.iter().map(count_bytes).sum()
    }

    pub fn delete_rows(&mut self, row_ids: impl IntoIterator<Item = u64>) {
        let mut next_id = None;
        let row_ids = row_ids.into_iter().inspect(|&id| {
            self.deleted_range_count += usize::from(next_id.replace(id + 1) != Some(id));
        });
        Arc::make_mut(&mut self.deleted_row_ids).extend(row_ids);
    }

    /// After [`Self::take_inserted_rows`], these are all committed rows.
    pub fn get_deleted_rows(&self) -> &Arc<RoaringTreemap> {
        &self.deleted_row_ids
    }

    /// Removes and returns the inserted rows that were not deleted again.
    pub fn take_inserted_rows(&mut self) -> Result<Batch> {
        let mut inserted = std::mem::take(&mut self.inserted);
        if mark_deleted_rows(&mut inserted, &self.deleted_row_ids) > 0 {
            Arc::make_mut(&mut self.deleted_row_ids).remove_range(FIRST_PROVISIONAL_ROW_ID..);
        }
        (self.inserted_bytes, self.key_indexes, self.indexed_part_count) = Default::default();
        let columns: Vec<usize> = (0..self.schema.columns.len()).collect();
        read_live_rows(&inserted, &columns)
    }

    /// Fails with 40001 if another transaction has deleted a row that this one deleted, or has
    /// inserted a key that this one inserted.
    pub fn overlay_snapshot(&self, mut snapshot: TableSnapshot) -> Result<TableSnapshot> {
        self.check_readable()?;
        self.check_inserted_keys(&snapshot)?;
        snapshot.parts.extend_from_slice(&self.inserted.parts);
        if mark_deleted_rows(&mut snapshot, &self.deleted_row_ids) < self.deleted_row_ids.len() {
            return Err(self.create_conflict_error("update"));
        }
        Ok(snapshot)
    }

    pub fn needs_key_check(&self, committed: &TableSnapshot) -> bool {
        self.indexed_part_count > 0 && committed.next_row_id() > self.checked_row_id.get()
    }

    /// Compares the inserted keys with the rows that were committed since their last check. That can
    /// take seconds.
    pub fn check_inserted_keys(&self, committed: &TableSnapshot) -> Result<()> {
        if !self.needs_key_check(committed) {
            return Ok(());
        }
        let key_columns = &self.schema.primary_key;
        let mut new_rows = committed.select_rows_from(self.checked_row_id.get());
        mark_deleted_rows(&mut new_rows, &self.deleted_row_ids);
        let reject_conflicts = |row_ids: Vec<Option<u64>>| match row_ids.iter().any(Option::is_some)
        {
            true => Err(self.create_conflict_error("insertion of the same primary key")),
            false => Ok(()),
        };
        let key_count = self.count_indexed_keys();
        if key_count <= MAX_CHECKED_ROW_COUNT && key_count as u64 <= new_rows.count_live_rows() {
            let mut own_rows = self.inserted.clone();
            mark_deleted_rows(&mut own_rows, &self.deleted_row_ids);
            let keys = read_live_rows(&own_rows, key_columns)?;
            reject_conflicts(find_rows_by_key(&new_rows, key_columns, &keys)?)?;
        } else {
            for part in &new_rows.parts {
                for start in (0..part.row_count()).step_by(MAX_CHECKED_ROW_COUNT) {
                    let rows = start..part.row_count().min(start + MAX_CHECKED_ROW_COUNT);
                    reject_conflicts(
                        self.find_inserted_rows(&part.read_live(key_columns, rows)?)?,
                    )?;
                }
            }
        }
        self.checked_row_id.0.fetch_max(committed.next_row_id(), Ordering::Relaxed);
        Ok(())
    }

    fn create_conflict_error(&self, change: &str) -> Error {
        let name = &self.schema.name;
        let message =
            format!("could not serialize access to \"{name}\" due to a concurrent {change}");
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
    }

    /// Returns, for each of `rows`, the id of the live row with its primary key, which is either
    /// in `committed` or was inserted by this transaction.
    pub fn find_conflicts(
        &mut self,
        committed: &TableSnapshot,
        rows: &Batch,
    ) -> Result<Vec<Option<u64>>> {
        self.check_readable()?;
        self.index_inserted_keys()?;
        self.check_inserted_keys(committed)?;
        self.checked_row_id = CheckedRowId(committed.next_row_id().into());
        let keys = rows.select_columns(&self.schema.primary_key);
        // A key that the transaction has added may also belong to committed rows that it deleted.
        let mut live_rows = committed.clone();
        mark_deleted_rows(&mut live_rows, &self.deleted_row_ids);
        let committed_ids = find_rows_by_key(&live_rows, &self.schema.primary_key, &keys)?;
        let row_ids = self.find_inserted_rows(&keys)?.into_iter().zip(committed_ids);
        Ok(row_ids.map(|(inserted_id, committed_id)| inserted_id.or(committed_id)).collect())
    }

    /// Returns, for each of `keys`, the id of the live indexed row that has it.
    fn find_inserted_rows(&self, keys: &Batch) -> Result<Vec<Option<u64>>> {
        let find_row = |(row, hash)| {
            for &(other_hash, row_id) in
                self.key_indexes.iter().flat_map(|index| index.iter_hash(hash))
            {
                if other_hash == hash && !self.deleted_row_ids.contains(row_id) {
                    let key = read_row(&self.inserted, row_id, &self.schema.primary_key)?;
                    if compare_rows(&key, &keys.get_row(row)).is_eq() {
                        return Ok(Some(row_id));
                    }
                }
            }
            Ok(None)
        };
        hash_rows(&keys.columns, keys.row_count).into_iter().enumerate().map(find_row).collect()
    }

    fn count_indexed_keys(&self) -> usize {
        self.key_indexes.iter().map(|index| index.len()).sum()
    }

    /// Reads a row that [`Self::find_conflicts`] returned.
    pub fn read_row(&self, committed: &TableSnapshot, row_id: u64) -> Result<Vec<Value>> {
        let columns: Vec<usize> = (0..self.schema.columns.len()).collect();
        read_row(
            if row_id < FIRST_PROVISIONAL_ROW_ID { committed } else { &self.inserted },
            row_id,
            &columns,
        )
    }

    pub fn index_inserted_keys(&mut self) -> Result<()> {
        for part in &self.inserted.parts[self.indexed_part_count..] {
            let keys = part.read(&self.schema.primary_key, 0..part.row_count())?;
            if self.key_indexes.last_mut().and_then(Arc::get_mut).is_none() {
                self.key_indexes.push(Arc::default());
            }
            let index = Arc::make_mut(self.key_indexes.last_mut().expect("there is an index"));
            index.reserve(keys.row_count, |entry| entry.0);
            let hashes = hash_rows(&keys.columns, keys.row_count);
            for entry in hashes.into_iter().zip(part.first_row_id..) {
                index.insert_unique(entry.0, entry, |entry| entry.0);
            }
        }
        self.indexed_part_count = self.inserted.parts.len();
        Ok(())
    }

    fn check_readable(&self) -> Result<()> {
        if self.is_spilled {
            return Err(Error::unsupported(format_args!(
                "reading \"{}\" in the transaction that bulk-loads it",
                self.schema.name
            )));
        }
        Ok(())
    }

    /// Whether many small insertions or deletions have accumulated.
    pub fn needs_compaction(&self) -> bool {
        const MIN_PART_COUNT: usize = 64;
        let row_count: usize = self.inserted.parts.iter().map(Part::row_count).sum();
        self.inserted.parts.len() > MIN_PART_COUNT + row_count.isqrt()
            || self.deleted_row_ids.iter().nth(row_count / 2).is_some()
    }

    pub fn estimate_bytes(&self) -> usize {
        const COLUMN_OVERHEAD_BYTES: usize = 128;
        const KEY_ENTRY_BYTES: usize = 40;
        self.inserted_bytes
            + COLUMN_OVERHEAD_BYTES * self.inserted.parts.len() * self.schema.columns.len()
            + (size_of::<Range<u64>>() * self.deleted_range_count)
                .max(self.deleted_row_ids.serialized_size())
            + KEY_ENTRY_BYTES * self.count_indexed_keys()
    }
}

/// Returns how many of `row_ids` were live.
fn mark_deleted_rows(snapshot: &mut TableSnapshot, row_ids: &RoaringTreemap) -> u64 {
    let mut marked_count = 0;
    for part in &mut snapshot.parts {
        let rows = part.find_rows_by_id(row_ids);
        if !rows.is_empty() {
            let deleted = Arc::make_mut(part.deleted.get_or_insert_default());
            marked_count += rows.difference_len(deleted);
            *deleted |= rows;
        }
    }
    marked_count
}

fn read_live_rows(snapshot: &TableSnapshot, columns: &[usize]) -> Result<Batch> {
    let batches = snapshot.parts.iter().map(|part| part.read_live(columns, 0..part.row_count()));
    Ok(Batch::concatenate(columns.len(), &batches.collect::<Result<Vec<_>>>()?))
}

pub fn read_row(snapshot: &TableSnapshot, row_id: u64, columns: &[usize]) -> Result<Vec<Value>> {
    let part = &snapshot.parts[snapshot.parts.partition_point(|part| part.next_row_id() <= row_id)];
    let offset = part.find_row(row_id);
    Ok(part.read(columns, offset..offset + 1)?.get_row(0))
}

#[cfg(test)]
mod tests {
    use cutwise_types::{ColumnSchema, DataType};

    use super::*;

    fn build_rows(ids: Range<i64>) -> Batch {
        Batch::from_rows(1, &Vec::from_iter(ids.map(|id| vec![Value::Integer(id)])))
    }

    fn build_snapshot(ids: Range<i64>) -> TableSnapshot {
        let rows = PartRows::Memory(build_rows(ids));
        let mut snapshot = TableSnapshot::default();
        snapshot.parts.push(Part { first_row_id: 0, rows, deleted: None });
        snapshot
    }

    #[test]
    fn query_checks_each_committed_key_once() {
        let (data_type, name) = (DataType::BigInt, "id".into());
        let mut writes = TableWrites::new(Arc::new(TableSchema {
            id: TableId(1),
            name: "events".into(),
            columns: vec![ColumnSchema { name, data_type, is_nullable: false, default_sql: None }],
            primary_key: vec![0],
            foreign_keys: Vec::new(),
            pinned_nodes: None,
            retention: None,
        }));
        writes.insert_rows(build_rows(200_000..300_000));
        writes.index_inserted_keys().unwrap();
        let committed = build_snapshot(0..100_000);
        assert!(writes.needs_key_check(&committed));
        writes.overlay_snapshot(committed.clone()).unwrap();
        assert!(!writes.needs_key_check(&committed));
        for _ in 0..2 {
            let error = writes.overlay_snapshot(build_snapshot(0..200_001)).err();
            assert_eq!(error.map(|error| error.state), Some(SqlState::SERIALIZATION_FAILURE));
        }
    }
}
