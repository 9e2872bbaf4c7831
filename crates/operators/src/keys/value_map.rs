//! Assigns consecutive ids to the values of one column, under `IS NOT DISTINCT FROM`.
//!
//! The map specializes to the representation of the first values that it sees, and falls back to
//! generic values when another representation arrives.

use std::borrow::Cow;

use cutwise_types::{Column, ColumnData, Text, Value, canonicalize_float};

use super::generic_map::GenericMap;
use super::integer_map::IntegerMap;
use super::text_map::TextMap;
use super::{ABSENT, Access};
use crate::relation::replace_nulls;

#[derive(Default)]
pub(crate) struct ValueMap {
    entries: Entries,
    null_id: Option<u32>,
}

enum Entries {
    Fixed(FixedWidthKind, IntegerMap),
    Texts(TextMap),
    Generic(GenericMap<Value>),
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
    Interval { has_days: bool },
}

impl ValueMap {
    pub fn len(&self) -> usize {
        match &self.entries {
            Entries::Fixed(_, map) => map.keys().len(),
            Entries::Texts(map) => map.texts.len(),
            Entries::Generic(map) => map.len(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        match &self.entries {
            Entries::Fixed(_, map) => map.estimate_bytes(),
            Entries::Texts(map) => map.texts.estimate_bytes(),
            Entries::Generic(map) => map.estimate_bytes(),
        }
    }

    /// Whether the values are texts, and no more than the last dictionary has.
    pub fn has_one_dictionary(&self) -> bool {
        matches!(&self.entries, Entries::Texts(map) if map.has_one_dictionary())
    }

    /// Whether a lookup is one access to an array.
    pub fn is_dense(&self) -> bool {
        match &self.entries {
            Entries::Fixed(_, map) => map.is_dense(),
            Entries::Texts(map) => map.texts.is_dense(),
            Entries::Generic(_) => false,
        }
    }

    pub fn clear(&mut self) {
        self.null_id = None;
        match &mut self.entries {
            Entries::Fixed(_, map) => map.clear(),
            _ => self.entries = Entries::default(),
        }
    }

    /// Returns the id of each row's value.
    pub fn map_values(&mut self, column: &Column, access: Access) -> Vec<u32> {
        let Some(nulls) = column.nulls.as_deref().filter(|nulls| nulls.contains(&true)) else {
            return self.map_non_null_values(&column.data, access);
        };
        if access == Access::Insert && self.null_id.is_none() {
            self.allocate_null_id();
        }
        let null_id = self.null_id.unwrap_or(ABSENT);
        let Some(first_row) = nulls.iter().position(|is_null| !is_null) else {
            return vec![null_id; nulls.len()];
        };
        // A NULL row repeats another row, so that its arbitrary value is not inserted.
        let data = match (&column.data, access) {
            (ColumnData::Integer(_) | ColumnData::Text { .. }, Access::Find) => &column.data,
            (ColumnData::Integer(values), Access::Insert) => {
                &ColumnData::Integer(replace_nulls(values, nulls, values[first_row]))
            }
            _ => {
                let rows = Vec::from_iter(0..nulls.len() as u32);
                &column.data.take(&replace_nulls(&rows, nulls, first_row as u32))
            }
        };
        replace_nulls(&self.map_non_null_values(data, access), nulls, null_id)
    }

    /// Returns a value for each of `ids`.
    pub fn take_values(&self, ids: &[u32]) -> Column {
        let nulls = self.null_id.map(|null_id| ids.iter().map(|&id| id == null_id).collect());
        let data = match &self.entries {
            _ if self.has_only_null() => return Column::nulls(ids.len()),
            Entries::Texts(map) => map.take_texts(ids),
            Entries::Generic(map) => {
                return ids.iter().map(|&id| map.get_values()[id as usize].clone()).collect();
            }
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
                    FixedWidthKind::Interval { has_days } => {
                        ColumnData::Interval { has_days, lengths: keys.collect() }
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
            Entries::Texts(map) => map.texts.allocate_null_id(Text::default()),
            Entries::Generic(map) => map.allocate_null_id(Value::Null),
        }
    }

    fn map_non_null_values(&mut self, data: &ColumnData, access: Access) -> Vec<u32> {
        let is_unspecialized = self.has_only_null();
        let specialized = match data {
            ColumnData::Generic(values) if values.is_empty() => return Vec::new(),
            ColumnData::Generic(values) if !matches!(self.entries, Entries::Generic(_)) => {
                &Column::from_values(values.clone()).data
            }
            _ => data,
        };
        match (&mut self.entries, specialized) {
            (Entries::Texts(map), ColumnData::Text { dictionary, codes }) => {
                return map.map_texts(dictionary, codes, access);
            }
            (Entries::Fixed(..), ColumnData::Text { .. }) if is_unspecialized => {
                self.entries = Entries::Texts(TextMap::default());
                if self.null_id.is_some() {
                    self.allocate_null_id();
                }
                return self.map_non_null_values(specialized, access);
            }
            (Entries::Fixed(kind, map), _) => {
                if let Some((data_kind, keys)) = convert_to_keys(specialized)
                    && (is_unspecialized || data_kind == *kind)
                {
                    *kind = data_kind;
                    return match access {
                        Access::Find => map.find_ids(&keys),
                        Access::Insert => map.insert_keys(&keys),
                    };
                }
            }
            _ => {}
        }
        let values = match data {
            ColumnData::Generic(values) => values,
            _ => &Column::from(data.clone()).to_values(),
        };
        self.convert_to_generic().map_keys(&Vec::from_iter(values), access)
    }

    fn convert_to_generic(&mut self) -> &mut GenericMap<Value> {
        if !matches!(self.entries, Entries::Generic(_)) {
            let mut map = GenericMap::default();
            for value in self.take_values(&(0..self.len() as u32).collect::<Vec<_>>()).iter() {
                map.map_keys(&[&value], Access::Insert);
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
        &ColumnData::Interval { has_days, ref lengths } => {
            (FixedWidthKind::Interval { has_days }, lengths.into())
        }
        ColumnData::Text { .. }
        | ColumnData::Generic(_)
        | ColumnData::Array { .. }
        | ColumnData::FloatTerms(_) => return None,
    })
}
