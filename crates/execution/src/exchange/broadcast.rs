//! Copies rows down packed trees, once for each link.

use cutwise_algebra::Combine;
use cutwise_collective::{Communicator, FlowControl};
use cutwise_job::JobResult;
use cutwise_topology::Route;
use cutwise_types::Batch;
use futures::future::try_join_all;
use tokio::task::yield_now;

use super::ExchangeRun;
use super::chunks::{append_end_flag, decode_rows, encode_rows, split_by_weight, split_end_flag};
use super::received_rows::ReceivedRows;
use crate::stage::SpilledBlock;

/// A broadcast over several trees takes one turn for this many expected bytes.
const TURN_BYTES: u64 = 32 << 10;
const MAX_TURN_COUNT: u64 = 16;

impl ExchangeRun<'_> {
    /// Returns the root's `rows` and spilled rows on the ranks that all trees of `route` contain.
    pub(super) async fn broadcast(
        &self,
        rows: Batch,
        route: &Route,
        communicator: &Communicator,
    ) -> JobResult<(Batch, Vec<SpilledBlock>)> {
        let windows = &mut Vec::from_iter(route.trees.iter().map(|_| FlowControl::default()));
        if communicator.rank() == route.trees[0].0.root {
            let blocks = self.spilled_blocks.unwrap_or_default();
            for block in blocks {
                let block_rows = self.read_block(block).await?;
                self.broadcast_batch(block_rows, false, route, windows, communicator).await?;
            }
            let (rows, _) = self.broadcast_batch(rows, true, route, windows, communicator).await?;
            return Ok((rows, blocks.to_vec()));
        }
        let mut received = ReceivedRows::new(self, 1);
        loop {
            let (batch, is_last) =
                self.broadcast_batch(rows.clone(), true, route, windows, communicator).await?;
            received.add_rows(batch).await?;
            if is_last {
                let (mut batches, blocks) = received.finish();
                let rows = match batches.len() {
                    1 => batches.remove(0),
                    _ => self.combine_batches(&Combine::Concatenate, batches).await?,
                };
                return Ok((rows, blocks));
            }
        }
    }

    /// Returns the root's `rows` and `is_last`. Each tree carries a share of the encoded bytes. Each tree
    /// has one of `windows`.
    async fn broadcast_batch(
        &self,
        rows: Batch,
        is_last: bool,
        route: &Route,
        windows: &mut [FlowControl],
        communicator: &Communicator,
    ) -> JobResult<(Batch, bool)> {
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
        let is_member = route.trees.iter().all(|(tree, _)| tree.contains(rank));
        let payload = &payload;
        let stripes = (route.trees.iter().zip(windows).enumerate())
            .filter(|(_, ((tree, _), _))| tree.contains(rank));
        let stripes = stripes.map(|(index, ((tree, _), flow_control))| async move {
            let (channel, mut shares) = (communicator.open_channel(index), Vec::new());
            for turn in 0..turn_count {
                let [start, end] = [turn, turn + 1].map(|turn| byte_count * turn / turn_count);
                let range = split_by_weight(route, end - start, 0).swap_remove(index);
                let share = payload.as_ref().map(|payload| {
                    append_end_flag(payload.slice(start + range.start..start + range.end), is_last)
                });
                let share = channel.continue_broadcast(tree, share, Some(flow_control)).await?;
                shares.push(split_end_flag(share));
                if payload.is_some() && turn + 1 < turn_count {
                    yield_now().await;
                }
            }
            JobResult::Ok(shares)
        });
        let shares = try_join_all(stripes.collect::<Vec<_>>()).await?;
        let is_last = shares.iter().flatten().all(|(_, is_last)| *is_last);
        if payload.is_some() {
            return Ok((rows, is_last));
        }
        let list_shares = |turn: usize| shares.iter().map(move |shares| &shares[turn].0[..]);
        let bytes =
            Vec::from_iter((0..turn_count).filter(|_| is_member).flat_map(list_shares)).concat();
        let decoding = self
            .interpreter
            .compute_rows(bytes.len() / 16, move |_| decode_rows(&bytes, column_count));
        Ok((decoding.await?, is_last))
    }
}
