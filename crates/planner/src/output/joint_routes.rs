//! Routes the long transfers between two nodes that start with the query around each other.

use cutwise_topology::{Route, RouteCost};
use itertools::Itertools;

use crate::alternative::PlanAlternative;
use crate::cost::network::Collective;
use crate::planner::Planner;

/// A transfer is long if its busiest link takes this many times its latency.
const LONG_TRANSFER_RATIO: f64 = 2.0;
/// A transfer starts with the query if the transfers below it take at most this share of its time.
const MAX_EARLIER_SHARE: f64 = 0.25;
/// Bounds the CPU time to about 50 ms on 640 nodes.
const MAX_TRANSFER_COUNT: usize = 16;

pub struct JointRoutes<'a>(Vec<(&'a Collective, (Route, RouteCost))>);

impl<'a> JointRoutes<'a> {
    /// `root` is a tree.
    pub fn new(planner: &Planner, root: &'a PlanAlternative) -> Self {
        let mut collectives = Vec::new();
        collect_first_transfers(root, &mut collectives);
        collectives.truncate(MAX_TRANSFER_COUNT);
        if collectives.len() < 2 || !planner.options.tree_packing {
            return Self(Vec::new());
        }
        let demands = collectives.iter().map(|collective| collective.to_demand()).collect_vec();
        let routes =
            planner.context.graph.without_loads().route_jointly(&demands, planner.context.seed);
        Self(collectives.into_iter().zip(routes.unwrap_or_default()).collect())
    }

    pub fn find_route(&self, collective: &Collective) -> Option<(Route, RouteCost)> {
        let entry = self.0.iter().find(|entry| std::ptr::eq(entry.0, collective))?;
        Some(entry.1.clone())
    }
}

fn collect_first_transfers<'a>(
    alternative: &'a PlanAlternative,
    collectives: &mut Vec<&'a Collective>,
) {
    if let (Some(transfer), [input]) = (&alternative.transfer, &alternative.inputs[..])
        && let Some(collective) = &transfer.collective
        && collective.terminals.len() == 1
        && collective.total_bytes >= transfer.total_bytes
        && transfer.busy_seconds > LONG_TRANSFER_RATIO * transfer.latency_seconds
        && input.cost.transfer_seconds <= MAX_EARLIER_SHARE * transfer.busy_seconds
    {
        collectives.push(collective);
    }
    alternative.inputs.iter().for_each(|input| collect_first_transfers(input, collectives));
}
