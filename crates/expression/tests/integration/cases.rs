//! Seeded calls of every function with every combination of argument types that it accepts.

use cutwise_expression::{
    Coercion, Expr, Operand, Resolver, can_coerce, list_function_names, resolve_signature,
};
use cutwise_types::{DataType, Result};
use itertools::{Itertools, iproduct};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::samples::{list_samples, list_spellings, list_types};

const SPECIAL_FORMS: [&str; 9] =
    ["and", "or", "not", "in", "nullif", "coalesce", "greatest", "least", "array"];

/// Session time zones. Havana changes its offset at midnight, and Lord Howe by half an hour.
const ZONES: [&str; 8] = [
    "UTC",
    "GMT",
    "Europe/Berlin",
    "Europe/Oslo",
    "America/Havana",
    "Australia/Lord_Howe",
    "GMT-02:00",
    "-3.5",
];

/// A function with argument types, where `None` is an untyped literal.
#[derive(Clone, Debug)]
pub struct CallShape {
    pub name: &'static str,
    pub types: Vec<Option<DataType>>,
    pub cast_target: Option<DataType>,
}

pub fn list_cast_targets() -> Vec<DataType> {
    [list_types(), vec![DataType::Numeric(Some((6, 2))), DataType::Varchar(Some(3))]].concat()
}

pub fn list_names() -> impl Iterator<Item = &'static str> {
    list_function_names().into_iter().chain(SPECIAL_FORMS)
}

pub fn list_shapes() -> Vec<CallShape> {
    use DataType::*;
    let list_tuples = |types: Vec<DataType>, arity| {
        std::iter::repeat_n(types.into_iter().map(Some).chain([None]), arity)
            .multi_cartesian_product()
    };
    let common_types = vec![Integer, Numeric(None), Text, Timestamp, Interval, Integer.to_array()];
    let long_tuples = [
        vec![Double, Double, Double, Integer],
        vec![Numeric(None), Numeric(None), Numeric(None), Integer],
        vec![Text, Text, Integer, Integer],
        vec![Text; 4],
        [vec![Integer; 5], vec![Double]].concat(),
        [vec![Integer; 5], vec![Double, Text]].concat(),
        [vec![Integer; 6], vec![Double]].concat(),
    ];
    let tuples = (0..3)
        .flat_map(|arity| list_tuples(list_types(), arity))
        .chain(list_tuples(common_types, 3))
        .chain(long_tuples.map(|types| types.into_iter().map(Some).collect()))
        .collect_vec();
    let calls = iproduct!(list_names(), tuples)
        .filter(|(name, types)| {
            types.len() < 3 || name.starts_with(char::is_alphabetic) || *name == "[:]"
        })
        .filter(|(name, types)| {
            resolve_signature(name, &types.iter().map(Option::as_ref).collect_vec()).is_ok()
                && (*name != "array" || !types.is_empty())
        })
        .map(|(name, types)| CallShape { name, types, cast_target: None });
    let casts = iproduct!(list_types(), list_cast_targets())
        .filter(|(source, target)| can_coerce(source, target, Coercion::Explicit))
        .map(|(source, target)| CallShape {
            name: "cast",
            types: vec![Some(source)],
            cast_target: Some(target),
        });
    calls.chain(casts).collect()
}

impl CallShape {
    /// Returns the text of each argument, or `None` for NULL.
    pub fn draw_arguments(&self, rng: &mut ChaCha8Rng) -> Vec<Option<&'static str>> {
        let types = match resolve_signature(
            self.name,
            &self.types.iter().map(Option::as_ref).collect_vec(),
        ) {
            Ok(signature) => self
                .types
                .iter()
                .zip(signature.parameter_types)
                .map(|(own, resolved)| own.clone().unwrap_or(resolved))
                .collect(),
            Err(_) => self.types.iter().flatten().cloned().collect_vec(),
        };
        let draw_argument = |index| {
            let samples = match &self.cast_target {
                Some(target) if types[0].is_text() => list_spellings(target),
                _ => list_samples(self.name, index, &types),
            };
            rng.random_bool(0.95).then(|| samples[rng.random_range(0..samples.len())])
        };
        (0..types.len()).map(draw_argument).collect()
    }

    pub fn draw_zone(&self, rng: &mut ChaCha8Rng) -> &'static str {
        let is_temporal =
            self.types.iter().chain([&self.cast_target]).flatten().any(DataType::is_datetime)
                || self.types.contains(&None)
                || self.name.contains("timestamp");
        ZONES[if is_temporal { rng.random_range(0..ZONES.len()) } else { 0 }]
    }

    pub fn build_expr(&self, mut operands: Vec<Operand>, resolver: &Resolver) -> Result<Expr> {
        match &self.cast_target {
            Some(target) => resolver.coerce(operands.remove(0), target, Coercion::Explicit),
            None => resolver.resolve_call(self.name, operands),
        }
    }
}
