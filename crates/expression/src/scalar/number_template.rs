//! `to_char` for numbers, with the template patterns `FM`, `9`, `0`, `,`, `G`, `.` and `D`.

use cutwise_types::{DataType, Error, Numeric, Result, Value};

use super::cast::convert_to_numeric;

pub fn format_number(value: &Value, data_type: &DataType, template: &str) -> Result<String> {
    let normalized = template.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let is_padded = !normalized.starts_with("FM");
    let body = normalized.trim_start_matches("FM");
    let (body, suffix) = body.split_at(body.trim_end_matches(['%', ' ']).len());
    let (integer_template, fraction_template) = body.split_once('.').unwrap_or((body, ""));
    let is_supported = integer_template.starts_with(['9', '0'])
        && !integer_template.ends_with(',')
        && body.ends_with(['9', '0'])
        && integer_template.trim_matches(['9', '0', ',']).is_empty()
        && fraction_template.trim_matches(['9', '0']).is_empty();
    if !is_supported {
        return Err(Error::unsupported(format_args!("the number template \"{template}\"")));
    }
    let rounded = round_number(value, data_type, fraction_template.len())?;
    if usize::from(rounded.scale) < fraction_template.len() && !suffix.is_empty() {
        return Err(Error::unsupported(
            "text after more digits than a float has in a number template",
        ));
    }
    let digits = rounded.abs().to_string();
    let (integer, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    let is_negative = value.as_float().map_or(rounded.is_negative(), f64::is_sign_negative);
    let sign = if is_negative { "-" } else { "" };
    let mask_digits = |template: &str| template.replace(['9', '0'], "#");
    let overflows = integer.len() > integer_template.matches(['9', '0']).count();
    let has_point = !fraction.is_empty() || overflows && !fraction_template.is_empty();
    let point = if has_point { "." } else { "" };
    let (integer, fraction) = if overflows {
        (mask_digits(integer_template), mask_digits(&fraction_template[..fraction.len()]))
    } else {
        let min_length = if is_padded {
            fraction.len()
        } else {
            fraction_template.rfind('0').map_or(0, |index| index + 1)
        };
        let fraction =
            &fraction[..fraction.trim_end_matches('0').len().max(min_length).min(fraction.len())];
        let integer = if integer == "0" && !fraction.is_empty() { "" } else { integer };
        (group_digits(integer, integer_template), fraction.to_string())
    };
    let width = if is_padded { integer_template.len() + 1 } else { 0 };
    let padding = " ".repeat(width.saturating_sub(sign.len() + integer.len()));
    Ok(format!("{padding}{sign}{integer}{point}{fraction}{suffix}"))
}

/// A float gets no more significant digits than its type guarantees.
fn round_number(value: &Value, data_type: &DataType, scale: usize) -> Result<Numeric> {
    let Value::Float(float) = value else {
        let scale = i16::try_from(scale).map_err(|_| Numeric::create_overflow_error())?;
        return Ok(convert_to_numeric(value, data_type)?.round(scale.into()));
    };
    if float.is_infinite() {
        return Err(Error::unsupported("an infinite value in a number template"));
    }
    let digit_count: usize = if *data_type == DataType::Real { 6 } else { 15 };
    let scale = scale.min(digit_count.saturating_sub(format!("{:.0}", float.abs()).len()));
    format!("{float:.scale$}").parse()
}

/// Fills `template` from the right, with leading zeros from its first `0`.
fn group_digits(digits: &str, template: &str) -> String {
    let zeros_start = template.find('0').unwrap_or(template.len());
    let mut remaining = digits.chars();
    let mut reversed = Vec::new();
    for (index, pattern) in template.char_indices().rev() {
        if index < zeros_start && remaining.as_str().is_empty() {
            break;
        }
        reversed.push(if pattern == ',' { ',' } else { remaining.next_back().unwrap_or('0') });
    }
    reversed.into_iter().rev().collect()
}
