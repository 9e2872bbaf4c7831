//! Removes the values of deleted rows from the files of every copy on this node.

use std::time::Duration;

use cutwise_runtime::run_compute;
use cutwise_segment::{Part, PartRows};
use cutwise_types::{Error, NodeSet, Position, Result, TableId};
use tokio::time::{sleep, timeout};

use crate::Store;
use crate::context::{Context, create_refusal};
use crate::local::LocalCopy;
use crate::local::compactor::run_merge;
use crate::local::log_writer::list_used_segments;
use crate::local::snapshots::maintenance::erase_retained_rows;
use crate::local::state::CopyState;
use crate::replica::{free_obsolete_rows, is_former_candidate};
use crate::survey::describe_copies;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Store {
    /// Returns once no segment, index, summary or log of this node has a value of a row that an
    /// acknowledged write has deleted from `tables`, or from any table if that is `None`.
    ///
    /// Does what it can for each copy, and then fails with 57P03 if one could not catch up with its
    /// home within `max_wait`.
    pub async fn erase_deleted_rows(
        &self,
        tables: Option<&[TableId]>,
        max_wait: Duration,
    ) -> Result<()> {
        let (context, mut result) = (self.get_context(), Ok(()));
        for copy in self.list_local_copies() {
            let erasure = Erasure { context, copy: &copy, tables, max_wait };
            if !erasure.list_tables(&copy.read_state()).is_empty() {
                let catch_up = erasure.wait_for_deletions().await;
                result = result.and(erasure.rewrite_files().await).and(catch_up);
            }
        }
        let Some(copy) = self.list_diverged_copies().await?.pop() else { return result };
        let home = context.format_names([copy.home]);
        result.and(Err(create_refusal(format!("it holds diverged rows of node {home}"))))
    }
}

struct Erasure<'a> {
    context: &'a Context,
    copy: &'a LocalCopy,
    tables: Option<&'a [TableId]>,
    max_wait: Duration,
}

impl Erasure<'_> {
    fn list_tables(&self, state: &CopyState) -> Vec<TableId> {
        let ids = state.fragment.tables.keys().copied();
        ids.filter(|id| self.tables.is_none_or(|tables| tables.contains(id))).collect()
    }

    /// Waits until the copy has applied every acknowledged deletion, and fetches no more rows.
    async fn wait_for_deletions(&self) -> Result<()> {
        let Self { context, copy, .. } = *self;
        if copy.home != context.node && is_former_candidate(context, copy.home) {
            let has_rows = || {
                let state = copy.read_state();
                self.list_tables(&state)
                    .iter()
                    .any(|&id| !state.fragment.get_table(id).parts.is_empty())
            };
            let topology = context.mesh.get_topology();
            if copy.home.index() < topology.get_index_count() && !topology.contains(copy.home) {
                // The removal has discarded the rows, and left no current copy to compare them with.
                copy.update_state(|state| {
                    state.fragment = state.fragment.strip_rows();
                    state.log.request_checkpoint();
                });
            } else if has_rows() {
                free_obsolete_rows(context, copy).await;
            }
            return if has_rows() {
                Err(self.create_error("is still needed, and out of date"))
            } else {
                Ok(())
            };
        }
        let catch_up = async {
            let position = self.find_home_position().await;
            let is_complete = |state: &CopyState| {
                let configuration = context.get_configuration();
                let is_settled = |&id: &TableId| {
                    let table = state.fragment.get_table(id);
                    table.missing.is_empty()
                        && (table.is_dropped || !configuration.is_table_dropped(copy.home, id))
                };
                (state.fragment.position >= position
                    && !state.fragment.has_intent(&self.list_tables(state))
                    && self.list_tables(state).iter().all(is_settled))
                .into()
            };
            copy.wait_until::<()>(is_complete).await
        };
        let result = timeout(self.max_wait, catch_up).await;
        result.map_err(|_| self.create_error("is not known to be up to date"))
    }

    async fn find_home_position(&self) -> Position {
        let Self { context, copy, .. } = *self;
        if copy.home == context.node {
            return copy
                .wait_until(|state| state.is_reconciled().then_some(state.fragment.position).into())
                .await;
        }
        while context.mesh.get_topology().contains(copy.home) {
            let mut reports =
                describe_copies(context, copy.home, &NodeSet::single(copy.home)).await;
            match reports.remove(&copy.home).filter(|report| report.is_current) {
                Some(report) => return report.position,
                None => sleep(POLL_INTERVAL).await,
            }
        }
        Position::default()
    }

    async fn rewrite_files(&self) -> Result<()> {
        let tables = self.list_tables(&self.copy.read_state());
        let stored_ids = list_used_segments(&self.copy.read_state());
        for &table in &tables {
            self.rewrite_parts(table).await?;
        }
        erase_retained_rows(self.context, self.copy, &tables).await?;
        // The checkpoint replaces the entries in the log, and removes the segments that are unused.
        let used_ids = list_used_segments(&self.copy.read_state());
        let mut old_ids = &stored_ids - &used_ids;
        old_ids.extend(self.copy.segments.list_unused(&used_ids));
        let removal = async {
            loop {
                self.copy.update_state(|state| state.log.request_checkpoint());
                self.copy.wait_for_sync().await?;
                sleep(POLL_INTERVAL).await;
                // A segment with the same content may have been stored again.
                let used_ids = list_used_segments(&self.copy.read_state());
                old_ids.retain(|id| {
                    !used_ids.contains(id) && self.copy.segments.hold_segment(*id).is_some()
                });
                if old_ids.is_empty() {
                    let guard = self.copy.segments.lock_files().await;
                    return self.copy.segments.remove_unregistered_files(guard).await;
                }
            }
        };
        let result = timeout(self.max_wait, removal).await;
        result.unwrap_or_else(|_| Err(self.create_error("still uses an old segment")))
    }

    /// Rewrites each part that may have a deleted value. Rows that are inserted meanwhile are skipped.
    async fn rewrite_parts(&self, table_id: TableId) -> Result<()> {
        let get_table = || self.copy.read_state().fragment.get_table(table_id);
        let mut row_ids = 0..get_table().next_row_id;
        loop {
            // A merge that is running may have read its rows before their deletion.
            let _guard = self.copy.merge_lock.lock().await;
            let table = get_table();
            let stored = table.parts.get(table.find_part_index(row_ids.start));
            let Some(stored) = stored.filter(|stored| stored.part.first_row_id < row_ids.end)
            else {
                return Ok(());
            };
            let part = stored.part.clone();
            if run_compute(move || may_have_deleted_values(&part)).await?
                && !run_merge(self.context, self.copy, table_id, vec![stored.clone()]).await?
            {
                continue;
            }
            row_ids.start = stored.part.next_row_id();
        }
    }

    fn create_error(&self, cause: &str) -> Error {
        let home = self.context.format_names([self.copy.home]);
        create_refusal(format!("its copy of the fragment of {home} {cause}"))
    }
}

fn may_have_deleted_values(part: &Part) -> Result<bool> {
    match &part.rows {
        _ if part.count_live_rows() < part.row_count() => Ok(true),
        PartRows::Segment(segment) => segment.has_unused_entries(),
        PartRows::Memory(_) => Ok(false),
    }
}
