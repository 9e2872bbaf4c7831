//! Inserts rows under a primary key, with or without `ON CONFLICT`.

use std::collections::BTreeMap;

use cutwise_expression::Expr;
use cutwise_runtime::check_cancellation;
use cutwise_segment::TableSnapshot;
use cutwise_sql::OnConflict;
use cutwise_storage::{KeyLookup, create_duplicate_key_error};
use cutwise_types::{Batch, Error, Result, SqlState, TableSchema, Value, compare_rows, hash_rows};
use hashbrown::HashTable;

use crate::writes::dml::{check_not_null, project_rows};
use crate::writes::write_set::TableWrites;

/// Returns the only keys that [`upsert_rows`] looks up, unless `on_conflict` assigns others.
pub fn build_key_lookup(
    table: &TableSchema,
    rows: &Batch,
    on_conflict: Option<&OnConflict>,
) -> Option<KeyLookup> {
    let key_columns = table.primary_key.clone();
    // The existing and the proposed row have the same key.
    let keeps_key = |new_row: &[Expr]| {
        key_columns.iter().all(|&index| {
            new_row[index]
                .as_column()
                .is_some_and(|id| id.0 as usize % table.columns.len() == index)
        })
    };
    match on_conflict {
        Some(OnConflict::DoUpdate { new_row, .. }) if !keeps_key(new_row) => None,
        _ => Some(KeyLookup {
            table: table.id,
            keys: rows.select_columns(&key_columns),
            key_columns,
        }),
    }
}

/// Adds `rows` to `writes`, and returns the rows that were inserted or updated, in input order.
pub fn upsert_rows(
    writes: &mut TableWrites,
    committed: &TableSnapshot,
    rows: Batch,
    on_conflict: Option<&OnConflict>,
) -> Result<Batch> {
    let (mut rows, replaced_rows) = match on_conflict {
        Some(OnConflict::DoUpdate { new_row, predicate }) => {
            update_existing_rows(writes, committed, &rows, new_row, predicate.as_slice())?
        }
        _ => (rows, ReplacedRows::new()),
    };
    let existing_ids = writes.find_conflicts(committed, &rows)?;
    let keys = rows.select_columns(&writes.schema.primary_key);
    let is_new = mark_first_keys(&keys, |row| {
        let is_replaced = |id| replaced_rows.get(&id).is_some_and(|&index| index <= row);
        existing_ids[row].is_none_or(is_replaced)
    });
    if let Some(row) = is_new.iter().position(|is_new| !is_new) {
        if !matches!(on_conflict, Some(OnConflict::DoNothing)) {
            // The key may be in another transaction's new version of a row that this one deleted.
            writes.overlay_snapshot(committed.clone())?;
            return Err(create_duplicate_key_error(&writes.schema, &keys, row));
        }
        rows = rows.filter(&is_new);
    }
    if !replaced_rows.is_empty() {
        writes.delete_rows(replaced_rows.into_keys());
    }
    writes.insert_rows(rows.clone());
    writes.index_inserted_keys()?;
    Ok(rows)
}

/// Returns, for each row of `keys`, whether it is the first with its key that `is_eligible`. It
/// allocates nothing for each row, because freeing millions of blocks stalls other threads.
fn mark_first_keys(keys: &Batch, is_eligible: impl Fn(usize) -> bool) -> Vec<bool> {
    let hashes = hash_rows(&keys.columns, keys.row_count);
    let mut first_rows = HashTable::<u32>::with_capacity(keys.row_count);
    let is_first = |row: usize| {
        let has_same_key = |&other: &u32| {
            let mut columns = keys.columns.iter();
            columns.all(|column| column.compare_at(row, column, other as usize).is_eq())
        };
        let is_first = is_eligible(row) && first_rows.find(hashes[row], has_same_key).is_none();
        if is_first {
            first_rows.insert_unique(hashes[row], row as u32, |&other| hashes[other as usize]);
        }
        is_first
    };
    (0..keys.row_count).map(is_first).collect()
}

/// Maps the id of each updated row to the index of its new version among the written rows. As in
/// PostgreSQL, its key is free from that index on.
type ReplacedRows = BTreeMap<u64, usize>;

/// Returns the new versions of the existing rows that satisfy `predicates`, and the proposed rows
/// that have no conflict.
fn update_existing_rows(
    writes: &mut TableWrites,
    committed: &TableSnapshot,
    proposed: &Batch,
    new_row: &[Expr],
    predicates: &[Expr],
) -> Result<(Batch, ReplacedRows)> {
    let existing_ids = writes.find_conflicts(committed, proposed)?;
    let key_columns = &writes.schema.primary_key;
    let (mut written_rows, mut written_keys) = (Vec::new(), KeySet::default());
    let mut replaced_rows = ReplacedRows::new();
    for (row, key) in list_keys(&proposed.select_columns(key_columns)).enumerate() {
        check_cancellation()?;
        if written_keys.contains_key(&key) {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(Error::new(SqlState::CARDINALITY_VIOLATION, message));
        }
        let Some(existing_id) = existing_ids[row].filter(|id| !replaced_rows.contains_key(id))
        else {
            written_keys.insert_key(key);
            written_rows.push(proposed.get_row(row));
            continue;
        };
        let values = [writes.read_row(committed, existing_id)?, proposed.get_row(row)].concat();
        let input = Batch::from_rows(values.len(), &[values]);
        let conditions = project_rows(predicates, &input)?.get_row(0);
        if conditions.iter().all(|value| *value == Value::Boolean(true)) {
            let updated = project_rows(new_row, &input)?;
            for key in list_keys(&updated.select_columns(key_columns)) {
                written_keys.insert_key(key);
            }
            replaced_rows.insert(existing_id, written_rows.len());
            written_rows.push(updated.get_row(0));
        }
    }
    let written = Batch::from_rows(new_row.len(), &written_rows);
    check_not_null(&writes.schema, &written)?;
    Ok((written, replaced_rows))
}

struct Key {
    hash: u64,
    values: Vec<Value>,
}

fn list_keys(keys: &Batch) -> impl Iterator<Item = Key> {
    let hashes = hash_rows(&keys.columns, keys.row_count).into_iter();
    hashes.enumerate().map(|(row, hash)| Key { hash, values: keys.get_row(row) })
}

#[derive(Default)]
struct KeySet(HashTable<Key>);

impl KeySet {
    fn contains_key(&self, key: &Key) -> bool {
        self.0.find(key.hash, |other| compare_rows(&other.values, &key.values).is_eq()).is_some()
    }

    fn insert_key(&mut self, key: Key) {
        if !self.contains_key(&key) {
            self.0.insert_unique(key.hash, key, |key| key.hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering;

    use cutwise_runtime::{get_cancellation_flag, run_compute};
    use cutwise_types::{TableId, TableSchema};

    use super::*;

    #[tokio::test]
    async fn cancellation_stops_the_updates() {
        let mut writes = TableWrites::new(Arc::new(TableSchema {
            id: TableId(1),
            name: "meters".into(),
            columns: Vec::new(),
            primary_key: vec![0],
            foreign_keys: Vec::new(),
            pinned_nodes: None,
            retention: None,
        }));
        let result = run_compute(move || {
            get_cancellation_flag().store(true, Ordering::Relaxed);
            let rows = Batch::from_rows(1, &[[Value::Integer(1)]]);
            Ok(update_existing_rows(&mut writes, &TableSnapshot::default(), &rows, &[], &[]).err())
        });
        assert_eq!(result.await.unwrap().map(|error| error.state), Some(SqlState::CANCELLED));
    }
}
