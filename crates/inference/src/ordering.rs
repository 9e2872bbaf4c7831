//! Greedy elimination orders over the interaction graph of a model.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use crate::model::Model;
use crate::table::Indexes;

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
    /// Grows one connected region from an end of the graph. On lattices, min-fill grows several, whose
    /// borders add up. `is_reversed` selects the other end.
    Sweep { is_reversed: bool },
    /// Follows a breadth-first search from an end of the graph (Cuthill-McKee).
    Levels { is_reversed: bool },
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
    let mut is_eliminable = is_eliminable.to_vec();
    let mut order = match heuristic {
        Heuristic::Sweep { is_reversed } | Heuristic::Levels { is_reversed } => {
            graph.assign_ranks(is_reversed);
            Vec::new()
        }
        _ => graph.eliminate_safe_variables(&mut is_eliminable),
    };
    let mut changed: Indexes = (0..is_eliminable.len() as u32).collect();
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

/// A set that needs no allocation or hashing while it is small.
#[derive(Default)]
struct NeighborSet {
    list: Indexes,
    /// The position of each member in `list`, once that has been too long to search.
    positions: Option<HashMap<u32, usize>>,
}

impl NeighborSet {
    fn find_position(&self, variable: u32) -> Option<usize> {
        match &self.positions {
            Some(positions) => positions.get(&variable).copied(),
            None => self.list.iter().position(|&other| other == variable),
        }
    }

    /// Returns whether `variable` is new.
    fn insert(&mut self, variable: u32) -> bool {
        if self.find_position(variable).is_some() {
            return false;
        }
        self.list.push(variable);
        if let Some(positions) = &mut self.positions {
            positions.insert(variable, self.list.len() - 1);
        } else if self.list.len() > MAX_SCORED_DEGREE {
            self.positions = Some(self.list.iter().copied().zip(0..).collect());
        }
        true
    }

    fn remove(&mut self, variable: u32) {
        let Some(position) = self.find_position(variable) else { return };
        self.list.swap_remove(position);
        if let Some(positions) = &mut self.positions {
            positions.remove(&variable);
            positions.extend(self.list.get(position).map(|&moved| (moved, position)));
        }
    }
}

#[derive(Default)]
struct Vertex {
    neighbors: NeighborSet,
    state_count: u64,
    /// The longest chain of eliminations that this variable's elimination depends on.
    height: u32,
    /// The step at which the variable first bordered an elimination that added edges.
    border_step: Option<u32>,
    /// The position in a breadth-first search from an end of the graph.
    rank: u32,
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
            graph.add_clique(&factor.axes.iter().map(|axis| axis.variable).collect::<Indexes>());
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

    /// Searches each component repeatedly from the last vertex of the previous search (George and Liu).
    /// An end thus follows from the shape of the graph. The least degree would not: an earlier stage has
    /// eliminated the corners of a lattice, and a sweep from the middle of a side has two fronts.
    fn assign_ranks(&mut self, is_reversed: bool) {
        let (mut search_numbers, mut next_rank) = (vec![0u8; self.vertices.len()], 0);
        for mut start in 0..self.vertices.len() as u32 {
            if search_numbers[start as usize] != 0 {
                continue;
            }
            let mut order = Vec::new();
            for search_number in 1..=3 + u8::from(is_reversed) {
                search_numbers[start as usize] = search_number;
                order = self.search_breadth_first(start, |variable| {
                    std::mem::replace(&mut search_numbers[variable as usize], search_number)
                        != search_number
                });
                start = order[order.len() - 1];
            }
            for variable in order {
                (self.vertices[variable as usize].rank, next_rank) = (next_rank, next_rank + 1);
            }
        }
    }

    /// `visit` returns whether a variable is new. A hub is left out, because it shortens all distances.
    fn search_breadth_first(&self, start: u32, mut visit: impl FnMut(u32) -> bool) -> Vec<u32> {
        let get_neighbors = |variable: u32| &self.vertices[variable as usize].neighbors.list;
        let is_hub = |variable: u32| get_neighbors(variable).len() > MAX_SCORED_DEGREE;
        let (mut order, mut visited_count) = (vec![start], 0);
        while let Some(&variable) = order.get(visited_count).filter(|_| !is_hub(start)) {
            let first_new = order.len();
            order.extend(
                get_neighbors(variable).iter().filter(|&&other| !is_hub(other) && visit(other)),
            );
            order[first_new..].sort_by_key(|&other| get_neighbors(other).len());
            visited_count += 1;
        }
        order
    }

    /// Takes one height in each round, which needs no priority queue. Unmarks the returned variables.
    fn eliminate_safe_variables(&mut self, is_eliminable: &mut [bool]) -> Vec<u32> {
        let (mut order, mut height) = (Vec::new(), 0);
        let mut candidates: Vec<u32> = (0..is_eliminable.len() as u32).collect();
        while !candidates.is_empty() {
            for variable in std::mem::take(&mut candidates) {
                if is_eliminable[variable as usize]
                    && self.vertices[variable as usize].height == height
                    && self.compute_score(variable, Heuristic::Safe).is_some()
                {
                    is_eliminable[variable as usize] = false;
                    order.push(variable);
                    candidates
                        .extend_from_slice(&self.eliminate_vertex(variable, order.len() as u32));
                }
            }
            height += 1;
        }
        order
    }

    /// Returns the former neighbors.
    fn eliminate_vertex(&mut self, variable: u32, step: u32) -> Indexes {
        let vertex = std::mem::take(&mut self.vertices[variable as usize]);
        let neighbors = vertex.neighbors.list;
        let has_new_edge = self.add_clique(&neighbors);
        for &neighbor in &neighbors {
            let neighbor = &mut self.vertices[neighbor as usize];
            neighbor.neighbors.remove(variable);
            neighbor.height = neighbor.height.max(vertex.height + 1);
            neighbor.border_step = neighbor.border_step.or(has_new_edge.then_some(step));
        }
        neighbors
    }

    fn compute_score(&self, variable: u32, heuristic: Heuristic) -> Option<Score> {
        let vertex = &self.vertices[variable as usize];
        if vertex.neighbors.list.len() > MAX_SCORED_DEGREE {
            return (heuristic != Heuristic::Safe).then_some((
                u32::MAX,
                vertex.neighbors.list.len() as u64,
                0,
            ));
        }
        let (fill_count, cell_count) = self.measure_cluster(vertex);
        // Adding one edge is an edge contraction, which never raises the treewidth. Taking safe
        // variables by height contracts chains and trees to logarithmic depth, so that new evidence
        // changes few messages.
        let is_safe = fill_count == 0 || fill_count == 1 && cell_count <= SMALL_CLUSTER_CELLS;
        match (heuristic, vertex.border_step) {
            (Heuristic::Sweep { .. }, Some(step)) if fill_count > 0 => Some((1, cell_count, step)),
            (Heuristic::Sweep { .. } | Heuristic::Levels { .. }, _) if fill_count > 0 => {
                Some((2, vertex.rank.into(), 0))
            }
            _ if is_safe => Some((0, vertex.height.into(), fill_count)),
            (Heuristic::Safe, _) => None,
            _ => Some((fill_count, cell_count, vertex.height)),
        }
    }

    /// Returns the edges that eliminating `vertex` adds, and the joint states that it enumerates.
    fn measure_cluster(&self, vertex: &Vertex) -> (u32, u64) {
        let (mut fill_count, mut cell_count) = (0, vertex.state_count);
        let mut neighbors = vertex.neighbors.list.iter();
        while let Some(&neighbor) = neighbors.next() {
            let neighbor = &self.vertices[neighbor as usize];
            cell_count = cell_count.saturating_mul(neighbor.state_count);
            fill_count += neighbors
                .clone()
                .filter(|&&other| neighbor.neighbors.find_position(other).is_none())
                .count() as u32;
        }
        (fill_count, cell_count)
    }
}
