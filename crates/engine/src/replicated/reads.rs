//! Reads replicated tables for a plan that runs on this node alone.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_catalog::TableVersions;
use cutwise_replicated::ReplicatedRead;
use cutwise_segment::TableSnapshot;
use cutwise_types::{NodeSet, Result, RetryCause, TableId};

use crate::Session;
use crate::session::settings::UNAVAILABLE_TIMEOUT;

impl Session {
    /// Returns the versions of the snapshot that the transaction reads, if it has one.
    pub(crate) fn get_fixed_replicated_versions(&self) -> Option<TableVersions> {
        Some(self.transaction.snapshot.as_ref()?.contents.replicated_versions.clone())
    }

    /// Whether `table` is committed and replicated.
    pub(crate) fn is_replicated(&self, table: TableId) -> bool {
        self.get_base_catalog().is_replicated(table)
    }

    fn create_replicated_read(&self, tables: &[TableId]) -> ReplicatedRead {
        let tables = tables.iter().copied().filter(|&id| self.is_replicated(id));
        let tables = Vec::from_iter(BTreeSet::from_iter(tables));
        let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let fixed_versions = self.get_fixed_replicated_versions();
        ReplicatedRead::new(self.node.replicated.clone(), tables, fixed_versions, timeout)
    }

    /// As [`Self::pin_committed_fragments`], where some of `tables` are replicated.
    pub(crate) async fn pin_with_replicated_tables(
        &mut self,
        tables: &[TableId],
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        let homes = NodeSet::single(self.node.get_id());
        let scans =
            tables.iter().filter(|&&id| self.is_replicated(id)).map(|&id| (id, homes.clone()));
        self.claim_snapshot(scans.collect()).await?;
        let read = self.create_replicated_read(tables);
        let others = Vec::from_iter(tables.iter().copied().filter(|&id| !self.is_replicated(id)));
        loop {
            self.wait_for_table_locks(read.get_tables()).await?;
            let catalog = self.node.catalog.get_snapshot();
            let contents = read.begin_attempt(&catalog).await?;
            let mut snapshots = Box::pin(self.pin_committed_fragments(&others)).await?;
            if let Some(current) = read.confirm_versions(&catalog).await?
                && (read.list_versions(&current) != read.list_versions(&catalog)
                    || self.find_table_lock(&current, read.get_tables()).is_some())
            {
                continue;
            }
            for &table in read.get_tables() {
                let Some(content) = contents.get(&table) else {
                    let error = super::commit::create_conflict_error("dropped a replicated table");
                    return Err(error.with_retry_cause(RetryCause::OutdatedBinding));
                };
                self.transaction.read_revisions.entry(table).or_insert(content.version.revision);
                snapshots.insert(table, TableSnapshot::clone(&content.snapshot));
            }
            self.add_table_loss_warning(tables);
            return Ok(snapshots);
        }
    }

    /// Returns the current revision of the replicated `table`. A later read has at least that one.
    pub(crate) async fn read_revision(&self, table: TableId) -> Result<u64> {
        let catalog = self.create_replicated_read(&[table]).confirm_catalog().await?;
        Ok(catalog.replicated.get_position(table).map_or(0, |position| position.revision))
    }

    /// Precedes a query of `tables` whose rows the transaction may copy.
    pub(crate) async fn record_revisions(&mut self, tables: &[TableId]) -> Result<()> {
        for &table in tables {
            if self.is_replicated(table) && !self.transaction.read_revisions.contains_key(&table) {
                let revision = self.read_revision(table).await?;
                self.transaction.read_revisions.insert(table, revision);
            }
        }
        Ok(())
    }
}
