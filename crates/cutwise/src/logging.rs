//! Logs to standard error: as text on a terminal, and as JSON lines otherwise.
//!
//! Another thread writes the lines, so that a reader that stalls cannot stop the thread of the links.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal};
use std::time::Duration;

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const LOSS_REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Logger {
    guard: Option<WorkerGuard>,
    dropped_lines: ErrorCounter,
}

impl Logger {
    pub fn start(level: LevelFilter) -> Self {
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
            .finish(io::stderr());
        let dropped_lines = writer.error_counter();
        // The consensus library logs each retry to an unreachable voter as an error.
        let library_level = if level >= LevelFilter::DEBUG { level } else { LevelFilter::OFF };
        let filter = Targets::new().with_target("cutwise", level).with_default(library_level);
        let layer = tracing_subscriber::fmt::layer().with_writer(writer);
        let layer = if io::stderr().is_terminal() {
            layer.boxed()
        } else {
            layer.json().flatten_event(true).boxed()
        };
        tracing_subscriber::registry().with(layer).with(filter).init();
        // The default hook writes to standard error on the thread that panics.
        std::panic::set_hook(Box::new(
            |info| tracing::error!(backtrace = %Backtrace::capture(), "{info}"),
        ));
        Self { guard: Some(guard), dropped_lines }
    }

    /// A report that is dropped itself changes the count, and so is repeated.
    pub fn report_dropped_lines(&self) -> impl Future<Output = ()> + use<> {
        let (dropped_lines, mut reported_count) = (self.dropped_lines.clone(), 0);
        async move {
            loop {
                tokio::time::sleep(LOSS_REPORT_INTERVAL).await;
                let total_count = dropped_lines.dropped_lines();
                if std::mem::replace(&mut reported_count, total_count) != total_count {
                    tracing::error!(total_count, "dropped log lines: standard error is not read");
                }
            }
        }
    }
}

impl Drop for Logger {
    /// If the queue is full, the guard prints to standard output, which may have stalled too.
    fn drop(&mut self) {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let guard = self.guard.take();
        let _ = std::thread::Builder::new().spawn(move || drop((guard, sender)));
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}
