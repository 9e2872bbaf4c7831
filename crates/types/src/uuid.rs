//! The text form of UUIDs.

use crate::{Error, Result, SqlState};

/// Accepts what PostgreSQL does: optional braces, and a hyphen after any group of four digits.
pub fn parse_uuid(text: &str) -> Result<u128> {
    let groups = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let digits = groups.replace('-', "");
    let is_valid = digits.len() == 32
        && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
        && groups.split('-').all(|group| !group.is_empty() && group.len().is_multiple_of(4));
    u128::from_str_radix(&digits, 16).ok().filter(|_| is_valid).ok_or_else(|| {
        Error::new(
            SqlState::INVALID_TEXT,
            format!("invalid input syntax for type uuid: \"{text}\""),
        )
    })
}

pub fn format_uuid(bits: u128) -> String {
    let digits = format!("{bits:032x}");
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}
