//! Assigns factors to sections so that few variables are in several sections.
//!
//! Eliminating variables in reverse breadth-first order (Cuthill-McKee) has a small width on trees,
//! bands and their combinations. This module builds the elimination tree of that order with Liu's
//! union-find algorithm, without computing any fill, and cuts it into subtrees from the leaves up.
//! The result does not depend on how the ids or the row order relate to the graph.

use cutwise_runtime::{MemoryBudget, check_cancellation, yield_if_preempted};
use cutwise_types::Result;

use super::graph::FactorGraph;
use crate::index_lists::{IndexLists, PREFETCH_BATCH_LENGTH, prefetch_items};

/// A variable in more factors, such as a storm, would bring distant parts of the graph into one
/// level of the search. It is eliminated last, and the search does not pass through it.
const MAX_SEARCHED_DEGREE: usize = 256;
const UNSET: u32 = u32::MAX;
/// Marks a destination that is a section and not a variable.
const SECTION_FLAG: u32 = 1 << 31;

pub struct Partition {
    pub factor_sections: Vec<u32>,
    pub section_count: usize,
}

#[derive(Clone, Copy)]
struct Vertex {
    /// The union-find link towards the root of the variable's elimination subtree.
    ancestor: u32,
    /// The later variable whose section this one shares, or a flagged section.
    destination: u32,
    /// The rows of the subtree that are in no section yet.
    open_row_count: u32,
}

struct Packer {
    vertices: Vec<Vertex>,
    section_row_count: u32,
    section_count: u32,
}

/// Most sections get between `section_row_count` rows and twice as many.
pub fn partition_factors(
    graph: &FactorGraph,
    section_row_count: u32,
    memory: &MemoryBudget,
) -> Result<Partition> {
    let (variable_count, factor_count) = (graph.variable_count, graph.row_counts.len());
    let _reservation = memory
        .reserve(graph.scopes.estimate_bytes() + (size_of::<Vertex>() + 8) * variable_count)?;
    let occurrences = graph.scopes.transpose(variable_count);
    let order = search_breadth_first(&graph.scopes, &occurrences)?;
    let vertices =
        vec![Vertex { ancestor: UNSET, destination: UNSET, open_row_count: 0 }; variable_count];
    let mut packer = Packer { vertices, section_row_count, section_count: 0 };

    // A factor's owner is the first of its variables to be eliminated.
    let (mut owners, mut children) = (vec![UNSET; factor_count], Vec::new());
    for (step, &variable) in order.iter().rev().enumerate() {
        if step % PREFETCH_BATCH_LENGTH == 0 {
            yield_if_preempted();
            check_cancellation()?;
            let batch = &order
                [order.len().saturating_sub(step + PREFETCH_BATCH_LENGTH)..order.len() - step];
            let factors = occurrences.gather_lists(batch).into_iter();
            prefetch_items(
                &packer.vertices,
                &factors.clone().map(|factor| owners[factor as usize]).collect::<Vec<_>>(),
            );
            prefetch_items(&packer.vertices, batch);
            prefetch_items(&graph.row_counts, factors.as_slice());
        }
        let mut row_count = 0u32;
        for &factor in occurrences.get_list(variable) {
            let owner = &mut owners[factor as usize];
            if *owner == UNSET {
                *owner = variable;
                row_count = row_count.saturating_add(graph.row_counts[factor as usize]);
            } else if let root = packer.find_root(*owner)
                && root != variable
            {
                packer.vertices[root as usize].ancestor = variable;
                children.push(root);
            }
        }
        let open_row_count = packer.pack_subtrees(&children, variable).saturating_add(row_count);
        packer.vertices[variable as usize].open_row_count = open_row_count;
        children.clear();
    }
    children.extend(
        order.iter().filter(|&&variable| packer.vertices[variable as usize].ancestor == UNSET),
    );
    // Section 0 takes the last components, and the factors without variables.
    packer.pack_subtrees(&children, SECTION_FLAG);

    let Packer { mut vertices, section_count, .. } = packer;
    for &variable in &order {
        let destination = vertices[variable as usize].destination;
        if destination < SECTION_FLAG {
            vertices[variable as usize].destination = vertices[destination as usize].destination;
        }
    }
    for owner in &mut owners {
        *owner =
            vertices.get(*owner as usize).map_or(0, |vertex| vertex.destination - SECTION_FLAG);
    }
    Ok(Partition { factor_sections: owners, section_count: section_count as usize + 1 })
}

fn search_breadth_first(scopes: &IndexLists, occurrences: &IndexLists) -> Result<Vec<u32>> {
    let variables = 0..occurrences.count_lists() as u32;
    let is_hub = |variable| occurrences.get_list(variable).len() > MAX_SEARCHED_DEGREE;
    let mut is_visited: Vec<bool> = variables.clone().map(is_hub).collect();
    let mut order = Vec::with_capacity(variables.len());
    order.extend(variables.clone().filter(|&variable| is_hub(variable)));
    let mut next_index = order.len();
    let mut visit_variable = |variable: u32, order: &mut Vec<u32>| {
        if !std::mem::replace(&mut is_visited[variable as usize], true) {
            order.push(variable);
        }
    };
    for start in variables {
        visit_variable(start, &mut order);
        while let Some(batch) = order[next_index..].chunks(PREFETCH_BATCH_LENGTH).next() {
            yield_if_preempted();
            check_cancellation()?;
            next_index += batch.len();
            for other in scopes.gather_lists(&occurrences.gather_lists(batch)) {
                visit_variable(other, &mut order);
            }
        }
    }
    Ok(order)
}

impl Packer {
    /// Splits the path on the way.
    fn find_root(&mut self, mut variable: u32) -> u32 {
        loop {
            let ancestor = self.vertices[variable as usize].ancestor;
            let Some(next) = self.vertices.get(ancestor as usize) else { return variable };
            if next.ancestor != UNSET {
                self.vertices[variable as usize].ancestor = next.ancestor;
            }
            variable = ancestor;
        }
    }

    /// Fills new sections with the subtrees of `roots`. Sends those that are left to `destination`,
    /// and returns their rows.
    fn pack_subtrees(&mut self, roots: &[u32], destination: u32) -> u32 {
        let (mut start, mut row_count) = (0, 0u32);
        for (index, &root) in roots.iter().enumerate() {
            row_count = row_count.saturating_add(self.vertices[root as usize].open_row_count);
            if row_count >= self.section_row_count {
                self.section_count += 1;
                self.set_destination(&roots[start..=index], SECTION_FLAG + self.section_count);
                (start, row_count) = (index + 1, 0);
            }
        }
        self.set_destination(&roots[start..], destination);
        row_count
    }

    fn set_destination(&mut self, roots: &[u32], destination: u32) {
        roots.iter().for_each(|&root| self.vertices[root as usize].destination = destination);
    }
}
