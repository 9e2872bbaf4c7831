//! Messages and collective operations between the ranks of a job.
//!
//! Every rank runs the same program. A receive waits without a timeout: the job layer detects lost
//! messages and dead ranks, and drops the program's future.

mod communicator;
mod flow_control;
mod local;
mod mailbox;
mod tree_operations;

pub use communicator::{Communicator, Outbox};
pub use flow_control::FlowControl;
pub use local::LocalNetwork;
pub use mailbox::{ChannelId, Mailbox, Message};
