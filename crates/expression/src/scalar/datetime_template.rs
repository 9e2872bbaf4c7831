//! Date and time templates, and the input that `to_date` and `to_timestamp` read with them.

use std::collections::BTreeMap;

use cutwise_types::calendar::{
    MICROSECONDS_PER_SECOND, MONTH_NAMES, WEEKDAY_NAMES, create_range_error,
};
use cutwise_types::{Error, Result, SqlState};

use super::datetime::make_date;
use super::extract::get_day_of_year;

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
pub(super) enum Token<'a> {
    Literal(char),
    Field(TemplateField<'a>),
}

#[derive(Clone, Copy)]
pub(super) struct TemplateField<'a> {
    /// An element of `PATTERNS`.
    pub pattern: &'static str,
    /// The pattern as written, whose letter case a name copies.
    pub spelling: &'a str,
    /// False after the prefix `FM`.
    pub is_padded: bool,
    /// `th` or `TH`.
    pub ordinal_suffix: Option<&'a str>,
}

pub(super) fn tokenize_template(mut template: &str) -> Vec<Token<'_>> {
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
    pub fn create_unsupported_error(&self, context: impl std::fmt::Display) -> Error {
        Error::unsupported(format_args!("the template pattern \"{}\" for {context}", self.spelling))
    }
}

pub(super) fn get_fraction_width(pattern: &str) -> Option<usize> {
    match pattern {
        "MS" => Some(3),
        "US" => Some(6),
        _ => pattern.strip_prefix("FF")?.parse().ok(),
    }
}

/// Returns the day number, the microseconds from its midnight, and the microseconds east of UTC if
/// `text` has an offset.
pub fn parse_with_template(text: &str, template: &str) -> Result<(i64, i64, Option<i64>)> {
    let tokens = tokenize_template(template);
    // The width of a field depends on the next one, so that must be known even if `text` ends first.
    for token in &tokens {
        if let Token::Field(field) = token
            && get_input_width(field.pattern).is_none()
            && !matches!(
                field.pattern,
                "MONTH" | "MON" | "DAY" | "DY" | "AM" | "PM" | "A.M." | "P.M."
            )
        {
            return Err(field.create_unsupported_error("input"));
        }
    }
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
                parser.read_field(field, next_unsigned_field.and_then(get_input_width).is_some())?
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
                let width = get_input_width(pattern).expect("the caller checked the patterns");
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
