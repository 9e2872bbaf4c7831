//! The handle to a node's storage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::run_blocking;
use cutwise_segment::TableSnapshot;
use cutwise_transport::{Mesh, MeshEvent};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId, TableSchema};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::bulk::upload_segments;
use crate::context::{Backoff, Context, create_refusal};
use crate::local::LocalCopy;
use crate::local::compactor::run_compactor;
use crate::local::fences::Fences;
use crate::local::fetcher::run_fetcher;
use crate::local::id_sets::expire_id_sets;
use crate::local::indexer::run_indexer;
use crate::local::loader::load_copy;
use crate::local::log_format::{Integrity, get_log_name, parse_log_name};
use crate::local::log_writer::run_log_writer;
use crate::local::scrubber::{discard_corrupted_segments, run_scrubber};
use crate::local::segment_files::SegmentFiles;
use crate::local::snapshots::files::FileName;
use crate::local::snapshots::maintenance::maintain_versions;
use crate::local::snapshots::repair::repair_versions;
use crate::local::state::{CopyState, Role};
use crate::local::summarizer::run_summarizer;
use crate::local::versions::expire_versions;
use crate::outcomes::{
    KeyLookup, create_key_snapshot, create_undecided_error, log_outcomes, wait_for_outcomes,
};
use crate::read_lease::compute_revocation_delay;
use crate::recovery_hint::format_recovery_hint;
use crate::seal::record_seals;
use crate::space::{check_own_space, manage_space};
use crate::succession::StoredIncarnations;
use crate::{
    BulkLoad, CopyStatus, HandoverProof, HandoverStatus, LossRisk, Pin, Position, StagedDeletion,
    StagedRows, StoreConfiguration, SurvivingCopies, WriteGuard, home, replica, survey, survivors,
};

const MAX_PIN_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<SharedStore>,
}

pub(crate) struct SharedStore {
    pub context: Arc<Context>,
    pub copies: Mutex<BTreeMap<NodeId, Arc<LocalCopy>>>,
    write_lock: Arc<tokio::sync::Mutex<()>>,
    is_readable: watch::Sender<bool>,
    /// Whether the process started without a log of its own fragment.
    has_new_disk: AtomicBool,
}

impl Store {
    /// Loads the copies on `disk`, without waiting for other nodes. From then on the store keeps
    /// the flag of [`Mesh::set_unreadable`] current. `seed` must differ between runs of a node.
    pub async fn start(
        disk: Arc<dyn Disk>,
        mesh: Mesh,
        configuration: StoreConfiguration,
        seed: u64,
        shutdown: CancellationToken,
    ) -> Result<Self> {
        let context = Arc::new(Context::new(mesh, disk, configuration.clone(), seed, shutdown));
        let store = Self {
            shared: Arc::new(SharedStore {
                context: context.clone(),
                copies: Mutex::default(),
                write_lock: Arc::default(),
                is_readable: watch::Sender::new(false),
                has_new_disk: AtomicBool::new(false),
            }),
        };
        let loader = store.clone();
        for (home, state) in run_blocking(move || loader.load_copies()).await? {
            store.shared.copies.lock().insert(home, store.start_copy(home, state));
        }
        store.set_configuration(configuration);
        let incarnations = StoredIncarnations(Arc::downgrade(&store.shared));
        context.mesh.set_incarnation_source(Box::new(incarnations));
        context.spawn_task(store.clone().serve_requests());
        context.spawn_task(store.clone().watch_links());
        context.spawn_task(manage_space(store.clone()));
        Ok(store)
    }

    /// Applies a catalog version. An older version than the current one is ignored.
    pub fn set_configuration(&self, configuration: StoreConfiguration) {
        let context = &self.shared.context;
        let previous = context.get_configuration();
        context.set_configuration(configuration);
        for (home, candidates) in (0..).map(NodeId).zip(&*context.get_configuration().candidates) {
            if home == context.node || candidates.contains(&context.node) {
                let copy = self.open_copy(home);
                // A new candidate has confirmed nothing under this list, whatever its disk has lost.
                if previous.is_synchronized
                    && home != context.node
                    && !previous.get_candidates(home).contains(&context.node)
                    && copy.read_state().log.condition.integrity == Integrity::Damaged
                {
                    copy.update_state(|state| state.log.set_integrity(Integrity::Unused));
                }
            }
        }
        self.shared.copies.lock().values().for_each(|copy| copy.notify_waiters());
    }

    /// Takes the write lock of this node's own fragment. Fails with 57P03 if no replica becomes
    /// reachable within a few seconds.
    pub async fn begin_write(&self) -> Result<WriteGuard> {
        let SharedStore { context, write_lock, .. } = &*self.shared;
        WriteGuard::acquire(context.clone(), self.open_copy(context.node), write_lock.clone()).await
    }

    /// Starts staging many rows, without the write lock.
    pub async fn begin_bulk_load(&self, schema: Arc<TableSchema>) -> Result<BulkLoad> {
        let context = &self.shared.context;
        let copy = self.open_copy(context.node);
        home::wait_until_writable(context, &copy).await?;
        home::check_space(context, &copy.read_state())?;
        Ok(BulkLoad::new(context.clone(), copy, schema))
    }

    /// Waits until one candidate has all segments of `loads`, which one entry will commit. Otherwise,
    /// if their candidates differ or one has failed, all later entries would wait for a download.
    pub async fn gather_staged_rows(&self, loads: &[&StagedRows]) -> Result<()> {
        upload_segments(&self.shared.context, loads).await
    }

    /// Prepares the deletion of `row_ids`, without the write lock.
    pub async fn stage_deletion(&self, row_ids: Arc<RoaringTreemap>) -> Result<StagedDeletion> {
        let context = &self.shared.context;
        StagedDeletion::create(context, &self.open_copy(context.node), row_ids).await
    }

    /// Pins `tables` in the fragment of `home`, which is this node or has it as a candidate. The
    /// pin includes every write acknowledged before the call. With a `lease` of at most
    /// [`get_max_lease`](Self::get_max_lease), it also fences the writes that it leaves out.
    ///
    /// Fails with 57P03 if this node cannot tell that its copy is current, or the outcome of a write to
    /// several homes. Only a pin without a `lease` waits for that, because the write waits for fences.
    pub async fn pin(
        &self,
        home: NodeId,
        tables: &[TableId],
        lease: Option<Duration>,
    ) -> Result<Pin> {
        let context = &self.shared.context;
        let max_lease = context.get_max_lease();
        if let Some(lease) = lease.filter(|&lease| lease > max_lease) {
            return Err(create_refusal(format!("lease {lease:?} exceeds the limit {max_lease:?}")));
        }
        let copy = self.find_copy(home)?;
        if lease.is_none() {
            wait_for_outcomes(context, &copy, tables).await;
        }
        if home == context.node {
            home::reader::pin_own_fragment(context, &copy, tables, lease).await
        } else {
            replica::reader::pin_replica(context, &copy, tables, lease).await
        }
    }

    /// Pins `tables` in this node's own fragment without a fence, and retries a refusal until
    /// `timeout` has passed.
    pub async fn pin_own_tables(&self, tables: &[TableId], timeout: Duration) -> Result<Pin> {
        retry_refusals(timeout, || self.pin(self.shared.context.node, tables, None)).await
    }

    /// As [`Self::pin_own_tables`], but the result is valid only for the keys of `lookup`. So it waits
    /// only for those writes to several homes that change one of them.
    pub async fn pin_own_keys(
        &self,
        lookup: &KeyLookup,
        timeout: Duration,
    ) -> Result<TableSnapshot> {
        let context = &self.shared.context;
        let (copy, tables) = (self.open_copy(context.node), [lookup.table]);
        let pin_keys = || async {
            let (fragment, _) =
                home::reader::read_own_fragment(context, &copy, &tables, None).await?;
            let Some(snapshot) = create_key_snapshot(context, &fragment, lookup).await? else {
                wait_for_outcomes(context, &copy, &tables).await;
                return Err(create_undecided_error(context, context.node));
            };
            Ok(snapshot)
        };
        retry_refusals(timeout, pin_keys).await
    }

    /// Waits until a copy needs a configuration with a new [`StoreConfiguration::quorum_read`].
    pub async fn wait_for_quorum_read_request(&self) {
        self.shared.context.quorum_read_request.notified().await
    }

    /// Returns the last entry of `home`, once all its candidates know the seal that this node's
    /// configuration has. This node is one of them.
    pub async fn find_final_position(&self, home: NodeId, seal_version: u64) -> Result<Position> {
        let copy = self.find_copy(home)?;
        replica::reader::find_final_position(&self.shared.context, &copy, seal_version).await
    }

    /// Like [`Self::find_final_position`], for candidates that have restarted. Without a `seal_version`,
    /// it only tests whether a seal could be finished.
    pub async fn prove_final_position(
        &self,
        home: NodeId,
        seal_version: Option<u64>,
    ) -> Result<Position> {
        survivors::prove_final_position(&self.shared.context, &*self.find_copy(home)?, seal_version)
            .await
    }

    /// Returns the position of a handover for this restarted home, one of whose candidates is
    /// unreachable. Fails with 57P03 unless the other logs prove that it lacks no acknowledged write.
    pub async fn prove_handover_position(&self) -> Result<HandoverProof> {
        let context = &self.shared.context;
        home::absent_candidate::prove_handover_position(context, &self.open_copy(context.node))
            .await
    }

    pub fn get_handover_status(&self) -> HandoverStatus {
        let context = &self.shared.context;
        HandoverStatus::from_copy(context, &self.open_copy(context.node))
    }

    /// Returns how long an unreachable candidate may answer queries after the catalog has revoked
    /// its reads.
    pub fn get_revocation_delay(&self) -> Duration {
        compute_revocation_delay(&self.shared.context)
    }

    /// Returns whether the former candidates `nodes` all have `catalog_version`, which revokes their
    /// reads of this node's fragment. Their fences then hold on this node too.
    pub async fn confirm_revocation(&self, nodes: &NodeSet, catalog_version: u64) -> bool {
        let context = &self.shared.context;
        survey::confirm_revocation(context, &self.open_copy(context.node), nodes, catalog_version)
            .await
    }

    /// Polls the copies of the fragment of `home`, except those on `lost_nodes`. Fails with 57P03 if
    /// another of its candidates does not reply. Waits for the configuration of `catalog_version`.
    pub async fn find_surviving_copies(
        &self,
        home: NodeId,
        lost_nodes: &NodeSet,
        catalog_version: u64,
    ) -> Result<SurvivingCopies> {
        self.wait_for_configuration(catalog_version).await;
        survivors::find_surviving_copies(&self.shared.context, home, lost_nodes).await
    }

    /// Waits until the store uses a synchronized configuration of at least `catalog_version`.
    pub async fn wait_for_configuration(&self, catalog_version: u64) {
        let context = &self.shared.context;
        let is_current = |_: &CopyState| {
            let configuration = context.get_configuration();
            (configuration.is_synchronized && configuration.version >= catalog_version).into()
        };
        self.open_copy(context.node).wait_until::<()>(is_current).await;
    }

    /// Returns what the running `home` may lack without the disks of `lost_nodes`. Fails with 57P03
    /// if it does not reply.
    pub async fn assess_running_home(
        &self,
        home: NodeId,
        lost_nodes: &NodeSet,
    ) -> Result<Option<LossRisk>> {
        survivors::assess_running_home(&self.shared.context, home, lost_nodes).await
    }

    /// Returns those of `nodes` that store every row of the fragment of `home` at `position`.
    pub async fn list_complete_copies(
        &self,
        home: NodeId,
        nodes: &NodeSet,
        position: Position,
    ) -> NodeSet {
        let mut reports = survey::describe_copies(&self.shared.context, home, nodes).await;
        reports.retain(|_, report| report.is_complete && report.position == position);
        reports.into_keys().collect()
    }

    /// Returns whether the copy on `node` may serve the seal of `home` at `position`. If another
    /// node was the home's only candidate, that needs the home to be lost.
    pub async fn can_serve_seal(&self, home: NodeId, node: NodeId, position: Position) -> bool {
        let context = &self.shared.context;
        let reports = survey::describe_copies(context, home, &NodeSet::single(node)).await;
        reports.get(&node).is_some_and(|report| {
            report.position == position
                && (report.candidates.len() > 1
                    || report.candidates == [node]
                    || context.is_lost(home))
        })
    }

    /// Logs the `position` of this home's finished seal, which it is about to lift. A later process
    /// then knows that a candidate may still serve that seal.
    pub async fn record_own_seal(&self, position: Position) -> Result<()> {
        let copy = self.open_copy(self.shared.context.node);
        copy.update_state(|state| state.log.raise_watermark(position));
        copy.wait_for_sync().await
    }

    /// Returns the next home whose handover has left out an entry that it had synced and sent here.
    pub async fn wait_for_rolled_back_home(&self) -> NodeId {
        let homes = &self.shared.context.rolled_back_homes;
        let home = homes.wait_until(|homes| homes.first().into()).await;
        homes.update_value(|homes| homes.remove(home));
        home
    }

    /// Tells this home that no earlier process acknowledged an entry after `position`.
    pub fn set_lifted_position(&self, position: Option<Position>) {
        let copy = self.open_copy(self.shared.context.node);
        copy.update_state(|state| state.handle_lift(position));
    }

    /// Returns a clause that names the command which makes the fragments of `homes` readable, or an
    /// empty string if there is none.
    pub fn format_recovery_hint(&self, homes: &NodeSet) -> String {
        format_recovery_hint(&self.shared.context, homes)
    }

    pub fn get_max_lease(&self) -> Duration {
        self.shared.context.get_max_lease()
    }

    /// Returns the local copy's rows, which may be stale, or `None` if it lacks some of them.
    pub fn get_local_snapshot(&self, home: NodeId, table: TableId) -> Option<TableSnapshot> {
        let copy = self.shared.copies.lock().get(&home)?.clone();
        let (fragment, configuration) =
            (copy.read_state().fragment.clone(), self.shared.context.get_configuration());
        let table =
            configuration.write_outcomes.apply_or_abort(&fragment, table).ok()?.get_table(table);
        table.missing.is_empty().then(|| table.create_snapshot())
    }

    pub fn get_disk(&self) -> Arc<dyn Disk> {
        self.shared.context.disk.clone()
    }

    pub fn get_own_status(&self) -> CopyStatus {
        CopyStatus::from_copy(&self.open_copy(self.shared.context.node))
    }

    /// Describes the own fragment and the replicas on this node.
    pub fn list_copies(&self) -> Vec<CopyStatus> {
        let copies = self.list_local_copies();
        let is_copy = |status: &CopyStatus| {
            // A witness has a log without entries.
            status.home == self.shared.context.node || status.position != Position::default()
        };
        copies.iter().map(|copy| CopyStatus::from_copy(copy)).filter(is_copy).collect()
    }

    /// Fails if the loss of this node's disk would leave a home, of which it is a former candidate,
    /// with fewer than two complete copies, or would lose diverged rows.
    pub async fn check_former_copies(&self) -> Result<()> {
        let context = &self.shared.context;
        let copies = self.list_local_copies();
        for copy in copies {
            if copy.home != context.node {
                replica::check_former_copy(context, &copy).await?;
            }
        }
        let Some(copy) = self.list_diverged_copies().await?.pop() else { return Ok(()) };
        let message =
            format!("it holds diverged rows of node {}", context.format_names([copy.home]));
        Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
    }

    /// Fails if this node's disk is full, or a log cannot be written.
    pub fn check_disk(&self) -> Result<()> {
        check_own_space(&self.shared.context)?;
        self.list_local_copies().iter().try_for_each(|copy| copy.read_state().log.check_health())
    }

    /// Fails with 53100 if this node, or each of its connected candidates, has a full disk.
    pub fn check_space(&self) -> Result<()> {
        let context = &self.shared.context;
        home::check_space(context, &self.open_copy(context.node).read_state())
    }

    /// Watches whether every table of the own fragment can be pinned on this node.
    pub fn watch_readable(&self) -> watch::Receiver<bool> {
        self.shared.is_readable.subscribe()
    }

    /// Waits until this node has reconciled its own fragment and has every row of `tables`.
    pub async fn wait_for_own_tables(&self, tables: &[TableId]) {
        let copy = self.open_copy(self.shared.context.node);
        discard_corrupted_segments(&copy, tables);
        let has_tables = |state: &CopyState| {
            let mut stored_tables = tables.iter().filter_map(|id| state.fragment.tables.get(id));
            (state.is_reconciled() && stored_tables.all(|table| table.missing.is_empty())).into()
        };
        copy.wait_until(has_tables).await
    }

    fn load_copies(&self) -> Result<Vec<(NodeId, CopyState)>> {
        let disk = &self.shared.context.disk;
        let load = |home| {
            let mut state = self.create_empty_state(home);
            load_copy(&mut state, &**disk, home)?;
            if home == self.shared.context.node {
                home::acceptance::discard_stale_acceptance(&**disk, &state);
            }
            Ok((home, state))
        };
        let names = disk.list_files()?;
        let has_own_log = names.contains(&get_log_name(self.shared.context.node));
        self.shared.has_new_disk.store(!has_own_log, Ordering::Relaxed);
        let parse_home =
            |name: &String| parse_log_name(name).or_else(|| Some(FileName::parse_name(name)?.home));
        BTreeSet::from_iter(names.iter().filter_map(parse_home)).into_iter().map(load).collect()
    }

    fn create_empty_state(&self, home: NodeId) -> CopyState {
        let context = &self.shared.context;
        let segments = SegmentFiles::new(home, context.disk.clone());
        let role = match home == context.node {
            true => Role::Home(Default::default()),
            false => Role::Replica(Default::default()),
        };
        let mut state = CopyState::new(segments, role);
        if self.shared.has_new_disk.load(Ordering::Relaxed) {
            state.log.set_integrity(Integrity::Damaged);
        }
        state
    }

    pub(crate) fn get_context(&self) -> &Arc<Context> {
        &self.shared.context
    }

    pub(crate) fn list_local_copies(&self) -> Vec<Arc<LocalCopy>> {
        self.shared.copies.lock().values().cloned().collect()
    }

    pub(crate) fn find_copy(&self, home: NodeId) -> Result<Arc<LocalCopy>> {
        let context = &self.shared.context;
        let copy = self.shared.copies.lock().get(&home).cloned();
        copy.ok_or_else(|| {
            let (node, home) = (context.format_names([context.node]), context.format_names([home]));
            create_refusal(format!("node {node} has no copy of the fragment of {home}"))
        })
    }

    /// Returns the copy of the fragment of `home`, which starts empty if there is none.
    pub(crate) fn open_copy(&self, home: NodeId) -> Arc<LocalCopy> {
        let start_empty_copy = || {
            let mut state = self.create_empty_state(home);
            // An absent log may have been lost, unless `set_configuration` makes this node a candidate.
            state.log.set_integrity(Integrity::Damaged);
            self.start_copy(home, state)
        };
        self.shared.copies.lock().entry(home).or_insert_with(start_empty_copy).clone()
    }

    fn start_copy(&self, home: NodeId, state: CopyState) -> Arc<LocalCopy> {
        let SharedStore { context, write_lock, is_readable, .. } = &*self.shared;
        let fences = Fences::new(context.start_time + context.get_max_lease());
        let copy = Arc::new(LocalCopy::new(home, state, fences));
        context.spawn_task(expire_id_sets(copy.clone()));
        context.spawn_task(run_log_writer(context.clone(), copy.clone()));
        context.spawn_task(record_seals(context.clone(), copy.clone()));
        context.spawn_task(run_compactor(context.clone(), copy.clone()));
        context.spawn_task(run_fetcher(context.clone(), copy.clone()));
        context.spawn_task(run_indexer(context.clone(), copy.clone()));
        context.spawn_task(run_summarizer(context.clone(), copy.clone()));
        context.spawn_task(run_scrubber(copy.clone()));
        context.spawn_task(maintain_versions(context.clone(), copy.clone()));
        context.spawn_task(repair_versions(context.clone(), copy.clone()));
        if home == context.node {
            context.spawn_task(home::run_home(context.clone(), copy.clone(), write_lock.clone()));
            let publisher = home::reader::publish_readability(
                context.clone(),
                copy.clone(),
                is_readable.clone(),
            );
            context.spawn_task(publisher);
            context.spawn_task(log_outcomes(context.clone(), copy.clone(), write_lock.clone()));
        } else {
            context.spawn_task(expire_versions(copy.clone()));
            context.spawn_task(replica::run_candidate(context.clone(), copy.clone()));
        }
        copy
    }

    /// A link that changes state may hide a restart of the candidate, so the home probes it.
    async fn watch_links(self) {
        let context = &self.shared.context;
        let (copy, mut events) = (self.open_copy(context.node), context.mesh.subscribe_events());
        while let Some(event) = events.recv().await {
            if let MeshEvent::LinkUp { neighbour } | MeshEvent::LinkDown { neighbour } = event {
                copy.update_state(|state| state.handle_probe_request(neighbour));
            }
        }
    }
}

async fn retry_refusals<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let (start_time, mut backoff) = (Instant::now(), Backoff::new(MAX_PIN_RETRY_DELAY));
    loop {
        match attempt().await {
            Err(error)
                if error.state == SqlState::UNAVAILABLE && start_time.elapsed() < timeout =>
            {
                backoff.wait_for_retry().await
            }
            result => return result,
        }
    }
}
