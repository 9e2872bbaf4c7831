//! Turns an elimination order into a forest of clusters, and checks its cost before any message is
//! allocated.

use std::cmp::Reverse;

use cutwise_types::{Error, Result, SqlState};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use crate::model::{Model, Variables};
use crate::ordering::{Heuristic, order_variables};
use crate::packed::MIN_PACKED_TERM_COUNT;
use crate::table::{Indexes, Table};
use crate::weight::Weight;

pub const MAX_TABLE_ENTRIES: f64 = (1 << 23) as f64;
/// 1.25 GiB of weights, or 0.5 GiB if they are packed.
pub const MAX_STORED_ENTRIES: f64 = (1 << 25) as f64;
const MAX_MULTIPLICATIONS: f64 = (1u64 << 31) as f64;
/// This many multiplications of packed weights count as one.
const PACKED_SPEEDUP: f64 = 16.0;
/// Eliminations that may widen a model are tried in a section only within this many multiplications.
const CHEAP_MULTIPLICATIONS: f64 = (1 << 25) as f64;
/// Planning a variable takes as long as this many multiplications.
const MULTIPLICATIONS_PER_PLANNED_VARIABLE: f64 = 1024.0;
/// A section that shrinks less than this is left to the next stage, which sees the whole width.
const MIN_SUMMARY_REDUCTION: f64 = 4.0;

/// Bounds the work of recomputing a cluster when one input changes.
const MAX_CLUSTER_INPUTS: usize = 8;
/// Bounds the number of clusters that depend on one input, where that is affordable.
const MAX_PATH_LENGTH: usize = 2048;
/// A message with at least this many entries may be recomputed on demand instead of stored.
const LARGE_MESSAGE_ENTRIES: f64 = (1 << 16) as f64;

/// Approximate encoded sizes, which decide what is eliminated before a residual is sent.
const COMPUTED_WEIGHT_BYTES: f64 = 18.0;
const STORED_WEIGHT_BYTES: f64 = 9.0;
const VARIABLE_BYTES: f64 = 8.0;

/// A factor of the model, or the product of `inputs` with `eliminated` summed out.
#[derive(Default)]
pub struct Cluster {
    /// Indexes of earlier clusters.
    pub inputs: Indexes,
    pub eliminated: Option<u32>,
    /// The variables of the cluster's message, in ascending order.
    pub scope: Indexes,
    pub parent: Option<u32>,
    /// Whether the message is recomputed on demand instead of stored.
    pub is_transient: bool,
    /// The estimated fraction of the message's cells that have an entry. It is exact if dense.
    density: f64,
    /// The fewest bytes that can stand for this cluster: its message, or its inputs.
    min_wire_bytes: f64,
    is_smaller_than_inputs: bool,
    multiplication_count: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StageKind {
    /// Makes only safe eliminations, unless the others are cheap and leave a small residual.
    Section,
    Intermediate,
    /// No stage follows, so every variable must be eliminated.
    Final,
}

pub struct PlanOptions {
    pub is_eliminable: Vec<bool>,
    pub kind: StageKind,
    /// Whether a stage that is not final makes only safe eliminations.
    pub is_conservative: bool,
    /// The variables of the query that compiles the stage. It then passes from them to the root again, so
    /// a sweep should end there. They are ignored if there is a residual, which must not depend on them.
    pub queried_variables: Vec<u32>,
}

pub fn create_width_error(amount: f64, resource: &str, limit: f64) -> Error {
    let message = format!(
        "the factor model is too wide for exact inference: its induced width requires {amount:.3e} {resource}, and the limit is {limit}"
    );
    Error::new(SqlState::LIMIT_EXCEEDED, message)
}

/// The first clusters are the factors of `model`.
pub fn plan_clusters<W: Weight>(model: &Model<W>, options: &PlanOptions) -> Result<Vec<Cluster>> {
    let is_restricted = options.is_conservative && options.kind != StageKind::Final;
    let mut best = Planner::plan_with(
        model,
        options,
        if is_restricted { Heuristic::Safe } else { Heuristic::MinFill },
    );
    if options.kind == StageKind::Section {
        if !is_restricted && !best.is_cheap_summary() {
            best = Planner::plan_with(model, options, Heuristic::Safe);
        }
    } else if !is_restricted {
        let planning_cost =
            MULTIPLICATIONS_PER_PLANNED_VARIABLE * model.variables.list.len() as f64;
        let ends = [false, true].into_iter();
        for heuristic in ends.flat_map(|is_reversed| {
            [Heuristic::Levels { is_reversed }, Heuristic::Sweep { is_reversed }]
        }) {
            if !best.has_skipped_variable && best.multiplication_count <= planning_cost {
                break;
            }
            let candidate = Planner::plan_with(model, options, heuristic);
            if candidate.compute_cost(options) < best.compute_cost(options) {
                best = candidate;
            }
        }
    }
    best.check_limits()?;
    Ok(best.clusters)
}

struct Planner<'a> {
    variables: &'a Variables,
    clusters: Vec<Cluster>,
    /// For each variable, the clusters whose scope has it, including those that have a parent.
    buckets: Vec<Indexes>,
    multiplication_count: f64,
    has_skipped_variable: bool,
    can_pack: bool,
}

impl<'a> Planner<'a> {
    fn plan_with<W: Weight>(
        model: &'a Model<W>,
        options: &PlanOptions,
        heuristic: Heuristic,
    ) -> Self {
        let order = order_variables(model, &options.is_eliminable, heuristic);
        let is_final = options.kind == StageKind::Final;
        let mut planner = Self::eliminate_in_order(model, &order, is_final);
        if !is_final {
            let useful_order = planner.select_useful_eliminations();
            if useful_order.len() < order.len() {
                planner = Self {
                    has_skipped_variable: planner.has_skipped_variable,
                    ..Self::eliminate_in_order(model, &useful_order, false)
                };
            }
        }
        if options.kind != StageKind::Section
            && let Some(order) = planner.split_long_paths()
        {
            let shallow = Self::eliminate_in_order(model, &order, is_final);
            if !shallow.has_skipped_variable
                && shallow.multiplication_count
                    <= CHEAP_MULTIPLICATIONS.max(2.0 * planner.multiplication_count)
            {
                planner = shallow;
            }
        }
        planner.absorb_covered_roots();
        for interval in (1..=10).map(|exponent| 1 << exponent) {
            if planner.count_stored_entries() <= MAX_STORED_ENTRIES / 2.0 {
                break;
            }
            planner.select_checkpoints(interval);
        }
        planner
    }

    fn eliminate_in_order<W: Weight>(model: &'a Model<W>, order: &[u32], is_final: bool) -> Self {
        let mut planner = Self {
            variables: &model.variables,
            clusters: Vec::with_capacity(model.factors.len() + order.len()),
            buckets: vec![Indexes::new(); model.variables.list.len()],
            multiplication_count: 0.0,
            has_skipped_variable: false,
            can_pack: W::default().as_fast().is_some(),
        };
        model.factors.iter().for_each(|factor| planner.add_factor(factor));
        for &variable in order {
            let mut inputs = std::mem::take(&mut planner.buckets[variable as usize]);
            inputs.retain(|&mut index| planner.get_cluster(index).parent.is_none());
            let product = planner.describe_product(inputs, Some(variable));
            let is_too_large = planner.count_entries(&product) > MAX_TABLE_ENTRIES;
            planner.has_skipped_variable |= is_too_large;
            if is_final || !is_too_large {
                planner.add_product_tree(product);
            }
            if is_final && is_too_large {
                break;
            }
        }
        planner
    }

    fn get_cluster(&self, index: u32) -> &Cluster {
        &self.clusters[index as usize]
    }

    fn count_cells(&self, scope: &[u32]) -> f64 {
        scope
            .iter()
            .map(|&variable| f64::from(self.variables.get_axis(variable).state_count))
            .product()
    }

    fn count_entries(&self, cluster: &Cluster) -> f64 {
        (self.count_cells(&cluster.scope) * cluster.density).max(1.0)
    }

    fn add_factor<W: Weight>(&mut self, factor: &Table<W>) {
        let mut scope: Indexes = factor.axes.iter().map(|axis| axis.variable).collect();
        scope.sort_unstable();
        let entry_count = factor.weights.len() as f64;
        let weight_bytes = if factor.weights.iter().take(2).all(W::is_short) {
            STORED_WEIGHT_BYTES
        } else {
            COMPUTED_WEIGHT_BYTES
        };
        let density = entry_count / self.count_cells(&scope);
        self.add_cluster(Cluster {
            scope,
            density,
            min_wire_bytes: entry_count * weight_bytes,
            ..Cluster::default()
        });
    }

    /// Estimates the density as if the entries of the inputs were placed independently.
    fn describe_product(&self, inputs: Indexes, eliminated: Option<u32>) -> Cluster {
        let input_clusters = inputs.iter().map(|&index| self.get_cluster(index));
        let mut scope = Indexes::new();
        for input in input_clusters.clone() {
            for &variable in input.scope.iter().filter(|&&variable| Some(variable) != eliminated) {
                if let Err(index) = scope.binary_search(&variable) {
                    scope.insert(index, variable);
                }
            }
        }
        let product_density: f64 = input_clusters.clone().map(|input| input.density).product();
        let density = (product_density * self.count_cells(eliminated.as_slice())).min(1.0);
        let input_bytes = input_clusters.map(|input| input.min_wire_bytes).sum::<f64>()
            + eliminated.map_or(0.0, |_| VARIABLE_BYTES);
        // A message without variables only scales the result, and is not sent.
        let own_bytes = if scope.is_empty() {
            0.0
        } else {
            self.count_cells(&scope) * density * COMPUTED_WEIGHT_BYTES
        };
        Cluster {
            inputs,
            eliminated,
            scope,
            density,
            min_wire_bytes: own_bytes.min(input_bytes),
            is_smaller_than_inputs: own_bytes <= input_bytes,
            ..Cluster::default()
        }
    }

    fn add_cluster(&mut self, mut cluster: Cluster) -> u32 {
        let index = self.clusters.len() as u32;
        let mut term_count =
            self.count_cells(&cluster.scope) * self.count_cells(cluster.eliminated.as_slice());
        for &input in &cluster.inputs {
            self.clusters[input as usize].parent = Some(index);
            term_count *= self.clusters[input as usize].density;
        }
        let is_packed = self.can_pack
            && term_count >= MIN_PACKED_TERM_COUNT as f64
            && cluster.inputs.iter().all(|&input| self.get_cluster(input).density == 1.0);
        cluster.multiplication_count = term_count.max(1.0) * cluster.inputs.len() as f64
            / if is_packed { PACKED_SPEEDUP } else { 1.0 };
        self.multiplication_count += cluster.multiplication_count;
        cluster.scope.iter().for_each(|&variable| self.buckets[variable as usize].push(index));
        self.clusters.push(cluster);
        index
    }

    /// Multiplies small inputs in groups first, and the largest input only once.
    fn add_product_tree(&mut self, product: Cluster) {
        let term_count =
            self.count_cells(&product.scope) * self.count_cells(product.eliminated.as_slice());
        if product.inputs.len() <= MAX_CLUSTER_INPUTS && term_count < LARGE_MESSAGE_ENTRIES {
            self.add_cluster(product);
            return;
        }
        let Cluster { mut inputs, eliminated, .. } = product;
        let get_sort_key =
            |index: u32| (self.get_cluster(index).scope.len(), &self.get_cluster(index).scope);
        inputs.sort_by(|&left, &right| get_sort_key(left).cmp(&get_sort_key(right)));
        let largest = inputs.pop();
        let is_large = largest.is_some_and(|index| {
            self.count_entries(self.get_cluster(index)) >= LARGE_MESSAGE_ENTRIES
        });
        while inputs.len() >= if is_large { 2 } else { MAX_CLUSTER_INPUTS } {
            let add_group = |group: &[u32]| match *group {
                [single] => single,
                _ => self.add_cluster(self.describe_product(group.into(), None)),
            };
            inputs = inputs.chunks(MAX_CLUSTER_INPUTS).map(add_group).collect();
        }
        inputs.extend(largest);
        self.add_cluster(self.describe_product(inputs, eliminated));
    }

    /// Cuts the forest where its messages are smallest, and returns the eliminations below the cut.
    fn select_useful_eliminations(&self) -> Vec<u32> {
        let mut is_useful = vec![false; self.clusters.len()];
        for (index, cluster) in self.clusters.iter().enumerate().rev() {
            is_useful[index] = cluster.is_smaller_than_inputs
                || cluster.parent.is_some_and(|parent| is_useful[parent as usize]);
        }
        self.clusters
            .iter()
            .zip(is_useful)
            .filter_map(|(cluster, is_useful)| cluster.eliminated.filter(|_| is_useful))
            .collect()
    }

    /// Returns an order that postpones the separator after every `MAX_PATH_LENGTH` clusters of a path,
    /// or `None` if no path is that long. Evidence then changes one section and the separators.
    fn split_long_paths(&self) -> Option<Vec<u32>> {
        let mut path_lengths: Vec<usize> = Vec::with_capacity(self.clusters.len());
        let mut is_postponed = vec![false; self.variables.list.len()];
        for cluster in &self.clusters {
            let input_lengths = cluster.inputs.iter().map(|&input| path_lengths[input as usize]);
            let length = input_lengths.max().unwrap_or(0) + 1;
            if length == MAX_PATH_LENGTH {
                cluster.scope.iter().for_each(|&variable| is_postponed[variable as usize] = true);
            }
            path_lengths.push(length % MAX_PATH_LENGTH);
        }
        let order = self.clusters.iter().filter_map(|cluster| cluster.eliminated);
        is_postponed
            .contains(&true)
            .then(|| order.sorted_by_key(|&variable| is_postponed[variable as usize]).collect())
    }

    fn iterate_open_roots(&self) -> impl Iterator<Item = u32> {
        self.clusters.iter().positions(Cluster::is_open_root).map(|index| index as u32)
    }

    /// Multiplies each residual factor into one whose scope includes its own.
    fn absorb_covered_roots(&mut self) {
        let mut groups: Vec<Vec<u32>> = Vec::new();
        let mut groups_by_variable: HashMap<u32, Vec<usize>> = HashMap::default();
        for root in self
            .iterate_open_roots()
            .sorted_by_key(|&root| Reverse(self.get_cluster(root).scope.len()))
        {
            let scope = &self.get_cluster(root).scope;
            let candidate_lists = scope
                .iter()
                .map(|variable| groups_by_variable.get(variable).map_or(&[][..], Vec::as_slice));
            let candidates =
                candidate_lists.min_by_key(|candidates| candidates.len()).unwrap_or_default();
            let covers_scope = |&group: &usize| {
                scope
                    .iter()
                    .all(|variable| self.get_cluster(groups[group][0]).scope.contains(variable))
            };
            match candidates.iter().copied().find(covers_scope) {
                Some(group) => groups[group].push(root),
                None => {
                    scope.iter().for_each(|&variable| {
                        groups_by_variable.entry(variable).or_default().push(groups.len())
                    });
                    groups.push(vec![root]);
                }
            }
        }
        groups
            .into_iter()
            .filter(|group| group.len() > 1)
            .for_each(|group| self.add_product_tree(self.describe_product(group.into(), None)));
    }

    /// Stores only one in `interval` of each chain of large messages.
    fn select_checkpoints(&mut self, interval: u16) {
        let mut chain_lengths = vec![0; self.clusters.len()];
        for index in 0..self.clusters.len() {
            let cluster = &self.clusters[index];
            let input_length =
                cluster.inputs.iter().map(|&input| chain_lengths[input as usize]).max();
            if let (Some(input_length), Some(_)) = (input_length, cluster.parent)
                && cluster.density == 1.0
                && self.count_entries(cluster) >= LARGE_MESSAGE_ENTRIES
            {
                chain_lengths[index] = (input_length + 1) % interval;
                self.clusters[index].is_transient = chain_lengths[index] != 0;
            }
        }
    }

    /// Orders plans by feasibility, then by the size of the residual, then by the work of the first query.
    fn compute_cost(&self, options: &PlanOptions) -> (bool, f64, f64) {
        let (mut multiplication_count, mut is_visited) =
            (self.multiplication_count, vec![false; self.clusters.len()]);
        if !options.is_eliminable.contains(&false) {
            let queried_variables = HashSet::from_iter(options.queried_variables.iter().copied());
            for (index, cluster) in self.clusters.iter().enumerate() {
                if is_visited[index]
                    || cluster
                        .eliminated
                        .is_some_and(|variable| queried_variables.contains(&variable))
                {
                    multiplication_count += cluster.multiplication_count;
                    cluster
                        .parent
                        .into_iter()
                        .for_each(|parent| is_visited[parent as usize] = true);
                }
            }
        }
        (self.check_limits().is_err(), self.count_residual_bytes(), multiplication_count)
    }

    fn count_residual_bytes(&self) -> f64 {
        self.iterate_open_roots().map(|root| self.get_cluster(root).min_wire_bytes).sum()
    }

    fn is_cheap_summary(&self) -> bool {
        let factors = self.clusters.iter().take_while(|cluster| cluster.inputs.is_empty());
        let input_bytes: f64 = factors.map(|factor| factor.min_wire_bytes).sum();
        self.multiplication_count <= CHEAP_MULTIPLICATIONS
            && MIN_SUMMARY_REDUCTION * self.count_residual_bytes() <= input_bytes
    }

    fn iterate_messages(&self) -> impl Iterator<Item = &Cluster> {
        self.clusters.iter().filter(|cluster| !cluster.inputs.is_empty())
    }

    fn count_stored_entries(&self) -> f64 {
        self.iterate_messages()
            .filter(|cluster| !cluster.is_transient)
            .map(|cluster| self.count_entries(cluster))
            .sum()
    }

    fn check_limits(&self) -> Result<()> {
        let max_entries =
            self.iterate_messages().map(|cluster| self.count_entries(cluster)).fold(0.0, f64::max);
        let demands = [
            (max_entries, "entries in one table", MAX_TABLE_ENTRIES),
            (self.multiplication_count, "multiplications", MAX_MULTIPLICATIONS),
            (self.count_stored_entries(), "stored entries", MAX_STORED_ENTRIES),
        ];
        match demands.into_iter().find(|(amount, _, limit)| amount > limit) {
            Some((amount, resource, limit)) => Err(create_width_error(amount, resource, limit)),
            None => Ok(()),
        }
    }
}

impl Cluster {
    /// Whether the message is a factor of the residual.
    pub fn is_open_root(&self) -> bool {
        self.parent.is_none() && !self.scope.is_empty()
    }
}
