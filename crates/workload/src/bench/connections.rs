//! The nodes of a running cluster, and pools of connections to them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{Outcome, TextRow};

const CONCURRENT_CONNECT_COUNT: usize = 32;
/// Limits the wait for a dead node before a run.
const INITIAL_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Reaches the nodes. An implementation verifies a remote node before it sends a password.
pub trait Connector: Send + Sync {
    fn connect<'a>(&'a self, dsn: &'a str) -> BoxFuture<'a, Result<Client>>;

    /// Returns the text at `url`, as the role of `dsn`. Blocking.
    fn fetch_metrics(&self, url: &str, dsn: &str) -> Result<String>;
}

/// The fields of a node in `cluster.json` that the driver needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    pub id: String,
    pub dsn: String,
    pub metrics_url: Option<String>,
}

pub struct Cluster {
    pub(super) endpoints: BTreeMap<String, Endpoint>,
    pub(super) connector: Arc<dyn Connector>,
}

impl Cluster {
    /// Reads `cluster.json`.
    pub fn read_file(path: &Path, connector: Arc<dyn Connector>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Manifest {
            nodes: Vec<Endpoint>,
        }
        let format_context = || format!("cannot read {}", path.display());
        let text = std::fs::read_to_string(path).with_context(format_context)?;
        let manifest: Manifest = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(format_context)?;
        let endpoints = manifest.nodes.into_iter().map(|node| (node.id.clone(), node)).collect();
        Ok(Self { endpoints, connector })
    }

    pub(super) fn find_endpoint(&self, node: &str) -> Result<&Endpoint> {
        self.endpoints.get(node).with_context(|| format!("the cluster has no node {node:?}"))
    }
}

/// Returns the column names and the rows of `sql`.
pub async fn run_statement(
    client: &Client,
    sql: &str,
) -> Result<(Vec<String>, Vec<TextRow>), tokio_postgres::Error> {
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    for message in client.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                names = columns.iter().map(|column| column.name().to_owned()).collect();
            }
            SimpleQueryMessage::Row(row) => {
                rows.push((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect());
            }
            _ => {}
        }
    }
    Ok((names, rows))
}

pub(super) struct Failure {
    pub outcome: Outcome,
    pub is_cost_refusal: bool,
    pub message: String,
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let Some(report) = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error) else {
            return Self {
                outcome: Outcome::Failed,
                is_cost_refusal: false,
                message: format!("{error:#}"),
            };
        };
        let code = report.code().code();
        let is_refusal =
            code.starts_with("53") || ["54000", "57P03", "57014", "0A000"].contains(&code);
        Self {
            outcome: if is_refusal { Outcome::Refused } else { Outcome::Failed },
            is_cost_refusal: code == "54000",
            message: format!("{code}: {}", report.message()),
        }
    }
}

struct Pool {
    dsn: String,
    idle_clients: Mutex<Vec<Client>>,
    permits: Semaphore,
}

pub(super) struct Pools {
    pools_by_node: BTreeMap<String, Pool>,
    connector: Arc<dyn Connector>,
}

impl Pools {
    /// `sizes` has a node, its initial connection count and its limit. Some nodes may be down, which
    /// their statements will report; it is an error only if no connection succeeds.
    pub async fn open(cluster: &Cluster, sizes: Vec<(&str, usize, usize)>) -> Result<Self> {
        let mut pools_by_node = BTreeMap::new();
        for &(node, _, limit) in &sizes {
            let dsn = cluster.find_endpoint(node)?.dsn.clone();
            let pool = Pool { dsn, idle_clients: Mutex::default(), permits: Semaphore::new(limit) };
            pools_by_node.insert(node.to_owned(), pool);
        }
        let fill_pool = async |&(node, initial_count, limit): &(&str, usize, usize)| -> Result<()> {
            let pool = &pools_by_node[node];
            let format_context = || format!("cannot connect to node {node}");
            for _ in 0..initial_count.min(limit) {
                let result =
                    timeout(INITIAL_CONNECT_TIMEOUT, cluster.connector.connect(&pool.dsn)).await;
                let client = result.with_context(format_context)?.with_context(format_context)?;
                pool.idle_clients.lock().push(client);
            }
            Ok(())
        };
        let results =
            futures::stream::iter(&sizes).map(fill_pool).buffer_unordered(CONCURRENT_CONNECT_COUNT);
        results.collect::<Vec<_>>().await.into_iter().reduce(Result::or).transpose()?;
        Ok(Self { pools_by_node, connector: cluster.connector.clone() })
    }

    /// Runs `action` on a connection of its own. The connection is dropped at `deadline`.
    pub async fn run_before<T>(
        &self,
        node: &str,
        deadline: Instant,
        action: impl AsyncFnOnce(&Client) -> Result<T, tokio_postgres::Error>,
    ) -> Result<T, Failure> {
        let pool = &self.pools_by_node[node];
        let run = async {
            let _permit = pool.permits.acquire().await?;
            let idle_client = pool.idle_clients.lock().pop().filter(|client| !client.is_closed());
            let client = match idle_client {
                Some(client) => client,
                None => self.connector.connect(&pool.dsn).await?,
            };
            let result = action(&client).await;
            pool.idle_clients.lock().push(client);
            anyhow::Ok(result?)
        };
        let create_timeout = |_| Failure {
            outcome: Outcome::TimedOut,
            is_cost_refusal: false,
            message: "no answer before the driver's timeout".into(),
        };
        Ok(timeout_at(deadline, run).await.map_err(create_timeout)??)
    }
}
