//! A replica whose log file is absent may have confirmed writes.

use cutwise_storage::{Disk, DiskImage};
use tokio::time::sleep;

use crate::harness::check_script;
use crate::healing::*;

#[tokio::test(start_paused = true)]
async fn empty_home_refuses_if_the_log_of_a_replica_is_absent() {
    let cluster = start_cluster(build_grid(&[])).await;
    let replica = cluster.genesis.get_candidates(CENTRE)[0];
    sleep(5 * SECOND).await;
    set_partition(&cluster, &[CENTRE, replica]);
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    [CENTRE, replica].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(5 * SECOND).await;
    cluster.network.heal_all();
    cluster.get_disk(CENTRE).restore_image(DiskImage::default());
    let disk = cluster.get_disk(replica);
    disk.remove_file("fragment-4.log").unwrap();
    for node in [replica, CENTRE] {
        cluster.start_node(node).await.unwrap();
    }
    sleep(30 * SECOND).await;
    let script = format!("4: {INSERT} => 57P03 may have lost\n7: {COUNT} => 57P03 s004");
    check_script(&cluster, &script).await;
    cluster.get_disk(CENTRE).replace_file("accept-data-loss", &[]).unwrap();
    retry_statement(&cluster, CENTRE, INSERT).await;
}
