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
}
