//! Assigns factors to sections so that few variables are in several sections.
//!
//! Eliminating variables in reverse breadth-first order (Cuthill-McKee) has a small width on trees,
//! bands and their combinations. This module builds the elimination tree of that order with Liu's
//! union-find algorithm, without computing any fill, and cuts it into subtrees from the leaves up.
//! The result does not depend on how the ids or the row order relate to the graph.

use cutwise_runtime::{MemoryBudget, check_cancellation, fill_huge_pages, yield_if_preempted};
use cutwise_types::Result;

use super::graph::FactorGraph;
use crate::index_lists::{IndexLists, PREFETCH_BATCH_LENGTH, prefetch_item, prefetch_items};

/// A variable in more factors, such as a storm, would bring distant parts of the graph into one
/// level of the search. It is eliminated last, and the search does not pass through it.
const MAX_SEARCHED_DEGREE: usize = 256;
/// A level this long is not that of a narrow band, so its order is free. In ascending order, its data
/// is read nearly sequentially.
const MIN_SORTED_LEVEL_LENGTH: usize = 1 << 14;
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
    let vertices = fill_huge_pages(
        Vertex { ancestor: UNSET, destination: UNSET, open_row_count: 0 },
        variable_count,
    );
    let mut packer = Packer { vertices, section_row_count, section_count: 0 };

    // A factor's owner is the first of its variables to be eliminated.
    let mut owners = fill_huge_pages(UNSET, factor_count);
    let (mut children, mut factors) = (Vec::new(), Vec::new());
    for (step, &variable) in order.iter().rev().enumerate() {
        if step % PREFETCH_BATCH_LENGTH == 0 {
            yield_if_preempted();
            check_cancellation()?;
            let batch = &order
                [order.len().saturating_sub(step + PREFETCH_BATCH_LENGTH)..order.len() - step];
            prefetch_items(&packer.vertices, batch);
            occurrences.gather_lists(batch, &mut factors);
            prefetch_items(&owners, &factors);
            prefetch_items(&graph.row_counts, &factors);
            for owner in factors.iter().map(|&factor| owners[factor as usize]) {
                prefetch_item(&packer.vertices, if owner == UNSET { 0 } else { owner as usize });
            }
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
        (0..).zip(&packer.vertices).filter(|pair| pair.1.ancestor == UNSET).map(|pair| pair.0),
    );
    // Section 0 takes the last components, and the factors without variables.
    packer.pack_subtrees(&children, SECTION_FLAG);

    let Packer { mut vertices, section_count, .. } = packer;
    for (step, &variable) in order.iter().enumerate() {
        if let Some(&[near, .., far]) =
            order.get(step + PREFETCH_BATCH_LENGTH / 8..step + PREFETCH_BATCH_LENGTH / 4)
        {
            prefetch_item(&vertices, far as usize);
            prefetch_item(
                &vertices,
                (vertices[near as usize].destination as usize).min(variable_count),
            );
        }
        let destination = vertices[variable as usize].destination;
        if destination < SECTION_FLAG {
            vertices[variable as usize].destination = vertices[destination as usize].destination;
        }
    }
    for owners in owners.chunks_mut(PREFETCH_BATCH_LENGTH) {
        prefetch_items(&vertices, owners);
        for owner in owners {
            *owner =
                vertices.get(*owner as usize).map_or(0, |vertex| vertex.destination - SECTION_FLAG);
        }
    }
    Ok(Partition { factor_sections: owners, section_count: section_count as usize + 1 })
}

fn search_breadth_first(scopes: &IndexLists, occurrences: &IndexLists) -> Result<Vec<u32>> {
    let variables = 0..occurrences.count_lists() as u32;
    let is_hub = |variable| occurrences.get_list(variable).len() > MAX_SEARCHED_DEGREE;
    let mut order = Vec::with_capacity(variables.len());
    let mut visited_bits = vec![0u64; variables.len().div_ceil(64)];
    let mut visit_variable = |variable: u32, order: &mut Vec<u32>| {
        let (word, bit) = (&mut visited_bits[variable as usize / 64], 1 << (variable % 64));
        if std::mem::replace(word, *word | bit) & bit == 0 {
            order.push(variable);
        }
    };
    for hub in variables.clone().filter(|&variable| is_hub(variable)) {
        visit_variable(hub, &mut order);
    }
    let (mut next_index, mut factors, mut neighbors) = (order.len(), Vec::new(), Vec::new());
    for start in variables {
        visit_variable(start, &mut order);
        let mut level_end = next_index;
        while next_index < order.len() {
            if next_index == level_end {
                level_end = order.len();
                if level_end - next_index >= MIN_SORTED_LEVEL_LENGTH {
                    order[next_index..].sort_unstable();
                }
            }
            let batch = &order[next_index..level_end.min(next_index + PREFETCH_BATCH_LENGTH)];
            if next_index % PREFETCH_BATCH_LENGTH < batch.len() {
                yield_if_preempted();
                check_cancellation()?;
            }
            next_index += batch.len();
            occurrences.gather_lists(batch, &mut factors);
            scopes.gather_lists(&factors, &mut neighbors);
            neighbors.iter().for_each(|&other| visit_variable(other, &mut order));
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
