//! Runs a query: plans each attempt, and evaluates the plan on every rank of its job.

mod exchange;
mod executor;
mod interpreter;
mod marginals;
mod query;
mod recursion;
mod stage;

pub use cutwise_job::{
    Admission, AdmissionLimits, JobNodeConfig as ExecutorConfig, QueryPermit, RowSummaries,
    RowSummary, SnapshotOverlay, are_definitions_current, is_binding_valid,
};
pub use executor::Executor;
pub use query::{
    Measurements, QueryMetrics, QueryOptions, QueryOrigin, QueryOutput, QueryRecord, QueryRequest,
    format_node_names,
};
pub use stage::{CacheMode, StageProfile};
