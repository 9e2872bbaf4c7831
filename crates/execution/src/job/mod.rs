//! Starting, pinning, failing and finishing a job.
//!
//! The header travels down the control tree. Each rank pins and fences its fragments on arrival and
//! starts the program. Pin reports merge up the tree, and the release comes down. A rank stays until
//! its subtree has finished, so that the loss of any rank is noticed by its parent.

mod binding;
mod coordinator;
mod dispatch;
mod failure;
mod hosts;
mod identifiers;
mod outbox;
mod pins;
mod program_cache;
mod rank;
mod registry;
mod retry_queue;
mod wire;

pub(crate) use binding::is_binding_valid;
pub(crate) use coordinator::{Job, run_job};
pub(crate) use dispatch::dispatch_messages;
pub(crate) use failure::{ExchangeSize, Failure, JobResult};
pub(crate) use hosts::RetryState;
pub(crate) use identifiers::{JobId, JobIdGenerator, Priority};
pub(crate) use program_cache::{Digest, ProgramCache};
pub(crate) use rank::Rank;
pub(crate) use registry::Registry;
pub(crate) use retry_queue::RetryQueue;
pub(crate) use wire::Program;
