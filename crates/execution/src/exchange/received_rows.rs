//! Collects the output of an exchange, in memory or in a spill file.

use cutwise_runtime::Reservation;
use cutwise_types::{Batch, NodeId, Result};

use super::ExchangeRun;
use crate::interpreter::Interpreter;
use crate::stage::{SpillWriter, SpilledBlock, compute_block_bytes};

/// A rank spills the rows that it receives beyond this many times the bytes that a stage holds.
const RECEIVED_BYTES_FACTOR: usize = 2;

pub(super) struct ReceivedRows<'a> {
    interpreter: &'a Interpreter<'a>,
    may_spill: bool,
    max_held_bytes: usize,
    /// Each with its sender.
    batches: Vec<(NodeId, Batch)>,
    /// The memory of `batches`.
    reservation: Reservation,
    writer: SpillWriter,
}

impl<'a> ReceivedRows<'a> {
    /// `share_count` instances divide the memory of `run` equally.
    pub fn new(run: &ExchangeRun<'a>, share_count: usize) -> Self {
        let interpreter = run.interpreter;
        Self {
            interpreter,
            may_spill: run.spilled_blocks.is_some(),
            max_held_bytes: RECEIVED_BYTES_FACTOR * interpreter.get_max_held_bytes() / share_count,
            batches: Vec::new(),
            reservation: interpreter.rank.local.resources.memory.create_reservation(),
            writer: SpillWriter::default(),
        }
    }

    pub async fn add_rows(&mut self, rows: Batch) -> Result<()> {
        self.add_sent_rows(self.interpreter.rank.id(), rows).await
    }

    pub async fn add_sent_rows(&mut self, sender: NodeId, rows: Batch) -> Result<()> {
        let growth = self.reservation.grow(rows.estimate_bytes());
        self.batches.push((sender, rows));
        if !self.may_spill {
            return growth;
        }
        if growth.is_err() || self.reservation.get_byte_count() > self.max_held_bytes {
            let batches = self.batches.drain(..).map(|(_, rows)| rows).collect();
            let mut writer = std::mem::take(&mut self.writer);
            let write_batches = self.interpreter.compute_rows(usize::MAX, move |context| {
                writer.write_batches(batches, context).map(|()| writer)
            });
            self.writer = write_batches.await?;
            self.reservation.resize(0)?;
            let block_bytes = compute_block_bytes(&self.interpreter.rank.local);
            self.max_held_bytes = self.max_held_bytes.min(block_bytes);
        }
        Ok(())
    }

    /// Adds `rows` of the exchange's held input, whose memory is already reserved.
    pub fn add_reserved_rows(&mut self, rows: Batch) {
        self.batches.push((self.interpreter.rank.id(), rows));
    }

    /// Returns the rows that were not spilled, in an order that does not depend on arrival times.
    pub fn take_sent_rows(&mut self) -> Vec<(NodeId, Batch)> {
        self.batches.sort_by_key(|(sender, _)| *sender);
        std::mem::take(&mut self.batches)
    }

    pub fn finish(mut self) -> (Vec<Batch>, Vec<SpilledBlock>) {
        (self.take_sent_rows().into_iter().map(|(_, rows)| rows).collect(), self.writer.finish())
    }
}
