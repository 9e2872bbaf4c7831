//! Assigns consecutive ids to the values of one column, under `IS NOT DISTINCT FROM`.
//!
//! The map specializes to the representation of the first values that it sees, and falls back to
//! generic values when another representation arrives.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::sync::Arc;

use cutwise_types::{Column, ColumnData, Value, canonicalize_float, hash_text, hash_value};
use hashbrown::HashTable;

use super::integer_map::IntegerMap;
use super::{ABSENT, Access, contains_absent};
use crate::relation::find_non_null_rows;

/// A dictionary with more entries per row than this is not worth a translation table.
const MAX_ENTRIES_PER_ROW: usize = 256;

#[derive(Default)]
pub(crate) struct ValueMap {
    entries: Entries,
    null_id: Option<u32>,
}

enum Entries {
    Fixed(FixedWidthKind, IntegerMap),
    Generic(GenericMap),
}

impl Default for Entries {
    fn default() -> Self {
        Self::Fixed(FixedWidthKind::Integer, IntegerMap::default())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum FixedWidthKind {
    Boolean,
    Integer,
    Float,
    Decimal { scale: u16 },
}

impl ValueMap {
    pub fn len(&self) -> usize {
        match &self.entries {
            Entries::Fixed(_, map) => map.keys().len(),
            Entries::Generic(map) => map.values.len(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        match &self.entries {
            Entries::Fixed(_, map) => map.estimate_bytes(),
            Entries::Generic(map) => map.value_bytes + 5 * map.ids.capacity(),
        }
    }

    /// Whether the values are texts, and no more than the last dictionary has.
    pub fn has_one_dictionary(&self) -> bool {
        let Entries::Generic(map) = &self.entries else { return false };
        map.translation.as_ref().is_some_and(|last| last.dictionary.len() >= map.values.len())
    }

    pub fn clear(&mut self) {
        self.null_id = None;
        match &mut self.entries {
            Entries::Fixed(_, map) => map.clear(),
            Entries::Generic(_) => self.entries = Entries::default(),
        }
    }

    /// Returns the id of each row's value.
    pub fn map_values(&mut self, column: &Column, access: Access) -> Vec<u32> {
        let Some(rows) = find_non_null_rows(&[column]).filter(|rows| rows.len() < column.len())
        else {
            return self.map_non_null_values(&column.data, access);
        };
        if access == Access::Insert && self.null_id.is_none() {
            self.allocate_null_id();
        }

        let mut ids = vec![self.null_id.unwrap_or(ABSENT); column.len()];
        for (&row, id) in
            rows.iter().zip(self.map_non_null_values(&column.take(&rows).data, access))
        {
            ids[row as usize] = id;
        }
        ids
    }

    /// Returns a value for each of `ids`.
    pub fn take_values(&self, ids: &[u32]) -> Column {
        let nulls = self.null_id.map(|null_id| ids.iter().map(|&id| id == null_id).collect());
        let data = match &self.entries {
            _ if self.has_only_null() => return Column::nulls(ids.len()),
            Entries::Generic(map) => return map.take_values(ids, nulls),
            Entries::Fixed(kind, map) => {
                let keys = ids.iter().map(|&id| map.keys()[id as usize]);
                match *kind {
                    FixedWidthKind::Boolean => {
                        ColumnData::Boolean(keys.map(|key| key != 0).collect())
                    }
                    FixedWidthKind::Integer => ColumnData::Integer(keys.collect()),
                    FixedWidthKind::Float => {
                        ColumnData::Float(keys.map(|key| f64::from_bits(key as u64)).collect())
                    }
                    FixedWidthKind::Decimal { scale } => {
                        ColumnData::Decimal { scale, mantissas: keys.collect() }
                    }
                }
            }
        };
        Column::new(data, nulls)
    }

    /// Whether every stored value is a numeric with `scale`.
    pub fn accepts_scale(&self, scale: u16) -> bool {
        self.has_only_null()
            || matches!(self.entries, Entries::Fixed(kind, _) if kind == FixedWidthKind::Decimal { scale })
    }

    fn has_only_null(&self) -> bool {
        self.len() == usize::from(self.null_id.is_some())
    }

    fn allocate_null_id(&mut self) {
        self.null_id = Some(self.len() as u32);
        match &mut self.entries {
            Entries::Fixed(_, map) => map.allocate_null_id(),
            Entries::Generic(map) => map.push_value(Value::Null),
        }
    }

    fn map_non_null_values(&mut self, data: &ColumnData, access: Access) -> Vec<u32> {
        let is_unspecialized = self.has_only_null();
        if let Entries::Fixed(kind, map) = &mut self.entries {
            let specialized = match data {
                ColumnData::Generic(values) if values.is_empty() => return Vec::new(),
                ColumnData::Generic(values) => Some(Column::from_values(values.clone()).data),
                _ => None,
            };
            if let Some((data_kind, keys)) = convert_to_keys(specialized.as_ref().unwrap_or(data))
                && (is_unspecialized || data_kind == *kind)
            {
                *kind = data_kind;
                return match access {
                    Access::Find => map.find_ids(&keys),
                    Access::Insert => map.insert_keys(&keys),
                };
            }
        }
        let map = self.convert_to_generic();
        match data {
            ColumnData::Text { dictionary, codes } => map.map_texts(dictionary, codes, access),
            ColumnData::Generic(values) => {
                values.iter().map(|value| map.map_value(value, access)).collect()
            }
            _ => Column::from(data.clone())
                .iter()
                .map(|value| map.map_value(&value, access))
                .collect(),
        }
    }

    fn convert_to_generic(&mut self) -> &mut GenericMap {
        if let Entries::Fixed(..) = self.entries {
            let mut map = GenericMap::default();
            for value in self.take_values(&(0..self.len() as u32).collect::<Vec<_>>()).iter() {
                map.map_value(&value, Access::Insert);
            }
            self.entries = Entries::Generic(map);
        }
        let Entries::Generic(map) = &mut self.entries else { unreachable!("converted above") };
        map
    }
}

/// Returns integers that are equal if and only if the values are equal in SQL.
fn convert_to_keys(data: &ColumnData) -> Option<(FixedWidthKind, Cow<'_, [i64]>)> {
    Some(match data {
        ColumnData::Boolean(values) => {
            (FixedWidthKind::Boolean, values.iter().map(|&value| i64::from(value)).collect())
        }
        ColumnData::Integer(values) => (FixedWidthKind::Integer, values.into()),
        ColumnData::Float(values) => {
            let to_key = |&value: &f64| canonicalize_float(value).to_bits() as i64;
            (FixedWidthKind::Float, values.iter().map(to_key).collect())
        }
        ColumnData::Decimal { scale, mantissas } => {
            (FixedWidthKind::Decimal { scale: *scale }, mantissas.into())
        }
        ColumnData::Text { .. } | ColumnData::Generic(_) => return None,
    })
}

#[derive(Default)]
struct GenericMap {
    values: Vec<Value>,
    ids: HashTable<u32>,
    value_bytes: usize,
    translation: Option<Translation>,
    /// `values` as a dictionary, if they are texts. Outputs share it until a value is added.
    dictionary: OnceCell<Option<Arc<Vec<Arc<str>>>>>,
}

/// The ids of the entries of the most recent text dictionary, so that each is hashed once.
struct Translation {
    dictionary: Arc<Vec<Arc<str>>>,
    access: Access,
    /// `ABSENT` for an entry that is not translated yet, and `NOT_FOUND` for one without an id.
    ids: Vec<u32>,
}

const NOT_FOUND: u32 = ABSENT - 1;

/// The dictionary of a scan grows from segment to segment, and keeps its allocations.
fn is_prefix(prefix: &[Arc<str>], texts: &[Arc<str>]) -> bool {
    prefix.len() <= texts.len() && prefix.iter().zip(texts).all(|(old, new)| Arc::ptr_eq(old, new))
}

impl GenericMap {
    fn push_value(&mut self, value: Value) {
        self.value_bytes += value.estimate_bytes();
        self.values.push(value);
        self.dictionary.take();
    }

    fn map_value(&mut self, value: &Value, access: Access) -> u32 {
        let is_equal = |stored: &Value| stored.compare(value).is_eq();
        self.map_entry(hash_value(value), is_equal, || value.clone(), access)
    }

    fn map_text(&mut self, text: &Arc<str>, access: Access) -> u32 {
        let is_equal = |stored: &Value| stored.as_text() == Some(text);
        self.map_entry(hash_text(text), is_equal, || Value::Text(text.clone()), access)
    }

    #[inline]
    fn map_entry(
        &mut self,
        hash: u64,
        is_equal: impl Fn(&Value) -> bool,
        create_value: impl FnOnce() -> Value,
        access: Access,
    ) -> u32 {
        match self.ids.find(hash, |&id| is_equal(&self.values[id as usize])) {
            Some(&id) => id,
            None if access == Access::Find => ABSENT,
            None => {
                let (id, value) = (self.values.len() as u32, create_value());
                self.push_value(value);
                self.ids.insert_unique(hash, id, |&id| hash_value(&self.values[id as usize]));
                id
            }
        }
    }

    fn map_texts(
        &mut self,
        dictionary: &Arc<Vec<Arc<str>>>,
        codes: &[u32],
        access: Access,
    ) -> Vec<u32> {
        let mut translation = match self.translation.take() {
            Some(last) if Arc::ptr_eq(&last.dictionary, dictionary) && last.access == access => {
                last
            }
            Some(mut last) if last.access == access && is_prefix(&last.dictionary, dictionary) => {
                last.ids.resize(dictionary.len(), ABSENT);
                Translation { dictionary: dictionary.clone(), ..last }
            }
            _ if dictionary.len() > MAX_ENTRIES_PER_ROW * codes.len() => {
                let texts = codes.iter().map(|&code| &dictionary[code as usize]);
                return texts.map(|text| self.map_text(text, access)).collect();
            }
            _ => {
                let ids = vec![ABSENT; dictionary.len()];
                Translation { dictionary: dictionary.clone(), access, ids }
            }
        };
        let entry_ids = translation.ids.as_mut_slice();
        let mut ids: Vec<u32> = codes.iter().map(|&code| entry_ids[code as usize]).collect();
        if contains_absent(&ids) {
            for (id, &code) in ids.iter_mut().zip(codes).filter(|(id, _)| **id == ABSENT) {
                let entry_id = &mut entry_ids[code as usize];
                if *entry_id == ABSENT {
                    *entry_id = self.map_text(&dictionary[code as usize], access).min(NOT_FOUND);
                }
                *id = *entry_id;
            }
        }
        if access == Access::Find {
            ids.iter_mut().for_each(|id| *id = if *id == NOT_FOUND { ABSENT } else { *id });
        }
        self.translation = Some(translation);
        ids
    }

    fn take_values(&self, ids: &[u32], nulls: Option<Vec<bool>>) -> Column {
        let to_text = |value: &Value| match value {
            Value::Text(text) => Some(text.clone()),
            Value::Null => Some(Arc::default()),
            _ => None,
        };
        let build_dictionary =
            || self.values.iter().map(to_text).collect::<Option<_>>().map(Arc::new);
        match self.dictionary.get_or_init(build_dictionary) {
            Some(texts) => {
                let data = ColumnData::Text { dictionary: texts.clone(), codes: ids.to_vec() };
                Column::new(data, nulls)
            }
            None => ids.iter().map(|&id| self.values[id as usize].clone()).collect(),
        }
    }
}
