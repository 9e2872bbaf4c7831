//! Blocking work and message serialization, shared by the protocol crates.
//!
//! Protocol code reads time only from `tokio::time` and leaves its thread only through
//! [`run_blocking`] and [`run_compute`], so that a simulation can run it deterministically on one
//! thread with a paused clock.

mod blocking;
mod message;
mod planted_fault;
mod task;

pub use blocking::{run_blocking, run_compute, run_inline_on_this_thread};
pub use message::{decode_message, encode_message};
pub use planted_fault::{PlantedFault, is_fault_planted};
pub use task::{PauseSwitch, spawn_task};
