//! Finds the homes that a statement writes to, and checks that it may.

use cutwise_catalog::CatalogSnapshot;
use cutwise_query::{find_named_home, format_node_names};
use cutwise_types::{Column, Error, NodeId, NodeSet, Result, SqlState, TableSchema};

use crate::Session;
use crate::binding::CATALOG_REFRESH_TIMEOUT;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::{HOME, SCOPE};
use crate::session::temporary_tables::FIRST_TEMPORARY_TABLE_ID;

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
    /// Returns the homes that `names` has. A node may be newer than this node's catalog.
    pub(crate) async fn find_row_homes(
        &mut self,
        table: &TableSchema,
        names: &Column,
    ) -> Result<NodeSet> {
        let (catalog, mut homes, mut previous) = (&self.node.catalog, NodeSet::new(), None);
        let mut topology = catalog.get_snapshot().topology.clone();
        for name in names.iter() {
            if previous.as_ref() == Some(&name) {
                continue;
            }
            if !name.is_null() && find_named_home(&topology, &name).is_err() {
                let _ = tokio::time::timeout(CATALOG_REFRESH_TIMEOUT, catalog.refresh()).await;
                topology = catalog.get_snapshot().topology.clone();
            }
            homes.insert(find_named_home(&topology, &name)?);
            previous = Some(name);
        }
        homes.iter().try_for_each(|home| self.check_row_home(table, home))?;
        Ok(homes)
    }

    pub(crate) fn check_row_home(&self, table: &TableSchema, home: NodeId) -> Result<()> {
        let Some(homes) = table.pinned_nodes.as_ref().filter(|homes| !homes.contains(home)) else {
            return Ok(());
        };
        let topology = self.node.catalog.get_snapshot().topology.clone();
        let message = format!(
            "table \"{}\" has no fragment on node {}; its home nodes are {}",
            table.name,
            topology.get_name(home),
            format_node_names(&topology, homes)
        );
        Err(Error::new(SqlState::UNSUPPORTED, message))
    }

    /// Fails unless the transaction may write to `table` on `home`. Returns whether that is another node.
    pub(crate) fn select_home(&self, table: &TableSchema, home: NodeId) -> Result<bool> {
        if table.id >= FIRST_TEMPORARY_TABLE_ID {
            return Ok(false);
        }
        let topology = self.node.catalog.get_snapshot().topology.clone();
        let (writes, is_remote) = (&self.transaction.writes, home != self.node.get_id());
        let has_other_homes = is_remote || !writes.routed_tables.is_empty();
        if has_other_homes && (table.is_replicated() || self.changes_replicated_tables()) {
            return Err(create_mixed_replication_error());
        }
        if has_other_homes
            && writes.catalog.is_some()
            && (table.id < FIRST_PROVISIONAL_TABLE_ID || !self.list_written_tables().is_empty())
        {
            return Err(create_mixed_ddl_error());
        }
        if is_remote && self.get_settings().has_value(SCOPE, "local") {
            let name = topology.get_name(home);
            return Err(Error::unsupported(format_args!(
                "a write to node {name} under {SCOPE} = 'local'"
            )));
        }
        Ok(is_remote)
    }
}

pub fn create_mixed_replication_error() -> Error {
    let message = "a transaction that changes a replicated table may write only to the connected \
                   node's fragments; use separate transactions";
    Error::new(SqlState::UNSUPPORTED, message)
}

pub fn create_mixed_ddl_error() -> Error {
    let message = "a transaction with DDL and writes to other nodes may write only to the tables that \
                   it creates; use separate transactions";
    Error::new(SqlState::UNSUPPORTED, message)
}
