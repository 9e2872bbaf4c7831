//! Keeps the sections of the factor models on this node current, so that no query waits for them,
//! even after a failover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Marginals;
use cutwise_inference::{InferenceCache, ModelFragment, SectionStore};
use cutwise_runtime::{run_blocking, run_compute};
use cutwise_types::{NodeId, Result, SqlState, TableId};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::maintenance::model_exchange::{exchange_residuals, report_model_changes};

/// Work that is repeated for each model whose rows have changed.
struct MaintenanceTask {
    interval: Duration,
    /// Replaces `interval` while a model keeps changing.
    busy_interval: Duration,
    /// A run is followed by a pause of this many times its duration, even if it failed.
    pause_factor: u32,
    refresh: fn(&SectionStore, ModelFragment<'_>, &Node) -> Result<()>,
}

const FILE_MAINTENANCE: MaintenanceTask = MaintenanceTask {
    interval: Duration::from_secs(10),
    busy_interval: Duration::from_secs(10),
    pause_factor: 10,
    refresh: |sections, fragment, node| {
        sections
            .refresh_file(fragment, || node.store.get_local_snapshot(fragment.home, fragment.table))
    },
};
const SUMMARY_MAINTENANCE: MaintenanceTask = MaintenanceTask {
    interval: Duration::from_secs(1),
    busy_interval: Duration::from_millis(200),
    pause_factor: 2,
    refresh: |sections, fragment, _| sections.refresh_summaries(fragment),
};

pub async fn maintain_model_sections(node: Node, cache: Arc<InferenceCache>) {
    let remove_files = async {
        loop {
            sleep(FILE_MAINTENANCE.interval).await;
            if let Err(error) = remove_unused_files(&node, &cache).await {
                tracing::warn!(%error, "cannot remove the section files of a model");
            }
        }
    };
    tokio::join!(
        remove_files,
        report_model_changes(&node, &cache),
        exchange_residuals(&node),
        run_maintenance(FILE_MAINTENANCE, &node, &cache),
        run_maintenance(SUMMARY_MAINTENANCE, &node, &cache)
    );
}

async fn run_maintenance(task: MaintenanceTask, node: &Node, cache: &Arc<InferenceCache>) {
    let (mut next_run_times, mut refreshed_versions) = (BTreeMap::new(), BTreeMap::new());
    loop {
        sleep(if next_run_times.is_empty() { task.interval } else { task.busy_interval }).await;
        let (own_id, catalog) = (node.get_id(), node.catalog.get_snapshot());
        next_run_times.retain(|_, time| *time > Instant::now());
        refreshed_versions.retain(|&(_, table), _| catalog.get_table_by_id(table).is_some());
        let homes = [own_id].into_iter().chain(catalog.iterate_failover_homes(own_id));
        let list_tables = |home| catalog.tables.values().map(move |schema| (home, schema));
        for (home, schema) in Vec::from_iter(homes.flat_map(list_tables)) {
            let table = schema.id;
            if !next_run_times.contains_key(&(home, table))
                && let Some(column_indexes) = Marginals::find_model_columns(schema)
                && let Some(snapshot) = node.store.get_local_snapshot(home, table)
                && cache.sections.needs_sections(snapshot.count_live_rows())
                && let version = snapshot.compute_version()
                && refreshed_versions.get(&(home, table)) != Some(&version)
                && (home != own_id || node.store.pin(home, &[table], None).await.is_ok())
            {
                let (node, cache, start_time) = (node.clone(), cache.clone(), Instant::now());
                let refresh_model = move || {
                    let snapshot = &snapshot;
                    let fragment = ModelFragment { home, table, column_indexes, snapshot };
                    (task.refresh)(&cache.sections, fragment, &node)
                };
                let outcome = run_compute(refresh_model).await;
                let mut pause = task.pause_factor * start_time.elapsed();
                match outcome {
                    Err(error)
                        if ![SqlState::DATA_EXCEPTION, SqlState::LIMIT_EXCEEDED]
                            .contains(&error.state) =>
                    {
                        tracing::debug!(table = schema.name, %error, "cannot summarize a model");
                        pause = pause.max(task.interval);
                    }
                    // The same rows would be refused again, and a query reports why.
                    _ => _ = refreshed_versions.insert((home, table), version),
                }
                next_run_times.insert((home, table), Instant::now() + pause);
            }
        }
    }
}

fn needs_sections(node: &Node, cache: &InferenceCache, home: NodeId, table: TableId) -> bool {
    node.catalog.get_snapshot().get_table_by_id(table).is_some()
        && (node.store.get_local_snapshot(home, table))
            .is_some_and(|snapshot| cache.sections.needs_sections(snapshot.count_live_rows()))
}

async fn remove_unused_files(node: &Node, cache: &Arc<InferenceCache>) -> Result<()> {
    let (node, cache) = (node.clone(), cache.clone());
    run_blocking(move || {
        let mut fragments = cache.sections.list_fragments()?;
        fragments.retain(|&(home, table)| !needs_sections(&node, &cache, home, table));
        fragments.into_iter().try_for_each(|(home, table)| cache.sections.remove_files(home, table))
    })
    .await
}
