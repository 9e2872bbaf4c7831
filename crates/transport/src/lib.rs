//! Authenticated, shaped links and hop-by-hop forwarding.
//!
//! A node connects to its topology neighbours only. [`Mesh`] cuts messages into frames, schedules
//! them by [`Class`] at each link's rate and forwards them on shortest live paths. Delivery is at
//! most once and nothing is retransmitted; [`MeshEvent`] reports every possible loss.

mod connector;
pub mod credentials;
mod link_state;
mod memory;
mod mesh;
mod message;
mod tcp;

pub use connector::{Connection, Connector, Stream};
pub use credentials::NodeCredentials;
pub use link_state::LinkState;
pub use memory::MemoryNetwork;
pub use mesh::{LinkStatistics, Mesh, MeshConfig, MeshEvent, Subscription};
pub use message::{Class, MAX_MESSAGE_BYTES, Message, ReplyAddress, Service};
pub use tcp::TcpConnector;
