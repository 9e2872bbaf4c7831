//! Sends each row to the rank that it names. Most pairs of ranks exchange no message.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwise_algebra::Combine;
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, evaluate};
use cutwise_job::JobResult;
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, NodeId, Result};

use super::ExchangeRun;
use super::chunks::{decode_rows, encode_rows};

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
    ) -> JobResult<Batch> {
        let (rank, column_count) = (communicator.rank(), self.fields.len());
        let mut payloads = self.encode_by_receiver(rows, receiver).await?;
        let mut received = Vec::from_iter(payloads.remove(&rank));
        self.meter.add_routed_bytes(payloads.values().map(Bytes::len).sum())?;
        let pairs = payloads.keys().map(|&receiver| (rank, receiver)).collect();
        let channel = communicator.open_channel(ROW_CHANNEL).with_multipath(true);
        payloads.into_iter().for_each(|(receiver, payload)| channel.send_bytes(receiver, payload));
        let pair_channel = communicator.open_channel(PAIR_CHANNEL);
        for (sender, _) in
            deliver_pairs(pairs, self.interpreter.central_tree, &pair_channel).await?
        {
            received.push(channel.receive_bytes(sender).await);
        }
        let byte_count: usize = received.iter().map(Bytes::len).sum();
        let batches = self.interpreter.compute_rows(byte_count / 16, move |_| {
            received.iter().map(|payload| decode_rows(payload, column_count)).collect()
        });
        Ok(self.combine_batches(&Combine::Concatenate, batches.await?).await?)
    }

    async fn encode_by_receiver(
        &self,
        rows: Batch,
        receiver: &Expr,
    ) -> Result<BTreeMap<NodeId, Bytes>> {
        let (receiver, fields) = (receiver.clone(), self.fields.to_vec());
        let ranks = self.interpreter.central_tree.list_members();
        let payloads = self.interpreter.compute_rows(rows.row_count, move |_| {
            let mut row_indexes: BTreeMap<NodeId, Vec<u32>> = BTreeMap::new();
            for (row, value) in (0..).zip(evaluate(&receiver, &fields, &rows)?.iter()) {
                let node = (value.as_integer().and_then(|index| index.try_into().ok()).map(NodeId))
                    .filter(|&node| ranks.contains(node))
                    .ok_or_else(|| Error::internal(format!("receiver {value:?} is not a rank")))?;
                row_indexes.entry(node).or_default().push(row);
            }
            let encode =
                |(node, indexes): (NodeId, Vec<u32>)| (node, encode_rows(&rows.take(&indexes)));
            Ok(row_indexes.into_iter().map(encode).collect())
        });
        payloads.await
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
