//! Chooses the binary joins that the search considers for a block.
//!
//! A small block gets every join of two connected sets, which covers every decomposition and root.
//! A larger one gets the joins that evaluate a maximum spanning tree toward each of a few roots.
//! A wider pass of the search also extends the best sets of each size by all their neighbours.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::hypergraph::{AtomSet, Hypergraph, JoinTree};
use crate::joins::block::Block;

/// A block with at most this many atoms and connected joins is searched completely.
const MAX_COMPLETE_ATOM_COUNT: usize = 6;
const MAX_COMPLETE_JOIN_COUNT: usize = 40;
const MAX_EXHAUSTIVE_ATOM_COUNT: usize = 10;
/// No root is added once a larger block has this many joins.
const MAX_JOIN_COUNT: usize = 32;

/// For each set of atoms, the right inputs of the joins that may produce it.
pub type JoinSpace = BTreeMap<AtomSet, BTreeSet<AtomSet>>;

/// What the heuristic order uses of an atom.
pub struct AtomSummary {
    pub row_count: f64,
    pub is_fragmented: bool,
    pub has_output_key: bool,
}

pub struct JoinEnumerator<'a> {
    block: &'a Block<'a>,
    summaries: &'a [AtomSummary],
    /// Without the dependent atoms.
    hypergraph: Hypergraph,
    pub space: JoinSpace,
    /// Whether a wider pass has nothing to add to `space`.
    pub is_complete: bool,
}

/// `weights` are those of the block's variables.
pub fn enumerate_joins<'a>(
    block: &'a Block,
    summaries: &'a [AtomSummary],
    weights: &[usize],
) -> JoinEnumerator<'a> {
    let options = block.planner.options;
    let atoms = block.atoms.iter().positions(|atom| atom.dependency.is_none()).collect();
    let mut hypergraph = Hypergraph { atoms, ..block.build_hypergraph() };
    hypergraph.weights[..weights.len()].copy_from_slice(weights);
    let mut enumerator =
        JoinEnumerator { block, summaries, hypergraph, space: JoinSpace::new(), is_complete: true };
    if !options.decomposition_search {
        for atom in 1..block.atoms.len() {
            enumerator.add_join((0..atom).collect(), AtomSet::single(atom));
        }
        return enumerator;
    }
    let is_exhaustive = block.planner.policy.keeps_all_alternatives()
        && block.atoms.len() <= MAX_EXHAUSTIVE_ATOM_COUNT;
    if is_exhaustive || block.atoms.len() <= MAX_COMPLETE_ATOM_COUNT {
        enumerator.add_connected_joins();
        if !is_exhaustive && enumerator.count_joins() > MAX_COMPLETE_JOIN_COUNT {
            enumerator.space.clear();
        }
    }
    enumerator.is_complete = !enumerator.space.is_empty() || block.atoms.len() < 3;
    enumerator.add_rooted_trees();
    enumerator
}

impl JoinEnumerator<'_> {
    fn count_joins(&self) -> usize {
        self.space.values().map(BTreeSet::len).sum()
    }

    fn add_join(&mut self, left: AtomSet, right: AtomSet) -> AtomSet {
        let atoms = left.union(right);
        let right = self.choose_right_input(left, right);
        self.space.entry(atoms).or_default().insert(right);
        atoms
    }

    fn add_connected_joins(&mut self) {
        let all_atoms = self.block.get_all_atoms();
        for atoms in all_atoms.iterate_subsets().sorted().chain([all_atoms]) {
            for right in atoms.iterate_subsets() {
                let left = atoms.difference(right);
                let has_right = right.len() == 1 || self.space.contains_key(&right);
                if has_right && self.is_joinable(left) && self.can_join(left, right) {
                    self.add_join(left, right);
                }
            }
        }
    }

    /// Adds to `level` each join of two sets of `frontier` that has `atom_count` atoms.
    pub fn extend_frontier(&self, frontier: &[AtomSet], atom_count: usize, level: &mut JoinSpace) {
        for (&left, &right) in frontier.iter().cartesian_product(frontier) {
            if left.len() + right.len() == atom_count
                && !left.intersects(right)
                && self.can_join(left, right)
            {
                level
                    .entry(left.union(right))
                    .or_default()
                    .insert(self.choose_right_input(left, right));
            }
        }
    }

    /// Whether the join of the disjoint sets `left` and `right` is valid, and has a condition.
    fn can_join(&self, left: AtomSet, right: AtomSet) -> bool {
        self.block.get_dependency(left).is_none()
            && match self.block.get_dependency(right) {
                Some(dependency) => dependency.required_atoms.is_subset(left),
                None => self.hypergraph.count_connections(left, right) != (0, 0),
            }
    }

    /// Returns the one of `left` and `right` that names their join in a [`JoinSpace`].
    fn choose_right_input(&self, left: AtomSet, right: AtomSet) -> AtomSet {
        if self.block.get_dependency(right).is_some() { right } else { left.max(right) }
    }

    fn is_joinable(&self, atoms: AtomSet) -> bool {
        self.space.contains_key(&atoms)
            || atoms.len() == 1 && self.block.get_dependency(atoms).is_none()
    }

    /// Group keys travel no further than the root, and neither do its rows. So the first roots are
    /// the largest atom with a group key and the largest atom of all.
    fn add_rooted_trees(&mut self) {
        let summaries = self.summaries;
        let by_size = (self.hypergraph.atoms.iter())
            .sorted_by(|&left, &right| {
                summaries[right].row_count.total_cmp(&summaries[left].row_count)
            })
            .collect_vec();
        let keyed = by_size.iter().filter(|&&atom| summaries[atom].has_output_key);
        for &root in keyed.interleave(by_size.iter().interleave(by_size.iter().rev())).unique() {
            let tree = self.hypergraph.build_join_tree(root);
            let dependent_atoms = self.block.get_all_atoms().difference(self.hypergraph.atoms);
            for mut early_atoms in [dependent_atoms, AtomSet::default()].into_iter().dedup() {
                let joined = self.add_subtree(&tree, root, &mut early_atoms);
                let late_atoms = dependent_atoms.difference(joined).iter();
                late_atoms
                    .fold(joined, |joined, atom| self.add_join(joined, AtomSet::single(atom)));
            }
            if self.count_joins() >= MAX_JOIN_COUNT {
                return;
            }
        }
    }

    /// Joins fragmented children first, while the rows of `atom` are still on their homes.
    fn add_subtree(&mut self, tree: &JoinTree, atom: usize, early_atoms: &mut AtomSet) -> AtomSet {
        let summaries = self.summaries;
        let children = tree.iterate_children(atom).sorted_by_key(|&child| {
            std::cmp::Reverse((summaries[child].is_fragmented, summaries[child].row_count as u64))
        });
        let mut joined = self.add_dependents(AtomSet::single(atom), early_atoms);
        for child in children {
            let subtree = self.add_subtree(tree, child, early_atoms);
            joined = self.add_join(joined, subtree);
            joined = self.add_dependents(joined, early_atoms);
        }
        joined
    }

    /// Joins and removes each of `early_atoms` whose required atoms are in `joined`.
    fn add_dependents(&mut self, mut joined: AtomSet, early_atoms: &mut AtomSet) -> AtomSet {
        for atom in early_atoms.iter().map(AtomSet::single) {
            let required_atoms =
                self.block.get_dependency(atom).map(|dependency| dependency.required_atoms);
            if required_atoms.is_some_and(|atoms| !atoms.is_empty() && atoms.is_subset(joined)) {
                joined = self.add_join(joined, atom);
                *early_atoms = early_atoms.difference(atom);
            }
        }
        joined
    }
}
