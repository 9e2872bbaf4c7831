//! Sends one message to the remote sessions of many homes, along the tree of their routes.
//!
//! Each node passes one copy to each next hop, and merges the replies. Nothing is repeated: the sender
//! [calls](super::channel) each home without a reply by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, NodeSet};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};

use super::home_change::RowBlocks;
use super::protocol::{Request, SessionMessage, Step, StepOutput, StepReply};
use crate::Node;

/// A call to a neighbour ends early when its link fails, so this only bounds the wait for a lost reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// Ends a loop between nodes whose link states differ.
const MAX_HOP_COUNT: u8 = 127;

#[derive(Clone, Serialize, Deserialize)]
pub struct Multicast {
    /// Names a remote session on each of `homes`.
    pub session_id: u64,
    pub homes: NodeSet,
    pub content: MulticastContent,
    /// The rows of each home's `Apply`.
    pub rows: BTreeMap<NodeId, Vec<RowBlocks>>,
    hop_count: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum MulticastContent {
    /// The step returns no rows. With a role, it first opens the session.
    Step {
        step: Box<Step>,
        opening_role: Option<String>,
    },
    KeepAlive,
    Close,
}

#[derive(Default, Serialize, Deserialize)]
pub struct MulticastReply {
    /// The homes on which the step has succeeded.
    pub finished_homes: NodeSet,
    /// The sum of their row counts, and their distinct warnings.
    pub output: StepOutput,
    pub failure: Option<(NodeId, StepReply)>,
    /// Whether a home has failed, or its reply may be lost. The others are then not awaited.
    is_interrupted: bool,
}

impl MulticastReply {
    /// `reply` is `None` if the step or its reply is lost.
    pub fn from_step(home: NodeId, reply: Option<StepReply>) -> Self {
        match reply {
            Some(StepReply::Finished(Ok(output))) => {
                Self { finished_homes: NodeSet::single(home), output, ..Self::default() }
            }
            reply => {
                let failure = reply.map(|reply| (home, reply));
                Self { failure, is_interrupted: true, ..Self::default() }
            }
        }
    }

    fn merge_reply(&mut self, mut other: Self) {
        self.finished_homes = self.finished_homes.union(&other.finished_homes);
        self.output.row_count += other.output.row_count;
        other.output.warnings.retain(|warning| !self.output.warnings.contains(warning));
        self.output.warnings.append(&mut other.output.warnings);
        (self.failure, self.is_interrupted) = (other.failure, other.is_interrupted);
    }
}

impl Multicast {
    pub fn new(session_id: u64, homes: NodeSet, content: MulticastContent) -> Self {
        Self { session_id, homes, content, rows: BTreeMap::new(), hop_count: 0 }
    }

    /// Removes `home`, and returns its message if it was among the homes.
    pub fn take_message(&mut self, home: NodeId) -> Option<SessionMessage> {
        self.homes.remove(home).then(|| match &self.content {
            MulticastContent::Step { step, .. } => {
                let rows = self.rows.remove(&home).unwrap_or_default();
                SessionMessage::Step(Box::new(step.with_rows(rows)))
            }
            MulticastContent::KeepAlive => SessionMessage::KeepAlive,
            MulticastContent::Close => SessionMessage::Close,
        })
    }

    /// Returns the message for each next hop. The homes without a route have `None`.
    fn split_by_route(mut self, node: &Node) -> Vec<(Option<NodeId>, Self)> {
        let (link_state, mut branches) =
            (node.mesh.get_link_state(), BTreeMap::<_, NodeSet>::new());
        for home in self.homes.iter() {
            let hop = link_state.get_first_hop(home).filter(|_| self.hop_count < MAX_HOP_COUNT);
            branches.entry(hop).or_default().insert(home);
        }
        let create_branch = |(hop, homes): (Option<NodeId>, NodeSet)| {
            let rows = homes.iter().filter_map(|home| self.rows.remove_entry(&home)).collect();
            // The transport relays a message for one home.
            let target = if homes.len() == 1 { hop.and(homes.first()) } else { hop };
            let (content, hop_count) = (self.content.clone(), self.hop_count.saturating_add(1));
            (target, Self { session_id: self.session_id, homes, content, rows, hop_count })
        };
        branches.into_iter().map(create_branch).collect()
    }

    /// Sends a message that has no reply. After a loss, the session's timeout applies.
    pub fn send_message(self, node: &Node) {
        for (target, branch) in self.split_by_route(node) {
            let payload = encode_message(&Request::Multicast(branch));
            target.map(|target| {
                node.mesh.send(target, Service::ROUTED_WRITES, Class::Write, payload)
            });
        }
    }

    /// Returns when the step has succeeded on all homes, or as soon as it may not have on one.
    /// `own_reply` is that of this node's remote session.
    pub async fn call_homes(
        self,
        node: &Node,
        own_reply: Option<BoxFuture<'_, MulticastReply>>,
    ) -> MulticastReply {
        let class = node.create_query_class();
        let call_branch = async |(target, branch): (Option<NodeId>, Self)| {
            let payload = encode_message(&Request::Multicast(branch));
            let call =
                node.mesh.call(target?, Service::ROUTED_WRITES, class, payload, REPLY_TIMEOUT);
            decode_message::<MulticastReply>(&call.await.ok()?).ok()
        };
        let mut replies = FuturesUnordered::from_iter(own_reply);
        for branch in self.split_by_route(node) {
            let create_loss = || MulticastReply { is_interrupted: true, ..Default::default() };
            replies.push(
                call_branch(branch).map(move |reply| reply.unwrap_or_else(create_loss)).boxed(),
            );
        }
        let mut all = MulticastReply::default();
        while !all.is_interrupted
            && let Some(reply) = replies.next().await
        {
            all.merge_reply(reply);
        }
        all
    }
}
