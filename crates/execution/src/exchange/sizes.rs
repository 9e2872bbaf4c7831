//! Measures the exchanges of a rank, and tells the coordinator by how much they delay the plan.
//!
//! A sender reports its bytes before it sends them, if they are well above an equal share of the estimate.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use cutwise_algebra::SizeLimit;
use cutwise_job::{Failure, JobResult};
use cutwise_planner::ObservedSize;
use cutwise_segment::DistinctSketch;
use cutwise_types::{NodeId, Result, mix_bits};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::chunks::{estimate_encoded_bytes, estimate_sorted_bytes, measure_sorted_bytes};
use super::size_reports::{ReportPath, SizeReports};
use crate::interpreter::Interpreter;
use crate::program::SizeCheck;
use crate::stage::{OutputSize, StageId, StageOutput};

const ATTEMPT_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// The unreported excess of an exchange is about its tolerated bytes divided by this.
const UNREPORTED_DIVISOR: u64 = 4;

/// By [`SizeLimit::fingerprint`].
pub type ObservedSizes = BTreeMap<u32, ObservedSize>;

#[derive(Default)]
pub struct RankSizes {
    pub(crate) summary: Mutex<SizeSummary>,
    /// On the coordinator, the sum over the exchanges of their delay over the tolerated one.
    pub delay_ratio: watch::Sender<f64>,
}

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
pub struct SizeLog(Mutex<LruCache<(u32, NodeId), Arc<RankSizes>>>);

impl Default for SizeLog {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(ATTEMPT_CAPACITY)))
    }
}

impl SizeLog {
    pub fn open_sizes(&self, attempt_id: u32, rank: NodeId) -> Arc<RankSizes> {
        self.0.lock().get_or_insert((attempt_id, rank), Arc::default).clone()
    }
}

/// Measures one run of an exchange or a lookup on one rank.
pub(crate) struct SizeMeter {
    pub limit: SizeLimit,
    pub report_path: ReportPath,
    stage: StageId,
    sizes: Arc<RankSizes>,
    /// The bytes that the rank may send without a report.
    pub max_unreported_bytes: u64,
    /// Whether the exchange runs once for each iteration of a recursion.
    is_repeated: bool,
    sent_bytes: Mutex<u64>,
    reports: Arc<SizeReports>,
}

impl Interpreter<'_> {
    /// Above `max_estimated_bytes`, checks the size and sketches the first `key_count` columns.
    pub(super) async fn measure_input(
        &self,
        input: &StageOutput,
        key_count: usize,
        max_estimated_bytes: u64,
    ) -> Result<OutputSize> {
        if let Some(size) =
            input.discarded.as_ref().or(input.spilled.as_ref().map(|rows| &rows.size))
        {
            return Ok(size.clone());
        }
        let rows = input.rows.batch.clone();
        let mut byte_count = estimate_encoded_bytes(&rows);
        if byte_count > max_estimated_bytes {
            byte_count = estimate_sorted_bytes(&rows);
        }
        if byte_count <= max_estimated_bytes {
            return Ok(OutputSize { row_count: rows.row_count as u64, byte_count, keys: None });
        }
        self.compute_rows(rows.row_count, move |_| {
            let mut size = OutputSize::default();
            size.add_rows(&rows, key_count);
            Ok(OutputSize { byte_count: size.byte_count.min(measure_sorted_bytes(&rows)), ..size })
        })
        .await
    }

    pub fn create_meter(&self, stage: StageId, limit: SizeLimit, sender_count: usize) -> SizeMeter {
        let limit = match self.program.size_check {
            SizeCheck::Off => SizeLimit {
                sender_bytes: u64::MAX,
                tolerated_bytes: u64::MAX,
                tolerated_milliseconds: u64::MAX,
                ..limit
            },
            SizeCheck::Forced { seed } => match mix_bits(seed ^ stage.0 as u64) % 4 {
                0 | 1 => SizeLimit { sender_bytes: 0, ..limit },
                2 => SizeLimit { expected_bytes: 0, tolerated_bytes: 1, ..limit },
                _ => limit,
            },
            SizeCheck::On => limit,
        };
        SizeMeter {
            limit,
            report_path: ReportPath::Direct,
            stage,
            sizes: self.sizes.clone(),
            max_unreported_bytes: (limit.expected_bytes
                + limit.tolerated_bytes / UNREPORTED_DIVISOR)
                / sender_count.max(1) as u64,
            is_repeated: self.is_recursive,
            sent_bytes: Mutex::new(0),
            reports: self.size_reports.clone(),
        }
    }
}

impl SizeMeter {
    pub fn create_failure(&self) -> Failure {
        Failure::Oversize { fingerprint: self.limit.fingerprint }
    }

    /// Records the rank's input, or a part of it unless it `is_complete`.
    pub fn record_input(&self, input: &OutputSize, is_complete: bool) {
        let OutputSize { row_count, byte_count, .. } = *input;
        let mut sizes = self.sizes.summary.lock();
        sizes.keys.extend(input.keys.clone().map(|keys| (self.limit.fingerprint, keys)));
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.row_count = size.row_count.max(row_count);
        size.byte_count = size.byte_count.max(byte_count);
        size.merged_byte_count = size.merged_byte_count.max(byte_count);
        size.sender_count = u32::from(is_complete && !self.is_repeated);
        size.empty_sender_count = size.sender_count * u32::from(size.row_count == 0);
    }

    /// Records the bytes that the rank sends, or would send, after merging its children's rows.
    pub fn record_merged_bytes(&self, byte_count: u64) {
        let mut sizes = self.sizes.summary.lock();
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.merged_byte_count = size.merged_byte_count.max(byte_count);
    }

    pub fn check_sender_bytes(&self, byte_count: u64) -> JobResult<()> {
        if byte_count > self.limit.sender_bytes { Err(self.create_failure()) } else { Ok(()) }
    }

    /// Must precede the sending of `byte_count` bytes. Returns all bytes of this run so far.
    pub fn report_bytes(&self, byte_count: u64) -> u64 {
        let mut total = self.sent_bytes.lock();
        let reported_bytes = if *total > self.max_unreported_bytes { *total } else { 0 };
        *total += byte_count;
        if *total > self.max_unreported_bytes && !self.is_repeated {
            let byte_count = *total - reported_bytes;
            self.reports.add_report(self.stage, self.limit, self.report_path, byte_count);
        }
        *total
    }

    /// As [`Self::report_bytes`], for individually routed messages.
    pub fn add_routed_bytes(&self, byte_count: usize) -> JobResult<()> {
        let total = self.report_bytes(byte_count as u64);
        let mut sizes = self.sizes.summary.lock();
        let size = sizes.exchanges.entry(self.limit.fingerprint).or_default();
        size.routed_byte_count = size.routed_byte_count.max(total);
        size.max_routed_byte_count = size.routed_byte_count;
        self.check_sender_bytes(total)
    }
}

#[cfg(test)]
mod tests {
    use cutwise_collective::LocalNetwork;
    use cutwise_topology::{Route, Topology, Tree};
    use futures::FutureExt;

    use super::*;

    const COORDINATOR: NodeId = NodeId(10);

    /// The coordinator has five neighbours, and each of them a further one.
    struct Ranks {
        topology: Topology,
        routes: [Route; 1],
        network: Arc<LocalNetwork>,
        reports: Vec<Arc<SizeReports>>,
    }

    impl Ranks {
        fn new() -> Self {
            let links = Vec::from_iter((0..5).flat_map(|node| [(node, 10), (node, node + 5)]));
            let parents = (0..11).map(|node| match node {
                0..5 => Some(COORDINATOR),
                5..10 => Some(NodeId(node - 5)),
                _ => None,
            });
            let tree = Tree { root: COORDINATOR, parents: parents.collect() };
            let network = LocalNetwork::new(11);
            let create_reports =
                |rank| Arc::new(SizeReports::new(network.create_communicator(NodeId(rank))));
            Self {
                topology: Topology::from_pairs(11, &links).unwrap(),
                routes: [Route { trees: vec![(tree, 1)] }],
                reports: (0..11).map(create_reports).collect(),
                network,
            }
        }

        fn create_meter(
            &self,
            rank: usize,
            limit: SizeLimit,
            report_path: ReportPath,
        ) -> SizeMeter {
            SizeMeter {
                limit,
                report_path,
                stage: StageId(1),
                sizes: Arc::default(),
                max_unreported_bytes: 50,
                is_repeated: false,
                sent_bytes: Mutex::new(0),
                reports: self.reports[rank].clone(),
            }
        }

        /// Runs the ranks from the leaves to the coordinator.
        fn compute_delay_ratio(&self) -> f64 {
            let sizes = RankSizes::default();
            for rank in (0..10).rev().chain([10]) {
                let run =
                    self.reports[rank].relay_reports::<()>(&sizes, &self.topology, &self.routes);
                assert!(run.now_or_never().is_none());
            }
            *sizes.delay_ratio.borrow()
        }
    }

    #[test]
    fn summary_adds_the_largest_run_of_each_rank() {
        let (ranks, mut total) = (Ranks::new(), SizeSummary::default());
        for (rank, row_counts) in [[1, 9, 2], [30, 4, 5]].into_iter().enumerate() {
            let meter = ranks.create_meter(rank, SizeLimit::default(), ReportPath::Direct);
            for row_count in row_counts {
                meter.record_input(&OutputSize { row_count, ..OutputSize::default() }, true);
            }
            total.merge(meter.sizes.summary.lock().clone());
        }
        let size = total.finish()[&0];
        assert_eq!((size.row_count, size.sender_count), (39, 2));
    }

    /// All senders together send the expected bytes.
    #[tokio::test]
    async fn delay_of_a_reduce_is_that_of_its_busiest_link() {
        // A link carries `second_bytes` in a second, and the plan expects one second on each of five.
        let second_bytes = Ranks::new().topology.get_links()[0].get_bytes_per_second() as u64;
        let expected_bytes = 5 * second_bytes;
        for (senders, merged_bytes, expected) in [
            (&[0, 1, 2, 3, 4][..], expected_bytes, 0.0),
            (&[0, 1], expected_bytes, 1.5),
            (&[0, 5], expected_bytes, 4.0),
            (&[0, 5], 3 * second_bytes, 2.0),
        ] {
            let limit = SizeLimit {
                expected_bytes,
                tolerated_bytes: expected_bytes,
                expected_milliseconds: 1000,
                tolerated_milliseconds: 1000,
                merged_bytes,
                ..SizeLimit::default()
            };
            let ranks = Ranks::new();
            for &rank in senders {
                let meter = ranks.create_meter(rank, limit, ReportPath::Reduce(0));
                meter.report_bytes(expected_bytes / senders.len() as u64);
            }
            assert_eq!(ranks.compute_delay_ratio(), expected, "{senders:?}");
            let is_relayed =
                |&(source, target): &(NodeId, NodeId)| source.0 < 5 || target != COORDINATOR;
            assert!(ranks.network.get_sent_bytes().keys().all(is_relayed));
        }
    }

    #[tokio::test]
    async fn delay_is_the_excess_of_all_senders_together() {
        let limit = SizeLimit {
            expected_bytes: 400,
            tolerated_bytes: 400,
            sender_bytes: 500,
            ..SizeLimit::default()
        };
        for (byte_counts, expected) in
            [(&[50; 10][..], 0.0), (&[400], 0.0), (&[100; 10], 1.5), (&[500, 500, 2], 1.5)]
        {
            for path in [ReportPath::Direct, ReportPath::ControlTree] {
                let ranks = Ranks::new();
                for (rank, byte_count) in byte_counts.iter().enumerate() {
                    let meter = ranks.create_meter(rank, limit, path);
                    (0..2).for_each(|_| meter.add_routed_bytes(byte_count / 2).unwrap());
                }
                assert_eq!(ranks.compute_delay_ratio(), expected, "{byte_counts:?}");
            }
        }
    }
}
