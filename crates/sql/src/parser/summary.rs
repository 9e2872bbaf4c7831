//! The text that stands for a statement in the query log and in errors. It contains no password.

use std::sync::Arc;

use cutwise_types::truncate_text;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, TokenWithSpan};

use super::tokens::get_keyword;

const MAX_CHARACTER_COUNT: usize = 4096;
/// Ends a summary that was cut before a password.
pub const REDACTION_MARKER: &str = " <redacted>";

/// Cuts the summaries of a request's statements from its text, in order.
pub(super) struct Summarizer<'a> {
    /// The text from `location` on.
    remainder: &'a str,
    location: Location,
}

impl<'a> Summarizer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { remainder: text.trim_start_matches('\u{feff}'), location: Location::new(1, 1) }
    }

    pub fn summarize_statement<'t>(
        &mut self,
        tokens: impl DoubleEndedIterator<Item = &'t TokenWithSpan> + Clone,
    ) -> Arc<str> {
        let password = tokens.clone().find(|token| get_keyword(token) == Keyword::PASSWORD);
        let (Some(first), Some(last)) =
            (tokens.clone().next(), password.or(tokens.clone().next_back()))
        else {
            return "".into();
        };
        self.advance_to(first.span.start);
        format_summary(self.advance_to(last.span.end), password.is_some())
    }

    /// Returns the text between the current location and `target`.
    fn advance_to(&mut self, target: Location) -> &'a str {
        let mut characters = self.remainder.chars();
        while self.location < target
            && let Some(character) = characters.next()
        {
            let Location { line, column } = self.location;
            self.location = match character {
                '\n' => Location::new(line + 1, 1),
                _ => Location::new(line, column + 1),
            };
        }
        let skipped = &self.remainder[..self.remainder.len() - characters.as_str().len()];
        self.remainder = characters.as_str();
        skipped
    }
}

/// Summarizes a request that could not be parsed.
pub fn summarize_invalid_text(text: &str) -> Arc<str> {
    const KEYWORD: &str = "password";
    match truncate_text(text, MAX_CHARACTER_COUNT).to_ascii_lowercase().find(KEYWORD) {
        Some(offset) => format_summary(&text[..offset + KEYWORD.len()], true),
        None => format_summary(text, false),
    }
}

fn format_summary(text: &str, is_redacted: bool) -> Arc<str> {
    let prefix = truncate_text(text, MAX_CHARACTER_COUNT);
    let marker = match (is_redacted, prefix.len() < text.len()) {
        (true, _) => REDACTION_MARKER,
        (false, true) => " <truncated>",
        (false, false) => "",
    };
    [prefix, marker].concat().into()
}
