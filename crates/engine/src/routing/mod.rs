//! Writes to the fragment of another node.
//!
//! The connected node binds and authorizes each statement. The home runs it in a *remote session*,
//! through the same code as a local write. crates/storage/README.md describes the protocol.

mod channel;
mod forwarding;
mod home_selection;
mod protocol;
mod remote_session;
mod service;

pub use self::forwarding::{RoutedTransaction, check_reply_size, encode_rows};
pub use self::home_selection::find_home_node;
pub use self::protocol::{Binding, Operation};
pub use self::service::serve_routed_writes;
