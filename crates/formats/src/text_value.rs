//! Parses the text values of a file as people and spreadsheets write them. An ambiguous spelling is
//! an error that names the option that resolves it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use cutwise_types::calendar::MONTH_NAMES;
use cutwise_types::{DataType, Error, Result, SqlState, Value, parse_value};

use crate::options::{DateOrder, DecimalSeparator, FileOptions};
use crate::zoned_text::parse_zoned_text;

/// What a column's values have shown about the meaning of a point.
enum PointEvidence {
    /// A value such as `1.5`, in which the point cannot separate thousands.
    Decimal,
    /// Only values such as `1.234`. The fields describe the first.
    Ambiguous { position: usize, text: String },
}

/// Parses the text values of one file. [`Self::check_ambiguity`] must follow the last value.
pub struct TextParser {
    options: FileOptions,
    /// The line or row of the next value, for error messages.
    pub position: usize,
    /// A convention of the file that is usual where a point separates thousands.
    pub decimal_comma_hint: Option<&'static str>,
    point_evidence: BTreeMap<String, PointEvidence>,
}

impl TextParser {
    pub fn new(options: FileOptions) -> Self {
        Self { options, position: 0, decimal_comma_hint: None, point_evidence: BTreeMap::new() }
    }

    pub fn parse_text(
        &mut self,
        text: &str,
        column_name: &str,
        data_type: &DataType,
    ) -> Result<Value> {
        if data_type.is_text() {
            return parse_value(text, data_type);
        }
        let text = text.trim();
        match data_type {
            _ if text.is_empty() => Ok(Value::Null),
            // Nordic locales write the Unicode minus sign.
            _ if data_type.is_number() && text.contains('\u{2212}') => {
                self.parse_number(&text.replace('\u{2212}', "-"), column_name, data_type)
            }
            _ if data_type.is_number() => self.parse_number(text, column_name, data_type),
            DataType::Time => parse_zoned_text(text, data_type),
            _ if data_type.is_datetime() => {
                parse_zoned_text(&self.normalize_date(text)?, data_type)
            }
            DataType::Interval if ends_without_unit(text) => {
                let message = format!("the interval \"{text}\" is ambiguous: add its unit");
                Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message))
            }
            DataType::Array(element_type)
                if element_type.is_datetime()
                    || matches!(**element_type, DataType::Time | DataType::Interval) =>
            {
                let Value::Array(elements) = parse_value(text, &DataType::Text.to_array())? else {
                    return parse_value(text, data_type);
                };
                let values = elements.iter().map(|element| match element {
                    Value::Text(text) => self.parse_text(text, column_name, element_type),
                    _ => Ok(Value::Null),
                });
                values.collect::<Result<_>>().map(Value::Array)
            }
            _ => parse_value(text, data_type),
        }
    }

    /// Fails if every point in a column may separate thousands, and the file's other conventions
    /// suggest that it does. `position_unit` is "line" or "row".
    pub fn check_ambiguity(&self, position_unit: &str) -> Result<()> {
        for (column_name, evidence) in &self.point_evidence {
            if let (Some(hint), PointEvidence::Ambiguous { position, text }) =
                (self.decimal_comma_hint, evidence)
            {
                let message = format!(
                    "{position_unit} {position}: column \"{column_name}\": the number \"{text}\" \
                     is ambiguous in a file with {hint}: pass --decimal-comma if the point \
                     separates thousands, or --decimal-point"
                );
                return Err(Error::new(SqlState::INVALID_TEXT, message));
            }
        }
        Ok(())
    }

    fn parse_number(
        &mut self,
        text: &str,
        column_name: &str,
        data_type: &DataType,
    ) -> Result<Value> {
        let separator = self.options.decimal_separator;
        let number = normalize_number(text, separator)?;
        if data_type.is_integer() && number.contains(['e', 'E']) {
            return parse_scientific_integer(&number, data_type);
        }
        let Some((whole, fraction)) = number.split_once('.') else {
            return parse_value(&number, data_type);
        };
        let is_ambiguous =
            separator.is_none() && is_digit_group(fraction) && is_leading_group(whole);
        if data_type.is_integer() {
            if is_ambiguous {
                return Err(create_number_error(text, separator));
            }
            if fraction.bytes().all(|digit| digit == b'0') {
                return parse_value(whole, data_type);
            }
        }
        match self.point_evidence.get_mut(column_name) {
            Some(_) if is_ambiguous => {}
            Some(evidence) => *evidence = PointEvidence::Decimal,
            None => {
                let evidence = match is_ambiguous {
                    true => PointEvidence::Ambiguous { position: self.position, text: text.into() },
                    false => PointEvidence::Decimal,
                };
                self.point_evidence.insert(column_name.into(), evidence);
            }
        }
        parse_value(&number, data_type)
    }

    /// Rewrites a numeric date in ISO order, wherever it stands among the weekday, time and zone.
    /// The SQL parser would read it month first.
    fn normalize_date<'a>(&mut self, text: &'a str) -> Result<Cow<'a, str>> {
        let starts_with_year = text.as_bytes().get(4) == Some(&b'-')
            && text.bytes().take(4).all(|byte| byte.is_ascii_digit());
        if starts_with_year || has_month_name(text) {
            return Ok(text.into());
        }
        let create_error = |advice: &str| {
            let message = format!("the date \"{text}\" is ambiguous: {advice}");
            Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
        };
        let DateWords { parts, is_dotted, other_words } = split_date(text);
        let Ok(numbers) = parts.iter().map(|part| part.parse()).collect::<Result<Vec<u64>, _>>()
        else {
            return Ok(text.into());
        };
        let (year, month, day) = match numbers[..] {
            [] => return Ok(text.into()),
            [_] if parts[0].len() == 8 => return Ok(text.into()),
            [year, month, day] if parts[0].len() >= 4 => (year, month, day),
            [first, second, year] if parts[2].len() == 4 => {
                if is_dotted {
                    self.decimal_comma_hint.get_or_insert("dotted dates");
                }
                match self.options.date_order {
                    Some(DateOrder::DayFirst) => (year, second, first),
                    Some(DateOrder::MonthFirst) => (year, first, second),
                    None if is_dotted || first > 12 || first == second => (year, second, first),
                    None if second > 12 => (year, first, second),
                    None => return Err(create_error("pass --date-order dmy or --date-order mdy")),
                }
            }
            _ => return Err(create_error("write it as YYYY-MM-DD")),
        };
        let date = format!("{year:04}-{month:02}-{day:02} {}", other_words.join(" "));
        Ok(date.trim_end().to_owned().into())
    }
}

#[derive(Default)]
struct DateWords<'a> {
    /// The year, month and day, in input order.
    parts: Vec<&'a str>,
    is_dotted: bool,
    other_words: Vec<&'a str>,
}

fn split_date(text: &str) -> DateWords<'_> {
    let mut words = DateWords::default();
    for word in text.split(|character: char| character.is_whitespace() || character == ',') {
        let (date, time) = word.split_once(['T', 't']).unwrap_or((word, ""));
        let is_complete =
            words.parts.len() >= 3 || words.parts.first().is_some_and(|part| part.len() == 8);
        let is_date = !is_complete
            && date.starts_with(|character: char| character.is_ascii_digit())
            && !date.contains(':');
        if is_date {
            words.parts.extend(date.split_terminator(['/', '.', '-']));
            words.is_dotted |= date.contains('.');
        }
        let remainder = if is_date { time } else { word };
        words.other_words.extend(Some(remainder).filter(|remainder| !remainder.is_empty()));
    }
    words
}

/// A zone such as `America/Juneau` or `Arctic/Jan_Mayen` names no month.
pub fn has_month_name(text: &str) -> bool {
    text.split(|character: char| !character.is_ascii_alphabetic() && character != '_').any(|word| {
        let matches_word = |name: &&str| {
            name.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word))
        };
        word.len() >= 3 && MONTH_NAMES.iter().any(matches_word)
    })
}

/// SQL input reads an interval's last number as seconds if it has no unit.
fn ends_without_unit(interval: &str) -> bool {
    let mut words = interval.trim_start_matches('@').split_whitespace();
    let last_word = words.rfind(|word| !word.eq_ignore_ascii_case("ago"));
    let ending = last_word.and_then(|word| word.rsplit(char::is_alphabetic).next());
    ending.is_some_and(|text| text.parse::<f64>().is_ok_and(|number| number != 0.0))
}

/// Parses a whole number with an exponent, unless a spreadsheet may have removed its last digits.
fn parse_scientific_integer(text: &str, data_type: &DataType) -> Result<Value> {
    /// Spreadsheets abbreviate an integer of this many digits, as in `1.23457E+11`.
    const ABBREVIATED_DIGIT_COUNT: usize = 12;
    let integer = match parse_value(text, &DataType::Numeric(None)) {
        Ok(Value::Numeric(number)) if number.compare(&number.round(0)).is_eq() => number.to_i64(),
        _ => None,
    };
    let Some(digits) = integer.as_ref().map(i64::to_string) else {
        return parse_value(text, data_type);
    };
    let count_digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    if let Some((mantissa, _)) = text.split_once("E+")
        && count_digits(&digits) >= ABBREVIATED_DIGIT_COUNT.max(count_digits(mantissa) + 1)
    {
        let message = format!("a spreadsheet may have rounded \"{text}\": write all its digits");
        return Err(Error::new(SqlState::INVALID_TEXT, message));
    }
    parse_value(&digits, data_type)
}

/// Whether `text` can follow a thousands separator.
fn is_digit_group(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether `digits` can precede the first thousands separator.
fn is_leading_group(digits: &str) -> bool {
    matches!(digits.parse::<i32>().map(i32::unsigned_abs), Ok(1..=999))
}

/// Removes thousands separators and writes the decimal separator as a point.
fn normalize_number(text: &str, separator: Option<DecimalSeparator>) -> Result<Cow<'_, str>> {
    let has_decimal_comma = separator == Some(DecimalSeparator::Comma);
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
        separator.is_none() && fraction.is_none() && groups.len() == 2 && whole.contains(',');
    let is_misgrouped = !groups[1..].iter().all(|group| is_digit_group(group))
        || (whole.contains(group_separator) && whole.contains(char::is_whitespace))
        || (groups.len() > 1 && !is_leading_group(groups[0]))
        || fraction.is_some_and(|fraction| fraction.contains(group_separators));
    if may_be_fraction || is_misgrouped {
        return Err(create_number_error(text, separator));
    }
    let whole = groups.concat();
    Ok(fraction.map(|fraction| format!("{whole}.{fraction}")).unwrap_or(whole).into())
}

fn create_number_error(text: &str, separator: Option<DecimalSeparator>) -> Error {
    let advice = match separator {
        Some(DecimalSeparator::Comma) => "it does not agree with --decimal-comma",
        Some(DecimalSeparator::Point) => "it does not agree with --decimal-point",
        None => "pass --decimal-comma or --decimal-point",
    };
    Error::new(SqlState::INVALID_TEXT, format!("cannot read \"{text}\" as a number: {advice}"))
}
