//! The ranks that hold one key.

use cutwise_algebra::MAX_LISTED_HOLDERS;
use cutwise_types::{NodeId, NodeSet, mix_bits};

use crate::{KeyCode, Side, Sides};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Holders {
    /// Every holder, in ascending order.
    Listed(Vec<(NodeId, Sides)>),
    /// Any rank may hold the key on `sides`. `holder_count` may be too high.
    Widespread { holder_count: u32, sides: Sides },
}

impl Default for Holders {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

impl Holders {
    /// Lists no holder if `sides` is empty.
    pub(crate) fn single(rank: NodeId, sides: Sides) -> Self {
        Self::Listed(Vec::from_iter((!sides.is_empty()).then_some((rank, sides))))
    }

    pub fn count_holders(&self) -> usize {
        match self {
            Self::Listed(holders) => holders.len(),
            Self::Widespread { holder_count, .. } => *holder_count as usize,
        }
    }

    pub fn is_widespread_on(&self, side: Side) -> bool {
        self.get_widespread_sides().contains(side)
    }

    /// Iterates over the listed ranks that hold the key on `side`. A widespread key lists none.
    pub fn iterate_side(&self, side: Side) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let holders = self.get_listed_holders().iter();
        holders.filter(move |(_, sides)| sides.contains(side)).map(|(rank, _)| *rank)
    }

    /// Chooses one listed holder among `ranks`, evenly over codes.
    pub fn choose_owner(&self, code: KeyCode, side: Side, ranks: &NodeSet) -> Option<NodeId> {
        let mut candidates = self.iterate_side(side).filter(|&rank| ranks.contains(rank));
        let index = mix_bits(code as u64).checked_rem(candidates.clone().count() as u64)?;
        candidates.nth(index as usize)
    }

    pub(crate) fn get_listed_holders(&self) -> &[(NodeId, Sides)] {
        if let Self::Listed(holders) = self { holders } else { &[] }
    }

    pub(crate) fn lists_rank(&self, rank: NodeId) -> bool {
        self.get_listed_holders().iter().any(|holder| holder.0 == rank)
    }

    pub(crate) fn get_widespread_sides(&self) -> Sides {
        if let Self::Widespread { sides, .. } = self { *sides } else { Sides::default() }
    }

    pub(crate) fn is_shared(&self) -> bool {
        matches!(self, Self::Widespread { .. }) || self.count_holders() > 1
    }

    /// Returns the entry that an index over only `selected_sides` would have.
    pub(crate) fn select_sides(&self, selected_sides: Sides) -> Self {
        let sides = self.get_widespread_sides() & selected_sides;
        if !sides.is_empty() {
            return Self::Widespread { holder_count: self.count_holders() as u32, sides };
        }
        let holders = self.get_listed_holders().iter();
        let holders = holders.map(|&(rank, sides)| (rank, sides & selected_sides));
        Self::Listed(holders.filter(|(_, sides)| !sides.is_empty()).collect())
    }

    pub(crate) fn remove_ranks(mut self, ranks: &NodeSet) -> Self {
        if let Self::Listed(holders) = &mut self {
            holders.retain(|(rank, _)| !ranks.contains(*rank));
        }
        self
    }

    /// Removes the sides that `other` lists for each rank.
    pub(crate) fn remove_holdings(mut self, other: &Self) -> Self {
        if let Self::Listed(holders) = &mut self {
            holders.retain_mut(|(rank, sides)| {
                let removed = other.get_listed_holders().iter().find(|holder| holder.0 == *rank);
                *sides = *sides - removed.map_or(Sides::default(), |holder| holder.1);
                !sides.is_empty()
            });
        }
        self
    }

    pub(crate) fn merge(mut self, other: &Self) -> Self {
        let sides = self.collect_sides() | other.collect_sides();
        let holder_count = match (&mut self, other) {
            (Self::Listed(holders), Self::Listed(others)) => {
                for &(rank, sides) in others {
                    match holders.binary_search_by_key(&rank, |holder| holder.0) {
                        Ok(index) => holders[index].1.0 |= sides.0,
                        Err(index) => holders.insert(index, (rank, sides)),
                    }
                }
                if holders.len() <= MAX_LISTED_HOLDERS {
                    return self;
                }
                holders.len()
            }
            (holders, other) => holders.count_holders() + other.count_holders(),
        };
        Self::Widespread { holder_count: holder_count as u32, sides }
    }

    /// Returns the sides on which some rank holds the key.
    fn collect_sides(&self) -> Sides {
        let holders = self.get_listed_holders().iter();
        holders.fold(self.get_widespread_sides(), |total, (_, sides)| total | *sides)
    }
}
