//! Keeps the pins of a long job, and its interrupted computations, for the job that resumes it.
//!
//! Every rank keeps its pin for a few seconds. Once a job has run for long, its coordinator announces
//! that down the control tree. Each rank then keeps its pin for longer, and has the fragment's other
//! copies pin the same position. They also get its small results. If a host is lost, the next *generation* runs the same program on
//! those pins. It shares no message with an earlier one, so two runs of a rank never mix.
//!
//! Anything here may be missing, and the query then starts again on a new snapshot.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::Digest;
use cutwise_segment::TableSnapshot;
use cutwise_storage::{Pin, VERSION_RETENTION};
use cutwise_types::{NodeId, Position, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use crate::registry::RankEnd;
use crate::requests::JobRequest;
use crate::wire::{Body, Envelope};
use crate::{Failure, JobId, JobNode, JobResult};

pub(crate) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);
/// Outlasts the interval and the default wait for an unreachable fragment.
const ANNOUNCED_RETENTION: Duration = Duration::from_secs(30);
/// An interrupted computation continues for this long without a generation that needs it.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(8);
const COPY_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_COPY_REQUEST_COUNT: usize = 3;
const RESULT_TIMEOUT: Duration = Duration::from_secs(20);

/// One run of a program on a snapshot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Generation {
    /// The job that pinned the snapshot.
    pub snapshot: JobId,
    pub number: u32,
    /// How many generations in a row, up to this one, have had the hosts of the one before.
    pub repetition_count: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub snapshot: JobId,
    /// Counts from 1 through all generations.
    pub number: u32,
}

#[derive(Clone)]
pub(crate) struct RetainedPin {
    pub position: Position,
    pub tables: BTreeMap<TableId, Arc<TableSnapshot>>,
}

impl RetainedPin {
    pub fn new(position: Position, snapshots: BTreeMap<TableId, TableSnapshot>) -> Self {
        let tables = snapshots.into_iter().map(|(table, snapshot)| (table, Arc::new(snapshot)));
        Self { position, tables: tables.collect() }
    }
}

/// By snapshot and rank.
#[derive(Default)]
pub(crate) struct RetainedRanks(Mutex<BTreeMap<(JobId, NodeId), Arc<RetainedRank>>>);

/// What the generations of one rank share on one node.
pub(crate) struct RetainedRank {
    snapshot: JobId,
    rank: NodeId,
    state: Mutex<State>,
    /// Held by the generation that runs.
    run_lock: Arc<tokio::sync::Mutex<()>>,
}

struct State {
    expiry_time: Instant,
    is_announced: bool,
    /// That of the last announcement that this node has passed on.
    announcement_number: u32,
    /// `None` on a relay.
    pin: Option<RetainedPin>,
    /// The number and the job of the last generation that started here.
    latest_run: Option<(u32, JobId)>,
    /// The children of that generation, with their hosts.
    children: Vec<(NodeId, NodeId)>,
    /// Small results of long computations, by a name that covers their inputs.
    results: BTreeMap<Digest, Bytes>,
    /// Those that this node has computed, and not yet sent to the other copies.
    unsent_results: Vec<(Digest, Bytes)>,
    suspended_work: Vec<Box<dyn Any + Send>>,
    /// Present from an interruption until the next generation.
    suspension_deadline: Option<Instant>,
}

impl RetainedRanks {
    pub fn open_rank(&self, snapshot: JobId, rank: NodeId) -> Arc<RetainedRank> {
        let create_rank = || {
            let state = State {
                expiry_time: Instant::now() + VERSION_RETENTION,
                is_announced: false,
                announcement_number: 0,
                pin: None,
                latest_run: None,
                children: Vec::new(),
                results: BTreeMap::new(),
                unsent_results: Vec::new(),
                suspended_work: Vec::new(),
                suspension_deadline: None,
            };
            Arc::new(RetainedRank {
                snapshot,
                rank,
                state: Mutex::new(state),
                run_lock: Arc::default(),
            })
        };
        self.0.lock().entry((snapshot, rank)).or_insert_with(create_rank).clone()
    }

    pub fn find_rank(&self, snapshot: JobId, rank: NodeId) -> Option<Arc<RetainedRank>> {
        self.0.lock().get(&(snapshot, rank)).cloned()
    }

    /// Returns `None` if this node has no pin of `rank`. Otherwise returns the rows of the other
    /// ranks of `snapshot` that it hosts, which would compete with that one for its core.
    pub fn count_competing_rows(&self, snapshot: JobId, rank: NodeId) -> Option<u64> {
        self.find_rank(snapshot, rank)?.get_pin()?;
        let ranks = self.0.lock();
        let others = ranks.range((snapshot, NodeId(0))..=(snapshot, NodeId(u16::MAX)));
        let pins = others.filter_map(|(&(_, other), retained)| {
            let state = retained.state.lock();
            state.pin.clone().filter(|_| other != rank && state.latest_run.is_some())
        });
        Some(pins.flat_map(|pin| pin.tables.into_values()).map(|rows| rows.count_live_rows()).sum())
    }

    pub fn count_suspended_ranks(&self) -> usize {
        let is_suspended = |retained: &&Arc<RetainedRank>| {
            retained.state.lock().suspension_deadline > Some(Instant::now())
        };
        self.0.lock().values().filter(is_suspended).count()
    }

    pub fn remove_expired_ranks(&self) {
        let now = Instant::now();
        self.0.lock().retain(|_, retained| {
            let mut state = retained.state.lock();
            if state.suspension_deadline.is_some_and(|deadline| deadline <= now) {
                state.suspended_work.clear();
            }
            now < state.expiry_time || Arc::strong_count(retained) > 1
        });
    }
}

impl RetainedRank {
    pub fn get_snapshot_id(&self) -> JobId {
        self.snapshot
    }

    /// Ends the earlier generation, whose abort the header of `job` may have overtaken.
    pub async fn begin_generation(
        &self,
        node: &JobNode,
        job: JobId,
        number: u32,
        children: Vec<(NodeId, NodeId)>,
    ) -> JobResult<OwnedMutexGuard<()>> {
        let earlier_run = {
            let mut state = self.state.lock();
            if state.latest_run.is_some_and(|(latest, _)| latest >= number) {
                return Err(Failure::DISCONNECTED);
            }
            state.children = children;
            state.latest_run.replace((number, job))
        };
        if let Some((_, earlier_job)) = earlier_run {
            // The coordinator resumes only a snapshot whose pins it has accepted.
            node.registry.end_rank(earlier_job, self.rank, RankEnd::interrupt(true));
        }
        let guard = self.run_lock.clone().lock_owned().await;
        self.state.lock().suspension_deadline = None;
        if number > 0 {
            self.extend_retention();
        }
        Ok(guard)
    }

    /// Call this before the computations of `job` are dropped. They are kept if it `may_resume`.
    pub fn end_generation(&self, job: JobId, may_resume: bool) {
        let mut state = self.state.lock();
        if may_resume && state.is_announced {
            state.suspension_deadline = Some(Instant::now() + SUSPENSION_TIMEOUT);
        } else if state.latest_run.is_some_and(|(_, latest)| latest == job) {
            state.suspended_work.clear();
        }
    }

    pub fn get_pin(&self) -> Option<RetainedPin> {
        self.state.lock().pin.clone()
    }

    pub fn set_pin(&self, pin: RetainedPin) {
        let mut state = self.state.lock();
        state.expiry_time = state.expiry_time.max(Instant::now() + VERSION_RETENTION);
        state.pin = Some(pin);
    }

    pub fn suspend_work(&self, work: Box<dyn Any + Send>) {
        let mut state = self.state.lock();
        if state.suspension_deadline.is_some() {
            state.suspended_work.push(work);
        }
    }

    pub fn take_suspended_work<T: Any>(&self, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let items = &mut self.state.lock().suspended_work;
        let index = items.iter().position(|item| item.downcast_ref().is_some_and(&is_match))?;
        items.swap_remove(index).downcast().ok().map(|work| *work)
    }

    pub fn has_results(&self) -> bool {
        !self.state.lock().results.is_empty()
    }

    pub fn find_result(&self, name: &Digest) -> Option<Bytes> {
        self.state.lock().results.get(name).cloned()
    }

    pub fn add_results(&self, results: Vec<(Digest, Bytes)>) {
        self.state.lock().results.extend(results);
    }

    /// Gives `result` to the other copies, once the job is announced.
    pub fn replicate_result(&self, node: &JobNode, name: Digest, result: Bytes) {
        self.state.lock().unsent_results.push((name, result));
        self.send_results(node);
    }

    fn send_results(&self, node: &JobNode) {
        let mut state = self.state.lock();
        if !state.is_announced || state.pin.is_none() || state.unsent_results.is_empty() {
            return;
        }
        let (snapshot, rank) = (self.snapshot, self.rank);
        let results = std::mem::take(&mut state.unsent_results);
        for host in list_other_copies(node, rank) {
            let request = JobRequest::RetainResults { snapshot, rank, results: results.clone() };
            let mesh = node.mesh.clone();
            node.spawn_task(async move {
                mesh.send_request::<(), _>(host, &request, RESULT_TIMEOUT).await.ok();
            });
        }
    }

    fn extend_retention(&self) {
        let mut state = self.state.lock();
        (state.is_announced, state.expiry_time) = (true, Instant::now() + ANNOUNCED_RETENTION);
    }
}

/// Retains the pins of `rank` and its subtree, which may have finished their part of `job`.
pub(crate) fn announce_retention(
    node: &Arc<JobNode>,
    job: JobId,
    announcement: Announcement,
    rank: NodeId,
) {
    let Announcement { snapshot, number } = announcement;
    let Some(retained) = node.retained_ranks.find_rank(snapshot, rank) else { return };
    let children = {
        let mut state = retained.state.lock();
        // A message may arrive more than once, and its copies would multiply at each level.
        if number <= state.announcement_number {
            return tracing::debug!(?snapshot, ?rank, number, "an announcement is repeated");
        }
        state.announcement_number = number;
        state.children.clone()
    };
    retained.extend_retention();
    for (child, host) in children {
        let envelope = Envelope { destination: child, body: Body::Retain { announcement } };
        envelope.send(&node.mesh, host, job.get_class(true)).ok();
    }
    let Some(RetainedPin { position, tables }) = retained.get_pin() else { return };
    retained.send_results(node);
    for host in list_other_copies(node, rank) {
        let tables = tables.keys().copied().collect();
        let (mesh, request) =
            (node.mesh.clone(), JobRequest::RetainVersion { snapshot, rank, position, tables });
        node.spawn_task(async move {
            for _ in 0..MAX_COPY_REQUEST_COUNT {
                if mesh.send_request::<(), _>(host, &request, COPY_REQUEST_TIMEOUT).await.is_ok() {
                    break;
                }
            }
        });
    }
}

pub(crate) fn list_other_copies(node: &JobNode, home: NodeId) -> Vec<NodeId> {
    let catalog = node.catalog.get_snapshot();
    let copies = catalog.get_candidates(home).iter().copied().chain([home]);
    copies.filter(|&host| host != node.id && node.mesh.is_reachable(host)).collect()
}

/// Pins the fragment of `rank` on this node at the `position` at which another host has pinned it.
pub(crate) async fn retain_version(
    node: &JobNode,
    (snapshot, rank): (JobId, NodeId),
    position: Position,
    tables: &[TableId],
) {
    let retained = node.retained_ranks.open_rank(snapshot, rank);
    if retained.get_pin().is_none() {
        match node.store.pin_at(rank, position, tables).await {
            Ok(Pin { snapshots, .. }) => retained.set_pin(RetainedPin::new(position, snapshots)),
            Err(error) => return tracing::debug!(?snapshot, %error, "a version is not retained"),
        }
    }
    retained.extend_retention();
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: u64 = 7;

    fn interrupt_work(retained: &RetainedRank, may_resume: bool) -> Arc<()> {
        let work = Arc::new(());
        retained.end_generation(JobId::from_flow(JOB), may_resume);
        retained.suspend_work(Box::new(work.clone()));
        work
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_fault_after_the_announcement_suspends_work_and_only_until_the_timeout() {
        let ranks = RetainedRanks::default();
        let retained = ranks.open_rank(JobId::from_flow(JOB), NodeId(1));
        assert_eq!(Arc::strong_count(&interrupt_work(&retained, true)), 1);
        retained.extend_retention();
        assert_eq!(Arc::strong_count(&interrupt_work(&retained, false)), 1);
        let [first, second] = [(); 2].map(|()| interrupt_work(&retained, true));
        assert!(retained.take_suspended_work(|work| Arc::ptr_eq(work, &second)).is_some());
        ranks.remove_expired_ranks();
        assert_eq!(Arc::strong_count(&first), 2);
        tokio::time::sleep(SUSPENSION_TIMEOUT).await;
        ranks.remove_expired_ranks();
        assert_eq!(Arc::strong_count(&first), 1);
    }
}
