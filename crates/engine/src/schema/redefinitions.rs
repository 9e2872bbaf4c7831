//! The DDL that must exclude other statements: it gives a name another meaning, adds a primary key,
//! or drops a table whose rows the transaction has read.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_algebra::{AggregateCall, Plan, Scan};
use cutwise_catalog::CatalogSnapshot;
use cutwise_cluster::run_draining_barrier;
use cutwise_expression::ColumnId;
use cutwise_query::{RowSummaries, RowSummary, format_node_names};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId, TableSchema};
use tokio::time::{Instant, sleep};

use crate::Session;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::session::transaction::Transaction;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Redefinitions {
    /// The names to lock on every node.
    pub names: BTreeSet<String>,
    /// The tables that get a primary key.
    keyed_tables: Vec<TableId>,
    /// The tables that must still have the rows that the transaction read, and may have copied.
    copied_tables: Vec<TableId>,
    /// The tables whose earlier writes must be confirmed before the change, which include those above.
    drained_tables: Vec<TableId>,
}

/// Whether each name of the definition `old` has the same meaning in the definition `new`.
pub fn keeps_names(old: &TableSchema, new: &TableSchema) -> bool {
    old.name == new.name && new.columns.starts_with(&old.columns)
}

impl Redefinitions {
    /// `changed` is the committed catalog `base` after the DDL of `transaction`.
    pub fn find(
        base: &CatalogSnapshot,
        changed: &CatalogSnapshot,
        transaction: &Transaction,
    ) -> Self {
        let (mut result, names) =
            (Self::default(), transaction.writes.ddl.expected_relations.keys());
        let mut cascaded_views = Vec::new();
        for old in names.clone().filter_map(|name| base.get_table(name)) {
            let is_read = transaction.read_fragments.keys().any(|&(table, _)| table == old.id);
            let new = changed.get_table_by_id(old.id);
            let changes_names = match new {
                Some(new) => !keeps_names(old, new),
                None => {
                    cascaded_views.extend(base.list_dependent_views(&old.name));
                    is_read || changed.has_relation(&old.name)
                }
            };
            // The write window of a replicated table does the work of a lock.
            if old.is_replicated() {
                continue;
            }
            let adds_key = new.is_some_and(|new| new.primary_key != old.primary_key);
            result.names.extend((changes_names || adds_key).then(|| old.name.clone()));
            result.keyed_tables.extend(adds_key.then_some(old.id));
            result.copied_tables.extend((changes_names && is_read).then_some(old.id));
            let is_drained = adds_key || changes_names && (is_read || new.is_some());
            result.drained_tables.extend(is_drained.then_some(old.id));
        }
        let is_redefined = |name: &&String| match base.views.get(*name) {
            Some(old) if changed.has_relation(name) => changed.views.get(*name) != Some(old),
            Some(_) => !cascaded_views.contains(name),
            None => base.dropped_names.contains_key(*name) && changed.has_relation(name),
        };
        result.names.extend(names.filter(is_redefined).cloned());
        result
    }
}

impl Session {
    /// Fails with 40001 if a relation changed between the transaction's read of it and its DDL on it.
    pub(crate) fn check_read_definitions(&self) -> Result<()> {
        let expected = &self.transaction.writes.ddl.expected_relations;
        for (name, read) in &self.transaction.read_definitions.expected_relations {
            if expected.get(name).is_some_and(|fingerprint| fingerprint != read)
                && !self.transaction.writes.implicit_relations.contains(name)
            {
                let message = format!(
                    "a concurrent transaction changed \"{name}\" after this one had read it"
                );
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        Ok(())
    }

    /// Waits until the nodes that use `names` are reachable, so that DDL which must be refused
    /// takes no lock.
    pub(crate) async fn wait_for_name_users(&mut self, names: &BTreeSet<String>) -> Result<()> {
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        loop {
            match self.check_name_users_are_reachable(names) {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    fn check_name_users_are_reachable(&self, names: &BTreeSet<String>) -> Result<()> {
        let (catalog, links) = (self.node.catalog.get_snapshot(), self.node.mesh.get_link_state());
        check_name_users(&catalog, names, links.get_reachable_nodes(), "are off or cut off")
    }

    /// Succeeds if the locks of the catalog `version` hold everywhere, and the rows allow the DDL.
    pub(crate) async fn validate_redefinitions(
        &mut self,
        redefinitions: &Redefinitions,
        version: u64,
    ) -> Result<()> {
        let (drained_nodes, summaries) = self.confirm_locks(redefinitions, version).await?;
        for &table in &redefinitions.copied_tables {
            self.check_copied_homes_are_complete(table)?;
            self.check_copied_rows(table, &drained_nodes, &summaries).await?;
        }
        let changed = self.get_catalog();
        for table in redefinitions.keyed_tables.iter().filter_map(|&id| changed.get_table_by_id(id))
        {
            self.validate_primary_key(table, &table.primary_key).await?;
        }
        Ok(())
    }

    /// Fails if the transaction drops `table`, and has copied a fragment of it that may lack writes. A
    /// returning disk keeps no rows of a dropped table.
    fn check_copied_homes_are_complete(&self, table: TableId) -> Result<()> {
        let catalog = self.node.catalog.get_snapshot();
        let is_copied =
            |&home: &NodeId| self.transaction.read_fragments.contains_key(&(table, home));
        let home = catalog.list_incomplete_homes().iter().find(is_copied);
        let Some(home) = home.filter(|_| self.get_catalog().get_table_by_id(table).is_none())
        else {
            return Ok(());
        };
        let name = catalog.topology.get_name(home);
        let message = format!(
            "the copied rows of node {name} may lack acknowledged writes, which the DROP would \
             discard; start the lost nodes with their data directories, or if those are gone, run \
             `cutwise recover --acknowledge-loss {name}`"
        );
        Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
    }

    /// Fails with 40001 unless `table` has the rows that the transaction has read. `summaries` describes
    /// the fragments on `drained_nodes`.
    async fn check_copied_rows(
        &mut self,
        table: TableId,
        drained_nodes: &NodeSet,
        summaries: &RowSummaries,
    ) -> Result<()> {
        let catalog = self.node.catalog.get_snapshot();
        let Some(schema) = catalog.get_table_by_id(table) else { return Ok(()) };
        let homes = catalog.list_homes(schema).intersection(&catalog.list_started_nodes());
        let reads = &mut self.transaction.read_fragments;
        for added_home in homes.difference(&self.transaction.started_nodes[&table]).iter() {
            let recorded = reads.entry((table, added_home)).or_insert(Some(RowSummary::default()));
            recorded.take_if(|summary| *summary != RowSummary::default());
        }
        let lost_homes = homes.difference(drained_nodes);
        let lost_homes = NodeSet::from_iter(
            lost_homes.iter().filter(|&home| reads.contains_key(&(table, home))),
        );
        if !lost_homes.is_empty() {
            self.replay_ddl()?;
            // Reads their replicas, and so records any difference from the earlier reads.
            let scan = Plan::Scan(Scan { table, columns: Vec::new(), homes: lost_homes });
            let plan = scan.aggregate(Vec::new(), vec![(ColumnId(0), AggregateCall::count_rows())]);
            self.evaluate_in_mesh(plan, true).await?;
        }
        let is_changed = |&home: &NodeId| {
            let current = summaries.get(&(table, home)).copied().unwrap_or_default();
            self.transaction.read_fragments.get(&(table, home)).is_some_and(|recorded| {
                recorded.is_none_or(|summary| drained_nodes.contains(home) && summary != current)
            })
        };
        let Some(home) = homes.iter().find(is_changed) else { return Ok(()) };
        let message = format!(
            "a concurrent transaction wrote to \"{}\" on node {} after this one had read it",
            schema.name,
            catalog.topology.get_name(home)
        );
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message))
    }

    /// Returns the homes that have finished their writes to the validated tables, and their rows.
    async fn confirm_locks(
        &mut self,
        redefinitions: &Redefinitions,
        version: u64,
    ) -> Result<(NodeSet, RowSummaries)> {
        let Redefinitions { names, drained_tables, .. } = redefinitions;
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        loop {
            let report = run_draining_barrier(&self.node, version, drained_tables.clone()).await;
            let catalog = self.node.catalog.get_snapshot();
            let nodes = report.list_informed_nodes(&catalog).intersection(&report.drained_nodes);
            let problem = "have not stored the change, or have unconfirmed writes";
            match check_name_users(&catalog, names, &nodes, problem) {
                Ok(()) => return Ok((nodes, report.summaries)),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => self.check_name_users_are_reachable(names)?,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Fails with 57P03 unless `nodes` include every node that uses one of `names`.
fn check_name_users(
    catalog: &CatalogSnapshot,
    names: &BTreeSet<String>,
    nodes: &NodeSet,
    problem: &str,
) -> Result<()> {
    for name in names {
        let missing_nodes = catalog.list_name_users(name).difference(nodes);
        if !missing_nodes.is_empty() {
            let message = format!(
                "cannot change \"{name}\", because nodes that may use its old definition {problem}: {}",
                format_node_names(&catalog.topology, &missing_nodes)
            );
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
    }
    Ok(())
}
