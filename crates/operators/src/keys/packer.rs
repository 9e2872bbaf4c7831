//! Packs a tuple of integers or decimals with known ranges into one integer.

use std::sync::Arc;

use cutwise_encoding::{Frame, find_frame};
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Batch, Column, ColumnData, Value};

/// The packed form of a tuple that has a NULL or is outside the ranges.
const OUTSIDE: i64 = -1;

pub(crate) struct KeyPacker(Vec<PackedField>);

#[derive(Clone, Copy)]
struct PackedField {
    /// `None` for an integer.
    scale: Option<u16>,
    frame: Frame,
    shift: u32,
    bit_count: u32,
}

impl KeyPacker {
    /// Returns `None` unless the frames of reference of `keys` together fit 63 bits.
    pub fn new(keys: &Batch) -> Option<Self> {
        let mut total_bits = 0;
        let fields = keys.columns.iter().map(|column| {
            let (values, scale) = match (&column.data, &column.nulls) {
                (ColumnData::Integer(values), None) => (values, None),
                (ColumnData::Decimal { scale, mantissas }, None) => (mantissas, Some(*scale)),
                _ => return None,
            };
            let frame = find_frame(values);
            let (shift, bit_count) = (total_bits, u64::BITS - frame.max_offset.leading_zeros());
            total_bits += bit_count;
            (total_bits < i64::BITS).then_some(PackedField { scale, frame, shift, bit_count })
        });
        fields.collect::<Option<_>>().map(Self)
    }

    pub fn column_count(&self) -> usize {
        self.0.len()
    }

    pub fn pack_keys(&self, keys: &Batch) -> Batch {
        let mut packed = vec![0; keys.row_count];
        for (&field, column) in self.0.iter().zip(&keys.columns) {
            packed = field.add_column(&packed, column);
        }
        Batch::new(vec![Arc::new(ColumnData::Integer(packed).into())], keys.row_count)
    }

    pub fn unpack_keys(&self, packed: &[i64]) -> Batch {
        let columns = self.0.iter().map(|&PackedField { scale, frame, shift, bit_count }| {
            let values = map_slice(packed, move |key| {
                let offset = key as u64 >> shift & ((1 << bit_count) - 1);
                frame.base.wrapping_add_unsigned(frame.step.wrapping_mul(offset))
            });
            Arc::new(Column::from(match scale {
                Some(scale) => ColumnData::Decimal { scale, mantissas: values },
                None => ColumnData::Integer(values),
            }))
        });
        Batch::new(columns.collect(), packed.len())
    }
}

impl PackedField {
    fn add_column(self, packed: &[i64], column: &Column) -> Vec<i64> {
        let get_offset = self.frame.create_offset_function();
        let add_value = move |key: i64, value: i64| {
            let offset = get_offset(value);
            key | if offset <= self.frame.max_offset {
                (offset << self.shift) as i64
            } else {
                OUTSIDE
            }
        };
        let packed = match &column.data {
            ColumnData::Integer(values) if self.scale.is_none() => {
                map_pairs(packed, values, add_value)
            }
            ColumnData::Decimal { scale, mantissas } if self.scale == Some(*scale) => {
                map_pairs(packed, mantissas, add_value)
            }
            _ => Vec::from_iter(packed.iter().zip(column.iter()).map(|(&key, value)| {
                self.convert_value(&value).map_or(OUTSIDE, |value| add_value(key, value))
            })),
        };
        let Some(nulls) = &column.nulls else { return packed };
        map_pairs(&packed, nulls, |key, is_null| if is_null { OUTSIDE } else { key })
    }

    /// Returns `None` if no integer or mantissa of this field equals `value`.
    fn convert_value(self, value: &Value) -> Option<i64> {
        let Value::Numeric(numeric) = value else { return value.as_integer() };
        let rounded = numeric.round(self.scale.unwrap_or(0).into());
        rounded.compare(numeric).is_eq().then(|| rounded.mantissa.try_into().ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{ABSENT, KeyTable};

    #[test]
    fn packed_keys_match_equal_values_of_any_scale_and_nothing_else() {
        let create_keys = |rows: &[(i64, &str)]| {
            let rows = rows.iter().map(|&(integer, numeric)| {
                [Value::Integer(integer), numeric.parse().map_or(Value::Null, Value::Numeric)]
            });
            Batch::from_rows(2, &Vec::from_iter(rows))
        };
        let keys = create_keys(&[(900, "1.50"), (-900, "2.00"), (0, "1.50")]);
        let mut table = KeyTable::for_ranges(&keys);
        assert_eq!(table.insert_keys(&keys), [0, 1, 2]);
        assert!(table.packer.is_some());
        assert_eq!(table.build_keys().to_rows(), keys.to_rows());
        assert_eq!(table.find_ids(&create_keys(&[(0, "1.5"), (-900, "2.000")])), [2, 1]);
        let others =
            create_keys(&[(1, "1.5"), (2700, "1.5"), (0, "1.501"), (0, "NULL"), (i64::MIN, "2")]);
        assert_eq!(table.find_ids(&others), [ABSENT; 5]);
    }
}
