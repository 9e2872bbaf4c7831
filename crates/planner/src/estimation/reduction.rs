//! Records which atoms have filtered a sub-plan before they are joined with it.
//!
//! A key filter removes only rows that a later join would remove. That join must not be estimated
//! to remove them again, or a plan would seem to have a smaller result because it filters early.

use std::rc::Rc;

use crate::hypergraph::AtomSet;

#[derive(Clone, Debug, Default)]
pub struct Reductions {
    /// The atoms of the current block that are joined.
    atoms: AtomSet,
    /// Other atoms, in ascending order, each with the share of the rows that its keys left.
    shares: Rc<[(usize, f64)]>,
}

impl Reductions {
    pub fn for_atom(atom: usize) -> Self {
        Self { atoms: AtomSet::single(atom), shares: Rc::default() }
    }

    pub fn count_joined_atoms(&self) -> usize {
        self.atoms.len()
    }

    pub fn get_filtering_atoms(&self) -> AtomSet {
        self.shares.iter().map(|(atom, _)| *atom).collect()
    }

    /// Returns the share of the key domain to which both inputs of a join are confined already.
    /// Unless the join `removes_left_rows`, the left rows that matter are within all of `right`'s.
    pub fn get_common_share(&self, right: &Self, removes_left_rows: bool) -> f64 {
        let left_shares = self.shares.iter().filter(|(atom, _)| right.atoms.contains(*atom));
        let right_shares = right.shares.iter().map(|&(atom, share)| {
            let is_applied = self.atoms.contains(atom) || !removes_left_rows;
            if is_applied { share } else { share.max(self.get_share(atom)) }
        });
        left_shares.map(|(_, share)| *share).chain(right_shares).product()
    }

    pub fn join(&self, right: &Self, removes_left_rows: bool) -> Self {
        let right_shares = if removes_left_rows { &right.shares[..] } else { &[] };
        self.merge_shares(self.atoms.union(right.atoms), right_shares, f64::min)
    }

    /// Records that the keys of `source` left `share` of the rows. The atoms that filtered `source`
    /// explain as much of that as they can, and `source` itself the rest.
    pub fn add_filter(&self, source: &Self, share: f64) -> Self {
        let mut factors: Vec<_> = (source.shares.iter())
            .filter(|(atom, _)| !self.atoms.contains(*atom))
            .map(|&(atom, share)| (atom, (share / self.get_share(atom)).min(1.0)))
            .collect();
        let inherited_share: f64 = factors.iter().map(|(_, factor)| factor).product();
        if inherited_share < share {
            let exponent = share.ln() / inherited_share.ln();
            factors.iter_mut().for_each(|(_, factor)| *factor = factor.powf(exponent));
        }
        let own_share = (share / inherited_share).min(1.0);
        factors.extend(source.atoms.iter().next().map(|atom| (atom, own_share)));
        self.merge_shares(self.atoms, &factors, |old, factor| old * factor)
    }

    fn get_share(&self, atom: usize) -> f64 {
        self.shares.iter().find(|entry| entry.0 == atom).map_or(1.0, |entry| entry.1)
    }

    fn merge_shares(
        &self,
        atoms: AtomSet,
        others: &[(usize, f64)],
        merge: fn(f64, f64) -> f64,
    ) -> Self {
        let mut shares = self.shares.to_vec();
        for &(atom, share) in others {
            match shares.binary_search_by_key(&atom, |entry| entry.0) {
                Ok(index) => shares[index].1 = merge(shares[index].1, share),
                Err(index) => shares.insert(index, (atom, share)),
            }
        }
        shares.retain(|(atom, _)| !atoms.contains(*atom));
        Self { atoms, shares: if shares.is_empty() { Rc::default() } else { shares.into() } }
    }
}
