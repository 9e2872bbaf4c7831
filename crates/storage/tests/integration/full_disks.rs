//! The writes and the drops that free a full disk.

use std::ops::Range;
use std::sync::Arc;

use cutwise_storage::Disk;
use cutwise_types::{Batch, Result, SqlState, TableId, TableSchema, Value, mix_bits};

use crate::cluster::*;

const LOAD_ROW_COUNT: i64 = 50_000;

async fn load_keys(cluster: &Cluster, table: TableId, keys: Range<i64>) -> Result<()> {
    cluster.append_keys(table, keys).await?.wait_for_acknowledgement().await
}

async fn delete_rows(cluster: &Cluster, table: TableId, filter: fn(&u64) -> bool) -> Result<()> {
    let store = cluster.get_store(HOME);
    let row_ids = store.get_local_snapshot(HOME, table).unwrap().list_live_row_ids();
    let deletion =
        store.stage_deletion(Arc::new(row_ids.into_iter().filter(filter).collect())).await?;
    let mut guard = store.begin_write().await?;
    guard.delete_staged_rows(&create_schema(table), deletion);
    guard.append().await?.wait_for_acknowledgement().await
}

async fn drop_table(cluster: &mut Cluster, table: TableId) {
    cluster
        .change_configuration(&[], |configuration| {
            configuration.tables.retain(|&id, _| id != table)
        })
        .await;
    sleep_milliseconds(5000).await;
}

/// Takes all free space of `HOME` several times, as another program that keeps appending does.
async fn fill_disk(cluster: &Cluster) {
    let disk = cluster.get_disk(HOME);
    for _ in 0..3 {
        sleep_milliseconds(3000).await;
        disk.set_capacity(Some(disk.count_bytes() as u64 + disk.get_reserved_bytes()));
    }
    assert_state(cluster.insert_keys(-1..0).await, SqlState::DISK_FULL);
}

/// Loads rows of `TABLE` that take almost no space, unlike their ids after a scattered deletion.
async fn load_constant_rows(cluster: &Cluster) {
    let schema = TableSchema { primary_key: Vec::new(), ..(*create_schema(TABLE)).clone() };
    let mut load = cluster.get_store(HOME).begin_bulk_load(Arc::new(schema)).await.unwrap();
    let batch = Batch::from_rows(2, &vec![[Value::Integer(0), Value::Integer(0)]; 1 << 16]);
    for _ in 0..64 {
        load.add_batch(batch.clone()).await.unwrap();
    }
    let rows = load.finish().await.unwrap();
    let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
    guard.insert_staged_rows(rows);
    guard.append().await.unwrap().wait_for_acknowledgement().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deletion_frees_a_full_disk_after_a_scattered_deletion_was_compacted() {
    let cluster = Cluster::start(2).await;
    load_constant_rows(&cluster).await;
    delete_rows(&cluster, TABLE, |row_id| row_id % 5 < 3).await.unwrap();
    load_keys(&cluster, OTHER_TABLE, 0..LOAD_ROW_COUNT).await.unwrap();
    fill_disk(&cluster).await;
    delete_rows(&cluster, OTHER_TABLE, |_| true).await.unwrap();
    sleep_milliseconds(5000).await;
    load_keys(&cluster, OTHER_TABLE, 0..1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn scattered_deletion_that_does_not_fit_is_refused_and_blocks_no_other() {
    let cluster = Cluster::start(2).await;
    load_constant_rows(&cluster).await;
    fill_disk(&cluster).await;
    let is_scattered = |&row_id: &u64| mix_bits(row_id).is_multiple_of(16);
    assert_state(delete_rows(&cluster, TABLE, is_scattered).await, SqlState::DISK_FULL);
    delete_rows(&cluster, TABLE, |_| true).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn dropped_table_is_freed_although_no_checkpoint_fits() {
    let mut cluster = Cluster::start(2).await;
    load_keys(&cluster, OTHER_TABLE, 0..LOAD_ROW_COUNT).await.unwrap();
    cluster.insert_keys(0..10_000).await.unwrap();
    cluster.insert_keys(10_000..10_001).await.unwrap();
    let full_bytes = cluster.get_disk(HOME).count_bytes();
    cluster.get_disk(HOME).set_full(true);
    drop_table(&mut cluster, OTHER_TABLE).await;
    assert!(cluster.get_disk(HOME).count_bytes() < full_bytes - 400_000);

    cluster.crash_node(HOME).await;
    cluster.get_disk(HOME).set_full(false);
    cluster.restart_with_image(FIRST, Default::default()).await;
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, 0..10_001).await;
}

#[tokio::test(start_paused = true)]
async fn merge_that_does_not_fit_blocks_no_later_table() {
    for is_dropped in [true, false] {
        let mut cluster = Cluster::start(2).await;
        // Equal loads would share their segment file.
        load_keys(&cluster, OTHER_TABLE, -LOAD_ROW_COUNT..0).await.unwrap();
        let disk = cluster.get_disk(HOME);
        disk.set_capacity(Some(disk.count_bytes() as u64 + (2800 << 10)));
        for start in (0..4).map(|index| index * LOAD_ROW_COUNT) {
            cluster.insert_keys(start..start + LOAD_ROW_COUNT).await.unwrap();
        }
        sleep_milliseconds(5000).await;
        let full_bytes = disk.count_bytes();
        if is_dropped {
            drop_table(&mut cluster, OTHER_TABLE).await;
        } else {
            delete_rows(&cluster, OTHER_TABLE, |row_id| row_id.is_multiple_of(4)).await.unwrap();
            sleep_milliseconds(40_000).await;
        }
        assert_eq!(cluster.get_status(HOME).tables[0].part_count, 4);
        assert!(cluster.get_disk(HOME).count_bytes() < full_bytes - 60_000, "{is_dropped}");
    }
}
