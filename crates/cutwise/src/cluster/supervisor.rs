//! Starts, reaps and stops node processes. It never restarts one.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::ManifestNode;
use crate::commands::node::DRAIN_TIMEOUT;
use crate::process::send_signal;

const KILL_TIMEOUT: Duration = DRAIN_TIMEOUT.saturating_add(Duration::from_secs(2));

#[derive(Default)]
pub struct Supervisor {
    /// Each task owns one process, and returns the cause of an unexpected exit.
    monitors: JoinSet<Option<String>>,
    stop: CancellationToken,
}

impl Supervisor {
    /// Returns the process id.
    pub fn spawn_node(&mut self, node: &ManifestNode, log_path: PathBuf) -> Result<u32> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let child = Command::new(&node.command[0])
            .args(&node.command[1..])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start node {}", node.id))?;
        let process_id = child.id().context("the process has no id")?;
        self.monitors.spawn(monitor_process(child, node.id.clone(), log_path, self.stop.clone()));
        Ok(process_id)
    }

    /// Completes when a node exits.
    pub async fn wait_for_failure(&mut self) -> Error {
        let cause = self.monitors.join_next().await.and_then(Result::ok).flatten();
        anyhow!("the cluster did not start: {}", cause.unwrap_or_default())
    }

    pub async fn stop_nodes(self) {
        self.stop.cancel();
        self.monitors.join_all().await;
    }
}

async fn monitor_process(
    mut child: Child,
    node_name: String,
    log_path: PathBuf,
    stop: CancellationToken,
) -> Option<String> {
    if let Some(status) = stop.run_until_cancelled(child.wait()).await {
        let status = status.ok()?;
        if !status.success() {
            eprintln!("node {node_name} ended with {status}; its log is {}", log_path.display());
        }
        return Some(format!(
            "node {node_name}: {}",
            read_last_line(&log_path).unwrap_or(status.to_string())
        ));
    }
    // A paused process handles SIGTERM only after SIGCONT.
    for signal in [libc::SIGTERM, libc::SIGCONT] {
        send_signal(child.id()?, signal);
    }
    if tokio::time::timeout(KILL_TIMEOUT, child.wait()).await.is_err() {
        child.kill().await.ok()?;
    }
    None
}

fn read_last_line(path: &Path) -> Option<String> {
    std::fs::read_to_string(path).ok()?.lines().next_back().map(str::to_owned)
}
