//! The PostgreSQL protocol and HTTP front ends.

pub mod http;
pub mod postgres;
