//! A cluster of stores whose configuration the test controls.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{Stopwatch, spawn_task};
use cutwise_segment::TableSnapshot;
use cutwise_storage::{
    CopyStatus, Disk, DiskImage, FragmentSeeder, MemoryDisk, PendingWrite, Pin, QuorumRead, Store,
    StoreConfiguration, find_rows_by_key,
};
use cutwise_topology::Topology;
use cutwise_transport::{MemoryNetwork, Mesh, MeshConfig};
use cutwise_types::{
    Batch, ColumnSchema, DataType, NodeId, Result, SqlState, TableId, TableSchema, Value, mix_bits,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// The tests write to `HOME`, whose candidates are `FIRST` and, if it exists, `SECOND`.
pub const HOME: NodeId = NodeId(0);
pub const FIRST: NodeId = NodeId(1);
pub const SECOND: NodeId = NodeId(2);
pub const THIRD: NodeId = NodeId(3);
pub const TABLE: TableId = TableId(1);
pub const OTHER_TABLE: TableId = TableId(2);
pub const LEASE: Duration = Duration::from_secs(2);

pub struct Cluster {
    pub network: MemoryNetwork,
    pub configuration: StoreConfiguration,
    /// Whether the stores that start from now on get the quorum reads that they request.
    pub has_quorum: bool,
    /// Replaces the in-memory disk of `HOME` at its next start.
    pub home_disk: Option<Arc<dyn Disk>>,
    topology: Arc<Topology>,
    disks: Vec<Arc<MemoryDisk>>,
    processes: BTreeMap<NodeId, (Store, Mesh, CancellationToken)>,
    configurations: BTreeMap<NodeId, watch::Sender<StoreConfiguration>>,
    start_count: u64,
}

pub fn create_schema(id: TableId) -> Arc<TableSchema> {
    let create_column = |name: &str| ColumnSchema {
        name: name.to_owned(),
        data_type: DataType::BigInt,
        is_nullable: false,
        default_sql: None,
    };
    Arc::new(TableSchema {
        id,
        name: "readings".to_owned(),
        columns: vec![create_column("id"), create_column("value")],
        primary_key: vec![0],
        foreign_keys: Vec::new(),
        pinned_nodes: None,
        retention: None,
    })
}

/// The value is a function of the key, and does not compress.
fn create_row(key: i64) -> Vec<Value> {
    vec![Value::Integer(key), Value::Integer(mix_bits(key as u64) as i64)]
}

pub fn create_batch(keys: Range<i64>) -> Batch {
    Batch::from_rows(2, &keys.map(create_row).collect::<Vec<_>>())
}

/// Returns the keys in ascending order, after checking each row's value.
pub fn read_keys(snapshot: &TableSnapshot) -> Vec<i64> {
    let mut keys = Vec::new();
    for part in &snapshot.parts {
        for row in part.read_live(&[0, 1], 0..part.row_count()).unwrap().to_rows() {
            keys.push(row[0].as_integer().unwrap());
            assert_eq!(row, create_row(keys[keys.len() - 1]));
        }
    }
    keys.sort();
    keys
}

pub async fn sleep_milliseconds(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}

#[track_caller]
pub fn assert_state<T>(result: Result<T>, expected: SqlState) {
    assert_eq!(result.err().map(|error| error.state), Some(expected));
}

/// Delivers configurations to `store`, and answers its requests for a quorum read if `has_quorum`.
async fn configure_store(
    store: Store,
    mut configurations: watch::Receiver<StoreConfiguration>,
    has_quorum: bool,
) {
    let mut quorum_read = None;
    loop {
        tokio::select! {
            biased;
            Ok(()) = configurations.changed() => {}
            () = store.wait_for_quorum_read_request(), if has_quorum => {
                quorum_read = Some(QuorumRead { stopwatch: Stopwatch::start(), has_confirmed_seals: true });
            }
            else => return,
        }
        store.set_configuration(StoreConfiguration {
            quorum_read,
            ..configurations.borrow().clone()
        });
    }
}

impl Cluster {
    /// Returns a stopped clique.
    pub fn new(node_count: usize) -> Self {
        cutwise_runtime::run_inline_on_this_thread();
        let pairs = (0..node_count).flat_map(|right| (0..right).map(move |left| (left, right)));
        let topology = Topology::from_pairs(node_count, &pairs.collect::<Vec<_>>()).unwrap();
        let list_candidates = |home: usize| {
            (1..node_count.min(3))
                .map(|offset| NodeId(((home + offset) % node_count) as u16))
                .collect()
        };
        Self {
            network: MemoryNetwork::new(),
            configuration: StoreConfiguration {
                restore_points: Default::default(),
                version: 1,
                is_synchronized: true,
                quorum_read: None,
                voters: topology.list_nodes(),
                was_readable: Some(false),
                is_in_every_quorum: false,
                handovers: BTreeMap::new(),
                lost_nodes: Default::default(),
                leaving_nodes: Default::default(),
                joining_nodes: Default::default(),
                possible_losses: BTreeMap::new(),
                candidates: Arc::new((0..node_count).map(list_candidates).collect()),
                seals: BTreeMap::new(),
                tables: [(TABLE, None), (OTHER_TABLE, None)].into(),
                schemas: BTreeMap::new(),
                next_table_id: TableId(3),
                write_outcomes: Default::default(),
            },
            has_quorum: true,
            configurations: BTreeMap::new(),
            home_disk: None,
            topology: Arc::new(topology),
            disks: (0..node_count).map(|_| Arc::default()).collect(),
            processes: BTreeMap::new(),
            start_count: 0,
        }
    }

    pub async fn start(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count);
        cluster.start_stopped_nodes().await;
        cluster
    }

    /// Starts a cluster in which the home and its candidates were seeded separately.
    pub async fn start_seeded(node_count: usize, keys: Range<i64>) -> Self {
        let mut cluster = Self::new(node_count);
        (0..node_count.min(3) as u16)
            .for_each(|index| cluster.seed_copy(NodeId(index), keys.clone()));
        cluster.start_stopped_nodes().await;
        cluster
    }

    pub fn seed_copy(&self, node: NodeId, keys: Range<i64>) {
        let mut seeder = FragmentSeeder::new(HOME, vec![self.disks[node.index()].clone()]);
        seeder.add_table(&create_schema(TABLE), [Ok(create_batch(keys))]).unwrap();
        seeder.finish().unwrap();
    }

    pub async fn start_stopped_nodes(&mut self) {
        for node in self.topology.list_nodes().iter() {
            if !self.processes.contains_key(&node) {
                self.start_process(node).await.unwrap();
            }
        }
        sleep_milliseconds(1000).await;
    }

    /// Starts a node and gives it time to connect.
    pub async fn start_node(&mut self, node: NodeId) {
        self.start_process(node).await.unwrap();
        sleep_milliseconds(1000).await;
    }

    pub async fn start_process(&mut self, node: NodeId) -> Result<()> {
        self.start_count += 1;
        let shutdown = CancellationToken::new();
        let config = MeshConfig {
            identity: Default::default(),
            memory: cutwise_runtime::MemoryBudget::unlimited(),
            node,
            topology: self.topology.clone(),
            connector: self.network.create_connector(node),
            emulates_latency: true,
            is_unreadable: true,
            seed: self.start_count,
        };
        let mesh = Mesh::start(config, shutdown.clone());
        let home_disk = self.home_disk.clone().filter(|_| node == HOME);
        let disk = home_disk.unwrap_or_else(|| self.disks[node.index()].clone());
        let configuration = self.configuration.clone();
        let store =
            Store::start(disk, mesh.clone(), configuration, self.start_count, shutdown.clone())
                .await?;
        let (sender, receiver) = watch::channel(self.configuration.clone());
        self.configurations.insert(node, sender);
        spawn_task(&shutdown, configure_store(store.clone(), receiver, self.has_quorum));
        self.processes.insert(node, (store, mesh, shutdown));
        Ok(())
    }

    /// Stops a node with a power loss.
    pub async fn crash_node(&mut self, node: NodeId) {
        self.processes.remove(&node).unwrap().2.cancel();
        self.get_disk(node).lose_unsynced_writes();
        sleep_milliseconds(100).await;
    }

    pub async fn restart_with_image(&mut self, node: NodeId, image: DiskImage) {
        self.crash_node(node).await;
        self.get_disk(node).restore_image(image);
        self.start_node(node).await;
    }

    /// Makes a new catalog version, and delivers it to the running nodes except `stale_nodes`.
    pub async fn change_configuration(
        &mut self,
        stale_nodes: &[NodeId],
        change: impl FnOnce(&mut StoreConfiguration),
    ) {
        self.configuration.version += 1;
        change(&mut self.configuration);
        for (_, sender) in
            self.configurations.iter().filter(|(node, _)| !stale_nodes.contains(node))
        {
            sender.send_replace(self.configuration.clone());
        }
        sleep_milliseconds(1000).await;
    }

    pub fn get_store(&self, node: NodeId) -> &Store {
        &self.processes[&node].0
    }

    pub fn get_mesh(&self, node: NodeId) -> &Mesh {
        &self.processes[&node].1
    }

    pub fn get_disk(&self, node: NodeId) -> &MemoryDisk {
        &self.disks[node.index()]
    }

    pub fn get_status(&self, node: NodeId) -> CopyStatus {
        self.get_store(node).list_copies().into_iter().find(|copy| copy.home == HOME).unwrap()
    }

    pub fn count_received_bytes(&self, node: NodeId) -> u64 {
        self.get_mesh(node).list_link_statistics().iter().map(|link| link.received_bytes).sum()
    }

    pub async fn append_keys(&self, table: TableId, keys: Range<i64>) -> Result<PendingWrite> {
        let mut guard = self.get_store(HOME).begin_write().await?;
        guard.insert_rows(&create_schema(table), create_batch(keys));
        guard.append().await
    }

    pub async fn insert_keys(&self, keys: Range<i64>) -> Result<()> {
        self.append_keys(TABLE, keys).await?.wait_for_acknowledgement().await
    }

    pub async fn delete_keys(&self, keys: Range<i64>) -> Result<()> {
        let mut guard = self.get_store(HOME).begin_write().await?;
        let keys = create_batch(keys).select_columns(&[0]);
        let row_ids = find_rows_by_key(&guard.get_snapshot(TABLE).await?, &[0], &keys)?;
        guard.delete_rows(&create_schema(TABLE), row_ids.into_iter().flatten());
        guard.append().await?.wait_for_acknowledgement().await
    }

    pub async fn pin_home(&self, reader: NodeId) -> Result<Pin> {
        self.get_store(reader).pin(HOME, &[TABLE], Some(LEASE)).await
    }

    pub async fn read_home(&self, reader: NodeId) -> Result<Vec<i64>> {
        Ok(read_keys(&self.pin_home(reader).await?.snapshots[&TABLE]))
    }

    pub async fn assert_keys(&self, reader: NodeId, expected: impl IntoIterator<Item = i64>) {
        let keys = self.read_home(reader).await.unwrap();
        assert!(
            keys.iter().copied().eq(expected),
            "{reader:?} read {} unexpected keys",
            keys.len()
        );
    }
}
