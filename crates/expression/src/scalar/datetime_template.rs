//! The templates of `to_char`, `to_date` and `to_timestamp`.

use std::collections::BTreeMap;

use cutwise_types::calendar::{
    CivilDate, MICROSECONDS_PER_SECOND, MIN_DATE, MONTH_NAMES, WEEKDAY_NAMES, create_range_error,
    split_timestamp,
};
use cutwise_types::{DataType, Error, Result, SqlState, TimeZone, Value};

use super::datetime::make_date;
use super::extract::{get_day_of_year, get_iso_week, get_iso_weekday, get_period_number};

/// All of PostgreSQL's patterns, each before its prefixes, so that an unsupported one is an error
/// and not literal text.
const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2",
    "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY",
    "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS",
    "SSSS", "SS", "TM", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY", "YYY", "YY", "Y",
    "FM",
];

#[derive(Clone, Copy)]
enum Token<'a> {
    Literal(char),
    Field(TemplateField<'a>),
}

#[derive(Clone, Copy)]
struct TemplateField<'a> {
    /// An element of `PATTERNS`.
    pattern: &'static str,
    /// The pattern as written, whose letter case a name copies.
    spelling: &'a str,
    /// False after the prefix `FM`.
    is_padded: bool,
    /// `th` or `TH`.
    ordinal_suffix: Option<&'a str>,
}

fn tokenize_template(mut template: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    let mut is_quoted = false;
    loop {
        if !is_quoted && let Some((field, remainder)) = read_field(template) {
            tokens.push(Token::Field(field));
            template = remainder;
            continue;
        }
        let mut characters = template.chars();
        match characters.next() {
            None => return tokens,
            Some('"') => is_quoted = !is_quoted,
            Some('\\') if is_quoted || characters.as_str().starts_with('"') => {
                tokens.push(Token::Literal(characters.next().unwrap_or('\\')))
            }
            Some(character) => tokens.push(Token::Literal(character)),
        }
        template = characters.as_str();
    }
}

fn read_field(template: &str) -> Option<(TemplateField<'_>, &str)> {
    let unprefixed = template.strip_prefix("FM").or_else(|| template.strip_prefix("fm"));
    PATTERNS.iter().find_map(|&pattern| {
        let unprefixed = unprefixed.filter(|_| pattern != "FM");
        let (spelling, remainder) =
            unprefixed.unwrap_or(template).split_at_checked(pattern.len())?;
        let is_match = spelling.eq_ignore_ascii_case(pattern)
            && (spelling == pattern
                || !spelling.contains(char::is_uppercase)
                || matches!(spelling, "Day" | "Dy" | "Month" | "Mon"));
        // PostgreSQL accepts the suffix `SP` and does not implement it.
        let suffix = remainder.get(..2).filter(|suffix| matches!(*suffix, "th" | "TH" | "SP"));
        let ordinal_suffix = suffix.filter(|&suffix| suffix != "SP");
        let field =
            TemplateField { pattern, spelling, is_padded: unprefixed.is_none(), ordinal_suffix };
        is_match.then(|| (field, &remainder[suffix.map_or(0, str::len)..]))
    })
}

impl TemplateField<'_> {
    fn format_number(&self, number: i64, width: usize) -> String {
        let width = if self.is_padded { width + usize::from(number < 0) } else { 0 };
        let suffix = match (self.ordinal_suffix, number.abs() % 100, number.abs() % 10) {
            (None, ..) => "",
            (_, 11..=13, _) | (_, _, 0 | 4..) => "th",
            (_, _, 1) => "st",
            (_, _, 2) => "nd",
            _ => "rd",
        };
        format!("{number:0width$}{}", copy_case(self.ordinal_suffix.unwrap_or_default(), suffix))
    }

    fn format_name(&self, name: &str) -> String {
        match self.pattern {
            "MON" | "DY" => copy_case(self.spelling, &name[..3]),
            "MONTH" | "DAY" if self.is_padded => format!("{:9}", copy_case(self.spelling, name)),
            _ => copy_case(self.spelling, name),
        }
    }

    fn create_unsupported_error(&self, context: impl std::fmt::Display) -> Error {
        Error::unsupported(format_args!("the template pattern \"{}\" for {context}", self.spelling))
    }
}

fn copy_case(spelling: &str, name: &str) -> String {
    match (spelling.contains(char::is_uppercase), spelling.contains(char::is_lowercase)) {
        (true, false) => name.to_ascii_uppercase(),
        (false, true) => name.to_ascii_lowercase(),
        _ => name.into(),
    }
}

/// `value` is a timestamp or an interval. Only a `TIMESTAMPTZ` has a `zone`.
pub fn format_with_template(
    value: &Value,
    data_type: &DataType,
    template: &str,
    zone: Option<&TimeZone>,
) -> Result<Value> {
    if template.is_empty() {
        return Ok(Value::Null);
    }
    let timestamp = value.as_integer().unwrap_or(0);
    let local_timestamp = zone.map_or(Ok(timestamp), |zone| zone.convert_to_local(timestamp))?;
    let format_field =
        |field: TemplateField<'_>| match (value, field.pattern) {
            (Value::Interval(interval), "YYYY") => {
                Some(field.format_number((interval.months / 12).into(), 4))
            }
            (Value::Interval(interval), "MM") => {
                Some(field.format_number((interval.months % 12).into(), 2))
            }
            (Value::Interval(interval), "DD") => {
                Some(field.format_number(interval.days.into(), 1 + usize::from(interval.days >= 0)))
            }
            (Value::Interval(interval), _) => format_time_field(field, interval.microseconds),
            (_, "TZ") => Some(field.format_name(
                &zone.map(|zone| zone.get_abbreviation(timestamp)).unwrap_or_default(),
            )),
            (_, "OF" | "TZH" | "TZM") => Some(format_offset_field(
                field,
                (local_timestamp - timestamp) / MICROSECONDS_PER_SECOND,
            )),
            _ => {
                let (days, time) = split_timestamp(local_timestamp);
                format_time_field(field, time).or_else(|| format_date_field(field, days))
            }
        };
    let format_token = |token| match token {
        Token::Literal(character) => Ok(character.to_string()),
        Token::Field(field) => {
            format_field(field).ok_or_else(|| field.create_unsupported_error(data_type))
        }
    };
    tokenize_template(template)
        .into_iter()
        .map(format_token)
        .collect::<Result<String>>()
        .map(Value::from)
}

fn format_offset_field(field: TemplateField<'_>, offset_seconds: i64) -> String {
    let sign = if offset_seconds < 0 { '-' } else { '+' };
    let (hours, minutes) = (offset_seconds.abs() / 3600, offset_seconds.abs() / 60 % 60);
    let width = if field.is_padded { 2 } else { 0 };
    match field.pattern {
        "TZH" => format!("{sign}{hours:02}"),
        "TZM" => format!("{minutes:02}"),
        _ if offset_seconds % 3600 == 0 => format!("{sign}{hours:0width$}"),
        _ => format!("{sign}{hours:0width$}:{minutes:02}"),
    }
}

fn format_time_field(field: TemplateField<'_>, time: i64) -> Option<String> {
    let (seconds, microseconds) = (time / MICROSECONDS_PER_SECOND, time % MICROSECONDS_PER_SECOND);
    let hours = seconds / 3600;
    let (number, width) = match field.pattern {
        "AM" | "PM" => return Some(field.format_name(if hours % 24 < 12 { "AM" } else { "PM" })),
        "A.M." | "P.M." => {
            return Some(field.format_name(if hours % 24 < 12 { "A.M." } else { "P.M." }));
        }
        "HH24" => (hours, 2),
        "HH" | "HH12" => (if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
        "MI" => (seconds / 60 % 60, 2),
        "SS" => (seconds % 60, 2),
        "SSSS" | "SSSSS" => (seconds, 0),
        _ => {
            let width = get_fraction_width(field.pattern)?;
            let digits = format!("{:0width$}", microseconds / 10i64.pow(6 - width as u32));
            return field.ordinal_suffix.is_none().then_some(digits);
        }
    };
    Some(field.format_number(number, width))
}

fn get_fraction_width(pattern: &str) -> Option<usize> {
    match pattern {
        "MS" => Some(3),
        "US" => Some(6),
        _ => pattern.strip_prefix("FF")?.parse().ok(),
    }
}

fn format_date_field(field: TemplateField<'_>, days: i64) -> Option<String> {
    let (date, weekday, (iso_year, iso_week)) =
        (CivilDate::from_days(days), get_iso_weekday(days), get_iso_week(days));
    let year =
        get_period_number(if field.pattern.starts_with('I') { iso_year } else { date.year }, 1)
            .abs();
    let number = match field.pattern {
        "MONTH" | "MON" => return Some(field.format_name(MONTH_NAMES[date.month as usize - 1])),
        "DAY" | "DY" => return Some(field.format_name(WEEKDAY_NAMES[weekday as usize % 7])),
        "AD" | "BC" => return Some(field.format_name(if date.year > 0 { "AD" } else { "BC" })),
        "YYYY" | "IYYY" => year,
        "YYY" | "YY" | "Y" | "IYY" | "IY" | "I" => year % 10i64.pow(field.pattern.len() as u32),
        "CC" => get_period_number(date.year, 100),
        "Q" => (date.month + 2) / 3,
        "MM" => date.month,
        "WW" => (get_day_of_year(days) + 6) / 7,
        "W" => (date.day + 6) / 7,
        "IW" => iso_week,
        "DDD" => get_day_of_year(days),
        "IDDD" => return Some(field.format_number(7 * (iso_week - 1) + weekday, 3)),
        "DD" => date.day,
        "D" => weekday % 7 + 1,
        "ID" => return Some(field.format_number(weekday, 1)),
        "J" => days - MIN_DATE,
        _ => return None,
    };
    Some(field.format_number(number, field.pattern.len()))
}

/// Returns the day number, the microseconds from its midnight, and the microseconds east of UTC if
/// `text` has an offset.
pub fn parse_with_template(text: &str, template: &str) -> Result<(i64, i64, Option<i64>)> {
    let tokens = tokenize_template(template);
    let mut parser = TemplateParser { remainder: text, fields: BTreeMap::new() };
    for (index, token) in tokens.iter().enumerate() {
        let next_field = if let Some(Token::Field(field)) = tokens.get(index + 1) {
            Some(field.pattern)
        } else {
            None
        };
        match *token {
            _ if parser.remainder.is_empty() => break,
            Token::Field(field) => {
                let next_unsigned_field = next_field.filter(|&pattern| pattern != "TZH");
                parser.read_field(
                    field,
                    next_unsigned_field
                        .and_then(|next| get_input_width(next).or(get_fraction_width(next)))
                        .is_some(),
                )?
            }
            Token::Literal(_) if next_field == Some("TZH") && parser.remainder.starts_with('-') => {
                return Err(Error::unsupported(format_args!(
                    "the minus in \"{text}\", which may be a sign or a separator,"
                )));
            }
            Token::Literal(literal) => {
                let is_skipped =
                    |character: char| literal.is_alphanumeric() || !character.is_alphanumeric();
                parser.remainder =
                    parser.remainder.strip_prefix(is_skipped).unwrap_or(parser.remainder);
            }
        }
    }
    parser
        .compute_datetime()
        .ok_or_else(|| create_range_error(&format!("a field of \"{text}\" is")))
}

/// The number of digits of a numeric pattern that input supports.
fn get_input_width(pattern: &str) -> Option<usize> {
    match pattern {
        "YYYY" | "YY" | "DDD" => Some(pattern.len()),
        "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZH" | "TZM" => Some(2),
        "MS" | "US" => get_fraction_width(pattern),
        _ => None,
    }
}

struct TemplateParser<'a> {
    remainder: &'a str,
    /// The values read so far, by pattern.
    fields: BTreeMap<&'static str, i64>,
}

impl TemplateParser<'_> {
    fn read_field(&mut self, field: TemplateField<'_>, precedes_number: bool) -> Result<()> {
        self.remainder = self.remainder.trim_ascii_start();
        let input = self.remainder;
        let (key, value) = match field.pattern {
            "MONTH" => ("MM", self.read_name(&MONTH_NAMES).map(|index| index + 1)),
            "MON" => {
                ("MM", self.read_name(&MONTH_NAMES.map(|name| &name[..3])).map(|index| index + 1))
            }
            "DAY" => ("D", self.read_name(&WEEKDAY_NAMES)),
            "DY" => ("D", self.read_name(&WEEKDAY_NAMES.map(|name| &name[..3]))),
            "AM" | "PM" => ("PM", self.read_name(&["AM", "PM"])),
            "A.M." | "P.M." => ("PM", self.read_name(&["A.M.", "P.M."])),
            pattern => {
                let width = get_input_width(pattern)
                    .ok_or_else(|| field.create_unsupported_error("input"))?;
                if pattern == "TZH" && self.read_name(&["+", "-"]) == Some(1) {
                    self.fields.insert("OF", -1);
                }
                let max_width = if precedes_number && field.is_padded { width } else { usize::MAX };
                (
                    if pattern == "HH" { "HH12" } else { pattern },
                    self.read_number(pattern, max_width),
                )
            }
        };
        if value.is_none() && input.starts_with(|first: char| first.is_ascii_punctuation()) {
            return Err(Error::unsupported(format_args!(
                "the sign or separator in \"{input}\" for \"{}\"",
                field.spelling
            )));
        }
        if value.is_none_or(|value| *self.fields.entry(key).or_insert(value) != value) {
            let message = format!("invalid value \"{input}\" for \"{}\"", field.spelling);
            return Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message));
        }
        if field.ordinal_suffix.is_some() {
            self.read_name(&["st", "nd", "rd", "th"]);
        }
        Ok(())
    }

    fn read_name(&mut self, names: &[&str]) -> Option<i64> {
        let is_prefix = |name: &&str| {
            self.remainder.get(..name.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(name))
        };
        let index = names.iter().position(is_prefix)?;
        self.remainder = &self.remainder[names[index].len()..];
        Some(index as i64)
    }

    fn read_number(&mut self, pattern: &str, max_width: usize) -> Option<i64> {
        let width = self.remainder.bytes().take(max_width).take_while(u8::is_ascii_digit).count();
        if width < max_width && max_width != usize::MAX {
            return None;
        }
        let number = i64::from(self.remainder[..width].parse::<i32>().ok()?);
        self.remainder = &self.remainder[width..];
        Some(match get_fraction_width(pattern) {
            Some(full_width) => number * 10i64.pow(full_width.checked_sub(width)? as u32),
            None if pattern == "YY" && width < 4 && number < 100 => 1970 + (number + 30) % 100,
            None if pattern == "YY" && width < 4 => 1520 + (number + 480) % 1000,
            None => number,
        })
    }

    fn compute_datetime(&self) -> Option<(i64, i64, Option<i64>)> {
        let get_field = |pattern| self.fields.get(pattern).copied();
        let get_ordinal = |pattern| get_field(pattern).filter(|&value| value != 0);
        let get_below =
            |pattern, limit| Some(get_field(pattern).unwrap_or(0)).filter(|&value| value < limit);
        let year = get_ordinal("YYYY").or(get_ordinal("YY")).unwrap_or(-1);
        let days = match (get_ordinal("DDD"), get_ordinal("MM"), get_ordinal("DD")) {
            (Some(day), None, None) => Some(make_date(year, 1, 1).ok()? + day - 1)
                .filter(|&days| get_day_of_year(days) == day)?,
            (_, month, day) => make_date(year, month.unwrap_or(1), day.unwrap_or(1)).ok()?,
        };
        let hours = match (get_field("HH12"), get_field("PM")) {
            (None, None) => get_below("HH24", 24)?,
            (hours, half_days) => {
                hours.or(get_field("HH24")).filter(|hours| (1..=12).contains(hours))? % 12
                    + 12 * half_days.unwrap_or(0)
            }
        };
        let offset_minutes =
            get_field("OF").unwrap_or(1) * (60 * get_below("TZH", 16)? + get_below("TZM", 60)?);
        let seconds = 60 * (60 * hours + get_below("MI", 60)?) + get_below("SS", 60)?;
        let fraction = 1000 * get_field("MS").unwrap_or(0) + get_field("US").unwrap_or(0);
        let offset = get_field("TZH")
            .or(get_field("TZM"))
            .map(|_| 60 * offset_minutes * MICROSECONDS_PER_SECOND);
        Some((days, seconds * MICROSECONDS_PER_SECOND + fraction, offset))
    }
}
