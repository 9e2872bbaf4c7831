//! The text that stands for a statement in the query log and in errors. It contains no password.

use std::sync::Arc;

use cutwise_types::truncate_text;
use sqlparser::tokenizer::{Location, TokenWithSpan};

use super::escape_strings::advance_location;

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
        let (Some(first), Some(last)) = (tokens.clone().next(), tokens.clone().next_back()) else {
            return "".into();
        };
        self.advance_to(first.span.start);
        let text = self.advance_to(last.span.end);
        // A keyword that ends the statement's only literal has no value.
        let is_last_word = |end: usize| {
            text[end..].starts_with('\'')
                && text.matches(['\'', '$']).count() == 2
                && text[..end].contains('\'')
        };
        redact_text(text, find_keyword_ends(text).find(|&end| !is_last_word(end)))
    }

    /// Returns the text between the current location and `target`.
    fn advance_to(&mut self, target: Location) -> &'a str {
        let mut characters = self.remainder.chars();
        while self.location < target
            && let Some(character) = characters.next()
        {
            self.location = advance_location(self.location, character);
        }
        let skipped = &self.remainder[..self.remainder.len() - characters.as_str().len()];
        self.remainder = characters.as_str();
        skipped
    }
}

/// Summarizes a request that could not be parsed.
pub fn summarize_invalid_text(text: &str) -> Arc<str> {
    redact_text(text, find_keyword_ends(truncate_text(text, MAX_CHARACTER_COUNT)).next())
}

/// The keyword `PASSWORD` also counts in a string, such as a template of `format`.
fn find_keyword_ends(text: &str) -> impl Iterator<Item = usize> {
    const KEYWORD: &[u8] = b"password";
    let windows = text.as_bytes().windows(KEYWORD.len()).zip(KEYWORD.len()..);
    let ends = windows.filter(|(word, _)| word.eq_ignore_ascii_case(KEYWORD)).map(|(_, end)| end);
    ends.filter(|&end| !text[end..].starts_with('_'))
}

/// The password may be in any literal, also one before the keyword, so none is kept.
fn redact_text(text: &str, keyword_end: Option<usize>) -> Arc<str> {
    match keyword_end {
        Some(end) => format_summary(&text[..text[..end].find(['\'', '$']).unwrap_or(end)], true),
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
