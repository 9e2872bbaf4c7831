//! Runs the local operators of a stage, and holds their output only while it is small.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use cutwise_algebra::{Agreement, Plan, RelationId, may_vary};
use cutwise_expression::Field;
use cutwise_operators::{
    LocalContext, Relation, estimate_streamed_row_count, execute_local, stream_local,
    streams_in_time_order,
};
use cutwise_segment::{DistinctSketch, TableSnapshot};
use cutwise_types::{Batch, ColumnData, Result, TableId, hash_rows};

use super::{SpillWriter, SpilledRows, StageId, compute_block_bytes};
use crate::exchange::estimate_sorted_bytes;
use crate::export::{find_spilled_rows, write_blocks};

/// Work on fewer rows than this takes less time than a switch to a compute thread.
const INLINE_ROW_COUNT: usize = 256;
/// An aggregate has read its whole input when it outputs its groups, so deferring it would repeat
/// all its work. A pipeline with one is therefore held up to this many times the usual bytes.
const HELD_AGGREGATE_FACTOR: usize = 4;

pub(crate) type StageOutputs = BTreeMap<StageId, StageOutput>;

/// The rows of a stage on one rank: those of `rows`, and those that `deferred` computes.
#[derive(Clone)]
pub(crate) struct StageOutput {
    pub rows: Relation,
    /// Becomes a part of each consumer's pipeline, so its rows are never held.
    pub deferred: Option<Arc<Pipeline>>,
    /// The size of an output that was discarded by [`Overflow::Measure`].
    pub discarded: Option<OutputSize>,
    /// The whole output of a pipeline that spilled it. See [`Self::defer_spilled_rows`].
    pub spilled: Option<SpilledRows>,
    /// When the rows arrived.
    pub logical_time: u32,
}

#[derive(Clone, Default)]
pub(crate) struct OutputSize {
    pub row_count: u64,
    /// In a message.
    pub byte_count: u64,
    pub keys: Option<DistinctSketch>,
}

impl OutputSize {
    /// Sketches the first `key_count` columns, if there are any.
    pub fn add_rows(&mut self, rows: &Batch, key_count: usize) {
        self.row_count += rows.row_count as u64;
        self.byte_count += estimate_sorted_bytes(rows);
        if key_count > 0 {
            let hashes = hash_rows(&rows.columns[..key_count], rows.row_count).into_iter();
            let hashes = ColumnData::Integer(hashes.map(u64::cast_signed).collect());
            self.keys.get_or_insert_default().merge(&DistinctSketch::from_column(&hashes.into()));
        }
    }
}

impl StageOutput {
    /// Whether `rows` is the whole output.
    pub fn is_held(&self) -> bool {
        self.deferred.is_none() && self.discarded.is_none() && self.spilled.is_none()
    }

    /// Returns the output of a graph's last stage, which is held or spilled as a whole.
    pub fn into_answer(self) -> Relation {
        Relation { source: self.spilled.map(|rows| Arc::new(rows) as _), ..self.rows }
    }

    /// Makes the spilled rows of `stage` readable by its consumers.
    pub fn defer_spilled_rows(mut self, stage: StageId) -> Self {
        if let Some(rows) = self.spilled.clone() {
            let fields = self.rows.fields.clone();
            self.deferred = Some(Arc::new(rows.into_pipeline(stage.to_spill_id(), fields)));
        }
        self
    }
}

impl From<Relation> for StageOutput {
    fn from(rows: Relation) -> Self {
        Self { rows, deferred: None, discarded: None, spilled: None, logical_time: 0 }
    }
}

/// What happens when a pipeline's output exceeds the bytes that a stage should hold.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Overflow {
    Hold,
    /// The rows are spilled, in their order.
    Spool,
    /// The rows are spilled whatever their size, as the blocks of an export.
    Export,
    /// The consumers run the pipeline themselves, also if memory is short. If it has an operator
    /// that blocks, its output is spilled instead.
    Defer,
    /// As `Defer`, whatever the size, because the only consumer selects a part of the rows.
    Skip,
    /// As `Defer`, even if an operator blocks, provided that all runs meet the agreement.
    Recompute(Agreement),
    /// Once the encoded rows also exceed `byte_limit`, they are only counted.
    Measure {
        byte_limit: u64,
        /// See [`OutputSize::add_rows`].
        key_count: usize,
        /// Whether rows within `byte_limit` are spilled instead of held.
        may_spill: bool,
    },
}

/// Local operators, with the relations that they read.
#[derive(Clone)]
pub(crate) struct Pipeline {
    pub plan: Plan,
    pub relations: BTreeMap<RelationId, Relation>,
}

impl Pipeline {
    pub fn bind_inputs(mut plan: Plan, inputs: &StageOutputs) -> Self {
        let mut relations = BTreeMap::new();
        for (stage, input) in inputs {
            relations.insert(stage.to_output_id(), input.rows.clone());
            let Some(deferred) = &input.deferred else { continue };
            relations.extend(deferred.relations.clone());
            plan = plan.rewrite_bottom_up(&mut |operator| match &operator {
                Plan::Reference { id, fields } if *id == stage.to_output_id() => {
                    let (fields, deferred) = (fields.clone(), deferred.plan.clone());
                    match input.rows.row_count() {
                        0 => rename_output(deferred, &fields),
                        _ => Plan::UnionAll { inputs: vec![deferred, operator], fields },
                    }
                }
                _ => operator,
            });
        }
        Self { plan, relations }
    }

    /// Whether running the pipeline takes less time than a switch to a compute thread.
    pub fn is_short(&self) -> bool {
        let mut row_count = 0usize;
        self.plan.visit_operators(&mut |operator| {
            row_count = row_count.saturating_add(match operator {
                Plan::Scan(_) | Plan::Unnest { .. } | Plan::Recursive(_) => usize::MAX,
                // A chain of joins can multiply few rows into many.
                Plan::Join(_) => INLINE_ROW_COUNT / 2,
                Plan::Values { rows, .. } => rows.len(),
                Plan::Reference { id, .. } => self.relations.get(id).map_or(0, Relation::row_count),
                _ => 0,
            });
        });
        let has_few_rows = !self.relations.is_empty() && Self::is_short_work(row_count);
        (self.is_reference() || has_few_rows) && !self.reads_spilled_rows()
    }

    pub fn reads_spilled_rows(&self) -> bool {
        self.relations.values().any(|relation| relation.source.is_some())
    }

    pub fn is_short_work(row_count: usize) -> bool {
        row_count < INLINE_ROW_COUNT
    }

    fn is_reference(&self) -> bool {
        matches!(self.plan, Plan::Reference { .. })
    }

    /// Whether some operator reads all its input before it outputs a row, or may choose among rows.
    fn is_blocking(&self, context: &LocalContext) -> bool {
        self.plan.contains_operator(&|operator| match operator {
            _ if streams_in_time_order(operator, context) => false,
            Plan::Aggregate(aggregate) => !aggregate.is_optional,
            Plan::Window(_) | Plan::Sort { .. } | Plan::Let { .. } | Plan::Recursive(_) => true,
            _ => false,
        })
    }

    /// Lists the fragment that each scan reads on the rank of `context`.
    pub fn list_fragments<'a>(
        &'a self,
        context: &'a LocalContext,
    ) -> impl Iterator<Item = (TableId, &'a TableSnapshot)> {
        let scans =
            self.plan.list_scans().into_iter().filter(|scan| scan.homes.contains(context.rank));
        scans.filter_map(|scan| Some((scan.table, &**context.tables.get(&scan.table)?)))
    }

    /// Counts the rows of the fragments and relations that the pipeline reads.
    pub fn count_input_rows(&self, context: &LocalContext) -> u64 {
        let fragments =
            self.list_fragments(context).map(|(_, snapshot)| snapshot.count_live_rows());
        fragments.chain(self.relations.values().map(|relation| relation.row_count() as u64)).sum()
    }

    pub fn create_context(&self, context: &LocalContext) -> LocalContext {
        LocalContext { relations: self.relations.clone(), ..context.clone() }
    }

    /// Applies `overflow` if the output exceeds `max_held_bytes`.
    pub fn compute_output(
        self: &Arc<Self>,
        overflow: Overflow,
        mut max_held_bytes: usize,
        context: &LocalContext,
    ) -> Result<StageOutput> {
        let context = &self.create_context(context);
        let wrap_spilled_rows = |rows| StageOutput {
            spilled: Some(rows),
            ..Relation::empty(self.plan.get_fields()).into()
        };
        let (is_held, is_deferrable, may_spill) = match overflow {
            Overflow::Export => return write_blocks(&self.plan, context).map(wrap_spilled_rows),
            Overflow::Spool => match find_spilled_rows(self) {
                Some(rows) => return Ok(wrap_spilled_rows(rows)),
                None => (false, false, true),
            },
            Overflow::Hold => (true, false, false),
            Overflow::Skip => {
                let rows = Relation::empty(self.plan.get_fields());
                return Ok(StageOutput { deferred: Some(self.clone()), ..rows.into() });
            }
            Overflow::Defer => {
                let is_blocking = self.is_blocking(context);
                (false, !is_blocking, is_blocking)
            }
            Overflow::Recompute(agreement) => (may_vary(&self.plan, agreement), true, false),
            Overflow::Measure { may_spill, .. } => (false, false, may_spill),
        };
        if is_held || self.is_reference() {
            return Ok(execute_local(&self.plan, context)?.into());
        }
        let max_resident_bytes =
            max_held_bytes * if overflow == Overflow::Spool { 1 } else { HELD_AGGREGATE_FACTOR };
        if is_deferrable
            && self.plan.contains_operator(&|operator| matches!(operator, Plan::Aggregate(_)))
        {
            max_held_bytes = max_resident_bytes;
        }
        let mut output = StageOutput::from(Relation::empty(self.plan.get_fields()));
        let max_row_count =
            (max_held_bytes / (size_of::<i64>() * output.rows.fields.len().max(1))) as u64;
        if is_deferrable
            && estimate_streamed_row_count(&self.plan, max_row_count, context) > max_row_count
        {
            return Ok(StageOutput { deferred: Some(self.clone()), ..output });
        }
        let (mut chunks, mut reservation) = (Vec::new(), context.reserve_memory(0)?);
        let (mut size, mut measured_count) = (OutputSize::default(), 0);
        let (mut byte_count, mut is_large, mut is_discarded) = (0, false, false);
        let mut writer = SpillWriter::default();
        let flow = stream_local(&self.plan, context, &mut |chunk| {
            byte_count += chunk.estimate_bytes().max(chunk.row_count);
            chunks.push(chunk);
            is_large |= byte_count > max_held_bytes;
            // The chunks and their concatenation exist at the same time.
            let held_bytes = 2 * byte_count;
            let mut try_reserve = |spare_bytes| {
                context.try_resize_reservation(&mut reservation, held_bytes, spare_bytes)
            };
            if is_deferrable && (is_large || !try_reserve(held_bytes)) {
                return Ok(ControlFlow::Break(()));
            }
            let max_bytes =
                if writer.is_empty() { max_resident_bytes } else { compute_block_bytes(context) };
            let must_spill = may_spill && (byte_count > max_bytes || !try_reserve(held_bytes));
            is_large |= must_spill;
            if is_large && let Overflow::Measure { byte_limit, key_count, .. } = overflow {
                chunks[measured_count..].iter().for_each(|chunk| size.add_rows(chunk, key_count));
                is_discarded = size.byte_count > byte_limit;
                measured_count = chunks.len();
            }
            if is_discarded || must_spill {
                let chunks = std::mem::take(&mut chunks);
                (byte_count, measured_count) = (0, 0);
                if !is_discarded {
                    writer.write_batches(chunks, context)?;
                }
            }
            context.resize_reservation(&mut reservation, 2 * byte_count).map(ControlFlow::Continue)
        })?;
        if flow.is_break() {
            output.deferred = Some(self.clone());
        } else if is_discarded {
            output.discarded = Some(size);
        } else if !writer.is_empty() {
            writer.write_batches(chunks, context)?;
            output.spilled = Some(SpilledRows { blocks: writer.finish(), size });
        } else {
            output.rows.batch = Batch::concatenate(output.rows.fields.len(), &chunks);
            reservation.resize(byte_count)?;
            output.rows.reservation = Some(Arc::new(reservation));
        }
        Ok(output)
    }
}

/// Unlike a union, a projection passes a join's runtime filters on to the scan.
fn rename_output(plan: Plan, fields: &[Field]) -> Plan {
    let columns = fields.iter().zip(plan.get_fields()).map(|(new, old)| (new.id, old.to_expr()));
    let columns = columns.collect();
    plan.project(columns)
}

#[cfg(test)]
mod tests {
    use cutwise_expression::ColumnId;
    use cutwise_operators::NodeResources;
    use cutwise_types::{DataType, NodeId, Value};

    use super::*;

    #[test]
    fn an_optional_aggregate_is_deferred_later_than_its_input() {
        let field = Field::new(ColumnId(0), DataType::BigInt);
        let rows = (0..1000).map(|value| vec![Value::Integer(value)]).collect();
        let values = Plan::Values { fields: vec![field.clone()], rows };
        let mut groups = values.clone().aggregate(vec![(field.id, field.to_expr())], Vec::new());
        let Plan::Aggregate(aggregate) = &mut groups else { unreachable!() };
        aggregate.is_optional = true;
        let context = LocalContext::new(NodeId(0), "s000", NodeResources::default());
        for (plan, max_held_bytes, is_deferred) in
            [(&values, 4000, true), (&groups, 4000, false), (&groups, 1000, true)]
        {
            let pipeline = Arc::new(Pipeline::bind_inputs(plan.clone(), &StageOutputs::new()));
            let output =
                pipeline.compute_output(Overflow::Defer, max_held_bytes, &context).unwrap();
            assert_eq!(output.deferred.is_some(), is_deferred);
            assert_eq!(output.rows.row_count(), if is_deferred { 0 } else { 1000 });
        }
    }
}
