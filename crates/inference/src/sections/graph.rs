//! Which factors have which variables, in a few bytes for each.

use cutwise_holders::KeyCode;
use cutwise_runtime::reserve_huge_pages;
use cutwise_types::{Error, Result, SqlState};

use crate::index_lists::{IndexLists, Interner};
use crate::runs::{ScopeBlock, create_scope_error};

/// Variables with equal codes count as one. That can only enlarge a boundary.
pub struct FactorGraph {
    pub variable_codes: Vec<KeyCode>,
    /// Also counts the variables without a code, each of which is in one factor.
    pub variable_count: usize,
    /// The variables of each factor.
    pub scopes: IndexLists,
    pub row_counts: Vec<u32>,
}

impl FactorGraph {
    /// Makes a factor of each section, from its boundary and its size.
    pub fn from_boundaries<'a>(
        sections: impl Iterator<Item = (&'a [KeyCode], u32)> + Clone,
    ) -> Self {
        let (mut variables, mut scopes) = (Interner::default(), IndexLists::default());
        let codes = sections.clone().flat_map(|(boundary, _)| boundary);
        codes.for_each(|&code| _ = variables.intern_key(code));
        // Without a variable of its own, all sections with one boundary would be inseparable.
        let mut variable_count = variables.keys.len();
        for (boundary, _) in sections.clone() {
            let scope = boundary.iter().map(|&code| variables.find_key(code, 0));
            scopes.add_list(scope.chain([variable_count as u32]));
            variable_count += 1;
        }
        let row_counts = sections.map(|(_, size)| size).collect();
        Self { variable_codes: variables.keys, variable_count, scopes, row_counts }
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of_val(&self.variable_codes[..])
            + self.scopes.estimate_bytes()
            + size_of_val(&self.row_counts[..])
    }
}

#[derive(Default)]
pub struct GraphBuilder {
    variables: Interner,
    factors: Interner,
    scopes: IndexLists,
    row_counts: Vec<u32>,
}

impl GraphBuilder {
    pub fn add_scopes(&mut self, block: &ScopeBlock) -> Result<()> {
        let item_count = self.scopes.count_items() + block.scopes.count_items();
        if item_count.max(self.row_counts.len() + block.runs.len()) >= i32::MAX as usize {
            let message = format!(
                "the factors of one node exceed the limit of {} variables in all",
                i32::MAX
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        self.scopes.reserve_lists(block.runs.len(), block.scopes.count_items());
        reserve_huge_pages(&mut self.row_counts, block.runs.len());
        let variables = self.variables.intern_keys(&block.codes);
        for (run, &(factor_id, row_count)) in (0..).zip(&block.runs) {
            let factor = self.factors.intern_key(factor_id);
            let scope = block.scopes.get_list(run).iter().map(|&index| variables[index as usize]);
            if factor as usize == self.scopes.count_lists() {
                self.scopes.add_list(scope);
                self.row_counts.push(row_count);
            } else if scope.eq(self.scopes.get_list(factor).iter().copied()) {
                self.row_counts[factor as usize] += row_count;
            } else {
                return Err(create_scope_error(factor_id));
            }
        }
        Ok(())
    }

    pub fn estimate_bytes(&self) -> usize {
        self.variables.estimate_bytes()
            + self.factors.estimate_bytes()
            + self.scopes.estimate_bytes()
            + size_of_val(&self.row_counts[..])
    }

    /// Also returns the `factor_id` of each factor.
    pub fn finish_graph(self) -> (FactorGraph, Interner) {
        let Self { variables: Interner { keys, .. }, factors, scopes, row_counts } = self;
        (
            FactorGraph { variable_count: keys.len(), variable_codes: keys, scopes, row_counts },
            factors,
        )
    }
}
