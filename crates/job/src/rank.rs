//! The life of one rank of a job.

use std::any::Any;
use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::CatalogSnapshot;
use cutwise_collective::{Communicator, Mailbox};
use cutwise_operators::{LocalContext, Relation};
use cutwise_runtime::trace::{
    MessageKey, record_answer, record_pin, record_receive, record_send, update_log,
};
use cutwise_runtime::{Digest, Stopwatch, catch_panic, decode_message, run_compute};
use cutwise_topology::Tree;
use cutwise_trace::RankRecord;
use cutwise_types::{NodeId, NodeSet, SqlState};
use futures::FutureExt;
use futures::future::maybe_done;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, mpsc, oneshot};

use crate::group::{GroupSnapshot, Members, Membership, SharedWork, start_members};
use crate::liveness::wait_for_lost_host;
use crate::outbox::{MeshOutbox, PIN_CHANNEL};
use crate::pins::{CountedFence, PinConfirmation, PinReport, PinRound};
use crate::program_cache::NewDictionary;
use crate::registry::RankEnd;
use crate::reports::report_failure;
use crate::requests::JobRequest;
use crate::retained::{RetainedPin, RetainedRank};
use crate::wire::Header;
use crate::{
    CostClass, Failure, Fault, JobId, JobNode, JobResult, Priority, Program, RankLoad,
    SnapshotOverlay, Stale,
};

const PROGRAM_CHANNEL: usize = 1;
pub(crate) const COMPLETION_CHANNEL: usize = 2;

/// What a program sees of its rank.
pub struct Rank {
    pub node: Arc<JobNode>,
    pub catalog: Arc<CatalogSnapshot>,
    pub control_tree: Tree,
    /// The ranks that pin their fragments. The other members of the tree only relay.
    pub homes: NodeSet,
    pub priority: Priority,
    /// Has the pinned tables.
    pub local: LocalContext,
    /// False on a relay, and if the snapshot includes uncommitted writes. Then nothing that is
    /// derived from it is worth keeping.
    pub is_snapshot_committed: bool,
    /// Whether the rank reads a retained snapshot, which may be days old.
    pub is_snapshot_retained: bool,
    /// Whether an earlier job has run the same program on the same snapshot.
    pub is_resumption: bool,
    /// `None` on a relay.
    pub(crate) pin: Option<RetainedPin>,
    pub(crate) retained: Option<Arc<RetainedRank>>,
    /// Only in a member of a group.
    shared_work: Option<SharedWork>,
    /// This and `events` are set only on the coordinator.
    pub(crate) overlay: Option<SnapshotOverlay>,
    events: Option<mpsc::UnboundedSender<RootEvent>>,
}

/// What only the coordinator's rank is given.
pub(crate) struct RootInput {
    pub program: oneshot::Receiver<Bytes>,
    pub overlay: Option<SnapshotOverlay>,
    pub events: mpsc::UnboundedSender<RootEvent>,
    /// One for each of the header's members.
    pub members: Vec<RootInput>,
}

/// What started a rank.
#[derive(Default)]
pub(crate) struct Origin {
    pub root: Option<RootInput>,
    /// The node that runs the parent, and has sent the header.
    pub parent_host: Option<NodeId>,
    pub membership: Option<Membership>,
}

pub(crate) enum RootEvent {
    /// The early ranks have pinned, and the others pin after the start of the stopwatch.
    EarlyPinned(Stopwatch),
    Pinned {
        report: PinReport,
        logical_time: u32,
    },
    Answered {
        rows: Relation,
        logical_time: u32,
    },
    Profiled(Bytes),
    Finished,
}

impl Rank {
    pub fn id(&self) -> NodeId {
        self.local.rank
    }

    /// Whether the rank has pinned fragments, and is not only a relay.
    pub fn is_pinned(&self) -> bool {
        self.homes.contains(self.id()) && !self.local.tables.is_empty()
    }

    /// Dropping either rank cancels the operators of both.
    pub(crate) fn duplicate(&self) -> Self {
        Self {
            node: self.node.clone(),
            catalog: self.catalog.clone(),
            control_tree: self.control_tree.clone(),
            homes: self.homes.clone(),
            local: self.local.clone(),
            pin: self.pin.clone(),
            retained: self.retained.clone(),
            shared_work: self.shared_work.clone(),
            overlay: self.overlay.clone(),
            events: self.events.clone(),
            ..*self
        }
    }

    /// Passes the job's result to the coordinator. Does nothing on other ranks.
    pub fn deliver_answer(&self, rows: Relation, logical_time: u32) {
        self.emit_event(RootEvent::Answered { rows, logical_time });
    }

    /// Passes the program's measurements to the coordinator, which waits for them after the answer
    /// only if it waits for the job's completion.
    pub fn deliver_profile(&self, profile: Bytes) {
        self.emit_event(RootEvent::Profiled(profile));
    }

    /// Ends the job with a failure that every rank knows of, so that only one reports it.
    pub async fn fail_on_coordinator<T>(&self, failure: Failure) -> JobResult<T> {
        if self.events.is_some() { Err(failure) } else { std::future::pending().await }
    }

    /// Keeps the unfinished `work` for the job's next generation if a fault has ended this one, and
    /// otherwise drops it.
    pub fn suspend_work(&self, work: impl Any + Send) {
        if let Some(retained) = &self.retained {
            retained.suspend_work(Box::new(work));
        }
    }

    /// Returns work that an earlier generation has suspended. It read the same snapshot.
    pub fn take_suspended_work<T: Any>(&self, is_match: impl Fn(&T) -> bool) -> Option<T> {
        self.retained.as_ref()?.take_suspended_work(is_match)
    }

    /// Keeps the small `result` of a long computation on the fragment's other copies, so that the
    /// loss of this host does not repeat that. `name` must cover all its inputs but the snapshot.
    pub fn replicate_result(&self, name: Digest, result: Bytes) {
        if let Some(retained) = &self.retained {
            retained.replicate_result(&self.node, name, result);
        }
    }

    pub fn has_replicated_results(&self) -> bool {
        self.retained.as_ref().is_some_and(|retained| retained.has_results())
    }

    /// Returns what an earlier host of this rank has passed to [`Self::replicate_result`].
    pub fn find_replicated_result(&self, name: &Digest) -> Option<Bytes> {
        self.retained.as_ref()?.find_result(name)
    }

    /// Returns the work that entry `index` of [`crate::GroupOptions::shared_work`] names, or `None` outside
    /// a group. The first member to ask for it calls `start_work`, with a rank and a channel that outlast
    /// that member, and with the merged argument of all members.
    pub fn share_work<T: Any + Clone + Send>(
        &self,
        index: usize,
        start_work: impl FnOnce(Arc<Self>, Communicator, &[u8]) -> T,
    ) -> Option<T> {
        self.shared_work.as_ref()?.open_work(index, start_work)
    }

    /// Returns a payload that this node has lately sent or received in any job.
    pub fn find_cached_payload(&self, digest: &Digest) -> Option<Bytes> {
        self.node.messages.find_payload(digest)
    }

    pub(crate) fn emit_event(&self, event: RootEvent) {
        if let Some(events) = &self.events {
            if matches!(event, RootEvent::Pinned { .. } | RootEvent::Answered { .. }) {
                record_answer();
            }
            // The coordinator stops listening once it has the answer.
            events.send(event).ok();
        }
    }
}

impl Drop for Rank {
    fn drop(&mut self) {
        self.local.is_cancelled.store(true, Relaxed);
    }
}

/// One run of a rank.
struct RankTask {
    node: Arc<JobNode>,
    job: JobId,
    rank: NodeId,
    header: Header,
    parent_host: Option<NodeId>,
    membership: Option<Membership>,
    /// The outbox and the children, once the header has been forwarded to them.
    started_children: Mutex<Option<(Arc<MeshOutbox>, Vec<NodeId>)>>,
    confirmation: PinConfirmation,
    /// `None` if no job can resume this one.
    retained: Option<Arc<RetainedRank>>,
    record: Arc<RankRecord>,
    load: Box<dyn RankLoad>,
}

/// Returns false if the rank has started or ended before.
pub(crate) fn start_rank(
    node: &Arc<JobNode>,
    job: JobId,
    rank: NodeId,
    header: Header,
    logical_time: u32,
    Origin { root, parent_host, membership }: Origin,
) -> bool {
    let timeout = Duration::from_secs(header.timeout_seconds.into());
    let Some((mailbox, abort)) = node.registry.start_rank(job, rank, timeout) else { return false };
    let is_own_rank = rank == node.id;
    if is_own_rank {
        node.retries.record_start(job);
    }
    tracing::trace!(?job, ?rank, host = ?node.id, "starting a rank");
    let (cost, is_fenced) = match is_own_rank {
        true => (header.cost, header.pin_schedule.is_some()),
        false => (CostClass::NONE, false),
    };
    let task = RankTask {
        node: node.clone(),
        job,
        rank,
        retained: (header.get_generation(job))
            .map(|generation| node.retained_ranks.open_rank(generation.snapshot, rank)),
        header,
        parent_host,
        membership,
        started_children: Mutex::default(),
        confirmation: PinConfirmation::default(),
        record: node.traces.open_record(job.to_flow(), rank),
        load: node.load.clone().record_rank(job, cost, is_fenced),
    };
    if let Some(Membership { carrier, catalog, control_tree, .. }) = &task.membership {
        task.record.pin_flow.get_or_init(|| carrier.to_flow());
        // The carrier starts the children, even if this rank is aborted before it runs.
        task.open_outbox(task.header.clone(), catalog, control_tree);
    }
    let link_state_version = node.mesh.get_link_state().get_version();
    node.spawn_task(async move {
        let mut run = Box::pin(async {
            let recorder = task.record.recorder.clone();
            let run = recorder.record_future(task.run(mailbox, logical_time, root));
            let result =
                catch_panic(job.get_priority().create_compute_owner().enclose_future(run)).await;
            let result = result.unwrap_or_else(|error| Err(error.into()));
            result.inspect_err(|failure| report_failure(&task.node, job, failure.clone()))
        });
        let parent_hosts = NodeSet::from_iter(parent_host);
        let get_link_state = |_| task.node.mesh.get_link_state();
        let (is_complete, may_resume) = tokio::select! {
            biased;
            () = abort.cancelled() => (false, false),
            outcome = tokio::time::timeout(timeout, &mut run) => {
                (outcome == Ok(Ok(())), outcome == Ok(Err(Failure::DISCONNECTED)))
            }
            host = wait_for_lost_host(&task.node, &parent_hosts, get_link_state) => {
                report_failure(&task.node, job, Failure::DISCONNECTED);
                (false, host != job.get_coordinator())
            }
        };
        let may_unfence = !task.confirmation.is_awaiting_release();
        let end = RankEnd { is_complete, may_unfence, may_resume };
        let end = task.node.registry.end_rank(job, rank, end);
        if let Some(retained) = &task.retained {
            retained.end_generation(job, end.may_resume);
        }
        drop(run);
        task.node.traces.close_record(&task.record, is_complete);
        if is_own_rank {
            // The flood of a fault precedes the aborts that it causes.
            let has_mesh_changed =
                task.node.mesh.get_link_state().get_version() != link_state_version;
            task.node.retries.record_end(job, !is_complete && has_mesh_changed);
        }
        if !is_complete {
            task.abort_subtree(end);
        }
    });
    true
}

impl RankTask {
    async fn run(
        &self,
        mailbox: Arc<Mailbox>,
        logical_time: u32,
        root: Option<RootInput>,
    ) -> JobResult<()> {
        let (node, header) = (&self.node, &self.header);
        let (program, overlay, events, member_roots) = match root {
            Some(root) => (Some(root.program), root.overlay, Some(root.events), root.members),
            None => Default::default(),
        };
        let (catalog, control_tree) = self.decode_tree().await?;
        let mut members = None;
        if self.membership.is_none() {
            let mut header = header.clone();
            if header.members.is_some() {
                let (position, tree) =
                    ((self.job, self.rank, logical_time), (&catalog, &control_tree));
                members = Some(start_members(
                    node,
                    &mut header,
                    position,
                    tree,
                    member_roots,
                    self.parent_host,
                ));
            }
            self.open_outbox(header, &catalog, &control_tree);
        }
        let outbox = self.forward_header(&control_tree, logical_time);
        let _run_guard = self.begin_generation(&control_tree).await?;
        let communicator = Communicator::new(self.rank, outbox, mailbox);
        communicator.advance_clock(logical_time);

        let local = LocalContext::new(
            self.rank,
            catalog.topology.get_name(self.rank),
            node.resources.clone(),
        );
        let mut rank = Rank {
            node: node.clone(),
            catalog,
            control_tree,
            homes: header.homes.clone(),
            priority: self.job.get_priority(),
            pin: None,
            local,
            is_snapshot_committed: false,
            is_snapshot_retained: header.snapshot_access.get_read_id().is_some(),
            is_resumption: header.is_resumption(),
            retained: self.retained.clone(),
            overlay: overlay.clone(),
            shared_work: None,
            events,
        };
        let mut round = PinRound::new(communicator.open_channel(PIN_CHANNEL), &rank.control_tree);
        let (tree, program_channel) =
            (rank.control_tree.clone(), communicator.open_channel(PROGRAM_CHANNEL));
        let payload = async {
            if let Some(membership) = &self.membership
                && let Some(payload) = membership.wait_for_program().await
            {
                return Ok(payload);
            }
            receive_program(&program_channel, &tree, program).await
        };
        if let Some(members) = members {
            return self.run_carrier(rank, round, members, payload, &program_channel).boxed().await;
        }
        // The program is forwarded while the rank waits to pin. It may follow only after the pins.
        let mut payload = pin!(maybe_done(payload));
        let pinning = async {
            let Some(membership) = &self.membership else {
                let (report, fence, _) = self.pin_fragments(&mut rank, &mut round, overlay).await?;
                return JobResult::Ok((round.get_logical_time(), Some((report, fence))));
            };
            Ok((self.adopt_pins(&mut rank, record_pin(membership.wait_for_pins()).await), None))
        };
        let (pin_time, own_pins) = tokio::select! {
            biased;
            pinned = pinning => pinned?,
            never = async { payload.as_mut().await; pending().await } => never,
        };
        // The completion does not wait for the release, so it leaves with the rank's last rows.
        let complete_program = async {
            payload.as_mut().await;
            let payload = payload.as_mut().take_output().expect("the future has completed")?;
            program_channel.advance_clock(pin_time);
            let dictionary = run_program(&rank, &program_channel, &payload).await?;
            let channel = communicator.open_channel(COMPLETION_CHANNEL);
            channel.advance_clock(program_channel.get_logical_time());
            let costs = channel.receive_from_children::<CostClass>(&rank.control_tree).await?;
            if let Some(dictionary) = dictionary {
                node.programs.record_receivers(
                    dictionary,
                    tree.list_members(),
                    self.rank == tree.root,
                );
            }
            let times = self.record.recorder.lock_log().times;
            let own_cost = CostClass::measure_rank(&rank, self.job, times);
            let cost = costs.into_iter().fold(own_cost, |cost, (_, other)| cost.max(other));
            node.traces.close_record(&self.record, true);
            match rank.control_tree.get_parent(self.rank) {
                Some(parent) => channel.send(parent, &cost),
                None => {
                    self.load.record_cost(cost);
                    rank.emit_event(RootEvent::Finished)
                }
            }
            Ok(())
        };
        let confirm_pins = async {
            let Some((report, fence)) = own_pins else { return Ok(()) };
            self.confirm_pins(&rank, round, report, fence).await
        };
        tokio::try_join!(biased; confirm_pins, complete_program).map(drop)
    }

    async fn run_carrier(
        &self,
        mut rank: Rank,
        mut round: PinRound,
        members: Members,
        payload: impl Future<Output = JobResult<Bytes>>,
        channel: &Communicator,
    ) -> JobResult<()> {
        let share_programs = async {
            let (bundle, dictionary) = decompress_program(&self.node, &payload.await?).await?;
            members.share_bundle(decode_message(&bundle.bytes)?);
            Ok(dictionary)
        };
        let share_pins = async {
            let (report, fence, pin) = self.pin_fragments(&mut rank, &mut round, None).await?;
            let (rank, channel) = (Arc::new(rank), channel.detach_clock());
            channel.advance_clock(round.get_logical_time());
            let run_members =
                members.share_snapshot(GroupSnapshot::new(rank.clone(), pin, channel));
            tokio::try_join!(biased; self.confirm_pins(&rank, round, report, fence), run_members.map(Ok))?;
            JobResult::Ok(rank)
        };
        let (dictionary, rank) = tokio::try_join!(biased; share_programs, share_pins)?;
        if let Some(dictionary) = dictionary {
            self.node.programs.record_receivers(
                dictionary,
                rank.control_tree.list_members(),
                rank.events.is_some(),
            );
        }
        rank.emit_event(RootEvent::Finished);
        Ok(())
    }

    async fn decode_tree(&self) -> JobResult<(Arc<CatalogSnapshot>, Tree)> {
        if let Some(Membership { catalog, control_tree, .. }) = &self.membership {
            return Ok((catalog.clone(), control_tree.clone()));
        }
        let catalog = self.node.catalog.wait_for_version(self.header.catalog_version).await;
        let catalog = catalog.map_err(|_| Failure::DISCONNECTED)?;
        if catalog.topology_version != self.header.topology_version {
            return Err(Stale::Catalog(catalog.version).into());
        }
        let control_tree = self.node.trees.decode_tree(&self.header.control_tree, &catalog)?;
        Ok((catalog, control_tree))
    }

    async fn confirm_pins(
        &self,
        rank: &Rank,
        round: PinRound,
        report: PinReport,
        fence: Option<CountedFence>,
    ) -> JobResult<()> {
        self.confirmation.confirm_pins(rank, round, report, fence).await?;
        self.load.record_release();
        Ok(())
    }

    /// Gives `rank` its tables of the carrier's pin. Returns the logical time of that pin.
    fn adopt_pins(&self, rank: &mut Rank, shared_work: SharedWork) -> u32 {
        if let Some(mut pin) = shared_work.snapshot.pin.clone() {
            pin.tables.retain(|table, _| self.header.tables.contains(table));
            let row_count = pin.tables.values().map(|rows| rows.count_live_rows()).sum();
            update_log(|log, _| log.pinned_row_count = row_count);
            (rank.local.tables, rank.is_snapshot_committed) = (pin.tables.clone(), true);
            self.retained.iter().for_each(|retained| retained.set_pin(pin.clone()));
            rank.pin = Some(pin);
        }
        rank.shared_work.insert(shared_work).snapshot.get_logical_time()
    }

    async fn begin_generation(&self, tree: &Tree) -> JobResult<Option<OwnedMutexGuard<()>>> {
        let Self { node, job, rank, header, retained, .. } = self;
        let Some((retained, generation)) = retained.as_ref().zip(header.get_generation(*job))
        else {
            return Ok(None);
        };
        let children = tree.list_children(*rank).into_iter();
        let children = children.map(|child| (child, header.get_host(child))).collect();
        retained.begin_generation(node, *job, generation.number, children).await.map(Some)
    }

    fn open_outbox(&self, header: Header, catalog: &CatalogSnapshot, tree: &Tree) {
        let outbox = MeshOutbox::new(self.node.clone(), self.job, header, catalog.topology.clone());
        let children = tree.list_children(self.rank);
        self.node.registry.set_peers(self.job, self.rank, tree, &self.header);
        self.record.set_peers(tree.get_parent(self.rank), &children, &self.header.hosts);
        *self.started_children.lock() = Some((Arc::new(outbox), children));
    }

    /// The header of a member is part of its carrier's.
    fn forward_header(&self, tree: &Tree, logical_time: u32) -> Arc<MeshOutbox> {
        let (outbox, children) = self.started_children.lock().clone().expect("the outbox is open");
        if let Some(parent) = tree.get_parent(self.rank) {
            record_receive(parent, MessageKey::START, self.record.recorder.start_time, true);
        }
        for child in children {
            record_send(child, MessageKey::START, self.header.control_tree.len());
            if self.membership.is_none() {
                outbox.send_start(child, logical_time);
            }
        }
        outbox
    }

    async fn pin_fragments(
        &self,
        rank: &mut Rank,
        round: &mut PinRound,
        overlay: Option<SnapshotOverlay>,
    ) -> JobResult<(PinReport, Option<CountedFence>, Option<RetainedPin>)> {
        let (node, header) = (&self.node, &self.header);
        let mut lease = None;
        if let Some(schedule) = &header.pin_schedule {
            let is_early = schedule.is_early(&rank.control_tree, self.rank);
            if !is_early && !schedule.early_roots.is_empty() {
                let announce_start = || rank.emit_event(RootEvent::EarlyPinned(Stopwatch::start()));
                round.wait_for_early_pins(schedule, &rank.control_tree, announce_start).await?;
            }
            lease = Some(schedule.get_lease(is_early));
        }
        if !header.homes.contains(self.rank) {
            return Ok((
                PinReport { row_counts: vec![0; header.tables.len()], ..PinReport::default() },
                None,
                None,
            ));
        }
        // A loss may be recorded or resolved during the pin, and the coordinator may skip both changes.
        let is_incomplete =
            || node.catalog.get_snapshot().list_incomplete_homes().contains(self.rank);
        let was_incomplete = is_incomplete();
        let (pin, fence) = record_pin(self.obtain_pin(lease)).await?;
        let incomplete_homes =
            Vec::from_iter((was_incomplete || is_incomplete()).then_some(self.rank));
        let (mut tables, mut row_summaries) = (BTreeMap::new(), BTreeMap::new());
        for (table, mut snapshot) in pin.tables.clone() {
            if header.summarizes_rows
                && let Some(summary) = crate::RowSummary::from_snapshot(&snapshot)
            {
                row_summaries.insert((table, self.rank), summary);
            }
            if let Some(apply_overlay) = overlay.clone() {
                let apply = move || apply_overlay(table, Arc::unwrap_or_clone(snapshot));
                snapshot = Arc::new(run_compute(apply).await?);
            }
            tables.insert(table, snapshot);
        }
        let report = PinReport {
            pin_count: 1,
            incomplete_homes,
            row_summaries,
            catalog_version: node.catalog.get_snapshot().version,
            row_counts: header.tables.iter().map(|table| tables[table].count_live_rows()).collect(),
            replica_reads: Vec::from_iter(
                (self.rank != node.id)
                    .then(|| (self.rank, node.store.get_time_since_home_contact(self.rank))),
            ),
        };
        update_log(|log, _| log.pinned_row_count = report.row_counts.iter().sum());
        (rank.local.tables, rank.pin) = (tables, Some(pin.clone()));
        rank.is_snapshot_committed = overlay.is_none();
        Ok((report, fence, Some(pin)))
    }

    async fn obtain_pin(
        &self,
        lease: Option<Duration>,
    ) -> JobResult<(RetainedPin, Option<CountedFence>)> {
        let Self { node, header, retained, .. } = self;
        if header.is_resumption() {
            let pin = retained.as_ref().and_then(|retained| retained.get_pin());
            return Ok((pin.ok_or(Fault::SnapshotLost)?, None));
        }
        let pin = node.pin_rows(header.snapshot_access, self.rank, &header.tables, lease);
        let pin = pin.await.map_err(|error| {
            if error.state == SqlState::UNAVAILABLE {
                Failure::from(Fault::Unreadable(self.rank))
            } else {
                error.into()
            }
        })?;
        pin.fence.narrow(&header.read_filter);
        let fence = CountedFence { _fence: pin.fence, _token: node.fence_token.clone(), lease };
        let pin = RetainedPin::new(pin.position, pin.snapshots);
        retained.iter().for_each(|retained| retained.set_pin(pin.clone()));
        Ok((pin, Some(fence)))
    }

    fn abort_subtree(&self, end: RankEnd) {
        if !end.may_unfence {
            self.confirmation.retain_fence(&self.node, self.job);
        }
        self.node.mesh.cancel_flow(self.job.to_flow());
        if let Some((outbox, children)) = self.started_children.lock().take() {
            children.into_iter().for_each(|child| outbox.send_abort(child, end));
        }
    }
}

async fn receive_program(
    channel: &Communicator,
    tree: &Tree,
    root_program: Option<oneshot::Receiver<Bytes>>,
) -> JobResult<Bytes> {
    let payload = match root_program {
        Some(receiver) => Some(receiver.await.map_err(|_| Failure::DISCONNECTED)?),
        None => None,
    };
    Ok(channel.broadcast_bytes(tree, payload).await?)
}

async fn decompress_program(
    node: &JobNode,
    payload: &Bytes,
) -> JobResult<(Program, Option<NewDictionary>)> {
    let fetch_dictionary =
        |digest| node.mesh.fetch_from_neighbours(JobRequest::FetchDictionary(digest));
    node.programs.decompress_program(payload, fetch_dictionary).await
}

async fn run_program(
    rank: &Rank,
    channel: &Communicator,
    payload: &Bytes,
) -> JobResult<Option<NewDictionary>> {
    let (program, dictionary) = decompress_program(&rank.node, payload).await?;
    let runner = rank.node.runner.get().and_then(Weak::upgrade).ok_or(Failure::DISCONNECTED)?;
    runner.run_program(program, rank, channel).await?;
    Ok(dictionary)
}
