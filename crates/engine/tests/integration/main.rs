//! Tests of SQL sessions on an in-process cluster.

mod compatibility;
mod equal_values;
mod exchanges;
mod factoring;
mod harness;
mod membership;
mod outages;
mod overload;
mod replica_changes;
mod roles;
mod sessions;
mod system_tables;
mod transactions;
mod writes;
