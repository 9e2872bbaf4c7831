//! Splits a model file into words, quoted strings and punctuation. Commas only separate words.

use cutwise_types::{Error, Result, SqlState};

const PUNCTUATION: [char; 8] = ['{', '}', '(', ')', '[', ']', ';', '|'];

#[derive(Clone)]
pub struct Tokens<'a> {
    text: &'a str,
    remainder: &'a str,
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || matches!(character, ',' | '\u{feff}')
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, remainder: text }
    }

    /// Returns `None` at the end of the text.
    pub fn read_token(&mut self) -> Option<&'a str> {
        loop {
            let text = self.remainder.trim_start_matches(is_separator);
            let skip_to = |end| text.split_once(end).map_or("", |(_, remainder)| remainder);
            let length = match text.as_bytes() {
                [] => return None,
                [b'/', second @ (b'/' | b'*'), ..] => {
                    self.remainder = skip_to(if *second == b'/' { "\n" } else { "*/" });
                    continue;
                }
                [b'"', ..] => text[1..].find('"').map_or(text.len(), |offset| offset + 2),
                _ if text.starts_with(PUNCTUATION) => 1,
                _ => text
                    .find(|next| is_separator(next) || PUNCTUATION.contains(&next))
                    .unwrap_or(text.len()),
            };
            self.remainder = &text[length..];
            return Some(text[..length].trim_matches('"'));
        }
    }

    /// Reads the next token if it is `expected`.
    pub fn consume_token(&mut self, expected: &str) -> bool {
        let is_next =
            self.clone().read_token().is_some_and(|token| token.eq_ignore_ascii_case(expected));
        is_next && self.read_token().is_some()
    }

    /// Reads a token that `parse` accepts. `description` names it in the error.
    pub fn read_value<T>(
        &mut self,
        description: &str,
        parse: impl FnOnce(&'a str) -> Option<T>,
    ) -> Result<T> {
        let token = self.read_token();
        token.and_then(parse).ok_or_else(|| {
            let actual = token.map_or("the end of the file".into(), |token| format!("\"{token}\""));
            self.create_error(format_args!("expected {description}, found {actual}"))
        })
    }

    pub fn expect_token(&mut self, expected: &str) -> Result<()> {
        self.read_value(expected, |token| token.eq_ignore_ascii_case(expected).then_some(()))
    }

    pub fn read_count(&mut self) -> Result<usize> {
        self.read_value("a count", |token| token.parse().ok())
    }

    pub fn read_weights(&mut self, count: usize) -> Result<Vec<f64>> {
        let parse = |token: &str| {
            token.parse().ok().filter(|weight: &f64| weight.is_finite() && *weight >= 0.0)
        };
        (0..count).map(|_| self.read_value("a finite, nonnegative weight", parse)).collect()
    }

    /// Returns the tokens before the next `end`, and reads that too.
    pub fn read_until(&mut self, end: &str) -> Result<Vec<&'a str>> {
        let mut tokens = Vec::new();
        while !self.consume_token(end) {
            tokens.push(self.read_value(end, Some)?);
        }
        Ok(tokens)
    }

    pub fn create_error(&self, cause: impl std::fmt::Display) -> Error {
        let line_number = self.text[..self.text.len() - self.remainder.len()].split('\n').count();
        Error::new(SqlState::BAD_COPY_FORMAT, format!("line {line_number}: {cause}"))
    }
}
