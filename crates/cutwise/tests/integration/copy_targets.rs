//! `load` and `backup` use the table's current types and the right homes.

use std::io::Write;

use serde_json::json;

use crate::harness::{Node, Workspace, assert_failure, wait_until};

#[test]
fn load_stores_nothing_if_a_column_changes_its_type_while_the_file_is_read() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let path = workspace.get_path("pipe.csv");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    for content in ["kwh\n2500\n", "kwh,cutwise_node\n2500,b\n"] {
        node.run_sql("CREATE TABLE migrated (kwh BIGINT)").unwrap();
        let arguments = ["load", "--dsn", &node.dsn, "--table=migrated", "pipe.csv"];
        std::thread::scope(|scope| {
            let load = scope.spawn(|| workspace.run_cutwise(&arguments));
            // The pipe opens after the command has read the table's columns.
            let mut pipe = std::fs::File::options().write(true).open(&path).unwrap();
            node.run_sql("DROP TABLE migrated").unwrap();
            node.run_sql("CREATE TABLE migrated (kwh DOUBLE PRECISION)").unwrap();
            pipe.write_all(content.as_bytes()).unwrap();
            drop(pipe);
            assert!(load.join().unwrap().is_err());
        });
        assert_eq!(node.run_sql("TABLE migrated").unwrap(), "");
        node.run_sql("DROP TABLE migrated").unwrap();
    }
}

#[test]
fn backup_of_a_node_that_is_no_home_fails_and_keeps_the_earlier_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql("CREATE TABLE tariffs (id INT) WITH (nodes = 'c')").unwrap();
    workspace.write_file("backup", "earlier");
    let arguments = ["backup", "--dsn", &node.dsn, "--table=tariffs", "backup"];
    assert_failure(workspace.run_cutwise(&arguments), "has no fragment on node a");
    let result = workspace.run_cutwise(&[&arguments[..], &["--node=b"]].concat());
    assert_failure(result, "has no fragment on node b");
    assert_eq!(std::fs::read(workspace.get_path("backup")).unwrap(), b"earlier");
    workspace.run_cutwise(&[&arguments[..], &["--node=c"]].concat()).unwrap();
}

#[test]
fn backup_that_may_lack_writes_replaces_no_file() {
    let workspace = Workspace::new();
    let nodes = ["a", "b", "c", "d", "e"].map(|id| json!({"id": id}));
    let links = ["ab", "bc", "ca", "cd", "de", "ec"].map(|ends| {
        json!({"source": ends[..1], "target": ends[1..], "bandwidth_bps": 2e8, "latency_ms": 1})
    });
    let topology = json!({"nodes": nodes, "links": links});
    workspace.write_file("bundle/topology.json", topology.to_string());
    let cluster = workspace.start_cluster();
    let dsn = &cluster.nodes[2].dsn;
    let run_backup = |file| {
        workspace.run_cutwise(&["backup", "--dsn", dsn, "--table=readings", "--node=a", file])
    };
    cluster.nodes[..2].iter().for_each(Node::kill_process);
    wait_until("the nodes are declared lost", || {
        workspace.run_cutwise(&["recover", "--dsn", dsn, "--lost=a,b", "--force"]).is_ok()
    });
    wait_until("the replica is readable", || run_backup("new").is_ok());
    workspace.write_file("old", "earlier");
    assert_failure(run_backup("old"), "choose another file name");
    assert_eq!(std::fs::read(workspace.get_path("old")).unwrap(), b"earlier");
    workspace.run_cutwise(&["recover", "--dsn", dsn, "--acknowledge-loss=a"]).unwrap();
    run_backup("old").unwrap();
}

#[test]
fn headerless_load_takes_the_home_from_the_directory() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql("CREATE TABLE parts (id INT)").unwrap();
    std::fs::create_dir_all(workspace.get_path("parts/cutwise_node=b")).unwrap();
    workspace.write_file("parts/cutwise_node=b/part.csv", "1\n");
    workspace.write_file("plain.csv", "2\n");
    let paths = ["parts", "parts/cutwise_node=b", "parts/cutwise_node=b/part.csv", "plain.csv"];
    let arguments = ["load", "--dsn", &node.dsn, "--table=parts", "--no-header"];
    workspace.run_cutwise(&[&arguments[..], &paths].concat()).unwrap();
    let homes = node.run_sql("SELECT string_agg(cutwise_node, '' ORDER BY id) FROM parts");
    assert_eq!(homes.unwrap().trim(), "bbba");
}

#[test]
fn only_nodes_refuses_several_files() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    workspace.write_file("split.csv", "id,cutwise_node\n10,b\n");
    let dsn = &cluster.nodes[0].dsn;
    let arguments =
        ["load", "--dsn", dsn, "--table=readings", "--only-nodes=b", "split.csv", "split.csv"];
    assert_failure(
        workspace.run_cutwise(&arguments),
        "--only-nodes takes only the file that failed",
    );
}
