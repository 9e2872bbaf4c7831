//! Clients that send nothing or wrong passwords, and terminals that disconnect.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::harness::{Node, Process, Workspace, send_signal, wait_until};

fn connect_http(node: &Node) -> TcpStream {
    TcpStream::connect(node.metrics_url.split('/').nth(2).unwrap()).unwrap()
}

fn send_request(mut socket: &TcpStream, path: &str, headers: &str) {
    socket.write_all(format!("GET {path} HTTP/1.0\r\n{headers}\r\n").as_bytes()).unwrap();
}

fn read_status(mut socket: &TcpStream) -> u16 {
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn health_check_does_not_wait_for_the_timeout_of_idle_sockets() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let sockets = Vec::from_iter((0..140).map(|_| connect_http(&cluster.nodes[0])));
    // Had the last socket waited for the others' timeout, socket 100 would be closed.
    for index in [139, 100] {
        send_request(&sockets[index], "/health/live", "");
        assert_eq!(read_status(&sockets[index]), 200);
    }
}

fn restart_with_log(
    workspace: &Workspace,
    node: &Node,
    level: &str,
) -> (Process, std::path::PathBuf) {
    node.kill_process();
    let log_path = workspace.get_path("node.log");
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).args(["--log-level", level]);
    let process = Process::spawn(command.stderr(std::fs::File::create(&log_path).unwrap()));
    wait_until("the node accepts clients", || node.run_sql("SELECT 1").is_ok());
    (process, log_path)
}

#[test]
fn wrong_http_passwords_are_limited_and_logged() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let (_process, log_path) = restart_with_log(&workspace, node, "warn");
    let header = format!("Authorization: Basic {}\r\n", BASE64_STANDARD.encode("analyst:wrong"));
    let mut sockets = Vec::new();
    wait_until("a request is refused", || {
        for _ in 0..2 {
            let socket = connect_http(node);
            send_request(&socket, "/", &header);
            socket.set_nonblocking(true).unwrap();
            sockets.push(socket);
        }
        sockets.iter().any(|socket| {
            let mut start = [0; 12];
            socket.peek(&mut start).is_ok() && start == *b"HTTP/1.1 429"
        })
    });
    node.run_sql("SELECT 1").unwrap();
    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains(r#""failed login","address":"127.0.0.1","role":"analyst""#), "{log}");
}

#[test]
fn hangup_signal_stops_a_supervisor_but_not_a_node() {
    let workspace = Workspace::new();
    // SAFETY: `SIG_DFL` installs no handler. Under `nohup`, children would inherit `SIG_IGN`.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_DFL) };
    let mut cluster = workspace.start_cluster();
    send_signal(cluster.nodes[0].pid, libc::SIGHUP);
    assert_eq!(cluster.nodes[0].run_sql("SELECT count(*) FROM readings").unwrap(), "2");
    assert!(cluster.supervisor.stop_with(libc::SIGHUP));
    assert!(!send_signal(cluster.nodes[0].pid, 0));
}

#[test]
fn access_changes_denials_and_refusals_are_logged_without_passwords() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let (_process, log_path) = restart_with_log(&workspace, node, "info");
    node.run_sql("CREATE ROLE clerk PASSWORD 'unlogged'; GRANT INSERT ON readings TO clerk")
        .unwrap();
    node.run_sql("SELECT * FROM readings FOR UPDATE").unwrap_err();
    let dsn = format!("postgresql://clerk:unlogged@{}", node.dsn.split_once('@').unwrap().1);
    crate::harness::run_sql(&dsn, "SELECT * FROM readings").unwrap_err();
    let log = std::fs::read_to_string(log_path).unwrap();
    for expected in [
        r#""role created","user":"operator","role":"clerk""#,
        r#""access changed","user":"operator","change":"SetPrivileges"#,
        r#""statement refused","user":"operator""#,
        r#""statement denied","user":"clerk","statement":"SELECT * FROM readings""#,
    ] {
        assert!(log.contains(expected), "{log} lacks {expected}");
    }
    assert!(!log.contains("unlogged"));
}
