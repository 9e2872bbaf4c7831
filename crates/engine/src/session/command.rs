//! Parses a client's request within the node's memory limit.

use std::sync::Arc;

use cutwise_operators::{MemoryBudget, Reservation};
use cutwise_runtime::{run_blocking, run_compute};
use cutwise_sql::{BindContext, Description, MAX_STATEMENT_BYTES, ParsedStatement, Statement};
use cutwise_types::{Result, TimeZone};
use tokio::runtime::Handle;

use crate::session::client_input::estimate_exponent_memory;

/// Parsing shorter text costs less than the switch to another thread.
const MAX_INLINE_BYTES: usize = 4096;
/// The peak memory of parsing, binding and planning (journal/design/expression-resources.md).
const MEMORY_BYTES_PER_OPERAND: usize = 750;
const MEMORY_BYTES_PER_OPERATOR: usize = 450;
const MEMORY_BYTES_PER_SEPARATOR: usize = 100;

/// A parsed statement. It is bound again at each execution, with that execution's parameters.
#[derive(Clone)]
pub struct Command {
    /// Dropped before `request`, which frees the syntax tree.
    statement: ParsedStatement,
    request: Arc<Request>,
    /// What the client was told when it prepared the statement.
    pub(crate) description: Option<Arc<Description>>,
}

struct Request {
    statements: Vec<ParsedStatement>,
    /// `None` for a short request.
    reservation: Option<Reservation>,
    /// The memory of the syntax trees of a short request.
    unreserved_bytes: usize,
}

impl Command {
    /// Wraps a `statement` that another node has bound. It is treated as a long request.
    pub(crate) fn from_bound(
        statement: Statement,
        summary: Arc<str>,
        memory: &MemoryBudget,
    ) -> Self {
        let statement = ParsedStatement::from_bound(statement, summary);
        let (statements, reservation) =
            (vec![statement.clone()], Some(memory.create_reservation()));
        Self {
            statement,
            request: Arc::new(Request { statements, reservation, unreserved_bytes: 0 }),
            description: None,
        }
    }

    pub(crate) fn get_statement(&self) -> &ParsedStatement {
        &self.statement
    }

    pub(crate) fn is_cheap_to_bind(&self, context: &dyn BindContext) -> bool {
        self.request.reservation.is_none() && self.statement.has_only_literals(context)
    }

    /// Returns the memory to reserve for as long as the command is prepared.
    pub(crate) fn get_unreserved_bytes(&self) -> usize {
        self.request.unreserved_bytes
    }

    pub(crate) fn is_whole_request(&self) -> bool {
        self.request.statements.len() == 1
    }

    /// Whether this is `COMMIT` or `ROLLBACK [TO]`.
    pub fn ends_transaction(&self) -> bool {
        self.statement.ends_transaction()
    }

    /// Returns the command for `statement`, which is nested in this one.
    pub(crate) fn with_statement(&self, statement: ParsedStatement) -> Self {
        Self { statement, request: self.request.clone(), description: None }
    }

    /// Returns the command as it is prepared in the session time zone `zone`.
    pub(crate) fn into_prepared(mut self, description: Arc<Description>, zone: &TimeZone) -> Self {
        self.statement.fix_literal_zone(zone);
        Self { description: Some(description), ..self }
    }

    /// The start of the statement, for the query log and for errors. It ends before any password.
    pub(crate) fn get_summary(&self) -> Arc<str> {
        self.statement.get_summary()
    }
}

pub async fn parse_request(text: String, memory: &MemoryBudget) -> Result<Vec<Command>> {
    if text.len() <= MAX_INLINE_BYTES
        && estimate_exponent_memory(text.as_bytes()) <= MAX_INLINE_BYTES
    {
        return build_commands(text, None);
    }
    let memory = memory.clone();
    run_compute(move || {
        let reservation = memory.reserve(estimate_memory(&text)).map_err(|error| {
            error.add_context(format_args!(
                "cannot parse a request of {} bytes; COPY needs less memory",
                text.len()
            ))
        })?;
        build_commands(text, Some(reservation))
    })
    .await
}

/// Counts tokens without building them. A string, a quoted name or a comment counts as one word.
fn estimate_memory(text: &str) -> usize {
    if text.len() > MAX_STATEMENT_BYTES {
        // The parser rejects it without reading it.
        return 0;
    }
    let mut byte_count = 4 * text.len() + estimate_exponent_memory(text.as_bytes());
    let (mut remainder, mut is_in_word) = (text.as_bytes(), false);
    while let Some(&first_byte) = remainder.first() {
        let quoted_length = measure_quoted_text(remainder, is_in_word);
        let byte = if quoted_length.is_some() { b'x' } else { first_byte };
        remainder = &remainder[quoted_length.unwrap_or(1)..];
        is_in_word &= quoted_length.is_none();
        let is_word_byte =
            byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'$' | 128..);
        byte_count += match byte {
            _ if is_word_byte && is_in_word => 0,
            _ if is_word_byte => MEMORY_BYTES_PER_OPERAND,
            b',' | b')' | b']' | ..=b' ' => MEMORY_BYTES_PER_SEPARATOR,
            _ => MEMORY_BYTES_PER_OPERATOR,
        };
        is_in_word = is_word_byte && quoted_length.is_none();
    }
    byte_count
}

/// Returns the length of the string, quoted name or comment that `text` starts with, if any.
fn measure_quoted_text(text: &[u8], is_in_word: bool) -> Option<usize> {
    let (mut index, terminator): (usize, &[u8]) = match text {
        [b'\'' | b'"', ..] => (1, &text[..1]),
        [b'e' | b'E', b'\'', ..] if !is_in_word => (2, b"'"),
        [b'-', b'-', ..] => {
            return text.iter().position(|byte| matches!(byte, b'\n' | b'\r')).or(Some(text.len()));
        }
        [b'/', b'*', ..] => (2, b"*/"),
        [b'$', tag @ ..] if !is_in_word => {
            let tag_length = tag
                .iter()
                .position(|&byte| !byte.is_ascii_alphanumeric() && !matches!(byte, b'_' | 128..))?;
            (tag[tag_length] == b'$').then(|| (tag_length + 2, &text[..tag_length + 2]))?
        }
        _ => return None,
    };
    let (has_escapes, mut depth) = (text[0].is_ascii_alphabetic(), 1);
    while depth > 0 && index < text.len() {
        index += match &text[index..] {
            [b'\\', _, ..] | [b'\'', b'\'', ..] if has_escapes => 2,
            [b'\'', b'\'', ..] if text[0] == b'\'' => 2,
            [b'/', b'*', ..] if text[0] == b'/' => {
                depth += 1;
                2
            }
            remainder if remainder.starts_with(terminator) => {
                depth -= 1;
                terminator.len()
            }
            _ => 1,
        };
    }
    Some(index)
}

fn build_commands(text: String, reservation: Option<Reservation>) -> Result<Vec<Command>> {
    let statements = cutwise_sql::parse(&text)?;
    let unreserved_bytes = if reservation.is_none() { estimate_memory(&text) / 2 } else { 0 };
    let request = Arc::new(Request { statements, reservation, unreserved_bytes });
    Ok(request
        .statements
        .iter()
        .cloned()
        .map(|statement| Command { statement, request: request.clone(), description: None })
        .collect())
}

impl Drop for Request {
    /// Freeing a large syntax tree on the links' thread would delay heartbeats.
    fn drop(&mut self) {
        if let (Some(reservation), Ok(runtime)) = (self.reservation.take(), Handle::try_current()) {
            let statements = std::mem::take(&mut self.statements);
            runtime.spawn(run_blocking(|| drop((statements, reservation))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quoted_apostrophe_hides_no_later_token_from_the_estimate() {
        let list = ",1".repeat(1000);
        for quoted in ["-- '\n", "/* /* */ ' */", "\"'\"", "$a$ $$ ' $a$", r"E'\''", r"'\'", "''''"]
        {
            let byte_count = estimate_memory(&format!("SELECT {quoted}{list}"));
            assert!(byte_count > 1000 * MEMORY_BYTES_PER_OPERAND, "{quoted}");
        }
        assert!(estimate_memory(&format!("SELECT '{list}'")) < 10 * list.len());
    }
}
