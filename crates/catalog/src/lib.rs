//! The replicated catalog of tables, roles and membership.
//!
//! Up to eight voters order the changes with Raft, and every node floods the committed changes to
//! its neighbours. Each node derives version 1 from its configuration, so a cluster starts without
//! a consensus round, and reading the catalog never waits.

mod access;
mod catalog;
mod change;
mod consensus;
mod dropped_tables;
mod file;
mod flooding;
mod genesis;
mod history;
mod identity;
mod lost_changes;
mod placement;
mod recovery_state;
mod snapshot;
mod table_replacement;
mod voters;

pub use access::{AccessChange, AccessControl, Grantee, PredefinedRole};
pub use catalog::{Catalog, CatalogConfig};
pub use change::CatalogChange;
pub use consensus::ReplicaConfirmation;
pub use identity::load_identity;
pub use placement::MAX_CANDIDATE_COUNT;
pub use recovery_state::{Handover, RecoveryChange, RecoveryState};
pub use snapshot::{CatalogSnapshot, Role, ScramVerifier, Seal, View};
