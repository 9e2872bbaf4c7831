//! Receives the messages of remote sessions, and lets each of their steps run at most once.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;

use bytes::Bytes;
use cutwise_runtime::{catch_panic, decode_message, encode_message};
use cutwise_transport::{Mesh, ReplyAddress, Service};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::multicast::{Multicast, MulticastContent, MulticastReply};
use super::protocol::{Request, SESSION_TIMEOUT, SessionMessage, Step, StepReply};
use super::replacements::Replacement;
use crate::{Node, Session};

const REMEMBERED_GROUP_COUNT: usize = 256;

/// Waits for the reply to a message.
enum Caller {
    Remote(ReplyAddress),
    /// The task that merges the replies of a multicast.
    Local(oneshot::Sender<Bytes>),
}

type Delivery = (SessionMessage, Option<Caller>);

struct SessionTable {
    node: Node,
    /// Each session is listed under its own id and that of its group, with its own id.
    sessions: BTreeMap<u64, (u64, mpsc::UnboundedSender<Delivery>)>,
    /// A `Close` can overtake the multicast that opens its session.
    closed_group_ids: VecDeque<u64>,
}

impl SessionTable {
    /// Returns the own id of the session of `group_id`.
    fn open_session(&mut self, role_name: &str, group_id: u64) -> u64 {
        self.sessions.retain(|_, (_, sender)| !sender.is_closed());
        if let Some(&(session_id, _)) = self.sessions.get(&group_id) {
            return session_id;
        }
        let (node, (sender, receiver)) = (&self.node, mpsc::unbounded_channel());
        let session_id = node.catalog.generate_id();
        if !self.closed_group_ids.contains(&group_id) {
            self.sessions
                .extend([session_id, group_id].map(|id| (id, (session_id, sender.clone()))));
            let mesh = node.mesh.clone();
            let mailbox = Mailbox { mesh, receiver, sequence_number: 0, caller: None, reply: None };
            let task = catch_panic(serve_session(node.open_session(role_name), mailbox));
            node.spawn_task(async move { drop(task.await) });
        }
        session_id
    }

    fn deliver_message(&self, session_id: u64, message: SessionMessage, caller: Option<Caller>) {
        let reply = match self.sessions.get(&session_id).filter(|(_, sender)| !sender.is_closed()) {
            Some((_, sender)) => return drop(sender.send((message, caller))),
            None if matches!(message, SessionMessage::Probe(_)) => encode_message(&false),
            None => encode_message(&StepReply::UnknownSession),
        };
        send_reply(&self.node.mesh, caller, reply);
    }

    fn handle_multicast(&mut self, mut multicast: Multicast, address: Option<ReplyAddress>) {
        let (node, session_id) = (self.node.clone(), multicast.session_id);
        let home = node.get_id();
        let own_reply = multicast.take_message(home).map(|message| {
            match &multicast.content {
                MulticastContent::Step { opening_role: Some(role_name), .. } => {
                    self.open_session(role_name, session_id);
                }
                MulticastContent::Close => {
                    self.closed_group_ids.push_front(session_id);
                    self.closed_group_ids.truncate(REMEMBERED_GROUP_COUNT);
                }
                _ => {}
            }
            let (sender, receiver) = oneshot::channel::<Bytes>();
            self.deliver_message(session_id, message, Some(Caller::Local(sender)));
            let decode_reply = |reply: Bytes| decode_message(&reply).ok();
            receiver
                .map(move |reply| {
                    MulticastReply::from_step(home, reply.ok().and_then(decode_reply))
                })
                .boxed()
        });
        let Some(address) = address else { return multicast.send_message(&node) };
        self.node.spawn_task(async move {
            let reply = multicast.call_homes(&node, own_reply).await;
            node.mesh.reply(address, encode_message(&reply));
        });
    }
}

fn send_reply(mesh: &Mesh, caller: Option<Caller>, reply: Bytes) {
    match caller {
        Some(Caller::Remote(address)) => mesh.reply(address, reply),
        Some(Caller::Local(sender)) => drop(sender.send(reply)),
        None => {}
    }
}

pub async fn serve_routed_writes(node: Node) {
    let mut requests = node.mesh.subscribe(Service::ROUTED_WRITES);
    let (sessions, closed_group_ids) = Default::default();
    let mut table = SessionTable { node: node.clone(), sessions, closed_group_ids };
    while let Some(request) = requests.recv().await {
        let reply = match decode_message(&request.payload) {
            Ok(Request::Open { role_name, group_id }) => {
                encode_message(&table.open_session(&role_name, group_id))
            }
            Ok(Request::Session { session_id, message }) => {
                table.deliver_message(
                    session_id,
                    message,
                    request.reply_address.map(Caller::Remote),
                );
                continue;
            }
            Ok(Request::Multicast(multicast)) => {
                table.handle_multicast(multicast, request.reply_address);
                continue;
            }
            Ok(Request::ReadReplacementCount(table)) => {
                let (home, caller) = (node.clone(), request.reply_address.map(Caller::Remote));
                node.spawn_task(async move {
                    let reply = Replacement::read_own(&home, table).await;
                    send_reply(&home.mesh, caller, encode_message(&reply));
                });
                continue;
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
    caller: Option<Caller>,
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
                    // A late multicast must not take the reply from the call that has replaced it.
                    if matches!(caller, Some(Caller::Remote(_))) {
                        self.caller = caller;
                    }
                    self.send_reply();
                }
                (SessionMessage::Probe(number), caller) => {
                    let is_running = number == self.sequence_number && self.reply.is_none();
                    send_reply(&self.mesh, caller, encode_message(&is_running));
                }
                (SessionMessage::Close, _) => return None,
                _ => {}
            }
        }
    }

    fn send_reply(&mut self) {
        if let Some(reply) = &self.reply {
            send_reply(&self.mesh, self.caller.take(), reply.clone());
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
