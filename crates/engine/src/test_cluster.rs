//! A whole cluster in one process, on in-memory links and disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use cutwise_catalog::{CatalogSnapshot, Role};
use cutwise_runtime::PauseSwitch;
use cutwise_storage::MemoryDisk;
use cutwise_topology::Topology;
use cutwise_transport::{ClusterId, MemoryNetwork};
use cutwise_types::{NodeId, Result, combine_hashes};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::access::passwords::create_decoy_verifier;
use crate::{Node, NodeConfig, Session, StatementResult, create_genesis};

/// 2025-01-01 00:00:00 UTC, in microseconds.
const START_TIME: i64 = 1_735_689_600_000_000;

/// Runs deterministically under `#[tokio::test(start_paused = true)]`. Blocking work runs inline
/// on the thread that starts the cluster. Dropping the cluster stops its nodes.
pub struct TestCluster {
    pub network: MemoryNetwork,
    pub genesis: Arc<CatalogSnapshot>,
    configure: Box<dyn Fn(&mut NodeConfig) + Send + Sync>,
    seed: u64,
    start_instant: Instant,
    machines: Mutex<BTreeMap<NodeId, Machine>>,
}

#[derive(Default)]
struct Machine {
    disk: Arc<MemoryDisk>,
    clock_offset: Arc<AtomicI64>,
    start_count: u64,
    pause_switch: PauseSwitch,
    /// Set on a node that joined the running cluster.
    genesis: Option<Arc<CatalogSnapshot>>,
    /// Set if the topology file is one that the running cluster has shown.
    cluster_id: Option<ClusterId>,
    process: Option<(Node, DropGuard)>,
}

impl TestCluster {
    /// The administrator of [`Self::open_session`]. It has no password.
    pub const USER: &str = crate::OPERATOR_ROLE;

    /// Starts every node of `topology` with the tables of `schema_sql`, and waits until all are
    /// ready.
    pub async fn start(topology: Topology, schema_sql: &str, seed: u64) -> Result<Self> {
        Self::start_with(topology, schema_sql, seed, |_| {}).await
    }

    /// As [`Self::start`], and applies `configure` at each start of a node.
    pub async fn start_with(
        topology: Topology,
        schema_sql: &str,
        seed: u64,
        configure: impl Fn(&mut NodeConfig) + Send + Sync + 'static,
    ) -> Result<Self> {
        cutwise_runtime::run_inline_on_this_thread();
        Self::start_threaded(topology, schema_sql, seed, configure).await
    }

    /// As [`Self::start_with`], but blocking work runs on other threads, unless this thread has
    /// started a cluster in another way. That needs a real clock, and is not deterministic.
    pub async fn start_threaded(
        topology: Topology,
        schema_sql: &str,
        seed: u64,
        configure: impl Fn(&mut NodeConfig) + Send + Sync + 'static,
    ) -> Result<Self> {
        let role = Role {
            name: Self::USER.into(),
            verifier: create_decoy_verifier(Self::USER, seed),
            is_restricted: false,
        };
        let cluster = Self {
            network: MemoryNetwork::new(),
            genesis: create_genesis(Arc::new(topology), vec![role], schema_sql)?,
            configure: Box::new(configure),
            seed,
            start_instant: Instant::now(),
            machines: Mutex::default(),
        };
        for node in cluster.genesis.topology.list_nodes().iter() {
            cluster.start_node(node).await?;
        }
        cluster.wait_until_ready().await;
        Ok(cluster)
    }

    /// Starts `node` on its disk, and crashes it first if it is running. Does not wait until it is
    /// ready.
    pub async fn start_node(&self, node: NodeId) -> Result<()> {
        self.crash_node(node);
        let (start_count, clock_offset, genesis) = self.access_machine(node, |machine| {
            machine.start_count += 1;
            (machine.start_count, machine.clock_offset.clone(), machine.genesis.clone())
        });
        let start_instant = self.start_instant;
        let seed = combine_hashes(self.seed, start_count << 16 | u64::from(node.0));
        let mut config = NodeConfig {
            cluster_id: self.access_machine(node, |machine| machine.cluster_id),
            emulates_latency: true,
            wall_clock: Arc::new(move || {
                START_TIME
                    + start_instant.elapsed().as_micros() as i64
                    + clock_offset.load(Ordering::Relaxed)
            }),
            ..NodeConfig::new(node, genesis.unwrap_or_else(|| self.genesis.clone()), seed)
        };
        (self.configure)(&mut config);
        let shutdown = CancellationToken::new();
        let guard = shutdown.clone().drop_guard();
        let process = self
            .get_pause_switch(node)
            .control_future(Node::start(
                config,
                self.network.create_connector(node),
                self.get_disk(node),
                shutdown,
            ))
            .await?;
        self.access_machine(node, |machine| machine.process = Some((process, guard)));
        Ok(())
    }

    /// Starts an added or replaced node with the topology that node 0 shows.
    pub async fn start_joining_node(&self, node: NodeId) -> Result<()> {
        let mesh = self.get_node(NodeId(0)).expect("node 0 is running").mesh.clone();
        self.set_cluster_id(node, mesh.get_identity().get_id());
        self.start_new_node(node, mesh.get_topology()).await
    }

    /// Sets `cluster_id` in the topology file that `node` reads at its next start.
    pub fn set_cluster_id(&self, node: NodeId, cluster_id: Option<ClusterId>) {
        self.access_machine(node, |machine| machine.cluster_id = cluster_id);
    }

    /// Starts a node that the initial topology lacks, with `topology` as its file.
    pub async fn start_new_node(&self, node: NodeId, topology: Arc<Topology>) -> Result<()> {
        let genesis = create_genesis(topology, Vec::new(), "")?;
        self.access_machine(node, |machine| machine.genesis = Some(genesis));
        self.start_node(node).await
    }

    /// Stops `node` as `kill -9` does. For a power loss, also isolate it in `network` beforehand
    /// and make its disk lose unsynced writes afterwards.
    pub fn crash_node(&self, node: NodeId) {
        self.access_machine(node, |machine| machine.process = None);
        self.get_pause_switch(node).set_paused(false);
    }

    /// Gives `node` a new machine with an empty disk, and does not start it. Returns the process on the
    /// old machine, which lasts until the guard is dropped.
    pub fn replace_machine(&self, node: NodeId) -> Option<(Node, DropGuard)> {
        self.access_machine(node, |machine| {
            (machine.disk, machine.pause_switch) = Default::default();
            machine.process.take()
        })
    }

    /// Pauses the tasks of `node` as SIGSTOP does. A session's statements run on the caller's task, so
    /// the caller subjects them to the switch.
    pub fn get_pause_switch(&self, node: NodeId) -> PauseSwitch {
        self.access_machine(node, |machine| machine.pause_switch.clone())
    }

    /// Waits until each running node reaches all the others and knows that they are readable.
    pub async fn wait_until_ready(&self) {
        let nodes: Vec<Node> = self
            .machines
            .lock()
            .values()
            .flat_map(|machine| &machine.process)
            .map(|(node, _)| node.clone())
            .collect();
        let running_nodes = nodes.iter().map(|node| node.get_id()).collect();
        for node in nodes {
            node.wait_until_readable(&running_nodes).await;
        }
    }

    /// Returns `None` while `node` is stopped.
    pub fn get_node(&self, node: NodeId) -> Option<Node> {
        self.access_machine(node, |machine| machine.process.as_ref().map(|(node, _)| node.clone()))
    }

    /// The disk outlives the node's crashes.
    pub fn get_disk(&self, node: NodeId) -> Arc<MemoryDisk> {
        self.access_machine(node, |machine| machine.disk.clone())
    }

    pub fn shift_wall_clock(&self, node: NodeId, microseconds: i64) {
        self.access_machine(node, |machine| {
            machine.clock_offset.fetch_add(microseconds, Ordering::Relaxed)
        });
    }

    /// Panics if `node` is stopped. After a crash, the session's statements fail.
    pub fn open_session(&self, node: NodeId) -> Session {
        self.get_node(node).expect("the node is running").open_session(Self::USER)
    }

    /// Runs `text` in a new session on `node`.
    pub async fn run_sql(&self, node: NodeId, text: &str) -> Result<StatementResult> {
        self.open_session(node).run_sql(text).await
    }

    fn access_machine<T>(&self, node: NodeId, access: impl FnOnce(&mut Machine) -> T) -> T {
        access(self.machines.lock().entry(node).or_default())
    }
}
