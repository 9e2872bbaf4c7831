//! The PostgreSQL protocol and HTTP front ends.

mod acceptor;
pub mod http;
mod login_limiter;
pub mod postgres;

pub use login_limiter::LoginLimiter;
