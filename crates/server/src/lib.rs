//! The PostgreSQL protocol and HTTP front ends.

pub mod postgres;
