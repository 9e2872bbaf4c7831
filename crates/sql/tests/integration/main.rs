//! Tests of binding. Query results are tested against PostgreSQL's in crates/differential.

mod catalog;
mod limits;
mod plans;
mod statements;
