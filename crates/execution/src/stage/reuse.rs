//! Keeps the output of an expensive pipeline for the next plan, attempt or query that has it too.
//!
//! The name of an output is its rank and its operators, whatever their column ids. It is reused only
//! if its fragments have the same rows and its inputs the same content, which includes their order
//! where the output depends on it. If one fragment has only gained rows, the output is patched with
//! the result over those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{ColumnAllocator, Combine, JoinKind, Plan, RelationId};
use cutwise_encoding::{encode_batch, encode_unordered_batch};
use cutwise_operators::{LocalContext, Relation, combine_batches, execute_local};
use cutwise_runtime::encode_message;
use cutwise_runtime::{ContentCache, Digest, compute_digest};
use cutwise_segment::{PrefixVersion, TableSnapshot};
use cutwise_types::{Batch, Result, TableId};
use serde::{Deserialize, Serialize};

use super::Pipeline;

const RETENTION: Duration = Duration::from_secs(120);
/// A pipeline over fewer rows is not even named.
pub(super) const MIN_ROW_COUNT: u64 = 100_000;
/// An output is kept if computing it took `MIN_CPU_TIME`, and `INPUT_ROW_TIME` for each input row:
/// about ten times as long as naming that row.
const MIN_CPU_TIME: Duration = Duration::from_millis(10);
const INPUT_ROW_TIME: Duration = Duration::from_nanos(2500);
/// An output that took `MIN_BRIEF_CPU_TIME` is kept for the queries that other coordinators send at once,
/// and for the next attempt. Under faults and overload, those arrive seconds later.
const MIN_BRIEF_CPU_TIME: Duration = Duration::from_micros(1500);
const BRIEF_RETENTION: Duration = Duration::from_secs(10);

/// What a query keeps in, and takes from, the content cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheMode {
    /// No messages and no stage outputs. For measuring repeated queries.
    Off,
    On,
    /// Also keeps the outputs that are cheaper to compute than to keep. Off because that wastes memory
    /// and time; tests turn it on to reuse the outputs of tiny tables (journal/design/content-cache.md).
    All,
}

struct CachedOutput {
    fragments: BTreeMap<TableId, PrefixVersion>,
    /// The row count and the digest of each input.
    inputs: Vec<(usize, Digest)>,
    rows: Batch,
    retention: Duration,
}

/// The cache entry of one pipeline over one snapshot.
pub(crate) struct OutputEntry<'a> {
    cache: &'a ContentCache,
    mode: CacheMode,
    name: Digest,
    pipeline: &'a Pipeline,
    /// In the order of their first use.
    inputs: Vec<PipelineInput<'a>>,
    context: &'a LocalContext,
}

impl<'a> OutputEntry<'a> {
    /// Returns `None` if the output of `pipeline` is not worth a name.
    pub fn open(
        cache: &'a ContentCache,
        mode: CacheMode,
        pipeline: &'a Pipeline,
        context: &'a LocalContext,
    ) -> Option<Self> {
        if mode == CacheMode::Off
            || pipeline.reads_spilled_rows()
            || (mode == CacheMode::On && pipeline.count_input_rows(context) < MIN_ROW_COUNT)
        {
            return None;
        }
        let mut ids: Vec<RelationId> = Vec::new();
        let (plan, _) = ColumnAllocator::default().copy_plan(&pipeline.plan);
        let plan = plan.rewrite_bottom_up(&mut |mut operator| {
            if let Plan::Reference { id, .. } = &mut operator
                && pipeline.relations.contains_key(id)
            {
                let index = ids.iter().position(|other| other == id).unwrap_or(ids.len());
                ids.extend((index == ids.len()).then_some(*id));
                *id = RelationId(u32::MAX - index as u32);
            }
            operator
        });
        let name = compute_digest(&encode_message(&(context.rank, plan)));
        let create_input = |id: &RelationId| PipelineInput {
            rows: &pipeline.relations[id].batch,
            is_ordered: observes_order(&pipeline.plan, *id, true),
        };
        let inputs = ids.iter().map(create_input).collect();
        Some(Self { cache, mode, name, pipeline, inputs, context })
    }

    /// Returns the pipeline's output, if an earlier one is valid or can be patched.
    pub fn find_output(&self) -> Result<Option<Relation>> {
        let Some(cached) = self.cache.find_value::<CachedOutput>(self.name) else {
            return Ok(None);
        };
        let Some(new_rows) = self.list_new_rows(&cached)? else { return Ok(None) };
        let (plan, mut rows) = (&self.pipeline.plan, cached.rows.clone());
        if let Some((table, snapshot)) = new_rows.first() {
            let Some(combine) = find_patch_rule(plan, *table).filter(|_| new_rows.len() == 1)
            else {
                return Ok(None);
            };
            let mut context = self.pipeline.create_context(self.context);
            context.tables.insert(*table, Arc::new(snapshot.clone()));
            let patch = execute_local(plan, &context)?;
            rows = combine_batches(&combine, &patch.fields, &[rows, patch.batch], &context)?;
            self.insert_rows(&rows, cached.inputs.clone(), cached.retention)?;
        }
        Relation::reserve(plan.get_fields(), rows, &self.context.resources.memory).map(Some)
    }

    /// Keeps `rows`, the whole output, if `cpu_time` justifies that.
    pub fn store_output(&self, rows: &Batch, cpu_time: Duration) -> Result<()> {
        let retention = if self.mode == CacheMode::All || justifies_name(self.pipeline, cpu_time) {
            RETENTION
        } else if justifies_name(self.pipeline, cpu_time + MIN_CPU_TIME - MIN_BRIEF_CPU_TIME) {
            BRIEF_RETENTION
        } else {
            return Ok(());
        };
        let inputs = self.inputs.iter().map(|input| (input.rows.row_count, input.compute_digest()));
        self.insert_rows(rows, inputs.collect(), retention)
    }

    fn insert_rows(
        &self,
        rows: &Batch,
        inputs: Vec<(usize, Digest)>,
        retention: Duration,
    ) -> Result<()> {
        let scans = self.pipeline.plan.list_scans();
        let fragments = self.pipeline.list_fragments(self.context).map(|(table, snapshot)| {
            let scans = scans.iter().filter(|scan| scan.table == table);
            let columns = scans.flat_map(|scan| scan.list_stored_columns()).collect();
            Ok((table, PrefixVersion::new(snapshot, columns)?))
        });
        let output = CachedOutput {
            fragments: fragments.collect::<Result<_>>()?,
            inputs,
            rows: rows.clone(),
            retention,
        };
        self.cache.insert_value(self.name, Arc::new(output), rows.estimate_bytes(), retention);
        Ok(())
    }

    /// Returns the rows that fragments have gained since `cached`, or `None` if anything else differs.
    fn list_new_rows(
        &self,
        cached: &CachedOutput,
    ) -> Result<Option<Vec<(TableId, TableSnapshot)>>> {
        let mut new_rows = Vec::new();
        for (&table, version) in &cached.fragments {
            let Some(snapshot) = self.context.tables.get(&table) else { return Ok(None) };
            let Some(appended) = version.find_appended_rows(snapshot)? else { return Ok(None) };
            new_rows.extend((appended.count_live_rows() > 0).then_some((table, appended)));
        }
        let mut inputs = self.inputs.iter().zip(&cached.inputs);
        Ok(inputs
            .all(|(input, &(row_count, name))| {
                input.rows.row_count == row_count && input.compute_digest() == name
            })
            .then_some(new_rows))
    }
}

/// Returns a name that two pipelines share only if an output of one is an output of the other, on
/// the same snapshot and rank. Returns `None` if an input is on disk.
pub(crate) fn compute_output_name(pipeline: &Pipeline) -> Option<Digest> {
    let inputs = pipeline.relations.iter().map(|(&id, relation)| {
        let (rows, is_ordered) = (&relation.batch, observes_order(&pipeline.plan, id, true));
        (id, rows.row_count, PipelineInput { rows, is_ordered }.compute_digest())
    });
    (!pipeline.reads_spilled_rows())
        .then(|| compute_digest(&encode_message(&(&pipeline.plan, Vec::from_iter(inputs)))))
}

/// Whether `cpu_time` is far more than it takes to name the inputs of `pipeline`.
pub(super) fn justifies_name(pipeline: &Pipeline, cpu_time: Duration) -> bool {
    let input_row_count: usize = pipeline.relations.values().map(Relation::row_count).sum();
    cpu_time >= MIN_CPU_TIME + INPUT_ROW_TIME.mul_f64(input_row_count as f64)
}

struct PipelineInput<'a> {
    rows: &'a Batch,
    /// Whether the pipeline's output depends on the order of `rows`.
    is_ordered: bool,
}

impl PipelineInput<'_> {
    /// The unordered encoding sorts the rows, so their arrival order mostly does not change it.
    fn compute_digest(&self) -> Digest {
        let encode = if self.is_ordered { encode_batch } else { encode_unordered_batch };
        compute_digest(&encode(self.rows))
    }
}

/// Whether the order of the rows of `relation` reaches a limit without keys, or the output of `plan`
/// if that `is_observed`.
fn observes_order(plan: &Plan, relation: RelationId, is_observed: bool) -> bool {
    let is_input_observed = match plan {
        Plan::Reference { id, .. } => return is_observed && *id == relation,
        Plan::Sort { keys, .. } => keys.is_empty(),
        Plan::Join(_) | Plan::Aggregate(_) | Plan::Window(_) => false,
        _ => is_observed,
    };
    plan.list_children().iter().any(|child| observes_order(child, relation, is_input_observed))
}

/// Returns how the outputs of `plan` over two parts of `table` combine into its output over both.
fn find_patch_rule(plan: &Plan, table: TableId) -> Option<Combine> {
    let Plan::Aggregate(aggregate) = plan else {
        return is_linear(plan, table).then_some(Combine::Concatenate);
    };
    // A floating-point sum has been rounded.
    let functions = aggregate.calls.iter().map(|(_, call)| {
        (call.is_mergeable() && (call.function.is_idempotent() || !call.data_type.is_float()))
            .then(|| call.function.get_merge_function())
    });
    let combine = Combine::Merge {
        key_count: aggregate.group_by.len(),
        functions: functions.collect::<Option<_>>()?,
    };
    is_linear(&aggregate.input, table).then_some(combine)
}

/// Whether each output row of `plan` depends on exactly one row of `table`, in no order.
fn is_linear(plan: &Plan, table: TableId) -> bool {
    let is_independent = |plan: &Plan| plan.list_scans().iter().all(|scan| scan.table != table);
    match plan {
        Plan::Scan(scan) => scan.table == table,
        Plan::Filter { input, .. }
        | Plan::Project { input, .. }
        | Plan::Unnest { input, .. }
        | Plan::At { input, .. } => is_linear(input, table),
        Plan::Join(join) if is_independent(&join.right) => {
            join.kind != JoinKind::Full && is_linear(&join.left, table)
        }
        Plan::Join(join) => {
            join.kind == JoinKind::Inner
                && is_independent(&join.left)
                && is_linear(&join.right, table)
        }
        _ => false,
    }
}
