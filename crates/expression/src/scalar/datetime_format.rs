//! `to_char` for timestamps and intervals.

use cutwise_types::calendar::{
    CivilDate, MICROSECONDS_PER_SECOND, MIN_DATE, MONTH_NAMES, WEEKDAY_NAMES, split_timestamp,
};
use cutwise_types::{DataType, Interval, Result, TimeZone, Value, write_digits};

use super::datetime_template::{TemplateField, Token, get_fraction_width, tokenize_template};
use super::extract::{get_day_of_year, get_iso_week, get_iso_weekday, get_period_number};
use crate::text_buffer::append_text;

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
    let (formatter, mut output) =
        (DatetimeFormatter::compile(template, data_type, zone)?, Vec::new());
    if let Value::Interval(Interval { months, days, microseconds }) = *value {
        let date =
            CivilDate { year: (months / 12).into(), month: (months % 12).into(), day: days.into() };
        formatter.write_fields(
            &mut output,
            &Fields { date, days: 0, time: microseconds, timestamp: 0, offset: 0 },
        );
    } else {
        let timestamp = value.as_integer().unwrap_or(0);
        let local = zone.map_or(Ok(timestamp), |zone| zone.convert_to_local(timestamp))?;
        formatter.write_timestamp(&mut output, timestamp, local);
    }
    Ok(String::from_utf8(output).expect("a template's output is UTF-8").into())
}

pub struct DatetimeFormatter<'a> {
    steps: Vec<Step<'a>>,
}

/// Times are in microseconds.
struct Fields {
    date: CivilDate,
    days: i64,
    time: i64,
    timestamp: i64,
    offset: i64,
}

type Getter = fn(&Fields) -> i64;

enum Step<'a> {
    Byte(u8),
    /// The width includes a minus sign if `counts_sign`. The suffix is `th` or `TH`.
    Number {
        get_number: Getter,
        width: usize,
        counts_sign: bool,
        suffix: Option<&'a str>,
    },
    Name {
        get_index: Getter,
        names: &'static [&'static str],
        field: TemplateField<'a>,
    },
    Abbreviation(TemplateField<'a>, Option<&'a TimeZone>),
    Offset(TemplateField<'a>),
}

impl<'a> DatetimeFormatter<'a> {
    pub fn compile(
        template: &'a str,
        data_type: &DataType,
        zone: Option<&'a TimeZone>,
    ) -> Result<Self> {
        let mut steps = Vec::new();
        for token in tokenize_template(template) {
            match token {
                Token::Literal(character) => {
                    steps.extend(character.encode_utf8(&mut [0; 4]).bytes().map(Step::Byte))
                }
                Token::Field(field) => {
                    let step = compile_time_field(field).or_else(|| match data_type {
                        DataType::Interval => compile_interval_field(field),
                        _ => compile_date_field(field, zone),
                    });
                    steps.push(step.ok_or_else(|| field.create_unsupported_error(data_type))?);
                }
            }
        }
        Ok(Self { steps })
    }

    #[inline]
    pub fn write_timestamp(&self, output: &mut Vec<u8>, timestamp: i64, local_timestamp: i64) {
        let (days, time) = split_timestamp(local_timestamp);
        let (date, offset) = (CivilDate::from_days(days), local_timestamp - timestamp);
        self.write_fields(output, &Fields { date, days, time, timestamp, offset });
    }

    #[inline]
    fn write_fields(&self, output: &mut Vec<u8>, fields: &Fields) {
        for step in &self.steps {
            match *step {
                Step::Byte(byte) => output.push(byte),
                Step::Number { get_number, mut width, counts_sign, suffix } => {
                    let number = get_number(fields);
                    if number < 0 {
                        output.push(b'-');
                        width = width.saturating_sub(counts_sign.into());
                    }
                    write_digits(output, number.unsigned_abs(), width);
                    if let Some(spelling) = suffix {
                        write_in_case(output, get_ordinal_suffix(number), spelling);
                    }
                }
                Step::Name { get_index, names, field } => {
                    let (name, start) = (names[get_index(fields) as usize], output.len());
                    let is_short = matches!(field.pattern, "MON" | "DY");
                    write_in_case(output, if is_short { &name[..3] } else { name }, field.spelling);
                    if field.is_padded && matches!(field.pattern, "MONTH" | "DAY") {
                        output.resize(start + 9, b' ');
                    }
                }
                Step::Abbreviation(field, zone) => {
                    let name = zone.map(|zone| zone.get_abbreviation(fields.timestamp));
                    write_in_case(output, &name.unwrap_or_default(), field.spelling);
                }
                Step::Offset(field) => {
                    write_offset(output, field, fields.offset / MICROSECONDS_PER_SECOND)
                }
            }
        }
    }
}

fn compile_number(
    field: TemplateField<'_>,
    get_number: Getter,
    width: usize,
    counts_sign: bool,
) -> Step<'_> {
    let width = if field.is_padded { width } else { 0 };
    Step::Number { get_number, width, counts_sign, suffix: field.ordinal_suffix }
}

fn compile_time_field(field: TemplateField<'_>) -> Option<Step<'_>> {
    fn get_seconds(fields: &Fields) -> i64 {
        fields.time / MICROSECONDS_PER_SECOND
    }
    let get_index: Getter = |fields| (get_seconds(fields) / 3600 % 24 >= 12).into();
    let (get_number, width): (Getter, _) = match field.pattern {
        "AM" | "PM" => return Some(Step::Name { get_index, names: &["AM", "PM"], field }),
        "A.M." | "P.M." => return Some(Step::Name { get_index, names: &["A.M.", "P.M."], field }),
        "HH24" => (|fields| get_seconds(fields) / 3600, 2),
        "HH" | "HH12" => (
            |fields| {
                Some(get_seconds(fields) / 3600 % 12).filter(|&hours| hours != 0).unwrap_or(12)
            },
            2,
        ),
        "MI" => (|fields| get_seconds(fields) / 60 % 60, 2),
        "SS" => (|fields| get_seconds(fields) % 60, 2),
        "SSSS" | "SSSSS" => (get_seconds, 0),
        _ => {
            fn get_fraction<const UNIT: i64>(fields: &Fields) -> i64 {
                fields.time % MICROSECONDS_PER_SECOND / UNIT
            }
            const GETTERS: [Getter; 6] = [
                get_fraction::<100_000>,
                get_fraction::<10_000>,
                get_fraction::<1000>,
                get_fraction::<100>,
                get_fraction::<10>,
                get_fraction::<1>,
            ];
            let width =
                get_fraction_width(field.pattern).filter(|_| field.ordinal_suffix.is_none())?;
            return Some(Step::Number {
                get_number: GETTERS[width - 1],
                width,
                counts_sign: true,
                suffix: None,
            });
        }
    };
    Some(compile_number(field, get_number, width, false))
}

fn compile_interval_field(field: TemplateField<'_>) -> Option<Step<'_>> {
    Some(match field.pattern {
        "YYYY" => compile_number(field, |fields| fields.date.year, 4, false),
        "MM" => compile_number(field, |fields| fields.date.month, 2, false),
        "DD" => compile_number(field, |fields| fields.date.day, 2, true),
        _ => return None,
    })
}

fn compile_date_field<'a>(
    field: TemplateField<'a>,
    zone: Option<&'a TimeZone>,
) -> Option<Step<'a>> {
    fn get_year<const MODULUS: i64>(fields: &Fields) -> i64 {
        fields.date.get_era_year() % MODULUS
    }
    fn get_iso_year<const MODULUS: i64>(fields: &Fields) -> i64 {
        get_period_number(get_iso_week(fields.days).0, 1).abs() % MODULUS
    }
    let build_name = |names: &'static [&'static str], get_index: Getter| {
        Some(Step::Name { get_index, names, field })
    };
    let get_number: Getter = match field.pattern {
        "TZ" => return Some(Step::Abbreviation(field, zone)),
        "OF" | "TZH" | "TZM" => return Some(Step::Offset(field)),
        "MONTH" | "MON" => return build_name(&MONTH_NAMES, |fields| fields.date.month - 1),
        "DAY" | "DY" => {
            return build_name(&WEEKDAY_NAMES, |fields| get_iso_weekday(fields.days) % 7);
        }
        "AD" | "BC" => return build_name(&["BC", "AD"], |fields| (fields.date.year > 0).into()),
        "YYYY" => |fields| fields.date.get_era_year(),
        "YYY" => get_year::<1000>,
        "YY" => get_year::<100>,
        "Y" => get_year::<10>,
        "IYYY" => get_iso_year::<{ i64::MAX }>,
        "IYY" => get_iso_year::<1000>,
        "IY" => get_iso_year::<100>,
        "I" => get_iso_year::<10>,
        "CC" => |fields| get_period_number(fields.date.year, 100),
        "Q" => |fields| (fields.date.month + 2) / 3,
        "MM" => |fields| fields.date.month,
        "WW" => |fields| (get_day_of_year(fields.days) + 6) / 7,
        "W" => |fields| (fields.date.day + 6) / 7,
        "IW" => |fields| get_iso_week(fields.days).1,
        "DDD" => |fields| get_day_of_year(fields.days),
        "IDDD" => |fields| 7 * (get_iso_week(fields.days).1 - 1) + get_iso_weekday(fields.days),
        "DD" => |fields| fields.date.day,
        "D" => |fields| get_iso_weekday(fields.days) % 7 + 1,
        "ID" => |fields| get_iso_weekday(fields.days),
        "J" => |fields| fields.days - MIN_DATE,
        _ => return None,
    };
    let width = field.pattern.len() - usize::from(field.pattern.starts_with("ID"));
    Some(compile_number(field, get_number, width, false))
}

fn get_ordinal_suffix(number: i64) -> &'static str {
    match (number.abs() % 100, number.abs() % 10) {
        (11..=13, _) | (_, 0 | 4..) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        _ => "rd",
    }
}

/// Writes `name` in the letter case of `spelling`: upper, lower or as it is.
fn write_in_case(output: &mut Vec<u8>, name: &str, spelling: &str) {
    let start = output.len();
    append_text(output, name);
    match spelling.as_bytes() {
        [b'a'..=b'z', ..] => output[start..].make_ascii_lowercase(),
        [_, b'a'..=b'z', ..] => {}
        _ => output[start..].make_ascii_uppercase(),
    }
}

fn write_offset(output: &mut Vec<u8>, field: TemplateField<'_>, offset_seconds: i64) {
    let total = offset_seconds.unsigned_abs();
    if field.pattern != "TZM" {
        output.push(if offset_seconds < 0 { b'-' } else { b'+' });
        write_digits(
            output,
            total / 3600,
            if field.is_padded || field.pattern == "TZH" { 2 } else { 0 },
        );
        if field.pattern == "TZH" || total.is_multiple_of(3600) {
            return;
        }
        output.push(b':');
    }
    write_digits(output, total / 60 % 60, 2);
}
