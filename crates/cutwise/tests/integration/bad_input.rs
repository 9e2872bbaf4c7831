use std::net::{TcpListener, TcpStream};

use crate::harness::{TOPOLOGY, Workspace, assert_failure, is_port_free, run_command, wait_until};

fn assert_start_fails_cleanly(workspace: &Workspace, expected_text: &str) {
    assert_failure(run_command(&mut workspace.build_cluster_command()), expected_text);
    assert!(!workspace.get_path("run/cluster.json").exists());
    assert!(!workspace.get_path("run/a").exists());
    assert!(TcpStream::connect(("127.0.0.1", workspace.base_port)).is_err());
}

#[test]
fn invalid_bundle_is_rejected_with_its_cause() {
    let cases = [
        ("topology.json", TOPOLOGY.replace(r#""target": "c""#, r#""target": "z9""#), "z9"),
        (
            "topology.json",
            TOPOLOGY.replace(r#"{"id": "c"}"#, r#"{"id": "c"}, {"id": "c"}"#),
            "duplicate",
        ),
        (
            "topology.json",
            TOPOLOGY.replace(r#"{"id": "c"}"#, r#"{"id": "c"}, {"id": "d"}"#),
            "connected",
        ),
        ("topology.json", TOPOLOGY.replace("200000000", "0"), "bandwidth"),
        ("schema.sql", "CREATE TABLE readings (id BIGINT,, kwh REAL)".into(), "schema.sql"),
        (
            "schema.sql",
            "CREATE TABLE readings (id BIGINT, kwh REAL) WITH (nodes = 'b')".into(),
            "not pinned to node a",
        ),
        (
            "data/c/readings.csv",
            "id,kwh\n1,1\nx,2\n".into(),
            "c/readings.csv: line 3: column \"id\"",
        ),
        ("data/c/readings.csv", "id,kwh\n1,1\n1,2\n".into(), "c/readings.csv: duplicate key"),
        (
            "data/c/readings.csv",
            "id\n1\n".into(),
            "column \"kwh\" of table \"readings\" is missing",
        ),
        ("data/c/reading.csv", "id,kwh\n1,1\n".into(), "c/reading.csv names no table"),
        ("data/z9/readings.csv", "id,kwh\n1,1\n".into(), "data/z9 names no node"),
        ("data/readings.csv", "id,kwh\n1,1\n".into(), "is in no node's directory"),
        ("data/c/readings.csv.gz", String::new(), "is not a .parquet or .csv file"),
        ("data/c/readings.parquet", "id,kwh\n".into(), "c/readings.parquet: cannot read"),
    ];
    for (name, content, expected_text) in cases {
        let workspace = Workspace::new();
        workspace.write_file(&format!("bundle/{name}"), content);
        assert_start_fails_cleanly(&workspace, expected_text);
    }
}

#[test]
fn port_in_use_is_named_and_a_later_start_succeeds() {
    let workspace = Workspace::new();
    let port = workspace.base_port + 5;
    let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    assert_start_fails_cleanly(&workspace, &port.to_string());

    drop(listener);
    wait_until("the port is free", || is_port_free(port));
    let cluster = workspace.start_cluster();
    assert_eq!(cluster.nodes[2].run_sql("SELECT count(*) FROM readings").unwrap(), "2");
}

#[test]
fn foreign_files_in_a_data_directory_are_kept() {
    let workspace = Workspace::new();
    workspace.write_file("run/b/notes.txt", "important");
    assert_start_fails_cleanly(&workspace, "run/b is not empty");
    assert!(workspace.get_path("run/b/notes.txt").exists());
}
