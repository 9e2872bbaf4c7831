//! Routes several concurrent transfers, each between two nodes, so that their busiest link finishes early.
//!
//! Each transfer is divided into equal *units*. In turn, each unit takes the path that adds least to a smooth
//! maximum of the links' busy times. journal/design/concurrent-transfers.md has the measurements.

use itertools::Itertools;

use crate::cost::{CostModel, LoadedTree};
use crate::search::grow_tree;
use crate::{Demand, Graph, Route, RouteCost};

/// Divides evenly among up to four paths, and among six.
const UNIT_COUNT: usize = 12;
/// How often each unit chooses its path.
const PASS_COUNT: usize = 4;
/// The smooth maximum is the norm with this exponent.
const NORM_EXPONENT: i32 = 8;
/// The busiest link must be this many times faster than under separate packings, each of which is the
/// fastest if the transfers turn out not to overlap.
const MIN_GAIN: f64 = 1.15;

impl Graph {
    /// Returns a route for each of `demands`, which have one remote terminal each. Returns `None` unless
    /// those are faster together than the routes of [`Self::pack_trees`]. A cost is that of its route alone.
    pub fn route_jointly(&self, demands: &[Demand], seed: u64) -> Option<Vec<(Route, RouteCost)>> {
        let models = demands.iter().map(|demand| CostModel::new(self, demand)).collect_vec();
        let units = choose_paths(self, &models)?;
        let build_route = |(model, paths): (&CostModel, Vec<LoadedTree>)| {
            let groups = (paths.into_iter())
                .sorted_by_key(|path| path.edges.iter().map(|edge| edge.0).collect_vec())
                .dedup_by_with_count(|left, right| left.edges == right.edges);
            let (shares, paths): (Vec<_>, Vec<_>) =
                groups.map(|(count, path)| (count as f64 / UNIT_COUNT as f64, path)).unzip();
            (model.build_route(&paths, &shares), model.compute_cost(&paths, &shares))
        };
        let joint = models.iter().zip(units).map(build_route).collect_vec();
        let separate = demands.iter().map(|demand| self.pack_trees(demand, seed));
        let separate = separate.collect::<Option<Vec<_>>>()?;
        let [joint_seconds, separate_seconds] = [&joint, &separate]
            .map(|routes| self.predict_joint_seconds(demands, routes.iter().map(|route| &route.0)));
        (MIN_GAIN * joint_seconds? < separate_seconds?).then_some(joint)
    }

    /// Returns the busy time of the busiest link while each of `demands` takes its route.
    pub fn predict_joint_seconds<'a>(
        &self,
        demands: &[Demand],
        routes: impl Iterator<Item = &'a Route>,
    ) -> Option<f64> {
        let mut busy_seconds = vec![0.0; self.get_edges().len()];
        for (demand, route) in demands.iter().zip(routes) {
            for (index, bytes) in self.predict_edge_bytes(demand, route)?.into_iter().enumerate() {
                busy_seconds[index] += bytes / self.get_available_rate(index);
            }
        }
        busy_seconds.into_iter().reduce(f64::max)
    }
}

/// Returns the path of each unit of each of `models`.
fn choose_paths(graph: &Graph, models: &[CostModel]) -> Option<Vec<Vec<LoadedTree>>> {
    let get_unit_seconds = |model: &CostModel, index: usize| {
        model.demand.total_bytes * model.seconds_per_byte[index] / UNIT_COUNT as f64
    };
    let add_path = |busy_seconds: &mut [f64], model: &CostModel, path: &LoadedTree, sign: f64| {
        for &(index, _) in &path.edges {
            busy_seconds[model.demand.orient_edge(graph, index)] +=
                sign * get_unit_seconds(model, index);
        }
    };
    let get_cut_seconds = |CostModel { demand, .. }: &CostModel| {
        demand.total_bytes / graph.get_cut_capacity(demand.root, demand.terminals)
    };
    let min_seconds = models.iter().map(get_cut_seconds).fold(f64::MIN_POSITIVE, f64::max);
    let mut busy_seconds = vec![0.0; graph.get_edges().len()];
    let mut units: Vec<Vec<LoadedTree>> = vec![Vec::new(); models.len()];
    for _ in 0..PASS_COUNT * UNIT_COUNT {
        for (model, paths) in models.iter().zip(&mut units) {
            if paths.len() == UNIT_COUNT {
                add_path(&mut busy_seconds, model, &paths.remove(0), -1.0);
            }
            let scale = busy_seconds.iter().copied().fold(min_seconds, f64::max);
            let compute_term = |seconds: f64| (seconds / scale).powi(NORM_EXPONENT);
            let sum = busy_seconds.iter().copied().map(compute_term).sum::<f64>().max(1.0);
            let get_length = |index: usize| {
                let seconds = busy_seconds[model.demand.orient_edge(graph, index)];
                let growth =
                    compute_term(seconds + get_unit_seconds(model, index)) - compute_term(seconds);
                let added_seconds = scale * growth / (f64::from(NORM_EXPONENT) * sum);
                (added_seconds.min(1e30) as f32 + model.delays[index] / UNIT_COUNT as f32, 0.0)
            };
            let search = grow_tree(graph, model.demand.root, model.demand.terminals, get_length);
            let path = model.load_tree(&search.edge_indexes)?;
            add_path(&mut busy_seconds, model, &path, 1.0);
            paths.push(path);
        }
    }
    Some(units)
}
