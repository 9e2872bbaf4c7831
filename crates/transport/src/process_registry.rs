//! Excludes the earlier of two processes of one node, such as that of a hung machine that was replaced.
//!
//! That process would answer with old rows, confirm writes and vote. Each handshake tells a neighbour
//! how long the process has run, so the neighbour can order the starts on its own clock. A neighbour
//! forgets those when it restarts, so it also looks for a successor in its copy of the node's log.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::OnceLock;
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
/// The replies that refuse a process, in a handshake or a probe.
const REPLY_REPLACED: u8 = 3;
const REPLY_HAS_SUCCESSOR: u8 = 4;

/// A section of a node's log, which one process has written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct IncarnationId {
    /// Is at least 1.
    pub number: u64,
    pub checksum: u64,
}

/// What the stored logs prove about the processes of this node and its neighbours.
pub trait IncarnationSource: Send + Sync {
    /// Returns the incarnation that this process is writing, if any.
    fn get_own_incarnation(&self) -> Option<IncarnationId>;

    /// Whether another incarnation follows `incarnation` in this node's copy of the log of `peer`.
    fn has_successor(&self, peer: NodeId, incarnation: IncarnationId) -> bool;
}

#[derive(Clone, Copy)]
pub(crate) struct ProcessReport {
    id: u64,
    uptime_microseconds: u64,
    incarnation: Option<IncarnationId>,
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
    incarnations: OnceLock<Box<dyn IncarnationSource>>,
}

impl ProcessReport {
    pub fn to_bytes(self) -> Vec<u8> {
        let (number, checksum) = self.incarnation.map_or((0, 0), |id| (id.number, id.checksum));
        [self.id, self.uptime_microseconds, number, checksum].map(u64::to_le_bytes).concat()
    }

    pub async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let (id, uptime_microseconds) = (stream.read_u64_le().await?, stream.read_u64_le().await?);
        let (number, checksum) = (stream.read_u64_le().await?, stream.read_u64_le().await?);
        let incarnation = (number > 0).then_some(IncarnationId { number, checksum });
        Ok(Self { id, uptime_microseconds, incarnation })
    }
}

impl ProcessRegistry {
    pub fn new(own_id: u64) -> Self {
        Self {
            own_id,
            stopwatch: Stopwatch::start(),
            processes: Mutex::default(),
            incarnations: OnceLock::new(),
        }
    }

    pub fn get_uptime(&self) -> Duration {
        self.stopwatch.get_elapsed_time()
    }

    pub fn create_report(&self) -> ProcessReport {
        ProcessReport {
            id: self.own_id,
            uptime_microseconds: self.get_uptime().as_micros() as u64,
            incarnation: self.incarnations.get().and_then(|source| source.get_own_incarnation()),
        }
    }

    /// Returns the reply that refuses the process of `peer` that sent `report`, if it is an earlier one.
    pub fn find_refusal(&self, peer: NodeId, report: ProcessReport) -> Option<u8> {
        if self.is_replaced(peer, report) {
            return Some(REPLY_REPLACED);
        }
        let has_successor = self.incarnations.get()?.has_successor(peer, report.incarnation?);
        has_successor.then_some(REPLY_HAS_SUCCESSOR)
    }

    /// Whether another process of `peer` has certainly started after the one that sent `report`.
    fn is_replaced(&self, peer: NodeId, report: ProcessReport) -> bool {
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
    /// Only the first call has an effect.
    pub fn set_incarnation_source(&self, source: Box<dyn IncarnationSource>) {
        let _ = self.shared.processes.incarnations.set(source);
    }

    /// Handles a neighbour's `reply` to this process's `report`.
    pub(crate) fn handle_process_reply(&self, report: ProcessReport, reply: u8) {
        // This process may itself have begun the successor since it sent `report`.
        let is_current = || report.incarnation == self.shared.processes.create_report().incarnation;
        if reply == REPLY_REPLACED || reply == REPLY_HAS_SUCCESSOR && is_current() {
            self.mark_replaced();
        }
    }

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
