//! The files of the index on an unordered primary key.

use std::ops::Range;
use std::sync::Arc;

use cutwise_segment::PartRows;
use cutwise_storage::Disk;
use cutwise_types::{Result, SqlState, TableSchema};

use crate::cluster::*;

const KEY_COLUMNS: [usize; 1] = [1];
const LOAD_ROW_COUNT: i64 = 40_000;

fn create_keyed_schema() -> Arc<TableSchema> {
    Arc::new(TableSchema { primary_key: KEY_COLUMNS.into(), ..(*create_schema(TABLE)).clone() })
}

async fn insert_rows(cluster: &Cluster, ids: Range<i64>) -> Result<()> {
    let mut guard = cluster.get_store(HOME).begin_write().await?;
    guard.insert_rows(&create_keyed_schema(), create_batch(ids));
    guard.append().await?.wait_for_acknowledgement().await
}

fn list_index_files(cluster: &Cluster) -> Vec<String> {
    let names = cluster.get_disk(HOME).list_files().unwrap();
    names.into_iter().filter(|name| name.ends_with(".index")).collect()
}

/// Returns whether each segment has its index.
async fn list_index_states(cluster: &Cluster) -> Vec<bool> {
    let pin = cluster.pin_home(HOME).await.unwrap();
    let states = pin.snapshots[&TABLE].parts.iter().filter_map(|part| match &part.rows {
        PartRows::Segment(segment) => Some(segment.has_index(&KEY_COLUMNS)),
        PartRows::Memory(_) => None,
    });
    states.collect()
}

#[tokio::test(start_paused = true)]
async fn index_follows_its_segment_through_load_restart_and_compaction() {
    // The configuration names no primary key, so the indexer builds nothing by itself.
    let mut cluster = Cluster::start(2).await;
    insert_rows(&cluster, 0..LOAD_ROW_COUNT).await.unwrap();
    assert_eq!(list_index_states(&cluster).await, [true]);
    cluster.crash_node(HOME).await;
    cluster.start_node(HOME).await;
    assert_eq!(list_index_states(&cluster).await, [true]);

    // These four merge. The restart left a gap in the row ids before them.
    for load in 1..5 {
        insert_rows(&cluster, load * LOAD_ROW_COUNT..(load + 1) * LOAD_ROW_COUNT).await.unwrap();
    }
    sleep_milliseconds(5000).await;
    assert_eq!(list_index_states(&cluster).await, [true, true]);
    assert_eq!(list_index_files(&cluster).len(), 2);
    for id in (0..5 * LOAD_ROW_COUNT).step_by(3999) {
        assert_state(insert_rows(&cluster, id..id + 1).await, SqlState::UNIQUE_VIOLATION);
    }
    assert_state(insert_rows(&cluster, -LOAD_ROW_COUNT..1).await, SqlState::UNIQUE_VIOLATION);
    insert_rows(&cluster, -10..0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn missing_or_damaged_index_is_built_in_the_background() {
    let mut cluster = Cluster::new(2);
    cluster.configuration.schemas.insert(TABLE, create_keyed_schema());
    [HOME, FIRST].into_iter().for_each(|node| cluster.seed_copy(node, 0..LOAD_ROW_COUNT));
    assert!(list_index_files(&cluster).is_empty(), "the seeder's key is ordered");
    cluster.start_stopped_nodes().await;
    let [name] = &list_index_files(&cluster)[..] else { panic!("expected one index file") };
    let intact = cluster.get_disk(HOME).read_file(name).unwrap();

    cluster.crash_node(HOME).await;
    cluster.get_disk(HOME).corrupt_file(name, 50_000);
    cluster.start_node(HOME).await;
    assert_eq!(cluster.get_disk(HOME).read_file(name).unwrap(), intact);
    assert_eq!(list_index_states(&cluster).await, [true]);
    assert_state(insert_rows(&cluster, 5..6).await, SqlState::UNIQUE_VIOLATION);
}
