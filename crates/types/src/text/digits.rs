//! The text form of integers and numerics.

use crate::Numeric;

/// Appends `number` with leading zeros up to `width` digits.
#[inline(always)]
pub fn write_digits(output: &mut Vec<u8>, number: u64, width: usize) {
    let get_digit = |divisor: u32| b'0' + (number as u32 / divisor % 10) as u8;
    match (width, number) {
        (2, ..100) => output.extend_from_slice(&[get_digit(10), get_digit(1)]),
        (4, ..10_000) => output.extend_from_slice(&[
            get_digit(1000),
            get_digit(100),
            get_digit(10),
            get_digit(1),
        ]),
        _ => write_padded(output, itoa::Buffer::new().format(number), width),
    }
}

#[inline]
fn write_padded(output: &mut Vec<u8>, digits: &str, width: usize) {
    if width > digits.len() {
        output.resize(output.len() + width - digits.len(), b'0');
    }
    output.extend_from_slice(digits.as_bytes());
}

#[inline]
pub fn write_decimal(output: &mut Vec<u8>, mantissa: i64, scale: u16) {
    write_scaled(output, mantissa < 0, itoa::Buffer::new().format(mantissa.unsigned_abs()), scale);
}

pub fn write_numeric(output: &mut Vec<u8>, value: &Numeric) {
    if value.is_infinite() {
        let text = if value.is_negative() { "-Infinity" } else { "Infinity" };
        return output.extend_from_slice(text.as_bytes());
    }
    let mut write = |digits: &str| write_scaled(output, value.is_negative(), digits, value.scale);
    match value.to_small() {
        Some(small) => write(itoa::Buffer::new().format(small.mantissa.unsigned_abs())),
        None => write(&value.abs().mantissa.to_string()),
    }
}

#[inline]
fn write_scaled(output: &mut Vec<u8>, is_negative: bool, digits: &str, scale: u16) {
    if is_negative {
        output.push(b'-');
    }
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale.into()));
    write_padded(output, integer, 1);
    if scale > 0 {
        output.push(b'.');
        write_padded(output, fraction, scale.into());
    }
}
