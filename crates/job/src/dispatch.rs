//! Passes messages to the ranks on this node.

use std::sync::Arc;

use cutwise_collective::Message;
use cutwise_runtime::decode_message;
use cutwise_transport::{Class, MeshEvent, Service};
use cutwise_types::{Error, NodeId, SqlState};

use crate::rank::{Origin, start_rank};
use crate::registry::RankEnd;
use crate::reports::report_failure;
use crate::retained::announce_retention;
use crate::wire::{Body, Envelope};
use crate::{Failure, JobId, JobNode};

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
            Some(event) = events.recv() => if let MeshEvent::FlowLost { flow } = event {
                report_failure(&node, JobId::from_flow(flow), Failure::DISCONNECTED);
            },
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

/// A reliable message is refused as unavailable only while this node shuts down.
pub(crate) fn convert_send_error(error: Error) -> Failure {
    if error.state == SqlState::UNAVAILABLE { Failure::DISCONNECTED } else { error.into() }
}
