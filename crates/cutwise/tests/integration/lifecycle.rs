use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::{
    Process, TOPOLOGY, Workspace, assert_failure, run_command, run_sql, send_signal, wait_until,
};

const SUMMARY: &str = "SELECT count(*), sum(kwh) FROM readings";

#[test]
fn cluster_stops_on_a_signal_and_restarts_on_other_ports_without_loading_again() {
    let mut workspace = Workspace::new();
    let mut cluster = workspace.start_cluster();
    let permissions = fs::metadata(workspace.get_path("run/cluster.json")).unwrap().permissions();
    assert_eq!(permissions.mode() & 0o777, 0o600);
    cluster.nodes[1]
        .run_sql("INSERT INTO readings VALUES (3, 6); CREATE VIEW ids AS SELECT id FROM readings")
        .unwrap();

    send_signal(cluster.nodes[2].pid, libc::SIGSTOP);
    assert!(cluster.supervisor.stop_with(libc::SIGINT));
    assert!(cluster.nodes.iter().all(|node| !send_signal(node.pid, 0)));

    workspace.base_port += 16;
    let cluster = workspace.start_cluster();
    assert_eq!(cluster.nodes[2].run_sql("SELECT id FROM ids ORDER BY id").unwrap(), "1 2 3");
    assert_failure(
        run_command(&mut workspace.build_cluster_command()),
        "another cluster is running",
    );
    assert!(workspace.get_path("run/cluster.json").exists());
}

#[test]
fn acknowledged_writes_survive_the_kill_of_every_node() {
    let workspace = Workspace::new();
    let mut cluster = workspace.start_cluster();
    for node in &cluster.nodes {
        node.run_sql("INSERT INTO readings VALUES (10, 100)").unwrap();
    }
    cluster.nodes.iter().for_each(|node| node.kill_process());
    assert!(cluster.supervisor.is_running());

    let _processes: Vec<_> = cluster.nodes.iter().map(|node| node.restart_process(&[])).collect();
    assert_eq!(cluster.nodes[1].run_sql(SUMMARY).unwrap(), "5,304.000");
}

#[test]
fn node_catches_up_from_an_old_or_deleted_data_directory() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.kill_process();
    run_command(Command::new("cp").arg("-r").arg(&node.data_dir).arg(workspace.get_path("old")))
        .unwrap();
    let mut process = node.restart_process(&[]);
    node.run_sql("INSERT INTO readings VALUES (3, 6); CREATE TABLE notes (note TEXT); INSERT INTO notes VALUES ('kept')").unwrap();

    for restores_old_copy in [true, false] {
        process.stop_with(libc::SIGKILL);
        fs::remove_dir_all(&node.data_dir).unwrap();
        if restores_old_copy {
            fs::rename(workspace.get_path("old"), &node.data_dir).unwrap();
        }
        process = node.restart_process(&[]);
        assert_eq!(node.run_sql(SUMMARY).unwrap(), "3,10.000");
        assert_eq!(node.run_sql("SELECT note FROM notes").unwrap(), "kept");
        assert_failure(node.run_sql("INSERT INTO readings VALUES (3, 0)"), "23505");
    }
}

#[test]
fn separately_seeded_nodes_run_with_only_the_required_flags() {
    let workspace = Workspace::new();
    let mut topology = TOPOLOGY.to_owned();
    for (name, port) in ["a", "b", "c"].into_iter().zip(workspace.base_port..) {
        topology = topology.replace(
            &format!(r#""id": "{name}""#),
            &format!(r#""id": "{name}", "address": "127.0.0.1:{port}""#),
        );
    }
    workspace.write_file("bundle/topology.json", topology);
    let build_node_command = |name| {
        workspace.build_command(&[
            "node",
            "--topology",
            "bundle/topology.json",
            "--id",
            name,
            "--data-dir",
            name,
        ])
    };
    assert_failure(run_command(&mut build_node_command("a")), "cutwise credentials --topology");
    assert_eq!(
        workspace.run_cutwise(&["seed", "--bundle=bundle", "--id=b", "--list-homes"]).unwrap(),
        "a\nb\nc\n"
    );

    workspace.run_cutwise(&["credentials", "--topology=bundle/topology.json"]).unwrap();
    let mut processes = ["a", "b", "c"].map(|name| {
        workspace
            .run_cutwise(&["seed", "--bundle=bundle", "--id", name, "--data-dir", name])
            .unwrap();
        Process::spawn(&mut build_node_command(name))
    });
    let password =
        fs::read_to_string(workspace.get_path("bundle/credentials/operator.password")).unwrap();
    let dsn = format!(
        "postgresql://operator:{}@127.0.0.1:{}/cutwise",
        password.trim(),
        workspace.base_port + 1002
    );
    wait_until("the cluster is healthy", || {
        workspace.run_cutwise(&["status", "--dsn", &dsn]).is_ok()
    });
    assert_eq!(run_sql(&dsn, SUMMARY).unwrap(), "2,4.000");

    assert!(processes[0].stop_with(libc::SIGTERM));
    assert_eq!(run_sql(&dsn, SUMMARY).unwrap(), "2,4.000");
    assert_failure(workspace.run_cutwise(&["status", "--dsn", &dsn]), "1 nodes and 2 links");
    assert_failure(
        workspace.run_cutwise(&["seed", "--bundle=bundle", "--id=a", "--data-dir=a"]),
        "not empty",
    );
}
