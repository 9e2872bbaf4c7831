//! Times as offsets from the start of the recorded history, 2026-01-01 00:00:00.

use jiff::Timestamp;

/// Seconds since the start of the history.
pub type Time = i32;
/// Days since the start of the history.
pub type Day = i32;

pub const MINUTE: Time = 60;
pub const HOUR: Time = 60 * MINUTE;
pub const DAY: Time = 24 * HOUR;
pub const HISTORY_DAY_COUNT: Day = 64;
/// Queries read times before this one, and background writes add later times.
pub const HISTORY_END: Time = HISTORY_DAY_COUNT * DAY;

const START_UNIX_DAY: i32 = 20_454;

pub fn convert_to_unix_day(day: Day) -> i32 {
    START_UNIX_DAY + day
}

pub fn convert_to_unix_microseconds(time: Time) -> i64 {
    (i64::from(START_UNIX_DAY) * i64::from(DAY) + i64::from(time)) * 1_000_000
}

pub fn format_time(time: Time) -> String {
    format_with(time, "%Y-%m-%d %H:%M:%S")
}

pub fn format_day(day: Day) -> String {
    format_with(day * DAY, "%Y-%m-%d")
}

fn format_with(time: Time, format: &str) -> String {
    let timestamp = Timestamp::from_microsecond(convert_to_unix_microseconds(time));
    timestamp.expect("a 32-bit offset is in range").strftime(format).to_string()
}
