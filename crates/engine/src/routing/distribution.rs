//! Runs a statement that writes to several homes.
//!
//! One query computes all its rows, on one snapshot, and leaves them on its ranks. Each home that has
//! some then adds them to its part of the transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{ColumnAllocator, Plan};
use cutwise_expression::Expr;
use cutwise_query::{RetainedOutput, RowDirectory, RowsByHome, decode_row_directory};
use cutwise_runtime::run_compute;
use cutwise_sql::{Modification, ModifiedHomes, Returning};
use cutwise_types::{Batch, DataType, NodeId, Result, TableSchema};
use futures::future::try_join;

use super::forwarding::decode_rows;
use super::home_change::{ChangeKind, ChangeOutput, HomeChange, RowBlocks, hash_definition};
use super::home_selection::create_mixed_replication_error;
use super::protocol::Operation;
use super::replacements::Replacement;
use crate::query::RowPlacement;
use crate::writes::distributed_commit::EarlyNumbering;
use crate::{Session, StatementResult};

/// A home fetches a larger block from the session's node, which takes one more round trip.
const MAX_INLINE_BLOCK_BYTES: usize = 64 << 10;

/// The rows of a statement, by their home.
pub struct PlacedRows {
    directory: RowDirectory,
    replacements: Vec<Replacement>,
    /// The rows that this session has computed itself.
    _output: Option<RetainedOutput>,
}

impl Session {
    /// The last column of `plan` names the home of each row.
    pub(crate) async fn place_source(&mut self, plan: Plan) -> Result<PlacedRows> {
        // Waiting for other nodes must not block this node's writers.
        self.release_retry_locks().await?;
        if self.is_local_plan(&plan) || self.find_query_home(&plan)?.is_some() {
            let rows = self.evaluate_source(plan).await?;
            return self.place_rows(rows).await;
        }
        let records_reads = !self.statement.is_whole_transaction;
        let (answer, _) = self.run_in_mesh(plan, records_reads, RowPlacement::Ranks).await?;
        self.check_nodes_are_known()?;
        Ok(PlacedRows {
            directory: decode_row_directory(&answer),
            replacements: Vec::new(),
            _output: None,
        })
    }

    /// The last column of `rows` names their homes.
    pub(crate) async fn place_rows(&mut self, rows: Batch) -> Result<PlacedRows> {
        self.release_retry_locks().await?;
        let topology = self.node.catalog.get_snapshot().topology.clone();
        let mut split_rows = RowsByHome::new(self.node.resources.memory.create_reservation());
        let split_rows = run_compute(move || {
            split_rows.add_rows(rows, &topology)?;
            split_rows.finish()
        });
        let output = self.node.executor.retain_rows(split_rows.await?);
        let locations = output.list_locations().into_iter();
        let directory = locations.map(|(home, location)| (home, vec![location])).collect();
        Ok(PlacedRows { directory, replacements: Vec::new(), _output: Some(output) })
    }

    /// Runs one `UPDATE` or `DELETE`, or the `DELETE` of each table of a `TRUNCATE`.
    pub(crate) async fn distribute_modifications(
        &mut self,
        mut modifications: Vec<Modification>,
        kind: ChangeKind,
    ) -> Result<StatementResult> {
        let tables = Vec::from_iter(modifications.iter().map(|each| each.table.clone()));
        if tables.iter().any(|table| table.is_replicated()) {
            return Err(create_mixed_replication_error());
        }
        if self.transaction.retry_locks.is_some() {
            self.claim_priority(tables.iter().map(|table| table.id).collect()).await?;
        }
        let mut replacements = Vec::new();
        if !matches!(kind, ChangeKind::Update) && !self.statement.is_whole_transaction {
            replacements = self.read_replacements(&modifications).await?;
            self.begin_refills(&modifications).await;
        }
        let returning = modifications[0].returning.take();
        let plans = modifications.into_iter().map(|each| self.append_home_column(each)).collect();
        let mut rows = self.place_source(combine_plans(plans)).await?;
        // The home of an empty fragment has no rows, and must still learn of its replacement.
        replacements.iter().for_each(|each| _ = rows.directory.entry(each.home).or_default());
        rows.replacements = replacements;
        self.distribute_rows(&tables, kind, rows, returning).await
    }

    fn append_home_column(&self, Modification { homes, plan, .. }: Modification) -> Plan {
        let home = match homes {
            ModifiedHomes::Several => return plan,
            ModifiedHomes::One(home) => home,
            ModifiedHomes::None => self.node.get_id(),
        };
        let name = Expr::text(self.binding.catalog.topology.get_name(home));
        let id = ColumnAllocator::start_above(&plan).allocate_id();
        plan.append_columns(vec![(id, name)])
    }

    /// Adds `rows` to the transaction on their homes.
    pub(crate) async fn distribute_rows(
        &mut self,
        tables: &[Arc<TableSchema>],
        kind: ChangeKind,
        rows: PlacedRows,
        returning: Option<Returning>,
    ) -> Result<StatementResult> {
        for &home in rows.directory.keys() {
            for table in tables {
                if matches!(kind, ChangeKind::Insert(_) | ChangeKind::Copy) {
                    self.check_row_home(table, home)?;
                }
                self.select_home(table, home)?;
            }
        }
        let is_staged = self.statement.is_whole_transaction
            && rows.directory.len() > 1
            && self.transaction.writes.catalog.is_none()
            && !matches!(kind, ChangeKind::Copy);
        let mut numbering = is_staged.then(|| self.begin_early_numbering(tables)).flatten();
        let tables = tables.iter().map(|table| (table.id, hash_definition(table))).collect();
        let replacements = rows.replacements.clone();
        let change =
            HomeChange { kind, tables, returning, rows: Vec::new(), replacements, is_staged };
        let outputs = tokio::select! {
            biased;
            never = EarlyNumbering::hold_briefly(&mut numbering) => match never {},
            outputs = self.apply_on_homes(&change, &rows.directory) => outputs,
        };
        let outputs = outputs.map_err(|mut error| {
            // Some homes may have added their rows, so the statement must not just run again.
            error.retry_cause.take_if(|_| !self.statement.is_whole_transaction);
            error
        })?;
        self.transaction.routed.is_staged = is_staged;
        if let Some(numbering) = numbering {
            self.finish_early_numbering(numbering).await?;
        }
        let row_count: u64 = outputs.iter().map(|output| output.row_count).sum();
        let mut result = StatementResult::from_tag(match change.kind {
            ChangeKind::Insert(_) | ChangeKind::Copy => format!("INSERT 0 {row_count}"),
            ChangeKind::Update => format!("UPDATE {row_count}"),
            ChangeKind::Delete => format!("DELETE {row_count}"),
            ChangeKind::Truncate => "TRUNCATE TABLE".into(),
        });
        if let Some(Returning { columns, .. }) = change.returning {
            let batches = Vec::from_iter(outputs.into_iter().flat_map(|output| output.rows));
            let column_count = columns.len();
            let batch = run_compute(move || Ok(Batch::concatenate(column_count, &batches))).await?;
            result.rows = Some(self.hold_rows(columns, batch)?);
        }
        Ok(result)
    }

    async fn apply_on_homes(
        &mut self,
        change: &HomeChange,
        directory: &RowDirectory,
    ) -> Result<Vec<ChangeOutput>> {
        let own_home = self.node.get_id();
        let take_blocks = |&home| (home, self.take_row_blocks(directory, home));
        let mut rows = BTreeMap::from_iter(directory.keys().map(take_blocks));
        let own_change = rows.remove(&own_home).map(|rows| HomeChange { rows, ..change.clone() });
        let steps = self.forward_to_homes(Operation::Apply(Box::new(change.clone())), rows)?;
        let own_step = async {
            let Some(change) = own_change else { return Ok(ChangeOutput::default()) };
            self.apply_change(change).await
        };
        let (replies, own_output) = try_join(steps, own_step).await?;
        let mut outputs = vec![own_output];
        for mut reply in replies {
            reply.warnings.retain(|warning| !self.warnings.contains(warning));
            self.warnings.append(&mut reply.warnings);
            let mut output = ChangeOutput { row_count: reply.row_count, rows: None };
            if let Some(rows) = reply.rows {
                output.rows = Some(decode_rows(rows.into()).await?);
            }
            outputs.push(output);
        }
        Ok(outputs)
    }

    fn take_row_blocks(&self, directory: &RowDirectory, home: NodeId) -> Vec<RowBlocks> {
        let outputs = self.node.executor.get_retained_outputs();
        let describe_blocks = |&location: &cutwise_query::RowLocation| {
            let is_single = location.host == self.node.get_id() && location.block_count == 1;
            let block = is_single.then(|| outputs.read_block(location.id, home, 0)).flatten();
            (block.filter(|block| block.len() <= MAX_INLINE_BLOCK_BYTES))
                .inspect(|_| outputs.release_rows(location.id, home))
                .map_or(RowBlocks::Retained(location), RowBlocks::Inline)
        };
        directory[&home].iter().map(describe_blocks).collect()
    }
}

/// Several `plans` each output a row id and a home. Their union has the index of the plan between those.
fn combine_plans(mut plans: Vec<Plan>) -> Plan {
    if plans.len() == 1 {
        return plans.remove(0);
    }
    let mut columns = ColumnAllocator::default();
    let add_index = |(index, plan): (i64, Plan)| {
        let (plan, _) = columns.copy_plan(&plan);
        let mut exprs = Vec::from_iter(plan.get_fields().into_iter().map(Expr::Column));
        exprs.insert(1, Expr::bigint(index));
        plan.project(exprs.into_iter().map(|expr| (columns.allocate_id(), expr)).collect())
    };
    let inputs = (0..).zip(plans).map(add_index).collect();
    let types = [DataType::BigInt, DataType::BigInt, DataType::Text];
    Plan::UnionAll { inputs, fields: types.map(|each| columns.allocate_field(each)).into() }
}
