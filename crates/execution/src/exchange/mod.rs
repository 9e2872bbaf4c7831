//! The operators that move rows between ranks.

mod broadcast;
mod chunks;
mod keyed;
mod lookup;
mod merge_buffer;
mod private_rows;
mod reduce;
mod slice_history;
mod slice_rows;
mod slice_server;
mod to_node;

use cutwise_algebra::{Combine, Exchange, ExchangeKind, Plan};
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, Field, evaluate};
use cutwise_job::{ExchangeSize, Failure, JobResult};
use cutwise_operators::combine_batches;
use cutwise_types::{Batch, NodeSet, Result, mix_bits};

pub(crate) use self::chunks::estimate_encoded_bytes;
pub(crate) use self::lookup::StartedLookup;
use crate::interpreter::Interpreter;
use crate::query::SizeCheck;
use crate::stage::{Overflow, Stage, StageOutput, StageOutputs};

/// One run of an exchange on one rank.
struct ExchangeRun<'a> {
    interpreter: &'a Interpreter<'a>,
    fields: &'a [Field],
    senders: &'a NodeSet,
    fingerprint: u32,
    /// The most bytes that a rank may send.
    byte_limit: u64,
    /// Whether relays forward the rows of a `Merge` without waiting for equal keys.
    is_streamed: bool,
    /// The size of this rank's input, if that was too large to keep.
    discarded: Option<ExchangeSize>,
    /// Whether a size that this run measures is that of the exchange's whole input.
    measures_all_rows: bool,
}

impl Interpreter<'_> {
    pub async fn run_exchange(
        &self,
        stage: &Stage<'_>,
        exchange: &Exchange,
        inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<StageOutput> {
        let byte_limit = match self.program.size_check {
            SizeCheck::Off => u64::MAX,
            SizeCheck::Forced { seed } if mix_bits(seed ^ stage.id.0 as u64).is_multiple_of(2) => 0,
            _ => exchange.byte_limit,
        };
        let keeps_own_rows = match &exchange.kind {
            ExchangeKind::Reduce { route, combine: Combine::Concatenate, .. } => {
                self.get_route(*route)?.trees[0].0.root == self.rank.id()
            }
            ExchangeKind::ToHolders { .. }
            | ExchangeKind::ToOwner { combine: Combine::Concatenate, .. } => true,
            _ => false,
        };
        let overflow = match &exchange.kind {
            _ if keeps_own_rows => Overflow::Defer,
            ExchangeKind::Reduce { route, .. }
                if self.get_route(*route)?.trees[0].0.root != self.rank.id() =>
            {
                Overflow::Measure { byte_limit }
            }
            ExchangeKind::Broadcast { .. }
            | ExchangeKind::Shuffle { .. }
            | ExchangeKind::ToNode { .. } => Overflow::Measure { byte_limit },
            _ => Overflow::Hold,
        };
        let input = self.run_pipeline(stage, inputs, overflow).await?;
        let input = self.extract_shared_rows(stage.id, exchange, input, communicator).await?;
        let run = ExchangeRun {
            interpreter: self,
            fields: &input.rows.fields,
            senders: &exchange.senders,
            fingerprint: exchange.fingerprint,
            byte_limit,
            is_streamed: false,
            discarded: input.discarded,
            measures_all_rows: matches!(
                exchange.kind,
                ExchangeKind::Reduce { .. } | ExchangeKind::Broadcast { .. }
            ) && !self
                .program
                .root
                .contains_operator(&|plan| matches!(plan, Plan::Recursive(_))),
        };
        let rows = self.move_rows(run, exchange, input.rows.batch.clone(), communicator).await?;
        drop(input.rows);
        Ok(StageOutput { deferred: input.deferred, ..self.hold_rows(stage.root, rows)? })
    }

    async fn move_rows(
        &self,
        run: ExchangeRun<'_>,
        exchange: &Exchange,
        rows: Batch,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        // A reduction adds up the sizes of all senders before it fails.
        if let Some(size) = run.discarded
            && !matches!(exchange.kind, ExchangeKind::Reduce { .. })
        {
            return Err(run.create_oversize_failure(size));
        }
        match &exchange.kind {
            ExchangeKind::Reduce { route, combine, is_streamed } => {
                let run = ExchangeRun { is_streamed: *is_streamed, ..run };
                run.reduce(rows, self.get_route(*route)?, combine, communicator).await
            }
            ExchangeKind::Broadcast { route } => {
                run.broadcast(rows, self.get_route(*route)?, communicator).await
            }
            ExchangeKind::ToHolders { keys, source, target, receivers } => {
                run.send_to_holders(rows, keys, [source, target], receivers, communicator).await
            }
            ExchangeKind::ToOwner { keys, source, combine } => {
                let needs_live_owner = keyed::precedes_other_index(exchange, source, self.program);
                run.send_to_owners(rows, keys, source, combine, needs_live_owner, communicator)
                    .await
            }
            ExchangeKind::ToNode { receiver } => {
                run.send_to_nodes(rows, receiver, communicator).await
            }
            ExchangeKind::Shuffle { keys, receivers } => {
                run.shuffle(rows, keys, receivers, communicator).await
            }
        }
    }
}

impl ExchangeRun<'_> {
    fn create_oversize_failure(&self, size: ExchangeSize) -> Failure {
        self.record_size(size);
        Failure::Oversize(self.interpreter.observed_sizes.lock().clone())
    }

    fn record_size(&self, size: ExchangeSize) {
        let mut sizes = self.interpreter.observed_sizes.lock();
        sizes.retain(|(fingerprint, _)| *fingerprint != self.fingerprint);
        sizes
            .push((self.fingerprint, ExchangeSize { is_complete: self.measures_all_rows, ..size }));
    }

    /// Fails if one rank alone sends more than the whole exchange may.
    fn check_sender_size(&self, row_count: usize, byte_count: usize) -> JobResult<()> {
        let (row_count, byte_count) = (row_count as u64, byte_count as u64);
        if byte_count > self.byte_limit {
            return Err(self.create_oversize_failure(ExchangeSize {
                row_count,
                byte_count,
                max_link_bytes: byte_count,
                is_complete: false,
            }));
        }
        Ok(())
    }

    async fn combine_batches(&self, combine: &Combine, batches: Vec<Batch>) -> Result<Batch> {
        let (combine, fields) = (combine.clone(), self.fields.to_vec());
        let row_count = batches.iter().map(|batch| batch.row_count).sum();
        self.interpreter
            .compute_rows(row_count, move |context| {
                combine_batches(&combine, &fields, &batches, context)
            })
            .await
    }
}

fn evaluate_keys(keys: &[Expr], fields: &[Field], rows: &Batch) -> Result<Batch> {
    let columns = keys.iter().map(|key| evaluate(key, fields, rows));
    Ok(Batch::new(columns.collect::<Result<_>>()?, rows.row_count))
}
