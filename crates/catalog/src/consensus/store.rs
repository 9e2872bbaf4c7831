//! A voter's durable state. It is small and changes rarely, so each change rewrites one file.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use cutwise_types::{NodeId, NodeSet};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{EntryPayload, LogState, Membership, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::state_machine::AppliedState;
use super::{ProposalId, RaftTypes};
use crate::CatalogSnapshot;
use crate::file::CatalogFile;

pub(super) type LogId = LogIdOf<RaftTypes>;
pub(super) type Vote = VoteOf<RaftTypes>;
type Entry = EntryOf<RaftTypes>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RaftLog {
    /// The state from which `entries` are replayed.
    pub snapshot: AppliedState,
    last_purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl RaftLog {
    /// Returns the log of a new cluster, whose only entry names the voters of `catalog`.
    ///
    /// `Raft::initialize` would give that entry a different identifier on each voter. The first
    /// leader would truncate it, and if it then failed, no other voter would know that it is one.
    pub fn new(catalog: Arc<CatalogSnapshot>) -> Self {
        let voters = catalog.voters.iter().map(|voter| voter.0).collect();
        let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voters], []));
        let entry = Entry { log_id: LogId::new(Vote::new(0, 0).leader_id, 0), payload };
        Self {
            snapshot: AppliedState::new(catalog),
            last_purged: None,
            entries: [(0, entry)].into(),
        }
    }

    fn get_last_entry_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.last_purged)
    }

    pub fn get_last_id(&self) -> Option<LogId> {
        self.get_last_entry_id().max(self.snapshot.last_applied)
    }

    /// Whether this is the log of a new cluster, and starts from another genesis than `fingerprint`'s.
    /// Such logs all have the same entry, so Raft cannot tell them apart.
    pub fn has_other_genesis(&self, fingerprint: u64) -> bool {
        self.get_last_id().is_some_and(|id| id.index == 0)
            && self.snapshot.catalog.genesis_fingerprint != fingerprint
    }

    /// Returns the voters of the last membership: two sets during a change, and none at first.
    pub fn list_voter_sets(&self) -> Vec<NodeSet> {
        let logged = self.list_unapplied_entries().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let sets = logged.unwrap_or(self.snapshot.membership.membership()).get_joint_config();
        sets.iter().map(|voters| voters.iter().copied().map(NodeId).collect()).collect()
    }

    /// Returns the catalog of the snapshot, and that after each later proposal, committed or not.
    pub fn replay_catalogs(&self) -> Vec<Arc<CatalogSnapshot>> {
        let mut state = self.snapshot.clone();
        let mut catalogs = vec![state.catalog.clone()];
        for entry in self.list_unapplied_entries() {
            if let EntryPayload::Normal(proposal) = &entry.payload
                && state.apply_proposal(proposal).is_ok()
            {
                catalogs.push(state.catalog.clone());
            }
        }
        catalogs
    }

    /// Returns the index of the first entry that proposes `id`.
    pub fn find_proposal(&self, id: ProposalId) -> Option<u64> {
        self.entries.iter().find_map(|(&index, entry)| match &entry.payload {
            EntryPayload::Normal(proposal) if proposal.id == id => Some(index),
            _ => None,
        })
    }

    /// Lists the entries that follow the snapshot.
    fn list_unapplied_entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.values().filter(|entry| Some(entry.log_id) > self.snapshot.last_applied)
    }

    #[cfg(test)]
    pub fn append_proposal(&mut self, proposal: super::Proposal) {
        let log_id = LogId::new(Vote::new(1, 0).leader_id, self.entries.len() as u64);
        self.entries
            .insert(log_id.index, Entry { log_id, payload: EntryPayload::Normal(proposal) });
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VoterState {
    pub vote: Option<Vote>,
    pub log: RaftLog,
}

#[derive(Clone)]
pub(super) struct VoterStore {
    pub state: Arc<Mutex<VoterState>>,
    file: CatalogFile,
}

impl VoterStore {
    pub fn new(state: VoterState, file: CatalogFile) -> Self {
        Self { state: Arc::new(Mutex::new(state)), file }
    }

    pub fn get_fingerprint(&self) -> u64 {
        self.state.lock().log.snapshot.catalog.genesis_fingerprint
    }

    /// Returns when the updated state is durable.
    pub async fn update_state(&self, update: impl FnOnce(&mut VoterState)) -> io::Result<()> {
        update(&mut self.state.lock());
        self.file.write_value(|| self.state.lock().clone()).await.map_err(io::Error::other)
    }
}

impl RaftLogReader<RaftTypes> for VoterStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let state = self.state.lock();
        Ok(state
            .log
            .entries
            .values()
            .filter(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.state.lock().vote)
    }
}

impl RaftLogStorage<RaftTypes> for VoterStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let log = &self.state.lock().log;
        Ok(LogState { last_purged_log_id: log.last_purged, last_log_id: log.get_last_entry_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.update_state(|state| state.vote = Some(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        let entries = entries.into_iter().map(|entry| (entry.log_id.index, entry));
        self.update_state(|state| state.log.entries.extend(entries)).await?;
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let last_index = last_log_id.map(|log_id| log_id.index);
        self.update_state(|state| state.log.entries.retain(|&index, _| Some(index) <= last_index))
            .await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.update_state(|state| {
            state.log.entries.retain(|&index, _| index > log_id.index);
            state.log.last_purged = Some(log_id);
        })
        .await
    }
}
