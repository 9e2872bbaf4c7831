//! Applies the time zone in a file's text value. SQL input differs in two ways that would shift a
//! time silently: it counts `GMT+2` westwards, and a type without a zone ignores any offset.

use std::borrow::Cow;

use cutwise_types::{DataType, Error, Result, SqlState, Value, parse_value};

use crate::text_value::has_month_name;

/// A `TIMESTAMP` with a zone is converted to UTC, as it is in a Parquet file.
pub fn parse_zoned_text(text: &str, data_type: &DataType) -> Result<Value> {
    if ends_with_time_range(text) {
        let message = format!("\"{text}\" is a range of times: keep only its start or its end");
        return Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message));
    }
    let normalized = remove_offset_prefix(text)?;
    match data_type {
        DataType::Timestamp => parse_value(&normalized, &DataType::TimestampTz),
        DataType::Time if has_nonzero_offset(&normalized) => {
            let message = format!("a TIME column cannot store the offset of \"{text}\": remove it");
            Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message))
        }
        _ => parse_value(&normalized, data_type),
    }
}

/// Whether `text` ends as `00:00-00:15` does, with a time that is the offset of no western zone.
fn ends_with_time_range(text: &str) -> bool {
    /// The start of 1976. Earlier offsets could have any minutes and seconds.
    const FIRST_REGULAR_TIME: i64 = 189_302_400_000_000;
    let Some((start, end)) = text.rsplit_once('-') else { return false };
    let start_time = start.trim().rsplit_once([' ', 'T']).map_or("", |(_, time)| time);
    let is_compact = |time: &str| time.len() == 4 && time.parse::<u32>().is_ok();
    let fields: Option<Vec<u32>> =
        if is_compact(end.trim()) && (is_compact(start_time) || start_time.contains(':')) {
            end.trim().parse().ok().map(|time: u32| vec![time / 100, time % 100])
        } else if start.contains(':') {
            end.trim().split([':', '.']).map(|field| field.parse().ok()).collect()
        } else {
            None
        };
    let is_historical = || {
        let time = parse_value(start, &DataType::Timestamp).ok().and_then(|time| time.as_integer());
        time.is_some_and(|time| time < FIRST_REGULAR_TIME)
    };
    fields.is_some_and(|fields| !matches!(fields[..], [_] | [0..=12, 0] | [2..=9, 30]))
        && !is_historical()
}

fn has_nonzero_offset(time: &str) -> bool {
    let differs_from_utc = |text: &str| {
        parse_value(text, &DataType::Timestamp).ok()
            != parse_value(text, &DataType::TimestampTz).ok()
    };
    time.contains(|character| !matches!(character, '0'..='9' | ':' | '.'))
        && (differs_from_utc(time) || differs_from_utc(&format!("2000-01-01 {time}")))
}

/// Rewrites `GMT+2` or `UTC +02:00` as its offset, at any position of `text`.
fn remove_offset_prefix(text: &str) -> Result<Cow<'_, str>> {
    for (sign_index, _) in text.match_indices(['+', '-']) {
        let (before_sign, offset) = text.split_at(sign_index);
        let named = before_sign.trim_end();
        let before_name = named.trim_end_matches(|character: char| character.is_ascii_alphabetic());
        let name = &named[before_name.len()..];
        let is_one_of = |names: &[&str]| names.iter().any(|other| name.eq_ignore_ascii_case(other));
        // `Etc/GMT+2` and `Asia/Ust-Nera` are names of zones, and `3-Apr-2025` is a date.
        if is_one_of(&["", "am", "pm"])
            || !offset[1..].starts_with(|character: char| character.is_ascii_digit())
            || before_name.ends_with('/')
            || has_month_name(name)
        {
            continue;
        }
        if is_one_of(&["gmt", "utc"]) {
            return Ok(format!("{before_name} {offset}").into());
        }
        return Err(create_ambiguous_zone_error(text));
    }
    if has_unsigned_offset(text) { Err(create_ambiguous_zone_error(text)) } else { Ok(text.into()) }
}

/// Whether a zone such as `CET1` follows the time. SQL input counts its offset westwards.
fn has_unsigned_offset(text: &str) -> bool {
    let after_hours = text.split_once(':').map_or("", |(_, remainder)| remainder);
    after_hours.split_whitespace().any(|word| {
        let zone = word.trim_start_matches(|character| matches!(character, '0'..='9' | ':' | '.'));
        let offset = zone.trim_start_matches(|character: char| character.is_ascii_alphabetic());
        offset.starts_with(|character: char| character.is_ascii_digit())
            && offset.replace(':', "").parse::<u32>().is_ok_and(|offset| offset > 0)
            && !has_month_name(&zone[..zone.len() - offset.len()])
    })
}

fn create_ambiguous_zone_error(text: &str) -> Error {
    let message =
        format!("the time zone of \"{text}\" is ambiguous: write only its offset from UTC");
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}
