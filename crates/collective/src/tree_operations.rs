//! Collective operations over a tree. Every member of the tree must call them in the same order.

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::{MAX_FRAME_PAYLOAD_BYTES, Tree};
use cutwise_types::{Error, NodeId, Result};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Communicator, FlowControl};

/// The largest piece of a broadcast fills a frame. Below the smallest, CPU time outweighs the gain.
const PIECE_BYTES: (usize, usize) = (400, MAX_FRAME_PAYLOAD_BYTES - 40);
/// The cost of one more piece. Its headers count four times, because other queries pay for them too.
const PIECE_OVERHEAD_BYTES: usize = 400;

/// Minimizes the pieces' overhead plus the transmission time that one piece adds at each hop.
fn choose_piece_bytes(total_bytes: usize, tree: &Tree) -> usize {
    let best_bytes = (total_bytes * PIECE_OVERHEAD_BYTES / tree.compute_height().max(1)).isqrt();
    best_bytes.clamp(PIECE_BYTES.0, PIECE_BYTES.1)
}

impl Communicator {
    /// Receives one value from each child, in ascending order of the children.
    pub async fn receive_from_children<T: DeserializeOwned>(
        &self,
        tree: &Tree,
    ) -> Result<Vec<(NodeId, T)>> {
        let mut values = Vec::new();
        for child in tree.list_children(self.rank()) {
            values.push((child, self.receive(child).await?));
        }
        Ok(values)
    }

    /// Merges every member's `value` toward the root, calling `merge` for each child in ascending
    /// order. Returns the result on the root only.
    pub async fn reduce<T: Serialize + DeserializeOwned>(
        &self,
        tree: &Tree,
        mut value: T,
        mut merge: impl FnMut(&mut T, T),
    ) -> Result<Option<T>> {
        for (_, child_value) in self.receive_from_children(tree).await? {
            merge(&mut value, child_value);
        }
        let Some(parent) = tree.get_parent(self.rank()) else { return Ok(Some(value)) };
        self.send(parent, &value);
        Ok(None)
    }

    /// Returns the root's `payload` on every member. The other members pass `None`.
    pub async fn broadcast_bytes(&self, tree: &Tree, payload: Option<Bytes>) -> Result<Bytes> {
        self.continue_broadcast(tree, payload, None).await
    }

    /// As [`Self::broadcast_bytes`], within the windows of `flow_control` if every member passes one.
    pub async fn continue_broadcast(
        &self,
        tree: &Tree,
        payload: Option<Bytes>,
        mut flow_control: Option<&mut FlowControl>,
    ) -> Result<Bytes> {
        let children = tree.list_children(self.rank());
        let Some(parent) = tree.get_parent(self.rank()) else {
            let payload = payload.ok_or_else(|| Error::internal("a broadcast has no payload"))?;
            let piece_bytes = choose_piece_bytes(payload.len(), tree);
            for start in (0..payload.len().max(1)).step_by(piece_bytes) {
                let end = payload.len().min(start + piece_bytes);
                let piece = encode_message(&(end == payload.len(), payload.slice(start..end)));
                self.forward_piece(&children, &piece, flow_control.as_deref_mut()).await;
            }
            return Ok(payload);
        };
        let mut payload = Vec::new();
        loop {
            let piece = self.receive_bytes(parent).await;
            if let Some(flow_control) = &mut flow_control {
                flow_control.return_credit(self, parent, piece.len());
            }
            self.forward_piece(&children, &piece, flow_control.as_deref_mut()).await;
            let (is_last, bytes): (bool, Bytes) = decode_message(&piece)?;
            payload.extend_from_slice(&bytes);
            if is_last {
                return Ok(payload.into());
            }
        }
    }

    async fn forward_piece(
        &self,
        children: &[NodeId],
        piece: &Bytes,
        mut flow_control: Option<&mut FlowControl>,
    ) {
        for &child in children {
            if let Some(flow_control) = &mut flow_control {
                flow_control.acquire_credit(self, child, piece.len()).await;
            }
            self.send_bytes(child, piece.clone());
        }
    }

    /// Returns the root's `value` on every member. The other members pass `None`.
    pub async fn broadcast<T: Serialize + DeserializeOwned>(
        &self,
        tree: &Tree,
        value: Option<T>,
    ) -> Result<T> {
        let payload = self.broadcast_bytes(tree, value.as_ref().map(encode_message)).await?;
        value.map_or_else(|| decode_message(&payload), Ok)
    }

    /// Merges every member's `value` and returns the result on every member.
    pub async fn all_reduce<T: Serialize + DeserializeOwned>(
        &self,
        tree: &Tree,
        value: T,
        merge: impl FnMut(&mut T, T),
    ) -> Result<T> {
        let total = self.reduce(tree, value, merge).await?;
        self.broadcast(tree, total).await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;

    use super::*;
    use crate::LocalNetwork;

    #[tokio::test]
    async fn all_reduce_delivers_a_result_of_several_pieces_to_every_rank() {
        let parents = (0..7u16).map(|index| index.checked_sub(1).map(|index| NodeId(index / 2)));
        let tree = &Tree { root: NodeId(0), parents: parents.collect() };
        let network = &LocalNetwork::new(7);
        let results = try_join_all((0..7u16).map(|rank| async move {
            let communicator = network.create_communicator(NodeId(rank));
            communicator.all_reduce(tree, vec![rank; 1000], Extend::extend).await
        }));
        let expected: Vec<u16> = (0..7000).map(|index| index / 1000).collect();
        for mut result in results.await.unwrap() {
            result.sort_unstable();
            assert_eq!(result, expected);
        }
    }
}
