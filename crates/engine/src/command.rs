//! Parses a client's request within the node's memory limit.

use std::sync::Arc;

use cutwise_operators::{MemoryBudget, Reservation};
use cutwise_runtime::{run_blocking, run_compute};
use cutwise_sql::{Description, MAX_STATEMENT_BYTES, ParsedStatement, Statement};
use cutwise_types::{Result, TimeZone};
use tokio::runtime::Handle;

/// Parsing shorter text costs less than the switch to another thread.
const MAX_INLINE_BYTES: usize = 4096;
/// The peak memory of parsing, binding and planning (journal/expression-resources.md).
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
            request: Arc::new(Request { statements, reservation }),
            description: None,
        }
    }

    pub(crate) fn get_statement(&self) -> &ParsedStatement {
        &self.statement
    }

    pub(crate) fn is_cheap_to_bind(&self) -> bool {
        self.request.reservation.is_none() && self.statement.has_only_literals()
    }

    /// Whether this is `COMMIT` or `ROLLBACK [TO]`.
    pub fn ends_transaction(&self) -> bool {
        self.statement.ends_transaction()
    }

    /// Returns the command for `statement`, which is nested in this one.
    pub(crate) fn with_statement(&self, statement: ParsedStatement) -> Self {
        Self { statement, request: self.request.clone(), description: None }
    }

    pub fn is_query(&self) -> bool {
        self.statement.is_query()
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
    if text.len() <= MAX_INLINE_BYTES {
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

/// Counts tokens without building them. A string literal counts as one word.
fn estimate_memory(text: &str) -> usize {
    if text.len() > MAX_STATEMENT_BYTES {
        // The parser rejects it without reading it.
        return 0;
    }
    let (mut byte_count, mut is_in_word) = (4 * text.len(), false);
    for byte in text.split('\'').step_by(2).flat_map(|part| part.bytes().chain(*b"x")) {
        let is_word_byte = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | 128..);
        byte_count += match byte {
            _ if is_word_byte && is_in_word => 0,
            _ if is_word_byte => MEMORY_BYTES_PER_OPERAND,
            b',' | b')' | b']' | b'"' | ..=b' ' => MEMORY_BYTES_PER_SEPARATOR,
            _ => MEMORY_BYTES_PER_OPERATOR,
        };
        is_in_word = is_word_byte;
    }
    byte_count
}

fn build_commands(text: String, reservation: Option<Reservation>) -> Result<Vec<Command>> {
    let statements = cutwise_sql::parse(&text)?;
    let request = Arc::new(Request { statements, reservation });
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
