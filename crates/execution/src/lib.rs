//! Evaluates a distributed plan on every rank of its job.

mod exchange;
mod executor;
mod export;
mod interpreter;
mod marginals;
mod program;
mod recursion;
mod stage;

pub use exchange::{ObservedSizes, RankSizes, SizeLog};
pub use executor::RankExecutor;
pub use export::{ExportProgress, ExportStore, ResultStorage, SpooledRows, is_gather};
pub use program::{
    QueryProgram, RetainedOutput, RetainedOutputs, RowDirectory, RowLocation, RowsByHome,
    SizeCheck, SizingProgram, SizingResult, compute_shape, decode_row_directory, find_named_home,
    needs_central_tree,
};
pub use stage::{CacheMode, DelegationMode};
