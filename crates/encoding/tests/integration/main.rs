mod random_rows;

use std::collections::HashMap;
use std::sync::Arc;

use cutwise_encoding::{
    decode_batch, decode_integer_set, encode_batch, encode_integer_set, encode_unordered_batch,
};
use cutwise_types::{Batch, Column, Numeric, Value};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use random_rows::{generate_batch, generate_integers};

fn generate_small_batch(rng: &mut ChaCha8Rng) -> Batch {
    let row_count = rng.random_range(0..700) >> rng.random_range(0..8);
    generate_batch(rng, row_count)
}

fn count_rows(batch: &Batch) -> HashMap<Vec<Value>, usize> {
    let mut counts = HashMap::new();
    batch.to_rows().into_iter().for_each(|row| *counts.entry(row).or_default() += 1);
    counts
}

fn wrap_values(values: impl IntoIterator<Item = Value>) -> Batch {
    let column = Column::from_values(values);
    Batch { row_count: column.len(), columns: vec![Arc::new(column)] }
}

/// Returns keys that each integer joins with probability `density`, and their entropy in bytes.
fn generate_random_keys(density: f64, count: usize) -> (Vec<i64>, f64) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut key = 1_000_000;
    let generate_key = |_| {
        key += 1 + (rng.random::<f64>().ln() / (-density).ln_1p()) as i64;
        key
    };
    let bits_per_key = -density.log2() - (1.0 - density) / density * (-density).ln_1p() / 2f64.ln();
    ((0..count).map(generate_key).collect(), bits_per_key * count as f64 / 8.0)
}

#[test]
fn batches_round_trip_bit_for_bit() {
    for seed in 0..6000 {
        let batch = generate_small_batch(&mut ChaCha8Rng::seed_from_u64(seed));
        let decoded = decode_batch(&encode_batch(&batch)).unwrap();
        assert_eq!(decoded.columns.len(), batch.columns.len(), "seed {seed}");
        assert_eq!(decoded.to_rows(), batch.to_rows(), "seed {seed}");
        let reordered = decode_batch(&encode_unordered_batch(&batch)).unwrap();
        assert_eq!(count_rows(&reordered), count_rows(&batch), "seed {seed}");
    }
}

#[test]
fn column_with_mixed_variants_round_trips() {
    let batch = wrap_values([
        Value::Integer(1),
        Value::Numeric(Numeric::new(25, 1)),
        "a".into(),
        Value::Null,
    ]);
    assert_eq!(decode_batch(&encode_batch(&batch)).unwrap().to_rows(), batch.to_rows());
}

#[test]
fn integer_sets_round_trip() {
    for seed in 0..2000 {
        let mut values =
            generate_integers(&mut ChaCha8Rng::seed_from_u64(seed), seed as usize % 300);
        values.sort_unstable();
        values.dedup();
        assert_eq!(
            decode_integer_set(&encode_integer_set(&values)).unwrap(),
            values,
            "seed {seed}"
        );
    }
}

#[test]
fn mutated_input_gives_an_error_or_a_valid_batch() {
    let mut error_count = 0;
    for seed in 0..1500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let original = encode_batch(&generate_small_batch(&mut rng));
        for _ in 0..20 {
            let mut bytes = original.clone();
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..bytes.len()) >> rng.random_range(0..6);
                bytes[index] ^= 1 << rng.random_range(0..8);
            }
            match decode_batch(&bytes) {
                Ok(batch) => batch.validate().unwrap(),
                Err(_) => error_count += 1,
            }
            assert!(decode_integer_set(&bytes).unwrap_or_default().is_sorted(), "seed {seed}");
        }
        let length = rng.random_range(0..original.len());
        assert!(
            decode_batch(&original[..length]).is_err(),
            "seed {seed}: truncation is undetected"
        );
    }
    assert!(error_count > 10_000, "only {error_count} mutations were rejected");
}

#[test]
fn few_bytes_cannot_decode_to_many_values() {
    let values: Vec<i64> = (0..1_000_000).collect();
    let mut bytes = encode_integer_set(&values);
    assert!(bytes.len() < 300, "{} bytes", bytes.len());
    assert_eq!(decode_integer_set(&bytes).unwrap(), values);
    bytes.truncate(16);
    assert!(decode_integer_set(&bytes).unwrap_err().message.contains("too many values"));
}

#[test]
fn tiny_batches_take_a_few_bytes() {
    assert_eq!(encode_batch(&Batch::empty(3)).len(), 1);
    let row = [Value::Integer(4217), Value::Numeric(Numeric::new(1_234_567, 3))];
    assert!(encode_batch(&Batch::from_rows(2, &[row])).len() <= 10);
    assert!(encode_integer_set(&(5000..10_000).collect::<Vec<_>>()).len() <= 8);
}

#[test]
fn random_key_sets_are_within_a_tenth_of_their_entropy() {
    for density in [1e-12, 1e-6, 1e-3, 0.01, 0.03, 0.1, 0.2, 0.3, 0.38, 0.5, 0.62, 0.7, 0.9, 0.97] {
        let (keys, entropy_bytes) = generate_random_keys(density, 20_000);
        let ratio = encode_integer_set(&keys).len() as f64 / entropy_bytes;
        assert!(ratio < 1.1, "density {density}: {ratio} times the entropy");
    }
}

#[test]
fn jumps_between_clusters_do_not_widen_the_gaps_inside_them() {
    let (mut rng, mut key) = (ChaCha8Rng::seed_from_u64(3), 0);
    let generate_key = |index| {
        key += rng.random_range(1..=if index % 100 == 0 { 1 << 30 } else { 16 });
        key
    };
    let keys: Vec<i64> = (0..10_000).map(generate_key).collect();
    let bytes = encode_integer_set(&keys);
    assert_eq!(decode_integer_set(&bytes).unwrap(), keys);
    let entropy_bytes = (9900 * 4 + 100 * 30) / 8;
    assert!(bytes.len() < entropy_bytes + 50, "{} bytes", bytes.len());
}

#[test]
fn shuffled_integer_and_text_keys_are_within_a_tenth_of_their_entropy() {
    let (mut keys, entropy_bytes) = generate_random_keys(0.001, 10_000);
    keys.shuffle(&mut ChaCha8Rng::seed_from_u64(2));
    let formats: [fn(i64) -> Value; 3] =
        [Value::Integer, |key| format!("meter_{key}").into(), |key| format!("M{key:09}").into()];
    for format_key in formats {
        let batch = wrap_values(keys.iter().copied().map(format_key));
        let ratio = encode_unordered_batch(&batch).len() as f64 / entropy_bytes;
        assert!(ratio < 1.1, "{:?}: {ratio} times the entropy", format_key(keys[0]));
    }
}
