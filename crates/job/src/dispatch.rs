//! Passes messages to the ranks on this node, and failures to their coordinators.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::Message;
use cutwise_runtime::decode_message;
use cutwise_transport::{Class, MeshEvent, Service};
use cutwise_types::{Error, NodeId, SqlState};

use crate::rank::{Origin, start_rank};
use crate::registry::RankEnd;
use crate::requests::JobRequest;
use crate::retained::announce_retention;
use crate::wire::{Body, Envelope};
use crate::{Failure, JobId, JobNode};

/// A report is repeated, because routes are changing when most failures happen.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPORT_COUNT: usize = 12;

pub(crate) async fn dispatch_messages(node: Arc<JobNode>) {
    let mut subscription = node.mesh.subscribe(Service::COLLECTIVE);
    let mut events = node.mesh.subscribe_events();
    loop {
        tokio::select! {
            biased;
            Some(message) = subscription.recv() => match decode_message(&message.payload) {
                Ok(envelope) => handle_envelope(&node, message.source, message.class, envelope),
                Err(error) => tracing::warn!(%error, source = ?message.source, "malformed job message"),
            },
            Some(event) = events.recv() => {
                handle_events(&node, successors(Some(event), |_| events.try_recv().ok()));
            }
            else => return,
        }
    }
}

fn handle_envelope(node: &Arc<JobNode>, source: NodeId, class: Class, envelope: Envelope) {
    let Envelope { destination, body } = envelope;
    let Class::Reliable { flow, .. } = class else {
        return tracing::warn!(?class, "a message names no job");
    };
    let job = JobId::from_flow(flow);
    let deliver_message = |message| {
        let memory = &node.resources.memory;
        if let Err(error) = node.registry.deliver_message(job, destination, message, memory) {
            report_failure(node, job, error.into());
            node.registry.end_rank(job, destination, RankEnd::abort(false));
        }
    };
    let send_reply = |body| {
        if let Err(error) = (Envelope { destination, body }).send(&node.mesh, source, class) {
            report_failure(node, job, convert_send_error(error));
        }
    };
    match body {
        Body::Start { process_id, .. }
            if process_id != node.mesh.get_link_state().get_process_id(node.id) =>
        {
            report_failure(node, job, Failure::DISCONNECTED);
            node.registry.end_rank(job, destination, RankEnd::abort(false));
        }
        Body::Start { header, logical_time, .. } => {
            let origin = Origin { parent_host: Some(source), ..Origin::default() };
            start_rank(node, job, destination, header, logical_time, origin);
        }
        Body::Data(message) => deliver_message(message),
        Body::CacheableData(message) => {
            node.messages.record_received_payload(&message.payload);
            deliver_message(message);
        }
        Body::UnchangedData(message) => match node.messages.find_payload(&message.payload) {
            Some(payload) => deliver_message(Message { payload, ..message }),
            None => send_reply(Body::MissingData(message)),
        },
        Body::MissingData(message) => match node.messages.find_payload(&message.payload) {
            Some(payload) => send_reply(Body::CacheableData(Message { payload, ..message })),
            // The next attempt sends the payload itself.
            None => report_failure(node, job, Failure::DISCONNECTED),
        },
        Body::Abort { may_unfence, may_resume } => {
            let end = RankEnd { is_complete: false, may_unfence, may_resume };
            node.registry.end_rank(job, destination, end);
        }
        Body::Retain { announcement } => announce_retention(node, job, announcement, destination),
    }
}

/// A lost relay is reported for every flow that it carried lately, so the reports are sent in batches.
fn handle_events(node: &Arc<JobNode>, events: impl Iterator<Item = MeshEvent>) {
    let mut lost_jobs: BTreeMap<NodeId, BTreeSet<JobId>> = BTreeMap::new();
    for event in events {
        if let MeshEvent::FlowLost { flow } = event {
            let job = JobId::from_flow(flow);
            lost_jobs.entry(job.get_coordinator()).or_default().insert(job);
        }
    }
    for (coordinator, jobs) in lost_jobs {
        send_report(node, coordinator, Vec::from_iter(jobs), Failure::DISCONNECTED);
    }
}

/// A reliable message is refused as unavailable only while this node shuts down.
pub(crate) fn convert_send_error(error: Error) -> Failure {
    if error.state == SqlState::UNAVAILABLE { Failure::DISCONNECTED } else { error.into() }
}

/// Tells the coordinator of `job` that it cannot finish.
pub(crate) fn report_failure(node: &Arc<JobNode>, job: JobId, failure: Failure) {
    send_report(node, job.get_coordinator(), vec![job], failure);
}

fn send_report(node: &Arc<JobNode>, coordinator: NodeId, mut jobs: Vec<JobId>, failure: Failure) {
    tracing::debug!(?jobs, reporter = ?node.id, ?failure, "reporting a failure");
    if coordinator == node.id {
        return node.registry.fail_coordinated_jobs(&jobs, &failure);
    }
    // A job can lose thousands of frames, and as many reports would delay the links' heartbeats.
    jobs.retain(|&job| node.registry.begin_report(job));
    if jobs.is_empty() {
        return;
    }
    let reporter = node.clone();
    node.spawn_task(async move {
        if !deliver_report(&reporter, coordinator, jobs.clone(), failure).await {
            reporter.registry.cancel_reports(&jobs);
        }
    });
}

/// Returns whether `coordinator` has confirmed the report.
pub(crate) async fn deliver_report(
    node: &JobNode,
    coordinator: NodeId,
    jobs: Vec<JobId>,
    failure: Failure,
) -> bool {
    let request = JobRequest::ReportFailure { jobs, failure };
    let mut interval = tokio::time::interval(REPORT_INTERVAL);
    for _ in 0..MAX_REPORT_COUNT {
        interval.tick().await;
        if node.mesh.send_request::<(), _>(coordinator, &request, REPORT_INTERVAL).await.is_ok() {
            return true;
        }
    }
    false
}
