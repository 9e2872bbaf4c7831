//! Text functions. Positions count characters from one, and only ASCII letters have a case.

use cutwise_types::{Error, Result, SqlState, TimeZone, Value, format_value, truncate_text};

use foldhash::{HashMap, HashSet};

use super::Call;
use super::cast::convert_to_text;
use crate::TextFunction::{self, *};
use crate::resources::{ELEMENT_BYTES, record_work, reserve_bytes};

/// Bounds the results of the functions whose output can be far larger than their input.
const MAX_TEXT_BYTES: usize = 64 << 20;

pub fn apply_text(function: TextFunction, call: &Call<'_>, values: &[Value]) -> Result<Value> {
    let cast_argument = |index: usize| {
        convert_to_text(&values[index], call.get_argument_type(index), &TimeZone::UTC)
    };
    let format_arguments = |start: usize| {
        (start..values.len()).map(|index| {
            (!values[index].is_null())
                .then(|| format_value(&values[index], call.get_argument_type(index)))
        })
    };
    Ok(match (function, values) {
        (Append, [_, _]) => (cast_argument(0) + &cast_argument(1)).into(),
        (Concat, _) => format_arguments(0).flatten().collect::<String>().into(),
        (_, [Value::Null, ..]) => Value::Null,
        (ConcatWithSeparator, [Value::Text(separator), ..]) => {
            reserve_text(separator.len() * (values.len() - 2))?;
            format_arguments(1).flatten().collect::<Vec<_>>().join(separator).into()
        }
        (Format, [Value::Text(template), ..]) => {
            expand_format(template, format_arguments(1))?.into()
        }
        (StringToArray, [Value::Text(text), delimiter, null_text @ ..]) => {
            split_to_array(text, delimiter.as_text(), null_text.first().and_then(Value::as_text))?
        }
        (QuoteLiteral, [_]) => quote_literal(&cast_argument(0)).into(),
        (Chr, [Value::Integer(code)]) => convert_code_point(*code)?.to_string().into(),
        (ToHex, [Value::Integer(value)]) => match call.get_argument_type(0) {
            cutwise_types::DataType::BigInt => format!("{value:x}").into(),
            _ => format!("{:x}", *value as i32).into(),
        },
        (_, [Value::Text(text), others @ ..]) => match inspect_text(function, text, others) {
            Some(result) => result,
            None => transform_text(function, text, others)?
                .ok_or_else(|| call.create_mismatch_error(values))?,
        },
        _ => return Err(call.create_mismatch_error(values)),
    })
}

/// The functions whose result is not text.
fn inspect_text(function: TextFunction, text: &str, others: &[Value]) -> Option<Value> {
    let find_position = |text: &str, target: &str| {
        text.find(target).map_or(0, |offset| count_characters(&text[..offset]) + 1)
    };
    Some(match (function, others) {
        (Length, []) => Value::Integer(count_characters(text)),
        (OctetLength, []) => Value::Integer(text.len() as i64),
        (BitLength, []) => Value::Integer(8 * text.len() as i64),
        (Ascii, []) => Value::Integer(text.chars().next().map_or(0, |character| character as i64)),
        (Strpos, [Value::Text(target)]) => Value::Integer(find_position(text, target)),
        (StartsWith, [Value::Text(prefix)]) => Value::Boolean(text.starts_with(&**prefix)),
        _ => return None,
    })
}

fn transform_text(function: TextFunction, text: &str, others: &[Value]) -> Result<Option<Value>> {
    use Value::{Integer, Text};
    let characters = others.last().and_then(Value::as_text).unwrap_or(" ");
    let character_set = std::cell::LazyCell::new(|| HashSet::from_iter(characters.chars()));
    let is_trimmed = |character: char| match characters.len() {
        ..64 => characters.contains(character),
        _ => character_set.contains(&character),
    };
    Ok(Some(match (function, others) {
        (Lower, []) => text.to_ascii_lowercase().into(),
        (Upper, []) => text.to_ascii_uppercase().into(),
        (Initcap, []) => capitalize_words(text).into(),
        (Reverse, []) => text.chars().rev().collect::<String>().into(),
        (Md5, []) => format!("{:x}", md5::compute(text)).into(),
        (Trim, _) => text.trim_matches(is_trimmed).into(),
        (TrimLeft, _) => text.trim_start_matches(is_trimmed).into(),
        (TrimRight, _) => text.trim_end_matches(is_trimmed).into(),
        (Substring, [Integer(start)]) => split_after(text, start - 1).1.into(),
        (Substring, [Integer(start), Integer(length)]) => {
            take_substring(text, *start, *length)?.into()
        }
        (Left, [Integer(count @ 0..)]) => split_after(text, *count).0.into(),
        (Left, [Integer(count)]) => split_after(text, count_characters(text) + count).0.into(),
        (Right, [Integer(count @ 0..)]) => {
            split_after(text, count_characters(text) - count).1.into()
        }
        // PostgreSQL's negation wraps around.
        (Right, [Integer(count)]) => {
            split_after(text, (*count as i32).wrapping_neg().into()).1.into()
        }
        (Overlay, [Text(inserted), Integer(start), length @ ..]) => {
            let length =
                length.first().and_then(Value::as_integer).unwrap_or(count_characters(inserted));
            [take_substring(text, 1, start - 1)?, inserted, split_after(text, start + length - 1).1]
                .concat()
                .into()
        }
        (Replace, [Text(target), _]) if target.is_empty() => text.into(),
        (Replace, [Text(target), Text(replacement)]) => {
            reserve_text(text.matches(&**target).count().saturating_mul(replacement.len()))?;
            text.replace(&**target, replacement).into()
        }
        (Translate, [Text(sources), Text(targets)]) => {
            let (mut replacements, mut targets) = (HashMap::default(), targets.chars());
            for source in sources.chars() {
                replacements.entry(source).or_insert(targets.next());
            }
            let translate = |character| *replacements.get(&character).unwrap_or(&Some(character));
            text.chars().filter_map(translate).collect::<String>().into()
        }
        (PadLeft | PadRight, [Integer(length), ..]) => {
            let padding_length = (length - count_characters(text)).max(0) as usize;
            reserve_text(padding_length * if characters.is_ascii() { 1 } else { 4 })?;
            let padding: String = characters.chars().cycle().take(padding_length).collect();
            let text = split_after(text, *length).0;
            if function == PadLeft { [&padding, text] } else { [text, &padding] }.concat().into()
        }
        (Repeat, [Integer(count)]) => {
            let count = (*count).max(0) as usize;
            reserve_text(text.len().saturating_mul(count))?;
            text.repeat(count).into()
        }
        (SplitPart, [Text(delimiter), Integer(position)]) => {
            select_part(text, delimiter, *position)?.into()
        }
        _ => return Ok(None),
    }))
}

/// Prepares to add `byte_count` bytes to a text, which is copied once when it becomes a value.
pub fn reserve_text(byte_count: usize) -> Result<()> {
    check_text_length(byte_count)?;
    record_work(byte_count)?;
    reserve_bytes(2 * byte_count)
}

pub fn check_text_length(byte_count: usize) -> Result<()> {
    if byte_count > MAX_TEXT_BYTES {
        let message = format!("a text of {byte_count} bytes exceeds the limit of {MAX_TEXT_BYTES}");
        return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
    }
    Ok(())
}

fn count_characters(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Clamps `character_count` to the length of `text`.
fn split_after(text: &str, character_count: i64) -> (&str, &str) {
    text.split_at(truncate_text(text, character_count.max(0) as usize).len())
}

fn take_substring(text: &str, start: i64, length: i64) -> Result<&str> {
    if length < 0 {
        return Err(Error::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed"));
    }
    Ok(split_after(split_after(text, start - 1 + length).0, start - 1).1)
}

fn capitalize_words(text: &str) -> String {
    let mut is_in_word = false;
    let convert_case = |character: char| match std::mem::replace(
        &mut is_in_word,
        character.is_ascii_alphanumeric(),
    ) {
        true => character.to_ascii_lowercase(),
        false => character.to_ascii_uppercase(),
    };
    text.chars().map(convert_case).collect()
}

fn convert_code_point(code: i64) -> Result<char> {
    let state = if code < 0 { SqlState::INVALID_PARAMETER } else { SqlState::LIMIT_EXCEEDED };
    let character = u32::try_from(code).ok().filter(|&code| code != 0).and_then(char::from_u32);
    character
        .ok_or_else(|| Error::new(state, format!("code point {code} is not a valid character")))
}

fn select_part<'a>(text: &'a str, delimiter: &str, position: i64) -> Result<&'a str> {
    let index = match position {
        0 => return Err(Error::invalid_parameter("field position must not be zero")),
        _ if delimiter.is_empty() => return Ok(if position.abs() == 1 { text } else { "" }),
        1.. => position - 1,
        _ => text.matches(delimiter).count() as i64 + 1 + position,
    };
    Ok(usize::try_from(index).ok().and_then(|index| text.split(delimiter).nth(index)).unwrap_or(""))
}

/// Without a `delimiter`, each character is an element.
fn split_to_array(text: &str, delimiter: Option<&str>, null_text: Option<&str>) -> Result<Value> {
    let build_element = |part: &str| {
        reserve_bytes(ELEMENT_BYTES)?;
        record_work(ELEMENT_BYTES)?;
        Ok(if Some(part) == null_text { Value::Null } else { part.into() })
    };
    let elements: Result<_> = match delimiter.filter(|_| !text.is_empty()) {
        Some("") => [text].into_iter().map(build_element).collect(),
        Some(delimiter) => text.split(delimiter).map(build_element).collect(),
        None => text.split_inclusive(|_| true).map(build_element).collect(),
    };
    elements.map(Value::Array)
}

fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn expand_format(
    template: &str,
    mut arguments: impl Iterator<Item = Option<String>>,
) -> Result<String> {
    let mut take_argument = || {
        arguments.next().ok_or_else(|| Error::invalid_parameter("too few arguments for format()"))
    };
    let mut output = String::new();
    let mut characters = template.chars();
    while let Some(character) = characters.next() {
        if character != '%' {
            output.push(character);
            continue;
        }
        match characters.next() {
            Some('%') => output.push('%'),
            Some('s') => output.extend(take_argument()?),
            Some('L') => {
                output += &take_argument()?.map_or("NULL".into(), |text| quote_literal(&text))
            }
            Some(other) => {
                return Err(Error::unsupported(format_args!(
                    "the format() specifier \"%{other}\""
                )));
            }
            None => return Err(Error::invalid_parameter("unterminated format() type specifier")),
        }
    }
    Ok(output)
}
