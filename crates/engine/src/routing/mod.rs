//! Writes to the fragments of other nodes.
//!
//! The connected node binds and authorizes each statement. The home runs it in a *remote session*,
//! through the same code as a local write. crates/storage/README.md describes the protocol.

mod channel;
mod distribution;
mod forwarding;
mod group_steps;
mod home_change;
mod home_selection;
mod multicast;
mod protocol;
mod remote_session;
mod replacements;
mod service;

pub use self::forwarding::{RemoteSessions, check_reply_size, encode_rows};
pub use self::home_change::ChangeKind;
pub use self::home_selection::{create_mixed_ddl_error, find_home_node};
pub use self::protocol::{Operation, RoutedBinding};
pub use self::service::serve_routed_writes;
