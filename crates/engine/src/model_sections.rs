//! Keeps the section files of this node's factor models current, so that no query waits for one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Marginals;
use cutwise_inference::{InferenceCache, ModelFragment};
use cutwise_runtime::{run_blocking, run_compute};
use cutwise_types::{NodeId, Result, TableId};
use tokio::time::{Instant, sleep};

use crate::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A build is followed by a pause of this many times its duration, even if it failed.
const PAUSE_FACTOR: u32 = 10;

pub async fn maintain_model_sections(node: Node, cache: Arc<InferenceCache>) {
    let mut next_build_times = BTreeMap::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Err(error) = remove_unused_files(&node, &cache).await {
            tracing::warn!(%error, "cannot remove the section files of a model");
        }
        next_build_times.retain(|_, time| *time > Instant::now());
        for schema in node.catalog.get_snapshot().tables.values() {
            let (home, table) = (node.get_id(), schema.id);
            if !next_build_times.contains_key(&table)
                && let Some(column_indexes) = Marginals::find_model_columns(schema)
                && needs_sections(&node, &cache, home, table)
                && let Ok(pin) = node.store.pin(home, &[table], None).await
            {
                let (cache, start_time) = (cache.clone(), Instant::now());
                let refresh_file = move || {
                    cache.sections.refresh_file(ModelFragment {
                        home,
                        table,
                        column_indexes,
                        snapshot: &pin.snapshots[&table],
                    })
                };
                if let Err(error) = run_compute(refresh_file).await {
                    tracing::debug!(table = schema.name, %error, "cannot summarize a model");
                }
                next_build_times
                    .insert(table, Instant::now() + PAUSE_FACTOR * start_time.elapsed());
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
