//! What the ranks on a node tell its admission control.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The base-4 logarithm of a query's predicted milliseconds of CPU and link time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CostClass(pub u8);

impl CostClass {
    /// A query's fixed cost on all nodes makes smaller predictions alike.
    const MIN_MILLISECONDS: u64 = 4;

    pub fn from_seconds(seconds: f64) -> Self {
        Self(((seconds * 1e3) as u64).max(Self::MIN_MILLISECONDS).ilog(4) as u8)
    }
}

pub trait LoadRecorder: Send + Sync {
    /// Counts a running rank until the result is dropped. `is_new_query` if the rank announces another
    /// coordinator's new query.
    fn record_rank(self: Arc<Self>, cost: CostClass, is_new_query: bool) -> Box<dyn Send>;
}
