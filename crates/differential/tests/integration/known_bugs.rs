//! Open bugs. Each file in `tests/known_bugs` expects the result of PostgreSQL.

use std::path::Path;

fn assert_file_passes(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/known_bugs/{name}.slt"));
    cutwise_differential::run_logic_test(&path).unwrap();
}

#[test]
#[should_panic(expected = "query result mismatch")]
fn known_bug_group_key_in_an_inlined_operator() {
    assert_file_passes("inlined_group_key");
}

#[test]
#[should_panic(expected = "query result mismatch")]
fn known_bug_sum_of_negative_zero_over_a_join() {
    assert_file_passes("negative_zero_over_join");
}

#[test]
#[should_panic(expected = "22P02")]
fn known_bug_filter_enters_a_cte_with_two_uses() {
    assert_file_passes("filter_enters_twice_used_cte");
}

#[test]
#[should_panic(expected = "query result mismatch")]
fn known_bug_filter_on_a_computed_column_splits_a_window() {
    assert_file_passes("filter_splits_window");
}
