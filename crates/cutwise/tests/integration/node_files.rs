//! Starts nodes with files that differ from those of the cluster's first start.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Node, Process, TOPOLOGY, Workspace, assert_failure, run_command, wait_until};

fn show_topology(workspace: &Workspace, node: &Node) -> String {
    workspace.run_cutwise(&["topology", "show", "--dsn", &node.dsn]).unwrap()
}

fn apply_topology(workspace: &Workspace, node: &Node, topology: &str) {
    workspace.write_file("next.json", topology);
    workspace.run_cutwise(&["topology", "apply", "--dsn", &node.dsn, "next.json"]).unwrap();
}

/// Returns [`TOPOLOGY`] with the leaf `name` as its first node.
fn prepend_leaf(name: &str) -> String {
    let mut topology: Value = serde_json::from_str(TOPOLOGY).unwrap();
    topology["nodes"].as_array_mut().unwrap().insert(0, json!({"id": name}));
    let link = json!({"source": "a", "target": name, "bandwidth_bps": 2e8, "latency_ms": 1});
    topology["links"].as_array_mut().unwrap().push(link);
    topology.to_string()
}

/// Checks that node `name` of the bundle exits with `expected_text` on `data_directory`.
fn check_refused_start(
    workspace: &Workspace,
    name: &str,
    data_directory: &str,
    expected_text: &str,
) {
    let mut command = workspace.build_command(&["node", "--topology=bundle/topology.json"]);
    command.args(["--id", name, "--data-dir", data_directory]);
    command.args(["--base-port", &workspace.base_port.to_string()]);
    let mut process = Process::spawn(&mut command);
    wait_until("the node exits", || !process.is_running());
    assert_failure(run_command(&mut command), expected_text);
}

#[test]
fn seeded_directory_is_refused_with_another_schema_or_node() {
    let workspace = Workspace::new();
    workspace.run_cutwise(&["credentials", "--topology=bundle/topology.json"]).unwrap();
    workspace.run_cutwise(&["seed", "--bundle=bundle", "--id=a", "--data-dir=a"]).unwrap();
    check_refused_start(&workspace, "b", "a", "belongs to node a");
    let schema = fs::read_to_string(workspace.get_path("bundle/schema.sql")).unwrap();
    workspace.write_file("bundle/schema.sql", format!("CREATE TABLE alarms (id INT); {schema}"));
    check_refused_start(&workspace, "a", "a", "seeded with another schema or topology");
}

#[test]
fn directory_of_an_interrupted_seed_is_refused() {
    let workspace = Workspace::new();
    workspace.run_cutwise(&["credentials", "--topology=bundle/topology.json"]).unwrap();
    let path = workspace.get_path("bundle/data/a/readings.csv");
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let arguments = ["seed", "--bundle=bundle", "--id=a", "--data-dir=a"];
    let mut seed = Process::spawn(&mut workspace.build_command(&arguments));
    // The pipe opens when the command starts to read the rows.
    let _pipe = fs::File::options().write(true).open(&path).unwrap();
    seed.stop_with(libc::SIGKILL);
    check_refused_start(&workspace, "a", "a", "`cutwise seed` has not finished");
}

#[test]
fn node_keeps_its_index_with_a_reordered_topology_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[1];
    node.kill_process();
    workspace.write_file("run/cluster-config/topology.json", prepend_leaf("d"));
    let _process = node.restart_process(&[]);
    assert_eq!(node.run_sql("SELECT current_node()").unwrap(), "b");
    assert_eq!(node.run_sql("SELECT count(*) FROM readings").unwrap(), "2");
}

#[test]
fn nodes_start_after_the_removal_of_a_node_that_the_initial_schema_names() {
    let workspace = Workspace::new();
    workspace.write_file("bundle/topology.json", prepend_leaf("d"));
    workspace.write_file(
        "bundle/schema.sql",
        "CREATE TABLE readings (id BIGINT, kwh DECIMAL(12,3)) WITH (nodes = 'a,d')",
    );
    let mut cluster = workspace.start_cluster();
    apply_topology(&workspace, &cluster.nodes[1], &prepend_leaf("e"));
    assert!(show_topology(&workspace, &cluster.nodes[1]).contains("cluster_id"));
    assert!(cluster.supervisor.stop_with(libc::SIGINT));
    fs::remove_dir_all(&cluster.nodes[1].data_dir).unwrap();

    let cluster = workspace.start_cluster();
    assert_eq!(Vec::from_iter(cluster.nodes.iter().map(|node| &node.id)), ["a", "b", "c", "e"]);
    assert_eq!(cluster.nodes[3].run_sql("SELECT count(*) FROM readings").unwrap(), "2");
}

#[test]
fn node_with_a_stored_catalog_ignores_an_invalid_initial_schema() {
    let workspace = Workspace::new();
    drop(workspace.start_cluster());
    let schema = "CREATE VIEW recent WITH (security_invoker = true) AS SELECT 1";
    workspace.write_file("run/cluster-config/schema.sql", schema);
    let cluster = workspace.start_cluster();
    assert_eq!(cluster.nodes[0].run_sql("SELECT count(*) FROM readings").unwrap(), "2");
}

#[test]
fn backup_of_a_node_that_has_not_joined_fails() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql("CREATE TABLE tariffs (id INT)").unwrap();
    apply_topology(&workspace, node, &prepend_leaf("added"));
    let arguments = ["backup", "--dsn", &node.dsn, "--table=tariffs", "--node=added", "backup"];
    assert_failure(workspace.run_cutwise(&arguments), "has not finished joining");
}
