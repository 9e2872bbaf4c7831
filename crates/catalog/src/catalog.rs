//! The handle through which a node reads and changes the catalog.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::spawn_task;
use cutwise_transport::{ClusterIdentity, Mesh};
use cutwise_types::{Error, NodeSet, Result, SqlState};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::confirmation::Confirmation;
use crate::consensus::{
    ConsensusClient, MinTerms, ReplicaConfirmation, poll_voter_logs, run_consensus,
};
use crate::discarded_state::{DISCARDED_STATE_FILE, DiscardedState, restore_discarded_state};
use crate::file::{CatalogFile, IDENTITY_FILE, SNAPSHOT_FILE};
use crate::flooding::Flooder;
use crate::founding::{decide_on_founding, report_unproven_clusters};
use crate::genesis::GENESIS_VERSION;
use crate::history::History;
use crate::identity::{StoredIdentity, check_owner, establish_identity};
use crate::interruptions::InterruptionMonitor;
use crate::seed_record::{SEED_FILE, SeedRecord};
use crate::{CatalogChange, CatalogSnapshot};

const CONSENSUS_FILE: &str = "catalog-consensus";
const MIN_TERMS_FILE: &str = "catalog-terms";
const VERSION_TIMEOUT: Duration = Duration::from_secs(10);
const DELEGATION_TIMEOUT: Duration = Duration::from_secs(3);
const UPGRADE_INTERVAL: Duration = Duration::from_secs(5);
const MISSING_CATALOG_WARNING_DELAY: Duration = Duration::from_secs(10);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct CatalogConfig {
    pub genesis: CatalogSnapshot,
    pub mesh: Mesh,
    /// The catalog's file names start with `catalog`.
    pub disk: Arc<dyn Disk>,
    /// Must differ between runs of a node.
    pub seed: u64,
    /// Is stored for [`load_identity`](crate::load_identity).
    pub authority_fingerprint: u64,
    /// Whether the cluster is known to exist. A node without a stored catalog then takes only its
    /// links from `genesis`, and does not vote until it has the cluster's catalog.
    pub joins_existing_cluster: bool,
}

/// Also keeps the mesh's topology equal to the catalog's.
#[derive(Clone)]
pub struct Catalog {
    history: Arc<History>,
    client: Arc<ConsensusClient>,
    interruptions: Arc<InterruptionMonitor>,
    pub(crate) confirmation: Arc<Confirmation>,
    is_synchronized: watch::Receiver<bool>,
    stored_version: watch::Receiver<u64>,
}

impl Catalog {
    /// Loads the stored catalog, or the genesis. It does not wait for other nodes.
    pub async fn start(config: CatalogConfig, shutdown: CancellationToken) -> Result<Self> {
        let CatalogConfig {
            mut genesis,
            mesh,
            disk,
            seed,
            authority_fingerprint,
            joins_existing_cluster,
        } = config;
        genesis.genesis_fingerprint = genesis.compute_fingerprint();
        let snapshot_file = CatalogFile::new(disk.clone(), SNAPSHOT_FILE, shutdown.clone());
        let identity_file = CatalogFile::new(disk.clone(), IDENTITY_FILE, shutdown.clone());
        let consensus_file = CatalogFile::new(disk.clone(), CONSENSUS_FILE, shutdown.clone());
        let seed_file = CatalogFile::new(disk.clone(), SEED_FILE, shutdown.clone());
        let discarded_state_file =
            CatalogFile::new(disk.clone(), DISCARDED_STATE_FILE, shutdown.clone());
        let stored_discarded_state: DiscardedState =
            discarded_state_file.read_value().await?.unwrap_or_default();
        let min_terms_file = CatalogFile::new(disk, MIN_TERMS_FILE, shutdown.clone());
        let min_terms = MinTerms::load(min_terms_file).await?;
        let stored: Option<CatalogSnapshot> = snapshot_file.read_value().await?;
        let stored_identity: Option<StoredIdentity> = identity_file.read_value().await?;
        // Earlier releases stored a genesis that no cluster had confirmed.
        let identity =
            stored_identity.as_ref().map_or(mesh.get_identity(), |stored| stored.identity);
        let stored = stored.filter(|stored| {
            stored.version > GENESIS_VERSION || identity != ClusterIdentity::Unknown
        });
        let seed_record: Option<SeedRecord> = seed_file.read_value().await?;
        let node_name = genesis.topology.get_name(mesh.get_node()).to_owned();
        check_owner(
            stored_identity.as_ref().and_then(|stored| stored.node_name.as_deref()),
            &node_name,
        )?;
        if let (Some(record), None, None) = (&seed_record, &stored, &stored_identity) {
            check_owner(Some(&record.node_name), &node_name)?;
            record.check_catalog(&genesis)?;
        }
        let (version_sender, stored_version) =
            watch::channel(stored.as_ref().map_or(0, |stored| stored.version));
        if !joins_existing_cluster
            && stored.as_ref().is_some_and(|stored| stored.contradicts_genesis(&genesis))
        {
            mesh.record_catalog_mismatch();
        }
        let is_established = stored.is_some();
        let initial = match stored {
            None if joins_existing_cluster => CatalogSnapshot { version: 0, ..genesis.clone() },
            stored => choose_initial_snapshot(stored, &genesis),
        };
        let history = Arc::new(History::new(mesh, genesis, initial, is_established, seed_record));
        history.discarded_state.send_replace(stored_discarded_state.clone());
        spawn_task(&shutdown, log_missing_catalog(history.clone()));
        spawn_task(&shutdown, report_unproven_clusters(history.clone()));
        let (synchronized_sender, is_synchronized) = watch::channel(false);
        let client = Arc::new(ConsensusClient::new(history.clone(), seed));
        let interruptions = Arc::new(InterruptionMonitor::new(history.clone()));
        spawn_task(&shutdown, interruptions.clone().run());
        let catalog = Self {
            history: history.clone(),
            client,
            interruptions,
            confirmation: Arc::default(),
            is_synchronized,
            stored_version,
        };

        let flooding = Flooder::new(history.clone()).run(synchronized_sender);
        spawn_task(&shutdown, flooding);
        let writer = CatalogWriter {
            snapshot_file,
            identity_file,
            discarded_state_file,
            stored_discarded_state,
            authority_fingerprint,
            node_name,
            stored_identity,
            stored_version: version_sender,
        };
        spawn_task(&shutdown, writer.run(history.clone()));
        let handle = catalog.clone();
        let consensus = async move {
            if !decide_on_founding(&history).await {
                handle.wait_for_neighbours().await;
            }
            tokio::join!(
                biased;
                run_consensus(history.clone(), handle.client.clone(), consensus_file, min_terms),
                establish_identity(history.clone(), handle.client.clone()),
                restore_discarded_state(&handle, &history),
            );
        };
        spawn_task(&shutdown, consensus);
        spawn_task(&shutdown, catalog.clone().extend_voters());
        spawn_task(&shutdown, catalog.confirmation.clone().renew_periodically(catalog.clone()));
        Ok(catalog)
    }

    /// Upgrades a catalog from format version 1, once all its future voters are reachable.
    async fn extend_voters(self) {
        let mesh = &self.history.mesh;
        loop {
            let needs_upgrade = |snapshot: &CatalogSnapshot| {
                !snapshot.has_extended_voters && snapshot.voters.contains(mesh.get_node())
            };
            let snapshot = self.history.wait_for_snapshot(needs_upgrade).await;
            if let Ok(next) = snapshot.apply_change(&CatalogChange::ExtendVoters)
                && next.voters.iter().all(|voter| mesh.is_reachable(voter))
                && let Err(error) = self.propose(CatalogChange::ExtendVoters).await
            {
                tracing::debug!(%error, "cannot add catalog voters yet");
            }
            sleep(UPGRADE_INTERVAL).await;
        }
    }

    /// Lets restarted voters recover without `nodes` if the remaining ones are a bare majority. The
    /// caller vouches that none of those has an old disk. Fails with 57P03 without such a majority,
    /// and unless `is_forced` with 2BP01 if the absent voters and those with empty disks are a majority.
    pub async fn declare_voters_lost(&self, nodes: &NodeSet, is_forced: bool) -> Result<()> {
        self.client.declare_voters_lost(nodes, is_forced).await
    }

    /// Waits until this node has the catalog of a cluster, and has caught up with its reachable
    /// neighbours. If it knows a write's outcome that the catalog contradicts, that must be recorded too.
    /// Call it before serving.
    pub async fn wait_until_synchronized(&self) {
        self.history.wait_until_established().await;
        self.wait_for_neighbours().await;
        let is_consistent = |state: &DiscardedState| {
            !state.reports.iter().any(|report| self.get_snapshot().contradicts_report(report))
        };
        let _ = self.history.discarded_state.subscribe().wait_for(is_consistent).await;
    }

    /// Waits until the catalog has each table that this node knew before a recovery discarded it.
    pub async fn wait_for_restored_tables(&self) {
        let _ = self
            .history
            .discarded_state
            .subscribe()
            .wait_for(|state| state.tables.is_empty())
            .await;
    }

    /// Completes if the cluster's catalog would misread the seeded rows. The node then never serves.
    pub async fn wait_for_seed_error(&self) -> Error {
        self.history.wait_for_seed_error().await
    }

    /// Refreshes the snapshot once after a start, a pause or a partition, if a majority of the voters
    /// is reachable, and awaits the roles that are being committed. Call it before checking a password.
    pub async fn refresh_after_interruption(&self) {
        self.interruptions.refresh_catalog(self).await;
        self.wait_for_delegated_changes(|old, new| {
            old.roles != new.roles || old.access.settings != new.access.settings
        })
        .await;
    }

    /// As [`Self::refresh`], and spares the first login its [`Self::refresh_after_interruption`].
    pub async fn refresh_after_start(&self) -> Result<()> {
        self.interruptions.refresh_catalog_once(self).await
    }

    /// Waits for the end of the current [`CatalogSnapshot::list_delegated_changes`]. The wait is
    /// bounded, because an operator may have to log in and inspect the cluster to end them.
    pub async fn wait_for_delegated_changes(
        &self,
        is_relevant: impl Fn(&CatalogSnapshot, &CatalogSnapshot) -> bool,
    ) {
        let ids = self.get_snapshot().list_delegated_changes(is_relevant);
        if !ids.is_empty() && self.history.reaches_majority() {
            let end = self.history.wait_for_snapshot(|snapshot| {
                ids.iter().all(|id| !snapshot.prepared_transactions.contains_key(id))
            });
            let _ = timeout(DELEGATION_TIMEOUT, end).await;
        }
    }

    /// As [`Self::refresh_after_interruption`], but only after a pause. Call it before each statement.
    pub async fn refresh_after_pause(&self) {
        self.interruptions.refresh_catalog_after_pause(self).await;
    }

    /// Whether this node is a voter that does not vote yet, although it reaches enough others to recover.
    pub fn is_recovering_vote(&self) -> bool {
        let voters = &self.get_snapshot().voters;
        voters.contains(self.history.mesh.get_node())
            && !self.history.is_voting.load(Ordering::Relaxed)
            && 2 * self.history.list_reachable_voters().len().saturating_sub(1) >= voters.len()
    }

    async fn wait_for_neighbours(&self) {
        let _ = self.is_synchronized.clone().wait_for(|&is_synchronized| is_synchronized).await;
    }

    pub fn get_snapshot(&self) -> Arc<CatalogSnapshot> {
        self.history.get_snapshot()
    }

    /// Whether the link state shows a majority of the voters as reachable.
    pub fn reaches_majority(&self) -> bool {
        self.history.reaches_majority()
    }

    pub fn watch_snapshot(&self) -> watch::Receiver<Arc<CatalogSnapshot>> {
        self.history.watch_snapshot()
    }

    /// Watches the latest version that is durable on this node.
    pub fn watch_stored_version(&self) -> watch::Receiver<u64> {
        self.stored_version.clone()
    }

    /// Returns a number that differs from those of other calls, nodes and runs.
    pub fn generate_id(&self) -> u64 {
        self.client.generate_id()
    }

    /// Commits `change` and returns a local snapshot that includes it. Fails with 57P03 if the
    /// change was not applied for lack of voters, and with 40003 if its outcome is unknown.
    pub async fn propose(&self, change: CatalogChange) -> Result<Arc<CatalogSnapshot>> {
        let arrival_timeout = VERSION_TIMEOUT + self.client.estimate_replication_time(&change);
        let version = self.client.commit_change(change).await?;
        let snapshot = self.pull_version(version, arrival_timeout).await.map_err(|error| {
            Error::new(SqlState::OUTCOME_UNKNOWN, format!("the change was committed, but {error}"))
        })?;
        // The voters have made the change durable. With this copy, a cluster that restarts now
        // sees the change before it has elected a leader.
        let mut stored_version = self.stored_version.clone();
        let _ =
            timeout(STORE_RETRY_DELAY, stored_version.wait_for(|&stored| stored >= version)).await;
        Ok(snapshot)
    }

    /// Returns a snapshot of at least `version`, pulling it from the neighbours. Fails with 57P03
    /// after a timeout.
    pub async fn wait_for_version(&self, version: u64) -> Result<Arc<CatalogSnapshot>> {
        self.pull_version(version, VERSION_TIMEOUT).await
    }

    async fn pull_version(
        &self,
        version: u64,
        arrival_timeout: Duration,
    ) -> Result<Arc<CatalogSnapshot>> {
        let snapshot = self.get_snapshot();
        if snapshot.version >= version {
            return Ok(snapshot);
        }
        self.history.announce_to_neighbours();
        let arrival = self.history.wait_for_snapshot(|snapshot| snapshot.version >= version);
        timeout(arrival_timeout, arrival).await.map_err(|_| {
            let message =
                format!("catalog version {version} did not arrive within {arrival_timeout:.0?}");
            Error::new(SqlState::UNAVAILABLE, message)
        })
    }

    /// Brings the snapshot up to every change that concerns the copies on this node. Unlike
    /// [`Self::refresh`], it needs no leader, and only half of the voters. Fails with 57P03.
    pub async fn confirm_replicas(&self) -> Result<ReplicaConfirmation> {
        match poll_voter_logs(&self.history).await {
            Some((version, confirmation)) => {
                self.wait_for_version(version).await.map(|_| confirmation)
            }
            None => self.refresh().await.map(|_| ReplicaConfirmation::ReadsAndSeals),
        }
    }

    /// Returns a snapshot with every change acknowledged before the call. Fails with 57P03 if too
    /// few voters answer, and at once if too few are reachable.
    pub async fn refresh(&self) -> Result<Arc<CatalogSnapshot>> {
        self.wait_for_version(self.client.read_version().await?).await
    }
}

async fn log_missing_catalog(history: Arc<History>) {
    if timeout(MISSING_CATALOG_WARNING_DELAY, history.wait_until_established()).await.is_ok() {
        return;
    }
    match history.get_snapshot().version {
        0 => tracing::warn!(
            "this node accepts no client until a neighbour supplies the catalog of {}; to install \
             a new cluster instead, remove \"cluster_id\" from the topology file",
            history.mesh.get_identity()
        ),
        _ => tracing::warn!(
            "this node accepts no client until it reaches its cluster, or a majority of the \
             catalog voters of a new cluster has started with the same topology.json and schema.sql"
        ),
    }
}

/// The stored catalog takes precedence, because the replicas on disk follow its candidate lists.
fn choose_initial_snapshot(
    stored: Option<CatalogSnapshot>,
    genesis: &CatalogSnapshot,
) -> CatalogSnapshot {
    match stored {
        Some(stored) if stored.genesis_fingerprint != genesis.genesis_fingerprint => {
            if stored.topology != genesis.topology {
                tracing::warn!("using the stored topology, which differs from the topology file");
            }
            stored
        }
        Some(stored) if stored.version > GENESIS_VERSION => stored,
        _ => genesis.clone(),
    }
}

/// Keeps the files equal to the latest snapshot and identity.
struct CatalogWriter {
    snapshot_file: CatalogFile,
    identity_file: CatalogFile,
    discarded_state_file: CatalogFile,
    stored_discarded_state: DiscardedState,
    authority_fingerprint: u64,
    node_name: String,
    stored_identity: Option<StoredIdentity>,
    stored_version: watch::Sender<u64>,
}

impl CatalogWriter {
    async fn run(mut self, history: Arc<History>) {
        history.wait_until_established().await;
        let (mut snapshots, mut identities) =
            (history.watch_snapshot(), history.mesh.watch_identity());
        let mut discarded_state = history.discarded_state.subscribe();
        loop {
            let snapshot = snapshots.borrow_and_update().clone();
            let identity = *identities.borrow_and_update();
            let state = discarded_state.borrow_and_update().clone();
            if let Err(error) = self.write_files(&snapshot, identity, state).await {
                tracing::warn!(%error, "cannot store the catalog");
                sleep(STORE_RETRY_DELAY).await;
                continue;
            }
            tokio::select! {
                biased;
                _ = snapshots.changed() => {}
                _ = identities.changed() => {}
                _ = discarded_state.changed() => {}
            }
        }
    }

    async fn write_files(
        &mut self,
        snapshot: &CatalogSnapshot,
        identity: ClusterIdentity,
        discarded_state: DiscardedState,
    ) -> Result<()> {
        if discarded_state != self.stored_discarded_state {
            self.discarded_state_file.write_value(|| &discarded_state).await?;
            self.stored_discarded_state = discarded_state;
        }
        let is_snapshot_new = snapshot.version > *self.stored_version.borrow();
        let current = StoredIdentity {
            authority_fingerprint: self.authority_fingerprint,
            identity,
            node_name: Some(self.node_name.clone()),
        };
        // A directory that may be of another installation stays usable there.
        let is_provisional = matches!(identity, ClusterIdentity::Provisional(_));
        if self.stored_identity.as_ref() != Some(&current) && (is_snapshot_new || !is_provisional) {
            self.identity_file.write_value(|| &current).await?;
            self.stored_identity = Some(current);
        }
        if is_snapshot_new {
            self.snapshot_file.write_value(|| snapshot).await?;
            self.stored_version.send_replace(snapshot.version);
        }
        Ok(())
    }
}
