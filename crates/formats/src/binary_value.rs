//! PostgreSQL's binary value format, used for parameters, results and `COPY`.

use bytes::{Buf, BufMut};
use cutwise_types::calendar::{Infinity, check_date, check_timestamp, create_range_error};
use cutwise_types::{
    DataType, Error, Interval, MICROSECONDS_PER_DAY, Numeric, Result, Rounding, SqlState, TimeZone,
    Value,
};

use crate::record::decode_text_value;

/// The days from 1970-01-01 to PostgreSQL's epoch, 2000-01-01.
const EPOCH_DAYS: i64 = 10_957;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS * MICROSECONDS_PER_DAY;
const MAX_SCALE: u16 = 0x3fff;
const NEGATIVE_SIGN: u16 = 0x4000;
/// Those of `Infinity` and `-Infinity`.
const INFINITE_SIGNS: [u16; 2] = [0xD000, 0xF000];

/// Appends the non-NULL `value` without a length.
pub fn encode_binary_value(value: &Value, data_type: &DataType, output: &mut Vec<u8>) {
    match (value, data_type) {
        (Value::Boolean(value), _) => output.put_u8(u8::from(*value)),
        (Value::Integer(value), DataType::SmallInt) => output.put_i16(*value as i16),
        (Value::Integer(value), DataType::Integer | DataType::Oid) => output.put_i32(*value as i32),
        (Value::Integer(days), DataType::Date) => {
            output.put_i32(shift_finite(*days, -EPOCH_DAYS, data_type) as i32)
        }
        (Value::Integer(microseconds), DataType::Timestamp | DataType::TimestampTz) => {
            output.put_i64(shift_finite(*microseconds, -EPOCH_MICROSECONDS, data_type));
        }
        (Value::Integer(value), _) => output.put_i64(*value),
        (Value::Float(value), DataType::Real) => output.put_f32(*value as f32),
        (Value::Float(value), _) => output.put_f64(*value),
        (Value::Numeric(numeric), _) => encode_numeric(numeric, output),
        (Value::Text(text), DataType::Uuid) => {
            output.put_u128(cutwise_types::parse_uuid(text).expect("a UUID value is valid"))
        }
        (Value::Text(text), _) => output.put_slice(text.as_bytes()),
        (Value::Interval(interval), _) => {
            output.put_i64(interval.microseconds);
            output.put_i32(interval.days);
            output.put_i32(interval.months);
        }
        (Value::Array(elements), DataType::Array(element_type)) => {
            encode_array(elements, element_type, output);
        }
        _ => unreachable!("{value:?} is not an output value of type {data_type}"),
    }
}

/// Appends a 32-bit length and what `encode` appends, or the length -1 if `is_null`.
#[inline]
pub fn encode_with_length(is_null: bool, output: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    output.put_i32(-1);
    if !is_null {
        let start = output.len();
        encode(output);
        let length = (output.len() - start) as i32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

fn encode_array(elements: &[Value], element_type: &DataType, output: &mut Vec<u8>) {
    output.put_i32(i32::from(!elements.is_empty()));
    output.put_i32(i32::from(elements.iter().any(Value::is_null)));
    output.put_u32(element_type.get_oid());
    if !elements.is_empty() {
        output.put_i32(elements.len() as i32);
        output.put_i32(1);
    }
    for element in elements {
        encode_with_length(element.is_null(), output, |output| {
            encode_binary_value(element, element_type, output)
        });
    }
}

/// A numeric is a sequence of base-10,000 digits that are aligned with the decimal point.
fn encode_numeric(numeric: &Numeric, output: &mut Vec<u8>) {
    if numeric.is_infinite() {
        let sign = INFINITE_SIGNS[usize::from(numeric.is_negative())];
        return [0, 0, sign, 0].into_iter().for_each(|field| output.put_u16(field));
    }
    let scale = usize::from(numeric.scale);
    let fraction_group_count = scale.div_ceil(4);
    let digits = numeric.abs().mantissa.to_string() + &"0".repeat(4 * fraction_group_count - scale);
    let parse_group =
        |group: &[u8]| group.iter().fold(0, |sum, digit| 10 * sum + u16::from(digit - b'0'));
    let mut groups: Vec<u16> = digits.as_bytes().rchunks(4).rev().map(parse_group).collect();
    let weight = groups.len() as i64 - fraction_group_count as i64 - 1;
    while groups.last() == Some(&0) {
        groups.pop();
    }
    output.put_u16(groups.len() as u16);
    output.put_i16(if groups.is_empty() { 0 } else { weight as i16 });
    output.put_u16(if numeric.is_negative() { NEGATIVE_SIGN } else { 0 });
    output.put_u16(numeric.scale);
    groups.into_iter().for_each(|group| output.put_u16(group));
}

/// Decodes a non-NULL value, and checks it against the range and modifiers of `data_type`.
pub fn decode_binary_value(bytes: &[u8], data_type: &DataType) -> Result<Value> {
    let mut input = bytes;
    match read_value(&mut input, data_type) {
        Some(Err(error)) => Err(error),
        Some(value) if input.is_empty() => value,
        _ => Err(Error::new(
            SqlState::INVALID_BINARY,
            format!("{} bytes are not a binary value of type {data_type}", bytes.len()),
        )),
    }
}

/// Returns `None` if `input` is malformed.
fn read_value(input: &mut &[u8], data_type: &DataType) -> Option<Result<Value>> {
    Some(match data_type {
        DataType::Boolean => Ok(Value::Boolean(input.try_get_u8().ok()? != 0)),
        DataType::SmallInt => Ok(Value::Integer(input.try_get_i16().ok()?.into())),
        DataType::Integer => Ok(Value::Integer(input.try_get_i32().ok()?.into())),
        DataType::BigInt => Ok(Value::Integer(input.try_get_i64().ok()?)),
        DataType::Oid => Ok(Value::Integer(input.try_get_u32().ok()?.into())),
        DataType::Uuid => Ok(cutwise_types::format_uuid(input.try_get_u128().ok()?).into()),
        DataType::Real => Ok(Value::Float(input.try_get_f32().ok()?.into())),
        DataType::Double => Ok(Value::Float(input.try_get_f64().ok()?)),
        DataType::Date => decode_datetime(input.try_get_i32().ok()?.into(), data_type),
        DataType::Timestamp | DataType::TimestampTz => {
            decode_datetime(input.try_get_i64().ok()?, data_type)
        }
        DataType::Time => match input.try_get_i64().ok()? {
            time @ 0..=MICROSECONDS_PER_DAY => Ok(Value::Integer(time)),
            _ => Err(create_range_error("time")),
        },
        DataType::Interval => Ok(Value::Interval(Interval {
            microseconds: input.try_get_i64().ok()?,
            days: input.try_get_i32().ok()?,
            months: input.try_get_i32().ok()?,
        })),
        DataType::Numeric(modifiers) => read_numeric(input)?
            .and_then(|numeric| match *modifiers {
                Some((precision, scale)) => numeric.fit_precision(precision, scale),
                None => numeric.check_limits(),
            })
            .map(Value::Numeric),
        DataType::Text | DataType::Varchar(_) => {
            decode_text_value(std::mem::take(input), data_type, &TimeZone::UTC)
        }
        DataType::Array(element_type) => read_array(input, element_type)?,
        DataType::ExactFloat => return None,
    })
}

fn read_numeric(input: &mut &[u8]) -> Option<Result<Numeric>> {
    let group_count = input.try_get_u16().ok()?;
    let weight = input.try_get_i16().ok()?;
    let mut digits = match input.try_get_u16().ok()? {
        0 => String::from("0"),
        NEGATIVE_SIGN => String::from("-0"),
        sign if INFINITE_SIGNS.contains(&sign) => {
            input.try_get_u16().ok()?;
            return Some(Ok(Numeric::from_infinity(sign == INFINITE_SIGNS[1])));
        }
        _ => return Some(Err(Error::unsupported("a numeric NaN"))),
    };
    let scale = input.try_get_u16().ok().filter(|&scale| scale <= MAX_SCALE)?;
    for _ in 0..group_count {
        digits += &format!("{:04}", input.try_get_u16().ok().filter(|&group| group < 10_000)?);
    }
    let mut exponent = 4 * (i64::from(weight) + 1 - i64::from(group_count));
    // The last group of the greatest scale has one digit of padding.
    if group_count > 0 && exponent == -i64::from(MAX_SCALE) - 1 {
        digits.pop();
        exponent += 1;
    }
    let numeric = Numeric::from_scientific(digits.parse().ok()?, exponent);
    Some(numeric.map(|numeric| numeric.rescale(scale.into(), Rounding::TowardZero)))
}

fn read_array(input: &mut &[u8], element_type: &DataType) -> Option<Result<Value>> {
    let dimension_count = input.try_get_i32().ok()?;
    let _has_nulls = input.try_get_i32().ok()?;
    let element_oid = input.try_get_u32().ok()?;
    if element_oid != element_type.get_oid() {
        let message = format!(
            "the array's elements have the type with OID {element_oid}, not {element_type}"
        );
        return Some(Err(Error::new(SqlState::DATATYPE_MISMATCH, message)));
    }
    if dimension_count == 0 {
        return Some(Ok(Value::Array([].into())));
    }
    let length = input.try_get_u32().ok()?;
    if dimension_count != 1 || input.try_get_i32().ok()? != 1 {
        return Some(Err(Error::unsupported(
            "an array with several dimensions or a lower bound other than 1",
        )));
    }
    let mut elements = Vec::new();
    for _ in 0..length {
        let bytes = read_with_length(input)?;
        elements
            .push(bytes.map_or(Ok(Value::Null), |bytes| decode_binary_value(bytes, element_type)));
    }
    Some(elements.into_iter().collect::<Result<_>>().map(Value::Array))
}

/// The inverse of [`encode_with_length`]. The outer `None` means that `input` is too short.
pub fn read_with_length<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match input.try_get_i32().ok()? {
        -1 => Some(None),
        length => input.split_off(..length as u32 as usize).map(Some),
    }
}

fn shift_finite(value: i64, offset: i64, data_type: &DataType) -> i64 {
    if Infinity::from_integer(value, data_type).is_some() { value } else { value + offset }
}

fn decode_datetime(value: i64, data_type: &DataType) -> Result<Value> {
    Ok(Value::Integer(match data_type {
        _ if Infinity::from_integer(value, data_type).is_some() => value,
        DataType::Date => check_date(value + EPOCH_DAYS)?,
        _ => check_timestamp(value.saturating_add(EPOCH_MICROSECONDS))?,
    }))
}

#[cfg(test)]
mod tests {
    use cutwise_types::parse_value;

    use super::*;

    fn encode_text(text: &str, data_type: &DataType) -> (Value, Vec<u8>) {
        let value = parse_value(text, data_type).unwrap();
        let mut bytes = Vec::new();
        encode_binary_value(&value, data_type, &mut bytes);
        (value, bytes)
    }

    #[test]
    fn numerics_at_the_limits_round_trip() {
        for text in ["1e-16383", "-123e-16381", "9e131071"] {
            let (value, bytes) = encode_text(text, &DataType::Numeric(None));
            assert!(decode_binary_value(&bytes, &DataType::Numeric(None)).unwrap() == value);
        }
    }

    #[test]
    fn values_round_trip_and_truncated_values_are_errors() {
        let numerics =
            ["0", "0.000", "-1.5", "10000", "0.00001", "123456789012345678901234567890.12"];
        let cases = [
            ("t", DataType::Boolean),
            ("-32768", DataType::SmallInt),
            ("0.1", DataType::Real),
            ("1969-07-20", DataType::Date),
            ("-infinity", DataType::Date),
            ("infinity", DataType::Timestamp),
            ("2024-02-29 12:00:00.000001", DataType::Timestamp),
            ("1 mon -2 days 00:00:03", DataType::Interval),
            ("{}", DataType::Integer.to_array()),
            ("{a,NULL,\"\"}", DataType::Text.to_array()),
        ];
        for (text, data_type) in
            numerics.map(|text| (text, DataType::Numeric(None))).into_iter().chain(cases)
        {
            let (value, bytes) = encode_text(text, &data_type);
            assert_eq!(decode_binary_value(&bytes, &data_type), Ok(value), "{text}");
            for length in 0..bytes.len() {
                assert!(decode_binary_value(&bytes[..length], &data_type).is_err(), "{text}");
            }
        }
    }

    #[test]
    fn numeric_groups_are_aligned_with_the_decimal_point() {
        let (_, bytes) = encode_text("-12345.67", &DataType::Numeric(None));
        let expected = [3, 1, NEGATIVE_SIGN, 2, 1, 2345, 6700].map(u16::to_be_bytes).concat();
        assert_eq!(bytes, expected);
    }
}
