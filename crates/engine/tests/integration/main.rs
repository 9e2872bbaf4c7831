//! Tests of SQL sessions on an in-process cluster.

mod exchanges;
mod factoring;
mod harness;
mod membership;
mod sessions;
mod system_tables;
mod transactions;
mod writes;
