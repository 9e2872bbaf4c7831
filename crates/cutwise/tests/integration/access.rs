use serde_json::json;

use crate::harness::{Workspace, assert_failure, run_sql};

#[test]
fn only_known_users_connect_and_only_read_write_roles_write() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let (_, address) = cluster.nodes[0].dsn.split_once('@').unwrap();
    let run_as =
        |credentials: &str, text| run_sql(&format!("postgresql://{credentials}@{address}"), text);
    assert_failure(run_as("operator:wrong", "SELECT 1"), "28P01");
    assert_failure(run_as("analyst:secret", "SELECT 1"), "28P01");

    cluster.nodes[0].run_sql("CREATE ROLE analyst PASSWORD 'secret' READONLY").unwrap();
    assert_eq!(run_as("analyst:secret", "SELECT count(*) FROM readings").unwrap(), "2");
    assert_failure(run_as("analyst:secret", "INSERT INTO readings VALUES (9, 9)"), "42501");

    cluster.nodes[0]
        .run_sql("SELECT count(*) FROM readings; ALTER ROLE analyst PASSWORD 'rotated'")
        .unwrap();
    assert_failure(run_as("analyst:secret", "SELECT 1"), "28P01");
    assert!(
        !run_as("analyst:rotated", "SELECT query FROM cutwise.queries")
            .unwrap()
            .contains("rotated")
    );
}

#[test]
fn client_verifies_the_node_against_the_cluster_authority() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    workspace
        .run_cutwise(&["credentials", "--topology=bundle/topology.json", "--output=foreign"])
        .unwrap();
    let connect = |ca_file| {
        workspace.run_cutwise(&[
            "sql",
            "--dsn",
            &cluster.nodes[0].dsn,
            "--ca-file",
            ca_file,
            "SELECT 1",
        ])
    };
    connect("run/cluster-config/credentials/ca.pem").unwrap();
    assert_failure(connect("foreign/ca.pem"), "certificate");
    let connect_with = |parameters: &str| {
        let dsn = format!("{}?sslmode=verify-full{parameters}", cluster.nodes[0].dsn);
        workspace.run_cutwise(&["sql", "--dsn", &dsn, "SELECT 1"])
    };
    connect_with("&sslrootcert=run/cluster-config/credentials/ca.pem").unwrap();
    assert_failure(connect_with("&sslrootcert=foreign/ca.pem"), "certificate");
    assert_failure(connect_with(""), "add sslrootcert");
    workspace
        .run_cutwise(&[
            "credentials",
            "--topology=bundle/topology.json",
            "--output=run/cluster-config/credentials",
            "--revoke=a",
        ])
        .unwrap();
    assert_failure(connect("run/cluster-config/credentials/ca.pem"), "Revoked");
    let list_path = workspace.get_path("run/cluster-config/credentials/crl.pem");
    std::fs::rename(list_path, workspace.get_path("moved.pem")).unwrap();
    let root = "&sslrootcert=run/cluster-config/credentials/ca.pem";
    connect_with(root).unwrap();
    assert_failure(connect_with(&format!("{root}&sslcrl=moved.pem")), "Revoked");
    assert_failure(connect_with(&format!("{root}&sslcrl=absent.pem")), "absent.pem");
}

#[test]
fn client_needs_the_authority_for_a_host_other_than_loopback() {
    // With `hostaddr`, the name is not resolved and a client without the check stays on this machine.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let dsn =
        format!("host=node.invalid hostaddr=127.0.0.1 port={port} user=operator password=secret");
    assert_failure(run_sql(&dsn, "SELECT 1"), "pass --ca-file");
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn benchmark_driver_verifies_the_nodes_and_reads_link_load_over_tls() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    workspace
        .run_cutwise(&["credentials", "--topology=bundle/topology.json", "--output=credentials"])
        .unwrap();
    let node = &cluster.nodes[0];
    let query = json!({"id": 1, "class": "scan", "node": node.id, "sql": "SELECT count(*) FROM readings", "expected": [[2]]});
    workspace.write_file("bundle/queries.jsonl", query.to_string());
    let run_bench = |manifest_path, dsn: &str, options: &[&str]| {
        let metrics_url = node.metrics_url.replace("http:", "https:");
        let manifest = json!({"nodes": [{"id": node.id, "dsn": dsn, "metrics_url": metrics_url}]});
        workspace.write_file(manifest_path, manifest.to_string());
        let arguments =
            ["bench", "--bundle=bundle", "--scenario=shapes", "--cluster", manifest_path];
        workspace.run_cutwise(&[&arguments, options].concat())
    };
    let report = run_bench("run/cluster-config/cluster.json", &node.dsn, &[]).unwrap();
    assert!(report.contains("link load"), "{report}");
    assert_failure(run_bench("cluster.json", &node.dsn, &[]), "certificate");
    run_bench("cluster.json", &node.dsn, &["--ca-file=run/cluster-config/credentials/ca.pem"])
        .unwrap();
    // This spelling of the node's loopback address does not count as local.
    let remote_dsn = node.dsn.replace("127.0.0.1", "127.1");
    assert_failure(run_bench("bundle/cluster.json", &remote_dsn, &[]), "--ca-file");
}
