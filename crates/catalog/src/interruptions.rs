//! Notices that this node may have missed changes: it has started, was paused or was cut off.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{Stopwatch, align_interval};
use cutwise_types::Result;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Catalog;
use crate::history::History;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter pause ends no link, so a change waits for this node.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);
/// How long after a start or a pause the links may take to connect.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct InterruptionMonitor {
    history: Arc<History>,
    state: Mutex<State>,
}

struct State {
    last_tick: Stopwatch,
    /// Is set from an interruption until the next refresh.
    reconnection_deadline: Option<Instant>,
    /// The `reconnection_deadline` of the last pause.
    pause_deadline: Option<Instant>,
}

impl InterruptionMonitor {
    pub fn new(history: Arc<History>) -> Self {
        let reconnection_deadline = Some(Instant::now() + RECONNECTION_TIMEOUT);
        let state =
            State { last_tick: Stopwatch::start(), reconnection_deadline, pause_deadline: None };
        Self { history, state: Mutex::new(state) }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            sleep(align_interval(TICK_INTERVAL)).await;
            self.record_tick();
        }
    }

    pub async fn refresh_catalog(&self, catalog: &Catalog) {
        // After a pause, the caller may run before the monitor's task.
        let Some(deadline) = self.record_tick() else { return };
        // After a pause, links count as connected until their closure is read, so a refresh may fail.
        while !(self.history.reaches_majority()
            && matches!(timeout(REFRESH_TIMEOUT, catalog.refresh()).await, Ok(Ok(_))))
            && Instant::now() < deadline
        {
            sleep(RETRY_INTERVAL).await;
        }
        // Voters without a leader commit nothing, so they need not delay later callers.
        if self.history.reaches_majority() {
            self.state.lock().reconnection_deadline.take_if(|current| *current == deadline);
        }
    }

    /// A success covers the interruptions so far, so no later caller repeats it for them.
    pub async fn refresh_catalog_once(&self, catalog: &Catalog) -> Result<()> {
        let deadline = self.record_tick();
        catalog.refresh().await?;
        self.state.lock().reconnection_deadline.take_if(|current| Some(*current) == deadline);
        Ok(())
    }

    /// Waits no longer than the links may take to connect. The flood has arrived by then.
    pub async fn refresh_catalog_after_pause(&self, catalog: &Catalog) {
        if self.state.lock().last_tick.get_max_elapsed_time() >= MIN_PAUSE_DURATION {
            self.record_tick();
        }
        let deadline = self.state.lock().pause_deadline.filter(|&time| time > Instant::now());
        if let Some(deadline) = deadline {
            let _ = timeout_at(deadline, self.refresh_catalog(catalog)).await;
        }
    }

    fn record_tick(&self) -> Option<Instant> {
        let is_cut_off = !self.history.reaches_majority();
        let mut state = self.state.lock();
        let last_tick = std::mem::replace(&mut state.last_tick, Stopwatch::start());
        if last_tick.get_max_elapsed_time() >= MIN_PAUSE_DURATION {
            state.reconnection_deadline = Some(Instant::now() + RECONNECTION_TIMEOUT);
            state.pause_deadline = state.reconnection_deadline;
        } else if is_cut_off {
            state.reconnection_deadline.get_or_insert_with(Instant::now);
        }
        state.reconnection_deadline
    }
}
