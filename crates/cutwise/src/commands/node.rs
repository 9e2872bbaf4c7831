//! `cutwise node`: runs one node until SIGINT or SIGTERM.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_catalog::load_stored_catalog;
use cutwise_engine::{AdmissionLimits, Node, NodeConfig};
use cutwise_server::LoginLimiter;
use cutwise_server::http::serve_http;
use cutwise_server::postgres::{PostgresConfig, serve_postgres};
use cutwise_storage::{Disk, FileSystemDisk};
use cutwise_transport::credentials::get_node_directory;
use cutwise_transport::{ClusterId, Connector, NodeCredentials, TcpConnector};
use cutwise_types::NodeId;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tracing::level_filters::LevelFilter;

use crate::addresses::{ListenAddresses, LoopbackConnector};
use crate::commands::seed::check_seed_completion;
use crate::configuration::{CREDENTIALS_DIRECTORY, ClusterDefinition};
use crate::credentials::read_roles;
use crate::logging::Logger;
use crate::memory_limit::choose_default_memory_limit;
use crate::process::{
    ignore_hangup_signal, raise_file_limit, run_async, watch_termination_signals,
};

/// How long running statements may continue after a termination signal.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's topology.json.
    #[arg(long, value_name = "FILE", env = "CUTWISE_TOPOLOGY")]
    topology: PathBuf,
    /// This node's id in the topology.
    #[arg(long, env = "CUTWISE_ID")]
    id: String,
    /// Holds this node's fragments and replicas. It is created if it is missing.
    #[arg(long, value_name = "DIR", env = "CUTWISE_DATA_DIR")]
    data_dir: PathBuf,
    /// Declare that the data directory belongs to this cluster and to these credentials. Pass it once.
    #[arg(long, value_name = "CLUSTER_ID")]
    adopt_data_dir: Option<ClusterId>,
    /// The output of `cutwise credentials` [default: credentials, beside the topology].
    #[arg(long, value_name = "DIR", env = "CUTWISE_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// The initial tables, equal on all nodes [default: schema.sql beside the topology, if any].
    #[arg(long, value_name = "FILE", env = "CUTWISE_SCHEMA")]
    schema: Option<PathBuf>,
    /// For neighbours [default: the port of the node's address in the topology].
    #[arg(long, value_name = "HOST:PORT", env = "CUTWISE_MESH_LISTEN")]
    mesh_listen: Option<String>,
    /// For PostgreSQL clients [default: the topology's port plus 1000].
    #[arg(long, value_name = "HOST:PORT", env = "CUTWISE_SQL_LISTEN")]
    sql_listen: Option<String>,
    /// For the dashboard and metrics [default: the topology's port plus 2000].
    #[arg(long, value_name = "HOST:PORT", env = "CUTWISE_HTTP_LISTEN")]
    http_listen: Option<String>,
    /// Ignore the topology's addresses: node number i uses loopback ports from PORT + 4 * i.
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Delay each link by its latency_ms, for links that have no delay of their own.
    // Off because a real link would be delayed twice. Turn it on to measure on one machine or in a data
    // centre (journal/design/link-timing.md).
    #[arg(long, env = "CUTWISE_EMULATE_LATENCY")]
    emulate_latency: bool,
    /// The memory for queries, uncommitted writes, queued messages and caches [default: 2048, or
    /// 60% of the machine's or the control group's memory if that is less].
    #[arg(long, value_name = "MIB", env = "CUTWISE_MEMORY_LIMIT_MIB")]
    memory_limit_mib: Option<usize>,
    /// The most queries that this node coordinates at once.
    #[arg(long, value_name = "COUNT", env = "CUTWISE_MAX_QUERIES", default_value_t = AdmissionLimits::DEFAULT.max_query_count as u16)]
    max_queries: u16,
    /// Has no effect. It is accepted so that the command lines of earlier releases still work.
    #[arg(long = "guaranteed-query-rate", hide = true)]
    _guaranteed_query_rate: Option<u32>,
    /// The most client connections.
    #[arg(long, value_name = "COUNT", env = "CUTWISE_MAX_CONNECTIONS", default_value_t = 1024)]
    max_connections: u16,
    /// One of off, error, warn, info, debug and trace.
    #[arg(long, value_name = "LEVEL", env = "CUTWISE_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

impl Arguments {
    fn find_credentials(&self) -> Result<PathBuf> {
        let directory = self
            .credentials
            .clone()
            .unwrap_or_else(|| self.topology.with_file_name(CREDENTIALS_DIRECTORY));
        let node_directory = get_node_directory(&directory, &self.id);
        ensure!(
            node_directory.is_dir(),
            "no credentials in {}; run `cutwise credentials --topology {}` once for the cluster and copy this node's directory here, or pass --credentials",
            node_directory.display(),
            self.topology.display()
        );
        Ok(node_directory)
    }

    fn resolve_addresses(
        &self,
        definition: &ClusterDefinition,
        node: NodeId,
    ) -> Result<ListenAddresses> {
        let defaults = match self.base_port {
            Some(base_port) => ListenAddresses::from_base_port(base_port, node),
            None => ListenAddresses::from_topology(
                &definition.topology,
                definition.find_node(&self.id)?,
            )?,
        };
        Ok(ListenAddresses {
            sql: self.sql_listen.clone().unwrap_or(defaults.sql),
            mesh: self.mesh_listen.clone().unwrap_or(defaults.mesh),
            http: self.http_listen.clone().unwrap_or(defaults.http),
        })
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    ignore_hangup_signal();
    let logger = Logger::start(arguments.log_level);
    raise_file_limit();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::pages::configure_pages(choose_memory_limit(arguments.memory_limit_mib));
    #[cfg(target_os = "linux")]
    crate::process::prioritize_thread();
    run_async(async {
        tokio::spawn(logger.report_dropped_lines());
        serve_node(arguments).await
    })
}

fn choose_memory_limit(limit_mib: Option<usize>) -> usize {
    limit_mib.map_or_else(choose_default_memory_limit, |mib| mib.saturating_mul(1 << 20))
}

async fn serve_node(arguments: Arguments) -> Result<()> {
    let termination = watch_termination_signals()?;
    let definition =
        ClusterDefinition::read_files(&arguments.topology, arguments.schema.as_deref())?;
    definition.find_node(&arguments.id)?;
    let credentials_directory = arguments.find_credentials()?;
    let credentials = NodeCredentials::load(&credentials_directory)?;
    let roles = read_roles(&credentials_directory)?;
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::open(&arguments.data_dir)?);
    let describe_failure = || format!("cannot start on {}", arguments.data_dir.display());
    check_seed_completion(&*disk).with_context(describe_failure)?;
    let (id, genesis) = {
        let stored = load_stored_catalog(&disk).await.with_context(describe_failure)?;
        definition.resolve_node(&arguments.id, roles, stored.as_ref())?
    };
    let addresses = arguments.resolve_addresses(&definition, id)?;
    let config = NodeConfig {
        authority_fingerprint: credentials.compute_authority_fingerprint(),
        cluster_id: definition.cluster_id,
        adopted_cluster_id: arguments.adopt_data_dir,
        memory_limit_bytes: choose_memory_limit(arguments.memory_limit_mib),
        admission_limits: AdmissionLimits { max_query_count: arguments.max_queries.into() },
        spill_directory: arguments.data_dir.clone(),
        emulates_latency: arguments.emulate_latency,
        ..NodeConfig::new(id, genesis, rand::random())
    };

    let sql_listener = bind_listener(&addresses.sql).await?;
    let http_listener = bind_listener(&addresses.http).await?;
    let connector = TcpConnector::bind(id, &addresses.mesh, &credentials).await?;
    let connector: Arc<dyn Connector> = match arguments.base_port {
        Some(base_port) => Arc::new(LoopbackConnector { connector, base_port }),
        None => Arc::new(connector),
    };
    let node = Node::start(config, connector, disk, CancellationToken::new())
        .await
        .with_context(describe_failure)?;
    tracing::info!(
        node = arguments.id,
        sql = addresses.sql,
        mesh = addresses.mesh,
        http = addresses.http,
        "started"
    );

    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    node.spawn_task(crate::pages::trim_heap_periodically());
    let tls = credentials.build_client_facing_config()?;
    let login_limiter = LoginLimiter::default();
    node.spawn_task(serve_http(http_listener, node.clone(), tls.clone(), login_limiter.clone()));
    let postgres_config = PostgresConfig {
        tls,
        login_limiter,
        certificate_pem: credentials.get_certificate_pem().to_owned(),
        max_connection_count: arguments.max_connections.into(),
    };
    let serve_clients = async {
        termination.run_until_cancelled(node.catalog.wait_until_synchronized()).await;
        serve_postgres(sql_listener, node.clone(), postgres_config, termination.clone()).await;
    };
    let drain_deadline = async {
        termination.cancelled().await;
        tokio::time::sleep(DRAIN_TIMEOUT).await;
    };
    tokio::select! {
        biased;
        () = node.shutdown.cancelled() => anyhow::bail!("a service task of the node panicked"),
        error = node.catalog.wait_for_seed_error() => Err(error).with_context(describe_failure)?,
        () = serve_clients => tracing::info!("stopped"),
        () = drain_deadline => tracing::warn!("stopped with statements still running"),
    }
    Ok(())
}

async fn bind_listener(address: &str) -> Result<TcpListener> {
    cutwise_transport::bind_listener(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))
}
