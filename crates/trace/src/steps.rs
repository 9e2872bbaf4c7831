//! What the coordinator of a query did, and the gathering of the query's trace.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::trace::{Microseconds, convert_to_microseconds};
use cutwise_transport::LinkState;
use cutwise_types::NodeId;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::{QueryTrace, TraceStore};

/// A job before the last attempt is gathered if it took this share of the query's time.
const MIN_GATHERED_SHARE: f64 = 0.25;
/// A node starts no gathering unasked once it has taken part in a burst of `MAX_BURST_COUNT`, and
/// then in one for each such interval. Overload makes the queries of every coordinator slow at once.
const GATHERING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_BURST_COUNT: u32 = 8;

/// A node, or with `peer` a link, that failed during an attempt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Suspect {
    pub node: NodeId,
    pub peer: Option<NodeId>,
}

/// Returns the nodes that have failed or fallen silent between two link states, and the other links
/// that have failed.
pub fn list_suspects(earlier: &LinkState, later: &LinkState) -> Vec<Suspect> {
    let list_failed_nodes =
        |state: &LinkState| state.list_outages().dead_nodes.union(state.get_suspected_nodes());
    let failed_nodes = list_failed_nodes(later);
    let is_observed = |node: NodeId| {
        let mut neighbours = later.get_topology().get_neighbours(node).iter();
        neighbours.any(|&neighbour| !failed_nodes.contains(neighbour))
    };
    // The nodes behind a failed one are unreachable too, but did not cause that.
    let nodes = failed_nodes.difference(&list_failed_nodes(earlier));
    let nodes =
        nodes.iter().filter(|&node| is_observed(node)).map(|node| Suspect { node, peer: None });
    let links = later.get_topology().get_links().iter().filter(|link| {
        earlier.is_link_up(link.source, link.target)
            && !later.is_link_up(link.source, link.target)
            && !failed_nodes.contains(link.source)
            && !failed_nodes.contains(link.target)
    });
    nodes.chain(links.map(|link| Suspect { node: link.source, peer: Some(link.target) })).collect()
}

/// A planning, a sizing pass, a wait or an attempt.
#[derive(Clone, Debug, Default)]
pub struct Step {
    /// Since the statement's start.
    pub start_time: Microseconds,
    /// `None` while the step runs.
    pub duration: Option<Microseconds>,
    pub description: String,
    /// The flow of the step's job, if the query's progress waited for that.
    pub flow: Option<u64>,
    pub is_attempt: bool,
    /// What made an attempt fail.
    pub suspects: Vec<Suspect>,
}

#[derive(Clone, Copy)]
pub struct StepIndex(usize);

/// When the budget of traces that no client has asked for is full again.
#[derive(Default)]
pub(crate) struct GatheringBudget(Mutex<Option<Instant>>);

impl GatheringBudget {
    pub fn try_acquire(&self) -> bool {
        let (mut full_time, now) = (self.0.lock(), Instant::now());
        let next_full_time = full_time.unwrap_or(now).max(now) + GATHERING_INTERVAL;
        let is_available = next_full_time <= now + GATHERING_INTERVAL * MAX_BURST_COUNT;
        if is_available {
            *full_time = Some(next_full_time);
        }
        is_available
    }
}

/// The coordinator's record of one query.
pub struct QueryRecorder {
    start_time: Instant,
    steps: Mutex<Vec<Step>>,
    trace: OnceCell<Arc<QueryTrace>>,
}

impl QueryRecorder {
    /// `start_time` is that of the statement.
    pub fn new(start_time: Instant) -> Arc<Self> {
        Arc::new(Self { start_time, steps: Mutex::default(), trace: OnceCell::new() })
    }

    /// Adds a step that has run from `start_time` until now.
    pub fn record_step(&self, start_time: Instant, description: String) -> StepIndex {
        let index = self.open_step(start_time, Step::default());
        self.close_step(index, description);
        index
    }

    /// Adds a step that lasts until [`Self::close_step`], or else until the query ends.
    pub fn open_step(&self, start_time: Instant, step: Step) -> StepIndex {
        let mut steps = self.steps.lock();
        steps.push(Step {
            start_time: convert_to_microseconds(start_time - self.start_time),
            ..step
        });
        StepIndex(steps.len() - 1)
    }

    pub fn close_step(&self, index: StepIndex, description: String) {
        let time = convert_to_microseconds(self.start_time.elapsed());
        self.update_step(index, |step| {
            (step.duration, step.description) = (Some(time - step.start_time), description);
        });
    }

    pub fn update_step(&self, index: StepIndex, update: impl FnOnce(&mut Step)) {
        update(&mut self.steps.lock()[index.0]);
    }

    pub fn list_steps(&self) -> Vec<Step> {
        self.steps.lock().clone()
    }

    /// Returns the trace if it has been gathered.
    pub fn get_trace(&self) -> Option<Arc<QueryTrace>> {
        self.trace.get().cloned()
    }

    /// Returns the trace of the query, which has ended after `duration`. Only the first call causes
    /// traffic, in `flow`, or without one at idle capacity.
    pub async fn gather_trace(
        &self,
        store: &TraceStore,
        duration: Duration,
        flow: Option<u64>,
    ) -> Arc<QueryTrace> {
        let gather_trace = async || {
            let (mut steps, duration) = (self.list_steps(), convert_to_microseconds(duration));
            steps.sort_by_key(|step| step.start_time);
            for step in &mut steps {
                step.duration.get_or_insert(duration - step.start_time);
            }
            let last_attempt = steps.iter().rposition(|step| step.is_attempt);
            let min_duration = (duration as f64 * MIN_GATHERED_SHARE) as Microseconds;
            let gather_job = async |(index, step): (usize, &Step)| {
                let is_relevant = Some(index) == last_attempt
                    || (step.duration >= Some(min_duration) && step.suspects.is_empty());
                store.gather_job(step.flow.filter(|_| is_relevant)?, self.start_time, flow).await
            };
            let jobs = join_all(Vec::from_iter(steps.iter().enumerate().map(gather_job))).await;
            Arc::new(QueryTrace { duration, steps, jobs, topology: store.mesh.get_topology() })
        };
        self.trace.get_or_init(gather_trace).await.clone()
    }

    /// Gathers the trace of a slow or failed query with idle capacity, before the ranks' records
    /// expire, and passes it to `handle_trace`. Does nothing if the node has gathered many lately.
    pub fn retain_trace(
        self: Arc<Self>,
        store: &Arc<TraceStore>,
        duration: Duration,
        handle_trace: impl FnOnce(&QueryTrace) + Send + 'static,
    ) {
        if self.steps.lock().iter().any(|step| step.is_attempt) && store.budget.try_acquire() {
            let gatherer = store.clone();
            store.spawn_task(async move {
                let trace = self.gather_trace(&gatherer, duration, None);
                if let Ok(trace) = cutwise_runtime::catch_panic(trace).await {
                    handle_trace(&trace);
                }
            });
        }
    }
}
