use std::fs::{self, File};

use cutwise_topology::{Topology, TopologyKind};
use cutwise_workload::bundle::{QUERIES_FILE, Query, WRITES_FILE, Write, read_records};
use cutwise_workload::{BundleOptions, EXAMPLE_SHAPES, Scale, generate_bundle};
use itertools::Itertools;
use parquet::file::reader::{FileReader, SerializedFileReader};
use tempfile::TempDir;

fn create_options(query_count: usize) -> BundleOptions {
    let scale = Scale {
        min_reading_count: 2000,
        max_reading_count: 20_000,
        interval_count: None,
        extra_row_count: 0,
    };
    BundleOptions {
        seed: 5,
        scale,
        node_names: Vec::new(),
        includes_data: true,
        query_count,
        write_count: 10,
    }
}

fn generate(kind: TopologyKind, node_count: usize, options: &BundleOptions) -> TempDir {
    let directory = TempDir::new().unwrap();
    generate_bundle(Topology::generate(kind, node_count, 1).unwrap(), options, directory.path())
        .unwrap();
    directory
}

#[test]
fn one_node_alone_gets_the_same_files_as_in_the_whole_bundle() {
    let whole = generate(TopologyKind::Mesh, 6, &create_options(0));
    for entry in whole.path().join("data").read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let part = generate(
            TopologyKind::Mesh,
            6,
            &BundleOptions { node_names: vec![name.clone()], ..create_options(0) },
        );
        assert_eq!(part.path().join("data").read_dir().unwrap().count(), 1);
        for file in entry.path().read_dir().unwrap().map(Result::unwrap) {
            let copy = part.path().join("data").join(&name).join(file.file_name());
            assert!(
                fs::read(&copy).unwrap() == fs::read(file.path()).unwrap(),
                "{}",
                copy.display()
            );
        }
    }
}

#[test]
fn extra_rows_enlarge_two_tables_and_change_only_the_answers_of_marginals() {
    let mut options = create_options(40);
    let [small, large] = [0, 5000].map(|extra_row_count| {
        options.scale.extra_row_count = extra_row_count;
        generate(TopologyKind::Mesh, 6, &options)
    });
    for path in ["data/s003/faults.parquet", "data/s003/failure_model.parquet"] {
        let [small_count, large_count] = [&small, &large].map(|bundle| {
            let file = File::open(bundle.path().join(path)).unwrap();
            SerializedFileReader::new(file).unwrap().metadata().file_metadata().num_rows()
        });
        assert!((5000..7500).contains(&(large_count - small_count)), "{path}: {large_count}");
    }
    let [small_queries, large_queries]: [Vec<Query>; 2] =
        [small, large].map(|bundle| read_records(&bundle.path().join(QUERIES_FILE)).unwrap());
    let pairs = small_queries.iter().zip_eq(&large_queries);
    assert!(pairs.clone().all(|(small, large)| small.sql == large.sql));
    let changed_pairs = pairs.filter(|(small, large)| small.expected != large.expected);
    assert_eq!(changed_pairs.map(|(query, _)| &query.class).unique().collect_vec(), ["marginal"]);
}

#[test]
fn reading_counts_span_the_scale() {
    let bundle = generate(TopologyKind::Mesh, 40, &create_options(0));
    let count_rows = |entry: std::io::Result<fs::DirEntry>| {
        let file = File::open(entry.unwrap().path().join("readings.parquet")).unwrap();
        SerializedFileReader::new(file).unwrap().metadata().file_metadata().num_rows()
    };
    let (min, max) = bundle
        .path()
        .join("data")
        .read_dir()
        .unwrap()
        .map(count_rows)
        .minmax()
        .into_option()
        .unwrap();
    assert!((1900..2200).contains(&min) && (19_000..21_000).contains(&max), "{min}, {max}");
}

#[test]
fn mix_has_its_shapes_shares_and_both_boolean_answers() {
    let bundle = generate(TopologyKind::Mesh, 48, &create_options(603));
    let queries: Vec<Query> = read_records(&bundle.path().join(QUERIES_FILE)).unwrap();
    assert!(
        queries
            .iter()
            .zip(EXAMPLE_SHAPES)
            .all(|(query, (shape, _))| query.shape.as_deref() == Some(shape))
    );
    assert_eq!(queries.iter().positions(|query| query.refusal_ok).collect_vec(), [603]);
    let mix = &queries[3..603];
    assert!(mix.iter().map(|query| &query.sql).all_unique());
    assert_eq!(mix.iter().unique_by(|query| &query.shape).count(), 39);
    let counts = mix.iter().counts_by(|query| query.class.as_str());
    assert_eq!(
        ["path", "load", "marginal", "monitoring", "pinned"].map(|class| counts[class]),
        [90, 180, 90, 120, 120]
    );
    for shape in ["three_linked_faults", "faults_over_three_substations"] {
        let instances = mix.iter().filter(|query| query.shape.as_deref() == Some(shape));
        assert_eq!(instances.unique_by(|query| &query.expected).count(), 2, "{shape}");
    }
}

#[test]
fn every_topology_kind_has_a_bundle_at_the_smallest_scale() {
    let scale = Scale {
        min_reading_count: 100,
        max_reading_count: 100,
        interval_count: None,
        extra_row_count: 0,
    };
    for (kind, node_count) in TopologyKind::ALL.into_iter().cartesian_product([2, 9]) {
        let bundle = generate(kind, node_count, &BundleOptions { scale, ..create_options(70) });
        assert_eq!(read_records::<Query>(&bundle.path().join(QUERIES_FILE)).unwrap().len(), 71);
        let writes: Vec<Write> = read_records(&bundle.path().join(WRITES_FILE)).unwrap();
        assert_eq!(writes.len(), (node_count - 1) * 10 + 100, "one node is ten times as busy");
    }
}

#[test]
fn malformed_record_names_its_file_and_line() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(WRITES_FILE);
    fs::write(&path, "\u{feff}{\"node\": \"a\", \"sql\": \"\"}\r\n\r\n{\"node\": \"a\"}\r\n")
        .unwrap();
    let message = format!("{:#}", read_records::<Write>(&path).unwrap_err());
    assert!(message.contains("writes.jsonl, line 3: missing field `sql`"), "{message}");
}
