//! A plan as a graph of stages.
//!
//! A *pipeline* is a tree of local operators. A *stage* is one pipeline, and the collective operator
//! that consumes its rows, if there is one. All stages of a rank start at once, and each waits only
//! for the stages that its pipeline reads.

mod backlog;
mod computation;
mod delegation;
mod duplicates;
mod graph;
mod pipeline;
mod profile;
mod reuse;
mod spill;
mod suspension;

pub(crate) use self::backlog::{Backlog, BacklogEntry, Work};
pub(crate) use self::computation::Computation;
pub use self::delegation::DelegationMode;
pub(crate) use self::delegation::{Delegation, Delegations, serve_delegations};
pub(crate) use self::duplicates::RunningScans;
pub(crate) use self::graph::{Stage, StageGraph, StageId};
pub(crate) use self::pipeline::{OutputSize, Overflow, Pipeline, StageOutput, StageOutputs};
pub(crate) use self::profile::{
    Profiler, get_operator_profiler, record_second_run, update_stage_record,
};
pub use self::reuse::CacheMode;
pub(crate) use self::reuse::{OutputEntry, compute_output_name};
pub(crate) use self::spill::{SpillWriter, SpilledBlock, SpilledRows, compute_block_bytes};
pub(crate) use suspension::PipelineTask;
