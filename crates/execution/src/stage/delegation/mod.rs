//! Moves a long pipeline from a busy or slow node to another copy of its fragment.
//!
//! Every pipeline starts on its rank's host, which measures it. If a copy would finish it sooner, that
//! copy gets the operators and their inputs, reads the pinned position, and returns the output. The rank
//! takes one output and continues, so no other rank can tell. After any failure it computes the output
//! itself. See journal/design/delegation.md.

mod protocol;
mod server;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cutwise_job::{FragmentVersion, JobId, JobNode, Priority, Rank};
use cutwise_operators::Relation;
use cutwise_runtime::encode_message;
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, Result};
use futures::future::{OptionFuture, join_all};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use self::protocol::{DelegatedPipeline, DelegationRequest, Offer, Outcome, decode_output};
pub(crate) use self::server::serve_delegations;
use super::backlog::Forecast;
use super::computation::{Computation, TimedOutput};
use super::{Backlog, BacklogEntry, Pipeline, Work};

/// How often a running pipeline compares its own node with the copies.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// The least time between two probes for one pipeline.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// A shorter pipeline overtakes the long ones on its own node.
const MIN_CPU_SECONDS: f64 = 0.04;
/// A pipeline that needs longer probes the copies even on a free core, because they may be faster.
const MIN_PROBED_SECONDS: f64 = 0.3;
/// A copy must be expected to finish this much earlier.
const MIN_GAIN_SECONDS: f64 = 0.1;
/// Bounds the links' bytes and the copies' memory that one node's delegations take.
const MAX_DELEGATION_COUNT: usize = 8;
/// A pipeline stays on its node after this many delegations have failed.
const MAX_ATTEMPT_COUNT: usize = 3;
/// An overloaded node admits a pipeline if a copy would delay it by less.
const MAX_FREE_WAIT_SECONDS: f64 = 3.0;
/// The rate at which inputs and outputs are assumed to travel: half of a link of 2 Mbit/s.
const BYTES_PER_SECOND: f64 = 125e3;
/// The size of rows in memory over their size in a message, before they are encoded.
const COMPRESSION_RATIO: usize = 6;
const MIN_MESSAGE_LIMIT_BYTES: usize = 128 << 10;
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A copy stops after this many times the time that the rank's own node was expected to take.
const TIMEOUT_FACTOR: f64 = 3.0;
const MIN_TIMEOUT: Duration = Duration::from_secs(5);
/// In [`DelegationMode::All`], the rank's own run starts this long after that of the copy.
const FORCED_HEAD_START: Duration = Duration::from_millis(250);
const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DelegationMode {
    Off,
    On,
    /// Every pipeline that scans a fragment runs on a copy first. That only adds round trips, so it is
    /// for tests, whose pipelines are short (journal/design/delegation.md).
    All,
}

/// What the delegations of one node share.
pub(crate) struct Delegations {
    /// The copy and the CPU seconds of each pipeline that is away. A probe may overtake those.
    running: Mutex<BTreeMap<JobId, (NodeId, f64)>>,
    /// By shape, the bytes that a pipeline's inputs or output have exceeded.
    exceeded_limits: Mutex<LruCache<u32, usize>>,
    /// The outputs that copies have returned.
    pub output_count: AtomicU64,
}

impl Default for Delegations {
    fn default() -> Self {
        Self {
            running: Mutex::default(),
            exceeded_limits: Mutex::new(LruCache::new(SHAPE_CAPACITY)),
            output_count: AtomicU64::new(0),
        }
    }
}

/// One pipeline's option to run on a copy.
pub(crate) struct Delegation {
    node: Arc<JobNode>,
    state: Arc<Delegations>,
    backlog: Backlog,
    version: FragmentVersion,
    priority: Priority,
    is_forced: bool,
}

/// A pipeline that runs on `host`. Dropping it stops that.
struct RemoteRun<'a> {
    delegation: &'a Delegation,
    id: JobId,
    host: NodeId,
    /// That of the rank's own node, when the pipeline left it.
    forecast: Forecast,
    is_running: bool,
}

impl Drop for RemoteRun<'_> {
    fn drop(&mut self) {
        let Self { host, forecast, is_running, .. } = *self;
        tracing::debug!(?host, ?forecast, is_abandoned = is_running, "a delegation has ended");
        self.delegation.state.running.lock().remove(&self.id);
        if self.is_running {
            let request = encode_message(&DelegationRequest::Cancel(self.id));
            // Without it, the copy stops at its timeout.
            self.delegation
                .node
                .mesh
                .send(self.host, Service::DELEGATION, Class::Control, request)
                .ok();
        }
    }
}

/// Returns the limit of the request and of the reply.
fn compute_max_bytes(forecast: Forecast) -> usize {
    let byte_count = (forecast.local_seconds * BYTES_PER_SECOND) as usize;
    byte_count.clamp(MIN_MESSAGE_LIMIT_BYTES, MAX_MESSAGE_BYTES)
}

impl Delegation {
    /// Returns `None` if no copy could run `pipeline`.
    pub fn prepare(
        rank: &Rank,
        (state, backlog): (&Arc<Delegations>, &Backlog),
        pipeline: &Pipeline,
        mode: DelegationMode,
    ) -> Option<Self> {
        let mut tables = pipeline.list_fragments(&rank.local).map(|(table, _)| table).peekable();
        if mode == DelegationMode::Off || tables.peek().is_none() || pipeline.reads_spilled_rows() {
            return None;
        }
        Some(Self {
            version: rank.find_version(tables)?,
            node: rank.node.clone(),
            state: state.clone(),
            backlog: backlog.clone(),
            priority: rank.priority,
            is_forced: mode == DelegationMode::All,
        })
    }

    /// Returns the output of `computation`, from this node or from a copy.
    pub async fn compute_output(
        self,
        computation: Computation,
        entry: Option<BacklogEntry>,
    ) -> Result<TimedOutput> {
        if self.is_forced {
            return self.force_delegation(computation, entry).await;
        }
        let Some(entry) = entry else { return computation.run(None).await };
        let mut entry_id = entry.get_id();
        // It is `None` while the pipeline runs only on a copy.
        let mut local = Some(Box::pin(computation.run(Some(entry))));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let remote = tokio::select! {
                biased;
                Some(result) = OptionFuture::from(local.as_mut()) => return result,
                remote = self.wait_for_faster_copy(entry_id, &computation.pipeline) => remote,
            };
            let forecast = remote.forecast;
            // A node that is only slow keeps its own run, which delays no other pipeline.
            local.take_if(|_| forecast.has_competition);
            let (mut remote, mut has_failed) =
                (pin!(self.run_remotely(remote, &computation)), false);
            while !has_failed {
                let is_stopped = local.is_none();
                tokio::select! {
                    biased;
                    Some(result) = OptionFuture::from(local.as_mut()) => return result,
                    output = &mut remote => match output {
                        Some(output) => return Ok(output),
                        None => has_failed = true,
                    },
                    () = self.wait_for_local_turn(forecast), if is_stopped => {}
                }
                if is_stopped {
                    let entry = self.backlog.admit_work(forecast.work, false)?;
                    entry_id = entry.get_id();
                    local = Some(Box::pin(computation.run(Some(entry))));
                }
            }
        }
        local.expect("a failed delegation has restarted the local run").await
    }

    async fn force_delegation(
        &self,
        computation: Computation,
        entry: Option<BacklogEntry>,
    ) -> Result<TimedOutput> {
        let hosts = self.node.list_copies(&self.version);
        let Some(index) = (self.node.draw_random() as usize).checked_rem(hosts.len()) else {
            return computation.run(entry).await;
        };
        let remote = self.reserve_host(hosts[index], Forecast::default());
        let mut remote = pin!(self.run_remotely(remote, &computation));
        // No probe has shown that the copy runs.
        let early_output = timeout(FORCED_HEAD_START, &mut remote).await;
        let is_late = early_output.is_err();
        if let Ok(Some(output)) = early_output {
            return Ok(output);
        }
        tokio::select! {
            biased;
            Some(output) = remote, if is_late => Ok(output),
            result = computation.run(entry) => result,
        }
    }

    /// Whether a copy has the time for `work`, which this node would refuse.
    pub async fn has_free_copy(&self, work: Work) -> bool {
        let total_seconds = self.backlog.estimate_cpu_seconds(work, MIN_PROBED_SECONDS);
        self.may_send(work, MAX_MESSAGE_BYTES)
            && (self.probe_copies(Forecast { work, total_seconds, ..Forecast::default() }).await)
                .is_some_and(|(_, offer)| offer.wait_seconds < MAX_FREE_WAIT_SECONDS)
    }

    /// Whether another pipeline may leave, and `max_bytes` may suffice for the output of `work`.
    fn may_send(&self, work: Work, max_bytes: usize) -> bool {
        let mut exceeded_limits = self.state.exceeded_limits.lock();
        self.state.running.lock().len() < MAX_DELEGATION_COUNT
            && exceeded_limits.get(&work.shape).is_none_or(|&limit| 2 * limit <= max_bytes)
    }

    /// Waits until this node's cores are free, or the copy has taken as long as they would have.
    async fn wait_for_local_turn(&self, forecast: Forecast) {
        let deadline = Instant::now() + Duration::from_secs_f64(forecast.local_seconds);
        while Instant::now() < deadline && self.backlog.is_busy(forecast.total_seconds) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn wait_for_faster_copy(&self, entry_id: u64, pipeline: &Pipeline) -> RemoteRun<'_> {
        sleep(CHECK_INTERVAL).await;
        let input_bytes = pipeline.relations.values().map(|rows| rows.batch.estimate_bytes());
        let input_bytes = input_bytes.sum::<usize>() / COMPRESSION_RATIO;
        // Returns the forecast if a copy that takes `get_seconds` of it would be faster.
        let find_gain = |get_seconds: &dyn Fn(Forecast) -> f64| {
            let forecast = self.backlog.forecast_entry(entry_id)?;
            let remote_seconds = input_bytes as f64 / BYTES_PER_SECOND + get_seconds(forecast);
            (forecast.total_seconds >= MIN_CPU_SECONDS
                && remote_seconds + MIN_GAIN_SECONDS < forecast.local_seconds
                && input_bytes < MAX_MESSAGE_BYTES
                && self.may_send(forecast.work, compute_max_bytes(forecast)))
            .then_some(forecast)
        };
        loop {
            let Some(forecast) = find_gain(&|own| own.total_seconds.min(MIN_PROBED_SECONDS)) else {
                sleep(CHECK_INTERVAL).await;
                continue;
            };
            // Another pipeline of this node may have left during the probe.
            if let Some((host, offer)) = self.probe_copies(forecast).await
                && let Some(mut forecast) = find_gain(&|_| offer.get_total_seconds())
            {
                // A copy's other data may have misled it, so its speed alone stops no run.
                let with_own_speed = |own: Forecast| own.total_seconds + offer.wait_seconds;
                forecast.has_competition &= find_gain(&with_own_speed).is_some();
                if forecast.has_competition {
                    self.backlog.remove_entry(entry_id);
                }
                return self.reserve_host(host, forecast);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns the copy that would finish first. Its wait includes the round trip.
    async fn probe_copies(&self, forecast: Forecast) -> Option<(NodeId, Offer)> {
        let (version, work) = (self.version.clone(), forecast.work);
        let request =
            &DelegationRequest::Probe { version, work, cpu_seconds: forecast.total_seconds };
        let probe_host = |host: NodeId| async move {
            let start_time = Instant::now();
            let reply =
                self.node.mesh.send_request::<Option<Offer>, _>(host, request, PROBE_TIMEOUT);
            Some((host, reply.await.ok()??, start_time.elapsed()))
        };
        let replies = join_all(self.node.list_copies(&self.version).into_iter().map(probe_host));
        let replies = replies.await.into_iter().flatten();
        let running = self.state.running.lock();
        let offers = replies.map(|(host, offer, round_trip)| {
            let others = running.values().filter(|(other_host, _)| *other_host == host);
            let known_seconds: f64 = others.map(|(_, other)| other.min(offer.cpu_seconds)).sum();
            let wait_seconds = offer.wait_seconds.max(known_seconds) + round_trip.as_secs_f64();
            (host, Offer { wait_seconds, ..offer })
        });
        offers.min_by(|left, right| {
            left.1.get_total_seconds().total_cmp(&right.1.get_total_seconds())
        })
    }

    fn reserve_host(&self, host: NodeId, forecast: Forecast) -> RemoteRun<'_> {
        let id = self.node.job_ids.generate_local_id(self.priority);
        self.state.running.lock().insert(id, (host, forecast.total_seconds));
        RemoteRun { delegation: self, id, host, forecast, is_running: false }
    }

    /// Returns `None` after any failure. The rank's own run then finds the errors of the query.
    async fn run_remotely(
        &self,
        mut run: RemoteRun<'_>,
        computation: &Computation,
    ) -> Option<TimedOutput> {
        let RemoteRun { id, host, forecast, .. } = run;
        let max_bytes = compute_max_bytes(forecast);
        let timeout =
            MIN_TIMEOUT.max(Duration::from_secs_f64(TIMEOUT_FACTOR * forecast.local_seconds));
        let call = async {
            let version = self.version.clone();
            let pipeline =
                DelegatedPipeline::encode(computation, version, max_bytes, timeout).await;
            let outcome = match pipeline.ok()? {
                Some(pipeline) => {
                    let request = DelegationRequest::Run(id, pipeline);
                    run.is_running = true;
                    let outcome = self.node.mesh.send_request(host, &request, timeout).await;
                    run.is_running = outcome.is_err();
                    outcome.unwrap_or(Outcome::Failed)
                }
                None => Outcome::TooLarge,
            };
            let (bytes, cpu_time) = match outcome {
                Outcome::Rows { bytes, cpu_time } => (bytes, cpu_time),
                Outcome::TooLarge => {
                    tracing::debug!(max_bytes, "a delegated pipeline is too large");
                    self.state.exceeded_limits.lock().put(forecast.work.shape, max_bytes);
                    return None;
                }
                Outcome::Failed => return None,
            };
            let rows: Relation = decode_output(computation, bytes, cpu_time).await.ok()?;
            self.state.output_count.fetch_add(1, Relaxed);
            Some((rows.into(), Some(cpu_time)))
        };
        // The job has sunk below the other computations, and its encoding must not wait for them.
        self.priority.create_compute_owner().enclose_future(call).await
    }
}
