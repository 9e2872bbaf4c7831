//! Greedy elimination orders over the interaction graph of a model.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashSet;
use itertools::Itertools;

use crate::model::Model;

/// Counting fill edges is quadratic in the degree. Above this one, only the degree is compared.
const MAX_SCORED_DEGREE: usize = 48;
/// The most joint states of a cluster whose cost is negligible.
const SMALL_CLUSTER_CELLS: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Heuristic {
    /// Only eliminations that cannot make the rest of the model wider.
    Safe,
    /// The safe eliminations, then the variable that adds the fewest edges.
    MinFill,
    /// Grows one connected region. On lattices, min-fill grows several, whose borders add up.
    Sweep,
}

/// The variable with the least score is eliminated first.
type Score = (u32, u64, u32);

/// Orders the variables that are marked in `is_eliminable`, or for `Safe` some of them.
pub fn order_variables<W>(
    model: &Model<W>,
    is_eliminable: &[bool],
    heuristic: Heuristic,
) -> Vec<u32> {
    let mut graph = Graph::from_model(model);
    let mut scores: Vec<Option<Score>> = vec![None; is_eliminable.len()];
    let mut queue = BinaryHeap::new();
    let mut order = Vec::new();
    let mut changed: Vec<u32> = (0..is_eliminable.len() as u32).collect();
    loop {
        for variable in changed.drain(..).filter(|&variable| is_eliminable[variable as usize]) {
            let score = graph.compute_score(variable, heuristic);
            scores[variable as usize] = score;
            queue.extend(score.map(|score| Reverse((score, variable))));
        }
        let Some(Reverse((score, variable))) = queue.pop() else { return order };
        if scores[variable as usize].take_if(|current| *current == score).is_some() {
            order.push(variable);
            changed = graph.eliminate_vertex(variable, order.len() as u32);
        }
    }
}

#[derive(Default)]
struct Vertex {
    neighbors: HashSet<u32>,
    state_count: u64,
    /// The longest chain of eliminations that this variable's elimination depends on.
    height: u32,
    /// The step at which the variable first bordered an elimination that added edges.
    border_step: Option<u32>,
}

struct Graph {
    vertices: Vec<Vertex>,
}

impl Graph {
    fn from_model<W>(model: &Model<W>) -> Self {
        let state_counts = model.variables.list.iter().map(|variable| variable.states.len() as u64);
        let mut graph = Self {
            vertices: state_counts
                .map(|state_count| Vertex { state_count, ..Vertex::default() })
                .collect(),
        };
        for factor in &model.factors {
            graph.add_clique(&factor.axes.iter().map(|axis| axis.variable).collect_vec());
        }
        graph
    }

    /// Returns whether any edge was new.
    fn add_clique(&mut self, members: &[u32]) -> bool {
        let mut has_new_edge = false;
        for &member in members {
            for &other in members.iter().filter(|&&other| other != member) {
                has_new_edge |= self.vertices[member as usize].neighbors.insert(other);
            }
        }
        has_new_edge
    }

    /// Returns the former neighbors.
    fn eliminate_vertex(&mut self, variable: u32, step: u32) -> Vec<u32> {
        let vertex = std::mem::take(&mut self.vertices[variable as usize]);
        let neighbors: Vec<u32> = vertex.neighbors.into_iter().collect();
        let has_new_edge = self.add_clique(&neighbors);
        for &neighbor in &neighbors {
            let neighbor = &mut self.vertices[neighbor as usize];
            neighbor.neighbors.remove(&variable);
            neighbor.height = neighbor.height.max(vertex.height + 1);
            neighbor.border_step = neighbor.border_step.or(has_new_edge.then_some(step));
        }
        neighbors
    }

    fn compute_score(&self, variable: u32, heuristic: Heuristic) -> Option<Score> {
        let vertex = &self.vertices[variable as usize];
        if vertex.neighbors.len() > MAX_SCORED_DEGREE {
            return (heuristic != Heuristic::Safe).then_some((
                u32::MAX,
                vertex.neighbors.len() as u64,
                0,
            ));
        }
        let (fill_count, cell_count) = self.measure_cluster(vertex);
        // Adding one edge is an edge contraction, which never raises the treewidth. Taking safe
        // variables by height contracts chains and trees to logarithmic depth, so that new evidence
        // changes few messages.
        let is_safe = fill_count == 0 || fill_count == 1 && cell_count <= SMALL_CLUSTER_CELLS;
        match (heuristic, vertex.border_step) {
            (Heuristic::Sweep, Some(step)) if fill_count > 0 => Some((1, cell_count, step)),
            (Heuristic::Sweep, None) if fill_count > 0 => Some((2, cell_count, 0)),
            _ if is_safe => Some((0, vertex.height.into(), fill_count)),
            (Heuristic::Safe, _) => None,
            _ => Some((fill_count, cell_count, vertex.height)),
        }
    }

    /// Returns the edges that eliminating `vertex` adds, and the joint states that it enumerates.
    fn measure_cluster(&self, vertex: &Vertex) -> (u32, u64) {
        let (mut fill_count, mut cell_count) = (0, vertex.state_count);
        let mut neighbors = vertex.neighbors.iter();
        while let Some(&neighbor) = neighbors.next() {
            let neighbor = &self.vertices[neighbor as usize];
            cell_count = cell_count.saturating_mul(neighbor.state_count);
            fill_count +=
                neighbors.clone().filter(|other| !neighbor.neighbors.contains(other)).count()
                    as u32;
        }
        (fill_count, cell_count)
    }
}
