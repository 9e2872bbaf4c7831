//! Fetches the files that the catalog names, removes the others, and closes idle write windows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, ReplicatedChange, RunFile, WindowPosition, WindowState};
use cutwise_runtime::{align_interval, run_blocking};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::ReplicatedStore;
use crate::files::{Source, format_file_name};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// How long an unused file stays, for the queries and the write that may still need it.
const FILE_RETENTION: Duration = Duration::from_secs(60);
/// Further writes within this time need not wait for any lease, and reads ask the voters.
const WINDOW_IDLE_TIME: Duration = Duration::from_secs(10);
const WINDOW_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl ReplicatedStore {
    pub(crate) async fn maintain_files(self: Arc<Self>) {
        self.catalog.wait_until_synchronized().await;
        let mut snapshots = self.catalog.watch_snapshot();
        loop {
            let catalog = snapshots.borrow_and_update().clone();
            let files = catalog.list_referenced_files();
            self.contents.lock().retain(|&table, _| catalog.is_replicated(table));
            self.readers.lock().retain(|&table, _| catalog.is_replicated(table));
            // A distribution has ended once its table has another revision.
            self.distribution_deadlines.lock().retain(|table, (revision, _)| {
                catalog
                    .replicated
                    .get_position(*table)
                    .is_some_and(|position| position.revision == *revision)
            });
            let entries = Vec::from_iter(files.iter().map(|&file| self.open_entry(file)));
            let downloads = entries.iter().map(|entry| self.store_file(entry, Source::Neighbours));
            match join_all(downloads).await.into_iter().find_map(Result::err) {
                Some(error) => tracing::warn!(%error, "cannot store a replicated table"),
                None => self.load_current_versions(&catalog).await,
            }
            self.remove_unused_files(&catalog, &files).await;
            if self.files.lock().is_empty() && catalog.replicated.tables.is_empty() {
                let _ = snapshots.changed().await;
            } else {
                let _ = timeout(MAINTENANCE_INTERVAL, snapshots.changed()).await;
            }
        }
    }

    /// Spares the first query of each version its decoding.
    async fn load_current_versions(&self, catalog: &CatalogSnapshot) {
        for (&id, table) in &catalog.replicated.tables {
            if let Err(error) = self.load_content(id, &table.version, None).await {
                tracing::warn!(%error, "cannot load a replicated table");
            }
        }
    }

    /// A file that `catalog` lacks may belong to a write that commits arbitrarily late. So it goes
    /// only once the catalog refuses that write.
    async fn remove_unused_files(
        &self,
        catalog: &CatalogSnapshot,
        referenced_files: &BTreeSet<RunFile>,
    ) {
        let min_version = catalog.replicated.min_staged_version;
        let (mut removed_files, mut old_versions, mut first_recent_version) =
            (Vec::new(), Vec::new(), u64::MAX);
        self.files.lock().retain(|&file, entry| {
            if referenced_files.contains(&file) {
                return true;
            }
            let mut use_time = entry.use_time.lock();
            if Arc::strong_count(entry) > 1 {
                *use_time = Instant::now();
            }
            let is_unused = use_time.elapsed() >= FILE_RETENTION;
            match (file.staged_version < min_version, is_unused) {
                (true, true) => removed_files.push(file),
                (true, false) => {}
                (false, true) => old_versions.push(file.staged_version),
                (false, false) => {
                    first_recent_version = first_recent_version.min(file.staged_version)
                }
            }
            removed_files.last() != Some(&file)
        });
        for file in removed_files {
            let disk = self.disk.clone();
            if let Err(error) =
                run_blocking(move || disk.remove_file(&format_file_name(file))).await
            {
                tracing::warn!(%error, "cannot remove a file of a replicated table");
            }
        }
        let last_version =
            old_versions.into_iter().filter(|&version| version < first_recent_version).max();
        if let Some(version) =
            last_version.filter(|_| catalog.voters.contains(self.mesh.get_node()))
        {
            let change = ReplicatedChange::ExpireFiles { min_staged_version: version + 1 };
            let catalog = self.catalog.clone();
            self.spawn_task(async move {
                if let Err(error) = catalog.propose(change.into()).await {
                    tracing::debug!(%error, "cannot expire the files of replicated tables yet");
                }
            });
        }
    }

    /// Runs on the voters, each of which waits longer than the previous one.
    pub(crate) async fn close_idle_windows(self: Arc<Self>) {
        let (node, mut snapshots) = (self.mesh.get_node(), self.catalog.watch_snapshot());
        let mut change_times = BTreeMap::new();
        let list_open_windows = |catalog: &CatalogSnapshot| -> Vec<WindowPosition> {
            let tables = catalog.replicated.tables.iter();
            let tables = tables.filter(|(_, table)| table.window != WindowState::Closed);
            tables.filter_map(|(&id, _)| catalog.replicated.get_position(id)).collect()
        };
        let has_work = |catalog: &Arc<CatalogSnapshot>| {
            catalog.voters.contains(node) && !list_open_windows(catalog).is_empty()
        };
        while let Ok(catalog) = snapshots.wait_for(has_work).await.map(|catalog| catalog.clone()) {
            let rank = catalog.voters.iter().take_while(|&voter| voter < node).count() as u32;
            change_times.retain(|&table, _| catalog.is_replicated(table));
            for position in list_open_windows(&catalog) {
                let (last_position, change_time) =
                    change_times.entry(position.table).or_insert((position, Instant::now()));
                if *last_position != position {
                    (*last_position, *change_time) = (position, Instant::now());
                }
                let deadline =
                    self.distribution_deadlines.lock().get(&position.table).map(|entry| entry.1);
                if change_time.elapsed() >= WINDOW_IDLE_TIME + WINDOW_CHECK_INTERVAL * rank
                    && deadline.is_none_or(|deadline| deadline <= Instant::now())
                    && let Err(error) =
                        self.catalog.propose(ReplicatedChange::CloseWindow(position).into()).await
                {
                    tracing::debug!(%error, "cannot close the write window of a replicated table yet");
                }
            }
            sleep(align_interval(WINDOW_CHECK_INTERVAL)).await;
        }
    }
}
