//! Ends an operator at a comment. sqlparser reads `<--` and `</*` as operators.

use std::borrow::Cow;

use cutwise_types::Error;
use sqlparser::tokenizer::{Token, TokenWithSpan, TokenizerError};

use super::MAX_STATEMENT_BYTES;
use super::escape_strings::append_tokens;

/// Tokenizes `text` again for each comment that starts inside an operator, with spaces in its place
/// so that the locations of the tokens do not change. Fails if that repeats too much work.
pub fn tokenize_around_comments(
    text: &str,
) -> Result<Result<Vec<TokenWithSpan>, TokenizerError>, Error> {
    let pass_count = 2 * MAX_STATEMENT_BYTES / text.len().max(1);
    let mut text = Cow::Borrowed(text);
    for _ in 0..=pass_count {
        let mut tokens = Vec::new();
        let result = append_tokens(&text, &mut tokens);
        let start = tokens.iter().find_map(|token| find_comment_start(&text, token));
        let range = start.and_then(|start| Some(start..start + measure_comment(&text[start..])?));
        let Some(range) = range else { return Ok(result?.map(|()| tokens)) };
        let spaces = text[range.clone()].replace(|character| character != '\n', " ");
        text.to_mut().replace_range(range, &spaces);
    }
    Err(Error::unsupported("this many comments directly after operators"))
}

/// Returns the byte offset in `text` of a comment that starts inside `token`.
fn find_comment_start(text: &str, token: &TokenWithSpan) -> Option<usize> {
    let Token::CustomBinaryOperator(operator) = &token.token else { return None };
    let offset = ["--", "/*"].iter().filter_map(|prefix| operator.find(prefix)).min()?;
    let location = token.span.start;
    let earlier_lines = text.split_inclusive('\n').take(location.line as usize - 1);
    let line_start: usize = earlier_lines.map(str::len).sum();
    let (column_start, _) = text[line_start..].char_indices().nth(location.column as usize - 1)?;
    Some(line_start + column_start + offset)
}

/// Returns the length in bytes of the comment at the start of `text`, or `None` if it never ends.
fn measure_comment(text: &str) -> Option<usize> {
    if text.starts_with("--") {
        return Some(text.find(['\n', '\r']).unwrap_or(text.len()));
    }
    let (mut length, mut depth) = (2, 1);
    while depth > 0 {
        (length, depth) = match text.as_bytes().get(length..length + 2)? {
            b"/*" => (length + 2, depth + 1),
            b"*/" => (length + 2, depth - 1),
            _ => (length + 1, depth),
        };
    }
    Some(length)
}
