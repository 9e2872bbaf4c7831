//! Large dictionaries: their sharing between the segments of a load, and their memory.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, run_compute, set_scratch_budget};
use cutwise_segment::{SEGMENT_ROW_COUNT, ScanDictionary, Segment, SegmentBuilder};
use cutwise_types::{Batch, ColumnData, Value, mix_bits};

use crate::{create_segment, read_all};

const KEY_COUNT: usize = 30_000;

/// Returns a sparse integer and a text for each key.
fn create_keys() -> Batch {
    let create_row = |key| [Value::Integer(mix_bits(key) as i64), format!("meter_{key}").into()];
    Batch::from_rows(2, &Vec::from_iter((0..KEY_COUNT as u64).map(create_row)))
}

#[test]
fn a_later_segment_of_a_load_shares_the_dictionary_only_if_it_uses_most_entries() {
    for (later_keys, expected_count) in [(3000..30_000, 1), (20_000..30_000, 2)] {
        let first_rows = (0..KEY_COUNT as u32).cycle().take(SEGMENT_ROW_COUNT);
        let later_rows = create_keys().take(&Vec::from_iter(later_keys.cycle().take(150_000)));
        let mut builder = SegmentBuilder::new(2, None);
        for rows in [create_keys().take(&Vec::from_iter(first_rows)), later_rows.clone()] {
            assert!(builder.push(rows).unwrap().is_empty());
        }
        let segments = builder.finish().unwrap().into_iter();
        let segments = Vec::from_iter(segments.map(|bytes| Segment::open(bytes).unwrap()));
        assert!(read_all(&segments[1]).unwrap().to_rows() == later_rows.to_rows());
        let unused =
            Vec::from_iter(segments.iter().map(|segment| segment.has_unused_entries().unwrap()));
        assert_eq!(unused, [false, expected_count == 1]);
        for column_index in 0..2 {
            let (mut dictionary, mut translation_count) = (ScanDictionary::default(), 0);
            for segment in &segments {
                let reader =
                    segment.open_translated_column(column_index, &mut dictionary, |keys| {
                        translation_count += 1;
                        vec![0; keys.len()]
                    });
                assert!(reader.unwrap().unwrap().has_dictionary());
            }
            assert_eq!(translation_count, expected_count);
        }
    }
}

#[tokio::test]
async fn a_computation_decodes_a_large_dictionary_once_and_reserves_its_memory() {
    let (segment, budget) = (create_segment(&create_keys()), MemoryBudget::new(1 << 30));
    set_scratch_budget(budget.clone());
    let computation_budget = budget.clone();
    let used_bytes = run_compute(move || {
        let [first, second] = [0, 9000].map(|row| {
            let column = segment.read(&[1], row..row + 1).unwrap().columns.remove(0);
            let ColumnData::Text { dictionary, .. } = &column.data else { panic!("expected text") };
            Arc::downgrade(dictionary)
        });
        assert!(first.ptr_eq(&second));
        Ok(computation_budget.get_used_bytes())
    });
    assert!(used_bytes.await.unwrap() >= 24 * KEY_COUNT);
    assert_eq!(budget.get_used_bytes(), 0);
}
