//! Where the time of a query went: its phases, the shares of each activity, and its critical path.
//!
//! Each node keeps the logs of its latest ranks, and sends nothing while a job runs. A trace is
//! gathered afterwards: summaries merge up the job's control tree, and a second request follows the
//! critical path backward from the answer. Each parent aligns its children's clocks with its own by
//! the messages that both logged, so no wall clock is read.

mod clock;
mod gathering;
mod job_trace;
mod path;
mod query_trace;
mod report;
mod stalls;
mod steps;
mod store;
mod summary;

pub use cutwise_runtime::trace::Microseconds;
pub use job_trace::{JobTrace, Phase, Shares};
pub use path::PathStep;
pub use query_trace::{Delay, QueryTrace};
pub use report::format_time;
pub use steps::{QueryRecorder, Step, StepIndex, Suspect, list_suspects};
pub use store::{RankRecord, TraceStore};
pub use summary::{Activity, RankSummary, Span, StageSummary};
