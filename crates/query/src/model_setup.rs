//! Compiles the stages of a factor model on all its homes, and exchanges their residuals, before a
//! query needs them.

use cutwise_types::{NodeId, Result};

use crate::{Executor, Mode, QueryRequest, QueryRun};

impl Executor {
    /// Returns the node that refreshes metadata, and is the root of each model's tree.
    pub fn find_leader(&self) -> NodeId {
        self.state.ranks.metadata.find_leader()
    }

    /// Runs `request`, which calls `marginals`, with background priority and without fences. Returns
    /// false, and starts nothing, if its holder index is not complete.
    pub async fn prepare_model(&self, request: QueryRequest) -> Result<bool> {
        if self.state.ranks.metadata.name_indexes(&request.plan).is_err() {
            return Ok(false);
        }
        let mode = Mode::Setup { query_count: 1, max_seconds: f64::INFINITY };
        Box::pin(QueryRun::new(&self.state, &request, mode).run_attempts(mode)).await?;
        Ok(true)
    }
}
