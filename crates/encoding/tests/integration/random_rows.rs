//! Seeded random columns of every representation. The segment tests include this file too.

use std::sync::Arc;

use cutwise_types::{Batch, Column, ColumnData, ExactFloat, Interval, Numeric, Value};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Returns integers with one of the patterns that the encoders look for.
pub fn generate_integers(rng: &mut ChaCha8Rng, count: usize) -> Vec<i64> {
    let (pattern, shift) = (rng.random_range(0..8), rng.random_range(0..64));
    let step = *[1, 1, 7, 900_000_000].choose(rng).unwrap();
    let pool: Vec<i64> = (0..rng.random_range(1..20)).map(|_| rng.random()).collect();
    let mut previous = pool[0] >> rng.random_range(0..64);
    let generate_next = |_| {
        let random = (rng.random::<i64>() >> shift).wrapping_mul(step);
        previous = match pattern {
            0 => random,
            1 => previous.wrapping_add(step),
            2 => previous.wrapping_add(random.wrapping_abs()),
            3 if rng.random_bool(0.95) => previous,
            4 if rng.random_bool(0.9) => pool[0],
            5 => *pool.choose(rng).unwrap(),
            6 => *[i64::MIN, i64::MAX, -1, 0, 1].choose(rng).unwrap(),
            _ => random >> rng.random_range(0..64),
        };
        previous
    };
    (0..count).map(generate_next).collect()
}

const KIND_COUNT: u32 = 17;

fn convert_to_value(kind: u32, seed: i64) -> Value {
    let index = seed.unsigned_abs() as usize;
    let special_float =
        [0.0, -0.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 5e-324, 0.1][index % 7];
    match kind {
        0 => Value::Integer(seed),
        1 => Value::Boolean(seed % 2 == 0),
        2 => Value::Float(f64::from_bits(seed as u64)),
        3 => Value::Float(seed as f64 / 1000.0),
        4 => Value::Float((seed as f32 / 100.0).into()),
        5 => Value::Float(special_float),
        6 => Value::Numeric(Numeric::new(seed, 3)),
        7 => Value::Numeric(
            &Numeric::new(i128::from(seed) << (index % 64), 2)
                * &Numeric::new(seed, index as u16 % 4),
        ),
        8 => format!("meter_{seed:06}").into(),
        9 => format!("{}{:0width$}", ["", "é", "s1-"][index % 3], index / 9, width = index % 22)
            .into(),
        10 => format!("{seed:x}ü").repeat(index % 4).into(),
        11 => Value::Interval(Interval {
            months: seed as i32,
            days: (seed >> 32) as i32,
            microseconds: seed,
        }),
        12 => Value::ExactFloat(&ExactFloat::from(seed as f64 / 7.0) + &special_float.into()),
        13 => Value::Array(
            (0..seed % 4).map(|offset| convert_to_value(8, seed / 2 + offset)).collect(),
        ),
        14 => Value::Array([Value::Null, Value::Integer(seed)].into()),
        15 => format!("{}", index % 12).into(),
        _ => Value::Null,
    }
}

fn generate_column(rng: &mut ChaCha8Rng, row_count: usize) -> Column {
    let kind = rng.random_range(0..KIND_COUNT);
    let values =
        generate_integers(rng, row_count).into_iter().map(|seed| convert_to_value(kind, seed));
    let column = Column::from_values(values);
    // The slots of these NULL rows keep arbitrary values.
    let null_share = *[0.0, 0.0, 0.01, 0.5, 1.0].choose(rng).unwrap();
    let nulls =
        (0..row_count).map(|row| column.is_null(row) || rng.random_bool(null_share)).collect();
    let data =
        if rng.random_bool(0.1) { ColumnData::Generic(column.to_values()) } else { column.data };
    Column::new(data, Some(nulls))
}

pub fn generate_batch(rng: &mut ChaCha8Rng, row_count: usize) -> Batch {
    let columns = (0..rng.random_range(0..4)).map(|_| Arc::new(generate_column(rng, row_count)));
    Batch::new(columns.collect(), row_count)
}
