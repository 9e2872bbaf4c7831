//! Makes a scan output the id of a key instead of its value.
//!
//! In a segment with a dictionary, each entry is looked up once, and each row reads an array.

use cutwise_expression::ColumnId;
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData};

use crate::keys::{ABSENT, Access, ValueMap};

/// Encoder `i` of a scan outputs the column with this id plus `i`.
pub(super) const FIRST_ENCODED_COLUMN: u32 = 1 << 31;

pub(super) struct KeyEncoder {
    /// The stored column, of integers or texts.
    pub column: ColumnId,
    /// With [`Access::Insert`], it also gets the keys of rows that are not selected.
    pub keys: ValueMap,
    pub access: Access,
    /// The value to output instead of each id. Empty to output the ids.
    pub outputs: Vec<u32>,
}

impl KeyEncoder {
    pub fn map_values(&mut self, values: &Column) -> Vec<u32> {
        let (ids, outputs) = (self.keys.map_values(values, self.access), self.outputs.as_slice());
        if outputs.is_empty() {
            return ids;
        }
        map_slice(&ids, move |id| *outputs.get(id as usize).unwrap_or(&ABSENT))
    }

    pub fn encode_column(&mut self, values: &Column) -> Column {
        let ids = map_slice(&self.map_values(values), i64::from);
        Column { data: ColumnData::Integer(ids), nulls: values.nulls.clone() }
    }

    /// Returns the ids of an output column. With [`Access::Find`], NULL is [`ABSENT`].
    pub fn list_ids(&mut self, encoded: &Column) -> Vec<u32> {
        let ColumnData::Integer(ids) = &encoded.data else { unreachable!("ids are integers") };
        let Some(nulls) = &encoded.nulls else { return map_slice(ids, |id| id as u32) };
        let null_id = match self.access {
            Access::Find => ABSENT,
            Access::Insert => self.map_values(&Column::nulls(1))[0],
        };
        map_pairs(ids, nulls, move |id, is_null| if is_null { null_id } else { id as u32 })
    }
}
