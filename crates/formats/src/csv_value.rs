//! Parses a CSV field as spreadsheets write it. An ambiguous spelling is an error that names the
//! option that resolves it.

use std::borrow::Cow;

use cutwise_types::{DataType, Error, Result, SqlState, Value, parse_value};

#[derive(Clone, Copy, Debug, Default)]
pub struct CsvOptions {
    /// Detected from the header if `None`.
    pub delimiter: Option<u8>,
    /// Whether the fields are the table's columns in order, with no header.
    pub is_headerless: bool,
    /// Whether a header may have columns that the table lacks.
    pub ignores_extra_columns: bool,
    /// Whether numbers are written as `1.234,5`.
    pub has_decimal_comma: bool,
    pub date_order: Option<DateOrder>,
    /// Whether `""` in a text column is NULL. If `None`, it is the empty string, or an error if the
    /// writer quotes every field.
    pub is_quoted_empty_null: Option<bool>,
}

/// The meaning of a date that ends with its year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

pub fn parse_csv_value(text: &str, data_type: &DataType, options: CsvOptions) -> Result<Value> {
    if data_type.is_text() {
        return parse_value(text, data_type);
    }
    let text = text.trim();
    if text.is_empty() {
        Ok(Value::Null)
    } else if data_type.is_number() {
        let number = normalize_number(text, options.has_decimal_comma)?;
        let is_zero = |digits: &str| digits.bytes().all(|digit| digit == b'0');
        match number.split_once('.') {
            // `12.0` is an integer, but `12.000` may be twelve thousand.
            Some((whole, fraction))
                if data_type.is_integer() && is_zero(fraction) && fraction.len() != 3 =>
            {
                parse_value(whole, data_type)
            }
            _ => parse_value(&number, data_type),
        }
    } else if data_type.is_datetime() {
        parse_value(&normalize_date(text, options.date_order)?, data_type)
    } else {
        parse_value(text, data_type)
    }
}

/// Removes thousands separators and writes the decimal separator as a point.
fn normalize_number(text: &str, has_decimal_comma: bool) -> Result<Cow<'_, str>> {
    let (decimal_separator, group_separator) =
        if has_decimal_comma { (',', '.') } else { ('.', ',') };
    let group_separators = [group_separator, ' ', '\u{a0}', '\u{202f}'];
    if (!has_decimal_comma && !text.contains(group_separators))
        || text.starts_with(char::is_alphabetic)
    {
        return Ok(text.into());
    }
    let (whole, fraction) = match text.split_once(decimal_separator) {
        Some((whole, fraction)) => (whole, Some(fraction)),
        None => (text, None),
    };
    let groups: Vec<&str> = whole.split(group_separators).collect();
    let may_be_fraction =
        !has_decimal_comma && fraction.is_none() && groups.len() == 2 && whole.contains(',');
    let is_misgrouped = groups[1..].iter().any(|group| group.len() != 3)
        || (groups.len() > 1
            && !matches!(groups[0].parse::<i32>().map(i32::unsigned_abs), Ok(1..=999)))
        || fraction.is_some_and(|fraction| fraction.contains(group_separators));
    if may_be_fraction || is_misgrouped {
        let advice = if has_decimal_comma {
            "it does not agree with --decimal-comma"
        } else {
            "pass --decimal-comma if the comma is a decimal separator, or remove thousands separators"
        };
        return Err(Error::new(
            SqlState::INVALID_TEXT,
            format!("cannot read \"{text}\" as a number: {advice}"),
        ));
    }
    let whole = groups.concat();
    Ok(fraction.map(|fraction| format!("{whole}.{fraction}")).unwrap_or(whole).into())
}

/// Rewrites a leading numeric date in ISO order. Dates with a month name are left to the parser.
fn normalize_date(text: &str, date_order: Option<DateOrder>) -> Result<Cow<'_, str>> {
    if matches!(text.as_bytes(), [_, b'0'..=b'9', b'0'..=b'9', _, b'-', ..]) {
        return Ok(text.into());
    }
    let create_error = |advice: &str| {
        Error::new(
            SqlState::INVALID_DATETIME_FORMAT,
            format!("the date \"{text}\" is ambiguous: {advice}"),
        )
    };
    let (date, time) = text.split_at(text.find([' ', 'T']).unwrap_or(text.len()));
    let parts: Vec<&str> = date.split(['/', '.', '-']).collect();
    let Ok(numbers) =
        parts.iter().map(|part| part.parse()).collect::<std::result::Result<Vec<u64>, _>>()
    else {
        return Ok(text.into());
    };
    let (year, month, day) = match numbers[..] {
        [year, month, day] if parts[0].len() == 4 => (year, month, day),
        [first, second, year] if parts[2].len() == 4 => match date_order {
            Some(DateOrder::DayFirst) => (year, second, first),
            Some(DateOrder::MonthFirst) => (year, first, second),
            None if date.contains('.') || first > 12 || first == second => (year, second, first),
            None if second > 12 => (year, first, second),
            None => return Err(create_error("pass --date-order dmy or --date-order mdy")),
        },
        [_] if date.len() == 8 || !time.is_empty() => return Ok(text.into()),
        _ => return Err(create_error("write it as YYYY-MM-DD")),
    };
    Ok(format!("{year:04}-{month:02}-{day:02}{time}").into())
}
