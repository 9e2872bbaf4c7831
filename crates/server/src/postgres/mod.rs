//! The PostgreSQL wire protocol.
//!
//! `pgwire` supplies the message codecs, TLS negotiation and SCRAM. The message flow is
//! implemented here, because a write must commit before its `CommandComplete`, and a cancelled
//! commit must still report its outcome.

mod cancel;
mod connection;
mod copy;
mod extended;
mod listener;
mod message_layout;
mod peer_timeout;
mod portal;
mod startup;
mod wire;

pub use listener::{PostgresConfig, serve_postgres};
