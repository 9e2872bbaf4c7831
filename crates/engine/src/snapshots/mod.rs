//! The one snapshot of a `REPEATABLE READ` transaction: its own, or that of a restore point.
//!
//! A snapshot has rows, and no definitions. Statements are bound against the current catalog, and are
//! refused where that would give the old rows another meaning.

mod restore_points;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, SnapshotContents};
use cutwise_query::{SnapshotLease, SnapshotRequest, format_node_names};
use cutwise_segment::TableSnapshot;
use cutwise_sql::Statement;
use cutwise_types::{Error, NodeSet, Result, SnapshotId, SqlState, TableId};

pub(crate) use self::restore_points::{expire_restore_points, needs_restore_point_expiry};
pub(crate) use self::usage::RestorePointReports;
use crate::binding::create_outdated_error;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::{SCOPE, UNAVAILABLE_TIMEOUT};
use crate::{Session, StatementResult};

pub struct TransactionSnapshot {
    pub contents: Arc<SnapshotContents>,
    owner: SnapshotOwner,
}

enum SnapshotOwner {
    Transaction { lease: SnapshotLease },
    RestorePoint { name: String, allows_new_tables: bool },
}

impl TransactionSnapshot {
    fn describe_owner(&self) -> String {
        match &self.owner {
            SnapshotOwner::Transaction { .. } => "the transaction's snapshot".to_owned(),
            SnapshotOwner::RestorePoint { name, .. } => format!("restore point \"{name}\""),
        }
    }

    /// Fails unless `scans`, which were bound against `catalog`, can read the snapshot's rows.
    fn check_scans(&self, catalog: &CatalogSnapshot, scans: &[(TableId, NodeSet)]) -> Result<()> {
        let (owner, contents) = (self.describe_owner(), &self.contents);
        let refuse = |message| Err(Error::new(SqlState::SNAPSHOT_TOO_OLD, message));
        if let SnapshotOwner::RestorePoint { name, .. } = &self.owner
            && catalog.restore_points.get(name).is_none_or(|point| point.contents.id != contents.id)
        {
            return refuse(format!("{owner} has expired or has been dropped"));
        }
        for (id, homes) in scans {
            let Some(table) = catalog.get_table_by_id(*id) else { continue };
            if let Some(cause) = contents.find_conflict(table) {
                return refuse(format!("table \"{}\" {cause} at the time of {owner}", table.name));
            }
            if let SnapshotOwner::Transaction { lease } = &self.owner
                && lease.omitted_tables.contains(id)
            {
                let message = format!(
                    "{owner} lacks table \"{}\", of which a home had no current copy when it was taken; \
                     start another transaction",
                    table.name
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
            let removed_homes = homes.difference(&catalog.topology.list_nodes());
            if !removed_homes.is_empty() {
                return refuse(format!(
                    "{owner} has rows of \"{}\" on {}, which the cluster no longer has; to leave them \
                     out, add the predicate cutwise_node IN (SELECT node FROM cutwise.nodes)",
                    table.name,
                    format_node_names(&catalog.topology, &removed_homes)
                ));
            }
        }
        Ok(())
    }
}

impl Session {
    /// `SET TRANSACTION SNAPSHOT`, which also makes the transaction `REPEATABLE READ READ ONLY`.
    pub(crate) async fn select_restore_point(&mut self, name: String) -> Result<StatementResult> {
        if self.transaction.has_snapshot || !self.transaction.savepoints.is_empty() {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query or savepoint";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        let contents = self.find_restore_point(&name).await?;
        let owner = SnapshotOwner::RestorePoint { name, allows_new_tables: !self.is_read_only() };
        self.begin_repeatable_read()?;
        self.transaction.snapshot = Some(Arc::new(TransactionSnapshot { contents, owner }));
        self.transaction.has_snapshot = true;
        Ok(StatementResult::from_tag("SET"))
    }

    /// Whether `statement` is a `CREATE TABLE AS` in a transaction that is read-only just because it reads
    /// a restore point. Any other write would depend on the current rows.
    pub(crate) fn is_copy_of_restore_point(&self, statement: &Statement) -> bool {
        let owner = self.transaction.snapshot.as_ref().map(|snapshot| &snapshot.owner);
        matches!(owner, Some(SnapshotOwner::RestorePoint { allows_new_tables: true, .. }))
            && matches!(statement, Statement::CreateFilledTable { .. })
    }

    /// Returns the snapshot that `scans` of tables on homes read, or `None` for the current rows. The
    /// first call of a `REPEATABLE READ` transaction takes it.
    pub(crate) async fn claim_snapshot(
        &mut self,
        mut scans: Vec<(TableId, NodeSet)>,
    ) -> Result<Option<SnapshotId>> {
        scans.retain(|&(table, _)| table < FIRST_PROVISIONAL_TABLE_ID);
        if !self.transaction.is_repeatable_read || scans.is_empty() {
            return Ok(None);
        }
        if self.transaction.snapshot.is_some() {
            scans
                .iter_mut()
                .filter(|scan| self.is_replicated(scan.0))
                .for_each(|scan| scan.1 = NodeSet::new());
        }
        let homes = scans.iter().fold(NodeSet::new(), |all, (_, homes)| all.union(homes));
        // The statement can start again without the homes that it has selected through `cutwise.nodes`.
        let seen_nodes = self.binding.node_selection.find_seen_nodes();
        let selected_homes =
            seen_nodes.map(|seen| seen.with_current_copy.clone()).unwrap_or_default();
        if self.transaction.snapshot.is_none() {
            let is_local = self.get_settings().has_value(SCOPE, "local");
            let (optional_homes, required_homes) =
                (is_local.then(|| homes.clone()), Some(homes.difference(&selected_homes)));
            let needs_replicated_tables = scans.iter().any(|scan| self.is_replicated(scan.0));
            let tables = Vec::from_iter(scans.iter().map(|&(table, _)| table));
            let (contents, lease) = self
                .create_snapshot(
                    optional_homes,
                    required_homes,
                    Some(&tables),
                    needs_replicated_tables,
                )
                .await?;
            let has_other_nodes = contents.nodes != self.binding.catalog.list_started_nodes();
            let owner = SnapshotOwner::Transaction { lease };
            self.transaction.snapshot = Some(Arc::new(TransactionSnapshot { contents, owner }));
            self.check_bound_definitions(&tables)?;
            if has_other_nodes {
                return Err(create_outdated_error("the nodes changed during the statement"));
            }
        }
        let (catalog, snapshot) = (&self.binding.catalog, self.transaction.snapshot.as_ref());
        let snapshot = snapshot.expect("the transaction has a snapshot");
        snapshot.check_scans(catalog, &scans)?;
        let (contents, absent_homes) =
            (snapshot.contents.clone(), homes.difference(&snapshot.contents.homes));
        if !absent_homes.is_empty() {
            if !absent_homes.intersection(&selected_homes).is_empty() {
                self.binding
                    .node_selection
                    .exclude_unavailable_homes(contents.nodes.difference(&contents.homes));
            }
            let message = format!(
                "{} lacks the fragments of {}, which were unreachable or outside cutwise.scope when \
                 it was taken; start another transaction",
                snapshot.describe_owner(),
                format_node_names(&catalog.topology, &absent_homes)
            );
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
        self.add_loss_warning(&homes, &contents.incomplete_homes);
        Ok(Some(contents.id))
    }

    /// Returns this node's fragments of `tables` in the transaction's snapshot, if it reads one.
    pub(crate) async fn pin_snapshot_fragments(
        &mut self,
        tables: &[TableId],
    ) -> Result<Option<BTreeMap<TableId, TableSnapshot>>> {
        let home = self.node.get_id();
        // A node that has joined since has no rows in the snapshot.
        let homes = match &self.transaction.snapshot {
            Some(snapshot) if !snapshot.contents.nodes.contains(home) => NodeSet::new(),
            _ => NodeSet::single(home),
        };
        let scans = tables.iter().map(|&table| (table, homes.clone()));
        let Some(id) = self.claim_snapshot(scans.collect()).await? else { return Ok(None) };
        Ok(Some(match homes.is_empty() {
            true => tables.iter().map(|&table| (table, TableSnapshot::default())).collect(),
            false => self.node.store.pin_snapshot(id, home, tables)?.snapshots,
        }))
    }

    /// The arguments are those of [`SnapshotRequest`].
    async fn create_snapshot(
        &self,
        optional_homes: Option<NodeSet>,
        required_homes: Option<NodeSet>,
        required_tables: Option<&[TableId]>,
        needs_replicated_tables: bool,
    ) -> Result<(Arc<SnapshotContents>, SnapshotLease)> {
        let (node, unavailable_timeout) =
            (&self.node, self.get_settings().get_duration(UNAVAILABLE_TIMEOUT));
        let describe_outage = |catalog: &CatalogSnapshot, homes: &NodeSet| {
            let message = format!(
                "cannot take a snapshot: no current copy of the fragments of all tables on {} was \
                 reachable for {unavailable_timeout:?}{}",
                format_node_names(&catalog.topology, homes),
                node.store.format_recovery_hint(homes)
            );
            Error::new(SqlState::UNAVAILABLE, message)
        };
        let request = SnapshotRequest {
            optional_homes,
            required_homes,
            required_tables,
            needs_replicated_tables,
            unavailable_timeout,
            describe_outage: &describe_outage,
        };
        let (time, share) = ((node.config.wall_clock)(), self.get_share());
        let (contents, lease) = node.executor.create_snapshot(request, time, share).await?;
        Ok((Arc::new(contents), lease))
    }
}
