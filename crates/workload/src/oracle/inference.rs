//! Marginals by bucket elimination over dense tables of doubles.
//!
//! Every message is scaled to a maximum of 1, which prevents underflow. All terms are nonnegative,
//! so the relative error stays far below the 1e-9 at which answers are compared.

use std::collections::BTreeSet;

use foldhash::HashMap;
use itertools::Itertools;

use crate::grid::Factor;

/// A dense table over variable indexes, in which the last variable varies fastest.
#[derive(Clone)]
struct Table {
    scope: Vec<usize>,
    weights: Vec<f64>,
}

pub struct Model {
    indexes_by_name: HashMap<String, usize>,
    state_counts: Vec<usize>,
    tables: Vec<Table>,
    elimination_order: Vec<usize>,
}

impl Model {
    pub fn new(factors: &[Factor]) -> Self {
        let variables = factors.iter().flat_map(|factor| &factor.variables).unique().collect_vec();
        let indexes_by_name: HashMap<_, _> =
            variables.iter().map(|variable| variable.name.clone()).zip(0..).collect();
        let convert_factor = |factor: &Factor| Table {
            scope: factor
                .variables
                .iter()
                .map(|variable| indexes_by_name[&variable.name])
                .collect(),
            weights: factor.weights.clone(),
        };
        let tables = factors.iter().map(convert_factor).collect_vec();
        Self {
            state_counts: variables.iter().map(|variable| variable.state_count).collect(),
            elimination_order: order_by_minimum_degree(variables.len(), &tables),
            indexes_by_name,
            tables,
        }
    }

    /// Returns the probability of each state of the variable `name`, given observed states.
    pub fn compute_marginal(&self, name: &str, evidence: &[(String, usize)]) -> Vec<f64> {
        let target = self.indexes_by_name[name];
        let others = self.elimination_order.iter().copied().filter(|&variable| variable != target);
        let mut positions = vec![self.state_counts.len() - 1; self.state_counts.len()];
        others.clone().enumerate().for_each(|(position, variable)| positions[variable] = position);
        let mut buckets = vec![Vec::new(); positions.len()];
        let add_table = |buckets: &mut [Vec<Table>], table: Table| {
            if let Some(position) = table.scope.iter().map(|&variable| positions[variable]).min() {
                buckets[position].push(table);
            }
        };
        let indicators = evidence.iter().map(|(name, state)| self.create_indicator(name, *state));
        for table in self.tables.iter().cloned().chain(indicators) {
            add_table(&mut buckets, table);
        }
        for (position, variable) in others.enumerate() {
            let message =
                self.multiply_and_sum(&std::mem::take(&mut buckets[position]), Some(variable));
            add_table(&mut buckets, message);
        }
        let weights = self.multiply_and_sum(&buckets[positions[target]], None).weights;
        let total: f64 = weights.iter().sum();
        weights.iter().map(|weight| weight / total).collect()
    }

    fn create_indicator(&self, name: &str, observed_state: usize) -> Table {
        let variable = self.indexes_by_name[name];
        let weights =
            (0..self.state_counts[variable]).map(|state| f64::from(state == observed_state));
        Table { scope: vec![variable], weights: weights.collect() }
    }

    /// Multiplies `tables` and sums out `eliminated`.
    fn multiply_and_sum(&self, tables: &[Table], eliminated: Option<usize>) -> Table {
        let variables = tables.iter().flat_map(|table| table.scope.iter().copied());
        let scope = variables
            .filter(|&variable| Some(variable) != eliminated)
            .sorted()
            .dedup()
            .collect_vec();
        let full_scope = scope.iter().copied().chain(eliminated).collect_vec();
        let mut product = vec![1.0; self.count_assignments(&full_scope)];
        for table in tables {
            for (weight, offset) in product.iter_mut().zip(self.list_offsets(&full_scope, table)) {
                *weight *= table.weights[offset];
            }
        }
        let run_length = eliminated.map_or(1, |variable| self.state_counts[variable]);
        let sums = product.chunks(run_length).map(|run| run.iter().sum::<f64>());
        let largest = sums.clone().fold(0.0, f64::max);
        Table { scope, weights: sums.map(|sum| sum / largest).collect() }
    }

    /// Returns the offset into `table` for each assignment of `scope`.
    fn list_offsets(&self, scope: &[usize], table: &Table) -> Vec<usize> {
        let mut offsets = Vec::with_capacity(self.count_assignments(scope));
        offsets.push(0);
        for &variable in scope.iter().rev() {
            let position = table.scope.iter().position(|&other| other == variable);
            let stride =
                position.map_or(0, |position| self.count_assignments(&table.scope[position + 1..]));
            for index in 0..offsets.len() * (self.state_counts[variable] - 1) {
                offsets.push(offsets[index] + stride);
            }
        }
        offsets
    }

    fn count_assignments(&self, scope: &[usize]) -> usize {
        scope.iter().map(|&variable| self.state_counts[variable]).product()
    }
}

fn order_by_minimum_degree(variable_count: usize, tables: &[Table]) -> Vec<usize> {
    let mut neighbours = vec![BTreeSet::new(); variable_count];
    for table in tables {
        for &variable in &table.scope {
            neighbours[variable]
                .extend(table.scope.iter().copied().filter(|&other| other != variable));
        }
    }
    let mut queue: BTreeSet<_> =
        neighbours.iter().map(BTreeSet::len).zip(0..variable_count).collect();
    let mut order = Vec::new();
    while let Some((_, variable)) = queue.pop_first() {
        order.push(variable);
        let clique = std::mem::take(&mut neighbours[variable]);
        for &member in &clique {
            queue.remove(&(neighbours[member].len(), member));
            neighbours[member].extend(clique.iter().filter(|&&other| other != member));
            neighbours[member].remove(&variable);
            queue.insert((neighbours[member].len(), member));
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use rand::seq::index::sample;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::grid::Variable;

    const STATE_COUNTS: [usize; 7] = [2, 3, 2, 2, 3, 2, 2];

    #[test]
    fn marginals_equal_enumeration_of_the_joint_distribution() {
        for seed in 0..30 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut scopes = (0..7).map(|variable| vec![variable]).collect_vec();
            scopes.extend((0..6).map(|_| sample(rng, 7, 3).into_vec()));
            let create_variable = |&index: &usize| Variable {
                name: index.to_string(),
                state_count: STATE_COUNTS[index],
            };
            let create_factor = |scope: &Vec<usize>| Factor {
                variables: scope.iter().map(create_variable).collect(),
                weights: (0..scope.iter().map(|&index| STATE_COUNTS[index]).product())
                    .map(|_: usize| rng.random())
                    .collect(),
            };
            let factors = scopes.iter().map(create_factor).collect_vec();

            let mut expected = [0.0; 3];
            let assignments = STATE_COUNTS.iter().map(|&count| 0..count).multi_cartesian_product();
            for states in assignments.filter(|states| states[4] == 2) {
                let get_weight = |(scope, factor): (&Vec<usize>, &Factor)| {
                    factor.weights[scope
                        .iter()
                        .fold(0, |offset, &index| offset * STATE_COUNTS[index] + states[index])]
                };
                expected[states[1]] += scopes.iter().zip(&factors).map(get_weight).product::<f64>();
            }
            let total: f64 = expected.iter().sum();
            let actual = Model::new(&factors).compute_marginal("1", &[("4".into(), 2)]);
            for (actual, expected) in actual.iter().zip_eq(expected) {
                assert!((actual - expected / total).abs() < 1e-12, "seed {seed}");
            }
        }
    }
}
