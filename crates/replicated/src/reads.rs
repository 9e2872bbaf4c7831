//! Confirms that a statement has read the current version of its replicated tables.
//!
//! A statement chooses the versions before it pins any fragment, and confirms them after all pins.
//! So they were current throughout the pins, and keep their order with the writes of other tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, TableVersions, WindowState};
use cutwise_types::{Error, Result, SqlState, TableId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{ReplicatedStore, TableContent};

/// How long after a confirmation by the voters a node relies on a closed write window.
pub const READ_LEASE: Duration = Duration::from_secs(4);
/// How long a write waits for the unconfirmed reads on a node, which would have to start again.
const MAX_READER_WAIT: Duration = Duration::from_millis(1500);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time for one request to the voters, however short a statement's timeout is.
const MIN_CONFIRMATION_TIME: Duration = Duration::from_secs(2);

/// One statement's read of some replicated tables.
pub struct ReplicatedRead {
    store: Arc<ReplicatedStore>,
    tables: Vec<TableId>,
    /// Those of an earlier snapshot, which need no confirmation.
    fixed_versions: Option<TableVersions>,
    unavailable_timeout: Duration,
    /// Makes writes wait for the confirmation, so that a series of them cannot starve the read.
    registrations: Mutex<Vec<watch::Receiver<()>>>,
    /// Keeps the files of each attempt on this node, for the ranks of a resumed one.
    contents: Mutex<Vec<Arc<TableContent>>>,
}

impl ReplicatedRead {
    pub fn new(
        store: Arc<ReplicatedStore>,
        tables: Vec<TableId>,
        fixed_versions: Option<TableVersions>,
        unavailable_timeout: Duration,
    ) -> Self {
        if fixed_versions.is_none() {
            store.catalog.keep_snapshot_confirmed(READ_LEASE);
        }
        Self {
            store,
            tables,
            fixed_versions,
            unavailable_timeout,
            registrations: Mutex::default(),
            contents: Mutex::default(),
        }
    }

    pub fn get_tables(&self) -> &[TableId] {
        &self.tables
    }

    /// Returns the versions that an attempt on `catalog` reads.
    pub fn list_versions(&self, catalog: &CatalogSnapshot) -> TableVersions {
        let Some(fixed_versions) = &self.fixed_versions else {
            return catalog.replicated.list_versions(self.tables.iter().copied());
        };
        let get_version = |table| (table, fixed_versions.get(&table).cloned().unwrap_or_default());
        self.tables.iter().copied().map(get_version).collect()
    }

    /// Is called before each attempt on `catalog`. Returns the tables that it has.
    pub async fn begin_attempt(
        &self,
        catalog: &CatalogSnapshot,
    ) -> Result<BTreeMap<TableId, Arc<TableContent>>> {
        if self.fixed_versions.is_none() {
            let mut readers = self.store.readers.lock();
            let receivers =
                self.tables.iter().map(|&id| readers.entry(id).or_default().subscribe());
            self.registrations.lock().extend(receivers);
        }
        let mut contents = BTreeMap::new();
        for (table, version) in self.list_versions(catalog) {
            contents.insert(table, self.store.load_content(table, &version, None).await?);
        }
        self.contents.lock().extend(contents.values().cloned());
        Ok(contents)
    }

    /// Returns a catalog with every change of the tables that was acknowledged before the call.
    /// Fails with 57P03.
    pub async fn confirm_catalog(&self) -> Result<Arc<CatalogSnapshot>> {
        let (store, deadline) = (&self.store, Instant::now() + self.unavailable_timeout);
        let is_closed = |catalog: &CatalogSnapshot| {
            let mut tables = self.tables.iter().filter_map(|id| catalog.replicated.tables.get(id));
            tables.all(|table| table.window == WindowState::Closed)
        };
        let add_context = |error: Error| error.add_context(store.describe_read(&self.tables));
        if is_closed(&store.catalog.get_snapshot()) {
            let catalog = store.confirm_catalog(READ_LEASE, deadline).await.map_err(add_context)?;
            if is_closed(&catalog) {
                return Ok(catalog);
            }
        }
        store.confirm_catalog(Duration::ZERO, deadline).await.map_err(add_context)
    }

    /// Is called after the pins of an attempt on `catalog`. Returns a current catalog, which must
    /// have the same versions and definitions, or `None` if the versions are fixed.
    pub async fn confirm_versions(
        &self,
        catalog: &CatalogSnapshot,
    ) -> Result<Option<Arc<CatalogSnapshot>>> {
        if self.fixed_versions.is_some() {
            return Ok(None);
        }
        let current = self.confirm_catalog().await?;
        if self.list_versions(&current) == self.list_versions(catalog) {
            self.registrations.lock().clear();
        }
        Ok(Some(current))
    }
}

impl ReplicatedStore {
    /// Returns a catalog with every change that was acknowledged over `max_age` before the call.
    pub(crate) async fn confirm_catalog(
        &self,
        max_age: Duration,
        deadline: Instant,
    ) -> Result<Arc<CatalogSnapshot>> {
        loop {
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            let confirmation = self.catalog.confirm_snapshot(max_age);
            let error = match timeout(remaining_time.max(MIN_CONFIRMATION_TIME), confirmation).await
            {
                Ok(Ok(())) => return Ok(self.catalog.get_snapshot()),
                Ok(Err(error)) => error,
                Err(_) => {
                    Error::new(SqlState::UNAVAILABLE, "no majority of the catalog voters answered")
                }
            };
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(crate) async fn wait_for_readers(&self, tables: &[TableId]) {
        let senders = Vec::from_iter(tables.iter().filter_map(|id| self.readers.lock().remove(id)));
        let _ = timeout(MAX_READER_WAIT, join_all(senders.iter().map(watch::Sender::closed))).await;
    }

    pub(crate) fn describe_read(&self, tables: &[TableId]) -> String {
        let (catalog, node) = (self.catalog.get_snapshot(), self.mesh.get_node());
        let schemas = tables.iter().filter_map(|&id| catalog.get_table_by_id(id));
        let names = Vec::from_iter(schemas.map(|schema| format!("\"{}\"", schema.name)));
        format!(
            "node {} cannot confirm its copy of the replicated table {}",
            catalog.topology.get_name(node),
            names.join(", ")
        )
    }
}
