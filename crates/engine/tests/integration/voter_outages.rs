//! Outages that leave the catalog without a majority of its voters.

use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use tokio::time::sleep;

use crate::harness::check_script;
use crate::healing::*;

#[tokio::test(start_paused = true)]
async fn replicas_answer_with_four_dead_voters_and_the_advice_ends_the_loss_of_five() {
    // The fifth voter died together with both of its replicas.
    check_loss_of_five_voters(false, "no copy of the rows of node s001 survives").await;
    // The absent and the empty voters are a majority.
    check_loss_of_five_voters(true, "committed catalog changes may be only on").await;
}

#[tokio::test(start_paused = true)]
async fn advice_ends_the_loss_of_four_of_seven_voters() {
    let cluster = start_cluster(Topology::generate(TopologyKind::Clique, 7, 1).unwrap()).await;
    assert_eq!(cluster.genesis.voters.len(), 7);
    (3..7).for_each(|index| cluster.crash_node(NodeId(index)));
    sleep(30 * SECOND).await;
    let script = "
        0: SELECT command FROM cutwise.advice WHERE advice LIKE '%at least 1 of%' => [NULL]
        0: ALTER CLUSTER DECLARE LOST 's003,s004,s005,s006' FORCE => 57P03 at least 1 of";
    check_script(&cluster, script).await;
    let cluster_id = cluster.get_node(NodeId(0)).unwrap().mesh.get_identity().get_id();
    cluster.set_cluster_id(NodeId(3), cluster_id);
    cluster.get_disk(NodeId(3)).restore_image(DiskImage::default());
    cluster.start_node(NodeId(3)).await.unwrap();
    sleep(30 * SECOND).await;
    let script = "0: SELECT command FROM cutwise.advice => [cutwise recover --lost s004,s005,s006]
                  0: ALTER CLUSTER DECLARE LOST 's004,s005,s006' => 2BP01 --force
                  0: ALTER CLUSTER DECLARE LOST 's004,s005,s006' FORCE => ALTER CLUSTER
                  0: CREATE TABLE notes (id INTEGER) => CREATE TABLE
                  3: INSERT INTO notes VALUES (1) => INSERT 0 1
                  1: TABLE notes => [1]";
    check_script(&cluster, script).await;
}

async fn check_loss_of_five_voters(erases_disks: bool, expected_message: &str) {
    let cluster = start_cluster(build_grid(&[(0, 4), (2, 4), (4, 6), (4, 8), (4, 9)])).await;
    let voters = [6, 8, 0, 2, 1].map(NodeId);
    assert!(
        NodeSet::from_iter(voters).is_subset(&cluster.genesis.voters),
        "{:?}",
        cluster.genesis.voters
    );
    voters[..4].iter().for_each(|&voter| cluster.crash_node(voter));
    for _ in 0..8 {
        sleep(5 * SECOND).await;
        check_script(&cluster, &format!("4: {COUNT} => [10]")).await;
    }
    cluster.crash_node(voters[4]);
    let script = format!(
        "4: {COUNT} => 57P03 too few catalog voters are reachable, see `cutwise status`
         4: SELECT command IS NULL FROM cutwise.advice WHERE advice LIKE '%at least 2 of%' => [t]"
    );
    check_script(&cluster, &script).await;
    for &voter in &voters[..2] {
        if erases_disks {
            cluster.get_disk(voter).restore_image(DiskImage::default());
        }
        cluster.start_node(voter).await.unwrap();
    }
    // The command has its majority now.
    let error = follow_refusal(&cluster, "").await.unwrap_err();
    assert!(error.message.contains(expected_message), "{error}");
    cluster.start_node(voters[4]).await.unwrap();
    follow_refusal(&cluster, "").await.unwrap();
    check_service(&cluster, 10).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_answer_on_both_sides_of_an_even_partition() {
    let cluster = start_cluster(Topology::generate(TopologyKind::Clique, 8, 1).unwrap()).await;
    let is_across = |side: u8, home: u16| {
        let mut candidates = cluster.genesis.get_candidates(NodeId(home)).iter();
        side >> home & 1 == 0 && candidates.all(|node| side >> node.0 & 1 == 1)
    };
    let find_home = |side: u8| (0..8).find(|&home| is_across(side, home));
    let is_suitable =
        |&side: &u8| side.count_ones() == 4 && find_home(side).and(find_home(!side)).is_some();
    let side = (0..=u8::MAX).find(is_suitable).unwrap();
    set_partition(
        &cluster,
        &Vec::from_iter((0..8).filter(|node| side >> node & 1 == 1).map(NodeId)),
    );
    sleep(40 * SECOND).await;
    for side in [side, !side] {
        let (reader, home) = (side.trailing_zeros(), find_home(side).unwrap());
        let script = format!(
            "{reader}: {COUNT} WHERE cutwise_node = 's00{home}' => [1]\n{home}: {INSERT} => 57P03"
        );
        check_script(&cluster, &script).await;
    }
}
