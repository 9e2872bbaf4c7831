//! Measures the exchanges of a rank, and limits the sum of their individually routed messages.
//!
//! No rank sees all those messages. A sender with more than half of an equal share of the limit
//! therefore reports its bytes to the coordinator, so at most half of the limit goes unreported.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use cutwise_algebra::SizeLimit;
use cutwise_collective::Communicator;
use cutwise_job::{Failure, JobResult};
use cutwise_planner::ObservedSize;
use cutwise_segment::DistinctSketch;
use cutwise_types::{NodeId, mix_bits};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::interpreter::Interpreter;
use crate::query::SizeCheck;
use crate::stage::{OutputSize, StageId};

const ATTEMPT_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// By [`SizeLimit::fingerprint`].
pub(crate) type ObservedSizes = BTreeMap<u32, ObservedSize>;
pub(crate) type RankSizes = Arc<Mutex<SizeSummary>>;

/// The measurements of one attempt on a set of ranks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SizeSummary {
    exchanges: ObservedSizes,
    keys: BTreeMap<u32, DistinctSketch>,
}

impl SizeSummary {
    pub fn merge(&mut self, other: Self) {
        for (fingerprint, size) in other.exchanges {
            self.exchanges.entry(fingerprint).or_default().merge(size);
        }
        for (fingerprint, sketch) in other.keys {
            self.keys.entry(fingerprint).or_default().merge(&sketch);
        }
    }

    pub fn finish(mut self) -> ObservedSizes {
        for (fingerprint, sketch) in self.keys {
            let size = self.exchanges.entry(fingerprint).or_default();
            size.key_count = sketch.estimate_count().min(size.row_count);
        }
        self.exchanges
    }
}

/// What the ranks on this node measured in their latest attempts. It outlives an aborted job, so that
/// the sizing pass that follows can gather it.
pub(crate) struct SizeLog(Mutex<LruCache<(u32, NodeId), RankSizes>>);

impl Default for SizeLog {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(ATTEMPT_CAPACITY)))
    }
}

impl SizeLog {
    pub fn open_sizes(&self, attempt_id: u32, rank: NodeId) -> RankSizes {
        self.0.lock().get_or_insert((attempt_id, rank), Arc::default).clone()
    }
}

#[derive(Serialize, Deserialize)]
struct SizeReport {
    stage_index: usize,
    limit: SizeLimit,
    byte_count: u64,
}

/// Measures one run of an exchange or a lookup on one rank.
pub(crate) struct SizeMeter {
    pub limit: SizeLimit,
    stage: StageId,
    sizes: RankSizes,
    /// The routed bytes that the rank may send without a report.
    max_unreported_bytes: u64,
    /// Whether the exchange runs once for each iteration of a recursion.
    is_repeated: bool,
    routed_bytes: Mutex<u64>,
    coordinator: NodeId,
    reports: Communicator,
}

impl Interpreter<'_> {
    pub fn create_meter(&self, stage: StageId, limit: SizeLimit, sender_count: usize) -> SizeMeter {
        let limit = match self.program.size_check {
            SizeCheck::Off => SizeLimit { sender_bytes: u64::MAX, routed_bytes: u64::MAX, ..limit },
            SizeCheck::Forced { seed } => match mix_bits(seed ^ stage.0 as u64) % 4 {
                0 | 1 => SizeLimit { sender_bytes: 0, ..limit },
                2 => SizeLimit { routed_bytes: 0, ..limit },
                _ => limit,
            },
            SizeCheck::On => limit,
        };
        SizeMeter {
            limit,
            stage,
            sizes: self.sizes.clone(),
            max_unreported_bytes: limit.routed_bytes / (2 * sender_count.max(1) as u64),
            is_repeated: self.is_recursive,
            routed_bytes: Mutex::new(0),
            coordinator: self.rank.control_tree.root,
            reports: self.size_reports.detach_clock(),
        }
    }
}

/// Returns, on the coordinator, once the reports of one exchange exceed its limit.
pub(crate) async fn wait_for_oversize<T>(reports: &Communicator) -> JobResult<T> {
    let mut sums: BTreeMap<usize, u64> = BTreeMap::new();
    loop {
        let (_, report) = reports.receive_any::<SizeReport>().await?;
        let sum = sums.entry(report.stage_index).or_default();
        *sum += report.byte_count;
        if *sum > report.limit.routed_bytes {
            return Err(Failure::Oversize { fingerprint: report.limit.fingerprint });
        }
    }
}

impl SizeMeter {
    pub fn create_failure(&self) -> Failure {
        Failure::Oversize { fingerprint: self.limit.fingerprint }
    }

    /// Records the rank's input, or a part of it unless it `is_complete`.
    pub fn record_input(&self, input: OutputSize, is_complete: bool) {
        let OutputSize { row_count, byte_count } = input;
        let mut sizes = self.sizes.lock();
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.row_count = size.row_count.max(row_count);
        size.byte_count = size.byte_count.max(byte_count);
        size.merged_byte_count = size.merged_byte_count.max(byte_count);
        size.sender_count = u32::from(is_complete && !self.is_repeated);
    }

    /// Records the bytes that the rank sends, or would send, after merging its children's rows.
    pub fn record_merged_bytes(&self, byte_count: u64) {
        let mut sizes = self.sizes.lock();
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.merged_byte_count = size.merged_byte_count.max(byte_count);
    }

    pub fn record_keys(&self, sketch: DistinctSketch) {
        self.sizes.lock().keys.insert(self.limit.fingerprint, sketch);
    }

    pub fn check_sender_bytes(&self, byte_count: u64) -> JobResult<()> {
        if byte_count > self.limit.sender_bytes { Err(self.create_failure()) } else { Ok(()) }
    }

    /// Must precede the sending of `byte_count` bytes in routed messages.
    pub fn add_routed_bytes(&self, byte_count: usize) -> JobResult<()> {
        let mut total = self.routed_bytes.lock();
        let reported_bytes = if *total > self.max_unreported_bytes { *total } else { 0 };
        *total += byte_count as u64;
        let mut sizes = self.sizes.lock();
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.routed_byte_count = size.routed_byte_count.max(*total);
        size.max_routed_byte_count = size.routed_byte_count;
        drop(sizes);
        self.check_sender_bytes(*total)?;
        if *total > self.max_unreported_bytes && !self.is_repeated {
            let (stage_index, byte_count) = (self.stage.0, *total - reported_bytes);
            let report = SizeReport { stage_index, limit: self.limit, byte_count };
            self.reports.send(self.coordinator, &report);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cutwise_collective::LocalNetwork;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn senders_within_their_own_limit_fail_by_their_sum() {
        let limit =
            SizeLimit { sender_bytes: 500, routed_bytes: 1000, counts_keys: false, fingerprint: 7 };
        let failure = Failure::Oversize { fingerprint: 7 };
        for (byte_counts, expected) in [
            (&[100; 10][..], None),
            (&[102; 10], Some(Err::<(), _>(failure.clone()))),
            (&[500, 500, 2], None),
            (&[400, 400, 400], Some(Err(failure))),
        ] {
            let (network, coordinator) = (LocalNetwork::new(11), NodeId(10));
            let reports = network.create_communicator(coordinator);
            for (rank, byte_count) in (0..).map(NodeId).zip(byte_counts) {
                let meter = SizeMeter {
                    limit,
                    stage: StageId(1),
                    sizes: Arc::default(),
                    max_unreported_bytes: 50,
                    is_repeated: false,
                    routed_bytes: Mutex::new(0),
                    coordinator,
                    reports: network.create_communicator(rank),
                };
                for _ in 0..2 {
                    meter.add_routed_bytes(byte_count / 2).unwrap();
                }
            }
            assert_eq!(wait_for_oversize(&reports).now_or_never(), expected, "{byte_counts:?}");
        }
    }
}
