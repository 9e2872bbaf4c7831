//! Decomposition, placement and routing of queries. The planner performs no I/O.

mod context;
pub mod hypergraph;

pub use context::{
    Explanation, ObservedSize, PlannedQuery, PlannerOptions, PlanningContext, Prediction,
};
use cutwise_algebra::{Combine, DistributedPlan, Exchange, ExchangeKind, Plan};
use cutwise_topology::Route;
use cutwise_types::{Error, NodeSet, Result, SqlState};

/// Distributes the normalized logical `plan`. Its rows arrive at the coordinator.
pub fn plan_query(plan: &Plan, context: &PlanningContext) -> Result<PlannedQuery> {
    let homes = plan.list_scans().iter().fold(NodeSet::new(), |all, scan| all.union(&scan.homes));
    let tree = context
        .graph
        .build_shallow_tree(context.coordinator, &homes, context.seed)
        .ok_or_else(|| Error::new(SqlState::UNAVAILABLE, "a scanned home is unreachable"))?;
    let routes = vec![Route { trees: vec![(tree, 1)] }];
    let plan = DistributedPlan { root: gather_scans(plan.clone()), routes };
    let explanation = context.needs_explanation.then(|| Explanation {
        lines: plan.root.to_string().lines().map(str::to_owned).collect(),
        bottleneck: None,
        lower_bound: context.graph.compute_lower_bound(context.coordinator, &homes, 0.0),
    });
    Ok(PlannedQuery { plan, prediction: Prediction::default(), explanation })
}

fn find_scan_homes(plan: &Plan) -> Option<NodeSet> {
    match plan {
        Plan::Scan(scan) => Some(scan.homes.clone()),
        Plan::Filter { input, .. } | Plan::Project { input, .. } => find_scan_homes(input),
        _ => None,
    }
}

fn gather_scans(plan: Plan) -> Plan {
    let Some(senders) = find_scan_homes(&plan) else { return plan.map_children(gather_scans) };
    let kind = ExchangeKind::Reduce { route: 0, combine: Combine::Concatenate };
    let exchange =
        Exchange { input: plan, senders, kind, estimated_bytes: 1 << 24, fingerprint: 0 };
    Plan::Exchange(Box::new(exchange))
}
