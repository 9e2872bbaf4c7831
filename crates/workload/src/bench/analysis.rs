//! Reads rounds and bytes from the output of `EXPLAIN ANALYZE`.

use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use tokio_postgres::Client;

use super::connections::Pools;
use super::run_statement;
use crate::bundle::Query;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Analysis {
    pub measured_rounds: f64,
    pub predicted_rounds: Option<f64>,
    /// The bound of the bundle or, if it states none, of the planner.
    pub bound_rounds: Option<f64>,
    pub busiest_link_bytes: Option<f64>,
    pub total_bytes: Option<f64>,
}

impl Analysis {
    /// Runs the query. Returns `None` if the server does not report rounds.
    pub async fn measure_query(
        client: &Client,
        query: &Query,
    ) -> Result<Option<Self>, tokio_postgres::Error> {
        let (_, rows) = run_statement(client, &format!("EXPLAIN ANALYZE {}", query.sql)).await?;
        let find_number = |label: &str| {
            let rest = rows
                .iter()
                .flatten()
                .flatten()
                .find_map(|line| line.trim_start().strip_prefix(label))?;
            rest.split([' ', ',']).find_map(|word| word.parse().ok())
        };
        Ok(find_number("Measured rounds:").map(|measured_rounds| Self {
            measured_rounds,
            predicted_rounds: find_number("Predicted rounds:"),
            bound_rounds: query.bound_rounds.or_else(|| find_number("Lower bound:")),
            busiest_link_bytes: find_number("Measured busiest link:"),
            total_bytes: find_number("Measured bytes on all links:"),
        }))
    }

    /// Returns `None` for a query that needs no link.
    pub fn get_bound_ratio(&self) -> Option<f64> {
        self.bound_rounds.filter(|&bound| bound > 0.0).map(|bound| self.measured_rounds / bound)
    }
}

pub(super) async fn analyze_query(
    pools: &Pools,
    query: &Query,
    timeout: Duration,
) -> Option<Analysis> {
    let measure = async |client: &Client| Analysis::measure_query(client, query).await;
    pools.run_before(&query.node, Instant::now() + timeout, measure).await.ok()?
}
