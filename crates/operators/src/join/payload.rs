//! A column of a join's build side, narrowed so that random reads stay in the processor's cache.

use std::sync::Arc;

use cutwise_encoding::{IntegerMapping, find_frame};
use cutwise_types::simd::map_slice;
use cutwise_types::{Column, ColumnData};

use crate::relation::take_indexes;

/// A shorter column stays in the cache as it is.
const MIN_NARROWED_ROW_COUNT: usize = 1 << 15;
const MAX_VALUE_COUNT: u64 = 1 << 13;

pub(super) enum Payload {
    Plain(Arc<Column>),
    /// Each row has an index into the few possible values.
    Byte(Vec<u8>, Column),
    Short(Vec<u16>, Column),
}

impl Payload {
    pub fn new(column: Arc<Column>) -> Self {
        let is_candidate = column.len() >= MIN_NARROWED_ROW_COUNT && column.nulls.is_none();
        is_candidate.then(|| Self::narrow_column(&column)).flatten().unwrap_or(Self::Plain(column))
    }

    fn narrow_column(column: &Column) -> Option<Self> {
        let (mapping, integers) = match &column.data {
            ColumnData::Text { codes, .. } => {
                (IntegerMapping::Integer, map_slice(codes, i64::from))
            }
            _ => IntegerMapping::map_column(column)?,
        };
        let frame =
            Some(find_frame(&integers)).filter(|frame| frame.max_offset < MAX_VALUE_COUNT)?;
        let values = (0..=frame.max_offset)
            .map(|offset| frame.base.wrapping_add_unsigned(frame.step * offset));
        let values = Column::from(match &column.data {
            ColumnData::Text { dictionary, .. } => ColumnData::Text {
                dictionary: dictionary.clone(),
                codes: values.map(|code| code as u32).collect(),
            },
            _ => mapping.restore_values(values.collect()),
        });
        let get_offset = frame.create_offset_function();
        Some(match u8::try_from(frame.max_offset) {
            Ok(_) => Self::Byte(map_slice(&integers, move |value| get_offset(value) as u8), values),
            Err(_) => {
                Self::Short(map_slice(&integers, move |value| get_offset(value) as u16), values)
            }
        })
    }

    pub fn take_rows(&self, rows: &[u32]) -> Arc<Column> {
        Arc::new(match self {
            Self::Plain(column) => column.take(rows),
            Self::Byte(indexes, values) => {
                values.take(&map_slice(&take_indexes(indexes, rows), u32::from))
            }
            Self::Short(indexes, values) => {
                values.take(&map_slice(&take_indexes(indexes, rows), u32::from))
            }
        })
    }
}
