//! Cancellation and the statement timeout.

use std::sync::Arc;

use cutwise_types::{Error, Result, SqlState};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::settings::STATEMENT_TIMEOUT;
use crate::Session;

/// Cancels a session's running statement from another task.
#[derive(Clone, Default)]
pub struct CancelHandle(Arc<Mutex<CancellationToken>>);

impl CancelHandle {
    pub fn cancel_statement(&self) {
        self.0.lock().cancel();
    }
}

impl Session {
    pub fn get_cancel_handle(&self) -> CancelHandle {
        self.entry.cancel_handle.clone()
    }

    /// Is called when a request begins: a cancellation applies only to the request that it arrives in.
    pub fn discard_cancellation(&self) {
        let mut token = self.entry.cancel_handle.0.lock();
        if self.entry.get_termination_error().is_none() {
            *token = self.node.shutdown.child_token();
        }
    }

    /// Starts `statement_timeout`. Fails if the session was terminated or the request cancelled.
    pub fn start_statement_timer(&mut self) -> Result<()> {
        self.statement_deadline = self
            .get_settings()
            .get_time_limit(STATEMENT_TIMEOUT)
            .map(|limit| Instant::now() + limit);
        let termination = self.entry.get_termination_error();
        termination.or_else(|| self.wait_for_interruption().now_or_never()).map_or(Ok(()), Err)
    }

    /// Completes when the current statement is cancelled or times out, or the node stops.
    pub(crate) fn wait_for_interruption(&self) -> impl Future<Output = Error> + use<> {
        let (token, deadline) =
            (self.entry.cancel_handle.0.lock().clone(), self.statement_deadline);
        let (shutdown, entry) = (self.node.shutdown.clone(), self.entry.clone());
        async move {
            match deadline {
                Some(deadline) => drop(tokio::time::timeout_at(deadline, token.cancelled()).await),
                None => token.cancelled().await,
            }
            let cause = match (shutdown.is_cancelled(), token.is_cancelled()) {
                (true, _) => "node shutdown",
                (false, true) => "user request",
                (false, false) => "statement timeout",
            };
            let message = format!("canceling statement due to {cause}");
            let termination_message = entry.get_termination_error().map(|error| error.message);
            Error::new(SqlState::CANCELLED, termination_message.unwrap_or(message))
        }
    }
}

pub(crate) async fn run_until_interrupted<T>(
    interruption: impl Future<Output = Error>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = work => result,
        error = interruption => Err(error),
    }
}
