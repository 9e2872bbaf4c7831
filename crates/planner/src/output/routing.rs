//! Turns the chosen alternative into a distributed plan: builds its routes and checks the time budget.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{DistributedPlan, ExchangeKind, Join, Plan, RouteIndex, Shuffle, SizeLimit};
use cutwise_topology::{Cut, Direction, GraphChanges, Route, ShuffleDemand};
use cutwise_types::{Error, NodeSet, Result, SqlState};

use crate::alternative::{PlanAlternative, compute_hash};
use crate::cost::Cost;
use crate::cost::network::{Collective, Transfer};
use crate::output::column_names::ColumnNames;
use crate::output::joint_routes::JointRoutes;
use crate::output::limits::choose_size_limit;
use crate::output::simplify::simplify_operator;
use crate::output::transfers::replace_reductions;
use crate::planner::Planner;

/// Below this ratio of busy time to latency, no packing can beat one shallow tree.
const MIN_PACKING_RATIO: f64 = 0.15;
/// Advertised loads are seconds old, so they say little about the life of a longer transfer.
const LOAD_HORIZON_SECONDS: f64 = 1.5;

pub struct RoutedPlan {
    pub plan: DistributedPlan,
    pub column_names: ColumnNames,
    /// In the order of a preorder traversal of the plan.
    pub exchanges: Vec<RoutedExchange>,
    /// By the hash of each sub-plan. Empty unless an explanation is needed.
    pub estimates: BTreeMap<u64, OperatorEstimate>,
}

pub struct OperatorEstimate {
    pub row_count: f64,
    /// On the busiest node, without the operator's inputs.
    pub cpu_seconds: f64,
}

/// An exchange or a lookup, with the prediction for its route.
pub struct RoutedExchange {
    pub transfer: Transfer,
    /// The senders or the receivers, whichever are fewer.
    pub endpoints: NodeSet,
    /// The first join that reads the rows.
    pub join: Option<Join>,
    pub row_count: f64,
    /// Whether an earlier attempt has measured the encoded size of the rows.
    pub is_measured: bool,
    pub busy_seconds: f64,
    pub busiest_link_bytes: f64,
}

struct Router<'a> {
    planner: &'a Planner<'a>,
    plan_cost: Cost,
    joint_routes: JointRoutes<'a>,
    /// The nodes that run an operator.
    participants: NodeSet,
    /// The first is a placeholder for the control route, which depends on the others.
    routes: Vec<Route>,
    exchanges: Vec<RoutedExchange>,
    estimates: BTreeMap<u64, OperatorEstimate>,
}

fn create_unreachable_error() -> Error {
    Error::new(SqlState::UNAVAILABLE, "a node that the query reads is unreachable")
}

/// Fails unless the coordinator reaches all `homes`. Otherwise costs would be infinite.
pub fn check_reachability(planner: &Planner, homes: &NodeSet) -> Result<()> {
    let context = planner.context;
    let is_reachable = |home| context.graph.get_hop_count(context.coordinator, home).is_some();
    homes.iter().all(is_reachable).then_some(()).ok_or_else(create_unreachable_error)
}

/// `root` must be on the coordinator.
pub fn route_plan(
    planner: &Planner,
    root: &PlanAlternative,
    homes: &NodeSet,
) -> Result<RoutedPlan> {
    let control_route = Route { trees: Vec::new() };
    let (plan_cost, root) = (root.cost, &*replace_reductions(planner, root));
    let mut router = Router {
        planner,
        plan_cost,
        joint_routes: JointRoutes::new(planner, root),
        participants: homes.clone(),
        routes: vec![control_route],
        exchanges: Vec::new(),
        estimates: BTreeMap::new(),
    };
    let root = router.lower_alternative(root, &planner.coordinator_nodes)?;
    let Router { participants, mut routes, exchanges, estimates, .. } = router;
    let trees = routes.iter().flat_map(|route| &route.trees);
    let members =
        trees.fold(participants, |members, (tree, _)| members.union(&tree.list_members()));
    let context = planner.context;
    let tree = context.graph.build_shallow_tree(context.coordinator, &members, context.seed);
    routes[0].trees.push((tree.ok_or_else(create_unreachable_error)?, 1));
    Ok(RoutedPlan {
        column_names: ColumnNames::new(&root, context),
        plan: DistributedPlan { root, routes },
        exchanges,
        estimates,
    })
}

/// Returns the cut that limits `exchange`, and the bytes that cross it.
pub fn find_bottleneck(planner: &Planner, exchange: &RoutedExchange) -> (Cut, f64) {
    let graph = planner.context.graph;
    let Some(Collective { root, terminals, direction, terminal_bytes, total_bytes, .. }) =
        &exchange.transfer.collective
    else {
        // Routed messages have no root, so this reports the endpoint with the fewest links.
        let endpoint =
            exchange.endpoints.iter().min_by_key(|&node| graph.get_outgoing_edges(node).len());
        let endpoint: NodeSet = endpoint.into_iter().collect();
        let cut = graph.find_min_cut(&graph.get_nodes().difference(&endpoint), &endpoint);
        let byte_count = match exchange.endpoints.len() {
            1 => (exchange.busy_seconds * cut.bytes_per_second).min(exchange.transfer.total_bytes),
            _ => exchange.busiest_link_bytes,
        };
        return (cut, byte_count);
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
    fn lower_alternative(
        &mut self,
        alternative: &PlanAlternative,
        active_nodes: &NodeSet,
    ) -> Result<Plan> {
        let mut plan = alternative.operator.clone();
        let mut input_nodes = &*alternative.nodes;
        if let (Some(transfer), Some(input)) = (&alternative.transfer, alternative.inputs.first()) {
            input_nodes = &input.nodes;
            let route_index = self.add_exchange(transfer, input, &alternative.nodes)?;
            let is_packed = self.routes[route_index].trees.len() > 1;
            let exchange = self.exchanges.last().expect("the exchange was just added");
            let limit =
                choose_size_limit(self.planner, self.plan_cost, &plan, exchange, input, is_packed)?;
            fill_transfer(&mut plan, limit, input, route_index);
            if let Plan::Exchange(exchange) = &mut plan
                && let ExchangeKind::Shuffle(shuffle) = &mut exchange.kind
            {
                self.schedule_shuffle(shuffle, &input.nodes, transfer)?;
            }
        }
        let first_input_index = self.exchanges.len();
        for (child, input) in plan.list_children_mut().into_iter().zip(&alternative.inputs) {
            *child = self.lower_alternative(input, input_nodes)?;
        }
        if let Plan::Join(join) = &alternative.operator {
            for exchange in &mut self.exchanges[first_input_index..] {
                exchange.join.get_or_insert_with(|| Join::clone(join));
            }
        }
        let plan = simplify_operator(plan);
        if self.planner.context.needs_explanation {
            let input_seconds: f64 =
                alternative.inputs.iter().map(|input| input.cost.compute_seconds).sum();
            self.estimates.entry(compute_hash(&plan)).or_insert(OperatorEstimate {
                row_count: alternative.profile.row_count,
                cpu_seconds: (alternative.cost.compute_seconds - input_seconds).max(0.0),
            });
        }
        if *alternative.nodes == *active_nodes {
            return Ok(plan);
        }
        Ok(Plan::At { nodes: NodeSet::clone(&alternative.nodes), input: Box::new(plan) })
    }

    /// Fills in the graph and the steps of `shuffle`, and makes its relays participants.
    fn schedule_shuffle(
        &mut self,
        shuffle: &mut Shuffle,
        senders: &Rc<NodeSet>,
        transfer: &Transfer,
    ) -> Result<()> {
        let (context, network) = (self.planner.context, &self.planner.network);
        let (_, hop_count) = network.measure_shuffle_path(senders, &shuffle.partitions.receivers);
        let wave_count = network.choose_wave_count(transfer.busy_seconds, hop_count);
        let forced_count = self.planner.policy.get_forced_wave_count(self.exchanges.len());
        let wave_count = wave_count.max(forced_count.unwrap_or(0.0));
        shuffle.wave_count = wave_count as u16;
        let step_seconds =
            (transfer.busy_seconds / wave_count).max(network.find_least_step_seconds());
        shuffle.step_milliseconds = (1e3 * step_seconds).ceil() as u16;
        shuffle.changes = GraphChanges::new(context.topology, context.graph);
        // Most nodes would be relays anyway, so the plan does not wait for the trees.
        let mut members = context.graph.list_reachable(context.coordinator);
        if 2 * senders.union(&shuffle.partitions.receivers).len() < members.len() {
            let Shuffle { changes, partitions, .. } = &*shuffle;
            let trees =
                ShuffleDemand { changes, senders, partitions }.compute_trees(context.topology);
            members = trees.ok_or_else(create_unreachable_error)?.members.clone();
        }
        self.participants = self.participants.union(&members);
        Ok(())
    }

    fn add_exchange(
        &mut self,
        transfer: &Transfer,
        input: &PlanAlternative,
        receivers: &NodeSet,
    ) -> Result<RouteIndex> {
        let mut exchange = RoutedExchange {
            transfer: transfer.clone(),
            join: None,
            endpoints: std::cmp::min_by_key(&*input.nodes, receivers, |nodes| nodes.len()).clone(),
            row_count: input.count_combined_rows(),
            is_measured: self.planner.estimator.find_observed_size(input).is_some(),
            busy_seconds: transfer.busy_seconds,
            busiest_link_bytes: (transfer.busy_seconds * self.planner.network.link_rate)
                .min(transfer.total_bytes),
        };
        self.participants = self.participants.union(&input.nodes);
        let route_index = match &transfer.collective {
            Some(collective) => self.add_route(collective, &mut exchange)?,
            None => 0,
        };
        self.exchanges.push(exchange);
        Ok(route_index)
    }

    fn add_route(
        &mut self,
        collective: &Collective,
        exchange: &mut RoutedExchange,
    ) -> Result<RouteIndex> {
        let context = self.planner.context;
        let is_large =
            exchange.busy_seconds > MIN_PACKING_RATIO * exchange.transfer.latency_seconds;
        // The rows of a lookup do not take its route.
        let carries_rows = collective.total_bytes >= exchange.transfer.total_bytes;
        let is_packed = is_large && carries_rows && self.planner.options.tree_packing;
        // Every member of a route sends a message, so a few terminals get a route of their own.
        if !is_packed
            && collective.root == context.coordinator
            && 2 * collective.terminals.len() > self.participants.len()
        {
            return Ok(0);
        }
        let route = if is_packed {
            let idle_graph = (exchange.busy_seconds > LOAD_HORIZON_SECONDS)
                .then(|| context.graph.without_loads());
            let graph = idle_graph.as_ref().unwrap_or(context.graph);
            let packing = (self.joint_routes.find_route(collective))
                .or_else(|| graph.pack_trees(&collective.to_demand(), context.seed));
            let (route, cost) = packing.ok_or_else(create_unreachable_error)?;
            exchange.busy_seconds =
                exchange.busy_seconds.max(cost.seconds - exchange.transfer.latency_seconds);
            exchange.busiest_link_bytes = cost.busiest_link_bytes;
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
    limit: SizeLimit,
    input: &PlanAlternative,
    route_index: RouteIndex,
) {
    match plan {
        Plan::Exchange(exchange) => {
            exchange.limit = limit;
            exchange.senders = NodeSet::clone(&input.nodes);
            if let ExchangeKind::Reduce { route, .. } | ExchangeKind::Broadcast { route, .. } =
                &mut exchange.kind
            {
                *route = route_index;
            }
        }
        Plan::Lookup(lookup) => (lookup.route, lookup.limit) = (route_index, limit),
        _ => {}
    }
}
