//! Lets the rows that stay on a rank stream past an exchange over a holder index.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, ColumnAllocator, Combine, Exchange, ExchangeKind, JoinKey,
    JoinKind, Plan, RelationId,
};
use cutwise_collective::Communicator;
use cutwise_expression::{Expr, Field};
use cutwise_holders::{HolderLookup, HolderMap, NULL_CODE, compute_codes};
use cutwise_job::JobResult;
use cutwise_metadata::IndexDefinition;
use cutwise_operators::{KeySelection, LocalContext, Relation, stream_local, stream_selection};
use cutwise_types::{Batch, ColumnData, Result};

use super::evaluate_keys;
use crate::interpreter::Interpreter;
use crate::stage::{Pipeline, SpillWriter, SpilledRows, StageId, StageOutput, compute_block_bytes};

impl Interpreter<'_> {
    /// Moves the rows whose key another rank holds from the deferred part of `input` to its rows, or
    /// if they are many and it `may_spill`, to its spilled rows.
    pub(super) async fn extract_shared_rows(
        &self,
        stage: StageId,
        exchange: &Exchange,
        input: StageOutput,
        may_spill: bool,
        communicator: &Communicator,
    ) -> JobResult<StageOutput> {
        let Some(pipeline) = input.deferred.clone() else { return Ok(input) };
        let (keys, definition, keeps_private_rows) = match &exchange.kind {
            ExchangeKind::ToHolders { keys, source, target, receivers, sender_offset } => (
                keys.clone(),
                IndexDefinition::for_pair(source, target),
                sender_offset.is_none() && receivers.contains(self.rank.id()),
            ),
            ExchangeKind::ToOwner { keys, source, .. } => {
                (keys.clone(), IndexDefinition::for_pair(source, source), true)
            }
            _ => return Ok(input),
        };
        let holders = self.wait_for_holders(&definition, communicator).await?.1.map;
        let combine = match &exchange.kind {
            ExchangeKind::ToOwner { combine, .. } => combine.clone(),
            _ => Combine::Concatenate,
        };
        let max_held_bytes = may_spill.then(|| self.get_max_held_bytes());
        let split_rows = move |context: &LocalContext| {
            let shared_rows =
                select_shared_rows(&pipeline, &keys, holders, max_held_bytes, context)?;
            if !keeps_private_rows {
                return Ok(shared_rows);
            }
            let is_merged = |key_count| matches!(&pipeline.plan, Plan::Aggregate(aggregate) if !aggregate.is_optional && aggregate.group_by.len() == key_count);
            let combine = match combine {
                Combine::Merge { key_count, .. } if is_merged(key_count) => Combine::Concatenate,
                combine => combine,
            };
            let mut private_rows =
                exclude_keys(pipeline, &keys, &shared_rows, stage.to_key_set_id())?;
            if let Combine::Merge { key_count, functions } = combine {
                let plan = &mut Arc::make_mut(&mut private_rows).plan;
                *plan = merge_groups(std::mem::take(plan), key_count, functions);
            }
            Ok(StageOutput { deferred: Some(private_rows), ..shared_rows })
        };
        Ok(self.compute_rows(usize::MAX, split_rows).await?)
    }
}

fn test_keys(lookup: &mut HolderLookup, keys: &Batch) -> Vec<bool> {
    compute_codes(keys).into_iter().map(|code| lookup.find_holders(code).is_some()).collect()
}

/// Selects the values of `key` that `holders` has.
fn select_listed_keys(key: &Expr, holders: Arc<HolderMap>) -> KeySelection {
    if key.get_type().is_integer() && holders.get(NULL_CODE).is_none() {
        // An integer is its own code, but the one that equals `NULL_CODE` has the next code.
        let codes = holders.get_codes().iter().copied().chain([NULL_CODE]);
        return KeySelection::List(Arc::new(ColumnData::Integer(codes.collect()).into()));
    }
    let lookup = RefCell::new(HolderLookup::new(holders));
    KeySelection::Test(Rc::new(move |values| {
        test_keys(&mut lookup.borrow_mut(), &Batch::new(vec![values.clone()], values.len()))
    }))
}

fn select_shared_rows(
    pipeline: &Pipeline,
    keys: &[Expr],
    holders: Arc<HolderMap>,
    mut max_held_bytes: Option<usize>,
    context: &LocalContext,
) -> Result<StageOutput> {
    let Pipeline { plan, .. } = pipeline;
    let fields = plan.get_fields();
    if holders.is_empty() {
        return Ok(Relation::empty(fields).into());
    }
    let mut lookup = HolderLookup::new(holders.clone());
    let (mut chunks, mut reservation) = (Vec::new(), context.reserve_memory(0)?);
    let mut writer = SpillWriter::default();
    let sink = &mut |chunk: Batch| {
        let rows = chunk.filter(&test_keys(&mut lookup, &evaluate_keys(keys, &fields, &chunk)?));
        if rows.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        let mut growth = reservation.grow(rows.estimate_bytes());
        chunks.push(rows);
        if let Some(max_bytes) = &mut max_held_bytes
            && (growth.is_err() || reservation.get_byte_count() > *max_bytes)
        {
            writer.write_batches(std::mem::take(&mut chunks), context)?;
            *max_bytes = compute_block_bytes(context).min(*max_bytes);
            growth = reservation.resize(0);
        }
        growth.map(ControlFlow::Continue)
    };
    let context = &pipeline.create_context(context);
    let _ = match keys {
        [key] => stream_selection(plan, key, select_listed_keys(key, holders), context, sink)?,
        _ => stream_local(plan, context, sink)?,
    };
    if writer.is_empty() {
        let rows = Batch::concatenate(fields.len(), &chunks);
        return Ok(Relation::reserve(fields, rows, &context.resources.memory)?.into());
    }
    writer.write_batches(chunks, context)?;
    let spilled = Some(SpilledRows { blocks: writer.finish(), ..SpilledRows::default() });
    Ok(StageOutput { spilled, ..Relation::empty(fields).into() })
}

/// Applies [`Combine::Merge`] as an operator, which can spill. The output columns have new ids.
pub(super) fn merge_groups(
    plan: Plan,
    key_count: usize,
    functions: Vec<AggregateFunction>,
) -> Plan {
    let (fields, mut columns) = (plan.get_fields(), ColumnAllocator::start_above(&plan));
    let (keys, values) = fields.split_at(key_count);
    let group_by = keys.iter().map(|key| (columns.allocate_id(), key.to_expr())).collect();
    let create_call = |(field, function): (&Field, _)| {
        let call = AggregateCall::new(function, vec![field.to_expr()], field.data_type.clone());
        (columns.allocate_id(), call)
    };
    plan.aggregate(group_by, values.iter().zip(functions).map(create_call).collect())
}

/// Returns `pipeline` without the rows whose `keys` occur in `shared_rows`.
fn exclude_keys(
    pipeline: Arc<Pipeline>,
    keys: &[Expr],
    shared_rows: &StageOutput,
    id: RelationId,
) -> Result<Arc<Pipeline>> {
    let StageOutput { rows: shared_rows, spilled, .. } = shared_rows;
    if shared_rows.row_count() == 0 && spilled.is_none() {
        return Ok(pipeline);
    }
    let Pipeline { plan, mut relations } = Arc::unwrap_or_clone(pipeline);
    let mut columns = ColumnAllocator::start_above(&plan);
    let fields: Vec<Field> =
        keys.iter().map(|key| columns.allocate_field(key.get_type().clone())).collect();
    let create_key = |(key, field): (&Expr, &Field)| JoinKey {
        left: key.clone(),
        right: field.to_expr(),
        nulls_equal: true,
    };
    let join_keys = keys.iter().zip(&fields).map(create_key).collect();
    let key_set = if let Some(spilled) = spilled {
        let rename_field = |field: &Field| columns.allocate_field(field.data_type.clone());
        let row_fields = Vec::from_iter(shared_rows.fields.iter().map(rename_field));
        let find_column = |id| {
            let index = shared_rows.fields.iter().position(|field| field.id == id)?;
            Some(row_fields[index].to_expr())
        };
        let keys = keys.iter().map(|key| key.clone().substitute_columns(&find_column));
        let group_by = fields.iter().map(|field| field.id).zip(keys).collect();
        let rows = spilled.clone().into_pipeline(id, row_fields);
        relations.extend(rows.relations);
        rows.plan.aggregate(group_by, Vec::new())
    } else {
        let batch = evaluate_keys(keys, &shared_rows.fields, &shared_rows.batch)?;
        let reservation = shared_rows.reservation.clone();
        relations.insert(id, Relation { fields: fields.clone(), batch, reservation, source: None });
        Plan::Reference { id, fields }
    };
    Ok(Arc::new(Pipeline { plan: plan.join(JoinKind::Anti, key_set, join_keys, None), relations }))
}
