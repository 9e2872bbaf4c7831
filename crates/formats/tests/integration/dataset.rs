use std::path::Path;

use arrow_array::Int64Array;
use cutwise_formats::FileOptions;
use cutwise_types::{DataType, Result};

use crate::parquet::write_array;
use crate::{assert_error, define_columns, read_file};

fn write_part(root: &Path, name: &str, value: i64) {
    let path = root.join(name);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::copy(write_array(Int64Array::from(vec![value])), path).unwrap();
}

fn read_dataset(path: &Path) -> Result<Vec<String>> {
    let columns = [("day", DataType::Date), ("value", DataType::BigInt), ("site", DataType::Text)];
    read_file(path, &define_columns(columns), FileOptions::default())
}

#[test]
fn partition_directories_supply_their_columns() {
    let root = tempfile::tempdir().unwrap();
    let first_part = "day=2025-04-03/site=a%2Fb/part-0.snappy.parquet";
    write_part(root.path(), first_part, 1);
    write_part(root.path(), "day=2025-04-04/site=__HIVE_DEFAULT_PARTITION__/part-0.parquet", 2);
    write_part(root.path(), "_temporary/0/part-0.parquet", 3);
    std::fs::write(root.path().join("._SUCCESS.crc"), "").unwrap();
    assert_eq!(read_dataset(root.path()).unwrap(), ["2025-04-03|1|a/b", "2025-04-04|2|NULL"]);
    for name in [first_part, "day=2025-04-03"] {
        assert_eq!(read_dataset(&root.path().join(name)).unwrap(), ["2025-04-03|1|a/b"]);
    }
}

#[test]
fn inconsistent_dataset_is_an_error() {
    for (name, expected_text) in [
        ("site=b/day=2025-04-03/0.parquet", "column \"day\" is in only one of"),
        ("zone=b/0.parquet", "column \"zone\" is not in the table"),
        ("day=03-04-2025/0.parquet", "--date-order"),
        ("_delta_log/0.parquet", "Delta Lake"),
    ] {
        let root = tempfile::tempdir().unwrap();
        write_part(root.path(), "site=a/0.parquet", 1);
        write_part(root.path(), name, 2);
        assert_error(read_dataset(root.path()), expected_text);
    }
    assert_error(read_dataset(tempfile::tempdir().unwrap().path()), "no data files");
}

#[test]
fn part_of_a_table_with_obsolete_files_is_refused() {
    for marker in ["_delta_log/1.json", ".hoodie/hoodie.properties", "metadata/v2.metadata.json"] {
        let root = tempfile::tempdir().unwrap();
        write_part(root.path(), marker, 0);
        write_part(root.path(), "data/site=a/0.parquet", 1);
        for name in ["data", "data/site=a", "data/site=a/0.parquet"] {
            assert_error(read_dataset(&root.path().join(name)), "obsolete files");
        }
    }
}

#[test]
fn partition_column_above_the_argument_is_never_omitted() {
    let root = tempfile::tempdir().unwrap();
    let read_path = |name: &str| read_dataset(&root.path().join("day=2025-04-03").join(name));
    for name in ["batch/0.parquet", "site=a/0.parquet", "site=b/0.parquet"] {
        write_part(&root.path().join("day=2025-04-03"), name, 1);
    }
    assert_error(read_path("batch/0.parquet"), "may supply column \"day\"");
    assert_eq!(read_path("site=a/../site=b/0.parquet").unwrap(), ["2025-04-03|1|b"]);
}

#[test]
fn text_partition_value_is_not_cut_at_an_unescaped_slash() {
    for name in ["site=132/22kV/0.parquet", "site=132/22kV/day=2025-04-03/0.parquet"] {
        let root = tempfile::tempdir().unwrap();
        write_part(root.path(), name, 1);
        assert_error(read_dataset(root.path()), "write the slash as %2F");
        assert!(read_dataset(&root.path().join("site=132")).unwrap()[0].ends_with("|132"));
    }
}
