//! The text that stands for a statement in the query log and in errors. It contains no password.

use std::sync::Arc;

use cutwise_types::truncate_text;
use sqlparser::tokenizer::{Location, TokenWithSpan};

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
        summarize_invalid_text(self.advance_to(last.span.end))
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

/// Summarizes `text`, which need not be valid SQL. The keyword `PASSWORD` also counts in a string,
/// such as a template of `format`. Its value may then be in any literal, so none is kept.
pub fn summarize_invalid_text(text: &str) -> Arc<str> {
    const KEYWORD: &str = "password";
    let prefix = truncate_text(text, MAX_CHARACTER_COUNT).to_ascii_lowercase();
    let mut keyword_ends = prefix.match_indices(KEYWORD).map(|(offset, _)| offset + KEYWORD.len());
    match keyword_ends.find(|&end| !prefix[end..].starts_with('_')) {
        Some(end) => format_summary(&text[..prefix[..end].find(['\'', '$']).unwrap_or(end)], true),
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
