//! The text form of `REAL` and `DOUBLE PRECISION`.

use dashu_base::UnsignedAbs;

use super::create_syntax_error;
use crate::{DataType, Error, FloatFormat, Numeric, Result, SqlState};

pub fn parse_float(text: &str, data_type: &DataType) -> Result<f64> {
    let trimmed = text.trim_ascii();
    let parsed = match data_type {
        DataType::Real => trimmed.parse::<f32>().map(f64::from),
        _ => trimmed.parse::<f64>(),
    };
    let value = parsed.map_err(|_| create_syntax_error(text, data_type))?;
    let mut significand = trimmed.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (value.is_infinite() || value == 0.0) && significand.any(|byte| matches!(byte, b'1'..=b'9'))
    {
        let message = format!("\"{text}\" is out of range for type {data_type}");
        return Err(Error::new(SqlState::OUT_OF_RANGE, message));
    }
    Ok(if value.is_nan() { f64::NAN } else { value })
}

pub fn write_float(output: &mut Vec<u8>, value: f64, is_real: bool) {
    // In this range, neither `zmij` nor PostgreSQL writes an exponent.
    if value != 0.0 && !(1.001e-4..if is_real { 1e6 } else { 1e15 }).contains(&value.abs()) {
        return output.extend(format_float(value, is_real).into_bytes());
    }
    let mut buffer = zmij::Buffer::new();
    let text =
        if is_real { buffer.format_finite(value as f32) } else { buffer.format_finite(value) };
    output.extend_from_slice(text.strip_suffix(".0").unwrap_or(text).as_bytes());
}

fn format_float(value: f64, is_real: bool) -> String {
    if value.is_nan() {
        return "NaN".into();
    }
    let sign = if value.is_sign_negative() { "-" } else { "" };
    if value.is_infinite() {
        return format!("{sign}Infinity");
    }
    let scientific = find_shortest_digits(value.abs(), is_real);
    let (significand, exponent) = scientific.split_once('e').expect("`{:e}` writes an exponent");
    let exponent: i32 = exponent.parse().expect("`{:e}` writes an integer exponent");
    if exponent < -4 || exponent >= if is_real { 6 } else { 15 } {
        return format!("{sign}{significand}e{exponent:+03}");
    }
    let digits = significand.replace('.', "");
    match usize::try_from(exponent).map(|exponent| exponent + 1) {
        Err(_) => format!("{sign}0.{}{digits}", "0".repeat((-exponent - 1) as usize)),
        Ok(width) if digits.len() <= width => format!("{sign}{digits:0<width$}"),
        Ok(width) => format!("{sign}{}.{}", &digits[..width], &digits[width..]),
    }
}

/// Returns the shortest scientific notation that identifies `magnitude`. PostgreSQL differs from
/// Rust in two ties: it selects the even one of two equally near decimals, and it never selects a
/// decimal that is halfway between two floats.
fn find_shortest_digits(magnitude: f64, is_real: bool) -> String {
    let (shortest, data_type) = match is_real {
        true => (format!("{:e}", magnitude as f32), DataType::Real),
        false => (format!("{magnitude:e}"), DataType::Double),
    };
    let precision = shortest.find('e').unwrap_or(0).saturating_sub(2);
    let (format, exact_digit_count) =
        if is_real { (FloatFormat::REAL, 6) } else { (FloatFormat::DOUBLE, 15) };
    let has_integer_spacing = magnitude >= 2f64.powi(if is_real { 24 } else { 53 });
    if precision < exact_digit_count && !has_integer_spacing {
        return shortest;
    }
    let identifies_magnitude = |candidate: &String| match candidate.parse::<Numeric>() {
        Ok(decimal) if has_integer_spacing => {
            let doubled = decimal.round(0).mantissa.unsigned_abs() << 1;
            let neighbors = [&doubled - 1u8, &doubled + 1u8];
            neighbors.iter().all(|neighbor| format.round_magnitude(neighbor, -1) == magnitude)
        }
        _ => parse_float(candidate, &data_type) == Ok(magnitude),
    };
    let mut candidates = (precision..=17).map(|precision| format!("{magnitude:.precision$e}"));
    candidates.find(identifies_magnitude).unwrap_or(shortest)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::text::collect_text;

    #[test]
    fn the_fast_path_writes_the_same_digits() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..50_000 {
            // Short significands cause the ties between decimals.
            let significand = rng.random::<i64>() >> rng.random_range(10..64);
            let value = significand as f64 / 2f64.powi(rng.random_range(0..50));
            for (value, is_real) in [(value, false), (f64::from(value as f32), true)] {
                let actual = collect_text(|output| write_float(output, value, is_real));
                assert_eq!(actual, format_float(value, is_real));
            }
        }
    }
}
