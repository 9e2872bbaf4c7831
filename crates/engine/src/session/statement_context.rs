//! The state of one statement. Each statement and each attempt replaces it as a whole.

use std::sync::Arc;

use cutwise_cluster::ClusterChange;
use tokio::time::Instant;

use crate::query::readable_nodes::ExcludedHomes;

pub(crate) struct StatementContext {
    /// A session's statements have increasing numbers, from 1.
    pub number: u64,
    pub text: Arc<str>,
    pub start_time: Instant,
    /// Whether the statement is the only write of an implicit transaction.
    pub is_whole_transaction: bool,
    pub attempt: Attempt,
}

/// What one attempt of a statement keeps across its restarts.
#[derive(Default)]
pub(crate) struct Attempt {
    pub excluded_homes: ExcludedHomes,
    /// An optimization barrier keeps filters and aggregates out of a join, so a statement first runs
    /// without any.
    pub omits_optional_barriers: bool,
    /// The savepoint that a routed transaction's home creates before a run without barriers.
    pub barrier_free_savepoint_id: Option<u64>,
    pub cluster_change: ClusterChange,
}

impl StatementContext {
    pub fn new(number: u64, text: Arc<str>) -> Self {
        let (start_time, attempt) = (Instant::now(), Attempt::default());
        Self { number, text, start_time, is_whole_transaction: false, attempt }
    }
}
