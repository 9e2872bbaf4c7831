//! Copies rows down packed trees, once for each link.

use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_topology::Route;
use cutwise_types::Batch;
use futures::future::try_join_all;

use super::ExchangeRun;
use super::chunks::{decode_rows, encode_rows, split_by_weight};

/// A broadcast over several trees takes one turn for this many expected bytes.
const TURN_BYTES: u64 = 32 << 10;
const MAX_TURN_COUNT: u64 = 16;

impl ExchangeRun<'_> {
    /// Returns the root's `rows` on the ranks that all trees of `route` contain. Each tree carries
    /// a share of the encoded bytes.
    pub(super) async fn broadcast(
        &self,
        rows: Batch,
        route: &Route,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let (rank, column_count) = (communicator.rank(), self.fields.len());
        let mut payload = None;
        if rank == route.trees[0].0.root {
            let rows = rows.clone();
            payload = Some(
                self.interpreter
                    .compute_rows(rows.row_count, move |_| Ok(encode_rows(&rows)))
                    .await?,
            );
        }
        // The trees take turns, so that those that share a link all start at once.
        let turn_count = if route.trees.len() > 1 {
            (self.meter.limit.expected_bytes / TURN_BYTES).clamp(1, MAX_TURN_COUNT) as usize
        } else {
            1
        };
        let byte_count = payload.as_ref().map_or(0, |payload| payload.len());
        self.meter.check_sender_bytes(byte_count as u64)?;
        let ranges = (0..turn_count).flat_map(|turn| {
            let [start, end] = [turn, turn + 1].map(|turn| byte_count * turn / turn_count);
            split_by_weight(route, end - start, 0)
                .into_iter()
                .map(move |range| start + range.start..start + range.end)
        });
        let stripes = route
            .trees
            .iter()
            .cycle()
            .zip(ranges)
            .enumerate()
            .filter(|(_, ((tree, _), _))| tree.contains(rank));
        let stripes = stripes.map(|(index, ((tree, _), range))| {
            let (channel, share) = (
                communicator.open_channel(index),
                payload.as_ref().map(|payload| payload.slice(range)),
            );
            async move { channel.broadcast_bytes(tree, share).await }
        });
        let shares = try_join_all(stripes.collect::<Vec<_>>()).await?;
        if payload.is_some() {
            return Ok(rows);
        }
        let bytes = if shares.len() == route.trees.len() * turn_count {
            shares.concat()
        } else {
            Vec::new()
        };
        Ok(self
            .interpreter
            .compute_rows(bytes.len() / 16, move |_| decode_rows(&bytes, column_count))
            .await?)
    }
}
