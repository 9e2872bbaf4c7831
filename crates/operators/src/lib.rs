//! Synchronous, vectorized relational operators over the rows of one node.
//!
//! [`execute_local`] runs a whole subtree, and [`apply_operator`] one operator. A large aggregate
//! also uses the node's idle cores. The only I/O is to spill files. No result depends on the order in
//! which input rows arrive.

mod aggregate;
mod collector;
mod context;
mod execute;
mod frequencies;
mod join;
mod keys;
mod limits;
mod ordered;
mod parallel;
mod profile;
mod relation;
mod runtime_filter;
mod scan;
mod sort;
mod spill;
mod stream;
mod summary;
mod unnest;
mod window;

pub use context::{LocalContext, NodeResources};
pub use cutwise_runtime::{MemoryBudget, Reservation};
pub use execute::{apply_operator, combine_batches, execute_local, stream_local, stream_selection};
pub use keys::RowSet;
pub use limits::OperatorLimits;
pub use ordered::{estimate_streamed_row_count, streams_in_time_order};
pub use profile::{OperatorKey, OperatorProfile, OperatorProfiler};
pub use relation::{Relation, RowSource};
pub use runtime_filter::KeySelection;
pub use scan::{CacheStatistics, PartialCache, ScanSummary, measure_scan};
pub use spill::{SpillDirectory, SpillFile, SpillStorage, convert_io_error};
pub use summary::{FragmentSummary, summarize_fragment};
