//! Factors and seeded model generators.

use cutwise_types::Value;
use itertools::Itertools;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug)]
pub struct Factor {
    pub variables: Vec<String>,
    pub entries: Vec<(Vec<i32>, f64)>,
}

pub fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn format_name(index: usize) -> String {
    format!("v{index}")
}

impl Factor {
    /// The last variable of `scope` varies fastest in `weights`. Zero weights get no entry.
    pub fn from_dense(scope: &[(usize, i32)], weights: impl IntoIterator<Item = f64>) -> Self {
        let states = scope.iter().map(|&(_, count)| 0..count).multi_cartesian_product();
        Self {
            variables: scope.iter().map(|&(index, _)| format_name(index)).collect(),
            entries: states.zip(weights).filter(|&(_, weight)| weight != 0.0).collect(),
        }
    }

    pub fn from_binary(scope: &[usize], weights: impl IntoIterator<Item = f64>) -> Self {
        Self::from_dense(&scope.iter().map(|&index| (index, 2)).collect_vec(), weights)
    }

    pub fn draw_binary(scope: &[usize], rng: &mut ChaCha8Rng) -> Self {
        Self::from_binary(scope, std::iter::repeat_with(|| rng.random_range(0.1..2.0)))
    }

    pub fn to_rows(&self, factor_id: usize) -> impl Iterator<Item = [Value; 4]> {
        let names = Value::Array(self.variables.iter().map(|name| name.as_str().into()).collect());
        self.entries.iter().map(move |(states, weight)| {
            let states = states.iter().map(|&state| Value::Integer(state.into())).collect();
            [
                Value::Integer(factor_id as i64),
                names.clone(),
                Value::Array(states),
                Value::Float(*weight),
            ]
        })
    }
}

pub fn draw_pairwise(
    edges: impl IntoIterator<Item = (usize, usize)>,
    rng: &mut ChaCha8Rng,
) -> Vec<Factor> {
    edges.into_iter().map(|(first, second)| Factor::draw_binary(&[first, second], rng)).collect()
}

/// Joins each variable to the next `width`, which gives the model that induced width.
pub fn list_band_edges(
    variable_count: usize,
    width: usize,
) -> impl Iterator<Item = (usize, usize)> {
    (0..variable_count).flat_map(move |index| {
        (index.saturating_sub(width)..index).map(move |other| (other, index))
    })
}

pub fn list_grid_edges(
    row_count: usize,
    column_count: usize,
) -> impl Iterator<Item = (usize, usize)> {
    list_band_edges(row_count * column_count, column_count).filter(move |(first, second)| {
        second - first == column_count || second - first == 1 && second % column_count != 0
    })
}

/// A loopy model with zeros, one variable in many factors, and weights of very different
/// magnitudes. The joint state of all zeros has a positive weight.
pub fn draw_irregular(variable_count: usize, rng: &mut ChaCha8Rng) -> Vec<Factor> {
    let state_counts =
        (0..variable_count).map(|_| [1, 2, 2, 2, 3, 9][rng.random_range(0..6)]).collect_vec();
    let draw_factor = |first: usize| {
        let other_count = rng.random_range(0..3);
        let hub = rng.random_bool(0.3).then_some(0);
        let indexes =
            [first].into_iter().chain(sample(rng, variable_count, other_count)).chain(hub);
        let scope = indexes.unique().map(|index| (index, state_counts[index])).collect_vec();
        let cell_count: i32 = scope.iter().map(|&(_, count)| count).product();
        let scale = 10f64.powi(rng.random_range(-300..300));
        let draw_weight = |cell| {
            let is_present = cell == 0 || rng.random_bool(if cell_count > 64 { 0.2 } else { 0.9 });
            if is_present { scale * rng.random_range(0.01..1.0) } else { 0.0 }
        };
        Factor::from_dense(&scope, (0..cell_count).map(draw_weight))
    };
    (0..variable_count).map(draw_factor).collect()
}
