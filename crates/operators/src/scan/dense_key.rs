//! Numbers the tuples of several integer columns with narrow ranges, without a table.

use std::sync::Arc;

use cutwise_expression::ColumnId;
use cutwise_segment::{Part, PartRows, Zone};
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData};

use crate::keys::ABSENT;
use crate::relation::replace_nulls;

/// An id is a number in a mixed radix, with one digit for each column.
#[derive(Clone)]
pub(super) struct DenseKey(Vec<Digit>);

#[derive(Clone, Copy)]
struct Digit {
    column: ColumnId,
    min: i64,
    value_count: u32,
    /// `value_count`, plus one if the column has a NULL.
    radix: u32,
}

impl DenseKey {
    /// Returns `None` unless the ranges of the stored `columns` give under 2^32 - 1 ids.
    pub fn new(columns: &[ColumnId], parts: &[Part]) -> Option<Self> {
        let digits: Vec<Digit> =
            columns.iter().map(|&column| Digit::new(column, parts)).collect::<Option<_>>()?;
        let id_count = digits.iter().try_fold(1, |count, digit| digit.radix.checked_mul(count))?;
        (id_count < ABSENT).then_some(Self(digits))
    }

    pub fn count_ids(&self) -> usize {
        self.0.iter().map(|digit| digit.radix as usize).product()
    }

    pub fn list_columns(&self) -> Vec<ColumnId> {
        self.0.iter().map(|digit| digit.column).collect()
    }

    /// A tuple outside the ranges is [`ABSENT`], as is one with a NULL unless `are_nulls_equal`.
    pub fn compute_ids(&self, columns: &[Arc<Column>], are_nulls_equal: bool) -> Vec<u32> {
        let mut ids = vec![0u32; columns[0].len()];
        for (&digit, column) in self.0.iter().zip(columns) {
            let get_offset = move |value: i64| {
                let offset = value.wrapping_sub(digit.min) as u64;
                if offset < digit.value_count.into() { offset as u32 } else { ABSENT }
            };
            let mut offsets = match &column.data {
                ColumnData::Integer(values) => map_slice(values, get_offset),
                _ => column
                    .iter()
                    .map(|value| value.as_integer().map_or(ABSENT, get_offset))
                    .collect(),
            };
            if let Some(nulls) = &column.nulls {
                let null_offset = if are_nulls_equal { digit.value_count } else { ABSENT };
                offsets = replace_nulls(&offsets, nulls, null_offset);
            }
            ids = map_pairs(&ids, &offsets, move |id, offset| {
                let is_absent = (id == ABSENT) | (offset == ABSENT);
                if is_absent { ABSENT } else { id.wrapping_mul(digit.radix).wrapping_add(offset) }
            });
        }
        ids
    }

    pub fn build_columns(&self, ids: &[u32]) -> Vec<Arc<Column>> {
        let mut divisor = self.count_ids() as u32;
        let build_column = |&Digit { min, value_count, radix, .. }: &Digit| {
            divisor /= radix;
            let offsets = Vec::from_iter(ids.iter().map(|id| id / divisor % radix));
            let values = map_slice(&offsets, |offset| min.wrapping_add(offset.into()));
            let nulls = map_slice(&offsets, |offset| offset == value_count);
            Arc::new(Column::new(ColumnData::Integer(values), Some(nulls)))
        };
        self.0.iter().map(build_column).collect()
    }
}

impl Digit {
    /// Returns `None` if a part was written before `column` was added.
    fn new(column: ColumnId, parts: &[Part]) -> Option<Self> {
        let (index, mut zone) = (column.0 as usize, Zone::default());
        for part in parts {
            match &part.rows {
                PartRows::Segment(segment) => zone.merge(segment.get_zone(index)?),
                PartRows::Memory(rows) => zone.merge(&Zone::from_column(rows.columns.get(index)?)),
            }
        }
        let (min, max) = zone.range.as_ref()?;
        let (min, max) = (min.as_integer()?, max.as_integer()?);
        let value_count = u32::try_from(max.abs_diff(min)).ok()?.checked_add(1)?;
        let radix = value_count.checked_add((zone.null_count > 0).into())?;
        Some(Self { column, min, value_count, radix })
    }
}
