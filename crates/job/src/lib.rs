//! Starting, pinning, failing and finishing a job.
//!
//! A *job* runs one program on the members of a control tree, over one snapshot. Each member is a
//! *rank*: a home, whose work runs on a replica while the home is down. Its messages are reliable, so a
//! link fault costs only a retransmission. A lost node fails the job, and the coordinator starts another.
//! That one resumes a long job, on the same snapshot; see `retained`.
//!
//! The header travels down the control tree. Each rank pins and fences its fragments on arrival, or
//! after the slow ranks have, and starts the program.
//! Pin reports merge up the tree, and the release comes down. A rank stays until
//! its subtree has finished, so that the loss of any rank is noticed by its parent.

mod binding;
mod coordinator;
mod copies;
mod dispatch;
mod failure;
mod group;
mod hosts;
mod identifiers;
mod leases;
mod liveness;
mod load;
mod mesh_view;
mod message_cache;
mod node;
mod outbox;
mod pin_schedule;
mod pins;
mod program_cache;
mod rank;
mod registry;
mod replicated;
mod reports;
mod requests;
mod resumption;
mod retained;
mod retrier;
mod retry;
mod retry_queue;
mod row_summary;
mod silences;
mod snapshots;
mod starvation;
mod tree_cache;
mod wire;

pub use binding::{are_definitions_current, is_binding_valid};
pub use coordinator::{Job, JobOutput, SnapshotOverlay};
pub use copies::FragmentVersion;
pub use failure::{Failure, Fault, JobResult, Stale};
pub use group::{GroupOptions, WorkRequest};
pub use identifiers::{JobId, JobIdGenerator, Priority};
pub use load::{CostClass, LoadRecorder, RankLoad};
pub use mesh_view::{MeshView, MeshViewCache, ReplicaHosts};
pub use node::{JobNode, JobNodeConfig, ProgramRunner};
pub use rank::Rank;
pub use resumption::Resumption;
pub use retrier::Retrier;
pub use retry::{Feedback, RetryLimits};
pub use row_summary::{RowSummaries, RowSummary};
pub use snapshots::{SnapshotLease, SnapshotRequest};
pub use starvation::{StarvedRead, StarvedReads};
pub use tree_cache::TreeCache;
pub use wire::{Program, ProgramKind};
