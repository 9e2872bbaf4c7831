//! Starts real clusters in temporary directories.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde::Deserialize;
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const PORT_BLOCK_SIZE: u16 = 32;
/// Spans under 1,000 ports, so the default SQL and HTTP ports of a block collide with no other.
const PORT_BLOCKS: std::ops::Range<u16> = 720..750;

pub const TOPOLOGY: &str = r#"{"nodes": [{"id": "a"}, {"id": "b"}, {"id": "c"}], "links": [
    {"source": "a", "target": "b", "bandwidth_bps": 200000000, "latency_ms": 1},
    {"source": "b", "target": "c", "bandwidth_bps": 200000000, "latency_ms": 1},
    {"source": "c", "target": "a", "bandwidth_bps": 200000000, "latency_ms": 1}]}"#;

/// A working directory with a `bundle` of three nodes, and a block of free ports.
pub struct Workspace {
    directory: TempDir,
    pub base_port: u16,
    /// The last port of the block. Holding it keeps other tests out of the block.
    _port_lock: TcpListener,
}

impl Workspace {
    pub fn new() -> Self {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let (base_port, port_lock) =
            std::iter::repeat_with(|| PORT_BLOCK_SIZE * rand::random_range(PORT_BLOCKS))
                .find_map(|base_port| {
                    let last_port = base_port + PORT_BLOCK_SIZE - 1;
                    let lock = bind(last_port)?;
                    (base_port..last_port).all(is_port_free).then_some((base_port, lock))
                })
                .unwrap();
        let workspace =
            Self { directory: TempDir::new().unwrap(), base_port, _port_lock: port_lock };
        workspace.write_file("bundle/topology.json", TOPOLOGY);
        workspace.write_file(
            "bundle/schema.sql",
            "CREATE TABLE readings (id BIGINT PRIMARY KEY, kwh DECIMAL(12,3));",
        );
        workspace.write_file("bundle/data/a/readings.csv", "id,kwh\n1,1.5\n2,2.5\n");
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cutwise"));
        command.args(arguments).current_dir(self.directory.path());
        command
    }

    pub fn run_cutwise(&self, arguments: &[&str]) -> Result<String, String> {
        run_command(&mut self.build_command(arguments))
    }

    pub fn build_cluster_command(&self) -> Command {
        let base_port = self.base_port.to_string();
        self.build_command(&[
            "cluster",
            "up",
            "--bundle",
            "bundle",
            "--data-dir",
            "run",
            "--base-port",
            &base_port,
        ])
    }

    pub fn start_cluster(&self) -> Cluster {
        let mut supervisor = Process::spawn(&mut self.build_cluster_command());
        let manifest_path = self.get_path("run/cluster.json");
        wait_until("cluster.json exists", || {
            assert!(supervisor.is_running(), "cluster up exited");
            manifest_path.exists()
        });
        let mut manifest: serde_json::Value =
            serde_json::from_slice(&fs::read(manifest_path).unwrap()).unwrap();
        Cluster { nodes: serde_json::from_value(manifest["nodes"].take()).unwrap(), supervisor }
    }
}

/// Does not listen, because a process that another test is spawning may briefly share the socket.
pub fn is_port_free(port: u16) -> bool {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).is_ok()
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub supervisor: Process,
}

#[derive(Deserialize)]
pub struct Node {
    pub id: String,
    pub pid: u32,
    pub dsn: String,
    pub metrics_url: String,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

impl Node {
    /// Kills the process that the supervisor started.
    pub fn kill_process(&self) {
        send_signal(self.pid, libc::SIGKILL);
        wait_until("the node is reaped", || !send_signal(self.pid, 0));
    }

    pub fn restart_process(&self, extra_arguments: &[&str]) -> Process {
        let mut command = Command::new(&self.command[0]);
        let process =
            Process::spawn(command.args(&self.command[1..]).args(extra_arguments).current_dir("/"));
        wait_until("the node accepts clients", || run_sql(&self.dsn, "SELECT 1").is_ok());
        process
    }

    pub fn run_sql(&self, text: &str) -> Result<String, String> {
        run_sql(&self.dsn, text)
    }

    pub async fn connect(&self) -> Result<Client, tokio_postgres::Error> {
        let (client, connection) = tokio_postgres::connect(&self.dsn, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

/// Terminates its child on drop.
pub struct Process(Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).env("CUTWISE_LOG_LEVEL", "error").spawn().unwrap())
    }

    pub fn get_id(&self) -> u32 {
        self.0.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    /// Returns whether the process exited with status 0.
    pub fn stop_with(&mut self, signal: libc::c_int) -> bool {
        if self.is_running() {
            send_signal(self.0.id(), signal);
        }
        self.0.wait().unwrap().success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop_with(libc::SIGTERM);
    }
}

/// Returns whether the process exists.
pub fn send_signal(process_id: u32, signal: libc::c_int) -> bool {
    // SAFETY: `kill` takes no pointers.
    unsafe { libc::kill(process_id as libc::pid_t, signal) == 0 }
}

/// Returns the standard output, or the standard error of a failure.
pub fn run_command(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

/// Returns the rows as CSV, separated by spaces.
pub fn run_sql(dsn: &str, text: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cutwise"));
    let output = run_command(command.args(["sql", "--format=csv", "--dsn", dsn, text]))?;
    Ok(output.lines().skip(1).collect::<Vec<_>>().join(" "))
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_failure(result: Result<String, String>, expected_text: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}
