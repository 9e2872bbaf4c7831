//! The jobs that a node takes part in.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::{Mailbox, Message};
use cutwise_runtime::MemoryBudget;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::rank::COMPLETION_CHANNEL;
use crate::wire::Header;
use crate::{Failure, JobId};

/// The end of a rank is recorded for this long plus its job's timeout, up to the maximum, so that a late
/// copy of its header does not run it again.
const MIN_ENDED_RETENTION: Duration = Duration::from_secs(60);
const MAX_ENDED_RETENTION: Duration = Duration::from_secs(900);
/// A probe can overtake a job's messages, so a peer counts as lost only after this many absences.
const MAX_ABSENCE_COUNT: u32 = 3;

type RankKey = (JobId, NodeId);

#[derive(Default)]
pub(crate) struct Registry {
    ranks: Mutex<Ranks>,
    coordinated_jobs: Mutex<BTreeMap<JobId, oneshot::Sender<Failure>>>,
    /// The jobs whose failure this node has reported or is reporting, and since when.
    reported_jobs: Mutex<BTreeMap<JobId, Instant>>,
}

/// Invariant: no key is in both maps.
#[derive(Default)]
struct Ranks {
    active: BTreeMap<RankKey, ActiveRank>,
    /// Late messages for these ranks are dropped until the given time.
    ended: BTreeMap<RankKey, (RankEnd, Instant)>,
}

struct ActiveRank {
    mailbox: Arc<Mailbox>,
    creation_time: Instant,
    /// `None` while messages of other ranks have overtaken the header.
    abort: Option<CancellationToken>,
    timeout: Duration,
    /// The unfinished ranks whose loss ends this one: its parent and children, or the coordinator's
    /// until those are known.
    peers: Vec<Peer>,
}

struct Peer {
    rank: NodeId,
    host: NodeId,
    is_child: bool,
    absence_count: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct RankEnd {
    pub is_complete: bool,
    /// Whether every rank has pinned, or the coordinator can no longer accept the pins.
    pub may_unfence: bool,
    /// Whether a fault has ended the rank, so that a later generation may continue its work.
    pub may_resume: bool,
}

impl RankEnd {
    pub fn abort(may_unfence: bool) -> Self {
        Self { is_complete: false, may_unfence, may_resume: false }
    }

    pub fn interrupt(may_unfence: bool) -> Self {
        Self { may_resume: true, ..Self::abort(may_unfence) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RankState {
    Unknown,
    Running,
    Complete,
    Aborted,
}

/// A local `rank` of `job` depends on `peer`.
#[derive(Clone, Copy)]
pub(crate) struct Dependency {
    pub job: JobId,
    pub rank: NodeId,
    pub peer: NodeId,
}

impl Ranks {
    /// Returns `None` if the rank has ended.
    fn open_rank(&mut self, job: JobId, rank: NodeId) -> Option<&mut ActiveRank> {
        if self.ended.contains_key(&(job, rank)) {
            return None;
        }
        let coordinator = job.get_coordinator();
        Some(self.active.entry((job, rank)).or_insert_with(|| ActiveRank {
            mailbox: Arc::default(),
            creation_time: Instant::now(),
            abort: None,
            timeout: Duration::ZERO,
            peers: vec![Peer {
                rank: coordinator,
                host: coordinator,
                is_child: false,
                absence_count: 0,
            }],
        }))
    }
}

impl Registry {
    pub fn deliver_message(
        &self,
        job: JobId,
        rank: NodeId,
        message: Message,
        memory: &MemoryBudget,
    ) -> Result<()> {
        let mailbox = self.ranks.lock().open_rank(job, rank).map(|entry| {
            if message.channel.starts_with(COMPLETION_CHANNEL) {
                entry.peers.retain(|peer| !(peer.is_child && peer.rank == message.source));
            }
            entry.mailbox.clone()
        });
        mailbox.map_or(Ok(()), |mailbox| mailbox.deliver_message(message, memory))
    }

    /// Returns `None` if the rank has already started or was aborted.
    pub fn start_rank(
        &self,
        job: JobId,
        rank: NodeId,
        timeout: Duration,
    ) -> Option<(Arc<Mailbox>, CancellationToken)> {
        let mut ranks = self.ranks.lock();
        let entry = ranks.open_rank(job, rank).filter(|entry| entry.abort.is_none())?;
        entry.timeout = timeout;
        Some((entry.mailbox.clone(), entry.abort.insert(CancellationToken::new()).clone()))
    }

    pub fn count_ranks(&self) -> usize {
        self.ranks.lock().active.len()
    }

    /// Records the rank's parent and children in `tree`.
    pub fn set_peers(&self, job: JobId, rank: NodeId, tree: &Tree, header: &Header) {
        let create_peer =
            |rank, is_child| Peer { rank, host: header.get_host(rank), is_child, absence_count: 0 };
        let children = tree.list_children(rank).into_iter().map(|child| create_peer(child, true));
        let parent = tree.get_parent(rank).map(|parent| create_peer(parent, false));
        if let Some(entry) = self.ranks.lock().active.get_mut(&(job, rank)) {
            entry.peers = children.chain(parent).collect();
        }
    }

    /// Stops the rank if it is running, and drops its messages from now on.
    /// Returns the first `end`, with `may_unfence` if any call had that.
    pub fn end_rank(&self, job: JobId, rank: NodeId, end: RankEnd) -> RankEnd {
        let mut ranks = self.ranks.lock();
        let mut retention = MIN_ENDED_RETENTION;
        if let Some(ActiveRank { abort: Some(abort), timeout, .. }) =
            ranks.active.remove(&(job, rank))
        {
            abort.cancel();
            retention = MAX_ENDED_RETENTION.min(retention + timeout);
        }
        let (recorded, _) =
            ranks.ended.entry((job, rank)).or_insert((end, Instant::now() + retention));
        recorded.may_unfence |= end.may_unfence;
        *recorded
    }

    /// Returns, by the peer's host, the dependencies of the ranks that are at least `min_age` old.
    pub fn list_dependencies(&self, min_age: Duration) -> BTreeMap<NodeId, Vec<Dependency>> {
        let mut dependencies: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&(job, rank), entry) in &self.ranks.lock().active {
            for peer in entry.peers.iter().filter(|_| entry.creation_time.elapsed() >= min_age) {
                let dependency = Dependency { job, rank, peer: peer.rank };
                dependencies.entry(peer.host).or_default().push(dependency);
            }
        }
        dependencies
    }

    pub fn get_rank_states(&self, keys: &[RankKey]) -> Vec<RankState> {
        let ranks = self.ranks.lock();
        let get_state = |key| match (ranks.active.get(key), ranks.ended.get(key)) {
            (Some(ActiveRank { abort: Some(_), .. }), _) => RankState::Running,
            (_, Some((RankEnd { is_complete: true, .. }, _))) => RankState::Complete,
            (_, Some(_)) => RankState::Aborted,
            (_, None) => RankState::Unknown,
        };
        keys.iter().map(get_state).collect()
    }

    /// Returns whether the `state` of the peer shows that the local rank is an orphan.
    pub fn record_peer_state(&self, dependency: Dependency, state: RankState) -> bool {
        let Dependency { job, rank, peer } = dependency;
        let mut ranks = self.ranks.lock();
        let Some(entry) = ranks.active.get_mut(&(job, rank)) else { return false };
        let Some(peer) = entry.peers.iter_mut().find(|other| other.rank == peer) else {
            return false;
        };
        match state {
            RankState::Aborted => return true,
            RankState::Running => peer.absence_count = 0,
            // A child's completion is on its way, but the release of a parent may have been lost.
            RankState::Complete if peer.is_child => peer.absence_count = 0,
            RankState::Complete | RankState::Unknown => peer.absence_count += 1,
        }
        peer.absence_count >= MAX_ABSENCE_COUNT
    }

    pub fn remove_expired_entries(&self) {
        let now = Instant::now();
        self.ranks.lock().ended.retain(|_, (_, expiry_time)| now < *expiry_time);
        self.coordinated_jobs.lock().retain(|_, sender| !sender.is_closed());
        self.reported_jobs.lock().retain(|_, time| now < *time + MIN_ENDED_RETENTION);
    }

    /// Returns false if this node has already begun to report a failure of `job`.
    pub fn begin_report(&self, job: JobId) -> bool {
        self.reported_jobs.lock().insert(job, Instant::now()).is_none()
    }

    /// Records that the coordinator has not confirmed the report of `job`.
    pub fn cancel_report(&self, job: JobId) {
        self.reported_jobs.lock().remove(&job);
    }

    /// Returns a receiver of the first failure that is reported for `job`.
    pub(crate) fn coordinate_job(&self, job: JobId) -> oneshot::Receiver<Failure> {
        let (sender, receiver) = oneshot::channel();
        self.coordinated_jobs.lock().insert(job, sender);
        receiver
    }

    pub fn fail_coordinated_jobs(&self, jobs: &[JobId], failure: &Failure) {
        for &job in jobs {
            let sender = self.coordinated_jobs.lock().remove(&job);
            let has_returned = sender.is_none_or(|sender| sender.send(failure.clone()).is_err());
            // After the result, the remaining ranks would wait for the completion of the lost ones.
            if has_returned
                && let Some(ActiveRank { abort: Some(abort), .. }) =
                    self.ranks.lock().active.get(&(job, job.get_coordinator()))
            {
                abort.cancel();
            }
        }
    }
}
