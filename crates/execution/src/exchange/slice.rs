//! The rows of a remote table that one requester of a lookup has fetched.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use cutwise_algebra::Lookup;
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{Batch, Result, Value};

use super::chunks::decode_rows;
use super::evaluate_keys;
use super::slice_rows::SliceLayout;
use super::slice_server::{Announcement, SliceRequest, SliceResponse, Stamp};

type ValueSet = HashSet<Value, foldhash::fast::FixedState>;

/// Each fetch copies the set, so integers are kept where that takes one pass over 8 bytes each.
#[derive(Clone, Default)]
struct KeySet {
    /// Ascending.
    integers: Vec<i64>,
    others: ValueSet,
}

impl KeySet {
    fn contains_key(&self, key: &Value) -> bool {
        match key {
            Value::Integer(integer) => self.integers.binary_search(integer).is_ok(),
            _ => self.others.contains(key),
        }
    }

    fn add_keys(&mut self, keys: &Batch) {
        for key in iterate_key_forms(keys) {
            match key {
                Value::Integer(integer) => self.integers.push(integer),
                _ => self.others.extend([key]),
            }
        }
        // The stable sort merges ascending runs in linear time.
        self.integers.sort();
    }

    fn remove_keys(&mut self, keys: &ValueSet) {
        self.integers.retain(|&integer| !keys.contains(&Value::Integer(integer)));
        self.others.retain(|key| !keys.contains(key));
    }
}

/// Invariant: `rows` are exactly the rows of version `stamp` whose key is in `covered_keys`.
#[derive(Clone)]
pub(super) struct Slice {
    fields: Vec<Field>,
    pub keys: Vec<Expr>,
    layout: SliceLayout,
    pub stamp: Option<Stamp>,
    covered_keys: KeySet,
    pub rows: Batch,
}

/// Returns a value for each row of `keys`, equal for keys that are equal in SQL.
fn iterate_key_forms(keys: &Batch) -> impl Iterator<Item = Value> {
    (0..keys.row_count).map(|row| match keys.columns.as_slice() {
        [column] => column.get_value(row).to_key(),
        columns => {
            Value::Array(columns.iter().map(|column| column.get_value(row).to_key()).collect())
        }
    })
}

impl Slice {
    pub fn new(lookup: &Lookup) -> Self {
        let renamed_fields: BTreeMap<ColumnId, Field> = (0..)
            .zip(&lookup.scan.columns)
            .map(|(position, (_, field))| {
                (field.id, Field::new(ColumnId(position), field.data_type.clone()))
            })
            .collect();
        let rename_key = |key: &Expr| {
            key.clone().substitute_columns(&|id| renamed_fields.get(&id).map(Field::to_expr))
        };
        Self {
            fields: lookup
                .scan
                .columns
                .iter()
                .map(|(_, field)| renamed_fields[&field.id].clone())
                .collect(),
            keys: lookup.scan_keys.iter().map(rename_key).collect(),
            layout: SliceLayout::new(lookup),
            stamp: None,
            covered_keys: KeySet::default(),
            rows: Batch::empty(lookup.scan.columns.len()),
        }
    }

    /// Returns the distinct rows of `keys` that the slice does not cover.
    pub fn find_missing_keys(&self, keys: &Batch) -> Batch {
        let mut seen_keys = ValueSet::default();
        let is_missing = |key| !self.covered_keys.contains_key(&key) && seen_keys.insert(key);
        keys.filter(&Vec::from_iter(iterate_key_forms(keys).map(is_missing)))
    }

    /// Returns whether the announcement was enough to bring the slice to the announced version.
    pub fn apply_announcement(self: &mut Arc<Self>, announcement: &Announcement) -> Result<bool> {
        if let Some((previous_stamp, changed_keys)) = &announcement.changes
            && self.stamp == Some(*previous_stamp)
        {
            let slice = Arc::make_mut(self);
            slice.remove_keys(changed_keys)?;
            slice.stamp = announcement.stamp;
        }
        Ok(self.stamp.is_some() && self.stamp == announcement.stamp)
    }

    /// Only the first request has the slice's stamp. A slice that `is_current` has the home's pinned
    /// version, even if that has no stamp. Returns whether the slice may have lost keys.
    pub fn apply_responses(
        &mut self,
        replies: &[(SliceRequest, SliceResponse)],
        is_current: bool,
    ) -> Result<bool> {
        let first_response = &replies[0].1;
        let has_lost_keys = match &first_response.changed_keys {
            _ if is_current => false,
            Some(changed_keys) => {
                self.remove_keys(changed_keys)?;
                !changed_keys.is_empty()
            }
            None => {
                self.rows = Batch::empty(self.fields.len());
                let KeySet { integers, others } = std::mem::take(&mut self.covered_keys);
                !(integers.is_empty() && others.is_empty())
            }
        };
        let (mut key_batches, mut row_batches) = (Vec::new(), vec![self.rows.clone()]);
        for (request, response) in replies {
            let keys = decode_rows(&request.keys, self.keys.len())?;
            row_batches.push(self.layout.decode_rows(&response.rows, &keys)?);
            key_batches.push(keys);
        }
        self.rows = Batch::concatenate(self.fields.len(), &row_batches);
        self.covered_keys.add_keys(&Batch::concatenate(self.keys.len(), &key_batches));
        self.stamp = first_response.stamp;
        Ok(has_lost_keys)
    }

    pub fn estimate_bytes(&self) -> usize {
        let KeySet { integers, others } = &self.covered_keys;
        self.rows.estimate_bytes()
            + integers.capacity() * size_of::<i64>()
            + others.capacity() * size_of::<Value>()
    }

    fn remove_keys(&mut self, encoded_keys: &[u8]) -> Result<()> {
        if encoded_keys.is_empty() {
            return Ok(());
        }
        let keys =
            ValueSet::from_iter(iterate_key_forms(&decode_rows(encoded_keys, self.keys.len())?));
        self.covered_keys.remove_keys(&keys);
        let row_keys = evaluate_keys(&self.keys, &self.fields, &self.rows)?;
        let is_kept = iterate_key_forms(&row_keys).map(|key| !keys.contains(&key));
        self.rows = self.rows.filter(&Vec::from_iter(is_kept));
        Ok(())
    }
}
