//! Starts and connects the components of one node.

use std::ops::Deref;
use std::sync::Arc;
use std::time::SystemTime;

use cutwise_catalog::{
    Catalog, CatalogConfig, CatalogSnapshot, ScramVerifier, check_adoption, load_identity,
};
use cutwise_cluster::{
    ExpiryClock, Member, MemberConfig, WallClock, build_store_configuration,
    detect_unverified_joins,
};
use cutwise_inference::{InferenceCache, SectionStore, initialize_modulus};
use cutwise_operators::{NodeResources, SpillDirectory};
use cutwise_query::{Admission, AdmissionLimits, Executor, ExecutorConfig};
use cutwise_replicated::ReplicatedStore;
use cutwise_storage::{Disk, Store};
use cutwise_transport::{ClusterId, ClusterIdentity, Connector, Mesh, MeshConfig};
use cutwise_types::{Error, NodeId, Result, SqlState};
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::Session;
use crate::access::passwords::{create_decoy_verifier, derive_decoy_seed};
use crate::activity::{SessionRegistry, serve_activity_requests};
use crate::maintenance::diverged_tables::import_diverged_copies;
use crate::maintenance::erasure::serve_erasure_requests;
use crate::maintenance::model_sections::maintain_model_sections;
use crate::maintenance::retention::expire_rows_periodically;
use crate::maintenance::spill_space::ReclaimableStorage;
use crate::query::unavailable_homes::UnavailableHomes;
use crate::routing::serve_routed_writes;
use crate::writes::pauses::pause_writes_for_starved_reads;
use crate::writes::repeated_inserts::{RecentWriters, record_recent_writers};
use crate::writes::table_locks::TableLocks;

#[derive(Clone)]
pub struct NodeConfig {
    pub node: NodeId,
    /// The first version of the catalog, which is equal on all nodes.
    pub genesis: Arc<CatalogSnapshot>,
    /// Identifies the certificate authority. A data directory that was used with another is refused.
    pub authority_fingerprint: u64,
    /// The existing cluster that this node belongs to. Without it, empty nodes may found a new one.
    pub cluster_id: Option<ClusterId>,
    /// Declares that the data directory belongs to this cluster, whatever authority it has stored.
    pub adopted_cluster_id: Option<ClusterId>,
    /// Must differ between runs of a node.
    pub seed: u64,
    /// Bounds the memory of queries, uncommitted writes, queued messages and caches.
    pub memory_limit_bytes: usize,
    /// Receives the unnamed files of queries that exceed memory.
    pub spill_directory: std::path::PathBuf,
    /// Makes operators spill inputs of a few rows. Off because that only slows a query; tests turn it
    /// on to reach the spilling paths on tiny tables (journal/design/bounded-operators.md).
    #[cfg(feature = "testing")]
    pub forces_spilling: bool,
    pub admission_limits: AdmissionLimits,
    /// Adds each link's `latency_ms`, for links that have no delay of their own.
    pub emulates_latency: bool,
    pub wall_clock: WallClock,
}

impl NodeConfig {
    pub const DEFAULT_MEMORY_LIMIT_BYTES: usize = 2 << 30;

    pub fn new(node: NodeId, genesis: Arc<CatalogSnapshot>, seed: u64) -> Self {
        Self {
            node,
            genesis,
            authority_fingerprint: 0,
            cluster_id: None,
            adopted_cluster_id: None,
            seed,
            memory_limit_bytes: Self::DEFAULT_MEMORY_LIMIT_BYTES,
            spill_directory: std::env::temp_dir(),
            #[cfg(feature = "testing")]
            forces_spilling: false,
            admission_limits: AdmissionLimits::DEFAULT,
            emulates_latency: false,
            wall_clock: Arc::new(|| {
                SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
            }),
        }
    }

    /// Fails if the data directory on `disk` belongs to another installation.
    async fn resolve_identity(&self, disk: &Arc<dyn Disk>) -> Result<ClusterIdentity> {
        let identity = match self.adopted_cluster_id {
            Some(id) => {
                check_adoption(disk, &self.genesis, id).await?;
                ClusterIdentity::Confirmed(id)
            }
            None => load_identity(disk, &self.genesis, self.authority_fingerprint).await?,
        };
        let Some(expected_id) = self.cluster_id else { return Ok(identity) };
        if identity.get_id().is_none_or(|id| id == expected_id) {
            return Ok(ClusterIdentity::Confirmed(expected_id));
        }
        let message = format!(
            "the data directory belongs to another installation, {identity}, but the topology file \
             has the cluster_id {expected_id}. Use this cluster's data directory, or an empty one"
        );
        Err(Error::new(SqlState::CONFIGURATION_ERROR, message))
    }
}

/// A running node: a [`Member`] of the cluster, to which it dereferences, that also runs SQL.
/// Clones share it.
#[derive(Clone)]
pub struct Node {
    member: Member,
    pub config: Arc<NodeConfig>,
    pub(crate) replicated: Arc<ReplicatedStore>,
    pub executor: Executor,
    pub resources: NodeResources,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) start_time: tokio::time::Instant,
    pub(crate) admission: Arc<Admission>,
    pub(crate) table_locks: Arc<TableLocks>,
    pub(crate) sessions: Arc<SessionRegistry>,
    pub(crate) recent_writers: Arc<RecentWriters>,
    pub(crate) unavailable_homes: Arc<UnavailableHomes>,
}

impl Deref for Node {
    type Target = Member;

    fn deref(&self) -> &Member {
        &self.member
    }
}

impl Node {
    /// Loads the node's state from `disk`. Does not wait for other nodes.
    pub fn start(
        config: NodeConfig,
        connector: Arc<dyn Connector>,
        disk: Arc<dyn Disk>,
        shutdown: CancellationToken,
    ) -> BoxFuture<'static, Result<Self>> {
        Box::pin(Self::start_components(config, connector, disk, shutdown))
    }

    async fn start_components(
        config: NodeConfig,
        connector: Arc<dyn Connector>,
        disk: Arc<dyn Disk>,
        shutdown: CancellationToken,
    ) -> Result<Self> {
        let identity = config.resolve_identity(&disk).await?;
        let has_unverified_joins = detect_unverified_joins(disk.clone()).await?;
        let cache_bytes = config.memory_limit_bytes / 4;
        let mut resources =
            NodeResources::new(config.memory_limit_bytes - cache_bytes, cache_bytes);
        let spill_storage = ReclaimableStorage::new(SpillDirectory(config.spill_directory.clone()));
        resources.spill_storage = spill_storage.clone();
        cutwise_runtime::spawn_task(&shutdown, spill_storage.reclaim_periodically());
        #[cfg(feature = "testing")]
        if config.forces_spilling {
            resources.limits = resources.limits.force_spilling(3);
            if config.node.0.is_multiple_of(2) {
                resources.limits = resources.limits.force_time_order(24);
            } else {
                resources.limits = resources.limits.force_fusion(64);
            }
        }
        let mesh_config = MeshConfig {
            node: config.node,
            identity,
            topology: config.genesis.topology.clone(),
            connector,
            emulates_latency: config.emulates_latency,
            is_unreadable: true,
            memory: resources.memory.open_account(),
            seed: config.seed,
        };
        cutwise_runtime::set_scratch_budget(resources.memory.clone());
        let mesh = Mesh::start(mesh_config, shutdown.clone());
        let catalog_config = CatalogConfig {
            genesis: CatalogSnapshot::clone(&config.genesis),
            mesh: mesh.clone(),
            disk: disk.clone(),
            authority_fingerprint: config.authority_fingerprint,
            joins_existing_cluster: config.cluster_id.is_some(),
            seed: config.seed,
        };
        let catalog = Catalog::start(catalog_config, shutdown.clone()).await?;
        let store_configuration = build_store_configuration(&catalog.get_snapshot());
        let store = Store::start(
            disk.clone(),
            mesh.clone(),
            store_configuration,
            config.seed,
            shutdown.clone(),
        )
        .await?;
        let replicated =
            ReplicatedStore::start(catalog.clone(), mesh.clone(), disk.clone(), shutdown.clone())
                .await?;
        let admission = Admission::new(mesh.get_node(), config.admission_limits, config.seed);
        let executor_config = ExecutorConfig {
            mesh: mesh.clone(),
            catalog: catalog.clone(),
            store: store.clone(),
            replicated: replicated.clone(),
            resources: resources.clone(),
            seed: config.seed,
        };
        initialize_modulus(derive_decoy_seed(&config.genesis));
        let inference_cache = InferenceCache::new(
            resources.memory.clone(),
            disk.clone(),
            SectionStore::DEFAULT_SECTION_ROW_COUNT,
        );
        let executor = Executor::start(
            executor_config,
            admission.clone(),
            inference_cache.clone(),
            shutdown.clone(),
        );
        let member_config = MemberConfig {
            genesis: config.genesis.clone(),
            mesh,
            catalog,
            store,
            wall_clock: config.wall_clock.clone(),
            has_unverified_joins,
        };
        let node = Self {
            member: Member::start(member_config, shutdown),
            sessions: SessionRegistry::new(config.node, config.seed, &resources.memory),
            config: Arc::new(config),
            replicated,
            executor,
            resources,
            disk: disk.clone(),
            start_time: tokio::time::Instant::now(),
            admission,
            table_locks: Arc::default(),
            recent_writers: Arc::default(),
            unavailable_homes: Arc::default(),
        };
        node.spawn_task(serve_activity_requests(node.clone()));
        node.spawn_task(serve_routed_writes(node.clone()));
        node.spawn_task(pause_writes_for_starved_reads(node.clone()));
        node.spawn_task(record_recent_writers(node.clone()));
        node.spawn_task(expire_rows_periodically(node.clone(), ExpiryClock::new(disk.clone())));
        node.spawn_task(import_diverged_copies(node.clone()));
        node.spawn_task(serve_erasure_requests(node.clone(), inference_cache.clone()));
        node.spawn_task(maintain_model_sections(node.clone(), inference_cache));
        Ok(node)
    }

    /// Opens a session for `user`, whom the caller has authenticated.
    pub fn open_session(&self, user: &str) -> Session {
        Session::new(self.clone(), Some(user))
    }

    /// An unknown `user` gets a verifier that no password matches.
    pub fn get_verifier(&self, user: &str) -> ScramVerifier {
        match self.catalog.get_snapshot().roles.get(user) {
            Some(role) => role.verifier.clone(),
            None => create_decoy_verifier(user, derive_decoy_seed(&self.config.genesis)),
        }
    }
}
