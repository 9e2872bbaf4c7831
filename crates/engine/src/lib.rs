//! A node's components and its SQL sessions. The crate knows no client protocol.

mod abandoned_transactions;
mod activity;
mod added_keys;
mod audit_log;
mod authorization;
mod bind_context;
mod binding;
mod catalog_barrier;
mod client_input;
mod cluster_change;
mod command;
mod commit;
mod cursors;
mod ddl;
mod diverged_tables;
mod dml;
mod dropped_tables;
mod expiry_clock;
mod export;
mod genesis;
mod login;
mod loss_warnings;
mod lost_nodes;
mod membership;
mod model_sections;
mod name_locks;
mod node;
mod passwords;
mod prepared;
mod query;
mod readable_nodes;
mod redefinitions;
mod replica_controller;
mod result;
mod retention;
mod roles;
mod routing;
mod schema_commit;
mod session;
mod settings;
mod system_tables;
mod table_locks;
mod temporary_tables;
#[cfg(feature = "testing")]
mod test_cluster;
mod transaction;
mod upsert;
mod write_set;

pub use activity::{ActivityFilter, ActivityReport, QueryReport, SharedReservation};
pub use client_input::{InputFormat, SessionMemory, estimate_decoding_memory};
pub use command::Command;
pub use cutwise_execution::AdmissionLimits;
pub use export::CopyOut;
pub use genesis::create_genesis;
pub use node::{Node, NodeConfig, WallClock};
pub use passwords::{create_verifier, verify_password};
pub use prepared::PreparedStatement;
pub use result::{Outcome, ResultSet, StatementResult};
pub use session::{CancelHandle, Session};
#[cfg(feature = "testing")]
pub use test_cluster::TestCluster;
pub use transaction::TransactionStatus;

pub use cutwise_sql::DATABASE_NAME;
