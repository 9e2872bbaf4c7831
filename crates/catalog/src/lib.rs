//! The replicated catalog of tables, roles and membership.
//!
//! Up to eight voters order the changes with Raft, and every node floods the committed changes to
//! its neighbours. The nodes of a new cluster derive version 1 from their configuration. Reading the
//! catalog never waits.

mod access;
mod catalog;
mod change;
mod confirmation;
mod consensus;
mod discarded_state;
mod distributed_writes;
mod dropped_tables;
#[cfg(test)]
mod earlier_formats;
mod file;
mod flooding;
mod founding;
mod genesis;
mod history;
mod identity;
mod interruptions;
mod lost_changes;
mod lost_commits;
mod name_locks;
mod number_ranges;
mod placement;
mod recovery_state;
mod replicated;
mod restore_points;
mod seed_record;
mod snapshot;
mod stored_views;
mod table_replacement;
mod topology_changes;
mod transactions;
mod transfer;
mod voters;

pub use access::{AccessChange, AccessControl, Grantee, PredefinedRole};
pub use catalog::{Catalog, CatalogConfig};
pub use change::CatalogChange;
pub use consensus::ReplicaConfirmation;
pub use distributed_writes::{DistributedWrite, WriteNumbers};
pub use identity::{
    check_adoption, has_unverified_joins, load_identity, load_stored_catalog,
    load_stored_cluster_id,
};
pub use lost_commits::{LostCommitChange, LostCommits, OutcomeReport};
pub use name_locks::{DroppedName, NameLocks};
pub use number_ranges::NumberRanges;
pub use placement::MAX_CANDIDATE_COUNT;
pub use recovery_state::{Handover, RecoveryChange, RecoveryState};
pub use replicated::{
    ReplicatedChange, ReplicatedTable, ReplicatedTables, Run, RunFile, TableVersion, TableVersions,
    WindowPosition, WindowState,
};
pub use restore_points::{RestorePoint, RestorePointChange, SnapshotContents};
pub use seed_record::{SeedRecord, SeededFragment};
pub use snapshot::{CatalogSnapshot, Role, ScramVerifier, Seal, View};
pub use transactions::{PreparedTransaction, SchemaTransaction, TransactionStep};
