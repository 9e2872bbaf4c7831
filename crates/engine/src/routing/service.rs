//! Receives the messages of remote sessions, and lets each of their steps run at most once.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use cutwise_runtime::{catch_panic, decode_message, encode_message};
use cutwise_transport::{Mesh, ReplyAddress, Service};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::protocol::{Request, SESSION_TIMEOUT, SessionMessage, Step, StepReply};
use crate::{Node, Session};

type Delivery = (SessionMessage, Option<ReplyAddress>);

pub async fn serve_routed_writes(node: Node) {
    let mut requests = node.mesh.subscribe(Service::ROUTED_WRITES);
    let mut sessions = BTreeMap::<u64, mpsc::UnboundedSender<Delivery>>::new();
    while let Some(request) = requests.recv().await {
        let reply = match decode_message(&request.payload) {
            Ok(Request::Open { role_name }) => {
                let (session_id, (sender, receiver)) =
                    (node.catalog.generate_id(), mpsc::unbounded_channel());
                sessions.retain(|_, sender| !sender.is_closed());
                sessions.insert(session_id, sender);
                let mailbox = Mailbox {
                    mesh: node.mesh.clone(),
                    receiver,
                    sequence_number: 0,
                    caller: None,
                    reply: None,
                };
                let task = catch_panic(serve_session(node.open_session(&role_name), mailbox));
                node.spawn_task(async move { drop(task.await) });
                encode_message(&session_id)
            }
            Ok(Request::Session { session_id, message }) => {
                match sessions.get(&session_id).filter(|sender| !sender.is_closed()) {
                    Some(sender) => {
                        let _ = sender.send((message, request.reply_address));
                        continue;
                    }
                    None if matches!(message, SessionMessage::Probe(_)) => encode_message(&false),
                    None => encode_message(&StepReply::UnknownSession),
                }
            }
            Ok(Request::ReadRows { id, home, index }) => {
                encode_message(&node.executor.get_retained_outputs().read_block(id, home, index))
            }
            Ok(Request::ReleaseRows { id, home }) => {
                node.executor.get_retained_outputs().release_rows(id, home);
                continue;
            }
            Err(_) => continue,
        };
        if let Some(address) = request.reply_address {
            node.mesh.reply(address, reply);
        }
    }
}

/// The other fields describe the latest step that `receiver` delivered.
struct Mailbox {
    mesh: Mesh,
    receiver: mpsc::UnboundedReceiver<Delivery>,
    sequence_number: u64,
    /// The call that waits for the reply.
    caller: Option<ReplyAddress>,
    /// `None` while the step runs.
    reply: Option<Bytes>,
}

impl Mailbox {
    /// Answers probes and repeated steps until a new step arrives. Returns `None` if the session ends.
    async fn receive_step(&mut self) -> Option<Step> {
        loop {
            match timeout(SESSION_TIMEOUT, self.receiver.recv()).await.ok()?? {
                (SessionMessage::Step(step), caller)
                    if step.sequence_number > self.sequence_number =>
                {
                    (self.sequence_number, self.caller, self.reply) =
                        (step.sequence_number, caller, None);
                    return Some(*step);
                }
                (SessionMessage::Step(step), caller)
                    if step.sequence_number == self.sequence_number =>
                {
                    self.caller = caller;
                    self.send_reply();
                }
                (SessionMessage::Probe(number), Some(caller)) => {
                    let is_running = number == self.sequence_number && self.reply.is_none();
                    self.mesh.reply(caller, encode_message(&is_running));
                }
                (SessionMessage::Close, _) => return None,
                _ => {}
            }
        }
    }

    fn send_reply(&self) {
        if let (Some(caller), Some(reply)) = (self.caller, &self.reply) {
            self.mesh.reply(caller, reply.clone());
        }
    }
}

async fn serve_session(mut session: Session, mut mailbox: Mailbox) {
    let mut next_step = mailbox.receive_step().await;
    while let Some(step) = next_step {
        let cancel_handle = session.get_cancel_handle();
        {
            let mut execution = pin!(session.execute_step(step));
            tokio::select! {
                biased;
                reply = &mut execution => mailbox.reply = Some(encode_message(&reply)),
                step = mailbox.receive_step() => {
                    cancel_handle.cancel_statement();
                    execution.await;
                    next_step = step;
                    continue;
                }
            }
        }
        mailbox.send_reply();
        next_step = session.wait_while_idle(mailbox.receive_step(), false).await.ok().flatten();
    }
}
