//! The replicated fragments of a node: its own, and those of the homes it is a candidate of.
//!
//! A write needs the home and any one candidate. Neither writes nor reads need consensus, because
//! no process trusts its disk until it has compared it with the other side. docs/replication.md
//! describes the protocol, and docs/guarantees.md what it promises.

mod bulk;
mod configuration;
mod context;
mod divergence;
mod erasure;
mod fragment;
mod freed_tables;
mod home;
mod local;
mod monitor;
mod outcomes;
mod pin;
mod protocol;
mod read_filter;
mod read_lease;
mod recovery_hint;
mod replica;
mod requests;
mod seal;
mod seeder;
mod space;
mod status;
mod store;
mod succession;
mod survey;
mod survivors;
mod write;

pub use bulk::{BulkLoad, StagedDeletion, StagedRows};
pub use configuration::{
    HandoverState, QuorumRead, RestorePointState, SealState, StoreConfiguration,
};
pub use cutwise_disk::{Disk, FileSystemDisk};
#[cfg(feature = "testing")]
pub use cutwise_disk::{DiskImage, MemoryDisk};
pub use cutwise_types::Position;
pub use divergence::{DivergedCopy, DivergedRows, DivergenceKind};
pub use fragment::keys::{check_added_key, create_duplicate_key_error, find_rows_by_key};
pub use home::absent_candidate::HandoverProof;
#[cfg(feature = "testing")]
pub use local::loader::read_watermark;
pub use local::snapshots::{RestorePointUsage, SNAPSHOT_LEASE};
pub use local::versions::VERSION_RETENTION;
pub use outcomes::{KeyLookup, WriteOutcomes};
pub use pin::{Fence, Pin, compute_max_lease};
pub use read_filter::{Comparison, Conjunction, ReadFilter};
pub use seeder::FragmentSeeder;
pub use status::{CopyStatus, HandoverStatus, ReplicaStatus, TableStatus};
pub use store::Store;
pub use survivors::{LossRisk, SurvivingCopies};
pub use write::{PendingWrite, WriteGuard};
