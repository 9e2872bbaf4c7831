//! The text form of dates and timestamps.

use super::{create_syntax_error, write_digits};
use crate::calendar::{
    CivilDate, Infinity, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_SECOND, MONTH_NAMES,
    WEEKDAY_NAMES, build_timestamp, split_timestamp,
};
use crate::time_zone::is_postgresql_abbreviation;
use crate::{DataType, Error, MICROSECONDS_PER_DAY, Result, SqlState, TimeZone};

const UNSUPPORTED_WORDS: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

pub fn write_datetime(output: &mut Vec<u8>, value: i64, data_type: &DataType, zone: &TimeZone) {
    if let Some(infinity) = Infinity::from_integer(value, data_type) {
        return output.extend_from_slice(infinity.get_name().as_bytes());
    }
    let (is_date, has_zone) =
        (matches!(data_type, DataType::Date), matches!(data_type, DataType::TimestampTz));
    let (days, time) = if is_date { (value, 0) } else { split_timestamp(value) };
    let offset_seconds = if has_zone { zone.get_offset_seconds(value) } else { 0 };
    let (carried_days, time) = split_timestamp(time + offset_seconds * MICROSECONDS_PER_SECOND);
    let date = CivilDate::from_days(days + carried_days);
    write_digits(output, date.get_era_year() as u64, 4);
    for field in [date.month, date.day] {
        output.push(b'-');
        write_digits(output, field as u64, 2);
    }
    if !is_date {
        output.push(b' ');
        write_time(output, time as u64);
    }
    if has_zone {
        write_offset(output, offset_seconds);
    }
    if date.year <= 0 {
        output.extend_from_slice(b" BC");
    }
}

/// Writes `hh:mm:ss` and any nonzero fractional digits.
pub fn write_time(output: &mut Vec<u8>, microseconds: u64) {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    write_digits(output, seconds / 3600, 2);
    for field in [seconds / 60 % 60, seconds % 60] {
        output.push(b':');
        write_digits(output, field, 2);
    }
    if fraction > 0 {
        output.push(b'.');
        write_digits(output, fraction, 6);
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// Writes `+hh`, and the minutes and seconds unless they are zero.
pub fn write_offset(output: &mut Vec<u8>, offset_seconds: i64) {
    let total = offset_seconds.unsigned_abs();
    output.push(if offset_seconds < 0 { b'-' } else { b'+' });
    write_digits(output, total / 3600, 2);
    for (remainder, field) in [(total % 3600, total / 60 % 60), (total % 60, total % 60)] {
        if remainder > 0 {
            output.push(b':');
            write_digits(output, field, 2);
        }
    }
}

/// Why a field of a date, time or interval is invalid.
pub enum FieldError {
    Syntax,
    Range,
    Other(Error),
}

pub type FieldResult<T> = Result<T, FieldError>;

/// `default_zone` applies to a `TIMESTAMPTZ` whose text has no zone.
pub fn parse_datetime(text: &str, data_type: &DataType, default_zone: &TimeZone) -> Result<i64> {
    if let Some((days, time)) = parse_plain_datetime(text.as_bytes()) {
        match data_type {
            DataType::Date => return Ok(days),
            DataType::Timestamp => return build_timestamp(days, time),
            DataType::TimestampTz => {
                return default_zone.convert_to_utc(build_timestamp(days, time)?);
            }
            _ => {}
        }
    }
    let lowercase = text.trim_ascii().to_ascii_lowercase();
    if let Some(infinity) = Infinity::BOTH.iter().find(|infinity| infinity.get_name() == lowercase)
        && data_type.is_datetime()
    {
        return Ok(infinity.to_integer(data_type));
    }
    if lowercase == "epoch" && *data_type != DataType::Time {
        return Ok(0);
    }
    let value =
        Fields::parse(&lowercase).and_then(|fields| fields.convert_to(data_type, default_zone));
    value.map_err(|error| match error {
        FieldError::Syntax if lowercase.split_ascii_whitespace().any(is_unsupported_word) => {
            Error::unsupported(format_args!("the date/time notation \"{text}\""))
        }
        FieldError::Syntax => create_syntax_error(text, data_type),
        FieldError::Range => Error::new(
            SqlState::DATETIME_OVERFLOW,
            format!("date/time field value out of range: \"{text}\""),
        ),
        FieldError::Other(error) => error,
    })
}

/// Recognizes the words that only PostgreSQL reads: Julian days, labelled fields, a day of the year,
/// a time without colons, a date with an offset, and most zone abbreviations.
fn is_unsupported_word(word: &str) -> bool {
    let shape = word.replace(|character: char| character.is_ascii_digit(), "9");
    ["j9", "y9999m9", "t9999", "999999.9", "999999+9", "999999-9", "9999-99-99+9"]
        .iter()
        .any(|prefix| shape.starts_with(prefix))
        || matches!(shape.as_str(), "9999.999" | "allballs")
        || is_postgresql_abbreviation(word) && TimeZone::from_name(word).is_err()
}

/// Returns the day number and the time of a valid `yyyy-mm-dd` or `yyyy-mm-dd hh:mm:ss`.
fn parse_plain_datetime(text: &[u8]) -> Option<(i64, i64)> {
    let read_pair = |index: usize, limit: u8| {
        let (tens, ones) = (text[index].wrapping_sub(b'0'), text[index + 1].wrapping_sub(b'0'));
        (tens < 10 && ones < 10 && 10 * tens + ones < limit).then(|| i64::from(10 * tens + ones))
    };
    let [_, _, _, _, b'-', _, _, b'-', _, _, time @ ..] = text else { return None };
    let seconds = match time {
        [] => 0,
        [b' ' | b'T', _, _, b':', _, _, b':', _, _] => {
            (read_pair(11, 24)? * 60 + read_pair(14, 60)?) * 60 + read_pair(17, 60)?
        }
        _ => return None,
    };
    let year = Some(100 * read_pair(0, 100)? + read_pair(2, 100)?).filter(|&year| year > 0)?;
    let days =
        CivilDate { year, month: read_pair(5, 13)?, day: read_pair(8, 32)? }.to_valid_days()?;
    Some((days, seconds * MICROSECONDS_PER_SECOND))
}

enum Zone {
    /// Microseconds east of UTC.
    Offset(i64),
    Named(TimeZone),
}

#[derive(Default)]
struct Fields<'a> {
    /// The numbers of the date, in input order.
    date_numbers: Vec<&'a str>,
    /// Whether the date had no separators, which puts even a two-digit year first.
    is_year_first: bool,
    named_month: Option<i64>,
    time: Option<i64>,
    is_afternoon: Option<bool>,
    is_before_christ: Option<bool>,
    zone: Option<Zone>,
}

impl<'a> Fields<'a> {
    fn parse(text: &'a str) -> FieldResult<Self> {
        let mut fields = Self::default();
        let words =
            text.split(|character: char| character.is_ascii_whitespace() || character == ',');
        for word in words {
            fields.read_word(word)?;
        }
        Ok(fields)
    }

    fn read_word(&mut self, word: &'a str) -> FieldResult<()> {
        let has_date = self.date_numbers.len() + usize::from(self.named_month.is_some()) >= 3;
        let (first_part, remainder) = split_prefix(word, char::is_ascii_alphanumeric);
        let starts_with_digit = word.starts_with(|character: char| character.is_ascii_digit());
        match word {
            "" | "t" | "at" | "on" => Ok(()),
            "am" | "pm" => set_once(&mut self.is_afternoon, word == "pm"),
            "ad" | "bc" => set_once(&mut self.is_before_christ, word == "bc"),
            _ if UNSUPPORTED_WORDS.contains(&word) => Err(FieldError::Other(Error::unsupported(
                format_args!("the date/time value \"{word}\""),
            ))),
            _ if word.starts_with(['+', '-']) => {
                set_once(&mut self.zone, Zone::Offset(parse_offset(word)?))
            }
            _ if starts_with_digit
                && (has_date || remainder.starts_with(':') && !first_part.contains('t')) =>
            {
                self.read_time(word)
            }
            _ if starts_with_digit || find_month(first_part).is_some() => self.read_date(word),
            _ if find_name(&WEEKDAY_NAMES, word).is_some() => Ok(()),
            // In `mon+1`, `mon` is not the abbreviation of a POSIX time zone.
            _ if !word.contains('/')
                && word.ends_with(|last: char| last.is_ascii_digit())
                && TimeZone::from_name(split_prefix(word, char::is_ascii_alphabetic).0)
                    .is_err() =>
            {
                Err(FieldError::Syntax)
            }
            _ => match TimeZone::from_name(word) {
                Ok(zone) => set_once(&mut self.zone, Zone::Named(zone)),
                Err(error) if word.contains('/') => Err(FieldError::Other(error)),
                Err(_) => Err(FieldError::Syntax),
            },
        }
    }

    /// Reads all or part of a date, and a time that follows a `T`.
    fn read_date(&mut self, word: &'a str) -> FieldResult<()> {
        let is_separator = |pair: &[u8]| pair[0].is_ascii_digit() && pair[1] == b't';
        let (date, time) = match word.as_bytes().windows(2).position(is_separator) {
            Some(index) => (&word[..=index], Some(&word[index + 2..])),
            None => (word, None),
        };
        if matches!(date.len(), 6 | 8) && self.date_numbers.is_empty() && parse_digits(date).is_ok()
        {
            let (year, month_and_day) = date.split_at(date.len() - 4);
            self.date_numbers = vec![year, &month_and_day[..2], &month_and_day[2..]];
            self.is_year_first = true;
        } else {
            for (index, part) in date.split(['-', '/', '.']).enumerate() {
                match find_month(part) {
                    Some(_) if index == 2 => return Err(FieldError::Syntax),
                    Some(month) => set_once(&mut self.named_month, month)?,
                    None => self.date_numbers.push(part),
                }
            }
        }
        time.map_or(Ok(()), |time| self.read_time(time))
    }

    /// Reads a time, and a zone or meridiem that follows it without a space.
    fn read_time(&mut self, word: &'a str) -> FieldResult<()> {
        let (time, suffix) =
            split_prefix(word, |character| matches!(character, '0'..='9' | ':' | '.'));
        let microseconds = match time.find('.').unwrap_or(time.len()) {
            _ if time.contains(':') => parse_time(time)?,
            4 if time.len() == 4 => parse_time(&format!("{}:{}", &time[..2], &time[2..]))?,
            6 => parse_time(&format!("{}:{}:{}", &time[..2], &time[2..4], &time[4..]))?,
            _ => return Err(FieldError::Syntax),
        };
        set_once(&mut self.time, microseconds)?;
        self.read_word(suffix)
    }

    fn compute_days(&self) -> FieldResult<i64> {
        let (year_digits, month, day) = match (self.named_month, &self.date_numbers[..]) {
            (Some(month), &[year, day]) if year.len() > 2 => (year, month, day),
            (Some(month), &[day, year]) => (year, month, day),
            (None, &[year, month, day]) if year.len() > 2 || self.is_year_first => {
                (year, parse_digits(month)?, day)
            }
            (None, &[month, day, year]) => (year, parse_digits(month)?, day),
            _ => return Err(FieldError::Syntax),
        };
        let is_before_christ = self.is_before_christ == Some(true);
        let year = match parse_digits(year_digits)? {
            year if year_digits.len() <= 2 && !is_before_christ => 1970 + (year + 30) % 100,
            0 => return Err(FieldError::Range),
            year if is_before_christ => 1 - year,
            year => year,
        };
        CivilDate { year, month, day: parse_digits(day)? }.to_valid_days().ok_or(FieldError::Range)
    }

    fn compute_time(&self) -> FieldResult<i64> {
        let (time, half_day) = (self.time.unwrap_or(0), MICROSECONDS_PER_DAY / 2);
        match self.is_afternoon {
            None if time <= MICROSECONDS_PER_DAY => Ok(time),
            Some(is_afternoon) if time < 13 * MICROSECONDS_PER_HOUR => {
                Ok(time % half_day + i64::from(is_afternoon) * half_day)
            }
            _ => Err(FieldError::Range),
        }
    }

    fn convert_to(&self, data_type: &DataType, default_zone: &TimeZone) -> FieldResult<i64> {
        if *data_type == DataType::Time {
            if self.time.is_none() || self.named_month.is_some() {
                return Err(FieldError::Syntax);
            }
            if !self.date_numbers.is_empty() {
                self.compute_days()?;
            }
            return self.compute_time();
        }
        let (days, time) = (self.compute_days()?, self.compute_time()?);
        match (data_type, &self.zone) {
            (DataType::Date, _) => Ok(days),
            (DataType::TimestampTz, Some(Zone::Offset(offset))) => {
                build_timestamp(days, time - offset)
            }
            (DataType::TimestampTz, Some(Zone::Named(zone))) => {
                build_timestamp(days, time).and_then(|local| zone.convert_to_utc(local))
            }
            (DataType::TimestampTz, None) => {
                build_timestamp(days, time).and_then(|local| default_zone.convert_to_utc(local))
            }
            _ => build_timestamp(days, time),
        }
        .map_err(FieldError::Other)
    }
}

fn set_once<T>(field: &mut Option<T>, value: T) -> FieldResult<()> {
    field.replace(value).map_or(Ok(()), |_| Err(FieldError::Syntax))
}

/// Splits `text` after its longest prefix of characters that satisfy `predicate`.
pub fn split_prefix(text: &str, predicate: impl Fn(&char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !predicate(&character)).unwrap_or(text.len()))
}

fn find_name(names: &[&str], word: &str) -> Option<usize> {
    names
        .iter()
        .position(|name| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word))
}

fn find_month(word: &str) -> Option<i64> {
    find_name(&MONTH_NAMES, if word == "sept" { "sep" } else { word }).map(|index| index as i64 + 1)
}

/// Parses an unsigned number below 2^31.
pub fn parse_digits(digits: &str) -> FieldResult<i64> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(FieldError::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| FieldError::Range)
}

/// Splits an unsigned decimal into its integer digits and the value of its fraction.
pub fn split_fraction(number: &str) -> FieldResult<(&str, f64)> {
    match split_prefix(number, char::is_ascii_digit) {
        (integer, "" | ".") => Ok((integer, 0.0)),
        (integer, fraction) if fraction.starts_with('.') => {
            Ok((integer, fraction.parse().map_err(|_| FieldError::Syntax)?))
        }
        _ => Err(FieldError::Syntax),
    }
}

/// Parses `h:m`, `h:m:s[.f]` or `m:s.f` to microseconds. The hours are not limited to a day.
pub fn parse_time(text: &str) -> FieldResult<i64> {
    let mut parts = text.splitn(3, ':');
    let (hours, minutes, seconds) = match (parts.next(), parts.next(), parts.next()) {
        (Some(hours), Some(minutes), Some(seconds)) => (hours, minutes, seconds),
        (Some(minutes), Some(seconds), None) if seconds.contains('.') => ("0", minutes, seconds),
        (Some(hours), Some(minutes), None) => (hours, minutes, "0"),
        _ => return Err(FieldError::Syntax),
    };
    let (seconds, fraction) = split_fraction(seconds)?;
    let hours = match parse_digits(hours) {
        Err(FieldError::Range) => hours.parse::<u32>().map_err(|_| FieldError::Range)?.into(),
        result => result?,
    };
    let (minutes, seconds) = (parse_digits(minutes)?, parse_digits(seconds)?);
    if minutes > 59 || seconds > 60 {
        return Err(FieldError::Range);
    }
    let whole_seconds = (hours * 60 + minutes) * 60 + seconds;
    whole_seconds
        .checked_mul(MICROSECONDS_PER_SECOND)
        .and_then(|time| time.checked_add((fraction * 1e6).round_ties_even() as i64))
        .ok_or(FieldError::Range)
}

/// Parses a sign followed by `h`, `hhmm` or `h:m[:s]` to microseconds.
fn parse_offset(text: &str) -> FieldResult<i64> {
    let (sign, digits) = text.split_at(1);
    let offset = if digits.contains(':') && !digits.contains('.') {
        parse_time(digits)?
    } else {
        let number = parse_digits(digits)? * if digits.len() > 2 { 1 } else { 100 };
        parse_time(&format!("{}:{}", number / 100, number % 100))?
    };
    if offset >= 16 * MICROSECONDS_PER_HOUR {
        return Err(FieldError::Range);
    }
    Ok(if sign == "-" { -offset } else { offset })
}
