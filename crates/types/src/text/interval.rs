//! The text form of intervals.

use super::create_syntax_error;
use super::datetime::{
    FieldError, FieldResult, parse_digits, parse_time, split_fraction, split_prefix, write_time,
};
use crate::calendar::TimeUnit;
use crate::{DataType, Error, Interval, MICROSECONDS_PER_DAY, Result, SqlState};

pub fn format_interval(interval: Interval) -> String {
    let mut parts = Vec::new();
    let mut follows_negative = false;
    let counts =
        [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")];
    for (count, unit) in counts.into_iter().filter(|&(count, _)| count != 0) {
        let sign = if follows_negative && count > 0 { "+" } else { "" };
        parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
        follows_negative = count < 0;
    }
    if interval.microseconds != 0 || parts.is_empty() {
        let positive_sign = if follows_negative { "+" } else { "" };
        let sign = if interval.microseconds < 0 { "-" } else { positive_sign };
        let time =
            super::collect_text(|output| write_time(output, interval.microseconds.unsigned_abs()));
        parts.push(format!("{sign}{time}"));
    }
    parts.join(" ")
}

pub fn parse_interval(text: &str) -> Result<Interval> {
    let mut sum = IntervalSum::default();
    let outcome = match text.strip_prefix('P') {
        Some(designators) => sum.read_iso_8601(designators),
        None => sum.read_words(&text.to_ascii_lowercase()),
    };
    outcome.and_then(|()| sum.build_interval()).map_err(|error| match error {
        FieldError::Syntax => create_syntax_error(text, &DataType::Interval),
        FieldError::Range => Error::new(
            SqlState::INTERVAL_FIELD_OVERFLOW,
            format!("interval field value out of range: \"{text}\""),
        ),
        FieldError::Other(error) => error,
    })
}

#[derive(Default)]
struct IntervalSum {
    months: i128,
    days: i128,
    microseconds: i128,
    /// Each unit may appear once.
    used_units: Vec<TimeUnit>,
    is_negated: bool,
}

impl IntervalSum {
    fn read_words(&mut self, text: &str) -> FieldResult<()> {
        let mut remainder = text.trim_ascii().trim_start_matches('@').trim_ascii_start();
        if let Some(prefix) = remainder.strip_suffix("ago") {
            (remainder, self.is_negated) = (prefix, true);
        }
        while !remainder.is_empty() {
            let (sign, unsigned) = split_sign(remainder);
            let (number, suffix) = split_number(unsigned);
            let (unit_name, suffix) =
                split_prefix(suffix.trim_ascii_start(), char::is_ascii_alphabetic);
            remainder = suffix.trim_start_matches(|next: char| {
                next.is_ascii_whitespace() || matches!(next, ',' | '@')
            });
            if !unit_name.is_empty() {
                self.add_quantity(
                    sign,
                    number,
                    TimeUnit::from_name(unit_name).ok_or(FieldError::Syntax)?,
                )?;
            } else if number.contains(':') {
                if remainder.contains('.') {
                    // PostgreSQL discards the part of such a fraction that is less than a day.
                    let feature = "a fraction after the time in an interval";
                    return Err(FieldError::Other(Error::unsupported(feature)));
                }
                self.microseconds += sign * i128::from(parse_time(number)?);
                [
                    TimeUnit::Hour,
                    TimeUnit::Minute,
                    TimeUnit::Second,
                    TimeUnit::Millisecond,
                    TimeUnit::Microsecond,
                ]
                .into_iter()
                .try_for_each(|unit| self.mark_used(unit))?;
            } else if let Some((years, months)) = number.split_once('-') {
                if parse_digits(months)? > 11 {
                    return Err(FieldError::Range);
                }
                self.add_quantity(sign, years, TimeUnit::Year)?;
                self.add_quantity(sign, months, TimeUnit::Month)?;
            } else if remainder.is_empty() {
                self.add_quantity(sign, number, TimeUnit::Second)?;
            } else if split_number(split_sign(remainder).1).0.contains(':') {
                self.add_quantity(sign, number, TimeUnit::Day)?;
            } else {
                return Err(FieldError::Syntax);
            }
        }
        Ok(())
    }

    fn read_iso_8601(&mut self, designators: &str) -> FieldResult<()> {
        let (date, time) = designators.split_once('T').unwrap_or((designators, ""));
        for (section, is_time) in [(date, false), (time, true)] {
            for quantity in
                section.split_inclusive(|character: char| character.is_ascii_uppercase())
            {
                let (sign, unsigned) = split_sign(quantity);
                let (number, designator) = split_number(unsigned);
                let unit = match (designator, is_time) {
                    _ if number == "." => return Err(FieldError::Syntax),
                    ("Y", false) => TimeUnit::Year,
                    ("M", false) => TimeUnit::Month,
                    ("W", false) => TimeUnit::Week,
                    ("D", false) => TimeUnit::Day,
                    ("H", true) => TimeUnit::Hour,
                    ("M", true) => TimeUnit::Minute,
                    ("S", true) => TimeUnit::Second,
                    _ if !number.is_empty()
                        && (designator.is_empty() || designator.starts_with('e')) =>
                    {
                        let feature =
                            "an ISO 8601 interval without designators or with an exponent";
                        return Err(FieldError::Other(Error::unsupported(feature)));
                    }
                    _ => return Err(FieldError::Syntax),
                };
                self.add_quantity(sign, number, unit)?;
            }
        }
        Ok(())
    }

    fn mark_used(&mut self, unit: TimeUnit) -> FieldResult<()> {
        if self.used_units.contains(&unit) {
            return Err(FieldError::Syntax);
        }
        self.used_units.push(unit);
        Ok(())
    }

    /// A fraction of a year rounds to months. Other fractions carry down to microseconds.
    fn add_quantity(&mut self, sign: i128, number: &str, unit: TimeUnit) -> FieldResult<()> {
        if number.is_empty() || unit == TimeUnit::Quarter {
            return Err(FieldError::Syntax);
        }
        self.mark_used(unit)?;
        let (digits, fraction) = split_fraction(number)?;
        if unit == TimeUnit::Second && fraction != 0.0 {
            self.mark_used(TimeUnit::Millisecond)?;
            self.mark_used(TimeUnit::Microsecond)?;
        }
        let count = if digits.is_empty() { Ok(0) } else { digits.parse::<u64>() };
        let count = sign * i128::from(count.map_err(|_| FieldError::Range)?);
        let fraction = sign as f64 * fraction;
        let length = unit.to_interval();
        let scale = |length: i64| {
            count * i128::from(length) + (fraction * length as f64).round_ties_even() as i128
        };
        if length.months > 1 || length.microseconds > 0 {
            self.months += scale(length.months.into());
            self.microseconds += scale(length.microseconds);
        } else {
            let fraction_days = fraction * f64::from(30 * length.months + length.days);
            self.months += count * i128::from(length.months);
            self.days += count * i128::from(length.days) + fraction_days as i128;
            self.microseconds +=
                (fraction_days.fract() * MICROSECONDS_PER_DAY as f64).round_ties_even() as i128;
        }
        Ok(())
    }

    fn build_interval(&self) -> FieldResult<Interval> {
        if self.used_units.is_empty() {
            return Err(FieldError::Syntax);
        }
        let sign = if self.is_negated { -1 } else { 1 };
        Interval::from_wide_fields(sign * self.months, sign * self.days, sign * self.microseconds)
            .map_err(|_| FieldError::Range)
    }
}

fn split_sign(text: &str) -> (i128, &str) {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).trim_ascii_start();
    (if text.starts_with('-') { -1 } else { 1 }, unsigned)
}

fn split_number(text: &str) -> (&str, &str) {
    split_prefix(text, |character| matches!(character, '0'..='9' | '.' | ':' | '-'))
}
