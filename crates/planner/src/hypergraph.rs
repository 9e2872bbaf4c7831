//! Query hypergraphs and their generalized hypertree decompositions.
//!
//! A decomposition has one bag for each atom, arranged as a spanning tree of the atoms. A bag holds
//! its atom's variables and those that pass through it, so the running intersection property holds
//! for any tree. A spanning tree that maximizes shared variables is a join tree, of width 1, exactly
//! when the hypergraph is acyclic. In a cyclic query the bags carry the variables that close cycles.

use itertools::Itertools;

/// A set of atom indexes below [`AtomSet::CAPACITY`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AtomSet(u128);

impl AtomSet {
    pub const CAPACITY: usize = u128::BITS as usize;

    pub fn single(atom: usize) -> Self {
        Self(1 << atom)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn contains(self, atom: usize) -> bool {
        self.intersects(Self::single(atom))
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Returns the atom of a set with exactly one.
    pub fn get_only_atom(self) -> Option<usize> {
        (self.len() == 1).then(|| self.0.trailing_zeros() as usize)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..Self::CAPACITY - self.0.leading_zeros() as usize)
            .filter(move |&atom| self.contains(atom))
    }

    /// Iterates over the nonempty proper subsets.
    pub fn iterate_subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self.0), move |bits| Some(bits.wrapping_sub(1) & self.0))
            .skip(1)
            .take_while(|&bits| bits != 0)
            .map(Self)
    }
}

impl FromIterator<usize> for AtomSet {
    fn from_iter<I: IntoIterator<Item = usize>>(atoms: I) -> Self {
        atoms.into_iter().map(Self::single).fold(Self::default(), Self::union)
    }
}

/// Atoms are the hyperedges. A variable is given as the set of atoms that contain it.
#[derive(Clone, Debug, Default)]
pub struct Hypergraph {
    pub atoms: AtomSet,
    pub variables: Vec<AtomSet>,
    /// For each variable, a positive number that grows with its selectivity. Any weights give a join
    /// tree of an acyclic query; in a cyclic one, the lightest variables close the cycles.
    pub weights: Vec<usize>,
    /// The atoms of each join condition that is not an equality. These only break ties.
    pub conditions: Vec<AtomSet>,
}

/// A rooted spanning tree of the atoms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinTree {
    pub root: usize,
    /// Pairs of a parent and a child. A parent is the root or the child of an earlier pair.
    pub edges: Vec<(usize, usize)>,
}

#[derive(Clone, Debug)]
pub struct Decomposition {
    pub tree: JoinTree,
    /// In preorder.
    pub bags: Vec<Bag>,
}

#[derive(Clone, Debug)]
pub struct Bag {
    pub atom: usize,
    pub depth: usize,
    /// Indexes into [`Hypergraph::variables`].
    pub variables: Vec<usize>,
    /// Atoms that together contain `variables`.
    pub cover: AtomSet,
}

impl JoinTree {
    /// Orients the undirected `edges` of a tree away from `root`.
    pub fn from_edges(root: usize, edges: &[(usize, usize)]) -> Self {
        let arcs = edges.iter().flat_map(|&(first, second)| [(first, second), (second, first)]);
        let mut tree = Self { root, edges: Vec::new() };
        let mut reached = AtomSet::single(root);
        while let Some(arc) = arcs
            .clone()
            .find(|&(parent, child)| reached.contains(parent) && !reached.contains(child))
        {
            reached = reached.union(AtomSet::single(arc.1));
            tree.edges.push(arc);
        }
        tree
    }

    pub fn iterate_children(&self, atom: usize) -> impl Iterator<Item = usize> {
        self.edges.iter().filter(move |edge| edge.0 == atom).map(|edge| edge.1)
    }

    pub fn collect_subtree(&self, atom: usize) -> AtomSet {
        let subtrees = self.iterate_children(atom).map(|child| self.collect_subtree(child));
        subtrees.fold(AtomSet::single(atom), AtomSet::union)
    }

    pub fn count_internal_bags(&self) -> usize {
        self.edges.iter().map(|edge| edge.0).collect::<AtomSet>().len()
    }
}

impl Decomposition {
    pub fn get_width(&self) -> usize {
        self.bags.iter().map(|bag| bag.cover.len()).max().unwrap_or(0)
    }
}

impl Hypergraph {
    /// Returns the weight of the variables, and the number of conditions, that connect `left` and `right`.
    pub fn count_connections(&self, left: AtomSet, right: AtomSet) -> (usize, usize) {
        let connects = |set: &AtomSet| set.intersects(left) && set.intersects(right);
        let weights = self.variables.iter().positions(connects).map(|index| self.weights[index]);
        (weights.sum(), self.conditions.iter().positions(connects).count())
    }

    /// Returns the first pair of an atom of `left` and an atom of `right` with the most connections.
    pub fn find_heaviest_edge(
        &self,
        left: impl Iterator<Item = usize>,
        right: AtomSet,
    ) -> Option<(usize, usize)> {
        left.cartesian_product(right.iter()).min_by_key(|&(left, right)| {
            std::cmp::Reverse(self.count_connections(AtomSet::single(left), AtomSet::single(right)))
        })
    }

    /// Grows a maximum spanning tree from `root` (Prim). Ties go to the earliest parent, which
    /// keeps the number of internal bags low.
    pub fn build_join_tree(&self, root: usize) -> JoinTree {
        let mut tree = JoinTree { root, edges: Vec::new() };
        let mut reached = vec![root];
        let mut remaining = self.atoms.difference(AtomSet::single(root));
        while let Some(edge) = self.find_heaviest_edge(reached.iter().copied(), remaining) {
            tree.edges.push(edge);
            reached.push(edge.1);
            remaining = remaining.difference(AtomSet::single(edge.1));
        }
        tree
    }

    /// Returns the decomposition of least width, and then fewest internal bags, over all roots.
    pub fn find_narrowest_decomposition(&self) -> Option<Decomposition> {
        self.atoms.iter().map(|root| self.decompose_along(self.build_join_tree(root))).min_by_key(
            |alternative| (alternative.get_width(), alternative.tree.count_internal_bags()),
        )
    }

    pub fn decompose_along(&self, tree: JoinTree) -> Decomposition {
        let mut bags = Vec::new();
        let mut stack = vec![(tree.root, 0)];
        while let Some((atom, depth)) = stack.pop() {
            let children = tree.iterate_children(atom).collect_vec();
            stack.extend(children.iter().rev().map(|&child| (child, depth + 1)));
            let mut components =
                children.iter().map(|&child| tree.collect_subtree(child)).collect_vec();
            components.push(self.atoms.difference(tree.collect_subtree(atom)));
            let is_in_bag = |variable: &AtomSet| {
                variable.contains(atom)
                    || components.iter().filter(|atoms| atoms.intersects(*variable)).count() > 1
            };
            let variables = self.variables.iter().positions(is_in_bag).collect_vec();
            bags.push(Bag {
                atom,
                depth,
                cover: self.cover_variables(atom, &variables),
                variables,
            });
        }
        Decomposition { tree, bags }
    }

    /// Greedy set cover that starts with `first_atom`.
    fn cover_variables(&self, first_atom: usize, variables: &[usize]) -> AtomSet {
        let mut cover = AtomSet::single(first_atom);
        loop {
            let uncovered = variables.iter().map(|&index| self.variables[index]);
            let uncovered = uncovered.filter(|variable| !variable.intersects(cover)).collect_vec();
            let count_covered =
                |&atom: &usize| uncovered.iter().filter(|set| set.contains(atom)).count();
            match self.atoms.iter().max_by_key(count_covered).filter(|atom| count_covered(atom) > 0)
            {
                Some(atom) => cover = cover.union(AtomSet::single(atom)),
                None => return cover,
            }
        }
    }
}
