//! Long texts that are stored as tokens.

use cutwise_segment::{Segment, TextBlock};
use cutwise_types::{Batch, Value, hash_key_text, mix_bits};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{create_segment, mutate_segment, read_all};

/// Over 8 MiB of distinct texts, which no dictionary holds. Only the odd blocks have other
/// characters than ASCII, and some rows are empty or NULL.
fn create_messages() -> Batch {
    let create_row = |row: u64| {
        let word_count = mix_bits(row) % 240;
        let words = (0..word_count).map(|index| match mix_bits(row << 8 | index) % 100 {
            0 if row / 4096 % 2 == 1 => "überlast€ ".to_owned(),
            word => format!("{:x} ", mix_bits(word) >> 28),
        });
        [if word_count == 1 { Value::Null } else { words.collect::<String>().into() }]
    };
    Batch::from_rows(1, &Vec::from_iter((0..9000).map(create_row)))
}

#[test]
fn any_selection_of_rows_has_the_texts_lengths_and_hashes_that_were_written() {
    let (batch, mut rng) = (create_messages(), ChaCha8Rng::seed_from_u64(1));
    let segment = create_segment(&batch);
    assert!(read_all(&segment).unwrap().to_rows() == batch.to_rows());
    let reader = segment.open_column(0).unwrap().unwrap();
    for (block_index, share) in
        (0..3).flat_map(|index| [0.0, 0.01, 0.5, 1.0].map(|share| (index, share)))
    {
        let values = batch.columns[0].slice(segment.get_block_rows(block_index));
        let rows = Vec::from_iter((0..values.len() as u32).filter(|_| rng.random_bool(share)));
        let expected = values.take(&rows).to_values();
        let block = reader.read_lazy_texts(block_index).unwrap().unwrap();
        assert!(matches!(block, TextBlock::Tokens(_)));
        assert!(block.take_rows(&rows).unwrap().to_values() == expected);
        for (hash, value) in block.hash_rows(&rows).unwrap().into_iter().zip(&expected) {
            assert!(value.as_text().is_none_or(|text| hash_key_text(text) == hash));
        }
        let get_length = |value: &Value| {
            value.as_text().map_or(Value::Null, |text| Value::Integer(text.len() as i64))
        };
        let lengths = block.measure_rows(&rows, false).unwrap();
        assert!(lengths.iter().eq(expected.iter().map(get_length)));
        assert_eq!(block.measure_rows(&rows, true).is_some(), block_index != 1);
    }
}

#[test]
fn mutated_tokens_with_matching_checksums_give_an_error_or_valid_texts() {
    let (original, mut error_count) = (Segment::encode(&create_messages()), 0);
    for seed in 0..40 {
        let mut bytes = original.to_vec();
        mutate_segment(&mut bytes, &mut ChaCha8Rng::seed_from_u64(seed));
        match Segment::open(bytes.into()).and_then(|segment| read_all(&segment)) {
            Ok(rows) => rows.validate().unwrap(),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 10, "only {error_count} mutations were detected");
}
