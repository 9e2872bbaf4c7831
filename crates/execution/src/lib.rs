//! Jobs, snapshots and the interpreter of distributed plans.
//!
//! A *job* runs one program on the members of a control tree, over one snapshot. Each member is a
//! *rank*: a home, whose work runs on a replica while the home is down. Any fault fails the whole
//! job, and the coordinator starts another on the surviving links.

mod admission;
mod exchange;
mod executor;
mod interpreter;
mod job;
mod marginals;
mod mesh_view;
mod metadata;
mod query;
mod recursion;
mod requests;

pub use admission::{Admission, AdmissionLimits, QueryPermit};
pub use executor::{Executor, ExecutorConfig};
pub use query::{
    Measurements, QueryMetrics, QueryOptions, QueryOutput, QueryRecord, QueryRequest,
    SnapshotOverlay,
};
