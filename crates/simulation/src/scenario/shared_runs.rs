//! A schedule in which identical or different queries arrive at one node between writes, and some are cancelled.

use std::time::Duration;

use cutwise_types::{NodeId, SqlState};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::{Scenario, retry_statement};
use crate::faults::{Fault, choose_node};

const BURST_COUNT: usize = 8;
const QUERIES_PER_BURST: usize = 16;
/// Has no privilege on any table.
const DENIED_ROLE: &str = "guest";

impl Scenario {
    pub(super) async fn run_shared_run_schedule(
        &mut self,
        start_burst: fn(&mut Self),
    ) -> Result<(), String> {
        let clients = self.clients.clone();
        let text = format!(
            "DROP ROLE IF EXISTS {DENIED_ROLE}; CREATE ROLE {DENIED_ROLE} PASSWORD 'password of guest'"
        );
        retry_statement(|| async { Some(clients.run_sql(NodeId(0), &text).await?.map(drop)) })
            .await?;
        self.run_bursts_between_faults(start_burst).await
    }

    /// Injects one fault at a time.
    pub(super) async fn run_bursts_between_faults(
        &mut self,
        start_burst: fn(&mut Self),
    ) -> Result<(), String> {
        let mut active_fault = None;
        for _ in 0..BURST_COUNT {
            start_burst(self);
            self.sleep_randomly(0..300).await;
            if let Some(fault) = active_fault.take_if(|_| self.random.random_bool(0.6)) {
                self.repair_fault(&fault).await?;
            } else if active_fault.is_none() && self.random.random_bool(0.25) {
                let fault = Fault::generate(&mut self.random, &self.topology, false);
                self.inject_fault_without_burst(active_fault.insert(fault));
            }
            self.sleep_randomly(0..2000).await;
        }
        match active_fault {
            Some(fault) => self.repair_fault(&fault).await,
            None => Ok(()),
        }
    }

    pub(super) fn start_burst_at_one_node(&mut self, are_identical: bool) {
        let nodes = self.topology.list_nodes();
        let (coordinator, shape) = (choose_node(&mut self.random, &nodes), self.choose_shape());
        let duration = Duration::from_millis([20, 150, 600][self.random.random_range(0..3)]);
        for node in nodes.difference(&self.empty_nodes).iter() {
            let (clients, change) = (self.clients.clone(), self.generate_change(node));
            let delay = sleep(duration.mul_f64(self.random.random()));
            self.statements.spawn(async move {
                delay.await;
                clients.run_write(node, change).await;
            });
        }
        for _ in 0..QUERIES_PER_BURST {
            let clients = self.clients.clone();
            let shape = if are_identical { shape } else { self.choose_shape() };
            let delay = sleep(duration.mul_f64(self.random.random_range(0.0..1.5)));
            let cancellation_delay = match self.random.random_bool(0.25) {
                true => self.choose_delay(0..200),
                false => Duration::MAX,
            };
            self.statements.spawn(async move {
                delay.await;
                let query = clients.run_query(coordinator, shape, false);
                timeout(cancellation_delay, query).await.ok();
            });
        }
        let (clients, delay) =
            (self.clients.clone(), sleep(duration.mul_f64(self.random.random())));
        self.statements.spawn(async move {
            delay.await;
            let text = format!("SET cutwise.content_cache = 'all'; {}", shape.format_sql());
            if let Some((result, _)) = clients.run_sql_as(DENIED_ROLE, coordinator, &text).await {
                let state = result.err().map(|error| error.state);
                assert!(
                    matches!(state, Some(SqlState::INSUFFICIENT_PRIVILEGE | SqlState::UNAVAILABLE)),
                    "the query of role {DENIED_ROLE} ended with {state:?}"
                );
            }
        });
    }
}
