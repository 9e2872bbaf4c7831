//! The job that a computation is charged to.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{JobService, Share};

tokio::task_local! {
    static OWNER: ComputeOwner;
}

/// The computations of one owner sink through the levels together.
#[derive(Clone, Default)]
pub struct ComputeOwner {
    pub(super) share: Share,
    pub(super) age: u64,
    pub(super) service: Arc<Mutex<JobService>>,
}

impl ComputeOwner {
    /// A lower `age` is an older job. It must be the same on all nodes, so that they finish the same
    /// job first.
    pub fn new(share: Share, age: u64) -> Self {
        Self { share, age, service: Arc::default() }
    }

    /// Charges the computations that `future` starts to this owner.
    pub fn enclose_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        OWNER.scope(self, future)
    }

    pub fn get_current_share() -> Share {
        Self::get_current().share
    }

    /// A computation outside [`Self::enclose_future`] is a job of its own in [`Share::SYSTEM`].
    pub(super) fn get_current() -> Self {
        OWNER.try_with(Self::clone).ok().or_else(super::preemption::get_owner).unwrap_or_default()
    }
}
