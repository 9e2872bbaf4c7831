//! Starts, reaps and stops node processes. It never restarts one.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::ManifestNode;
use super::directory::ClusterDirectory;
use crate::commands::node::DRAIN_TIMEOUT;
use crate::process::send_signal;

/// A spawn blocks until the child is scheduled, which takes longer with each running node.
const SPAWN_THREAD_COUNT: usize = 64;
const KILL_TIMEOUT: Duration = DRAIN_TIMEOUT.saturating_add(Duration::from_secs(2));

#[derive(Default)]
pub struct Supervisor {
    /// Each task owns one process, and returns the cause of an unexpected exit.
    monitors: JoinSet<Option<String>>,
    stop: CancellationToken,
}

impl Supervisor {
    /// Starts a process for each of `nodes`, and sets its `pid`. Blocking.
    pub fn spawn_nodes(
        &mut self,
        nodes: &mut [ManifestNode],
        directory: &ClusterDirectory,
    ) -> Result<()> {
        let runtime = Handle::current();
        let spawn_node = |node: &ManifestNode| {
            let _runtime_guard = runtime.enter();
            spawn_process(&node.command, &directory.get_log_path(&node.id))
                .with_context(|| format!("cannot start node {}", node.id))
        };
        let pool =
            ThreadPoolBuilder::new().num_threads(SPAWN_THREAD_COUNT.min(nodes.len())).build()?;
        let children: Vec<Child> =
            pool.install(|| nodes.par_iter().map(spawn_node).collect::<Result<_>>())?;
        for (node, child) in nodes.iter_mut().zip(children) {
            node.pid = child.id().context("the process has no id")?;
            let log_path = directory.get_log_path(&node.id);
            self.monitors.spawn(monitor_process(
                child,
                node.id.clone(),
                log_path,
                self.stop.clone(),
            ));
        }
        Ok(())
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

fn spawn_process(command: &[String], log_path: &Path) -> std::io::Result<Child> {
    Command::new(&command[0])
        .args(&command[1..])
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(log_path)?)
        .kill_on_drop(true)
        .spawn()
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
