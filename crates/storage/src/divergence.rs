//! Saves the insertions and deletions of a copy that its home's current history never had.
//!
//! They may have been acknowledged before the home lost them. A copy saves them in files of their
//! own before it is overwritten or freed, and the engine moves them from there into tables.

mod deletions;
mod files;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_runtime::{encode_message, run_blocking};
use cutwise_segment::{SegmentId, TableSnapshot};
use cutwise_transport::Class;
use cutwise_types::{NodeId, Position, Result, TableId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Store;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::lineage::Lineage;
use crate::local::LocalCopy;
use crate::local::scrubber::discard_all_corrupted_segments;
use crate::local::state::Role;
use crate::protocol::Request;
use deletions::fetch_deleted_rows;
pub use files::{DivergedCopy, DivergenceKind};
use files::{read_saved_part_ids, write_saved_part_ids};

/// The readable rows of a [`DivergedCopy`].
pub struct DivergedRows {
    copy: DivergedCopy,
    pub tables: BTreeMap<TableId, TableSnapshot>,
    /// For insertions, a hash of the log position and the row ids of each table. Copies on different
    /// nodes that have the same hash have the same rows.
    pub content_ids: BTreeMap<TableId, u64>,
    damaged_segment_ids: Vec<SegmentId>,
}

impl DivergedRows {
    /// Returns an id that a repeated read gives the same rows of `table`. The rows of a repaired
    /// segment get another one.
    pub fn compute_import_id(&self, table: TableId) -> u64 {
        let parts = match self.copy.kind {
            DivergenceKind::Insertions => &self.tables[&table].parts[..],
            DivergenceKind::Deletions => &[],
        };
        let first_row_ids = Vec::from_iter(parts.iter().map(|part| part.first_row_id));
        xxh3_64(&encode_message(&(self.copy.id, table, first_row_ids)))
    }
}

impl Store {
    pub async fn list_diverged_copies(&self) -> Result<Vec<DivergedCopy>> {
        let disk = self.get_disk();
        let names = run_blocking(move || disk.list_files()).await?;
        Ok(names.iter().filter_map(|name| DivergedCopy::parse_name(name)).collect())
    }

    /// Waits until a copy has been saved since the last call.
    pub async fn wait_for_diverged_copy(&self) {
        self.get_context().diverged_copy_notification.notified().await
    }

    pub async fn read_diverged_copy(&self, copy: DivergedCopy) -> Result<DivergedRows> {
        let disk = self.get_disk();
        let (mut rows, damaged_segment_ids) = run_blocking(move || copy.read_files(&*disk)).await?;
        if copy.kind == DivergenceKind::Deletions {
            rows = fetch_deleted_rows(self.get_context(), &self.open_copy(copy.home), rows).await?;
        }
        let tables = rows.tables.iter().filter(|(_, table)| !table.parts.is_empty());
        let content_ids = (tables.clone())
            .filter(|_| copy.kind == DivergenceKind::Insertions)
            .map(|(&id, table)| {
                let mut row_ids = table.strip_rows().missing;
                row_ids.remove_set(&table.missing);
                (id, xxh3_64(&encode_message(&(copy.home, rows.position, id, row_ids))))
            })
            .collect();
        let tables = tables.map(|(&id, table)| (id, table.create_snapshot())).collect();
        Ok(DivergedRows { copy, tables, content_ids, damaged_segment_ids })
    }

    /// Removes `rows` from their copy. Fails if the rows of damaged segments remain in it.
    pub async fn remove_diverged_rows(&self, rows: DivergedRows) -> Result<()> {
        let disk = self.get_disk();
        run_blocking(move || rows.copy.remove_files_except(&*disk, &rows.damaged_segment_ids)).await
    }
}

/// Saves the changes of `copy` that `successor` never had. Fails unless the copy is at `position`.
pub(crate) async fn save_diverged_rows(
    context: &Context,
    copy: &LocalCopy,
    position: Position,
    successor: &Lineage,
) -> Result<()> {
    discard_all_corrupted_segments(copy);
    let mut fragment = copy.read_state().get_latest_fragment()?;
    let outcomes = &context.get_configuration().write_outcomes;
    fragment.resolve_intents(|intent| outcomes.find_outcome(intent.number))?;
    if fragment.position != position {
        return Err(create_refusal(format!("the copy has left entry {}", position.sequence)));
    }
    let (mut rows, configuration) =
        (fragment.select_diverged_rows(successor), context.get_configuration());
    rows.tables.retain(|&id, _| !configuration.is_table_dropped(copy.home, id));
    let row_counts: Vec<_> =
        rows.tables.iter().map(|(&id, table)| (id, table.count_live_rows())).collect();
    let id = xxh3_64(&encode_message(&(context.node, position, &row_counts)));
    let has_lost_entries =
        !fragment.tables.is_empty() && !successor.descends_from(&fragment.describe_lineage());
    // Only a rollback of the home's device that no reachable node could reveal leads to such a handover.
    let synced_position = position.min(copy.read_state().log.condition.home_position);
    let handover = configuration.find_handover(copy.home, position);
    if handover.is_some_and(|handover| handover.position < synced_position)
        && successor.ends_before(synced_position)
        && !configuration.possible_losses.contains_key(&copy.home)
    {
        context.rolled_back_homes.update_value(|homes| homes.insert(copy.home));
    }
    if row_counts.is_empty() && !has_lost_entries
        || copy.read_state().log.condition.saved_rows_id == Some(id)
    {
        return Ok(());
    }
    let (disk, home) = (Arc::clone(&context.disk), copy.home);
    let deletions_id = xxh3_64(&encode_message(&(context.node, position)));
    let hash_part = |part| xxh3_64(&encode_message(&(position, part)));
    let part_ids = Vec::from_iter(row_counts.iter().map(|&part| (part.0, hash_part(Some(part)))));
    let deletions_part_id = has_lost_entries.then(|| hash_part(None));
    run_blocking(move || {
        // `id` also changes if one of the tables is dropped, which must not repeat the others' rows.
        let saved_ids = read_saved_part_ids(&*disk, home)?;
        for (table, _) in part_ids.iter().filter(|(_, id)| saved_ids.contains(id)) {
            rows.tables.remove(table);
        }
        if deletions_part_id.is_some_and(|id| !rows.tables.is_empty() || !saved_ids.contains(&id)) {
            let deletions =
                DivergedCopy { home, id: deletions_id, kind: DivergenceKind::Deletions };
            deletions.write_files(&*disk, &fragment.strip_rows())?;
        }
        DivergedCopy { home, id, kind: DivergenceKind::Insertions }.write_files(&*disk, &rows)?;
        let ids = part_ids.iter().map(|&(_, id)| id).chain(deletions_part_id);
        write_saved_part_ids(&*disk, home, ids);
        Ok(())
    })
    .await?;
    copy.update_state(|state| {
        state.log.condition.saved_rows_id = Some(id);
        state.log.request_checkpoint();
    });
    context.diverged_copy_notification.notify_one();
    Ok(())
}

/// Saves the diverged rows of a former candidate. Fails unless a current copy replies.
pub(crate) async fn compare_with_successor(context: &Context, copy: &LocalCopy) -> Result<()> {
    let (configuration, position) =
        (context.get_configuration(), copy.read_state().fragment.position);
    for &node in [copy.home].iter().chain(configuration.get_candidates(copy.home)) {
        if let Ok(lineage) = request_lineage(context, node, copy.home, position).await {
            return save_diverged_rows(context, copy, position, &lineage).await;
        }
    }
    let home = context.format_names([copy.home]);
    Err(create_refusal(format!("no current copy of the fragment of {home} replied")))
}

pub(crate) async fn request_lineage(
    context: &Context,
    node: NodeId,
    home: NodeId,
    minimum: Position,
) -> Result<Lineage> {
    let request = Request::DescribeLineage { minimum };
    context.call_peer(node, home, request, Class::Write, CALL_TIMEOUT).await
}

/// A lagging copy does not answer, because the requester's later rows would appear diverged.
pub(crate) fn describe_lineage(copy: &LocalCopy, minimum: Position) -> Result<Lineage> {
    let state = copy.read_state();
    let is_current = matches!(state.role, Role::Home(_)) && state.is_reconciled();
    if !is_current && state.get_last_position() < minimum {
        return Err(create_refusal(format!("the copy is behind entry {}", minimum.sequence)));
    }
    Ok(state.get_latest_fragment()?.describe_lineage())
}
