//! The operators that move rows between ranks.

mod broadcast;
mod chunks;
mod delivered_chunks;
mod keyed;
mod link_loads;
mod lookup;
mod merge_buffer;
mod other_holders;
mod peers;
mod private_rows;
mod received_rows;
mod reduce;
mod shuffle;
mod size_reports;
mod sizes;
mod slice;
mod slice_history;
mod slice_rows;
mod slice_server;
mod spilled_output;
mod to_node;

use std::time::Duration;

use cutwise_algebra::{Agreement, Combine, Exchange, ExchangeKind, Plan, Shuffle};
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, Field, evaluate};
use cutwise_job::{Failure, JobResult};
use cutwise_operators::{Relation, RowSource, combine_batches};
use cutwise_types::{Batch, NodeSet, Result, RetryCause, SqlState};
use tokio::time::{Instant, sleep};

pub(crate) use self::chunks::estimate_sorted_bytes;
pub(crate) use self::lookup::StartedLookup;
use self::received_rows::ReceivedRows;
use self::size_reports::ReportPath;
pub(crate) use self::size_reports::SizeReports;
use self::sizes::SizeMeter;
pub(crate) use self::sizes::SizeSummary;
pub use self::sizes::{ObservedSizes, RankSizes, SizeLog};
use crate::interpreter::Interpreter;
use crate::stage::{OutputSize, Overflow, SpilledBlock, Stage, StageOutput, StageOutputs};

const SHARED_ROWS_CONTEXT: &str = "exchanging the rows whose keys are on several nodes";
/// The estimates leave out the headers of a batch, which exceed its values if it has few rows.
const HEADER_BYTES_PER_COLUMN: u64 = 8;
const MIN_ABORT_DELAY: Duration = Duration::from_millis(20);

/// The output of an exchange on one rank. The rows of the blocks are not yet combined with the others.
type MovedRows = (Batch, Vec<SpilledBlock>);

/// One run of an exchange on one rank.
#[derive(Clone, Copy)]
struct ExchangeRun<'a> {
    interpreter: &'a Interpreter<'a>,
    fields: &'a [Field],
    senders: &'a NodeSet,
    meter: &'a SizeMeter,
    /// Whether relays forward the rows of a `Merge` without waiting for equal keys.
    is_streamed: bool,
    /// Whether this rank's input exceeds the limit, so that a reduction sends none of it.
    is_oversize: bool,
    /// The spilled input. `None` if the exchange must hold its output.
    spilled_blocks: Option<&'a [SpilledBlock]>,
}

impl Interpreter<'_> {
    pub async fn run_exchange(
        &self,
        stage: &Stage<'_>,
        exchange: &Exchange,
        inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<StageOutput> {
        let holds_rows = uses_holder_index(&exchange.kind);
        match self.exchange_rows(stage, exchange, inputs, communicator).await {
            Err(Failure::Error(error)) if holds_rows && error.state == SqlState::OUT_OF_MEMORY => {
                let error = error.with_retry_cause(RetryCause::SharedRowsExceedMemory);
                Err(error.add_context(SHARED_ROWS_CONTEXT).into())
            }
            result => result,
        }
    }

    async fn exchange_rows(
        &self,
        stage: &Stage<'_>,
        exchange: &Exchange,
        inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<StageOutput> {
        let mut meter = self.create_meter(stage.id, exchange.limit, exchange.senders.len());
        meter.report_path = match &exchange.kind {
            ExchangeKind::Reduce { route, .. } => ReportPath::Reduce(*route),
            ExchangeKind::Shuffle(shuffle)
                if self
                    .rank
                    .control_tree
                    .list_members()
                    .is_subset(&shuffle.partitions.receivers) =>
            {
                ReportPath::ControlTree
            }
            _ => ReportPath::Direct,
        };
        let byte_limit = meter.limit.sender_bytes;
        let key_count = match exchange.kind {
            ExchangeKind::Reduce { combine: Combine::Merge { key_count, .. }, .. }
            | ExchangeKind::Shuffle(Shuffle {
                combine: Combine::Merge { key_count, .. }, ..
            }) => key_count,
            _ => 0,
        };
        let keeps_own_rows = match &exchange.kind {
            ExchangeKind::Reduce { route, combine: Combine::Concatenate, .. } => {
                self.get_route(*route)?.trees[0].0.root == self.rank.id()
            }
            ExchangeKind::ToHolders { .. }
            | ExchangeKind::ToOwner { combine: Combine::Concatenate, .. } => true,
            _ => false,
        };
        // The relays of a `Top` need each sender's rows in one order.
        let may_spill = key_count > 0
            || matches!(
                exchange.kind,
                ExchangeKind::Reduce { combine: Combine::Concatenate, .. }
                    | ExchangeKind::Broadcast { .. }
                    | ExchangeKind::Shuffle { .. }
                    | ExchangeKind::ToNode { .. }
            );
        let may_spill_shared_rows = match &exchange.kind {
            ExchangeKind::ToHolders { sender_offset, .. } => sender_offset.is_none(),
            ExchangeKind::ToOwner { source, .. } => {
                !keyed::precedes_other_index(exchange, source, self.program)
            }
            _ => false,
        };
        let measure = Overflow::Measure { byte_limit, key_count, may_spill };
        let overflow = match &exchange.kind {
            ExchangeKind::ToHolders { sender_offset: Some(_), .. } => Overflow::Skip,
            _ if keeps_own_rows => Overflow::Defer,
            ExchangeKind::ToOwner { combine: Combine::Merge { .. }, .. } => {
                // Each reader of a shared output would compute its own copy.
                let may_be_shared = self.is_recursive
                    || self
                        .program
                        .root
                        .contains_operator(&|plan| matches!(plan, Plan::Let { .. }));
                Overflow::Recompute(match may_be_shared {
                    true => Agreement::IdenticalRows,
                    false => Agreement::EqualRows,
                })
            }
            ExchangeKind::Reduce { route, .. }
                if self.get_route(*route)?.trees[0].0.root != self.rank.id() =>
            {
                measure
            }
            ExchangeKind::Reduce { .. } if may_spill => {
                Overflow::Measure { byte_limit: u64::MAX, key_count, may_spill }
            }
            ExchangeKind::Broadcast { .. }
            | ExchangeKind::Shuffle { .. }
            | ExchangeKind::ToNode { .. } => measure,
            _ => Overflow::Hold,
        };
        let start_time = Instant::now();
        let input = match stage.pipeline {
            Some(_) => self.run_pipeline(stage, inputs, overflow).await?,
            // The output may have a further column.
            None => Relation::empty(exchange.input.get_fields()).into(),
        };
        let is_complete = input.deferred.is_none() || may_spill && input.spilled.is_some();
        let input = (self.extract_shared_rows(
            stage.id,
            exchange,
            input,
            may_spill_shared_rows,
            communicator,
        ))
        .await?;
        meter.max_unreported_bytes +=
            HEADER_BYTES_PER_COLUMN * (1 + input.rows.fields.len() as u64);
        let is_tree =
            matches!(exchange.kind, ExchangeKind::Reduce { .. } | ExchangeKind::Broadcast { .. });
        let is_collective = is_tree || matches!(exchange.kind, ExchangeKind::Shuffle(_));
        let mut is_oversize = false;
        if exchange.senders.contains(self.rank.id()) {
            let max_bytes = match is_collective {
                true if meter.limit.counts_keys => 0,
                true => meter.max_unreported_bytes.min(byte_limit),
                false => u64::MAX,
            };
            let size = match exchange.kind {
                // Few of their rows move, and the meter counts those.
                ExchangeKind::ToHolders { .. } | ExchangeKind::ToOwner { .. } => {
                    let spilled_count = input.spilled.as_ref().map_or(0, RowSource::count_rows);
                    let row_count = (input.rows.row_count() + spilled_count) as u64;
                    OutputSize { row_count, ..OutputSize::default() }
                }
                _ => self.measure_input(&input, key_count, max_bytes).await?,
            };
            meter.record_input(&size, is_complete);
            is_oversize = input.discarded.is_some();
            if is_collective {
                is_oversize |= overflow == measure && size.byte_count > byte_limit;
                meter.report_bytes(size.byte_count);
            }
        }
        let run = ExchangeRun {
            interpreter: self,
            fields: &input.rows.fields,
            senders: &exchange.senders,
            meter: &meter,
            is_streamed: false,
            is_oversize,
            spilled_blocks: (may_spill || may_spill_shared_rows)
                .then(|| input.spilled.as_ref().map_or(&[][..], |rows| &rows.blocks)),
        };
        let rows =
            self.move_rows(run, stage, exchange, input.rows.batch.clone(), communicator).await;
        if matches!(rows, Err(Failure::Oversize { .. })) && !is_tree {
            // An immediate abort would reach the other senders just before they measure their rows.
            sleep(MIN_ABORT_DELAY + start_time.elapsed() / 4).await;
        }
        let (rows, blocks) = rows?;
        drop(input.rows);
        // The exchange has sent its spilled input, or returned it in `blocks`.
        let deferred = input.deferred.filter(|_| !may_spill || input.spilled.is_none());
        let output = StageOutput { deferred, ..self.hold_rows(stage.root, rows)? };
        Ok(self.add_spilled_blocks(stage.id, &exchange.kind, output, blocks).await?)
    }

    async fn move_rows(
        &self,
        run: ExchangeRun<'_>,
        stage: &Stage<'_>,
        exchange: &Exchange,
        rows: Batch,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        // A reduction lets all senders measure their rows before it fails.
        if run.is_oversize && !matches!(exchange.kind, ExchangeKind::Reduce { .. }) {
            return Err(run.meter.create_failure());
        }
        match &exchange.kind {
            ExchangeKind::Reduce { route, combine, is_streamed } => {
                let run = ExchangeRun { is_streamed: *is_streamed, ..run };
                let route = self.get_route(*route)?;
                let Some(broadcast_route) = stage.broadcast_route else {
                    return run.reduce(rows, route, combine, None, communicator).await;
                };
                let routes = [route, self.get_route(broadcast_route)?];
                run.reduce_into_broadcast(rows, routes, combine, communicator).await
            }
            ExchangeKind::Broadcast { route, .. } => {
                run.broadcast(rows, self.get_route(*route)?, communicator).await
            }
            ExchangeKind::ToHolders { keys, source, target, receivers, sender_offset: None } => {
                run.send_to_holders(rows, keys, [source, target], receivers, false, communicator)
                    .await
            }
            ExchangeKind::ToHolders { .. } => Ok((
                run.send_to_other_holders(rows, &exchange.kind, communicator).await?,
                Vec::new(),
            )),
            ExchangeKind::ToOwner { keys, source, combine } => {
                let needs_live_owner = keyed::precedes_other_index(exchange, source, self.program);
                run.send_to_owners(rows, keys, source, combine, needs_live_owner, communicator)
                    .await
            }
            ExchangeKind::ToNode { receiver } => {
                run.send_to_nodes(rows, receiver, communicator).await
            }
            ExchangeKind::Shuffle(shuffle) => run.shuffle(rows, shuffle, communicator).await,
        }
    }
}

fn uses_holder_index(kind: &ExchangeKind) -> bool {
    matches!(kind, ExchangeKind::ToHolders { .. } | ExchangeKind::ToOwner { .. })
}

impl ExchangeRun<'_> {
    /// Returns a run that has no spilled input, and holds its output.
    fn without_spilling(&self) -> Self {
        Self { spilled_blocks: None, ..*self }
    }

    async fn combine_received_rows(
        &self,
        combine: &Combine,
        parts: [ReceivedRows<'_>; 2],
    ) -> Result<MovedRows> {
        let [(mut batches, mut blocks), (other_batches, other_blocks)] =
            parts.map(ReceivedRows::finish);
        batches.extend(other_batches);
        blocks.extend(other_blocks);
        Ok((self.combine_batches(combine, batches).await?, blocks))
    }

    async fn read_block(&self, block: &SpilledBlock) -> Result<Batch> {
        let block = block.clone();
        self.interpreter.compute_rows(usize::MAX, move |_| block.read_rows()).await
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
