//! Connections that repeat their work after faults.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use tokio_postgres::Client;

use crate::client::{ConnectionArguments, format_error, open_connection};

/// Lifts the limits of the role, and yields the links and cores to every other query.
pub const BACKGROUND_SETTINGS: &str = "SET cutwise.priority = 'low'; SET cutwise.max_query_time = 0; \
    SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET TimeZone = 'UTC'; \
    SET cutwise.content_cache = 'off'";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// An unreachable or stopping node, overload, a conflict, an unknown outcome, and a damaged segment.
const TRANSIENT_STATES: [&str; 8] =
    ["57P03", "57P01", "53000", "53200", "53300", "40001", "40003", "XX001"];

pub struct RetryingClient<'a> {
    arguments: &'a ConnectionArguments,
    setup_sql: String,
    retry_timeout: Duration,
    client: Option<Client>,
}

fn is_transient(error: &anyhow::Error) -> bool {
    let Some(error) = error.chain().find_map(|cause| cause.downcast_ref::<tokio_postgres::Error>())
    else {
        return error.chain().any(|cause| cause.is::<tokio::time::error::Elapsed>());
    };
    error.as_db_error().is_none_or(|report| {
        TRANSIENT_STATES.contains(&report.code().code())
            || report.message().contains("node shutdown")
    })
}

/// Thousands of queries may report the same replica.
fn print_new_notice(notice: &str) {
    static PRINTED_NOTICES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if PRINTED_NOTICES.lock().unwrap_or_else(PoisonError::into_inner).insert(notice.to_owned()) {
        eprintln!("{notice}");
    }
}

impl<'a> RetryingClient<'a> {
    pub fn new(
        arguments: &'a ConnectionArguments,
        setup_sql: &str,
        retry_timeout: Duration,
    ) -> Self {
        Self { arguments, setup_sql: setup_sql.to_owned(), retry_timeout, client: None }
    }

    /// Runs `work`, which must be idempotent, on a new connection after each transient error.
    pub async fn run_work<T>(&mut self, work: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        let mut failure_time = None;
        loop {
            let error = match self.attempt_work(&work).await {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            self.client = None;
            let elapsed_time = failure_time.get_or_insert_with(Instant::now).elapsed();
            if !is_transient(&error) || elapsed_time >= self.retry_timeout {
                return Err(error);
            }
            eprintln!("retrying after: {}", format_error(&error));
            tokio::time::sleep((elapsed_time / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        }
    }

    async fn attempt_work<T>(&mut self, work: &impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        let client = match self.client.take() {
            Some(client) => client,
            None => {
                let ConnectionArguments { dsn, ca_file } = self.arguments;
                let client = open_connection(dsn, ca_file.as_deref(), print_new_notice).await?;
                client.batch_execute("SET cutwise.scope = 'global'").await?;
                client.batch_execute(&self.setup_sql).await?;
                client
            }
        };
        work(self.client.insert(client)).await
    }
}

/// Runs `work` for each of `items`, on as many of `clients` at once as there are.
pub async fn run_concurrently<T>(
    clients: &mut [RetryingClient<'_>],
    items: impl IntoIterator<Item = T>,
    work: impl AsyncFn(&Client, &T) -> Result<()>,
) -> Result<()> {
    let items = RefCell::new(items.into_iter());
    let take_item = || items.borrow_mut().next();
    let run_items = async |client: &mut RetryingClient<'_>| {
        while let Some(item) = take_item() {
            client.run_work(async |client| work(client, &item).await).await?;
        }
        Ok(())
    };
    try_join_all(clients.iter_mut().map(run_items)).await.map(drop)
}
