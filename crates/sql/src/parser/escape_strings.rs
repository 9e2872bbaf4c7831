//! Reads the `E'...'` strings that sqlparser rejects: those with escaped bytes above 127 or with
//! surrogate pairs.

use cutwise_types::{Error, SqlState};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer, TokenizerError};

const REJECTION_MESSAGE: &str = "Unterminated encoded string literal";

/// Appends the tokens of `text` up to its first syntax error.
pub fn append_tokens(
    mut text: &str,
    tokens: &mut Vec<TokenWithSpan>,
) -> Result<Result<(), TokenizerError>, Error> {
    let mut origin = Location::new(1, 1);
    loop {
        let mut part = Vec::new();
        let result =
            Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location_into_buf(&mut part);
        let shift = move |location: Location| match location.line {
            1 => Location::new(origin.line, origin.column + location.column - 1),
            line => Location::new(origin.line + line - 1, location.column),
        };
        for token in &mut part {
            token.span = Span::new(shift(token.span.start), shift(token.span.end));
        }
        if tokens.is_empty() {
            *tokens = part
        } else {
            tokens.append(&mut part)
        }
        let Err(mut error) = result else { return Ok(Ok(())) };
        error.location = shift(error.location);
        if error.message != REJECTION_MESSAGE {
            return Ok(Err(error));
        }
        let mut characters = text.chars();
        while origin < error.location
            && let Some(character) = characters.next()
        {
            origin = advance_location(origin, character);
        }
        let literal = characters.as_str();
        let Some((bytes, length)) = decode_literal(literal.as_bytes()) else {
            return Ok(Err(error));
        };
        let value = String::from_utf8(bytes).ok().filter(|value| !value.contains('\0'));
        let value = value.ok_or_else(|| {
            let message = format!("the string{origin} is not UTF-8 text, or contains NUL");
            Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
        })?;
        origin = literal[..length].chars().fold(origin, advance_location);
        let span = Span::new(error.location, origin);
        tokens.push(TokenWithSpan::new(Token::EscapedStringLiteral(value), span));
        text = &literal[length..];
    }
}

/// Returns the location after `character`, which is at `location`.
pub fn advance_location(location: Location, character: char) -> Location {
    match character {
        '\n' => Location::new(location.line + 1, 1),
        _ => Location::new(location.line, location.column + 1),
    }
}

/// Returns the value and the length of the string that `text` starts with, if it is valid syntax.
fn decode_literal(text: &[u8]) -> Option<(Vec<u8>, usize)> {
    let (mut value, mut remainder) = (Vec::new(), text.get("E'".len()..)?);
    loop {
        let (byte, length) = match *remainder {
            [] => return None,
            [b'\'', b'\'', ..] => (b'\'', 2),
            [b'\'', ..] => return Some((value, text.len() - remainder.len() + 1)),
            [b'\\', b'u' | b'U', ..] => {
                let character = read_character(&mut remainder)?;
                value.extend(character.encode_utf8(&mut [0; 4]).bytes());
                continue;
            }
            [b'\\', b'0'..=b'7', ..] => {
                let (number, digit_count) = read_digits(&remainder[1..], 8, 3);
                (number as u8, 1 + digit_count)
            }
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                let (number, digit_count) = read_digits(&remainder[2..], 16, 2);
                (number as u8, 2 + digit_count)
            }
            [b'\\', b'b', ..] => (0x08, 2),
            [b'\\', b'f', ..] => (0x0c, 2),
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', byte, ..] => (byte, 2),
            [byte, ..] => (byte, 1),
        };
        value.push(byte);
        remainder = &remainder[length..];
    }
}

/// Consumes one Unicode escape, or two that form a surrogate pair.
fn read_character(text: &mut &[u8]) -> Option<char> {
    let mut read_code = || {
        let expected_count = match text {
            [b'\\', b'u', ..] => 4,
            [b'\\', b'U', ..] => 8,
            _ => return None,
        };
        let (code, digit_count) = read_digits(&text[2..], 16, expected_count);
        *text = &text[2 + digit_count..];
        (digit_count == expected_count && code != 0).then_some(code)
    };
    match read_code()? {
        high @ 0xd800..0xdc00 => {
            char::decode_utf16([high as u16, read_code()?.try_into().ok()?]).next()?.ok()
        }
        code => char::from_u32(code),
    }
}

/// Returns the value and the number of the leading digits of `text`.
fn read_digits(text: &[u8], radix: u32, max_count: usize) -> (u32, usize) {
    let digits = text.iter().take(max_count).map_while(|&byte| char::from(byte).to_digit(radix));
    digits.fold((0, 0), |(number, count), digit| (number * radix + digit, count + 1))
}
