//! Differential testing: seeded scenarios run on an in-process cluster and on one PostgreSQL server
//! that holds all rows, and each difference is shrunk to a sqllogictest file.

mod cases;
mod cluster;
mod comparison;
mod database;
mod generator;
mod logic_test;
mod postgres;
mod repetitions;
mod shrink;

pub use cases::run_cases;
pub use cluster::{Cluster, ClusterShape};
pub use comparison::{Difference, Tally, run_scenario};
pub use database::{Answer, Database};
pub use generator::Scenario;
pub use logic_test::{complete_logic_test, format_logic_test, run_logic_test};
pub use postgres::Postgres;
pub use shrink::shrink_difference;
