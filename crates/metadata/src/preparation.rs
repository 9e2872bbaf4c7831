//! Computes statistics and holder indexes before a query needs them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{KeySource, Marginals};
use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{Result, TableId, TableSchema};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use crate::build_progress::MAX_AWAITED_BUILD_TIME;
use crate::domains::{describe_table, find_domains};
use crate::leader::{RefreshPriority, obtain_publication};
use crate::requests::MetadataRequest;
use crate::{IndexDefinition, Metadata, MetadataKey, RefreshRequest};

/// Indexes are prepared once no table has changed much for this long, or for `MAX_DELAY` if tables
/// keep changing.
const QUIET_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DELAY: Duration = Duration::from_secs(60);
/// Preparation is repeated no sooner than this multiple of the time that it took.
const IDLE_TIME_RATIO: u32 = 4;
const CONCURRENT_TABLE_COUNT: usize = 8;
/// A small build waits for round trips, and leaves links and cores idle.
const CONCURRENT_INDEX_COUNT: usize = 4;

/// Refreshes every table's statistics, and builds the missing indexes of domains and declarations.
pub async fn prepare_all_metadata(metadata: &Arc<Metadata>) -> Result<()> {
    metadata.persistence.wait_until_restored().await;
    let catalog = metadata.node.catalog.get_snapshot();
    let schemas = catalog.tables.values().filter(|schema| !schema.is_replicated());
    let metadata_keys = Vec::from_iter(schemas.map(|schema| MetadataKey::Table(schema.id)));
    let refresh_table = |metadata_key: MetadataKey| async move {
        obtain_publication(
            metadata,
            &metadata_key,
            metadata.get_version(&metadata_key),
            RefreshPriority::Awaited,
        )
        .await
    };
    let metadata_keys = futures::stream::iter(metadata_keys).map(Ok);
    metadata_keys.try_for_each_concurrent(CONCURRENT_TABLE_COUNT, refresh_table).await?;
    // A query can do without any index, and the leader tries again.
    let result = tokio::select! {
        biased;
        result = prepare_indexes(metadata, RefreshPriority::Awaited) => result,
        error = metadata.wait_for_long_build(|_| true, || MAX_AWAITED_BUILD_TIME) => Err(error),
    };
    if let Err(error) = result {
        tracing::warn!(%error, "ANALYZE could not build every holder index");
    }
    Ok(())
}

/// On the leader, prepares the indexes again whenever a table has changed much.
pub(crate) async fn maintain_indexes(metadata: Arc<Metadata>) {
    metadata.persistence.wait_until_restored().await;
    let describe_tables = || {
        let catalog = metadata.node.catalog.get_snapshot();
        let describe = |schema: &Arc<TableSchema>| {
            Some(describe_table(schema, &*metadata.get_table(schema.id)?))
        };
        Vec::from_iter(catalog.tables.values().filter_map(describe))
    };
    let (mut prepared_tables, mut previous_tables) = (Vec::new(), Vec::new());
    let mut current_time = Instant::now();
    loop {
        sleep(QUIET_INTERVAL).await;
        if metadata.find_leader() != metadata.node.id {
            continue;
        }
        let tables = describe_tables();
        let is_quiet = std::mem::replace(&mut previous_tables, tables.clone()) == tables;
        if tables == prepared_tables {
            current_time = Instant::now();
        } else if is_quiet || current_time.elapsed() > MAX_DELAY {
            let start_time = Instant::now();
            match prepare_indexes(&metadata, RefreshPriority::Background).await {
                Ok(()) => prepared_tables = tables,
                Err(error) => tracing::debug!(%error, "cannot prepare the holder indexes"),
            }
            sleep(start_time.elapsed() * IDLE_TIME_RATIO).await;
            current_time = Instant::now();
        }
    }
}

/// Builds the domains, and then the declared keys that they do not cover. Each group starts with its smallest.
async fn prepare_indexes(metadata: &Arc<Metadata>, priority: RefreshPriority) -> Result<()> {
    let catalog = metadata.node.catalog.get_snapshot();
    let build_index = |definition| async move {
        obtain_publication(metadata, &MetadataKey::Index(definition), None, priority).await
    };
    let build_indexes = |definitions: Vec<IndexDefinition>| {
        futures::stream::iter(definitions)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_INDEX_COUNT, build_index)
    };
    // A partial domain does not yet cover the declared keys.
    build_indexes(metadata.list_partial_indexes()).await?;
    let domains = find_domains(metadata, &catalog).await?.into_iter();
    build_indexes(domains.filter_map(|sources| metadata.define_domain(sources)).collect()).await?;

    let mut references = list_references(&catalog);
    references.retain(|(source, target)| !metadata.has_index_of_any_key(source, target));
    let pairs = references.iter().map(|(source, target)| IndexDefinition::for_pair(source, target));
    let models = catalog.tables.values().filter_map(|schema| {
        let [_, variables, ..] = Marginals::find_model_columns(schema)?;
        define_key_source(schema, &[variables])?;
        Some(IndexDefinition::for_variables(schema.id, variables))
    });
    let mut definitions = Vec::from_iter(pairs.chain(models));
    definitions.sort_by_cached_key(|definition| {
        let tables = definition.list_tables().into_iter();
        tables.filter_map(|table| Some(metadata.get_table(table)?.row_count)).sum::<u64>()
    });
    build_indexes(definitions).await
}

/// Lists both sides of each `REFERENCES` clause between tables with several homes.
fn list_references(catalog: &CatalogSnapshot) -> Vec<(KeySource, KeySource)> {
    let references = catalog.tables.values().flat_map(|schema| {
        schema.foreign_keys.iter().filter_map(|key| {
            let target_schema = catalog.get_table(&key.referenced_table)?;
            define_key_source(schema, &key.columns)
                .zip(define_key_source(target_schema, &key.referenced_columns))
        })
    });
    references.collect()
}

fn define_key_source(schema: &TableSchema, columns: &[usize]) -> Option<KeySource> {
    let has_several_homes = schema.pinned_nodes.as_ref().is_none_or(|nodes| nodes.len() > 1);
    KeySource::from_columns(schema, columns).filter(|_| has_several_homes)
}

/// Asks the leader for the missing statistics of the tables that this node has rows of.
#[derive(Default)]
pub(crate) struct StatisticsRequester {
    /// The sizes of those fragments at the previous check.
    row_counts: BTreeMap<TableId, u64>,
}

impl StatisticsRequester {
    pub fn request_missing_statistics(&mut self, metadata: &Metadata) {
        let (node, catalog) = (&metadata.node, metadata.node.catalog.get_snapshot());
        let previous_counts = std::mem::take(&mut self.row_counts);
        for schema in
            catalog.tables.values().filter(|schema| metadata.get_table(schema.id).is_none())
        {
            let snapshot = node.store.get_local_snapshot(node.id, schema.id).unwrap_or_default();
            let row_count = snapshot.count_live_rows();
            self.row_counts.extend((row_count > 0).then_some((schema.id, row_count)));
            // During a load, the result would be stale at once.
            if previous_counts
                .get(&schema.id)
                .is_some_and(|count| count.abs_diff(row_count) <= row_count / 8)
            {
                let metadata_key = MetadataKey::Table(schema.id);
                let request = RefreshRequest {
                    metadata_key,
                    stale: None,
                    priority: RefreshPriority::Background,
                };
                node.mesh.notify(metadata.find_leader(), &MetadataRequest::Refresh(request));
            }
        }
    }
}
