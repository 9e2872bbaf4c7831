//! The rows of `COPY TO`. Those of this node's own fragment are read in slices, and need no
//! temporary file.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{Plan, Scan};
use cutwise_operators::{LocalContext, execute_local};
use cutwise_runtime::run_compute;
use cutwise_segment::{BLOCK_ROW_COUNT, Part, TableSnapshot};
use cutwise_sql::{CopyOptions, OutputColumn, Query};
use cutwise_types::{Batch, NodeSet, Result, TableId, TimeZone};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;

use crate::Session;
use crate::query::CancelOnDrop;
use crate::session::result::check_local_times;

/// An export can be interrupted between two batches.
const MAX_BATCH_ROW_COUNT: usize = 4096;
/// A decoded segment can take 128 MiB.
const SLICES_PER_PART: usize = 8;

pub struct CopyOut {
    pub columns: Vec<OutputColumn>,
    pub options: CopyOptions,
    pub time_zone: TimeZone,
    /// The rows of one snapshot. No batch is empty.
    pub batches: BoxStream<'static, Result<Batch>>,
}

impl Session {
    pub(crate) async fn begin_export(
        &mut self,
        query: Query,
        options: CopyOptions,
    ) -> Result<CopyOut> {
        let columns = query.columns.clone();
        let batches = match self.find_streamable_table(&query.plan) {
            Some(table) => self.stream_fragment(query.plan, table).await?,
            None => {
                let rows = self.run_client_query(query).await?;
                self.check_spooled_times(&rows).await?;
                rows.stream_batches().boxed()
            }
        };
        let (checked_columns, zone) = (columns.clone(), self.get_time_zone());
        let check_batch =
            move |batch: Batch| check_local_times(&batch, &checked_columns, &zone).map(|()| batch);
        let split_batch = |batch: Batch| {
            let starts = (0..batch.row_count).step_by(MAX_BATCH_ROW_COUNT);
            stream::iter(starts.map(move |start| {
                Ok(batch.slice(start..batch.row_count.min(start + MAX_BATCH_ROW_COUNT)))
            }))
        };
        let mut interruption = Box::pin(self.wait_for_interruption().fuse());
        let check_interruption =
            move |batch| interruption.as_mut().now_or_never().map_or(batch, Err);
        let batches = batches.map(move |batch| batch.and_then(&check_batch).map(split_batch));
        let batches = batches.try_flatten().map(check_interruption).boxed();
        Ok(CopyOut { columns, options, time_zone: self.get_time_zone(), batches })
    }

    /// Returns the table of `plan` if [`Self::stream_fragment`] can evaluate it.
    pub(crate) fn find_streamable_table(&self, plan: &Plan) -> Option<TableId> {
        let scan = find_pipelined_scan(plan)?;
        let is_readable = *self.node.store.watch_readable().borrow();
        (is_readable && scan.homes == NodeSet::single(self.node.get_id())).then_some(scan.table)
    }

    pub(crate) async fn stream_fragment(
        &mut self,
        plan: Plan,
        table: TableId,
    ) -> Result<BoxStream<'static, Result<Batch>>> {
        let committed = self.read_committed_fragments(&[table]).await?;
        self.record_local_reads(&committed);
        let context = self.build_local_context(&[table], &committed)?;
        let parts =
            stream::iter(context.tables[&table].parts.clone().into_iter().flat_map(split_part));
        let cancellation = CancelOnDrop(context.is_cancelled.clone());
        let evaluate_part = move |part| {
            let _owned_by_the_stream = &cancellation;
            let tables = BTreeMap::from([(table, Arc::new(TableSnapshot { parts: vec![part] }))]);
            let (plan, context) = (plan.clone(), LocalContext { tables, ..context.clone() });
            run_compute(move || Ok(execute_local(&plan, &context)?.batch))
        };
        Ok(parts.then(evaluate_part).boxed())
    }
}

fn split_part(part: Part) -> impl Iterator<Item = Part> {
    let row_count = part.row_count();
    let step = row_count.div_ceil(SLICES_PER_PART).max(1).next_multiple_of(BLOCK_ROW_COUNT);
    (0..row_count).step_by(step).filter_map(move |start| {
        let mut offsets = RoaringBitmap::new();
        offsets.insert_range(start as u32..row_count.min(start + step) as u32);
        part.select_live_rows(&offsets)
    })
}

/// Returns the scan of a plan that treats each row independently.
fn find_pipelined_scan(plan: &Plan) -> Option<&Scan> {
    match plan {
        Plan::Scan(scan) => Some(scan),
        Plan::Filter { input, .. } | Plan::Project { input, .. } => find_pipelined_scan(input),
        _ => None,
    }
}
