//! Applies committed proposals and hands the resulting changes to the flood.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use cutwise_transport::{ClusterId, ClusterIdentity};
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta};
use serde::{Deserialize, Serialize};

use super::store::{LogId, VoterStore};
use super::stored_error::StoredError;
use super::{Outcome, Proposal, ProposalId, RaftTypes};
use crate::genesis::GENESIS_VERSION;
use crate::history::History;
use crate::{CatalogChange, CatalogSnapshot};

/// The outcomes that are kept so that a retried proposal is applied once.
const MAX_RETAINED_OUTCOMES: usize = 1024;

pub(super) type RaftSnapshot = SnapshotOf<RaftTypes, AppliedState>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AppliedState {
    pub last_applied: Option<LogId>,
    pub membership: StoredMembershipOf<RaftTypes>,
    /// It may lag behind the flooded snapshot of this node.
    pub catalog: Arc<CatalogSnapshot>,
    outcomes: VecDeque<(ProposalId, Result<u64, StoredError>)>,
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    cluster_id: Option<ClusterId>,
}

impl AppliedState {
    pub fn new(catalog: Arc<CatalogSnapshot>) -> Self {
        Self {
            last_applied: None,
            membership: Default::default(),
            catalog,
            outcomes: VecDeque::new(),
            cluster_id: None,
        }
    }

    pub fn find_outcome(&self, id: ProposalId) -> Option<Outcome> {
        let (_, outcome) = self.outcomes.iter().find(|(applied_id, _)| *applied_id == id)?;
        Some(outcome.clone().map_err(StoredError::into_error))
    }

    pub fn apply_proposal(&mut self, proposal: &Proposal) -> Outcome {
        if let Some(outcome) = self.find_outcome(proposal.id) {
            return outcome;
        }
        let Self { catalog, outcomes, .. } = self;
        let outcome = catalog.apply_change(&proposal.change).map(|next| {
            *catalog = Arc::new(next);
            catalog.version
        });
        if outcomes.len() == MAX_RETAINED_OUTCOMES {
            outcomes.pop_front();
        }
        outcomes.push_back((proposal.id, outcome.clone().map_err(StoredError::from_error)));
        outcome
    }

    pub fn into_snapshot(self) -> RaftSnapshot {
        let meta = SnapshotMeta {
            last_log_id: self.last_applied,
            last_membership: self.membership.clone(),
        };
        RaftSnapshot { meta, snapshot: self }
    }
}

#[derive(Clone)]
pub(super) struct StateMachine {
    pub state: AppliedState,
    store: VoterStore,
    history: Arc<History>,
}

impl StateMachine {
    pub fn new(store: VoterStore, history: Arc<History>) -> Self {
        let state = store.state.lock().log.snapshot.clone();
        let machine = Self { state, store, history };
        machine.publish_state();
        machine
    }

    fn publish_state(&self) {
        let mesh = &self.history.mesh;
        if let Some(id) = self.state.cluster_id {
            mesh.accept_identity(mesh.get_node(), ClusterIdentity::Confirmed(id));
            self.history.confirm_position(self.state.catalog.get_position());
        }
        // Without a committed entry, the state is only this voter's genesis.
        if self.state.cluster_id.is_some() || self.state.catalog.version > GENESIS_VERSION {
            self.history.install_snapshot(&self.state.catalog);
        }
    }

    fn apply_proposal(&mut self, proposal: Proposal) -> Outcome {
        if let CatalogChange::AssignClusterId(id) = proposal.change {
            self.state.cluster_id.get_or_insert(id);
            self.publish_state();
        }
        let base = self.state.catalog.get_position();
        let outcome = self.state.apply_proposal(&proposal);
        if self.state.catalog.version > base.version {
            self.history.append_change(base, proposal.change, self.history.mesh.get_node());
            // This has an effect only if the node was not at `base`.
            self.history.install_snapshot(&self.state.catalog);
        }
        outcome
    }

    async fn store_snapshot(&self) -> io::Result<()> {
        self.store
            .update_state(|stored| {
                // A snapshot builder can finish after a newer snapshot was installed.
                if stored.log.snapshot.last_applied < self.state.last_applied {
                    stored.log.snapshot = self.state.clone();
                }
            })
            .await
    }
}

impl RaftSnapshotBuilder<RaftTypes> for StateMachine {
    type SnapshotData = AppliedState;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        self.store_snapshot().await?;
        Ok(self.state.clone().into_snapshot())
    }
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = AppliedState;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<RaftTypes>)> {
        Ok((self.state.last_applied, self.state.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.state.last_applied = Some(entry.log_id);
            let mut outcome = Ok(self.state.catalog.version);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(proposal) => outcome = self.apply_proposal(proposal),
                EntryPayload::Membership(membership) => {
                    self.state.membership =
                        StoredMembershipOf::<RaftTypes>::new(Some(entry.log_id), membership);
                }
            }
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<RaftTypes>,
        snapshot: AppliedState,
    ) -> io::Result<()> {
        self.state = snapshot;
        self.publish_state();
        self.store_snapshot().await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        let snapshot = self.store.state.lock().log.snapshot.clone();
        Ok(snapshot.last_applied.is_some().then(|| snapshot.into_snapshot()))
    }
}
