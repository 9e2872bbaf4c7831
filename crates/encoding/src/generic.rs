//! Codes values that have no fixed-width column representation, one field at a time.

use std::sync::Arc;

use cutwise_types::simd::test_any;
use cutwise_types::{ArrayDictionary, Column, ExactFloat, Interval, Numeric, Result, Value};
use dashu_base::{BitTest, Sign, UnsignedAbs};
use dashu_int::{IBig, UBig};

use crate::bits::{BitReader, BitWriter, create_malformed_error, narrow_integer};
use crate::column::{read_column, write_column};
use crate::integers::{read_integers, write_collected, write_integers};
use crate::text::read_indexes;

/// The variant of a value. The discriminant is its tag.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    ExactFloat,
    Numeric,
    Array,
    Interval,
    /// An `ExactFloat` that is infinite, NaN or -0.
    NonFinite,
    Boolean,
    Integer,
    Float,
    Text,
    Null,
}

const KINDS: [Kind; 10] = {
    use Kind::*;
    [ExactFloat, Numeric, Array, Interval, NonFinite, Boolean, Integer, Float, Text, Null]
};

fn get_kind(value: &Value) -> Kind {
    match value {
        Value::ExactFloat(value) if value.is_finite() && !value.is_negative_zero() => {
            Kind::ExactFloat
        }
        Value::ExactFloat(_) => Kind::NonFinite,
        Value::Numeric(_) => Kind::Numeric,
        Value::Array(_) => Kind::Array,
        Value::Interval(_) => Kind::Interval,
        Value::Boolean(_) => Kind::Boolean,
        Value::Integer(_) => Kind::Integer,
        Value::Float(_) => Kind::Float,
        Value::Text(_) => Kind::Text,
        Value::Null => Kind::Null,
    }
}

/// Writes the kind of each value, and then the values of each kind that occurs.
pub(crate) fn write_values(writer: &mut BitWriter, values: &[Value]) {
    write_collected(writer, values.iter().map(|value| get_kind(value) as i64));
    let mut groups: [Vec<&Value>; KINDS.len()] = Default::default();
    values.iter().for_each(|value| groups[get_kind(value) as usize].push(value));
    for (kind, group) in KINDS.into_iter().zip(groups).filter(|(_, group)| !group.is_empty()) {
        write_kind(writer, kind, group.into_iter());
    }
}

pub(crate) fn read_values(
    reader: &mut BitReader<'_>,
    count: usize,
    depth: usize,
) -> Result<Column> {
    let tags = read_indexes(reader, count, KINDS.len())?;
    if !test_any(&tags, |tag| tag != Kind::Array as u32) {
        return read_arrays(reader, count, depth);
    }
    let mut counts = [0; KINDS.len()];
    tags.iter().for_each(|&tag| counts[tag as usize] += 1);
    let mut groups: [std::vec::IntoIter<Value>; KINDS.len()] = Default::default();
    for (kind, count) in KINDS.into_iter().zip(counts).filter(|(_, count)| *count > 0) {
        groups[kind as usize] = read_kind(reader, kind, count, depth)?.into_iter();
    }
    Ok(tags.iter().map(|&tag| groups[tag as usize].next().unwrap_or(Value::Null)).collect())
}

fn write_kind<'a>(
    writer: &mut BitWriter,
    kind: Kind,
    values: impl Iterator<Item = &'a Value> + Clone,
) {
    match kind {
        Kind::ExactFloat => {
            // The magnitudes of similar sums vary less than the positions of their lowest bits.
            let parts = values.filter_map(|value| value.as_exact_float()?.get_parts());
            let bit_lengths = write_big_integers(writer, parts.clone().map(|parts| parts.0));
            write_collected(
                writer,
                parts.zip(bit_lengths).map(|(parts, length)| i64::from(parts.1) + length.abs()),
            );
        }
        Kind::Numeric => {
            let numerics = values.filter_map(Value::as_numeric);
            write_big_integers(writer, numerics.clone().map(|numeric| &numeric.mantissa));
            write_collected(writer, numerics.map(|numeric| numeric.scale.into()));
        }
        Kind::Array => write_arrays(writer, values.filter_map(Value::as_array)),
        Kind::Interval => {
            let intervals = values.filter_map(Value::as_interval);
            write_collected(writer, intervals.clone().map(|interval| interval.months.into()));
            write_collected(writer, intervals.clone().map(|interval| interval.days.into()));
            write_collected(writer, intervals.map(|interval| interval.microseconds));
        }
        Kind::NonFinite => {
            let floats = values.filter_map(Value::as_exact_float).map(ExactFloat::round_to_double);
            write_collected(writer, floats.map(|float| float.to_bits().reverse_bits() as i64));
        }
        _ => write_column(writer, &values.cloned().collect()),
    }
}

fn read_kind(
    reader: &mut BitReader<'_>,
    kind: Kind,
    count: usize,
    depth: usize,
) -> Result<Vec<Value>> {
    match kind {
        Kind::ExactFloat => {
            let restore = |(mantissa, top_exponent): (IBig, i64)| {
                let exponent =
                    top_exponent.saturating_sub((&mantissa).unsigned_abs().bit_len() as i64);
                narrow_integer::<i32>(top_exponent)?;
                Ok(Value::ExactFloat(ExactFloat::new(mantissa, narrow_integer(exponent)?)))
            };
            read_big_integers(reader, count)?
                .into_iter()
                .zip(read_integers(reader, count)?)
                .map(restore)
                .collect()
        }
        Kind::Numeric => {
            let restore = |(mantissa, scale): (IBig, i64)| {
                Ok(Value::Numeric(Numeric::new(mantissa, narrow_integer(scale)?)))
            };
            read_big_integers(reader, count)?
                .into_iter()
                .zip(read_integers(reader, count)?)
                .map(restore)
                .collect()
        }
        Kind::Array => Ok(read_arrays(reader, count, depth)?.to_values()),
        Kind::Interval => {
            let restore = |((months, days), microseconds)| {
                let (months, days) = (narrow_integer(months)?, narrow_integer(days)?);
                Ok(Value::Interval(Interval { months, days, microseconds }))
            };
            let dates =
                read_integers(reader, count)?.into_iter().zip(read_integers(reader, count)?);
            dates.zip(read_integers(reader, count)?).map(restore).collect()
        }
        Kind::NonFinite => {
            let restore =
                |bits: i64| Value::ExactFloat(f64::from_bits(bits.reverse_bits() as u64).into());
            Ok(read_integers(reader, count)?.into_iter().map(restore).collect())
        }
        _ => Ok(read_column(reader, count, depth + 1)?.to_values()),
    }
}

/// Writes the distinct arrays as lengths and one column of elements, and then each row's index.
fn write_arrays<'a>(writer: &mut BitWriter, arrays: impl Iterator<Item = &'a [Value]>) {
    let mut distinct_arrays = Vec::new();
    let mut first_indexes = hashbrown::HashMap::new();
    let get_index = |array| {
        *first_indexes.entry(array).or_insert_with(|| {
            distinct_arrays.push(array);
            distinct_arrays.len() as i64 - 1
        })
    };
    let indexes: Vec<i64> = arrays.map(get_index).collect();
    writer.write_length(indexes.len() - distinct_arrays.len());
    write_collected(writer, distinct_arrays.iter().map(|array| array.len() as i64));
    write_column(writer, &Column::from_values(distinct_arrays.concat()));
    write_integers(writer, &indexes);
}

fn read_arrays(reader: &mut BitReader<'_>, count: usize, depth: usize) -> Result<Column> {
    let distinct_count = count.saturating_sub(reader.read_length());
    let lengths = read_integers(reader, distinct_count)?;
    let element_count =
        (lengths.iter().try_fold(0usize, |sum, &length| sum.checked_add(length as usize)))
            .ok_or_else(|| create_malformed_error("an array length is out of range"))?;
    let elements = read_column(reader, element_count, depth + 1)?;
    let dictionary = ArrayDictionary::new(lengths.iter().map(|&length| length as usize), elements);
    let codes = read_indexes(reader, count, dictionary.count_arrays())?;
    Ok(Arc::new(dictionary).select_arrays(codes).into())
}

/// Writes the bit lengths, negated for negative values, and then the bits below each leading one.
/// Returns those lengths.
fn write_big_integers<'a>(
    writer: &mut BitWriter,
    values: impl Iterator<Item = &'a IBig> + Clone,
) -> Vec<i64> {
    let get_length = |value: &IBig| {
        let length = value.unsigned_abs().bit_len() as i64;
        if value.sign() == Sign::Negative { -length } else { length }
    };
    let lengths: Vec<i64> = values.clone().map(get_length).collect();
    write_integers(writer, &lengths);
    for (value, length) in values.zip(&lengths) {
        let bit_count = (length.unsigned_abs() as usize).saturating_sub(1);
        let magnitude = value.unsigned_abs();
        if let Ok(magnitude) = u128::try_from(&magnitude) {
            writer.write_bits(magnitude as u64, bit_count.min(64) as u32);
            writer.write_bits((magnitude >> 64) as u64, bit_count.saturating_sub(64) as u32);
        } else {
            writer.write_bytes(&magnitude.to_le_bytes()[..bit_count.div_ceil(8)]);
        }
    }
    lengths
}

fn read_big_integers(reader: &mut BitReader<'_>, count: usize) -> Result<Vec<IBig>> {
    let lengths = read_integers(reader, count)?;
    let read_value = |length: i64| {
        let Some(bit_count) = (length.unsigned_abs() as usize).checked_sub(1) else {
            return Ok(IBig::ZERO);
        };
        let mut magnitude = if bit_count < 128 {
            let low_bits = u128::from(reader.read_bits(bit_count.min(64) as u32));
            UBig::from(
                low_bits | u128::from(reader.read_bits(bit_count.saturating_sub(64) as u32)) << 64,
            )
        } else {
            UBig::from_le_bytes(&reader.read_bytes(bit_count.div_ceil(8))?)
        };
        magnitude.set_bit(bit_count);
        Ok(IBig::from_parts(if length < 0 { Sign::Negative } else { Sign::Positive }, magnitude))
    };
    lengths.into_iter().map(read_value).collect()
}
