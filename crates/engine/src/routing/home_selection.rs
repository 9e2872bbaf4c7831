//! Finds the home that a statement writes to. A transaction has only one.

use cutwise_catalog::CatalogSnapshot;
use cutwise_query::format_node_names;
use cutwise_sql::HOME_COLUMN_NAME;
use cutwise_types::{Column, Error, NodeId, Result, SqlState, TableSchema};

use crate::Session;
use crate::binding::CATALOG_REFRESH_TIMEOUT;
use crate::settings::{HOME, SCOPE};
use crate::temporary_tables::FIRST_TEMPORARY_TABLE_ID;

/// `name` is a value of `cutwise.home`.
pub fn find_home_node(catalog: &CatalogSnapshot, name: &str) -> Result<Option<NodeId>> {
    match catalog.topology.find_node(name) {
        None if !name.is_empty() => {
            let message = format!("{HOME} names node \"{name}\", which does not exist");
            Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
        }
        home => Ok(home),
    }
}

impl Session {
    /// Returns the node that all `names` have, or `None` if there are no rows.
    pub(crate) async fn find_row_home(
        &mut self,
        table: &TableSchema,
        names: &Column,
    ) -> Result<Option<NodeId>> {
        if names.count_nulls() > 0 {
            let message =
                format!("null value in column \"{HOME_COLUMN_NAME}\" violates not-null constraint");
            return Err(Error::new(SqlState::NOT_NULL_VIOLATION, message));
        }
        let Some(first) = names.iter().next() else { return Ok(None) };
        let name = first.as_text().unwrap_or_default();
        if let Some(other) = names.iter().find(|other| *other != first) {
            return Err(create_two_homes_error(name, other.as_text().unwrap_or_default()));
        }
        let home = self.find_node(name).await?;
        match table.pinned_nodes.as_ref().filter(|homes| !homes.contains(home)) {
            None => Ok(Some(home)),
            Some(homes) => Err(Error::new(
                SqlState::UNSUPPORTED,
                format!(
                    "table \"{}\" has no fragment on node {name}; its home nodes are {}",
                    table.name,
                    format_node_names(&self.bound_catalog.topology, homes)
                ),
            )),
        }
    }

    async fn find_node(&mut self, name: &str) -> Result<NodeId> {
        let catalog = &self.node.catalog;
        if catalog.get_snapshot().topology.find_node(name).is_none() {
            // The node may be newer than this node's catalog.
            let _ = tokio::time::timeout(CATALOG_REFRESH_TIMEOUT, catalog.refresh()).await;
        }
        catalog.get_snapshot().topology.find_node(name).ok_or_else(|| {
            let message = format!("{HOME_COLUMN_NAME} names node \"{name}\", which does not exist");
            Error::new(SqlState::UNDEFINED_OBJECT, message)
        })
    }

    /// Fails unless the transaction may write to `table` on `home`. Returns whether that is another node.
    pub(crate) fn select_home(&self, table: &TableSchema, home: NodeId) -> Result<bool> {
        if table.id >= FIRST_TEMPORARY_TABLE_ID {
            return Ok(false);
        }
        let topology = self.node.catalog.get_snapshot().topology.clone();
        let writes = &self.transaction.writes;
        let has_writes = writes.catalog.is_some()
            || writes.tables.keys().any(|&id| id < FIRST_TEMPORARY_TABLE_ID);
        let current_home = self.get_routed_home().or(has_writes.then(|| self.node.get_id()));
        if let Some(current_home) = current_home.filter(|&current_home| current_home != home) {
            return Err(create_two_homes_error(
                topology.get_name(current_home),
                topology.get_name(home),
            ));
        }
        let is_remote = home != self.node.get_id();
        if is_remote && self.get_settings().has_value(SCOPE, "local") {
            let name = topology.get_name(home);
            return Err(Error::unsupported(format_args!(
                "a write to node {name} under {SCOPE} = 'local'"
            )));
        }
        Ok(is_remote)
    }
}

fn create_two_homes_error(first_name: &str, second_name: &str) -> Error {
    let message = format!(
        "a transaction writes to one home, not to both \"{first_name}\" and \"{second_name}\"; use \
         a transaction for each, or split a file with cutwise load"
    );
    Error::new(SqlState::UNSUPPORTED, message)
}
