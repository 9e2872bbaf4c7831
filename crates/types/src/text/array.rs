//! The text form of one-dimensional arrays.

use std::str::Chars;

use super::{format_value_in_zone, parse_value_in_zone};
use crate::{DataType, Error, Result, SqlState, TimeZone, Value};

const SPACES: [char; 6] = [' ', '\t', '\n', '\r', '\x0b', '\x0c'];

pub fn parse_array(text: &str, element_type: &DataType, zone: &TimeZone) -> Result<Value> {
    let create_error =
        || Error::new(SqlState::INVALID_TEXT, format!("malformed array literal: \"{text}\""));
    let trimmed = text.trim_matches(SPACES);
    if trimmed.starts_with('[') && trimmed.contains("]=") {
        return Err(Error::unsupported("an array with explicit bounds"));
    }
    let body = trimmed.strip_prefix('{').ok_or_else(create_error)?.trim_start_matches(SPACES);
    if body.starts_with('{') {
        return Err(Error::unsupported("a multidimensional array"));
    }
    let mut elements = Vec::new();
    let mut characters = body.chars();
    let mut is_closed = body == "}";
    while !is_closed {
        let (element, delimiter) = read_element(&mut characters).ok_or_else(create_error)?;
        is_closed = delimiter == '}';
        if is_closed && !characters.as_str().is_empty() {
            return Err(create_error());
        }
        elements.push(
            element
                .map_or(Ok(Value::Null), |text| parse_value_in_zone(&text, element_type, zone))?,
        );
    }
    Ok(Value::Array(elements.into()))
}

/// Returns the element's text (`None` for NULL) and the delimiter after it.
fn read_element(characters: &mut Chars<'_>) -> Option<(Option<String>, char)> {
    let remainder = characters.as_str().trim_start_matches(SPACES);
    if let Some(quoted) = remainder.strip_prefix('"') {
        *characters = quoted.chars();
        let element = read_quoted_element(characters)?;
        let delimiter = characters.find(|character| !SPACES.contains(character))?;
        return matches!(delimiter, ',' | '}').then_some((Some(element), delimiter));
    }
    *characters = remainder.chars();
    let mut element = String::new();
    let mut escaped_length = 0;
    let delimiter = loop {
        match characters.next()? {
            '\\' => {
                element.push(characters.next()?);
                escaped_length = element.len();
            }
            '"' | '{' => return None,
            delimiter @ (',' | '}') => break delimiter,
            character => element.push(character),
        }
    };
    element.truncate(element.trim_end_matches(SPACES).len().max(escaped_length));
    let is_null = escaped_length == 0 && element.eq_ignore_ascii_case("null");
    (!element.is_empty()).then_some(((!is_null).then_some(element), delimiter))
}

fn read_quoted_element(characters: &mut Chars<'_>) -> Option<String> {
    let mut element = String::new();
    loop {
        match characters.next()? {
            '\\' => element.push(characters.next()?),
            '"' => return Some(element),
            character => element.push(character),
        }
    }
}

pub fn format_array(elements: &[Value], element_type: &DataType, zone: &TimeZone) -> String {
    let format_element = |element: &Value| {
        let text = format_value_in_zone(element, element_type, zone);
        let needs_quotes = text.is_empty()
            || text.eq_ignore_ascii_case("null") && !element.is_null()
            || text.contains(SPACES)
            || text.contains(['{', '}', ',', '"', '\\']);
        if needs_quotes {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        } else {
            text
        }
    };
    format!("{{{}}}", elements.iter().map(format_element).collect::<Vec<_>>().join(","))
}
