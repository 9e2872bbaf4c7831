//! Query results on in-process clusters. These tests need no PostgreSQL server.

mod float_sums;

use std::path::Path;

/// `scripts/differential complete FILE` fills in a file's expected results from PostgreSQL.
#[test]
fn logic_tests_pass_from_every_node() {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/slt").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let paths: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "slt")).collect();
    assert!(!paths.is_empty());
    let errors = paths.iter().filter_map(|path| cutwise_differential::run_logic_test(path).err());
    let failures: Vec<String> = errors.map(|error| error.to_string()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
