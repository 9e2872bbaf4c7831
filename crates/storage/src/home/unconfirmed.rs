//! The entries of an earlier process that reached no replica, and so were not acknowledged.
//!
//! Their client may have repeated them on another home, so they are discarded where that is proven.
//! Otherwise they take effect. DDL does not wait for a home that is declared lost, so those of such a
//! home must fit the schema that it finds.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_runtime::run_compute;
use cutwise_types::{NodeId, Position, Result, TableId, TableSchema};

use super::state::HomePhase;
use crate::Store;
use crate::divergence::save_diverged_rows;
use crate::fragment::Fragment;
use crate::fragment::keys::check_added_key;
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::protocol::CandidateReport;

impl Store {
    /// Discards the entries after `sealed_position` that an earlier process left unconfirmed, unless
    /// they change only `tables` and keep their primary keys. It must precede the lift of the seal.
    ///
    /// The rows are saved as diverged, because a replica with an old disk may have confirmed them.
    pub async fn discard_conflicting_entries(
        &self,
        sealed_position: Position,
        tables: BTreeMap<TableId, Arc<TableSchema>>,
    ) -> Result<()> {
        let context = self.get_context();
        let copy = self.open_copy(context.node);
        copy.update_state(CopyState::handle_loss_declaration);
        let Some(suffix) = LogSuffix::find(&copy.read_state(), sealed_position)? else {
            return Ok(());
        };
        let (position, lineage) = (suffix.latest.position, suffix.sealed.describe_lineage());
        if !run_compute(move || Ok(suffix.fits_tables(&tables))).await? {
            save_diverged_rows(context, &copy, position, &lineage).await?;
            tracing::warn!(
                entry_count = position.sequence - sealed_position.sequence,
                "discarding unacknowledged writes that conflict with a later schema change"
            );
            copy.update_state(|state| {
                if is_recovering(state) && state.get_last_position() == position {
                    state.discard_pending_entries(sealed_position);
                }
            });
        }
        let is_logged = copy.read_state().has_discarded_entries_in_log();
        if is_logged { copy.wait_for_sync().await } else { Ok(()) }
    }
}

/// `reports` are from candidates that have closed their sessions. One that is reconciled has every
/// entry that it has confirmed, so no entry after the last of all candidates was acknowledged or read.
pub(super) fn discard_unreplicated_entries(
    copy: &LocalCopy,
    reports: &BTreeMap<NodeId, CandidateReport>,
) {
    let Some(position) = reports.values().map(|report| report.position).max() else { return };
    // A record of a later entry would make the next start take this disk for an old one.
    let is_conclusive = |report: &CandidateReport| {
        report.is_reconciled && report.watermark.max(report.condition.home_position) <= position
    };
    copy.update_state(|state| {
        let Ok(Some(LogSuffix { sealed, latest, .. })) = LogSuffix::find(state, position) else {
            return;
        };
        if latest.position > position
            && !state.get_home().was_declared_lost
            && latest.position.incarnation == position.incarnation
            && latest.candidates == sealed.candidates
            && sealed.candidates.iter().all(|node| reports.get(node).is_some_and(is_conclusive))
        {
            let entry_count = latest.position.sequence - position.sequence;
            tracing::info!(entry_count, "discarding unacknowledged writes that reached no replica");
            state.discard_pending_entries(position);
        }
    });
}

/// In any other phase, a session may have read the pending entries or wait for them.
fn is_recovering(state: &CopyState) -> bool {
    state.get_home().get_phase() == HomePhase::Recovering
}

struct LogSuffix {
    sealed: Fragment,
    latest: Fragment,
    changed_tables: Vec<TableId>,
}

impl LogSuffix {
    /// Returns `None` if the log lacks `sealed_position`, or has a confirmed entry after it.
    fn find(state: &CopyState, sealed_position: Position) -> Result<Option<Self>> {
        let (earlier, later): (Vec<_>, Vec<_>) =
            state.pending.iter().partition(|pending| pending.position <= sealed_position);
        let sealed = earlier.iter().try_fold(state.fragment.clone(), |fragment, pending| {
            fragment.apply_entry(&pending.entry, &|id| state.segments.find_segment(id))
        })?;
        if !is_recovering(state) || sealed.position != sealed_position {
            return Ok(None);
        }
        let latest = state.get_latest_fragment()?;
        let is_changed =
            |&id: &TableId| later.iter().any(|pending| pending.entry.changes_any_table(&[id]));
        let changed_tables = latest.tables.keys().copied().filter(is_changed).collect();
        Ok(Some(Self { sealed, latest, changed_tables }))
    }

    /// CPU-bound.
    fn fits_tables(&self, tables: &BTreeMap<TableId, Arc<TableSchema>>) -> bool {
        let mut schemas = self.changed_tables.iter().map(|id| tables.get(id));
        schemas.all(|schema| schema.is_some_and(|schema| self.keeps_primary_key(schema)))
    }

    /// A row that cannot be read counts as a violation.
    fn keeps_primary_key(&self, schema: &TableSchema) -> bool {
        let table = self.latest.get_table(schema.id);
        let (parts, first_row_id) =
            (table.create_snapshot().parts, self.sealed.get_table(schema.id).next_row_id);
        let first_index = parts.partition_point(|part| part.first_row_id < first_row_id);
        if schema.primary_key.is_empty() || first_index == parts.len() {
            return true;
        }
        table.missing.is_empty() && check_added_key(schema, &parts, first_index).is_ok()
    }
}
