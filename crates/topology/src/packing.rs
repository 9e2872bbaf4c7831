//! Steiner tree packing: chooses the trees of a route and their shares of the data.
//!
//! The candidates are one shallow tree, the paths of a minimum-cost flow for a single terminal, two
//! disjoint trees from an ear decomposition, and sets of trees improved by repricing. Every
//! candidate pays for its depth, so the message size limits the depth. `journal/design/tree-packing.md`
//! has the gain of each.

use cutwise_types::{NodeId, NodeSet};

use crate::cost::{CostModel, LoadedTree, TOTAL_WEIGHT};
use crate::ears::build_disjoint_pair;
use crate::paths::list_flows;
use crate::search::{compute_jitter, grow_tree};
use crate::shallow::grow_shallow_tree;
use crate::{Demand, Graph, Route, RouteCost};

const MAX_PATH_COUNT: usize = 8;
const MAX_TREE_COUNT: usize = 4;
/// How often every tree of a set is removed and grown again.
const REPRICING_PASS_COUNT: usize = 2;
const BALANCING_PASS_COUNT: usize = 4;
const SHARE_ITERATION_COUNT: usize = 3;

/// A busy link also delays concurrent queries, so its time counts again with this weight.
const OCCUPANCY_WEIGHT: f64 = 1.0;
/// The relative gain for which a tree is worth its bytes in the plan and its messages.
const MIN_GAIN_PER_TREE: f64 = 0.04;
/// A transfer is long if its bytes, not its delay, take this share of its time on one path.
const LONG_TRANSFER_SHARE: f64 = 0.9;
const MAX_SPREAD_SLOWDOWN: f64 = 1.08;
/// A terminal with this share of the bytes gets the paths of a flow.
const DOMINANT_SHARE: f64 = 0.6;
/// Prices are capped so that their sums stay finite in single precision.
const MAX_PRICE_SECONDS: f64 = 1e30;

impl Graph {
    /// Returns the best route found for `demand`, or `None` if a terminal is unreachable.
    /// Different seeds choose different routes among those of nearly equal cost.
    pub fn pack_trees(&self, demand: &Demand, seed: u64) -> Option<(Route, RouteCost)> {
        let model = CostModel::new(self, demand);
        let mut best = Packing::new(&model, vec![grow_shallow_tree(&model, seed)?], vec![1.0]);
        if demand.count_remote_terminals() == 1 {
            let terminal = demand.terminals.iter().find(|&node| node != demand.root)?;
            improve_by_flows(&model, terminal, &mut best);
        } else if can_packing_reduce_cost(&model, &best.cost) {
            improve_by_dominant_flows(&model, &mut best)?;
            improve_by_repricing(&model, seed, &mut best)?;
            if demand.total_bytes > demand.terminal_bytes
                && 2.0 * best.cost.busiest_link_seconds > best.cost.seconds
            {
                improve_by_balancing(&model, seed, &mut best)?;
            }
        }
        Some((model.build_route(&best.trees, &best.shares), best.cost))
    }
}

/// Returns false if delay dominates `shallow_cost`, or if the links of the root or of a terminal
/// are already full.
fn can_packing_reduce_cost(model: &CostModel, shallow_cost: &RouteCost) -> bool {
    let CostModel { graph, demand, .. } = model;
    let get_capacity = |node| -> f64 {
        graph.get_outgoing_edges(node).iter().map(|edge| edge.bytes_per_second).sum()
    };
    let root_seconds =
        demand.get_link_bytes(demand.count_remote_terminals()) / get_capacity(demand.root);
    let min_busy_seconds = (demand.terminals.iter().filter(|&node| node != demand.root))
        .map(|node| demand.get_link_bytes(1) / get_capacity(node))
        .fold(root_seconds, f64::max);
    shallow_cost.busiest_link_seconds - min_busy_seconds > 0.15 * shallow_cost.seconds
}

struct Packing {
    trees: Vec<LoadedTree>,
    shares: Vec<f64>,
    cost: RouteCost,
}

impl Packing {
    /// Starts from `shares` and adjusts them until all trees finish at about the same time.
    fn new(model: &CostModel, trees: Vec<LoadedTree>, mut shares: Vec<f64>) -> Self {
        let total: f64 = shares.iter().sum();
        shares.iter_mut().for_each(|share| *share /= total);
        let mut cost = model.compute_cost(&trees, &shares);
        for _ in 0..SHARE_ITERATION_COUNT * usize::from(trees.len() > 1) {
            let next_shares = equalize_finish_times(model, &trees, &shares);
            let next_cost = model.compute_cost(&trees, &next_shares);
            let is_complete = (next_shares.iter().sum::<f64>() - 1.0).abs() < 1e-3;
            if !is_complete || weigh_cost(&next_cost) >= weigh_cost(&cost) {
                break;
            }
            (shares, cost) = (next_shares, next_cost);
        }
        if trees.len() > 1 {
            shares = round_shares(&shares);
            cost = model.compute_cost(&trees, &shares);
        }
        Self { trees, shares, cost }
    }

    fn keep_better(&mut self, other: Self) {
        if !other.trees.is_empty() && other.compute_score() < self.compute_score() {
            *self = other;
        }
    }

    fn compute_score(&self) -> f64 {
        let tree_count = self.shares.iter().filter(|&&share| share > 0.0).count();
        weigh_cost(&self.cost) * (1.0 + MIN_GAIN_PER_TREE * tree_count as f64)
    }
}

/// Rounds to the integer weights of a route, with the least relative excess on any tree.
fn round_shares(shares: &[f64]) -> Vec<f64> {
    let mut weights: Vec<_> = shares.iter().map(|share| (share * TOTAL_WEIGHT).floor()).collect();
    for _ in weights.iter().sum::<f64>() as usize..TOTAL_WEIGHT as usize {
        let get_excess = |&index: &usize| ((weights[index] + 1.0) / shares[index]).to_bits();
        if let Some(index) = (0..shares.len()).min_by_key(get_excess) {
            weights[index] += 1.0;
        }
    }
    weights.iter().map(|weight| weight / TOTAL_WEIGHT).collect()
}

fn weigh_cost(cost: &RouteCost) -> f64 {
    cost.seconds + OCCUPANCY_WEIGHT * cost.busiest_link_seconds
}

/// Assumes that each tree keeps the rate that it has under `shares`, and gives it the data that it
/// can deliver by a common finish time. A tree whose delay exceeds that time gets none.
fn equalize_finish_times(model: &CostModel, trees: &[LoadedTree], shares: &[f64]) -> Vec<f64> {
    let busy_seconds = model.compute_busy_seconds(trees, shares);
    let get_rate = |tree: &LoadedTree, share: f64| match tree.find_busiest_edge(&busy_seconds) {
        Some(index) if share > 0.0 => share / busy_seconds[index],
        _ => 0.0,
    };
    let delays_and_rates: Vec<_> = (trees.iter().zip(shares))
        .map(|(tree, &share)| (tree.delay_seconds, get_rate(tree, share)))
        .collect();
    let mut finish_time = f64::INFINITY;
    for _ in trees {
        let used = delays_and_rates.iter().filter(|(delay, _)| *delay < finish_time);
        let total_rate: f64 = used.clone().map(|(_, rate)| rate).sum();
        finish_time = (1.0 + used.map(|(delay, rate)| delay * rate).sum::<f64>()) / total_rate;
    }
    delays_and_rates.iter().map(|(delay, rate)| rate * (finish_time - delay).max(0.0)).collect()
}

/// A long transfer also leaves half of each link free where that costs little, because other
/// coordinators may be choosing the same links in the same instant.
fn improve_by_flows(model: &CostModel, terminal: NodeId, best: &mut Packing) {
    let is_long = best.cost.busiest_link_seconds > LONG_TRANSFER_SHARE * best.cost.seconds;
    if can_packing_reduce_cost(model, &best.cost) {
        for (paths, rates) in list_flows(model, terminal, MAX_PATH_COUNT, 1.0) {
            best.keep_better(Packing::new(model, paths, rates));
        }
    }
    if is_long && let Some((paths, rates)) = list_flows(model, terminal, MAX_PATH_COUNT, 0.5).pop()
    {
        let spread = Packing::new(model, paths, rates);
        let keeps_rate = spread.cost.busiest_link_seconds <= 1.005 * best.cost.busiest_link_seconds;
        if !spread.trees.is_empty()
            && keeps_rate
            && spread.cost.seconds <= MAX_SPREAD_SLOWDOWN * best.cost.seconds
        {
            *best = spread;
        }
    }
}

/// If one terminal has most of the bytes, extends each path of its flows to a tree of all terminals.
fn improve_by_dominant_flows(model: &CostModel, best: &mut Packing) -> Option<()> {
    let CostModel { graph, demand, delays, .. } = model;
    let shares = demand.terminal_shares.iter().filter(|entry| entry.0 != demand.root);
    let total_share: f64 = shares.clone().map(|entry| entry.1).sum();
    let mut dominant = shares.filter(|entry| entry.1 > DOMINANT_SHARE * total_share);
    let Some(&(terminal, _)) = dominant.find(|entry| demand.terminals.contains(entry.0)) else {
        return Some(());
    };
    let (terminals, terminal_bytes) = (&NodeSet::single(terminal), demand.total_bytes);
    let own_demand = Demand { terminals, terminal_bytes, terminal_shares: &[], ..**demand };
    let own_model = CostModel::new(graph, &own_demand);
    for (paths, rates) in list_flows(&own_model, terminal, MAX_TREE_COUNT, 1.0) {
        let extend_path = |path: &LoadedTree| {
            let mut lengths = delays.clone();
            path.edges.iter().for_each(|&(index, _)| lengths[index] = 0.0);
            let search =
                grow_tree(graph, demand.root, demand.terminals, |index| (lengths[index], 0.0));
            model.load_tree(&search.edge_indexes)
        };
        let trees = paths.iter().map(extend_path).collect::<Option<_>>()?;
        best.keep_better(Packing::new(model, trees, rates));
    }
    Some(())
}

/// Adds one tree at a time, and after each grows every tree again at prices that reflect the other
/// trees and the past bottlenecks. Keeps the best set seen in `best`.
fn improve_by_repricing(model: &CostModel, seed: u64, best: &mut Packing) -> Option<()> {
    let mut trees = build_disjoint_pair(model, seed)?;
    best.keep_better(Packing::new(model, trees.clone(), vec![1.0; 2]));
    let root_edges = model.graph.get_edge_range(model.demand.root);
    let mut history: Vec<_> =
        (0..model.delays.len()).map(|index| 0.01 * compute_jitter(seed, index)).collect();
    // The root's links bound every packing, so a tree should not use two where one suffices.
    history[root_edges.clone()].iter_mut().for_each(|penalty| *penalty += 1.0);
    for tree_count in 2..=root_edges.len().clamp(3, MAX_TREE_COUNT) {
        for _ in 0..REPRICING_PASS_COUNT {
            for _ in 0..tree_count {
                if trees.len() == tree_count {
                    trees.remove(0);
                }
                trees.push(grow_priced_tree(model, &trees, &history)?);
            }
            let packing = Packing::new(model, trees.clone(), vec![1.0; tree_count]);
            let busy_seconds = model.compute_busy_seconds(&trees, &packing.shares);
            for (penalty, seconds) in history.iter_mut().zip(busy_seconds) {
                *penalty += 0.5 * (seconds / packing.cost.busiest_link_seconds).powi(4) as f32;
            }
            best.keep_better(packing);
            if !can_packing_reduce_cost(model, &best.cost) {
                return Some(());
            }
        }
    }
    Some(())
}

/// Grows a tree that avoids the busy edges of `other_trees` where a detour costs less than
/// sharing them. Merged data pays for an edge once; concatenated data pays for each terminal.
fn grow_priced_tree(
    model: &CostModel,
    other_trees: &[LoadedTree],
    history: &[f32],
) -> Option<LoadedTree> {
    let CostModel { graph, demand, seconds_per_byte, delays, .. } = model;
    let share = 1.0 / (other_trees.len() + 1) as f64;
    let busy_seconds = model.compute_busy_seconds(other_trees, &vec![share; other_trees.len()]);
    let terminal_count = demand.count_remote_terminals();
    let total_bytes = demand.get_link_bytes(terminal_count);
    let growth = (total_bytes / demand.get_link_bytes(1) - 1.0) / (terminal_count - 1) as f64;
    let get_length_and_price = |index: usize| {
        let own_seconds = (share * total_bytes * seconds_per_byte[index]).min(MAX_PRICE_SECONDS);
        let congestion =
            (busy_seconds[index] + f64::from(history[index]) * own_seconds).min(MAX_PRICE_SECONDS);
        let length = delays[index] + (growth * congestion) as f32;
        (length, ((1.0 - growth).max(0.0) * (congestion + own_seconds)) as f32)
    };
    let search = grow_tree(graph, demand.root, demand.terminals, get_length_and_price);
    model.load_tree(&search.edge_indexes)
}

/// Spreads data that grows toward the root. Each tree has the shortest paths under lengths that every
/// earlier tree has multiplied on its busy links (Garg and Koenemann), so consecutive trees complement
/// each other.
fn improve_by_balancing(model: &CostModel, seed: u64, best: &mut Packing) -> Option<()> {
    let CostModel { graph, demand, seconds_per_byte, delays, .. } = model;
    let add_jitter =
        |(index, delay): (usize, &f32)| delay * (1.0 + 0.01 * compute_jitter(seed, index));
    let mut lengths: Vec<_> = delays.iter().enumerate().map(add_jitter).collect();
    let mut trees = Vec::new();
    for _ in 0..BALANCING_PASS_COUNT * MAX_TREE_COUNT {
        if !can_packing_reduce_cost(model, &best.cost) {
            break;
        }
        let search = grow_tree(graph, demand.root, demand.terminals, |index| (lengths[index], 0.0));
        let tree = model.load_tree(&search.edge_indexes)?;
        let loads =
            tree.edges.iter().map(|&(index, bytes)| (index, bytes * seconds_per_byte[index]));
        let max_seconds = loads.clone().map(|load| load.1).fold(f64::MIN_POSITIVE, f64::max);
        loads.for_each(|(index, seconds)| lengths[index] *= (1.0 + seconds / max_seconds) as f32);
        trees.push(tree);
        if let Some(start) = trees.len().checked_sub(MAX_TREE_COUNT) {
            best.keep_better(Packing::new(
                model,
                trees[start..].to_vec(),
                vec![1.0; MAX_TREE_COUNT],
            ));
        }
    }
    Some(())
}
