//! The background sorting of segments that were written without an order.

use std::sync::Arc;

use cutwise_segment::PartRows;
use cutwise_types::DataType;

use crate::cluster::*;

fn list_block_orders(cluster: &Cluster) -> Vec<bool> {
    let snapshots =
        [HOME, FIRST].map(|node| cluster.get_store(node).get_local_snapshot(HOME, TABLE));
    let parts = snapshots.into_iter().flat_map(|snapshot| snapshot.unwrap().parts);
    parts
        .map(
            |part| matches!(part.rows, PartRows::Segment(segment) if segment.has_ordered_blocks(1)),
        )
        .collect()
}

#[tokio::test(start_paused = true)]
async fn unsorted_segments_are_sorted_on_every_copy_and_keep_their_row_ids() {
    let mut cluster = Cluster::start_seeded(2, 0..20_000).await;
    cluster.delete_keys(100..200).await.unwrap();
    assert_eq!(list_block_orders(&cluster), [false; 2]);

    let mut schema = (*create_schema(TABLE)).clone();
    schema.columns[1].data_type = DataType::Timestamp;
    cluster
        .change_configuration(&[], |configuration| {
            drop(configuration.schemas.insert(TABLE, Arc::new(schema)))
        })
        .await;
    sleep_milliseconds(4000).await;
    assert_eq!(list_block_orders(&cluster), [true; 2]);

    cluster.delete_keys(5000..6000).await.unwrap();
    cluster.crash_node(HOME).await;
    cluster.start_stopped_nodes().await;
    let part = cluster.pin_home(HOME).await.unwrap().snapshots[&TABLE].parts[0].clone();
    let (rows, row_ids) = part.read_in_id_order(&[0], 0..u64::MAX, false).unwrap();
    assert!(row_ids.iter().copied().eq((0..100).chain(200..5000).chain(6000..20_000)));
    assert!(rows.columns[0].iter().map(|key| key.as_integer().unwrap() as u64).eq(row_ids));
}
