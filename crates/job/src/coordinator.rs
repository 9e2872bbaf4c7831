//! Starts a job and decides whether its result is valid.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::CatalogSnapshot;
use cutwise_operators::Relation;
use cutwise_runtime::sleep_excluding_pauses;
use cutwise_segment::TableSnapshot;
use cutwise_storage::ReadFilter;
use cutwise_topology::Tree;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::group::{GroupOptions, join_group};
use crate::leases::Leases;
use crate::liveness::wait_for_lost_host;
use crate::mesh_view::ReplicaHosts;
use crate::outbox::TICK_SECONDS;
use crate::pin_schedule::PinSchedule;
use crate::pins::PinReport;
use crate::rank::{Origin, RootEvent, RootInput, start_rank};
use crate::registry::RankEnd;
use crate::resumption::{Resumption, RetainedSnapshot};
use crate::retained::{ANNOUNCEMENT_INTERVAL, Announcement, Generation, announce_retention};
use crate::snapshots::SnapshotAccess;
use crate::wire::{Header, PinSource};
use crate::{Failure, Fault, JobId, JobNode, JobResult, Program, Stale, is_binding_valid};

/// About the size of a header with its packet.
const HEADER_BYTES: f64 = 300.0;
/// A write waits for the longest of the fences that it meets, so an intermittent link counts with about
/// half of its longest stall. A message meets half a stall on average, and the delay is half of that.
const STALL_PER_MEAN_DELAY: u32 = 3;
/// A suspicion may be false, so it ends only a job that is younger than this.
const MAX_DISCARDED_TIME: Duration = Duration::from_secs(3);
/// A younger job is not worth the messages that retain its snapshot, and starts again after a fault.
const ANNOUNCEMENT_AGE: Duration = Duration::from_millis(600);
const CHEAP_ANNOUNCEMENT_AGE: Duration = Duration::from_secs(2);
const CHEAP_AGE_PER_PIN_TIME: u32 = 8;
/// The other copies keep a version for little longer than this.
const MAX_ANNOUNCEMENT_AGE: Duration = Duration::from_secs(3);

/// Applies a transaction's uncommitted writes to a pinned table of the coordinator's fragment.
/// Added rows must have row ids above those of every committed row.
pub type SnapshotOverlay =
    Arc<dyn Fn(TableId, TableSnapshot) -> Result<TableSnapshot> + Send + Sync>;

pub struct Job<'a> {
    pub catalog: &'a CatalogSnapshot,
    /// Its members are the ranks of the job.
    pub control_tree: &'a Tree,
    pub hosts: ReplicaHosts,
    pub homes: NodeSet,
    /// Each table to pin, with the row count above which the program is not worth running.
    pub tables: Vec<(TableId, u64)>,
    /// The replicated tables of the program, which are not among `tables`.
    pub replicated_read: Option<Arc<cutwise_replicated::ReplicatedRead>>,
    pub view_names: &'a [String],
    /// Whether the fragments' snapshots must be consistent with each other.
    pub is_fenced: bool,
    /// The snapshots are consistent only in the rows that this accepts. Use the default, which accepts
    /// all, if a later statement may read them.
    pub read_filter: ReadFilter,
    pub resumption: Resumption,
    /// Whether a rank sends a digest in place of a payload that the receiver has.
    pub caches_messages: bool,
    /// Whether each rank reports a summary of its pinned rows.
    pub summarizes_rows: bool,
    pub cost: crate::CostClass,
    pub program: Program,
    /// Equal for programs that differ little, so that one compresses the other.
    pub shape: u32,
    pub overlay: Option<SnapshotOverlay>,
    pub timeout: Duration,
    /// Whether to wait, after the answer, until every rank has finished.
    pub waits_for_completion: bool,
    /// `None` if the job shares its pins with no other.
    pub group: Option<GroupOptions>,
}

#[derive(Default)]
pub struct JobOutput {
    pub rows: Relation,
    pub profile: Option<Bytes>,
    /// The network time of the critical path.
    pub logical_seconds: f64,
    pub replica_reads: Vec<(NodeId, Option<Duration>)>,
    pub incomplete_homes: Vec<NodeId>,
    pub row_summaries: crate::RowSummaries,
}

/// Aborts the job on every rank when it is dropped, unless the job has succeeded.
pub(crate) struct AbortGuard<'a> {
    node: &'a JobNode,
    id: JobId,
    /// `None` once the job has succeeded.
    end: Option<RankEnd>,
}

impl<'a> AbortGuard<'a> {
    pub fn new(node: &'a JobNode, id: JobId) -> Self {
        Self { node, id, end: Some(RankEnd::abort(true)) }
    }

    pub fn record_result<T>(&mut self, result: &JobResult<T>) {
        match result {
            Ok(_) => self.end = None,
            Err(Failure::Fault(Fault::Disconnected)) => self.end = Some(RankEnd::interrupt(true)),
            Err(_) => {}
        }
    }
}

impl Drop for AbortGuard<'_> {
    fn drop(&mut self) {
        if let Some(end) = self.end {
            self.node.registry.end_rank(self.id, self.node.id, end);
        }
    }
}

/// What the earlier attempts of a query decide about a job.
pub(crate) struct JobAttempt {
    pub id: JobId,
    /// Whether the program is sent only after the pins are valid. That adds a round trip, but the
    /// job's own work cannot delay its pins, and an expired lease discards no work.
    pub pins_first: bool,
    /// The snapshot that the job resumes, if any. The job stores its own once that is retained.
    pub snapshot: Arc<Mutex<Option<RetainedSnapshot>>>,
    pub snapshot_access: SnapshotAccess,
}

pub(crate) async fn run_job(
    node: &Arc<JobNode>,
    job: Job<'_>,
    attempt: JobAttempt,
) -> JobResult<JobOutput> {
    let mut guard = AbortGuard::new(node, attempt.id);
    let result = coordinate_job(node, job, attempt).await;
    guard.record_result(&result);
    result
}

async fn coordinate_job(
    node: &Arc<JobNode>,
    job: Job<'_>,
    JobAttempt { id, pins_first, snapshot, snapshot_access }: JobAttempt,
) -> JobResult<JobOutput> {
    let ranks = job.control_tree.list_members();
    if !job.homes.is_subset(&ranks) {
        // A host became unreachable between its choice and the planning.
        return Err(Failure::DISCONNECTED);
    }
    let link_state = node.mesh.get_link_state();
    let (pin_source, start_time) = match &mut *snapshot.lock() {
        Some(snapshot) => {
            let Generation { number, repetition_count, .. } = &mut snapshot.generation;
            *number += 1;
            *repetition_count = if snapshot.hosts == job.hosts { *repetition_count + 1 } else { 0 };
            snapshot.evicted_ranks = NodeSet::new();
            (snapshot.hosts, snapshot.link_state) = (job.hosts.clone(), link_state.clone());
            (PinSource::Retained(snapshot.generation), snapshot.start_time)
        }
        None if job.resumption != Resumption::Never && ranks.len() > 1 => {
            (PinSource::NewRetained, Instant::now())
        }
        None => (PinSource::New, Instant::now()),
    };
    let header = job.build_header(node, pin_source, snapshot_access, pins_first)?;
    let generation = header.get_generation(id);
    let mut announcement_time = start_time + job.get_announcement_age(node.pin_time.get_average());
    let retain_snapshot = || {
        let Some(generation) = generation else { return };
        let mut snapshot = snapshot.lock();
        let snapshot = snapshot.get_or_insert_with(|| RetainedSnapshot {
            generation,
            announcement_count: 0,
            start_time,
            topology_version: job.catalog.topology_version,
            control_tree: job.control_tree.clone(),
            homes: job.homes.clone(),
            hosts: job.hosts.clone(),
            evicted_ranks: NodeSet::new(),
            link_state: link_state.clone(),
        });
        snapshot.announcement_count += 1;
        let announcement =
            Announcement { snapshot: generation.snapshot, number: snapshot.announcement_count };
        announce_retention(node, id, announcement, node.id);
    };
    let payload = node.programs.compress_program(&job.program, job.shape, &ranks).await?;
    let (program_sender, program) = oneshot::channel();
    let mut unsent_program = Some((program_sender, payload.clone()));
    let (events, mut root_events) = mpsc::unbounded_channel();
    let mut reported_failure = node.registry.coordinate_job(id);
    let hosts = ranks.iter().map(|rank| header.get_host(rank)).collect();
    let choose_link_state = |_| match start_time.elapsed() < MAX_DISCARDED_TIME {
        true => node.choose_link_state(job.catalog),
        false => node.mesh.get_link_state(),
    };
    let mut lost_host = std::pin::pin!(wait_for_lost_host(node, &hosts, choose_link_state));

    let root = RootInput { program, overlay: job.overlay.clone(), events, members: Vec::new() };
    let may_join = matches!(pin_source, PinSource::NewRetained)
        && matches!(snapshot_access, SnapshotAccess::Current)
        && job.is_fenced
        && !(job.summarizes_rows || job.overlay.is_some());
    let root = match job.group.as_ref().filter(|_| may_join) {
        Some(options) => {
            join_group(node, id, &header, &ranks, (options, pins_first), payload, root).await?
        }
        None => Some(root),
    };
    // The carrier checks the leases of a group.
    let mut leases = Leases::start(header.pin_schedule.as_ref().filter(|_| root.is_some()));
    if root.is_some() {
        job.group.iter().for_each(|options| _ = options.start_time.get_or_init(Instant::now));
        start_rank(node, id, node.id, header.clone(), 0, Origin { root, ..Origin::default() });
    }

    let mut output = JobOutput::default();
    let (mut is_pinned, mut is_answered, mut is_finished) =
        (false, false, !job.waits_for_completion);
    let mut end_time = 0;
    let mut time_limit = std::pin::pin!(sleep_excluding_pauses(job.timeout));
    while !(is_pinned && is_answered && is_finished) {
        if let Some((sender, payload)) = unsent_program.take_if(|_| is_pinned || !pins_first) {
            // If the root rank has ended, its failure is received below.
            sender.send(payload).ok();
        }
        tokio::select! {
            biased;
            failure = &mut reported_failure => return Err(failure.unwrap_or(Failure::DISCONNECTED)),
            () = &mut time_limit => {
                let message = format!("the query did not finish within its limit of {:?}", job.timeout);
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message).into());
            }
            event = root_events.recv() => match event.ok_or(Failure::DISCONNECTED)? {
                RootEvent::EarlyPinned(stopwatch) => leases.start_late_pins(stopwatch),
                RootEvent::Pinned { report, logical_time } => {
                    leases.end_pins(node)?;
                    job.validate_pins(&report)?;
                    job.validate_catalog(node, report.catalog_version).await?;
                    if !header.is_resumption() {
                        job.confirm_replicated_tables().await?;
                    }
                    (output.replica_reads, is_pinned) = (report.replica_reads, true);
                    output.incomplete_homes = report.incomplete_homes;
                    output.row_summaries = report.row_summaries;
                    end_time = end_time.max(logical_time);
                }
                RootEvent::Answered { rows, logical_time } => {
                    (output.rows, is_answered) = (rows, true);
                    end_time = end_time.max(logical_time);
                }
                RootEvent::Profiled(profile) => output.profile = Some(profile),
                RootEvent::Finished => is_finished = true,
            },
            () = leases.wait_for_expiry(), if !is_pinned => {
                leases.end_pins(node)?;
                return Err(Fault::LeaseExpired.into());
            }
            () = async { sleep_until(announcement_time).await }, if is_pinned && generation.is_some() => {
                retain_snapshot();
                announcement_time = Instant::now() + ANNOUNCEMENT_INTERVAL;
            }
            host = &mut lost_host => {
                tracing::debug!(job = ?id, ?host, "a host is lost");
                return Err(Failure::DISCONNECTED);
            }
        }
    }
    if job.resumption == Resumption::Forced && generation.is_some() {
        retain_snapshot();
        if let Some(snapshot) = &mut *snapshot.lock() {
            let is_evicted =
                |&rank: &NodeId| rank != node.id && node.draw_random().is_multiple_of(2);
            snapshot.evicted_ranks = ranks.iter().filter(is_evicted).collect();
        }
        // The announcement takes about as long as the job.
        tokio::time::sleep(start_time.elapsed()).await;
        return Err(Failure::DISCONNECTED);
    }
    output.logical_seconds = f64::from(end_time) * TICK_SECONDS;
    Ok(output)
}

impl Job<'_> {
    /// Returns the age at which the job's pins are retained. On slow links or under overload every job
    /// is old, and further messages do harm, so the age grows with the `pin_time`.
    fn get_announcement_age(&self, pin_time: Duration) -> Duration {
        let cheap_age = CHEAP_ANNOUNCEMENT_AGE.max(CHEAP_AGE_PER_PIN_TIME * pin_time);
        match self.resumption {
            Resumption::Forced => Duration::ZERO,
            _ if !self.cost.is_cheap() => ANNOUNCEMENT_AGE,
            _ if cheap_age <= MAX_ANNOUNCEMENT_AGE => cheap_age,
            _ => self.timeout,
        }
    }

    /// After `has_lease_expired`, the fences get the longest lease.
    fn build_header(
        &self,
        node: &JobNode,
        pin_source: PinSource,
        snapshot_access: SnapshotAccess,
        has_lease_expired: bool,
    ) -> JobResult<Header> {
        let topology = &self.catalog.topology;
        let (link_state, max_lease) = (node.mesh.get_link_state(), node.store.get_max_lease());
        let get_delay = |child, parent| {
            let link = topology.find_link(child, parent);
            let seconds = link.map_or(0.0, |link| {
                link.latency.as_secs_f64() + HEADER_BYTES / link.get_bytes_per_second()
            });
            let is_intermittent = link_state.is_link_intermittent(child, parent);
            let factor = if is_intermittent { STALL_PER_MEAN_DELAY } else { 1 };
            Duration::from_secs_f64(seconds) + factor * link_state.get_extra_delay(child, parent)
        };
        let pin_time = if has_lease_expired { max_lease } else { node.pin_time.get_average() };
        // A single pin is a snapshot by itself.
        let is_fenced = self.is_fenced
            && !matches!(pin_source, PinSource::Retained(_))
            && snapshot_access.get_read_id().is_none();
        let pin_schedule = (is_fenced && self.homes.len() > 1).then(|| {
            PinSchedule::new(self.control_tree, &self.homes, get_delay, pin_time, max_lease)
        });
        Ok(Header {
            catalog_version: self.catalog.version,
            topology_version: self.catalog.topology_version,
            control_tree: self.control_tree.encode(topology)?.into(),
            hosts: self.hosts.clone(),
            homes: self.homes.clone(),
            tables: self.tables.iter().map(|(table, _)| *table).collect(),
            pin_source,
            read_filter: (pin_schedule.as_ref())
                .map_or_else(Arc::default, |_| Arc::new(self.read_filter.clone())),
            snapshot_access,
            pin_schedule,
            timeout_seconds: u32::try_from(self.timeout.as_secs() + 2).unwrap_or(u32::MAX),
            caches_messages: self.caches_messages,
            summarizes_rows: self.summarizes_rows,
            cost: self.cost,
            members: None,
        })
    }

    fn validate_pins(&self, report: &PinReport) -> JobResult<()> {
        if report.pin_count != self.homes.len() {
            let message =
                format!("{} of {} fragments were pinned", report.pin_count, self.homes.len());
            return Err(Error::internal(message).into());
        }
        let mut row_counts = self.tables.iter().zip(&report.row_counts);
        match row_counts.find(|((_, max_row_count), row_count)| *row_count > max_row_count) {
            Some(((table, _), _)) => Err(Stale::Statistics(*table).into()),
            None => Ok(()),
        }
    }

    /// Fails if the catalog of some rank, at most `version`, gives the job another meaning. Each
    /// outage makes several versions that change only replica candidates and seals.
    async fn validate_catalog(&self, node: &JobNode, version: u64) -> JobResult<()> {
        if version <= self.catalog.version {
            return Ok(());
        }
        let tables: Vec<TableId> = self.tables.iter().map(|(table, _)| *table).collect();
        match node.catalog.wait_for_version(version).await {
            Ok(current)
                if current.topology_version == self.catalog.topology_version
                    && is_binding_valid(self.catalog, &current, &tables, self.view_names) =>
            {
                Ok(())
            }
            _ => Err(Stale::Catalog(version).into()),
        }
    }
}
