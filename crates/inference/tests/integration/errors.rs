//! Invalid models and queries fail with a message that names the cause.

use cutwise_types::Value;
use itertools::Itertools;

use crate::cluster::{Cluster, build_snapshot};
use crate::models::{Factor, create_rng};

/// `v0` is independent of `v1`, `v2` and `v3`, which are equal.
fn build_model() -> Vec<Factor> {
    let equality = [1.0, 0.0, 0.0, 1.0];
    vec![
        Factor::from_binary(&[0], [0.3, 0.7]),
        Factor::from_binary(&[1, 2], equality),
        Factor::from_binary(&[2, 3], equality),
    ]
}

fn check_error(factors: &[Factor], name: &str, evidence: &[(&str, i32)], expected: &str) {
    for rank_count in 1..6 {
        let mut cluster =
            Cluster::from_model(factors, rank_count, &mut create_rng(rank_count as u64));
        let error = cluster.run_query(Some(&[name]), evidence).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn impossible_evidence_in_another_component_is_an_error() {
    for evidence in [&[("v1", 0), ("v3", 1)][..], &[("v2", 5)], &[("v1", 0), ("v1", 1)]] {
        check_error(&build_model(), "v0", evidence, "the evidence has probability zero");
    }
}

#[test]
fn contradiction_in_another_component_is_an_error() {
    let mut factors = build_model();
    factors.extend([Factor::from_binary(&[1], [1.0, 0.0]), Factor::from_binary(&[3], [0.0, 1.0])]);
    check_error(&factors, "v0", &[], "every joint state has probability zero");
}

#[test]
fn unknown_variable_is_named() {
    check_error(&build_model(), "storm", &[], "unknown variable \"storm\"");
    check_error(&build_model(), "v0", &[("flood", 1)], "unknown variable \"flood\"");
}

#[test]
fn malformed_factor_in_another_component_is_named() {
    let build_names = |names: [&str; 2]| Value::Array(names.map(Value::from).into());
    let build_states =
        |states: &[i64]| Value::Array(states.iter().copied().map(Value::Integer).collect());
    let cases = [
        (3, Value::Float(-0.5), "negative weight -0.5"),
        (3, Value::Float(f64::NAN), "non-finite weight NaN"),
        (3, Value::Null, "must not be NULL"),
        (2, build_states(&[0]), "states has length 1"),
        (2, build_states(&[1, 1]), "duplicate rows for states [1, 1]"),
        (2, Value::Array([Value::Null, Value::Null].into()), "a state is NULL"),
        (1, build_names(["v1", "v1"]), "duplicate variable \"v1\""),
        (1, build_names(["v1", "v9"]), "different variables"),
    ];
    for (column_index, value, expected) in cases {
        let model = build_model();
        let mut cluster =
            Cluster::from_fragments(&[model[..1].to_vec(), Vec::new()], &mut create_rng(1));
        let mut rows = model[1].to_rows(42).collect_vec();
        rows[0][column_index] = value;
        cluster.snapshots[1] = build_snapshot(&rows);
        let error = cluster.run_query(Some(&["v0"]), &[]).unwrap_err();
        assert!(
            error.message.contains("factor_id 42") && error.message.contains(expected),
            "{error}"
        );
    }
}
