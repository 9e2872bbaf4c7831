//! The uncommitted changes of a transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_segment::{FIRST_PROVISIONAL_ROW_ID, Part, PartRows, TableSnapshot};
use cutwise_storage::find_rows_by_key;
use cutwise_types::{
    Batch, Error, Result, SqlState, TableId, TableSchema, Value, compare_rows, hash_rows,
};
use hashbrown::HashTable;
use roaring::RoaringTreemap;

#[derive(Clone, Default)]
pub struct WriteSet {
    pub catalog_changes: Vec<CatalogChange>,
    /// The catalog with `catalog_changes` applied, if there are any. It keeps the version of the
    /// committed catalog that it was derived from.
    pub catalog: Option<Arc<CatalogSnapshot>>,
    pub tables: BTreeMap<TableId, Arc<TableWrites>>,
    /// The tables that have writes on another home. Then no permanent table has any here.
    pub routed_tables: BTreeSet<TableId>,
    pub dropped_temporary_tables: BTreeSet<TableId>,
    /// The names of the committed tables that got a primary key.
    pub keyed_table_names: Vec<String>,
}

impl WriteSet {
    pub fn is_empty(&self) -> bool {
        self.catalog_changes.is_empty()
            && self.tables.is_empty()
            && self.routed_tables.is_empty()
            && self.dropped_temporary_tables.is_empty()
    }

    /// Returns `snapshot`, a fragment on this node, as the transaction sees it.
    pub fn overlay_snapshot(
        &self,
        table: TableId,
        snapshot: TableSnapshot,
    ) -> Result<TableSnapshot> {
        match self.tables.get(&table) {
            Some(writes) => writes.overlay_snapshot(snapshot),
            None => Ok(snapshot),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.tables.values().map(|writes| writes.estimate_bytes()).sum()
    }
}

#[derive(Clone)]
pub struct TableWrites {
    /// The newest definition that a statement used. Earlier rows may have fewer columns.
    pub schema: Arc<TableSchema>,
    /// Whether rows were moved to a bulk load, where they cannot be read.
    pub is_spilled: bool,
    pub inserted_bytes: usize,
    inserted: TableSnapshot,
    deleted_row_ids: Arc<RoaringTreemap>,
    /// The hash of the key and the id of each row in the first `indexed_part_count` parts. A clone
    /// shares these tables, and adds its own rows to a further one.
    key_indexes: Vec<Arc<HashTable<(u64, u64)>>>,
    indexed_part_count: usize,
}

impl TableWrites {
    pub fn new(schema: Arc<TableSchema>) -> Self {
        Self {
            schema,
            is_spilled: false,
            inserted_bytes: 0,
            inserted: TableSnapshot::default(),
            deleted_row_ids: Arc::default(),
            key_indexes: Vec::new(),
            indexed_part_count: 0,
        }
    }

    pub fn insert_rows(&mut self, batch: Batch) {
        if !batch.is_empty() {
            self.inserted_bytes += batch.estimate_bytes();
            let first_row_id = self.inserted.next_row_id().max(FIRST_PROVISIONAL_ROW_ID);
            self.inserted.parts.push(Part {
                first_row_id,
                rows: PartRows::Memory(batch),
                deleted: None,
            });
        }
    }

    pub fn delete_rows(&mut self, row_ids: impl IntoIterator<Item = u64>) {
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
        let batches =
            inserted.parts.iter().map(|part| part.read_live(&columns, 0..part.row_count()));
        Ok(Batch::concatenate(columns.len(), &batches.collect::<Result<Vec<_>>>()?))
    }

    pub fn overlay_snapshot(&self, mut snapshot: TableSnapshot) -> Result<TableSnapshot> {
        self.check_readable()?;
        snapshot.parts.extend_from_slice(&self.inserted.parts);
        if mark_deleted_rows(&mut snapshot, &self.deleted_row_ids) < self.deleted_row_ids.len() {
            let message = format!(
                "could not serialize access to \"{}\" due to a concurrent update",
                self.schema.name
            );
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        Ok(snapshot)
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
        let key_columns = &self.schema.primary_key;
        let keys = rows.select_columns(key_columns);
        let is_live = |row_id: &u64| !self.deleted_row_ids.contains(*row_id);
        let mut row_ids = find_rows_by_key(committed, key_columns, &keys)?;
        let hashes = hash_rows(&keys.columns, keys.row_count);
        for (row, (row_id, hash)) in row_ids.iter_mut().zip(hashes).enumerate() {
            *row_id = row_id.filter(is_live);
            let entries = self.key_indexes.iter().flat_map(|index| index.iter_hash(hash));
            for &(_, candidate) in entries.filter(|entry| entry.0 == hash && is_live(&entry.1)) {
                let key = read_row(&self.inserted, candidate, key_columns)?;
                if compare_rows(&key, &keys.get_row(row)).is_eq() {
                    *row_id = Some(candidate);
                }
            }
        }
        Ok(row_ids)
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

    fn index_inserted_keys(&mut self) -> Result<()> {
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
            + size_of::<Range<u64>>() * self.deleted_row_ids.len() as usize
            + KEY_ENTRY_BYTES * self.key_indexes.iter().map(|index| index.len()).sum::<usize>()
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

fn read_row(snapshot: &TableSnapshot, row_id: u64, columns: &[usize]) -> Result<Vec<Value>> {
    let part = &snapshot.parts[snapshot.parts.partition_point(|part| part.next_row_id() <= row_id)];
    let offset = part.count_rows_before(row_id);
    Ok(part.read(columns, offset..offset + 1)?.get_row(0))
}
