//! Eliminates the variables of a narrow section in flat arrays.
//!
//! Nearly all rows of a large model are in sections that a query does not need, and only their
//! summaries are kept. The general planner would spend ten times more on their graphs and tables than
//! on their arithmetic. This one uses only the factors of each variable, and gives up on a section that
//! does not shrink.

use std::ops::Range;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::allocation::Allocation;
use crate::contract::sum_products;
use crate::forest::{Forest, build_residual};
use crate::load::FactorList;
use crate::model::{Model, Variables, create_zero_model_error};
use crate::plan::Cluster;
use crate::table::{Axes, Axis, Table, count_cells, is_sparse_shape};
use crate::weight::Weight;

/// The most variables of a factor or a message.
const MAX_SCOPE_LENGTH: usize = 6;
const MAX_TERM_COUNT: usize = 1 << 13;
/// The most inputs of one variable that are unary, and that are not.
const MAX_INPUT_COUNT: usize = 6;
/// Eliminations that may widen the model are made only to divide the cells by at least the first
/// number, and end at the second.
const MIN_REDUCTION: usize = 8;
const SUFFICIENT_REDUCTION: usize = 32;
const NONE: u32 = u32::MAX;

/// Which eliminations a pass makes.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The variable has at most one input that is not unary.
    Leaf,
    /// The message joins at most two variables that no input joins, which is an edge contraction.
    Safe,
    MaxScopeLength(usize),
}

/// A factor or a message.
struct Node {
    /// A range of `Reduction::axes`. The eliminated variable, if there is one, follows it.
    scope: Range<u32>,
    /// A range of `Reduction::inputs`.
    inputs: Range<u32>,
    has_eliminated: bool,
    parent: u32,
    /// The offset of its cells among those of all nodes.
    first_cell: usize,
}

#[derive(Clone)]
struct Bucket {
    /// The first index of a linked list in `Reduction::axes`.
    first_axis: u32,
    /// The nodes without a parent that have this variable and another one.
    edge_count: u32,
    is_eliminable: bool,
}

/// The first nodes are the factors.
pub struct Reduction<'a> {
    factors: &'a FactorList,
    nodes: Vec<Node>,
    axes: Vec<Axis>,
    /// For each of `axes`, its node and the next axis of its variable.
    links: Vec<(u32, u32)>,
    inputs: Vec<u32>,
    buckets: Vec<Bucket>,
    cell_count: usize,
}

impl<'a> Reduction<'a> {
    /// Returns `None` if a factor is large or sparse, or if too much would be left.
    pub fn plan(factors: &'a FactorList, is_eliminable: &[bool]) -> Option<Self> {
        let create_bucket =
            |&is_eliminable| Bucket { first_axis: NONE, edge_count: 0, is_eliminable };
        let node_count = factors.scopes.count_lists() + is_eliminable.len();
        let mut reduction = Self {
            factors,
            nodes: Vec::with_capacity(node_count),
            axes: Vec::with_capacity(3 * node_count),
            links: Vec::with_capacity(3 * node_count),
            inputs: Vec::with_capacity(node_count),
            buckets: is_eliminable.iter().map(create_bucket).collect(),
            cell_count: 0,
        };
        for factor in 0..factors.scopes.count_lists() as u32 {
            let scope = factors.scopes.get_list(factor).iter();
            let axes: SmallVec<[Axis; 8]> =
                scope.map(|&variable| factors.get_axis(variable)).collect();
            if axes.len() > MAX_SCOPE_LENGTH
                || is_sparse_shape(count_cells(&axes), factors.count_rows(factor))
            {
                return None;
            }
            reduction.add_node(&axes, None, &[]);
        }
        let input_cell_count = reduction.cell_count;
        reduction.eliminate_variables(Rule::Leaf);
        reduction.repeat_eliminations(Rule::Safe);
        let has_shrunk =
            |reduction: &Self, divisor| divisor * reduction.count_open_cells() <= input_cell_count;
        if has_shrunk(&reduction, MIN_REDUCTION)
            || !reduction.buckets.iter().any(|bucket| bucket.is_eliminable)
        {
            return Some(reduction);
        }
        for length in 3..=MAX_SCOPE_LENGTH {
            reduction.repeat_eliminations(Rule::MaxScopeLength(length));
            if has_shrunk(&reduction, SUFFICIENT_REDUCTION) {
                break;
            }
        }
        has_shrunk(&reduction, MIN_REDUCTION).then_some(reduction)
    }

    #[inline]
    fn get_scope(&self, node: u32) -> &[Axis] {
        let scope = &self.nodes[node as usize].scope;
        &self.axes[scope.start as usize..scope.end as usize]
    }

    #[inline]
    fn get_inputs(&self, node: &Node) -> &[u32] {
        &self.inputs[node.inputs.start as usize..node.inputs.end as usize]
    }

    #[inline]
    fn get_cells<'b, W>(&self, node: u32, cells: &'b [W]) -> &'b [W] {
        let end = self.nodes.get(node as usize + 1).map_or(self.cell_count, |next| next.first_cell);
        &cells[self.nodes[node as usize].first_cell..end]
    }

    fn iterate_open_roots(&self) -> impl Iterator<Item = u32> + Clone {
        let nodes = self.nodes.iter().zip(0..);
        nodes.filter(|(node, _)| node.parent == NONE && !node.scope.is_empty()).map(|pair| pair.1)
    }

    fn count_open_cells(&self) -> usize {
        self.iterate_open_roots().map(|node| count_cells(self.get_scope(node))).sum()
    }

    #[inline]
    fn add_node(&mut self, scope: &[Axis], eliminated: Option<Axis>, inputs: &[u32]) -> u32 {
        let (index, first_axis, first_input) =
            (self.nodes.len() as u32, self.axes.len() as u32, self.inputs.len() as u32);
        for &input in inputs {
            let node = &mut self.nodes[input as usize];
            node.parent = index;
            if node.scope.len() > 1 {
                for axis in node.scope.clone() {
                    self.buckets[self.axes[axis as usize].variable as usize].edge_count -= 1;
                }
            }
            self.inputs.push(input);
        }
        for &axis in scope {
            let bucket = &mut self.buckets[axis.variable as usize];
            bucket.edge_count += u32::from(scope.len() > 1);
            self.links
                .push((index, std::mem::replace(&mut bucket.first_axis, self.axes.len() as u32)));
            self.axes.push(axis);
        }
        if let Some(axis) = eliminated {
            self.links.push((index, NONE));
            self.axes.push(axis);
        }
        self.nodes.push(Node {
            scope: first_axis..first_axis + scope.len() as u32,
            inputs: first_input..self.inputs.len() as u32,
            has_eliminated: eliminated.is_some(),
            parent: NONE,
            first_cell: self.cell_count,
        });
        self.cell_count += count_cells(scope);
        index
    }

    /// Merging parallel messages lowers the degrees, which may allow further eliminations.
    fn repeat_eliminations(&mut self, rule: Rule) {
        const MAX_PASS_COUNT: usize = 8;
        for _ in 0..MAX_PASS_COUNT {
            self.eliminate_variables(rule);
            if !self.merge_equal_scopes() {
                break;
            }
        }
    }

    fn eliminate_variables(&mut self, rule: Rule) {
        let mut stack = Vec::new();
        for start in 0..self.buckets.len() as u32 {
            let mut next = Some(start);
            while let Some(variable) = next {
                let Bucket { edge_count, is_eliminable, .. } = self.buckets[variable as usize];
                let max_edge_count = if rule == Rule::Leaf { 1 } else { MAX_INPUT_COUNT };
                if is_eliminable
                    && edge_count as usize <= max_edge_count
                    && let Some(node) = self.try_eliminate(variable, rule)
                {
                    stack.extend(self.get_scope(node).iter().map(|axis| axis.variable));
                }
                next = stack.pop();
            }
        }
    }

    /// Returns the new message, unless `rule` or a limit forbids it.
    #[inline]
    fn try_eliminate(&mut self, variable: u32, rule: Rule) -> Option<u32> {
        let eliminated = self.factors.get_axis(variable);
        let mut inputs = self.collect_inputs(eliminated);
        let (mut scope, mut neighbor_masks) =
            (SmallVec::<[Axis; 8]>::new(), [0u8; MAX_SCOPE_LENGTH]);
        for &input in &inputs {
            let mut mask = 0;
            for axis in self.get_scope(input).iter().filter(|axis| axis.variable != variable) {
                let position = scope.iter().position(|other| other == axis).unwrap_or(scope.len());
                if position == MAX_SCOPE_LENGTH {
                    return None;
                } else if position == scope.len() {
                    scope.push(*axis);
                }
                mask |= 1 << position;
            }
            for (position, neighbors) in neighbor_masks.iter_mut().enumerate() {
                *neighbors |= if mask >> position & 1 == 1 { mask } else { 0 };
            }
        }
        let is_allowed = match rule {
            Rule::Leaf => true,
            Rule::Safe => {
                let pair_count: u32 = neighbor_masks.iter().map(|mask| mask.count_ones()).sum();
                scope.len().pow(2) <= pair_count as usize + 2
            }
            Rule::MaxScopeLength(length) => scope.len() <= length,
        };
        let term_count = count_cells(&scope).saturating_mul(eliminated.state_count as usize);
        if !is_allowed || term_count > MAX_TERM_COUNT {
            return None;
        }
        // The kernel is fastest with few operands.
        while inputs.len() > 3
            && let [.., first, second] = inputs[..]
            && self.get_scope(first).len() == 1
        {
            inputs.truncate(inputs.len() - 2);
            inputs.push(self.add_node(&[eliminated], None, &[first, second]));
        }
        self.buckets[variable as usize].is_eliminable = false;
        Some(self.add_node(&scope, Some(eliminated), &inputs))
    }

    /// Returns the nodes without a parent that have `axis`, with the unary ones last. Unlinks the others.
    #[inline]
    fn collect_inputs(&mut self, axis: Axis) -> SmallVec<[u32; 16]> {
        let (mut inputs, mut unary_inputs) = (SmallVec::new(), SmallVec::<[u32; 8]>::new());
        let mut link =
            std::mem::replace(&mut self.buckets[axis.variable as usize].first_axis, NONE);
        while let Some(&(index, next_link)) = self.links.get(link as usize) {
            let node = &self.nodes[index as usize];
            if node.parent == NONE {
                let first_axis = &mut self.buckets[axis.variable as usize].first_axis;
                self.links[link as usize].1 = std::mem::replace(first_axis, link);
                if node.scope.len() > 1 { inputs.push(index) } else { unary_inputs.push(index) }
            }
            if unary_inputs.len() == MAX_INPUT_COUNT {
                let product = self.add_node(&[axis], None, &unary_inputs);
                unary_inputs = SmallVec::from_slice(&[product]);
            }
            link = next_link;
        }
        inputs.extend(unary_inputs);
        inputs
    }

    /// Returns whether any nodes with several variables were merged.
    fn merge_equal_scopes(&mut self) -> bool {
        let get_key = |node: u32| {
            let mut key = [NONE; MAX_SCOPE_LENGTH];
            key.iter_mut().zip(self.get_scope(node)).for_each(|(slot, axis)| *slot = axis.variable);
            key.sort_unstable();
            (key, node)
        };
        let (roots, mut has_merged) =
            (self.iterate_open_roots().map(get_key).sorted_unstable(), false);
        for group in roots.as_slice().chunk_by(|left, right| left.0 == right.0) {
            let (mut product, scope) = (group[0].1, Axes::from_slice(self.get_scope(group[0].1)));
            for others in group[1..].chunks(MAX_INPUT_COUNT) {
                let inputs = others.iter().map(|&(_, node)| node).chain([product]).collect_vec();
                product = self.add_node(&scope, None, &inputs);
                has_merged |= scope.len() > 1;
            }
        }
        has_merged
    }

    /// Returns the cells of all nodes.
    fn compute_cells<W: Weight>(
        &self,
        precision: usize,
        memory: &MemoryBudget,
    ) -> Result<(Vec<W>, Option<Box<Reservation>>)> {
        let mut allocation = Allocation::new(memory);
        allocation.reserve_bytes(self.cell_count * size_of::<W>())?;
        let mut cells = vec![W::default(); self.cell_count];
        for (index, node) in (0..).zip(&self.nodes) {
            let (earlier_cells, own_cells) = cells.split_at_mut(node.first_cell);
            if node.inputs.is_empty() {
                self.factors.fill_cells(index, precision, own_cells);
            } else {
                let operands: SmallVec<[_; 16]> = (self.get_inputs(node).iter())
                    .map(|&input| (self.get_scope(input), self.get_cells(input, earlier_cells)))
                    .collect();
                let axis_count = node.scope.len() + usize::from(node.has_eliminated);
                let (axes, mut cell) = (&self.axes[node.scope.start as usize..][..axis_count], 0);
                sum_products(&operands, axes, node.scope.len(), |sum| {
                    allocation.reserve_bytes(sum.estimate_heap_bytes())?;
                    (own_cells[cell], cell) = (sum, cell + 1);
                    Ok(())
                })?;
            }
            // A zero message makes its root zero.
            if node.parent == NONE && self.get_cells(index, &cells).iter().all(W::is_zero) {
                return Err(create_zero_model_error());
            }
        }
        Ok((cells, allocation.into_reservation()))
    }

    fn build_table<W: Weight>(&self, node: u32, cells: &[W]) -> Table<W> {
        Table::from_cells(
            Axes::from_slice(self.get_scope(node)),
            self.get_cells(node, cells).to_vec(),
        )
    }

    /// Returns the residual of [`Self::build_forest`].
    pub fn compute_residual<W: Weight>(
        &self,
        precision: usize,
        memory: &MemoryBudget,
    ) -> Result<Model<W>> {
        let (cells, _reservation) = self.compute_cells(precision, memory)?;
        let tables = self.iterate_open_roots().map(|node| self.build_table(node, &cells).into());
        build_residual(&tables.collect_vec(), &self.factors.variables, memory)
    }

    pub fn build_forest<W: Weight>(
        &self,
        precision: usize,
        memory: &MemoryBudget,
    ) -> Result<Forest<W>> {
        let (cells, _reservation) = self.compute_cells(precision, memory)?;
        let create_cluster = |(index, node): (u32, &Node)| {
            let mut cluster = Cluster::default();
            cluster.inputs = self.get_inputs(node).into();
            cluster.eliminated =
                node.has_eliminated.then(|| self.axes[node.scope.end as usize].variable);
            cluster.scope = self.get_scope(index).iter().map(|axis| axis.variable).collect();
            cluster.scope.sort_unstable();
            cluster.parent = Some(node.parent).filter(|&parent| parent != NONE);
            cluster
        };
        let tables = (0..self.nodes.len() as u32).map(|node| self.build_table(node, &cells).into());
        let variables = Variables::from_iter(self.factors.variables.iter().cloned());
        let model = Model { variables, factors: tables.collect() };
        Forest::from_plan(
            model,
            |_| Ok((0..).zip(&self.nodes).map(create_cluster).collect()),
            memory,
        )
    }
}
