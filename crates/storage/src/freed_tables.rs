//! Restores the tables that copies have freed for a `DROP` which a recovery has discarded since.
//!
//! Each copy frees a table by itself, outside the log. A home takes the live rows from a replica that
//! has followed its log and kept the table. A replica takes them from its home's manifest.

use cutwise_types::{NodeId, Result, TableId};

use crate::Store;
use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::entry::{Change, TableChange};
use crate::fragment::row_ids::RowIdSet;
use crate::fragment::table::Table;
use crate::local::state::UNKNOWN_POSITION;
use crate::replica::request_transfer;

/// Lists the tables that `fragment` has freed although the catalog has them.
pub(crate) fn list_freed_tables(
    context: &Context,
    home: NodeId,
    fragment: &Fragment,
) -> Vec<TableId> {
    let configuration = context.get_configuration();
    let ids = fragment.tables.iter().filter(|(_, table)| table.is_dropped).map(|(&id, _)| id);
    ids.filter(|&id| !configuration.is_table_dropped(home, id)).collect()
}

/// Fails if `fragment` would ignore a write to the table `id`, which the catalog has.
pub(crate) fn check_not_freed(
    context: &Context,
    home: NodeId,
    fragment: &Fragment,
    id: TableId,
) -> Result<()> {
    if !fragment.get_table(id).is_dropped || context.get_configuration().is_table_dropped(home, id)
    {
        return Ok(());
    }
    Err(create_refusal(format!(
        "node {} is restoring the table with id {} after a DROP that a recovery discarded",
        context.format_names([home]),
        id.0
    )))
}

impl Store {
    pub fn has_freed_tables(&self) -> bool {
        let context = self.get_context();
        let copy = self.open_copy(context.node);
        !list_freed_tables(context, context.node, &copy.read_state().fragment).is_empty()
    }

    /// The voters must have confirmed the configuration. A table that no replica has kept is empty,
    /// and becomes readable only after `record_loss` has succeeded.
    pub async fn restore_freed_tables(
        &self,
        record_loss: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // No later entry changes a freed table, so other writes proceed during the requests.
        drop(self.begin_write().await?);
        let context = self.get_context();
        let copy = self.open_copy(context.node);
        let fragment = copy.read_state().fragment.clone();
        let mut manifests = Vec::new();
        for &source in context.get_configuration().get_candidates(copy.home) {
            let transfer =
                request_transfer(context, &copy, source, UNKNOWN_POSITION, fragment.position);
            let manifest = transfer.await?.into_manifest()?;
            if !manifest.describe_lineage().descends_from(&fragment.describe_lineage()) {
                return Err(create_refusal("a replica has another history"));
            }
            manifests.push(manifest);
        }
        let ids = list_freed_tables(context, copy.home, &fragment);
        if ids.iter().any(|&id| manifests.iter().all(|manifest| manifest.get_table(id).is_dropped))
        {
            record_loss.await?;
        }
        let _guard = self.begin_write().await?;
        copy.update_state(|state| {
            let mut changes = Vec::new();
            let configuration = context.get_configuration();
            for id in ids.into_iter().filter(|&id| !configuration.is_table_dropped(copy.home, id)) {
                let mut tables = manifests.iter().map(|manifest| manifest.get_table(id));
                let table = tables.find(|table| !table.is_dropped).unwrap_or_else(|| {
                    // A former replica may still have rows, and catch up from the log.
                    let deleted = RowIdSet::from_span(0..u64::MAX / 2, None);
                    changes.push(TableChange { table: id, deleted, inserted: Vec::new() });
                    fragment.get_table(id)
                });
                state.replace_table(id, Table { is_dropped: false, ..Table::clone(&table) });
            }
            // A replica that has freed a table refuses this entry, and then gets a manifest.
            state.handle_write(Change::Write(changes).into());
        });
        copy.wait_for_sync().await
    }
}
