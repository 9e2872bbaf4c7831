//! Cluster control: membership, the placement of replicas, recovery from lost nodes, catalog
//! barriers, and the clocks of expiry. The crate knows neither SQL nor sessions.
//!
//! Its tests run whole clusters, and are therefore those of `cutwise-engine` and `cutwise-simulation`.

mod abandoned_transactions;
mod catalog_barrier;
mod clocks;
mod cluster_change;
mod dropped_tables;
mod lost_nodes;
mod member;
mod membership;
mod possible_losses;
mod replica_controller;

pub use abandoned_transactions::CommitRegistration;
pub use catalog_barrier::{BarrierReport, run_catalog_barrier, run_draining_barrier};
pub use clocks::{
    ExpiryClock, MICROSECONDS_PER_MINUTE, PeerTime, SteadyClock, read_peer_time,
    warn_of_late_expiry,
};
pub use cluster_change::ClusterChange;
pub use dropped_tables::{describe_kept_table, release_dropped_tables};
pub use lost_nodes::{find_final_position, may_regain_writes};
pub use member::{Member, MemberConfig, WallClock};
pub use membership::{detect_unverified_joins, read_wall_clock};
pub use replica_controller::build_store_configuration;
