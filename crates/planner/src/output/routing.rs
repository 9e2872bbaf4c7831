//! Turns the chosen candidate into a distributed plan: builds its routes and checks the time budget.

use std::collections::BTreeMap;

use cutwise_algebra::{DistributedPlan, ExchangeKind, Plan, RouteIndex};
use cutwise_topology::{Cut, Direction, Route};
use cutwise_types::{Error, NodeSet, Result, SqlState};

use crate::candidate::{Candidate, compute_hash};
use crate::cost::network::{Collective, Transfer};
use crate::output::simplify::simplify_operator;
use crate::planner::Planner;

/// Below this ratio of busy time to latency, no packing can beat one shallow tree.
const MIN_PACKING_RATIO: f64 = 0.15;
/// An exchange whose guessed size needs longer than this is measured before it is sent: it gets a
/// small `estimated_bytes`, so the executor aborts it at once if the guess was right.
const MAX_GUESSED_SECONDS: f64 = 2.0;

/// Advertised loads are seconds old, so they say little about the life of a longer transfer.
const LOAD_HORIZON_SECONDS: f64 = 1.5;
/// An exchange may exceed its estimate by this factor before the query is planned again.
pub const SIZE_TOLERANCE: u64 = 4;

pub struct RoutedPlan {
    pub plan: DistributedPlan,
    /// In the order of a preorder traversal of the plan.
    pub stages: Vec<Stage>,
    /// By the hash of each sub-plan. Empty unless an explanation is needed.
    pub estimates: BTreeMap<u64, OperatorEstimate>,
}

pub struct OperatorEstimate {
    pub row_count: f64,
    /// On the busiest node, without the operator's inputs.
    pub cpu_seconds: f64,
}

/// An exchange or a lookup, with the prediction for its route.
pub struct Stage {
    pub transfer: Transfer,
    /// The senders or the receivers, whichever are fewer.
    pub endpoints: NodeSet,
    pub row_count: f64,
    pub busy_seconds: f64,
    pub busiest_link_bytes: f64,
}

struct Router<'a> {
    planner: &'a Planner<'a>,
    /// The nodes that run an operator.
    participants: NodeSet,
    /// The first is a placeholder for the control route, which depends on the others.
    routes: Vec<Route>,
    stages: Vec<Stage>,
    estimates: BTreeMap<u64, OperatorEstimate>,
}

fn create_unreachable_error() -> Error {
    Error::new(SqlState::UNAVAILABLE, "a node that the query reads is unreachable")
}

/// `root` must be on the coordinator.
pub fn route_plan(planner: &Planner, root: &Candidate, homes: &NodeSet) -> Result<RoutedPlan> {
    let control_route = Route { trees: Vec::new() };
    let mut router = Router {
        planner,
        participants: homes.clone(),
        routes: vec![control_route],
        stages: Vec::new(),
        estimates: BTreeMap::new(),
    };
    let root = router.lower_candidate(root, &planner.coordinator_nodes)?;
    let Router { participants, mut routes, stages, estimates, .. } = router;
    let trees = routes.iter().flat_map(|route| &route.trees);
    let members =
        trees.fold(participants, |members, (tree, _)| members.union(&tree.list_members()));
    let context = planner.context;
    let tree = context.graph.build_shallow_tree(context.coordinator, &members, context.seed);
    routes[0].trees.push((tree.ok_or_else(create_unreachable_error)?, 1));
    Ok(RoutedPlan { plan: DistributedPlan { root, routes }, stages, estimates })
}

/// Refuses a plan whose known bytes cannot cross their cuts within the budget.
pub fn check_time_budget(planner: &Planner, stages: &[Stage]) -> Result<()> {
    let get_known_seconds = |Stage { transfer, .. }: &Stage| {
        transfer.busy_seconds * transfer.known_share * transfer.get_time_share()
    };
    let known_seconds: f64 = stages.iter().map(get_known_seconds).sum();
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let slowest = stages
        .iter()
        .max_by(|left, right| get_known_seconds(left).total_cmp(&get_known_seconds(right)));
    let Some(stage) = slowest.filter(|_| known_seconds > budget_seconds) else { return Ok(()) };
    let (cut, bytes) = find_bottleneck(planner, stage);
    let message = format!(
        "the cheapest plan must move {:.0} bytes across the {}, and needs {known_seconds:.3} s; \
         cutwise.max_query_time is {budget_seconds} s",
        bytes * stage.transfer.known_share,
        cut.format_description(planner.context.topology),
    );
    Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
}

/// Returns the cut that limits `stage`, and the bytes that cross it.
pub fn find_bottleneck(planner: &Planner, stage: &Stage) -> (Cut, f64) {
    let graph = planner.context.graph;
    let Some(Collective { root, terminals, direction, terminal_bytes, total_bytes }) =
        &stage.transfer.collective
    else {
        // Routed messages have no root, so this reports the endpoint with the fewest links.
        let endpoint =
            stage.endpoints.iter().min_by_key(|&node| graph.get_outgoing_edges(node).len());
        let endpoint: NodeSet = endpoint.into_iter().collect();
        let cut = graph.find_min_cut(&graph.get_nodes().difference(&endpoint), &endpoint);
        return (cut, stage.busiest_link_bytes);
    };
    let find_cut = |terminals: &NodeSet| {
        let mut cut = graph.find_cut_around(*root, terminals);
        if *direction == Direction::FromRoot {
            cut.links.iter_mut().for_each(|link| *link = (link.1, link.0));
        }
        cut
    };
    let farthest = NodeSet::single(planner.network.get_span(*root, terminals).farthest_terminal);
    let cuts = [(find_cut(&farthest), *terminal_bytes), (find_cut(terminals), *total_bytes)];
    let [first, second] = cuts;
    std::cmp::max_by(first, second, |(left, left_bytes), (right, right_bytes)| {
        (left_bytes / left.bytes_per_second).total_cmp(&(right_bytes / right.bytes_per_second))
    })
}

impl Router<'_> {
    fn lower_candidate(&mut self, candidate: &Candidate, active_nodes: &NodeSet) -> Result<Plan> {
        let mut plan = candidate.operator.clone();
        let mut input_nodes = &*candidate.nodes;
        if let (Some(transfer), Some(input)) = (&candidate.transfer, candidate.inputs.first()) {
            input_nodes = &input.nodes;
            let route_index = self.add_stage(transfer, input, &candidate.nodes)?;
            fill_transfer(
                &mut plan,
                self.choose_estimated_bytes(transfer, input),
                input,
                route_index,
            );
        }
        for (child, input) in plan.list_children_mut().into_iter().zip(&candidate.inputs) {
            *child = self.lower_candidate(input, input_nodes)?;
        }
        let plan = simplify_operator(plan);
        if self.planner.context.needs_explanation {
            let input_seconds: f64 =
                candidate.inputs.iter().map(|input| input.cost.compute_seconds).sum();
            self.estimates.entry(compute_hash(&plan)).or_insert(OperatorEstimate {
                row_count: candidate.profile.row_count,
                cpu_seconds: (candidate.cost.compute_seconds - input_seconds).max(0.0),
            });
        }
        if *candidate.nodes == *active_nodes {
            return Ok(plan);
        }
        Ok(Plan::At { nodes: NodeSet::clone(&candidate.nodes), input: Box::new(plan) })
    }

    /// Returns the size that the executor checks an exchange against. A long transfer of guessed
    /// size gets a small one, so that its senders report their true sizes instead of flooding a cut.
    fn choose_estimated_bytes(&self, transfer: &Transfer, input: &Candidate) -> u64 {
        let budget_ratio = self.planner.context.time_budget.as_secs_f64() / transfer.busy_seconds;
        // A single sender checks its size before it sends, so it can go ahead if the guess was too
        // high. Rounding may double the estimate.
        let unmeasured_share = match input.nodes.len() {
            1 => {
                (MAX_GUESSED_SECONDS / transfer.busy_seconds).min(budget_ratio)
                    / (2 * SIZE_TOLERANCE) as f64
            }
            _ => 0.0,
        };
        let share = match transfer.collective {
            Some(_) if budget_ratio < 1.0 => transfer.known_share.max(unmeasured_share),
            // Each sender of routed messages checks only its own bytes.
            None if budget_ratio < 1.0 => {
                budget_ratio / (SIZE_TOLERANCE * input.nodes.len() as u64) as f64
            }
            _ if transfer.known_share == 0.0 && transfer.busy_seconds > MAX_GUESSED_SECONDS => {
                unmeasured_share
            }
            _ => 1.0,
        };
        (transfer.total_bytes * share) as u64
    }

    fn add_stage(
        &mut self,
        transfer: &Transfer,
        input: &Candidate,
        receivers: &NodeSet,
    ) -> Result<RouteIndex> {
        let mut stage = Stage {
            transfer: transfer.clone(),
            endpoints: std::cmp::min_by_key(&*input.nodes, receivers, |nodes| nodes.len()).clone(),
            row_count: input.count_combined_rows(),
            busy_seconds: transfer.busy_seconds,
            busiest_link_bytes: (transfer.busy_seconds * self.planner.network.link_rate)
                .min(transfer.total_bytes),
        };
        // Routed messages have no root that could add up their sizes, so one sender that exceeded
        // its share confirms the prediction.
        if transfer.collective.is_none()
            && self.planner.estimator.find_observed_size(input).is_some()
        {
            stage.transfer.known_share = 1.0;
        }
        self.participants = self.participants.union(&input.nodes);
        let route_index = match &transfer.collective {
            Some(collective) => self.add_route(collective, &mut stage)?,
            None => 0,
        };
        self.stages.push(stage);
        Ok(route_index)
    }

    fn add_route(&mut self, collective: &Collective, stage: &mut Stage) -> Result<RouteIndex> {
        let context = self.planner.context;
        let is_large = stage.busy_seconds > MIN_PACKING_RATIO * stage.transfer.latency_seconds;
        let is_packed = is_large && self.planner.options.tree_packing;
        // Every member of a route sends a message, so a few terminals get a route of their own.
        if !is_packed
            && collective.root == context.coordinator
            && 2 * collective.terminals.len() > self.participants.len()
        {
            return Ok(0);
        }
        let route = if is_packed {
            let idle_graph =
                (stage.busy_seconds > LOAD_HORIZON_SECONDS).then(|| context.graph.without_loads());
            let packing = idle_graph
                .as_ref()
                .unwrap_or(context.graph)
                .pack_trees(&collective.to_demand(), context.seed);
            let (route, cost) = packing.ok_or_else(create_unreachable_error)?;
            stage.busy_seconds =
                stage.busy_seconds.max(cost.seconds - stage.transfer.latency_seconds);
            stage.busiest_link_bytes = cost.busiest_link_bytes;
            route
        } else {
            let tree = context.graph.build_shallow_tree(
                collective.root,
                &collective.terminals,
                context.seed,
            );
            Route { trees: vec![(tree.ok_or_else(create_unreachable_error)?, 1)] }
        };
        Ok(self.routes.iter().position(|existing| *existing == route).unwrap_or_else(|| {
            self.routes.push(route);
            self.routes.len() - 1
        }))
    }
}

fn fill_transfer(
    plan: &mut Plan,
    estimated_bytes: u64,
    input: &Candidate,
    route_index: RouteIndex,
) {
    match plan {
        Plan::Exchange(exchange) => {
            exchange.estimated_bytes = estimated_bytes.min(1 << 50).next_power_of_two();
            exchange.senders = NodeSet::clone(&input.nodes);
            exchange.fingerprint = input.get_fingerprint();
            if let ExchangeKind::Reduce { route, .. } | ExchangeKind::Broadcast { route } =
                &mut exchange.kind
            {
                *route = route_index;
            }
        }
        Plan::Lookup(lookup) => lookup.route = route_index,
        _ => {}
    }
}
