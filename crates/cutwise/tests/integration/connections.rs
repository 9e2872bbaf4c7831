//! Clients that send nothing or wrong passwords, and terminals that disconnect.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::time::timeout;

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

/// Another thread writes the log, so a line may follow the reply of its statement.
fn wait_for_log(path: &std::path::Path, text: &str) -> String {
    let read_log = || std::fs::read_to_string(path).unwrap();
    wait_until("the line is logged", || read_log().contains(text));
    read_log()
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
    let log = wait_for_log(&log_path, "failed login");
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
    let log = wait_for_log(&log_path, "statement denied");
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

#[tokio::test]
async fn node_serves_while_its_log_is_not_read_and_then_reports_the_dropped_lines() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.kill_process();
    let (reader, writer) = std::io::pipe().unwrap();
    let mut command = Command::new(&node.command[0]);
    let _process = Process::spawn(
        command.args(&node.command[1..]).args(["--log-level", "info"]).stderr(writer),
    );
    // Dropped first, so that a node that is blocked on the pipe can stop.
    let reader = BufReader::new(reader);
    wait_until("the node accepts clients", || node.run_sql("SELECT 1").is_ok());
    let client = node.connect().await.unwrap();
    for _ in 0..5000 {
        let refusal = timeout(Duration::from_secs(30), client.simple_query("LISTEN events")).await;
        refusal.expect("the node is blocked").unwrap_err();
    }
    assert!(reader.lines().any(|line| line.unwrap().contains("dropped log lines")));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn session_ends_if_its_client_vanishes_before_a_reply() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let socket = TcpStream::connect(node.dsn.split(['@', '/']).nth(3).unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let stream = tokio::net::TcpStream::from_std(socket.try_clone().unwrap()).unwrap();
    let config: tokio_postgres::Config = node.dsn.parse().unwrap();
    let (client, connection) = config.connect_raw(stream, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    client.simple_query("SET cutwise.send_timeout = '1s'; BEGIN").await.unwrap();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    assert_eq!(node.run_sql(query).unwrap(), "1");
    // This socket now discards every packet, and so acknowledges none.
    let discard_packet = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket2::SockRef::from(&socket).attach_filter(&[discard_packet]).unwrap();
    timeout(Duration::from_millis(100), client.simple_query("SELECT 1")).await.unwrap_err();
    wait_until("the session ends", || node.run_sql(query).unwrap() == "0");
}
