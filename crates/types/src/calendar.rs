//! The proleptic Gregorian calendar.
//!
//! The dates of `jiff` end at year 9999, and SQL's do not, so day numbers are converted here.

use crate::{DataType, Error, Interval, MICROSECONDS_PER_DAY, Result, SqlState};

pub const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub const MICROSECONDS_PER_MINUTE: i64 = 60 * MICROSECONDS_PER_SECOND;
pub const MICROSECONDS_PER_HOUR: i64 = 60 * MICROSECONDS_PER_MINUTE;

/// Julian day 0, 4714-11-24 BC, is PostgreSQL's first date.
pub const MIN_DATE: i64 = -2_440_588;
/// 5874897-12-31.
pub const MAX_DATE: i64 = 2_145_042_905;
pub const MIN_TIMESTAMP: i64 = MIN_DATE * MICROSECONDS_PER_DAY;

pub const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

pub(crate) const DAYS_PER_400_YEARS: i64 = 146_097;
/// Years are counted from March, so that a leap day ends its year. This is 0000-03-01.
const FIRST_MARCH: i64 = -719_468;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CivilDate {
    /// Year 0 is 1 BC.
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl CivilDate {
    /// `days` counts from 1970-01-01.
    #[inline]
    pub fn from_days(days: i64) -> Self {
        let quarter_days = 4 * (days - FIRST_MARCH) + 3;
        let century = quarter_days.div_euclid(DAYS_PER_400_YEARS);
        let century_quarter_days = quarter_days.rem_euclid(DAYS_PER_400_YEARS) | 3;
        let year = 100 * century + century_quarter_days / 1461;
        let fifth_days = 5 * (century_quarter_days % 1461 / 4) + 2;
        let (month_index, day) = (fifth_days / 153 + 2, fifth_days % 153 / 5 + 1);
        Self { year: year + month_index / 12, month: month_index % 12 + 1, day }
    }

    /// A `month` or `day` beyond its range carries into the next larger field.
    #[inline]
    pub fn to_days(self) -> i64 {
        let year = self.year + (self.month - 3).div_euclid(12);
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        let month_days = (153 * (self.month - 3).rem_euclid(12) + 2) / 5;
        FIRST_MARCH + 365 * year + leap_days + month_days + self.day - 1
    }

    /// Returns `None` for a date that does not exist or that `DATE` cannot represent.
    pub fn to_valid_days(self) -> Option<i64> {
        let days = self.to_days();
        (Self::from_days(days) == self && (MIN_DATE..=MAX_DATE).contains(&days)).then_some(days)
    }

    pub fn count_days_in_month(self) -> i64 {
        Self { month: self.month + 1, ..self }.to_days() - self.to_days()
    }

    /// The year as displayed: positive in both eras.
    pub fn get_era_year(self) -> i64 {
        if self.year > 0 { self.year } else { 1 - self.year }
    }
}

/// The date or timestamp before or after all others. As in PostgreSQL, it is the least or the
/// greatest integer: of 32 bits for a date, and of 64 bits for a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Infinity {
    Negative,
    Positive,
}

impl Infinity {
    pub const BOTH: [Self; 2] = [Self::Negative, Self::Positive];

    #[inline]
    pub fn from_integer(value: i64, data_type: &DataType) -> Option<Self> {
        let is_match = |infinity: &Self| infinity.to_integer(data_type) == value;
        Self::BOTH.into_iter().find(is_match).filter(|_| data_type.is_datetime())
    }

    #[inline]
    pub fn to_integer(self, data_type: &DataType) -> i64 {
        match (self, data_type) {
            (Self::Negative, DataType::Date) => i32::MIN.into(),
            (Self::Positive, DataType::Date) => i32::MAX.into(),
            (Self::Negative, _) => i64::MIN,
            (Self::Positive, _) => i64::MAX,
        }
    }

    pub fn get_name(self) -> &'static str {
        if self == Self::Negative { "-infinity" } else { "infinity" }
    }
}

/// Returns the day number and the microseconds since midnight.
#[inline]
pub fn split_timestamp(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(MICROSECONDS_PER_DAY), timestamp.rem_euclid(MICROSECONDS_PER_DAY))
}

/// `microseconds` may exceed a day or be negative.
pub fn build_timestamp(days: i64, microseconds: i64) -> Result<i64> {
    let timestamp = i128::from(days) * i128::from(MICROSECONDS_PER_DAY) + i128::from(microseconds);
    i64::try_from(timestamp).map_err(|_| create_range_error("timestamp")).and_then(check_timestamp)
}

/// Returns `days` if it is a finite `DATE`.
pub fn check_date(days: i64) -> Result<i64> {
    if (MIN_DATE..=MAX_DATE).contains(&days) { Ok(days) } else { Err(create_range_error("date")) }
}

/// Returns `microseconds` if it is a finite `TIMESTAMP`.
pub fn check_timestamp(microseconds: i64) -> Result<i64> {
    if (MIN_TIMESTAMP..i64::MAX).contains(&microseconds) {
        Ok(microseconds)
    } else {
        Err(create_range_error("timestamp"))
    }
}

pub fn create_range_error(type_name: &str) -> Error {
    Error::new(SqlState::DATETIME_OVERFLOW, format!("{type_name} out of range"))
}

/// A unit of an interval literal, `date_trunc` or `extract`, in ascending order of length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeUnit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl TimeUnit {
    /// `name` is in lower case.
    pub fn from_name(name: &str) -> Option<Self> {
        Some(match name {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecond" | "microseconds" => {
                Self::Microsecond
            }
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecond" | "milliseconds" => {
                Self::Millisecond
            }
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Hour,
            "d" | "day" | "days" => Self::Day,
            "w" | "week" | "weeks" => Self::Week,
            "mon" | "mons" | "month" | "months" => Self::Month,
            "qtr" | "quarter" => Self::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Self::Year,
            "dec" | "decs" | "decade" | "decades" => Self::Decade,
            "c" | "cent" | "century" | "centuries" => Self::Century,
            "mil" | "mils" | "millennium" | "millenniums" | "millennia" => Self::Millennium,
            _ => return None,
        })
    }

    pub fn to_interval(self) -> Interval {
        let (months, days, microseconds) = match self {
            Self::Microsecond => (0, 0, 1),
            Self::Millisecond => (0, 0, 1000),
            Self::Second => (0, 0, MICROSECONDS_PER_SECOND),
            Self::Minute => (0, 0, MICROSECONDS_PER_MINUTE),
            Self::Hour => (0, 0, MICROSECONDS_PER_HOUR),
            Self::Day => (0, 1, 0),
            Self::Week => (0, 7, 0),
            Self::Month => (1, 0, 0),
            Self::Quarter => (3, 0, 0),
            Self::Year => (12, 0, 0),
            Self::Decade => (120, 0, 0),
            Self::Century => (1200, 0, 0),
            Self::Millennium => (12_000, 0, 0),
        };
        Interval { months, days, microseconds }
    }
}

impl Interval {
    /// Returns an error if a field overflows.
    pub fn from_wide_fields(months: i128, days: i128, microseconds: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), microseconds.try_into()) {
            (Ok(months), Ok(days), Ok(microseconds)) => Ok(Self { months, days, microseconds }),
            _ => Err(create_range_error("interval")),
        }
    }
}
