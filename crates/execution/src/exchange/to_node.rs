//! Sends each row to the rank that it names. Most pairs of ranks exchange no message.

use std::collections::BTreeMap;

use cutwise_algebra::Combine;
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, evaluate};
use cutwise_job::JobResult;
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result};
use tokio::sync::oneshot;

use super::peers::{PeerRows, PeerSender};
use super::received_rows::ReceivedRows;
use super::{ExchangeRun, MovedRows};

const ROW_CHANNEL: usize = 0;
const PAIR_CHANNEL: usize = 1;

/// A sender and one of its receivers.
type Pair = (NodeId, NodeId);

impl ExchangeRun<'_> {
    pub(super) async fn send_to_nodes(
        &self,
        rows: Batch,
        receiver: &Expr,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        let (rank, channel) = (communicator.rank(), communicator.open_channel(ROW_CHANNEL));
        let (receiver_sender, all_receivers) = oneshot::channel();
        let send_rows = async {
            let (mut own_rows, mut receivers) = (ReceivedRows::new(self, 2), NodeSet::new());
            let mut sender = PeerSender::new(*self, &channel, &receivers);
            let mut last_parts = self.divide_by_receiver(rows, receiver).await?;
            for block in self.spilled_blocks.unwrap_or_default() {
                let rows = self.read_block(block).await?;
                let mut parts = self.divide_by_receiver(rows, receiver).await?;
                own_rows.add_rows(self.take_own_rows(&mut parts)).await?;
                receivers.extend(parts.keys().copied());
                sender.send_rows(parts, false).await?;
            }
            own_rows.add_reserved_rows(self.take_own_rows(&mut last_parts));
            receivers.extend(last_parts.keys().copied());
            receiver_sender.send(receivers).ok();
            sender.send_rows(last_parts, true).await.map(|()| own_rows)
        };
        let (sender_set, all_senders) = oneshot::channel();
        let find_senders = async {
            // A failure to send ends the exchange.
            let Ok(receivers) = all_receivers.await else { return std::future::pending().await };
            let pairs = receivers.iter().map(|receiver| (rank, receiver)).collect();
            let channel = communicator.open_channel(PAIR_CHANNEL);
            let pairs = deliver_pairs(pairs, self.interpreter.central_tree, &channel).await?;
            sender_set.send(NodeSet::from_iter(pairs.into_iter().map(|pair| pair.0))).ok();
            JobResult::Ok(())
        };
        let senders = async {
            all_senders.await.map_err(|_| Error::internal("a rank has no list of senders"))
        };
        let receive_rows = self.receive_from_peers(&channel, senders);
        let (own_rows, (), received) =
            tokio::try_join!(biased; send_rows, find_senders, receive_rows)?;
        Ok(self.combine_received_rows(&Combine::Concatenate, [own_rows, received]).await?)
    }

    fn take_own_rows(&self, parts: &mut PeerRows) -> Batch {
        parts.remove(&self.interpreter.rank.id()).unwrap_or_else(|| Batch::empty(self.fields.len()))
    }

    async fn divide_by_receiver(&self, rows: Batch, receiver: &Expr) -> Result<PeerRows> {
        let (receiver, fields) = (receiver.clone(), self.fields.to_vec());
        let ranks = self.interpreter.central_tree.list_members();
        let parts = self.interpreter.compute_rows(rows.row_count, move |_| {
            let mut row_indexes: BTreeMap<NodeId, Vec<u32>> = BTreeMap::new();
            for (row, value) in (0..).zip(evaluate(&receiver, &fields, &rows)?.iter()) {
                let node = (value.as_integer().and_then(|index| index.try_into().ok()).map(NodeId))
                    .filter(|&node| ranks.contains(node))
                    .ok_or_else(|| Error::internal(format!("receiver {value:?} is not a rank")))?;
                row_indexes.entry(node).or_default().push(row);
            }
            Ok(row_indexes.into_iter().map(|(node, indexes)| (node, rows.take(&indexes))).collect())
        });
        parts.await
    }
}

/// Passes the `pairs` of all ranks up and down `tree`, and returns those whose receiver is this rank.
async fn deliver_pairs(
    mut pairs: Vec<Pair>,
    tree: &Tree,
    channel: &Communicator,
) -> Result<Vec<Pair>> {
    let is_in_subtree = |node: NodeId, root: NodeId| {
        std::iter::successors(Some(node), |&node| tree.get_parent(node)).any(|node| node == root)
    };
    let rank = channel.rank();
    for (_, child_pairs) in channel.receive_from_children::<Vec<Pair>>(tree).await? {
        pairs.extend(child_pairs);
    }
    if let Some(parent) = tree.get_parent(rank) {
        let outgoing: Vec<Pair> =
            pairs.extract_if(.., |pair| !is_in_subtree(pair.1, rank)).collect();
        channel.send(parent, &outgoing);
        pairs.extend(channel.receive::<Vec<Pair>>(parent).await?);
    }
    for child in tree.list_children(rank) {
        let outgoing: Vec<Pair> =
            pairs.extract_if(.., |pair| is_in_subtree(pair.1, child)).collect();
        channel.send(child, &outgoing);
    }
    Ok(pairs)
}
