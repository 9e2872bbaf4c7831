//! A schedule in which chains of writes cross the cluster during queries that read only some of them.

use rand::RngExt;
use tokio::time::sleep;

use super::Scenario;
use crate::faults::choose_node;
use crate::model::QueryShape;

const CHAIN_COUNT: usize = 3;
const CHAIN_LENGTH: usize = 6;
const QUERIES_PER_BURST: usize = 5;

impl Scenario {
    pub(super) async fn run_narrow_fence_schedule(&mut self) -> Result<(), String> {
        self.run_bursts_between_faults(Self::start_filtered_queries).await
    }

    /// Each write of a chain begins when the previous one is acknowledged. About half are on the
    /// coordinator, which pins first.
    fn start_filtered_queries(&mut self) {
        let homes = self.topology.list_nodes().difference(&self.empty_nodes);
        let coordinator = choose_node(&mut self.random, &homes);
        for _ in 0..CHAIN_COUNT {
            let (clients, delay) = (self.clients.clone(), sleep(self.choose_delay(0..40)));
            let writes = [(); CHAIN_LENGTH].map(|()| {
                let node = choose_node(&mut self.random, &homes);
                let node = if self.random.random_bool(0.4) { coordinator } else { node };
                (node, self.generate_change(node))
            });
            self.statements.spawn(async move {
                delay.await;
                for (node, change) in writes {
                    clients.run_write(node, change).await;
                }
            });
        }
        for _ in 0..QUERIES_PER_BURST {
            let (clients, delay) = (self.clients.clone(), sleep(self.choose_delay(0..300)));
            let steps = [0..4, 2..7, 1..3, 2..9].map(|range| self.random.random_range(range));
            let has_two_scans = self.random.random();
            self.statements.spawn(async move {
                delay.await;
                let mut number = clients.history.lock().writes.len().saturating_sub(CHAIN_COUNT);
                let bounds = steps.map(|step: usize| {
                    number += step;
                    number
                });
                let windows = [(bounds[0], bounds[1]), (bounds[2], bounds[3])];
                let shape = QueryShape::Windows { windows, has_two_scans };
                clients.run_query(coordinator, shape, false).await;
            });
        }
    }
}
