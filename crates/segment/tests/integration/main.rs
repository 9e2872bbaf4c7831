mod dictionaries;
#[path = "../../../encoding/tests/integration/random_rows.rs"]
mod random_rows;
mod tokens;

use std::sync::Arc;

use cutwise_segment::{
    BLOCK_ROW_COUNT, DistinctSketch, Part, PartRows, SEGMENT_ROW_COUNT, Segment, SegmentBuilder,
    TableSnapshot, Zone,
};
use cutwise_types::{Batch, Column, ColumnData, SqlState, Value, mix_bits};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use random_rows::generate_batch;

fn create_batch(row_count: usize, generators: &[fn(i64) -> i64]) -> Batch {
    let create_column = |generate| {
        Arc::new(ColumnData::Integer((0..row_count as i64).map(generate).collect()).into())
    };
    Batch::new(generators.iter().map(create_column).collect(), row_count)
}

fn create_segment(batch: &Batch) -> Segment {
    Segment::open(Segment::encode(batch)).unwrap()
}

fn read_all(segment: &Segment) -> cutwise_types::Result<Batch> {
    segment.read(&(0..segment.column_count()).collect::<Vec<_>>(), 0..segment.row_count())
}

fn check_zone(zone: &Zone, column: &Column) {
    assert_eq!(
        (zone.row_count, zone.null_count),
        (column.len() as u64, column.count_nulls() as u64)
    );
    if let Some((min, max)) = &zone.range {
        let is_inside = |value: Value| {
            value.is_null() || min.compare(&value).is_le() && max.compare(&value).is_ge()
        };
        assert!(column.iter().all(is_inside), "a value is outside {zone:?}");
    }
}

#[test]
fn segments_round_trip_and_zones_bound_their_rows() {
    for seed in 0..400 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let row_count = rng.random_range(0..3 * BLOCK_ROW_COUNT) >> (seed % 3 * 5);
        let batch = generate_batch(&mut rng, row_count);
        let segment = create_segment(&batch);
        segment.verify().unwrap();
        assert_eq!(read_all(&segment).unwrap().to_rows(), batch.to_rows(), "seed {seed}");
        for (index, column) in batch.columns.iter().enumerate() {
            let start = rng.random_range(0..=row_count);
            let rows = start..rng.random_range(start..=row_count);
            let slice = segment.read(&[index], rows.clone()).unwrap();
            assert_eq!(slice.columns[0].to_values(), column.slice(rows).to_values(), "seed {seed}");
            check_zone(segment.get_zone(index).unwrap(), column);
            for block in 0..segment.block_count() {
                check_zone(
                    segment.get_block_zone(index, block).unwrap(),
                    &column.slice(segment.get_block_rows(block)),
                );
            }
        }
    }
}

#[test]
fn every_corrupted_byte_and_truncation_is_detected() {
    let original = Segment::encode(&create_batch(
        300,
        &[|row| row * row, |row| mix_bits(row as u64 % 9) as i64],
    ));
    for index in 0..original.len() {
        let mut bytes = original.to_vec();
        bytes[index] ^= 1 << (index % 8);
        let segment = Segment::open(bytes.into());
        assert!(segment.clone().and_then(|segment| segment.verify()).is_err(), "byte {index}");
        let error = segment.and_then(|segment| read_all(&segment)).unwrap_err();
        assert_eq!(error.state, SqlState::DATA_CORRUPTED, "byte {index}");
        assert!(Segment::open(original.slice(..index)).is_err(), "length {index}");
    }
}

/// Changes `bytes`, a segment, so that its checksums still match.
fn mutate_segment(bytes: &mut [u8], rng: &mut ChaCha8Rng) {
    /// Adding this polynomial to any part of a message leaves its CRC-32 unchanged.
    const CRC_POLYNOMIAL: u64 = 0x1_db71_0641;
    let (footer_end, checksum_start) = (bytes.len() - 24, bytes.len() - 4);
    let footer_length = u32::from_le_bytes(*bytes[footer_end..].first_chunk().unwrap());
    let footer_start = footer_end - footer_length as usize;
    for _ in 0..rng.random_range(1..4) {
        if footer_start > 10 && rng.random() {
            let mask = (CRC_POLYNOMIAL << rng.random_range(0..8)).to_le_bytes();
            let targets = bytes[rng.random_range(5..footer_start - 5)..].iter_mut();
            targets.zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        } else {
            bytes[rng.random_range(footer_start..footer_end)] =
                rng.random::<u8>() >> rng.random_range(0..8);
        }
    }
    let checksum = crc32fast::hash(&bytes[footer_start..checksum_start]);
    bytes[checksum_start..].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn mutated_segments_with_matching_checksums_give_an_error_or_valid_columns() {
    let mut changed_count = 0;
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let batch = generate_batch(rng, 300);
        let row_ids = Vec::from_iter((0..300).map(|row| (row ^ (seed % 2)) * (1 + seed % 3)));
        let original = Segment::encode_with_row_ids(&batch, &row_ids);
        for _ in 0..60 {
            let mut bytes = original.to_vec();
            mutate_segment(&mut bytes, rng);
            match Segment::open(bytes.into()).and_then(|segment| read_all(&segment)) {
                Ok(rows) => {
                    rows.validate().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
                    changed_count += usize::from(rows.to_rows() != batch.to_rows());
                }
                Err(error) => assert_eq!(error.state, SqlState::DATA_CORRUPTED, "seed {seed}"),
            }
        }
    }
    assert!(changed_count > 1000, "only {changed_count} mutations reached the values");
}

#[test]
fn meter_readings_take_about_their_significant_bits() {
    let row_count = 100_000;
    let sparse_key = |row| mix_bits(row as u64 % 1000) as i64;
    let mut batch =
        create_batch(row_count, &[sparse_key, |row| row / 1000 * 900_000_000, |row| row]);
    let readings = (0..row_count as u64).map(|row| (mix_bits(row) % 4000) as f64 / 1000.0);
    batch.columns.push(Arc::new(ColumnData::Float(readings.collect()).into()));
    let segment = create_segment(&batch);
    let bits_per_row =
        [0, 1, 2, 3].map(|index| 8 * segment.get_encoded_bytes(index).unwrap() / row_count as u64);
    assert_eq!(bits_per_row, [10, 0, 1, 12]);
}

#[test]
fn merged_sketches_estimate_the_union() {
    for count in [0, 1, 10, 1000, 100_000] {
        let batch = create_batch(count, &[|row| row, |row| row / 2 * 2 + (1 << 40)]);
        let mut sketch = DistinctSketch::from_column(&batch.columns[0]);
        sketch.merge(&sketch.clone());
        sketch.merge(&DistinctSketch::from_column(&batch.columns[1]));
        let expected = (count + count.div_ceil(2)) as u64;
        assert!(sketch.estimate_count().abs_diff(expected) <= expected / 5, "count {count}");
    }
}

fn create_snapshot() -> TableSnapshot {
    let rows = PartRows::Segment(create_segment(&create_batch(4, &[|row| row])));
    let older = Part { first_row_id: 0, rows, deleted: Some(Arc::new([2].into())) };
    let rows = PartRows::Memory(create_batch(2, &[|row| row + 10, |_| 7]));
    TableSnapshot { parts: vec![older, Part { first_row_id: 10, rows, deleted: None }] }
}

fn read_live_column(snapshot: &TableSnapshot, column_index: usize) -> Vec<Option<i64>> {
    let read_part = |part: &Part| {
        part.read_live(&[column_index], 0..part.row_count()).unwrap().columns[0].to_values()
    };
    snapshot.parts.iter().flat_map(read_part).map(|value| value.as_integer()).collect()
}

#[test]
fn missing_column_reads_as_null() {
    assert_eq!(read_live_column(&create_snapshot(), 1), [None, None, None, Some(7), Some(7)]);
}

#[test]
fn view_from_a_row_id_has_exactly_the_later_live_rows() {
    let snapshot = create_snapshot();
    for first_row_id in 0..=snapshot.next_row_id() as i64 {
        let expected: Vec<_> =
            [0, 1, 3, 10, 11].into_iter().filter(|&id| id >= first_row_id).map(Some).collect();
        let view = snapshot.select_rows_from(first_row_id as u64);
        assert_eq!(read_live_column(&view, 0), expected);
        assert_eq!(view.count_live_rows(), expected.len() as u64);
    }
}

#[test]
fn views_of_a_range_and_of_a_set_have_exactly_the_selected_live_rows() {
    let snapshot = create_snapshot();
    let live_row_ids = [0, 1, 3, 10, 11];
    assert_eq!(Vec::from_iter(snapshot.list_live_row_ids()), live_row_ids);
    for range in (0..14).flat_map(|start| (0..14).map(move |end| start..end)) {
        let selected_ids = live_row_ids.into_iter().filter(|id| range.contains(id));
        let expected: Vec<_> = selected_ids.map(|id| Some(id as i64)).collect();
        assert_eq!(read_live_column(&snapshot.select_row_range(range.clone()), 0), expected);
        assert_eq!(read_live_column(&snapshot.select_row_ids(&range.collect()), 0), expected);
    }
}

#[test]
fn version_changes_with_any_content() {
    let version = create_snapshot().compute_version();
    assert_eq!(create_snapshot().compute_version(), version);
    let changes: [fn(&mut [Part]); 4] = [
        |parts| parts[0].deleted = Some(Arc::new([1].into())),
        |parts| parts[0].rows = PartRows::Segment(create_segment(&create_batch(4, &[|row| -row]))),
        |parts| parts[1].rows = PartRows::Memory(create_batch(2, &[|row| row + 10, |_| 8])),
        |parts| parts[1].first_row_id += 1,
    ];
    for change in changes {
        let mut snapshot = create_snapshot();
        change(&mut snapshot.parts);
        assert_ne!(snapshot.compute_version(), version);
    }
}

#[test]
fn builder_clusters_shuffled_rows_by_time() {
    let row_count = SEGMENT_ROW_COUNT + 200_000;
    let get_time = |row| (mix_bits(row as u64) % 1000) as i64;
    let batch = create_batch(row_count, &[|row| row, get_time]);
    let mut builder = SegmentBuilder::new(2, Some(1));
    let mut encoded = builder.push(batch.slice(0..1000)).unwrap();
    encoded.extend(builder.push(batch.slice(1000..row_count)).unwrap());
    encoded.extend(builder.finish().unwrap());
    assert_eq!(encoded.len(), 2);

    let batches: Vec<Batch> = encoded
        .into_iter()
        .map(|bytes| read_all(&Segment::open(bytes).unwrap()).unwrap())
        .collect();
    let output = Batch::concatenate(2, &batches);
    let [mut ids, times] = [0, 1].map(|index| {
        output.columns[index].iter().filter_map(|value| value.as_integer()).collect::<Vec<_>>()
    });
    assert!(times.is_sorted());
    assert!(ids.iter().copied().map(get_time).eq(times));
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..row_count as i64));
}
