//! The records of the ranks that ran on this node lately.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use cutwise_runtime::trace::{Event, Microseconds, Recorder, StageRecord};
use cutwise_transport::Mesh;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::stalls::StallLog;
use crate::steps::GatheringBudget;

/// Bounds the records of finished ranks, which are outside the memory limit. A small query takes
/// about 2 kB.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// The flow of a job, and a rank.
pub(crate) type RankKey = (u64, NodeId);

pub struct RankRecord {
    pub(crate) key: RankKey,
    pub recorder: Arc<Recorder>,
    /// Unset until the rank has decoded the control tree.
    pub(crate) peers: OnceLock<Peers>,
    pub(crate) end: OnceLock<RankEnd>,
    /// The flow of the job that started at the same instant and pins for this one, if any.
    pub pin_flow: OnceLock<u64>,
}

pub(crate) struct Peers {
    pub parent: Option<NodeId>,
    pub children: Vec<NodeId>,
    /// Pairs of a rank and the other node that runs it.
    pub hosts: Vec<(NodeId, NodeId)>,
}

pub(crate) struct RankEnd {
    pub time: Microseconds,
    pub is_complete: bool,
    /// By neighbour, the job's bytes with their headers, those of relayed frames included.
    pub link_bytes: Vec<(NodeId, u64)>,
}

impl RankRecord {
    /// Records the rank's position in the control tree, and the ranks that run on other `hosts`.
    pub fn set_peers(
        &self,
        parent: Option<NodeId>,
        children: &[NodeId],
        hosts: &[(NodeId, NodeId)],
    ) {
        self.peers.get_or_init(|| Peers { parent, children: children.into(), hosts: hosts.into() });
    }

    pub(crate) fn get_answer_time(&self) -> Option<Microseconds> {
        Some(self.recorder.lock_log().answer?.time)
    }

    pub(crate) fn get_host(&self, rank: NodeId) -> NodeId {
        let mut hosts = self.peers.get().into_iter().flat_map(|peers| &peers.hosts);
        hosts.find(|(home, _)| *home == rank).map_or(rank, |(_, host)| *host)
    }
}

#[derive(Default)]
struct Records {
    by_key: BTreeMap<RankKey, Arc<RankRecord>>,
    /// The oldest first, with their bytes.
    finished: VecDeque<(RankKey, usize)>,
    finished_bytes: usize,
}

pub struct TraceStore {
    pub(crate) mesh: Mesh,
    pub(crate) stalls: StallLog,
    pub(crate) budget: GatheringBudget,
    pub(crate) shutdown: CancellationToken,
    records: Mutex<Records>,
}

impl TraceStore {
    /// Starts to answer other nodes' requests for records.
    pub fn start(mesh: Mesh, shutdown: CancellationToken) -> Arc<Self> {
        let (stalls, budget, records) = Default::default();
        let store = Arc::new(Self { mesh, stalls, budget, shutdown, records });
        let monitor = store.clone();
        store.spawn_task(async move { monitor.stalls.record_stalls().await });
        let server = store.clone();
        store
            .mesh
            .serve_requests(&store.shutdown, move |request| server.clone().handle_request(request));
        store
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        cutwise_runtime::spawn_task(&self.shutdown, task);
    }

    /// Call it when the job of `flow` arrives, and [`Self::close_record`] when the rank ends.
    pub fn open_record(&self, flow: u64, rank: NodeId) -> Arc<RankRecord> {
        let (key, recorder) = ((flow, rank), Recorder::start());
        let (peers, end, pin_flow) = Default::default();
        let record = Arc::new(RankRecord { key, recorder, peers, end, pin_flow });
        self.records.lock().by_key.insert(key, record.clone());
        record
    }

    /// Must precede the cancellation of the job's flow, which resets its byte counts. A second call
    /// does nothing.
    pub fn close_record(&self, record: &RankRecord, is_complete: bool) {
        let (flow, rank) = record.key;
        let is_own_rank = rank == self.mesh.get_node();
        let link_bytes = if is_own_rank { self.mesh.get_flow_bytes(flow) } else { Vec::new() };
        let end = RankEnd { time: record.recorder.read_clock(), is_complete, link_bytes };
        if record.end.set(end).is_err() {
            return;
        }
        let byte_count = {
            let log = record.recorder.lock_log();
            size_of::<(RankRecord, Recorder)>()
                + log.events.capacity() * size_of::<Event>()
                + log.stages.capacity() * size_of::<StageRecord>()
                + record.peers.get().map_or(0, |peers| size_of_val(&peers.hosts[..]))
        };
        let mut records = self.records.lock();
        records.finished.push_back((record.key, byte_count));
        records.finished_bytes += byte_count;
        while records.finished_bytes > MAX_RETAINED_BYTES
            && let Some((key, byte_count)) = records.finished.pop_front()
        {
            records.finished_bytes -= byte_count;
            records.by_key.remove(&key);
        }
    }

    pub(crate) fn find_record(&self, key: RankKey) -> Option<Arc<RankRecord>> {
        self.records.lock().by_key.get(&key).cloned()
    }
}
