//! Authenticated, shaped links and hop-by-hop forwarding.
//!
//! A node connects to its topology neighbours only. [`Mesh`] cuts messages into frames, schedules
//! them by [`Class`] at each link's rate and forwards them on shortest live paths. A message of
//! [`Class::Reliable`] survives the loss of any links; all others are delivered at most once.

mod acknowledgements;
mod calls;
mod cluster_evidence;
mod connector;
pub mod credentials;
mod delay_estimator;
mod delivery;
mod driver;
mod failure_detector;
mod flooding;
mod frame;
mod handshake;
mod identity;
mod link;
mod link_state;
#[cfg(feature = "testing")]
mod memory;
mod mesh;
mod message;
mod path_monitor;
mod process_registry;
mod rate_estimator;
mod readiness;
mod reassembly;
mod retransmission;
mod router;
mod scheduler;
mod send_window;
mod shaper;
mod socket;
mod source_route;
mod stall_detector;
mod tcp;
mod timer;
mod topology_probe;

pub use calls::Request;
pub use connector::{Connection, Connector, SendQueue, Stream};
pub use credentials::NodeCredentials;
pub use delivery::{MeshEvent, Subscription};
pub use failure_detector::SUSPICION_TIMEOUT;
pub use frame::MAX_FRAME_PAYLOAD_BYTES;
pub use handshake::PROTOCOL_VERSION;
pub use identity::{ClusterId, ClusterIdentity};
pub use link::LinkStatistics;
pub use link_state::{LinkState, ProcessId};
#[cfg(feature = "testing")]
pub use memory::MemoryNetwork;
pub use mesh::{Mesh, MeshConfig};
pub use message::{
    Class, FIRST_BACKGROUND_FLOW, FIRST_SHARED_FLOW, FLOW_SEQUENCE_BITS, FLOW_SHARE_SHIFT,
    MAX_MESSAGE_BYTES, Message, ReplyAddress, Service, get_flow_share,
};
pub use process_registry::{IncarnationId, IncarnationSource};
pub use router::MIN_DETOUR_BACKLOG_BYTES;
pub use scheduler::MAX_QUEUED_BYTES;
pub use socket::bind_listener;
pub use tcp::TcpConnector;
pub use topology_probe::TopologyUpdate;
