//! A schedule in which joins race with the registration of new keys, and with new epochs.

use std::time::Duration;

use cutwise_types::NodeId;
use rand::RngExt;

use super::{Scenario, retry_statement};
use crate::faults::{Fault, choose_node};
use crate::model::{Change, NULL_METER, QueryShape, scatter_meter};

/// Enough that a join gains from the holder index.
const METERS_PER_NODE: i64 = 500;
const BURST_COUNT: usize = 14;
const SHAPES: [QueryShape; 3] = [QueryShape::Join, QueryShape::AntiJoin, QueryShape::DistinctCount];

impl Scenario {
    pub(super) async fn run_new_key_schedule(&mut self) -> Result<(), String> {
        let clients = self.clients.clone();
        for node in self.topology.list_nodes().iter() {
            let first = node.index() as i64 * METERS_PER_NODE;
            let change = Change::InsertRange { first, end: first + METERS_PER_NODE };
            retry_statement(|| clients.run_write(node, change)).await?;
        }
        retry_statement(|| async { Some(clients.run_sql(NodeId(0), "ANALYZE").await?.map(drop)) })
            .await?;
        let mut active_fault = None;
        for _ in 0..BURST_COUNT {
            self.start_key_burst();
            self.sleep_randomly(0..300).await;
            if let Some(fault) = active_fault.take_if(|_| self.random.random_bool(0.6)) {
                self.repair_fault(&fault).await?;
            } else if active_fault.is_none() && self.random.random_bool(0.15) {
                let fault = Fault::generate(&mut self.random, &self.topology, false);
                self.inject_fault_without_burst(active_fault.insert(fault));
            }
            self.sleep_randomly(0..4000).await;
        }
        match active_fault {
            Some(fault) => self.repair_fault(&fault).await,
            None => Ok(()),
        }
    }

    /// Several nodes gain each of a few meters at about the same time. Half of the meters are new.
    fn start_key_burst(&mut self) {
        let nodes = self.topology.list_nodes();
        let end = 2 * nodes.len() as i64 * METERS_PER_NODE;
        let mut meters = [(); 6].map(|()| scatter_meter(self.random.random_range(0..end)));
        meters[0] = NULL_METER;
        let duration = Duration::from_millis([20, 150, 600][self.random.random_range(0..3)]);
        for _ in 0..self.random.random_range(1..12) {
            let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());
            let meter = meters[self.random.random_range(0..meters.len())];
            let change = Change::generate_for_meter(&mut self.random, meter, false);
            let delay = tokio::time::sleep(duration.mul_f64(self.random.random()));
            self.statements.spawn(async move {
                delay.await;
                clients.run_write(node, change).await;
            });
        }
        for shape in SHAPES {
            let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());
            let delay = tokio::time::sleep(duration.mul_f64(self.random.random_range(0.0..1.5)));
            self.statements.spawn(async move {
                delay.await;
                clients.run_query(node, shape, false).await;
            });
        }
    }
}
