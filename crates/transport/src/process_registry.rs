//! Excludes the earlier of two processes of one node, such as that of a hung machine that was replaced.
//!
//! That process would answer with old rows, confirm writes and vote. Each handshake tells a neighbour
//! how long the process has run, so the neighbour can order the starts on its own clock.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_runtime::Stopwatch;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Mesh;

/// The processes of each neighbour that are remembered.
const MAX_PROCESS_COUNT: usize = 8;
/// An uptime is uncertain by this fraction of it, because clock rates differ.
const RATE_MARGIN_DIVISOR: i128 = 8;

#[derive(Clone, Copy)]
pub(crate) struct ProcessReport {
    id: u64,
    uptime_microseconds: u64,
}

/// Bounds when a process started, in microseconds since the start of this one.
#[derive(Clone, Copy)]
struct StartInterval {
    earliest: i128,
    latest: i128,
}

pub(crate) struct ProcessRegistry {
    own_id: u64,
    stopwatch: Stopwatch,
    /// The accepted processes of each neighbour, by their ids, in the order of their first handshakes.
    processes: Mutex<BTreeMap<NodeId, VecDeque<(u64, StartInterval)>>>,
}

impl ProcessReport {
    pub fn to_bytes(self) -> Vec<u8> {
        [self.id, self.uptime_microseconds].map(u64::to_le_bytes).concat()
    }

    pub async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Ok(Self {
            id: stream.read_u64_le().await?,
            uptime_microseconds: stream.read_u64_le().await?,
        })
    }
}

impl ProcessRegistry {
    pub fn new(own_id: u64) -> Self {
        Self { own_id, stopwatch: Stopwatch::start(), processes: Mutex::default() }
    }

    pub fn get_uptime(&self) -> Duration {
        self.stopwatch.get_elapsed_time()
    }

    pub fn create_report(&self) -> ProcessReport {
        ProcessReport { id: self.own_id, uptime_microseconds: self.get_uptime().as_micros() as u64 }
    }

    /// Whether another process of `peer` has certainly started after the one that sent `report`.
    pub fn is_replaced(&self, peer: NodeId, report: ProcessReport) -> bool {
        let processes = self.processes.lock();
        let Some(known) = processes.get(&peer) else { return false };
        // The first interval of a process is the narrowest.
        let first = known.iter().find(|(id, _)| *id == report.id).map(|&(_, start)| start);
        let start = first.unwrap_or_else(|| self.estimate_start(report, Duration::ZERO));
        known.iter().any(|(_, other)| other.earliest > start.latest)
    }

    /// `report` was created after this process had run for `request_uptime`.
    pub fn record_process(&self, peer: NodeId, report: ProcessReport, request_uptime: Duration) {
        let mut processes = self.processes.lock();
        let known = processes.entry(peer).or_default();
        if known.iter().all(|(id, _)| *id != report.id) {
            if known.len() == MAX_PROCESS_COUNT {
                known.pop_front();
            }
            known.push_back((report.id, self.estimate_start(report, request_uptime)));
        }
    }

    fn estimate_start(&self, report: ProcessReport, request_uptime: Duration) -> StartInterval {
        let uptime = i128::from(report.uptime_microseconds);
        // The last term covers the truncation to microseconds.
        let margin = uptime / RATE_MARGIN_DIVISOR + 1;
        StartInterval {
            earliest: request_uptime.as_micros() as i128 - uptime - margin,
            latest: self.get_uptime().as_micros() as i128 - uptime + margin,
        }
    }
}

impl Mesh {
    /// Whether this process knows that a later one has run as this node.
    pub fn is_replaced(&self) -> bool {
        self.shared.is_replaced.load(Ordering::Relaxed)
    }

    /// Closes all links for the rest of this process, because a later one has run as this node.
    pub fn mark_replaced(&self) {
        if !self.shared.is_replaced.swap(true, Ordering::Relaxed) {
            tracing::error!(
                "a later process has run as this node, so this one has no links and serves no \
                 table; stop it"
            );
            self.close_all_sessions("this process was replaced");
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const PEER: NodeId = NodeId(1);
    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test(start_paused = true)]
    async fn earlier_process_is_replaced_in_either_order_of_handshakes() {
        cutwise_runtime::run_inline_on_this_thread();
        let (old, early_neighbour) = (ProcessRegistry::new(1), ProcessRegistry::new(2));
        early_neighbour.record_process(PEER, old.create_report(), early_neighbour.get_uptime());
        advance(HOUR).await;
        let (new, late_neighbour) = (ProcessRegistry::new(3), ProcessRegistry::new(4));
        for neighbour in [&early_neighbour, &late_neighbour] {
            assert!(!neighbour.is_replaced(PEER, new.create_report()));
            neighbour.record_process(PEER, new.create_report(), neighbour.get_uptime());
            assert!(neighbour.is_replaced(PEER, old.create_report()));
        }
        advance(1000 * HOUR).await;
        assert!(early_neighbour.is_replaced(PEER, old.create_report()));
        assert!(!early_neighbour.is_replaced(PEER, new.create_report()));
    }

    #[tokio::test(start_paused = true)]
    async fn fast_clock_or_delayed_report_replaces_no_successor() {
        cutwise_runtime::run_inline_on_this_thread();
        let (old, neighbour) = (ProcessRegistry::new(1), ProcessRegistry::new(2));
        let (request_uptime, delayed_report) = (neighbour.get_uptime(), old.create_report());
        let new = ProcessRegistry::new(3);
        advance(HOUR).await;
        neighbour.record_process(PEER, delayed_report, request_uptime);
        let mut report = new.create_report();
        report.uptime_microseconds += report.uptime_microseconds / 10;
        assert!(!neighbour.is_replaced(PEER, report));
    }
}
