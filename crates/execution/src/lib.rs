//! Evaluates a distributed plan on every rank of its job.

mod exchange;
mod executor;
mod export;
mod interpreter;
mod marginals;
mod program;
mod recursion;
mod stage;

pub use exchange::{ObservedSizes, RankSizes, SHARED_ROWS_CONTEXT, SizeLog};
pub use executor::RankExecutor;
pub use export::{ExportProgress, ExportStore, ResultStorage, SpooledRows, is_gather};
pub use program::{
    QueryProgram, SizeCheck, SizingProgram, SizingResult, compute_shape, needs_central_tree,
};
pub use stage::CacheMode;
