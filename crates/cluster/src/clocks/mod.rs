//! The two clocks that limit the time by which rows and restore points expire.

mod expiry_clock;
mod steady_clock;

pub use self::expiry_clock::{ExpiryClock, MICROSECONDS_PER_MINUTE};
pub(crate) use self::steady_clock::{ClockState, SteadyTime};
pub use self::steady_clock::{PeerTime, SteadyClock, read_peer_time, warn_of_late_expiry};
