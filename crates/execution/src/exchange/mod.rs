//! The operators that move rows between ranks.

mod broadcast;
mod chunks;
mod keyed;
mod lookup;
mod merge_buffer;
mod reduce;
mod slice_rows;
mod slice_server;

use cutwise_algebra::{Combine, Exchange, ExchangeKind};
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, Field, evaluate};
use cutwise_job::{ExchangeSize, Failure, JobResult};
use cutwise_operators::{Relation, combine_batches};
use cutwise_planner::SIZE_TOLERANCE;
use cutwise_types::{Batch, NodeSet, Result};

pub(crate) use self::lookup::SliceCache;
use crate::interpreter::Interpreter;

/// Sending this much takes about as long as planning again.
const MIN_BYTE_LIMIT: u64 = 64 << 10;

/// One run of an exchange on one rank.
struct Stage<'a> {
    interpreter: &'a Interpreter<'a>,
    fields: &'a [Field],
    senders: &'a NodeSet,
    fingerprint: u32,
    /// The most bytes that a rank may send.
    byte_limit: u64,
    /// Whether relays forward the rows of a `Merge` without waiting for equal keys.
    is_streamed: bool,
}

impl Interpreter<'_> {
    pub async fn run_exchange(
        &self,
        exchange: &Exchange,
        input: Relation,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let byte_limit = match self.checks_sizes {
            true => exchange.estimated_bytes.saturating_mul(SIZE_TOLERANCE).max(MIN_BYTE_LIMIT),
            false => u64::MAX,
        };
        let Relation { fields, batch: rows, .. } = input;
        let stage = Stage {
            interpreter: self,
            fields: &fields,
            senders: &exchange.senders,
            fingerprint: exchange.fingerprint,
            byte_limit,
            is_streamed: false,
        };
        match &exchange.kind {
            ExchangeKind::Reduce { route, combine, is_streamed } => {
                let stage = Stage { is_streamed: *is_streamed, ..stage };
                stage.reduce(rows, self.get_route(*route)?, combine, communicator).await
            }
            ExchangeKind::Broadcast { route } => {
                stage.broadcast(rows, self.get_route(*route)?, communicator).await
            }
            ExchangeKind::ToHolders { keys, source, target, receivers } => {
                stage.send_to_holders(rows, keys, [source, target], receivers, communicator).await
            }
            ExchangeKind::ToOwner { keys, source, combine } => {
                let needs_live_owner = keyed::precedes_other_index(exchange, source, self.root);
                stage
                    .send_to_owners(rows, keys, source, combine, needs_live_owner, communicator)
                    .await
            }
            ExchangeKind::Shuffle { keys, receivers } => {
                stage.shuffle(rows, keys, receivers, communicator).await
            }
        }
    }
}

impl Stage<'_> {
    fn create_oversize_failure(&self, size: ExchangeSize) -> Failure {
        Failure::Oversize(vec![(self.fingerprint, size)])
    }

    /// Fails if one rank alone sends more than the whole exchange may.
    fn check_sender_size(&self, row_count: usize, byte_count: usize) -> JobResult<()> {
        let (row_count, byte_count) = (row_count as u64, byte_count as u64);
        if byte_count > self.byte_limit {
            return Err(self.create_oversize_failure(ExchangeSize {
                row_count,
                byte_count,
                max_link_bytes: byte_count,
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
