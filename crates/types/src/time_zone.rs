//! Time zones. The IANA rules are compiled into the binary, so that all nodes agree on them.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use jiff::tz::{AmbiguousOffset, Offset, TimeZoneDatabase};

use crate::calendar::{
    CivilDate, DAYS_PER_400_YEARS, MICROSECONDS_PER_SECOND, TimeUnit, build_timestamp,
    split_timestamp,
};
use crate::simd::{find_min_max, map_slice};
use crate::{DataType, Error, MICROSECONDS_PER_DAY, Result, Value};

/// The hours east of UTC. PostgreSQL reads these as fixed offsets, also where the IANA database
/// has a zone of the same name with daylight saving time.
const ZONE_ABBREVIATIONS: [(&[&str], i8); 9] = [
    (&["z", "zulu", "utc", "gmt", "wet"], 0),
    (&["cet", "met", "bst"], 1),
    (&["cest", "eet"], 2),
    (&["eest"], 3),
    (&["edt"], -4),
    (&["est", "cdt"], -5),
    (&["cst", "mdt"], -6),
    (&["mst", "pdt"], -7),
    (&["pst"], -8),
];

/// The zones to which the compiled rules give the history of another zone before 1970: those that
/// IANA lists in `zone.tab` but not in `zone1970.tab`, their aliases, and the System V names.
const MERGED_ZONES: &str = include_str!("merged_zones.txt");
/// 1997-01-01. `EET` and `WET` have had the rules of Athens and Lisbon only since then.
const EET_AND_WET_START: i64 = 852_076_800 * MICROSECONDS_PER_SECOND;

#[derive(Clone, Debug)]
pub struct TimeZone {
    /// Invariant: [`Self::from_specification`] maps it to `rules`, unless it is an abbreviation.
    name: Cow<'static, str>,
    rules: jiff::tz::TimeZone,
    /// If set, `rules` are those of another zone before this timestamp.
    history_start: Option<i64>,
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::UTC
    }
}

impl TimeZone {
    pub const UTC: Self =
        Self { name: Cow::Borrowed("UTC"), rules: jiff::tz::TimeZone::UTC, history_start: None };

    /// `text` is an IANA name, or a POSIX rule such as `GMT-2`, whose offset is west of UTC.
    pub fn from_specification(text: &str) -> Result<Self> {
        if let Ok(rules) = TimeZoneDatabase::bundled().get(text)
            && !rules.is_unknown()
        {
            let name = rules.iana_name().unwrap_or(text).to_owned();
            let history_start = match name.as_str() {
                "EET" | "WET" => Some(EET_AND_WET_START),
                _ => {
                    MERGED_ZONES.split_ascii_whitespace().any(|merged| merged == name).then_some(0)
                }
            };
            return Ok(Self { name: name.into(), rules, history_start });
        }
        let name = text.to_ascii_uppercase();
        let rule = split_fixed_zone(&name).map(|(_, offset)| format!("UTC{offset}"));
        let rules = jiff::tz::TimeZone::posix(rule.as_ref().unwrap_or(&name));
        Ok(Self {
            name: name.into(),
            rules: rules.map_err(|_| create_unknown_zone_error(text))?,
            history_start: None,
        })
    }

    /// Parses the setting `TimeZone`: a specification, or a number of hours east of UTC.
    pub fn from_setting(text: &str) -> Result<Self> {
        let Some(hours) = text.parse::<f64>().ok().filter(|hours| hours.is_finite()) else {
            return Self::from_specification(text);
        };
        let offset = format_offset((hours.clamp(-168.0, 168.0) * 3600.0) as i64);
        let posix_sign = if offset.starts_with('-') { '+' } else { '-' };
        Self::from_specification(&format!("<{offset}>{posix_sign}{}", &offset[1..]))
    }

    /// Parses the zone of a timestamp or of `AT TIME ZONE`: an abbreviation or a specification.
    pub fn from_name(name: &str) -> Result<Self> {
        let matches_name = |abbreviation: &&str| abbreviation.eq_ignore_ascii_case(name);
        match ZONE_ABBREVIATIONS.iter().find(|(names, _)| names.iter().any(matches_name)) {
            Some(&(names, hours)) => Ok(Self {
                name: names[0].into(),
                rules: Offset::constant(hours).to_time_zone(),
                history_start: None,
            }),
            // PostgreSQL's functions disagree on its sign.
            None if is_bare_offset(name) => Err(create_unknown_zone_error(name)),
            None => Self::from_specification(name),
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Whether local time always equals UTC.
    pub fn is_utc(&self) -> bool {
        let first_instant = jiff::Timestamp::MIN;
        self.rules.to_offset(first_instant) == Offset::UTC
            && self.rules.following(first_instant).next().is_none()
    }

    /// Whether no conversion is refused for being too early.
    pub fn has_full_history(&self) -> bool {
        self.history_start.is_none()
    }

    /// Fails if the text of `value` would show a local time that the rules lack.
    pub fn check_output(&self, value: &Value, data_type: &DataType) -> Result<()> {
        match (value, data_type) {
            (Value::Integer(timestamp), DataType::TimestampTz)
                if crate::calendar::Infinity::from_integer(*timestamp, data_type).is_none() =>
            {
                self.check_history(*timestamp)
            }
            (Value::Array(elements), DataType::Array(element_type)) => {
                elements.iter().try_for_each(|element| self.check_output(element, element_type))
            }
            _ => Ok(()),
        }
    }

    fn check_history(&self, timestamp: i64) -> Result<()> {
        match self.history_start.filter(|&start| timestamp < start) {
            Some(start) => {
                let year = CivilDate::from_days(split_timestamp(start).0).year;
                Err(Error::unsupported(format_args!("local time in {} before {year}", self.name)))
            }
            None => Ok(()),
        }
    }

    /// Returns the seconds east of UTC at `timestamp`.
    pub fn get_offset_seconds(&self, timestamp: i64) -> i64 {
        self.rules.to_offset(convert_to_instant(timestamp)).seconds().into()
    }

    /// Returns the microseconds east of UTC, unless they change within `timestamps`.
    pub fn find_constant_offset(&self, timestamps: RangeInclusive<i64>) -> Option<i64> {
        let (start, end) = timestamps.into_inner();
        self.check_history(start).ok()?;
        let instant = convert_to_instant(start);
        let length_seconds = end.checked_sub(start)? / MICROSECONDS_PER_SECOND + 1;
        let transition = self.rules.following(instant).next();
        transition
            .is_none_or(|next| next.timestamp().as_second() - instant.as_second() > length_seconds)
            .then(|| self.get_offset_seconds(start) * MICROSECONDS_PER_SECOND)
    }

    /// Whether the truncation of a later instant to `unit` of local time is never earlier. It is where
    /// the clocks were once set back from 00:01 to the previous day.
    pub fn keeps_order_of_truncations(&self, unit: TimeUnit) -> bool {
        /// The rules repeat after 2100.
        const LAST_SECOND: i64 = 4_102_444_800;
        let width = unit.min(TimeUnit::Day).to_interval().get_total_microseconds() as i64;
        let mut old_offset = self.rules.to_offset(jiff::Timestamp::MIN).seconds();
        let transitions = self.rules.following(jiff::Timestamp::MIN);
        transitions.take_while(|transition| transition.timestamp().as_second() < LAST_SECOND).all(
            |transition| {
                let offsets =
                    [std::mem::replace(&mut old_offset, transition.offset().seconds()), old_offset];
                let [old_time, new_time] = offsets.map(|offset| {
                    (transition.timestamp().as_second() + i64::from(offset))
                        * MICROSECONDS_PER_SECOND
                });
                match unit < TimeUnit::Day {
                    true => new_time.rem_euclid(width) <= (old_time - 1).rem_euclid(width) + 1,
                    false => new_time.div_euclid(width) >= (old_time - 1).div_euclid(width),
                }
            },
        )
    }

    pub fn get_abbreviation(&self, timestamp: i64) -> String {
        if let Some((abbreviation, _)) = split_fixed_zone(&self.name) {
            return abbreviation.to_owned();
        }
        self.rules.to_offset_info(convert_to_instant(timestamp)).abbreviation().to_owned()
    }

    pub fn convert_to_local(&self, timestamp: i64) -> Result<i64> {
        self.check_history(timestamp)?;
        shift_timestamp(timestamp, self.get_offset_seconds(timestamp))
    }

    /// Applies [`Self::convert_to_local`] or [`Self::convert_to_utc`] to each of `timestamps`.
    /// Returns `None` if one of them might fail, or is centuries from 1970.
    pub fn convert_all(&self, timestamps: &[i64], is_to_local: bool) -> Option<Vec<i64>> {
        const MARGIN: i64 = 2 * MICROSECONDS_PER_DAY;
        const MAX_DISTANCE: i64 = DAYS_PER_400_YEARS * MICROSECONDS_PER_DAY;
        let (min, max) = find_min_max(timestamps)
            .filter(|&(min, max)| -MAX_DISTANCE < min && max < MAX_DISTANCE)?;
        self.check_history(min - MARGIN).ok()?;
        let mut offsets = vec![self.get_offset_seconds(min - MARGIN) * MICROSECONDS_PER_SECOND];
        let mut boundaries = Vec::new();
        for transition in self.rules.following(convert_to_instant(min - MARGIN)) {
            let start = transition.timestamp().as_microsecond();
            if start > max + MARGIN {
                break;
            }
            let offset = i64::from(transition.offset().seconds()) * MICROSECONDS_PER_SECOND;
            boundaries.push(if is_to_local { start } else { start + offset });
            offsets.push(offset);
        }
        let sign = if is_to_local { 1 } else { -1 };
        Some(match offsets[..] {
            [offset] => map_slice(timestamps, |timestamp| timestamp + sign * offset),
            _ => map_slice(timestamps, |timestamp| {
                timestamp + sign * offsets[boundaries.partition_point(|&start| start <= timestamp)]
            }),
        })
    }

    /// As in PostgreSQL, a skipped or repeated local time gets the smaller of its two offsets.
    pub fn convert_to_utc(&self, local_timestamp: i64) -> Result<i64> {
        let datetime = Offset::UTC.to_datetime(convert_to_instant(local_timestamp));
        let offset = match self.rules.to_ambiguous_timestamp(datetime).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, .. } => before,
            AmbiguousOffset::Fold { after, .. } => after,
        };
        let timestamp = shift_timestamp(local_timestamp, -i64::from(offset.seconds()))?;
        self.check_history(timestamp).map(|()| timestamp)
    }
}

/// Writes `+hh`, and the minutes and seconds unless they are zero.
pub fn format_offset(offset_seconds: i64) -> String {
    crate::text::collect_text(|output| crate::text::write_offset(output, offset_seconds))
}

pub(crate) fn is_postgresql_abbreviation(name: &str) -> bool {
    include_str!("zone_abbreviations.txt")
        .split_ascii_whitespace()
        .any(|other| other.eq_ignore_ascii_case(name))
}

fn is_bare_offset(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b'+' | b'-' | b':' | b'0'..=b'9'))
}

/// Splits `offset` or `<abbreviation>offset`. Unlike POSIX, PostgreSQL allows any abbreviation.
fn split_fixed_zone(name: &str) -> Option<(&str, &str)> {
    let parts = name.strip_prefix('<').and_then(|rest| rest.split_once('>')).unwrap_or(("", name));
    is_bare_offset(parts.1).then_some(parts)
}

fn create_unknown_zone_error(text: &str) -> Error {
    let is_rule =
        text.contains(|character: char| character.is_ascii_digit()) && !text.contains('/');
    if is_rule || is_postgresql_abbreviation(text) {
        return Error::unsupported(format_args!(
            "time zone \"{text}\", which is not an IANA name,"
        ));
    }
    Error::invalid_parameter(format!("time zone \"{text}\" not recognized"))
}

/// Returns an instant that `jiff` can represent and that has the offset of `timestamp`. Rules have
/// a resolution of one second, and future ones repeat with the calendar.
fn convert_to_instant(timestamp: i64) -> jiff::Timestamp {
    const CYCLE_SECONDS: i64 = DAYS_PER_400_YEARS * 86_400;
    let seconds = timestamp.div_euclid(MICROSECONDS_PER_SECOND);
    let seconds = (seconds / CYCLE_SECONDS).signum() * CYCLE_SECONDS + seconds % CYCLE_SECONDS;
    jiff::Timestamp::from_second(seconds).expect("the instant is within 800 years of 1970")
}

fn shift_timestamp(timestamp: i64, seconds: i64) -> Result<i64> {
    let (days, time) = split_timestamp(timestamp);
    build_timestamp(days, time + seconds * MICROSECONDS_PER_SECOND)
}
