//! Orders catalog changes with the `openraft` library.

mod client;
mod leaderless_read;
mod min_terms;
mod network;
mod recovery;
mod state_machine;
mod store;
mod stored_error;
mod voter;

use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::CatalogChange;

pub(crate) use client::ConsensusClient;
pub use leaderless_read::ReplicaConfirmation;
pub(crate) use leaderless_read::poll_voter_logs;
pub(crate) use min_terms::MinTerms;
pub(crate) use voter::run_consensus;

/// Identifies a proposal across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    node: NodeId,
    seed: u64,
    sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    id: ProposalId,
    change: CatalogChange,
}

impl std::fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}", self.id)
    }
}

/// The catalog version after a proposal, or the reason why the change is invalid.
type Outcome = cutwise_types::Result<u64>;

openraft::declare_raft_types!(
    pub(crate) RaftTypes: D = Proposal, R = Outcome, NodeId = u16, Node = openraft::EmptyNode
);

type Raft = openraft::Raft<RaftTypes, state_machine::StateMachine>;
