//! Marginals by variable elimination over maps of exact values, rounded once.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_types::{ExactFloat, FloatFormat};

use crate::models::Factor;

/// A variable, a state and its probability.
pub type Row = (String, i32, f64);

type Assignment<'a> = BTreeMap<&'a str, i32>;
type Potential<'a> = BTreeMap<Assignment<'a>, ExactFloat>;

/// Returns no rows if `evidence` has probability zero.
pub fn compute_expected(
    factors: &[Factor],
    names: Option<&[&str]>,
    evidence: &[(&str, i32)],
) -> Vec<Row> {
    let variables: BTreeSet<&str> =
        factors.iter().flat_map(|factor| &factor.variables).map(String::as_str).collect();
    let mut rows = Vec::new();
    for &target in variables.iter().filter(|name| names.is_none_or(|names| names.contains(name))) {
        let mut potentials: Vec<Potential> =
            factors.iter().map(|factor| condition_factor(factor, evidence)).collect();
        while let Some(variable) = select_variable(&potentials, target) {
            let bucket =
                potentials.extract_if(.., |potential| list_scope(potential).contains(&variable));
            let message = sum_out(bucket.reduce(multiply_potentials).unwrap(), variable);
            potentials.push(message);
        }
        let belief = potentials.into_iter().reduce(multiply_potentials).unwrap();
        let total = belief.values().fold(ExactFloat::ZERO, |total, weight| &total + weight);
        for (assignment, weight) in belief {
            rows.push((
                target.into(),
                assignment[target],
                weight.divide(&total, FloatFormat::DOUBLE).unwrap(),
            ));
        }
    }
    rows
}

fn condition_factor<'a>(factor: &'a Factor, evidence: &[(&str, i32)]) -> Potential<'a> {
    let entries = factor.entries.iter().map(|(states, weight)| {
        (
            factor.variables.iter().map(String::as_str).zip(states.iter().copied()).collect(),
            (*weight).into(),
        )
    });
    entries.filter(|(assignment, _)| is_consistent(assignment, evidence.iter().copied())).collect()
}

fn is_consistent<'a>(
    assignment: &Assignment,
    mut others: impl Iterator<Item = (&'a str, i32)>,
) -> bool {
    others.all(|(name, state)| assignment.get(name).is_none_or(|&own_state| own_state == state))
}

fn list_scope<'a>(potential: &Potential<'a>) -> Vec<&'a str> {
    potential.keys().take(1).flat_map(BTreeMap::keys).copied().collect()
}

fn select_variable<'a>(potentials: &[Potential<'a>], target: &str) -> Option<&'a str> {
    let mut neighbors: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
    for scope in potentials.iter().map(list_scope) {
        scope.iter().for_each(|&variable| neighbors.entry(variable).or_default().extend(&scope));
    }
    neighbors
        .keys()
        .copied()
        .filter(|&variable| variable != target)
        .min_by_key(|variable| neighbors[variable].len())
}

fn multiply_potentials<'a>(left: Potential<'a>, right: Potential<'a>) -> Potential<'a> {
    let mut product = Potential::new();
    for ((left_states, left_weight), (right_states, right_weight)) in
        itertools::iproduct!(&left, &right)
    {
        let right_states = right_states.iter().map(|(&name, &state)| (name, state));
        if is_consistent(left_states, right_states.clone()) {
            product.insert(
                left_states.clone().into_iter().chain(right_states).collect(),
                left_weight * right_weight,
            );
        }
    }
    product
}

fn sum_out<'a>(potential: Potential<'a>, variable: &str) -> Potential<'a> {
    let mut sums = Potential::new();
    for (mut assignment, weight) in potential {
        assignment.remove(variable);
        let sum = sums.entry(assignment).or_insert(ExactFloat::ZERO);
        *sum = &*sum + &weight;
    }
    sums
}
