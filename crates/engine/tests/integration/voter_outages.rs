//! Outages that leave the catalog without a majority of its voters.

use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use tokio::time::sleep;

use crate::harness::check_script;
use crate::healing::*;

#[tokio::test(start_paused = true)]
async fn replicas_answer_with_four_dead_voters_and_the_advice_ends_the_loss_of_five() {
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
        cluster.get_disk(voter).restore_image(DiskImage::default());
        cluster.start_node(voter).await.unwrap();
    }
    // The command has its majority now. The absent and the empty voters are a majority too.
    let error = follow_refusal(&cluster, "").await.unwrap_err();
    assert!(error.message.contains("committed catalog changes may be only on"), "{error}");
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
