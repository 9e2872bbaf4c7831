//! Codes a column as its NULL flags, its representation and its non-NULL values.

use std::borrow::Cow;

use cutwise_types::{Column, ColumnData, NULL_INDEX, Result, find_set_indexes};

use crate::IntegerMapping;
use crate::bits::{BitReader, BitWriter, create_malformed_error, narrow_integer};
use crate::generic::{read_values, write_values};
use crate::integers::{read_integers, write_collected, write_integers};
use crate::text::{read_texts, write_texts};

pub(crate) const TEXT_TAG: u64 = 2;
const GENERIC_TAG: u64 = 3;
/// Limits the recursion of the decoder. SQL arrays have one dimension.
const MAX_NESTING_DEPTH: usize = 8;

pub(crate) fn write_column(writer: &mut BitWriter, column: &Column) {
    if column.is_empty() {
        return;
    }
    let mut column = Cow::Borrowed(column);
    writer.write_flag(column.nulls.is_some());
    if let Some(nulls) = &column.nulls {
        write_collected(writer, nulls.iter().map(|&is_null| is_null.into()));
        let has_value: Vec<bool> = nulls.iter().map(|is_null| !is_null).collect();
        column = Cow::Owned(column.take(&find_set_indexes(&has_value)));
    }
    if let ColumnData::Generic(values) = &column.data
        && values.first().is_some_and(|value| value.as_exact_float().is_none())
    {
        column = Cow::Owned(values.iter().cloned().collect());
    }
    match &column.data {
        _ if column.is_empty() => {}
        ColumnData::Text { dictionary, codes } => {
            writer.write_gamma(TEXT_TAG);
            write_texts(writer, dictionary, codes);
        }
        ColumnData::Generic(values) => {
            writer.write_gamma(GENERIC_TAG);
            write_values(writer, values);
        }
        ColumnData::Interval { .. } | ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
            writer.write_gamma(GENERIC_TAG);
            write_values(writer, &column.to_values());
        }
        _ => {
            let (mapping, integers) =
                IntegerMapping::map_column(&column).expect("the column has a fixed width");
            write_mapping(writer, mapping);
            write_integers(writer, &integers);
        }
    }
}

pub(crate) fn read_column(
    reader: &mut BitReader<'_>,
    row_count: usize,
    depth: usize,
) -> Result<Column> {
    let (indexes, value_count) = read_null_flags(reader, row_count)?;
    let values = read_non_null_values(reader, value_count, depth)?;
    Ok(indexes.map(|indexes| values.take_or_null(&indexes)).unwrap_or(values))
}

/// Returns each row's index among the non-NULL values, unless no row is NULL, and their number.
pub(crate) fn read_null_flags(
    reader: &mut BitReader<'_>,
    row_count: usize,
) -> Result<(Option<Vec<u32>>, usize)> {
    if row_count == 0 || !reader.read_flag() {
        return Ok((None, row_count));
    }
    let mut value_count = 0;
    let assign_index = |null_flag: &i64| {
        value_count += usize::from(*null_flag == 0);
        if *null_flag == 0 { (value_count - 1) as u32 } else { NULL_INDEX }
    };
    let indexes: Vec<u32> = read_integers(reader, row_count)?.iter().map(assign_index).collect();
    Ok((Some(indexes), value_count))
}

fn read_non_null_values(reader: &mut BitReader<'_>, count: usize, depth: usize) -> Result<Column> {
    if count == 0 {
        return Ok(Column::nulls(0));
    }
    Ok(match reader.read_gamma() {
        TEXT_TAG => read_texts(reader, count)?.into(),
        GENERIC_TAG if depth < MAX_NESTING_DEPTH => read_values(reader, count, depth)?,
        tag => read_mapping(reader, tag)?.restore_values(read_integers(reader, count)?).into(),
    })
}

fn write_mapping(writer: &mut BitWriter, mapping: IntegerMapping) {
    let (tag, scale) = match mapping {
        IntegerMapping::Integer => (0, None),
        IntegerMapping::Decimal { scale } => (1, Some(scale)),
        IntegerMapping::Boolean => (4, None),
        IntegerMapping::DecimalDouble { scale } => (5, Some(scale.into())),
        IntegerMapping::DoubleBits => (6, None),
        IntegerMapping::DecimalReal { scale } => (7, Some(scale.into())),
        IntegerMapping::RealBits => (8, None),
    };
    writer.write_gamma(tag);
    scale.into_iter().for_each(|scale| writer.write_gamma(scale.into()));
}

fn read_mapping(reader: &mut BitReader<'_>, tag: u64) -> Result<IntegerMapping> {
    let mut read_scale = || reader.read_gamma() as i64;
    Ok(match tag {
        0 => IntegerMapping::Integer,
        1 => IntegerMapping::Decimal { scale: narrow_integer(read_scale())? },
        4 => IntegerMapping::Boolean,
        5 => IntegerMapping::DecimalDouble { scale: narrow_integer(read_scale())? },
        6 => IntegerMapping::DoubleBits,
        7 => IntegerMapping::DecimalReal { scale: narrow_integer(read_scale())? },
        8 => IntegerMapping::RealBits,
        _ => return Err(create_malformed_error(&format!("column tag {tag} is invalid"))),
    })
}
