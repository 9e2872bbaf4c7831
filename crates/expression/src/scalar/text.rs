//! Text functions. Positions count characters from one, and only ASCII letters have a case.

use cutwise_types::{
    Column, ColumnData, Error, Result, SqlState, TimeZone, Value, format_value, truncate_text,
};

use foldhash::{HashMap, HashSet};

use super::Call;
use super::cast::convert_to_text;
use crate::TextFunction::{self, *};
use crate::resources::{ELEMENT_BYTES, record_work, reserve_bytes};
use crate::text_buffer::{TextBuilder, append_text};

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
        (_, [Value::Text(text), others @ ..]) => {
            let mut output = TextBuilder::default();
            match inspect_texts(function, &[text], others) {
                Some(results) => Column::from(results).get_value(0),
                None if transform_texts(function, &[text], others, &mut output)? => {
                    output.finish(None).text.into()
                }
                None => return Err(call.create_mismatch_error(values)),
            }
        }
        _ => return Err(call.create_mismatch_error(values)),
    })
}

/// Applies a function whose result is not text to each of `texts`, with the arguments `others`.
pub fn inspect_texts(
    function: TextFunction,
    texts: &[&str],
    others: &[Value],
) -> Option<ColumnData> {
    let texts = texts.iter();
    Some(ColumnData::Integer(match (function, others) {
        (Length, []) => texts.map(|text| count_characters(text)).collect(),
        (OctetLength, []) => texts.map(|text| text.len() as i64).collect(),
        (BitLength, []) => texts.map(|text| 8 * text.len() as i64).collect(),
        (Ascii, []) => {
            texts.map(|text| text.chars().next().map_or(0, |first| first as i64)).collect()
        }
        (Strpos, [Value::Text(target)]) => {
            let find_position =
                |text: &str| Some(count_characters(&text[..find_text(text, target)?]) + 1);
            texts.map(|text| find_position(text).unwrap_or(0)).collect()
        }
        (StartsWith, [Value::Text(prefix)]) => {
            return Some(ColumnData::Boolean(
                texts.map(|text| text.starts_with(&**prefix)).collect(),
            ));
        }
        _ => return None,
    }))
}

/// Adds the result for each of `texts`, with the arguments `others`, to `output`. Returns false for
/// a function that is defined elsewhere.
pub fn transform_texts(
    function: TextFunction,
    texts: &[&str],
    others: &[Value],
    output: &mut TextBuilder,
) -> Result<bool> {
    use Value::{Integer, Text};
    let characters = others.last().and_then(Value::as_text).unwrap_or(" ");
    macro_rules! select {
        (|$text:ident| $part:expr) => {{
            output.add_parts(texts, |$text| $part)?;
        }};
    }
    macro_rules! write_rows {
        (|$output:ident, $text:ident| $body:expr) => {
            output.add_rows(texts.iter(), |$output, &$text| {
                $body;
                Ok(())
            })?
        };
    }
    match (function, others) {
        (Lower, []) => output.add_parts(texts, |text| text)?.make_ascii_lowercase(),
        (Upper, []) => output.add_parts(texts, |text| text)?.make_ascii_uppercase(),
        (Initcap, []) => write_rows!(|output, text| capitalize_words(output, text)),
        (QuoteIdentifier, []) => {
            write_rows!(|output, text| append_text(output, &cutwise_types::format_identifier(text)))
        }
        (QuoteJsonKey, []) if texts.contains(&"\0") => {
            return Err(Error::invalid_parameter("field name must not be null"));
        }
        (QuoteJsonKey, []) => write_rows!(|output, text| append_text(
            output,
            &serde_json::Value::from(text).to_string()
        )),
        (Reverse, []) => write_rows!(|output, text| match text.is_ascii() {
            true => output.extend(text.bytes().rev()),
            false => append_text(output, &text.chars().rev().collect::<String>()),
        }),
        (Md5, []) => write_rows!(|output, text| {
            let digits = md5::compute(text).0.map(|byte| [byte >> 4, byte & 15]);
            output.extend(
                digits.as_flattened().iter().map(|&digit| b"0123456789abcdef"[usize::from(digit)]),
            )
        }),
        (Trim | TrimLeft | TrimRight, _) => {
            let character_set = std::cell::LazyCell::new(|| HashSet::from_iter(characters.chars()));
            let is_trimmed = |character: char| match characters.as_bytes() {
                &[byte] => character == char::from(byte),
                bytes if bytes.len() < 64 => characters.contains(character),
                _ => character_set.contains(&character),
            };
            select!(|text| {
                let text =
                    if function == TrimRight { text } else { text.trim_start_matches(is_trimmed) };
                if function == TrimLeft { text } else { text.trim_end_matches(is_trimmed) }
            })
        }
        (Substring, [_, Integer(..0)]) | (Overlay, [_, Integer(..1), ..]) => {
            return Err(Error::new(
                SqlState::SUBSTRING_ERROR,
                "negative substring length not allowed",
            ));
        }
        (Substring, [Integer(start)]) => select!(|text| split_after(text, start - 1).1),
        (Substring, [Integer(start), Integer(length)]) => {
            select!(|text| split_after(split_after(text, start - 1 + length).0, start - 1).1)
        }
        (Left, [Integer(count @ 0..)]) => select!(|text| split_after(text, *count).0),
        (Left, [Integer(count)]) => {
            select!(|text| split_after(text, count_characters(text) + count).0)
        }
        (Right, [Integer(count @ 0..)]) => {
            select!(|text| split_after(text, count_characters(text) - count).1)
        }
        // PostgreSQL's negation wraps around.
        (Right, [Integer(count)]) => {
            select!(|text| split_after(text, (*count as i32).wrapping_neg().into()).1)
        }
        (Overlay, [Text(inserted), Integer(start), length @ ..]) => {
            let length =
                length.first().and_then(Value::as_integer).unwrap_or(count_characters(inserted));
            write_rows!(|output, text| {
                append_text(output, split_after(text, start - 1).0);
                append_text(output, inserted);
                append_text(output, split_after(text, start + length - 1).1)
            })
        }
        (Replace, [Text(target), _]) if target.is_empty() => select!(|text| text),
        (Replace, [Text(target), Text(replacement)]) => {
            write_rows!(|output, text| replace_text(output, text, target, replacement)?)
        }
        (Translate, [Text(sources), Text(targets)]) => {
            let (mut replacements, mut targets) =
                (HashMap::default(), targets.split_inclusive(|_| true));
            let mut is_source_byte = [false; 256];
            sources.bytes().for_each(|byte| is_source_byte[usize::from(byte)] = true);
            for source in sources.chars() {
                replacements.entry(source).or_insert(targets.next().unwrap_or_default());
            }
            write_rows!(|output, text| for (offset, character) in text.char_indices() {
                let is_source = is_source_byte[usize::from(text.as_bytes()[offset])];
                match is_source.then(|| replacements.get(&character)).flatten() {
                    Some(replacement) => append_text(output, replacement),
                    None if character.is_ascii() => output.push(character as u8),
                    None => append_text(output, character.encode_utf8(&mut [0; 4])),
                }
            })
        }
        (PadLeft | PadRight, [Integer(length), ..]) => write_rows!(|output, text| {
            let padding_length = (length - count_characters(text)).max(0) as usize;
            let text = split_after(text, *length).0;
            append_text(output, if function == PadRight { text } else { "" });
            if let &[byte] = characters.as_bytes() {
                reserve_text(padding_length)?;
                output.resize(output.len() + padding_length, byte);
            } else {
                reserve_text(padding_length * if characters.is_ascii() { 1 } else { 4 })?;
                let padding = characters.split_inclusive(|_| true).cycle().take(padding_length);
                padding.for_each(|character| append_text(output, character));
            }
            append_text(output, if function == PadLeft { text } else { "" })
        }),
        (Repeat, [Integer(count)]) => write_rows!(|output, text| {
            let (start, length) =
                (output.len(), text.len().saturating_mul((*count).max(0) as usize));
            reserve_text(length)?;
            output.reserve(length);
            append_text(output, if length > 0 { text } else { "" });
            while let missing @ 1.. = start + length - output.len() {
                output.extend_from_within(start..output.len().min(start + missing));
            }
        }),
        (SplitPart, [_, Integer(0)]) => {
            return Err(Error::invalid_parameter("field position must not be zero"));
        }
        (SplitPart, [Text(delimiter), Integer(position)]) => {
            select!(|text| select_part(text, delimiter, *position).unwrap_or(""))
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// Returns the byte offset of the first `target` in `text`. A searcher's setup would cost more than
/// scanning a short text.
#[inline]
pub fn find_text(text: &str, target: &str) -> Option<usize> {
    let (text, target) = (text.as_bytes(), target.as_bytes());
    match *target {
        [] => Some(0),
        _ if text.len() > 48 => memchr::memmem::find(text, target),
        _ if text.len() >= target.len() + 7 => find_by_words(text, target),
        [byte] => text.iter().position(|&other| other == byte),
        [first, .., last] => text.windows(target.len()).position(|window| {
            (window[0] == first) & (window[target.len() - 1] == last) && window.iter().eq(target)
        }),
    }
}

/// Tests the first and last byte of the nonempty `target` at eight offsets at once. `text` is at
/// least seven bytes longer.
#[inline(always)]
fn find_by_words(text: &[u8], target: &[u8]) -> Option<usize> {
    let repeat_byte = |byte| u64::from_le_bytes([byte; 8]);
    let (last_start, mut start) = (text.len() - target.len() - 7, 0);
    loop {
        let compare_byte = |index: usize| {
            Some(
                u64::from_le_bytes(*text[start + index..].first_chunk()?)
                    ^ repeat_byte(target[index]),
            )
        };
        let differences = compare_byte(0)? | compare_byte(target.len() - 1)?;
        // The top bit of each zero byte, and perhaps of later bytes.
        let mut candidates =
            differences.wrapping_sub(repeat_byte(1)) & !differences & repeat_byte(0x80);
        while candidates != 0 {
            let offset = start + candidates.trailing_zeros() as usize / 8;
            if text[offset..offset + target.len()].iter().eq(target) {
                return Some(offset);
            }
            candidates &= candidates - 1;
        }
        if start == last_start {
            return None;
        }
        start = last_start.min(start + 8);
    }
}

#[inline]
fn replace_text(
    output: &mut Vec<u8>,
    mut text: &str,
    target: &str,
    replacement: &str,
) -> Result<()> {
    let mut growth = 0;
    while let Some(offset) = find_text(text, target) {
        if replacement.len() > target.len() {
            growth += replacement.len();
            check_text_length(growth)?;
            reserve_text(replacement.len())?;
        }
        append_text(output, &text[..offset]);
        append_text(output, replacement);
        text = &text[offset + target.len()..];
    }
    append_text(output, text);
    Ok(())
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

#[inline]
fn count_characters(text: &str) -> i64 {
    (if text.is_ascii() { text.len() } else { text.chars().count() }) as i64
}

/// Clamps `character_count` to the length of `text`.
#[inline]
fn split_after(text: &str, character_count: i64) -> (&str, &str) {
    text.split_at(truncate_text(text, character_count.max(0) as usize).len())
}

fn capitalize_words(output: &mut Vec<u8>, text: &str) {
    let mut is_in_word = false;
    output.extend(text.bytes().map(|byte| {
        match std::mem::replace(&mut is_in_word, byte.is_ascii_alphanumeric()) {
            true => byte.to_ascii_lowercase(),
            false => byte.to_ascii_uppercase(),
        }
    }));
}

fn convert_code_point(code: i64) -> Result<char> {
    let state = if code < 0 { SqlState::INVALID_PARAMETER } else { SqlState::LIMIT_EXCEEDED };
    let character = u32::try_from(code).ok().filter(|&code| code != 0).and_then(char::from_u32);
    character
        .ok_or_else(|| Error::new(state, format!("code point {code} is not a valid character")))
}

#[inline]
fn select_part<'a>(mut text: &'a str, delimiter: &str, position: i64) -> Option<&'a str> {
    let index = match position {
        _ if delimiter.is_empty() => return (position.abs() == 1).then_some(text),
        1.. => position - 1,
        _ => text.matches(delimiter).count() as i64 + 1 + position,
    };
    for _ in 0..usize::try_from(index).ok()? {
        text = &text[find_text(text, delimiter)? + delimiter.len()..];
    }
    Some(&text[..find_text(text, delimiter).unwrap_or(text.len())])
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

#[cfg(test)]
mod tests {
    use super::find_text;

    #[test]
    fn the_first_match_is_found_at_every_length() {
        for seed in 0..5000 {
            let bits = format!("{:064b}", cutwise_types::mix_bits(seed));
            let (text, target) = (&bits[..seed as usize % 53], &bits[64 - seed as usize % 7..]);
            assert_eq!(find_text(text, target), text.find(target), "{target} in {text}");
        }
    }
}
