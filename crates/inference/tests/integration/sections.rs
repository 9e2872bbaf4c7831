//! Large fragments, which are divided into sections on disk.

use std::ops::Range;
use std::sync::Arc;

use cutwise_disk::{Disk, FileSystemDisk, MemoryDisk};
use cutwise_inference::InferenceCache;
use cutwise_runtime::MemoryBudget;
use cutwise_segment::{FIRST_PROVISIONAL_ROW_ID, Part, PartRows, Segment};
use cutwise_types::{Batch, SqlState, Value};
use itertools::{Itertools, iproduct};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, build_snapshot, create_sectioned_cache};
use crate::models::{
    Factor, create_rng, draw_pairwise, format_name, list_band_edges, list_grid_edges,
};
use crate::oracle::compute_expected;

#[test]
fn answers_equal_the_oracle_for_any_section_size() {
    for seed in 0..60 {
        let rng = &mut create_rng(seed);
        let mut edges = (1..10).map(|index| (rng.random_range(0..index), index)).collect_vec();
        edges.extend((0..seed % 4).map(|_| (rng.random_range(0..5), rng.random_range(5..10))));
        let mut factors = draw_pairwise(edges, rng);
        factors.push(Factor::draw_binary(&[10], rng));
        let mut cluster = Cluster::from_model(&factors, rng.random_range(1..4), rng);
        cluster
            .caches
            .fill_with(|| create_sectioned_cache(&Arc::default(), rng.random_range(1..16)));
        for _ in 0..3 {
            let [name, observed_name] = [(); 2].map(|()| format_name(rng.random_range(0..11)));
            let (names, evidence) = ([name.as_str()], [(observed_name.as_str(), 1)]);
            let names = rng.random_bool(0.7).then_some(&names[..]);
            let expected = compute_expected(&factors, names, &evidence);
            assert_eq!(cluster.run_query(names, &evidence).unwrap(), expected, "seed {seed}");
        }
    }
}

/// A compilation of all rows takes over 10 MB.
#[test]
fn narrow_models_fit_little_memory_in_any_order_of_ids_and_rows() {
    const VARIABLE_COUNT: usize = 12_000;
    let rng = &mut create_rng(1);
    let chain = list_band_edges(VARIABLE_COUNT, 1).collect_vec();
    let star = (2..VARIABLE_COUNT).map(|index| (0, index));
    for (shape, mut edges) in [
        ("chain with a hub", chain.iter().copied().chain(star).collect_vec()),
        ("chain", chain),
        ("ladder", list_grid_edges(VARIABLE_COUNT / 2, 2).collect()),
        ("binary tree", (1..VARIABLE_COUNT).map(|index| ((index - 1) / 2, index)).collect()),
        (
            "random tree",
            (1..VARIABLE_COUNT).map(|index| (rng.random_range(0..index), index)).collect(),
        ),
    ] {
        edges.shuffle(rng);
        let factors = draw_pairwise(edges, rng);
        let mut rows =
            factors.iter().enumerate().flat_map(|(id, factor)| factor.to_rows(id)).collect_vec();
        rows.shuffle(rng);
        let mut cluster = Cluster::from_model(&[], 1, rng);
        cluster.snapshots[0] = build_snapshot(&rows);
        let (names, evidence) = (Some(&["v7", "v9000"][..]), [("v8", 1), ("v9001", 0)]);
        cluster.caches[0] = create_sectioned_cache(&Arc::default(), u32::MAX);
        let expected = cluster.run_query(names, &evidence).unwrap();
        cluster.caches[0] =
            InferenceCache::new(MemoryBudget::new(3 << 20), Arc::new(MemoryDisk::new()), 1024);
        assert_eq!(cluster.run_query(names, &evidence), Ok(expected), "{shape}");
    }
}

fn create_chain_cluster(disk: &Arc<MemoryDisk>) -> Cluster {
    let rng = &mut create_rng(2);
    let mut cluster = Cluster::from_model(&draw_pairwise(list_band_edges(200, 1), rng), 1, rng);
    cluster.caches[0] = create_sectioned_cache(disk, 64);
    cluster
}

#[test]
fn a_restarted_node_reads_no_row_of_an_unchanged_model() {
    let disk = Arc::new(MemoryDisk::new());
    let mut cluster = create_chain_cluster(&disk);
    let expected = cluster.run_query(None, &[("v50", 1)]).unwrap();
    cluster.caches[0] = create_sectioned_cache(&disk, 64);
    let PartRows::Segment(segment) = &mut cluster.snapshots[0].parts[0].rows else { panic!() };
    let mut bytes = segment.read_bytes().unwrap().to_vec();
    // Only the footer, which has the segment's hash, stays intact.
    let footer_end = bytes.len() - 24;
    let footer_length = u32::from_le_bytes(*bytes[footer_end..].first_chunk().unwrap());
    bytes[5..footer_end - footer_length as usize].iter_mut().for_each(|byte| *byte = !*byte);
    *segment = Segment::open(bytes.into()).unwrap();
    for (column, row) in (0..4).cartesian_product(0..segment.row_count()) {
        assert!(segment.read(&[column], row..row + 1).is_err(), "column {column}, row {row}");
    }
    assert_eq!(cluster.run_query(None, &[("v50", 1)]), Ok(expected));
}

/// A node that continues from a backup gives used row ids to other rows.
#[test]
fn a_section_file_of_another_history_is_not_used() {
    for (is_restarted, is_in_memory, row) in iproduct!([false, true], [false, true], [400, 795]) {
        let disk = Arc::new(MemoryDisk::new());
        let mut cluster = create_chain_cluster(&disk);
        let earlier = cluster.run_query(None, &[]).unwrap();
        let part = &mut cluster.snapshots[0].parts[0];
        let mut rows = part.read(&[0, 1, 2, 3], 0..part.row_count()).unwrap().to_rows();
        rows[row][3] = Value::Float(1234.5);
        let batch = Batch::from_rows(4, &rows);
        part.rows = match is_in_memory {
            true => PartRows::Memory(batch),
            false => PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap()),
        };
        if is_restarted {
            cluster.caches[0] = create_sectioned_cache(&disk, 64);
        }
        let actual = cluster.run_query(None, &[]).unwrap();
        cluster.caches[0] = create_sectioned_cache(&Arc::default(), u32::MAX);
        assert_ne!(actual, earlier);
        assert_eq!(Ok(actual), cluster.run_query(None, &[]));
    }
}

#[test]
fn a_section_file_outlasts_a_compaction() {
    let disk = Arc::new(MemoryDisk::new());
    let mut cluster = create_chain_cluster(&disk);
    cluster.run_query(Some(&["v100"]), &[]).unwrap();
    let name = disk.list_files().unwrap().remove(0);
    let content = disk.read_file(&name).unwrap();
    cluster.delete_factor(0, 99);
    let expected = cluster.run_query(Some(&["v100"]), &[]).unwrap();
    let part = &mut cluster.snapshots[0].parts[0];
    part.rows = PartRows::Memory(part.read(&[0, 1, 2, 3], 0..part.row_count()).unwrap());
    assert_eq!(cluster.run_query(Some(&["v100"]), &[]), Ok(expected));
    assert_eq!(disk.read_file(&name).unwrap(), content);
}

/// A rewritten segment has no deleted rows, and its rows may be in every section.
#[test]
fn a_rewritten_part_is_validated_without_its_sections() {
    let (disk, rng) = (Arc::new(MemoryDisk::new()), &mut create_rng(2));
    let mut cluster = Cluster::from_model(&draw_pairwise(list_band_edges(1001, 1), rng), 1, rng);
    cluster.caches[0] = create_sectioned_cache(&disk, 64);
    cluster.run_query(Some(&["v10"]), &[]).unwrap();
    let batch = cluster.snapshots[0].parts[0].read(&[0, 1, 2, 3], 0..4000).unwrap();
    let name = disk.list_files().unwrap().remove(0);
    let mut content = disk.read_file(&name).unwrap().unwrap().to_vec();
    // A node that reads the section of this row builds the file again.
    let weight = batch.columns[3].get_value(3500).as_float().unwrap().to_le_bytes();
    let offset = content.windows(8).position(|bytes| bytes == weight).unwrap();
    content[offset] ^= 1;
    disk.replace_file(&name, &content).unwrap();
    let create_part = |rows: Range<usize>| Part {
        first_row_id: rows.start as u64,
        rows: PartRows::Memory(batch.slice(rows)),
        deleted: None,
    };
    cluster.snapshots[0].parts = vec![create_part(0..1500), create_part(1504..4000)];
    cluster.caches[0] = create_sectioned_cache(&Arc::default(), u32::MAX);
    let expected = cluster.run_query(Some(&["v374"]), &[]).unwrap();
    cluster.caches[0] = create_sectioned_cache(&disk, 64);
    assert_eq!(cluster.run_query(Some(&["v374"]), &[]), Ok(expected));
    assert_eq!(disk.read_file(&name).unwrap().unwrap(), content);
}

/// A variable that joined a boundary would add clusters to the forest over the summaries.
#[test]
fn rewritten_factors_do_not_enlarge_the_local_stage() {
    let (disk, rng) = (Arc::new(MemoryDisk::new()), &mut create_rng(2));
    let factors = draw_pairwise(list_band_edges(3000, 1), rng);
    let mut cluster = Cluster::from_model(&factors, 1, rng);
    let run_query = |cluster: &mut Cluster| {
        cluster.caches[0] = create_sectioned_cache(&disk, 1024);
        (cluster.run_query(Some(&["v0"]), &[]).unwrap(), cluster.caches[0].get_used_bytes())
    };
    let (expected, initial_bytes) = run_query(&mut cluster);
    for id in (1000..3000).step_by(20) {
        cluster.delete_factor(0, id);
        cluster.insert_rows(0, &factors[id].to_rows(id).collect_vec());
    }
    let (actual, byte_count) = run_query(&mut cluster);
    assert_eq!(actual, expected);
    assert!(byte_count < initial_bytes + 100 * 400, "{initial_bytes} bytes became {byte_count}");
}

#[test]
fn sections_do_not_take_the_last_free_space() {
    let expected = create_chain_cluster(&Arc::default()).run_query(None, &[]).unwrap();
    let disk = Arc::new(MemoryDisk::new());
    disk.set_capacity(Some(1 << 20));
    assert_eq!(create_chain_cluster(&disk).run_query(None, &[]), Ok(expected));
    assert_eq!(disk.count_bytes(), 0);
}

/// As an unreadable sector does, the truncation would raise SIGBUS in a mapping.
#[test]
fn a_section_file_that_becomes_unreadable_is_built_again() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileSystemDisk::open(directory.path()).unwrap());
    let rng = &mut create_rng(2);
    let mut cluster = Cluster::from_model(&draw_pairwise(list_band_edges(2000, 1), rng), 1, rng);
    let expected = cluster.run_query(Some(&["v1500"]), &[]).unwrap();
    cluster.caches[0] = InferenceCache::new(MemoryBudget::unlimited(), disk.clone(), 64);
    cluster.run_query(Some(&["v1"]), &[]).unwrap();
    std::fs::write(directory.path().join(&disk.list_files().unwrap()[0]), "").unwrap();
    assert_eq!(cluster.run_query(Some(&["v1500"]), &[]), Ok(expected));
}

#[test]
fn the_rows_of_a_transaction_that_rolled_back_stay_in_no_section() {
    let mut cluster = create_chain_cluster(&Arc::default());
    for (weights, expected) in [([1.0, 3.0], 0.25), ([1.0, 1.0], 0.5)] {
        cluster.next_row_id = FIRST_PROVISIONAL_ROW_ID;
        cluster.insert_rows(0, &Factor::from_binary(&[900], weights).to_rows(900).collect_vec());
        assert_eq!(cluster.run_query(Some(&["v900"]), &[]).unwrap()[0].2, expected);
        cluster.snapshots[0].parts.pop();
    }
}

#[test]
fn a_damaged_section_file_is_built_again() {
    let disk = Arc::new(MemoryDisk::new());
    let mut cluster = create_chain_cluster(&disk);
    let expected = cluster.run_query(None, &[("v50", 1)]).unwrap();
    let name = disk.list_files().unwrap().remove(0);
    let content = disk.read_file(&name).unwrap().unwrap();
    for index in (0..content.len()).step_by(331) {
        let mut damaged = content.to_vec();
        damaged[index] ^= 4;
        damaged.truncate(if index % 4 == 0 { index } else { usize::MAX });
        disk.replace_file(&name, &damaged).unwrap();
        cluster.caches[0] = create_sectioned_cache(&disk, 64);
        assert_eq!(cluster.run_query(None, &[("v50", 1)]).unwrap(), expected, "byte {index}");
    }
}

#[test]
fn an_invalid_factor_is_an_error_until_it_is_deleted() {
    let other_variables = Factor::from_binary(&[150], [1.0, 2.0]).to_rows(3).collect_vec();
    let duplicate_rows = Factor::from_binary(&[3, 4], [1.0; 4]).to_rows(3).collect_vec();
    for (rows, has_file) in
        [other_variables, duplicate_rows].iter().cartesian_product([false, true])
    {
        let mut cluster = create_chain_cluster(&Arc::default());
        if has_file {
            cluster.run_query(Some(&["v100"]), &[]).unwrap();
        }
        cluster.insert_rows(0, rows);
        let error = cluster.run_query(Some(&["v100"]), &[]).unwrap_err();
        assert!(error.message.contains("factor_id 3"), "{error}");
        cluster.delete_factor(0, 3);
        let rows = cluster.run_query(Some(&["v100"]), &[]).unwrap();
        cluster.caches[0] = create_sectioned_cache(&Arc::default(), u32::MAX);
        assert_eq!(cluster.run_query(Some(&["v100"]), &[]), Ok(rows));
    }
}

#[test]
fn evidence_narrows_a_model_before_its_width_is_judged() {
    // Only the factors of v0 depend on their states, and each doubles the odds of its state 1.
    let build_factor = |(first, second)| {
        Factor::from_binary(
            &[first, second],
            [1.0, 1.0, 1.0, if first == 0 && second > 37 { 2.0 } else { 1.0 }],
        )
    };
    let factors = list_band_edges(40, 40).map(build_factor).collect_vec();
    let names = (5..40).map(format_name).collect_vec();
    let mut evidence = names.iter().map(|name| (name.as_str(), 1)).collect_vec();
    for (rank_count, section_row_count) in [(1, u32::MAX), (4, u32::MAX), (2, 256)] {
        let mut cluster = Cluster::from_model(&factors, rank_count, &mut create_rng(1));
        cluster.caches.fill_with(|| create_sectioned_cache(&Arc::default(), section_row_count));
        assert_eq!(
            cluster.run_query(Some(&["v0"]), &[]).unwrap_err().state,
            SqlState::LIMIT_EXCEEDED
        );
        evidence[0].1 = 1;
        let expected = [("v0".into(), 0, 0.2), ("v0".into(), 1, 0.8), ("v9".into(), 1, 1.0)];
        assert_eq!(cluster.run_query(Some(&["v0", "v9"]), &evidence).unwrap(), expected);
        evidence[0].1 = 2;
        let error = cluster.run_query(Some(&["v0"]), &evidence).unwrap_err();
        assert!(error.message.contains("evidence has probability zero"), "{error}");
    }
}
