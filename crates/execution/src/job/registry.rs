//! The jobs that a node takes part in.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::{Mailbox, Message};
use cutwise_runtime::MemoryBudget;
use cutwise_types::{NodeId, NodeSet, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Failure, JobId};

/// How long a rank is remembered before it starts and after it ends.
const IDLE_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Registry {
    ranks: Mutex<BTreeMap<(JobId, NodeId), Entry>>,
    coordinated_jobs: Mutex<BTreeMap<JobId, oneshot::Sender<Failure>>>,
}

enum Entry {
    /// Messages of other ranks have overtaken the header.
    Expected {
        mailbox: Arc<Mailbox>,
        since: Instant,
    },
    Running {
        mailbox: Arc<Mailbox>,
        abort: CancellationToken,
        tree_hosts: NodeSet,
    },
    /// Late messages are dropped.
    Ended {
        since: Instant,
        may_unfence: bool,
    },
}

impl Registry {
    pub(super) fn deliver_message(
        &self,
        job: JobId,
        rank: NodeId,
        message: Message,
        memory: &MemoryBudget,
    ) -> Result<()> {
        let create_entry = || Entry::Expected { mailbox: Arc::default(), since: Instant::now() };
        match self.ranks.lock().entry((job, rank)).or_insert_with(create_entry) {
            Entry::Expected { mailbox, .. } | Entry::Running { mailbox, .. } => {
                mailbox.deliver_message(message, memory)
            }
            Entry::Ended { .. } => Ok(()),
        }
    }

    /// Returns `None` if the rank has already started or was aborted.
    pub(super) fn start_rank(
        &self,
        job: JobId,
        rank: NodeId,
    ) -> Option<(Arc<Mailbox>, CancellationToken)> {
        let mut ranks = self.ranks.lock();
        let mailbox = match ranks.get(&(job, rank)) {
            None => Arc::default(),
            Some(Entry::Expected { mailbox, .. }) => mailbox.clone(),
            Some(_) => return None,
        };
        let abort = CancellationToken::new();
        let tree_hosts = NodeSet::new();
        ranks.insert(
            (job, rank),
            Entry::Running { mailbox: mailbox.clone(), abort: abort.clone(), tree_hosts },
        );
        Some((mailbox, abort))
    }

    /// Records the hosts of the rank's parent and children.
    pub(super) fn set_tree_hosts(&self, job: JobId, rank: NodeId, hosts: NodeSet) {
        if let Some(Entry::Running { tree_hosts, .. }) = self.ranks.lock().get_mut(&(job, rank)) {
            *tree_hosts = hosts;
        }
    }

    /// Aborts the rank if it is running, and drops its messages from now on.
    /// Returns whether this or an earlier call had `may_unfence`.
    pub(super) fn end_rank(&self, job: JobId, rank: NodeId, mut may_unfence: bool) -> bool {
        let mut ranks = self.ranks.lock();
        match ranks.get(&(job, rank)) {
            Some(Entry::Running { abort, .. }) => abort.cancel(),
            Some(Entry::Ended { may_unfence: true, .. }) => may_unfence = true,
            _ => {}
        }
        ranks.insert((job, rank), Entry::Ended { since: Instant::now(), may_unfence });
        may_unfence
    }

    /// Returns the running ranks that `select` accepts, given their job and tree hosts.
    pub(super) fn find_running_ranks(
        &self,
        select: impl Fn(JobId, &NodeSet) -> bool,
    ) -> Vec<(JobId, NodeId)> {
        let ranks = self.ranks.lock();
        let selected = ranks.iter().filter(|((job, _), entry)| {
            matches!(entry, Entry::Running { tree_hosts, .. } if select(*job, tree_hosts))
        });
        selected.map(|(key, _)| *key).collect()
    }

    pub fn count_running_ranks(&self) -> usize {
        self.find_running_ranks(|_, _| true).len()
    }

    pub fn remove_idle_entries(&self) {
        self.ranks.lock().retain(|_, entry| match entry {
            Entry::Expected { since, .. } | Entry::Ended { since, .. } => {
                since.elapsed() < IDLE_RETENTION
            }
            Entry::Running { .. } => true,
        });
        self.coordinated_jobs.lock().retain(|_, sender| !sender.is_closed());
    }

    /// Returns a receiver of the first failure that is reported for `job`.
    pub(super) fn coordinate_job(&self, job: JobId) -> oneshot::Receiver<Failure> {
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
                && let Some(Entry::Running { abort, .. }) =
                    self.ranks.lock().get(&(job, job.get_coordinator()))
            {
                abort.cancel();
            }
        }
    }
}
