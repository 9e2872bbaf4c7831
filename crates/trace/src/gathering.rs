//! Collects the records of a job from the nodes that ran it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::encode_message;
use cutwise_runtime::trace::{Microseconds, convert_to_microseconds};
use cutwise_topology::Link;
use cutwise_transport::{Class, Service};
use cutwise_types::NodeId;
use futures::future::{join, join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::clock::{ClockSample, estimate_arrival_time, select_samples};
use crate::path::{Cursor, Visit, build_path};
use crate::store::RankRecord;
use crate::summary::{RankSummary, StageSummary, SubtreeSummary};
use crate::{JobTrace, TraceStore};

/// A call ends earlier if its destination becomes unreachable.
const MIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Each call of a chain gives up before its caller does, so that the rest of the trace arrives.
const TIMEOUT_PER_CALL: Duration = Duration::from_millis(50);
const REROUTING_TIME: Duration = Duration::from_millis(100);
/// Bounds the visits of a critical path.
const MAX_CALL_DEPTH: u16 = 400;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Request {
    /// The flow of the request and its reply. Without one, they use idle capacity.
    request_flow: Option<u64>,
    flow: u64,
    rank: NodeId,
    /// The number of calls that this request is nested in.
    depth: u16,
    /// With a cursor, the reply is `Vec<Visit>`, and without one `Option<SubtreeReply>`.
    cursor: Option<Cursor>,
}

#[derive(Serialize, Deserialize)]
struct SubtreeReply {
    summary: SubtreeSummary,
    samples: Vec<ClockSample>,
}

impl cutwise_transport::Request for Request {
    const SERVICE: Service = Service::TRACE;

    fn get_class(&self) -> Class {
        self.request_flow.map_or(Class::Background, |flow| Class::Query { flow })
    }
}

impl TraceStore {
    /// Returns the trace of the job of `flow`, which this node has coordinated, with times since
    /// `start_time`. Returns `None` if this node no longer has its record.
    pub(crate) async fn gather_job(
        &self,
        flow: u64,
        start_time: Instant,
        request_flow: Option<u64>,
    ) -> Option<JobTrace> {
        let request =
            Request { request_flow, flow, rank: self.mesh.get_node(), depth: 0, cursor: None };
        let record = self.find_record((flow, request.rank))?;
        let job_start_time = -record.recorder.convert_time(start_time);
        let path_request = Request { flow: self.choose_path_flow(&record), ..request };
        let (reply, visits) =
            join(self.summarize_subtree(request), self.walk_path(path_request, Cursor::Answer))
                .await;
        let mut summary = SubtreeSummary::default();
        summary.merge(reply?.summary, job_start_time);
        let SubtreeSummary { ranks, stages, is_second_run, missing_ranks } = summary;
        let path = build_path(&visits, &ranks);
        Some(JobTrace {
            start_time: job_start_time,
            ranks,
            stages,
            is_second_run,
            missing_ranks,
            path,
        })
    }

    /// The answer of a job in a group waits for its own rows and for the pins of another job.
    fn choose_path_flow(&self, record: &RankRecord) -> u64 {
        let (flow, rank) = record.key;
        let is_later = |&pin_flow: &u64| {
            let pin_time =
                self.find_record((pin_flow, rank)).and_then(|pins| pins.get_answer_time());
            record.get_answer_time().is_some_and(|row_time| pin_time > Some(row_time))
        };
        record.pin_flow.get().copied().filter(is_later).unwrap_or(flow)
    }

    pub(crate) async fn handle_request(self: Arc<Self>, request: Request) -> Bytes {
        if request.request_flow.is_none() && request.cursor.is_none() {
            self.budget.try_acquire();
        }
        match request.cursor {
            Some(cursor) => encode_message(&self.walk_path(request, cursor).await),
            None => encode_message(&self.summarize_subtree(request).await),
        }
    }

    /// Passes `request` on to the host of its rank.
    async fn call_rank<T: DeserializeOwned>(
        &self,
        caller: &RankRecord,
        request: Request,
    ) -> Option<T> {
        let request = Request { depth: request.depth.saturating_add(1), ..request };
        let remaining_count = match request.cursor {
            Some(_) => MAX_CALL_DEPTH.checked_sub(request.depth)?,
            None => MAX_CALL_DEPTH.saturating_sub(request.depth),
        };
        let timeout = MIN_TIMEOUT + TIMEOUT_PER_CALL * remaining_count.into();
        let (host, start_time) = (caller.get_host(request.rank), Instant::now());
        let mut reply = self.mesh.send_request(host, &request, timeout).await;
        if reply.is_err() && start_time.elapsed() < MIN_TIMEOUT {
            // A link has failed, and another path may exist.
            sleep(REROUTING_TIME).await;
            reply = self
                .mesh
                .send_request(host, &request, timeout - start_time.elapsed().min(MIN_TIMEOUT))
                .await;
        }
        reply.inspect_err(|error| tracing::debug!(%error, "a part of a trace is missing")).ok()
    }

    async fn summarize_subtree(&self, request: Request) -> Option<SubtreeReply> {
        let record = self.find_record((request.flow, request.rank))?;
        let peers = record.peers.get();
        let children = peers.map_or(&[][..], |peers| &peers.children);
        let call_child =
            |&rank| self.call_rank::<Option<SubtreeReply>>(&record, Request { rank, ..request });
        // The rank may still be running, so its own log is read last.
        let replies = join_all(children.iter().map(call_child)).await;
        let end_time = record.end.get().map_or(record.recorder.read_clock(), |end| end.time);
        let stalls = self.stalls.list_stalls(&record.recorder, end_time);
        let log = record.recorder.lock_log();
        let get_rate =
            |rank| Some(self.find_first_link(record.get_host(rank))?.get_bytes_per_second());
        let summarize_stage = |stage| StageSummary::new(stage, request.rank);
        let mut summary = SubtreeSummary {
            ranks: vec![RankSummary::new(
                &record,
                &log,
                self.mesh.get_node(),
                stalls.clone(),
                get_rate,
            )],
            stages: log
                .stages
                .iter()
                .map(|stage| (stage.operator_index, summarize_stage(stage)))
                .collect(),
            is_second_run: log.is_second_run,
            missing_ranks: Vec::new(),
        };
        for (&child, reply) in children.iter().zip(replies) {
            let Some(reply) = reply.flatten() else {
                summary.missing_ranks.push(child);
                continue;
            };
            let latency = self.estimate_latency(record.get_host(child));
            let offset =
                estimate_arrival_time(&log.events, &stalls, child, &reply.samples, latency);
            summary.merge(reply.summary, offset);
        }
        let parent = peers.and_then(|peers| peers.parent);
        let samples = parent.map(|parent| select_samples(&log.events, parent, &stalls));
        Some(SubtreeReply { summary, samples: samples.unwrap_or_default() })
    }

    /// Returns the visits that led to `cursor`, the latest first.
    async fn walk_path(&self, request: Request, cursor: Cursor) -> Vec<Visit> {
        let Some(record) = self.find_record((request.flow, request.rank)) else {
            return Vec::new();
        };
        let found = Visit::find(request.rank, &record.recorder.lock_log(), cursor);
        let Some((mut visit, message)) = found else { return Vec::new() };
        let Some((rank, key)) = message else { return vec![visit] };
        visit.latency = self.estimate_latency(record.get_host(rank));
        let cursor = Some(Cursor::Message { destination: request.rank, key });
        let earlier = self.call_rank::<Vec<Visit>>(&record, Request { rank, cursor, ..request });
        [visit].into_iter().chain(earlier.await.unwrap_or_default()).collect()
    }

    fn find_first_link(&self, host: NodeId) -> Option<Link> {
        let (node, state) = (self.mesh.get_node(), self.mesh.get_link_state());
        let find_link = |neighbour| state.get_topology().find_link(node, neighbour).copied();
        find_link(host).or_else(|| find_link(state.get_first_hop(host)?))
    }

    /// A routed path is taken to consist of links like its first.
    fn estimate_latency(&self, host: NodeId) -> Microseconds {
        let Some(link) = self.find_first_link(host) else { return 0 };
        let hop_count = match [link.source, link.target].contains(&host) {
            true => 1,
            false => self.mesh.get_link_state().get_hop_count(host).unwrap_or(1),
        };
        convert_to_microseconds(link.latency * hop_count.into())
    }
}
