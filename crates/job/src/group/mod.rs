//! Lets the jobs that wait at one coordinator share a header, a tree, pins and fences.
//!
//! A *carrier* is a job whose program is the list of the members' short programs. Its header lists the *members*, and each of its ranks starts
//! a rank of each, on the carrier's pins. The list is complete before the first pin, so the snapshot has
//! every write that was acknowledged before any member's admission.
//!
//! A member remains a job, with its own flow, program, failure, abort, trace and resumption. Only the
//! failure of the carrier ends all of them. See journal/design/job-groups.md.

mod membership;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{Digest, encode_message};
use cutwise_storage::ReadFilter;
use cutwise_types::{NodeId, NodeSet, Result, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

pub(crate) use self::membership::{GroupSnapshot, Members, Membership, SharedWork, start_members};
use crate::coordinator::AbortGuard;
use crate::leases::Leases;
use crate::pins::PinReport;
use crate::rank::{Origin, RootEvent, RootInput, start_rank};
use crate::retained::RetainedPin;
use crate::snapshots::SnapshotAccess;
use crate::wire::{Header, PinSource};
use crate::{CostClass, Failure, Fault, JobId, JobNode, JobResult, Program, ProgramKind, Stale};

/// A group starts this long after the previous one for each rank that runs on the coordinator. So an
/// idle node delays no job, and groups grow with the load.
const INTERVAL_PER_RANK: Duration = Duration::from_millis(3);
/// Bounds the interval, unless that is less than half of the time of recent pins.
const MAX_INTERVAL: Duration = Duration::from_millis(120);
/// Bounds the header, which each hop forwards whole.
const MAX_MEMBER_COUNT: usize = 64;
/// A longer program travels in its own flow, so that it delays no other.
const MAX_BUNDLED_BYTES: usize = 1200;
/// The lists of programs compress each other, because they name the same dictionaries and trees.
const BUNDLE_SHAPE: u32 = 1;

/// Lets a job join a group.
#[derive(Clone)]
pub struct GroupOptions {
    /// Names the role and the settings. Only jobs with equal scopes share anything.
    pub scope: Digest,
    /// Each computation that the program passes to [`crate::Rank::share_work`].
    pub shared_work: Vec<WorkRequest>,
    /// Is set before the job's first pin. Until then, an identical statement may share the job.
    pub start_time: Arc<OnceLock<Instant>>,
}

#[derive(Clone)]
pub struct WorkRequest {
    /// Must cover all inputs but the snapshot, the control tree and `argument`.
    pub name: Digest,
    pub argument: Bytes,
    /// Returns an argument with which the work serves the requests of both arguments.
    pub merge_arguments: fn(&[u8], &[u8]) -> Result<Bytes>,
}

/// The program of a carrier.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bundle {
    /// The members' short programs, compressed.
    payloads: Vec<Bytes>,
    /// By label.
    work_arguments: Vec<Bytes>,
}

/// What a member's header does not have in common with its carrier's.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Member {
    pub job: JobId,
    pub cost: CostClass,
    pub tables: Vec<TableId>,
    /// For each of the member's `shared_work`, its index among the distinct names of the group.
    pub work_labels: Vec<u16>,
    /// The index of its program in the carrier's, unless the member sends it.
    pub program_index: Option<u8>,
}

struct Waiter {
    job: JobId,
    header: Header,
    options: GroupOptions,
    payload: Bytes,
    root: RootInput,
    /// Returns `root` to a job that has remained alone.
    reply: oneshot::Sender<Option<RootInput>>,
}

/// The jobs that have the same scope and ranks.
struct Queue {
    scope: Digest,
    /// See [`crate::coordinator::JobAttempt::pins_first`].
    pins_first: bool,
    /// That of the job which created the queue.
    header: Header,
    ranks: NodeSet,
    start_time: Instant,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
pub(crate) struct Groups {
    queues: Mutex<Vec<Arc<Mutex<Queue>>>>,
    member_count: AtomicU64,
    /// By rank. Only [`cutwise_runtime::PlantedFault::LateMember`] fills it.
    previous_pins: Mutex<BTreeMap<NodeId, RetainedPin>>,
}

impl JobNode {
    /// Returns how many of the jobs that this node has coordinated were members of a group.
    pub fn count_grouped_jobs(&self) -> u64 {
        self.groups.member_count.load(Relaxed)
    }
}

impl Header {
    fn may_share_pins(&self, other: &Self) -> bool {
        (self.catalog_version, &self.hosts, &self.homes)
            == (other.catalog_version, &other.hosts, &other.homes)
            && (self.timeout_seconds, self.caches_messages)
                == (other.timeout_seconds, other.caches_messages)
    }

    /// Returns the header of a `member` of this carrier.
    pub fn create_member_header(&self, member: &Member) -> Self {
        Self {
            catalog_version: self.catalog_version,
            topology_version: self.topology_version,
            control_tree: self.control_tree.clone(),
            hosts: self.hosts.clone(),
            homes: self.homes.clone(),
            tables: member.tables.clone(),
            pin_source: PinSource::NewRetained,
            snapshot_access: SnapshotAccess::Current,
            pin_schedule: None,
            read_filter: Arc::default(),
            timeout_seconds: self.timeout_seconds,
            caches_messages: self.caches_messages,
            summarizes_rows: false,
            cost: member.cost,
            members: None,
        }
    }
}

/// Returns `None` once `job` is a member of a group, whose carrier then starts its root rank and sends
/// it the pins. Returns `root` if the job must start by itself.
pub(crate) async fn join_group(
    node: &Arc<JobNode>,
    job: JobId,
    header: &Header,
    ranks: &NodeSet,
    (options, pins_first): (&GroupOptions, bool),
    payload: Bytes,
    root: RootInput,
) -> JobResult<Option<RootInput>> {
    let (reply, receiver) = oneshot::channel();
    {
        let (mut queues, now) = (node.groups.queues.lock(), Instant::now());
        let max_interval = MAX_INTERVAL.max(node.pin_time.get_average() / 2);
        queues.retain(|queue| {
            let queue = queue.lock();
            !queue.waiters.is_empty() || now < queue.start_time + max_interval
        });
        let shared_queue = queues.iter().find(|queue| {
            let queue = queue.lock();
            (queue.scope, queue.pins_first) == (options.scope, pins_first)
                && queue.ranks == *ranks
                && queue.header.may_share_pins(header)
                && queue.waiters.len() < MAX_MEMBER_COUNT
        });
        let Some(shared_queue) = shared_queue else {
            let (scope, header, ranks) = (options.scope, header.clone(), ranks.clone());
            let queue =
                Queue { scope, pins_first, header, ranks, start_time: now, waiters: Vec::new() };
            queues.push(Arc::new(Mutex::new(queue)));
            return Ok(Some(root));
        };
        let mut queue = shared_queue.lock();
        if queue.waiters.is_empty() {
            let interval = INTERVAL_PER_RANK * node.registry.count_ranks() as u32;
            let start_time = queue.start_time + interval.min(max_interval);
            queue.start_time = start_time.max(now);
            if start_time <= now {
                return Ok(Some(root));
            }
            node.spawn_task(start_group(node.clone(), shared_queue.clone(), start_time));
        }
        let (header, options) = (header.clone(), options.clone());
        queue.waiters.push(Waiter { job, header, options, payload, root, reply });
    }
    receiver.await.map_err(|_| Failure::DISCONNECTED)
}

async fn start_group(node: Arc<JobNode>, queue: Arc<Mutex<Queue>>, start_time: Instant) {
    sleep_until(start_time).await;
    let mut waiters = std::mem::take(&mut queue.lock().waiters);
    let (ranks, pins_first) = {
        let queue = queue.lock();
        (queue.ranks.clone(), queue.pins_first)
    };
    waiters.retain(|waiter| !waiter.reply.is_closed());
    if waiters.len() < 2 {
        waiters.into_iter().for_each(|waiter| drop(waiter.reply.send(Some(waiter.root))));
        return;
    }
    node.groups.member_count.fetch_add(waiters.len() as u64, Relaxed);
    let carrier = build_carrier(&waiters);
    let jobs = Vec::from_iter(waiters.iter().map(|waiter| waiter.job));
    let roots = waiters.into_iter().map(|waiter| {
        waiter.options.start_time.get_or_init(Instant::now);
        waiter.reply.send(None).ok();
        waiter.root
    });
    let id = node.job_ids.generate_id(jobs[0].get_priority());
    let mut guard = AbortGuard::new(&node, id);
    let result = coordinate_carrier(&node, id, carrier, &ranks, pins_first, roots.collect()).await;
    guard.record_result(&result);
    let failure = match result {
        Ok(()) => return,
        Err(
            failure @ (Failure::Fault(_) | Failure::Stale(Stale::Catalog(_) | Stale::Dictionary)),
        ) => failure,
        // The cause may be the table of another member, and a job that has failed often runs alone.
        Err(_) => Failure::DISCONNECTED,
    };
    node.registry.fail_coordinated_jobs(&jobs, &failure);
}

fn build_carrier(waiters: &[Waiter]) -> Result<(Header, Program)> {
    let (mut bundle, mut names, mut members) = (Bundle::default(), Vec::new(), Vec::new());
    for Waiter { job, header, options, payload, .. } in waiters {
        let mut work_labels = Vec::new();
        for WorkRequest { name, argument, merge_arguments } in &options.shared_work {
            let label = names.iter().position(|other| other == name).unwrap_or(names.len());
            match bundle.work_arguments.get_mut(label) {
                Some(merged) => *merged = merge_arguments(merged, argument)?,
                None => {
                    names.push(*name);
                    bundle.work_arguments.push(argument.clone());
                }
            }
            work_labels.push(label as u16);
        }
        let program_index = (payload.len() <= MAX_BUNDLED_BYTES).then(|| {
            bundle.payloads.push(payload.clone());
            bundle.payloads.len() as u8 - 1
        });
        let (job, cost, tables) = (*job, header.cost, header.tables.clone());
        members.push(Member { job, cost, tables, work_labels, program_index });
    }
    let tables = BTreeSet::from_iter(waiters.iter().flat_map(|waiter| &waiter.header.tables));
    let filters =
        waiters.iter().map(|Waiter { header, .. }| (&*header.read_filter, &header.tables[..]));
    let header = Header {
        read_filter: Arc::new(ReadFilter::unite_filters(&Vec::from_iter(filters))),
        tables: tables.into_iter().copied().collect(),
        pin_source: PinSource::New,
        cost: CostClass::NONE,
        members: Some(members),
        // The newest has the tree of the latest link state.
        ..waiters[waiters.len() - 1].header.clone()
    };
    Ok((header, Program { kind: ProgramKind::Empty, bytes: encode_message(&bundle) }))
}

/// Passes the pins to the members once they are valid, and returns when their root ranks have ended.
async fn coordinate_carrier(
    node: &Arc<JobNode>,
    id: JobId,
    carrier: Result<(Header, Program)>,
    ranks: &NodeSet,
    pins_first: bool,
    roots: Vec<RootInput>,
) -> JobResult<()> {
    let ((header, bundle), (sender, program)) = (carrier?, oneshot::channel());
    let payload = node.programs.compress_program(&bundle, BUNDLE_SHAPE, ranks).await?;
    let mut unsent_bundle = Some((sender, payload));
    let mut member_events = Vec::from_iter(roots.iter().map(|root| root.events.clone()));
    let (events, mut root_events) = mpsc::unbounded_channel();
    let mut reported_failure = node.registry.coordinate_job(id);
    let (mut leases, mut is_pinned) = (Leases::start(header.pin_schedule.as_ref()), false);
    let root = RootInput { program, overlay: None, events, members: roots };
    start_rank(
        node,
        id,
        node.id,
        header.clone(),
        0,
        Origin { root: Some(root), ..Origin::default() },
    );
    loop {
        if let Some((sender, payload)) = unsent_bundle.take_if(|_| is_pinned || !pins_first) {
            sender.send(payload).ok();
        }
        tokio::select! {
            biased;
            failure = &mut reported_failure => return Err(failure.unwrap_or(Failure::DISCONNECTED)),
            event = root_events.recv() => match event.ok_or(Failure::DISCONNECTED)? {
                RootEvent::EarlyPinned(stopwatch) => leases.start_late_pins(stopwatch),
                RootEvent::Pinned { report, logical_time } => {
                    leases.end_pins(node)?;
                    is_pinned = true;
                    for (member, events) in header.members.iter().flatten().zip(member_events.drain(..)) {
                        let report = select_tables(&report, &header.tables, &member.tables);
                        events.send(RootEvent::Pinned { report, logical_time }).ok();
                    }
                }
                RootEvent::Finished => return Ok(()),
                RootEvent::Answered { .. } | RootEvent::Profiled(_) => {}
            },
            () = leases.wait_for_expiry(), if !is_pinned => {
                leases.end_pins(node)?;
                return Err(Fault::LeaseExpired.into());
            }
        }
    }
}

/// Returns the part of the `report` on `tables` that concerns `selected_tables`.
fn select_tables(report: &PinReport, tables: &[TableId], selected_tables: &[TableId]) -> PinReport {
    let count_rows = |selected| {
        let mut row_counts = tables.iter().zip(&report.row_counts);
        row_counts.find(|(table, _)| *table == selected).map_or(0, |(_, &row_count)| row_count)
    };
    PinReport { row_counts: selected_tables.iter().map(count_rows).collect(), ..report.clone() }
}
