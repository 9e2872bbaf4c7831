//! A node's components and its SQL sessions. The crate knows no client protocol.

mod access;
mod activity;
mod alter_cluster;
mod binding;
mod maintenance;
mod node;
mod query;
mod replicated;
mod routing;
mod schema;
mod session;
mod snapshots;
mod system_tables;
#[cfg(feature = "testing")]
mod test_cluster;
mod writes;

pub use access::authorization::OPERATOR_ROLE;
pub use access::passwords::{create_verifier, verify_password};
pub use activity::{ActivityFilter, ActivityReport, NodeHealth, QueryReport, SharedReservation};
pub use cutwise_cluster::WallClock;
pub use cutwise_query::AdmissionLimits;
pub use node::{Node, NodeConfig};
pub use query::export::CopyOut;
pub use schema::genesis::create_genesis;
pub use session::client_input::{InputFormat, SessionMemory, estimate_decoding_memory};
pub use session::command::Command;
pub use session::prepared::PreparedStatement;
pub use session::result::{Outcome, ResultSet, StatementResult};
pub use session::transaction::TransactionStatus;
pub use session::{CancelHandle, Session};
#[cfg(feature = "testing")]
pub use test_cluster::TestCluster;

pub use cutwise_sql::DATABASE_NAME;
