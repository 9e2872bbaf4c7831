//! Frames of a query that has a backlog take other paths.

use tokio::time::Instant;

use super::*;

const FLOW: u64 = 7;
const QUERY: Class = create_class(FLOW);

/// Takes two seconds on one link.
fn create_payload() -> Bytes {
    (0..500_000u32).map(|index| (index % 251) as u8).collect()
}

#[tokio::test(start_paused = true)]
async fn a_large_message_takes_both_halves_of_a_ring() {
    let mesh = TestMesh::start(TopologyKind::Ring, 8).await;
    for destination in [1, 3] {
        let (mut subscription, start_time) = (mesh[destination].subscribe(SERVICE), Instant::now());
        mesh[0]
            .send_multipath(NodeId(destination as u16), SERVICE, QUERY, create_payload())
            .unwrap();
        assert_eq!(subscription.recv().await.unwrap().payload, create_payload());
        assert!(start_time.elapsed() < SECOND * 13 / 10, "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn relays_spread_small_messages_over_the_links_of_their_receiver() {
    // Nodes 3 and above are leaves of node 1, which also reaches node 0 through node 2.
    let links = Vec::from_iter([(0, 1), (0, 2)].into_iter().chain((2..30).map(|node| (1, node))));
    let mesh = TestMesh::start_with(Topology::from_pairs(30, &links).unwrap(), true).await;
    let mut subscription = mesh[0].subscribe(SERVICE);
    for source in 3..30 {
        mesh[source].send(NodeId(0), SERVICE, QUERY, vec![0; 4000].into()).unwrap();
    }
    for _ in 3..30 {
        subscription.recv().await.unwrap();
    }
    let [(NodeId(0), byte_count)] = mesh[2].get_flow_bytes(FLOW)[..] else { panic!("no detour") };
    assert!((45_000..60_000).contains(&byte_count), "{byte_count}");
}

#[tokio::test(start_paused = true)]
async fn other_messages_take_one_path() {
    let mesh = TestMesh::start(TopologyKind::Ring, 8).await;
    mesh[0].send(NodeId(1), SERVICE, QUERY, create_payload()).unwrap();
    mesh[0].send(NodeId(3), SERVICE, Class::Write, create_payload()).unwrap();
    mesh[0].send(NodeId(3), SERVICE, create_class(8), vec![0; 4000].into()).unwrap();
    sleep(6 * SECOND).await;
    assert!(mesh[7].list_link_statistics().iter().all(|link| link.forwarded_frames == 0));
}

#[tokio::test(start_paused = true)]
async fn a_crash_on_a_detour_is_reported_as_a_loss() {
    let mesh = TestMesh::start(TopologyKind::Ring, 8).await;
    let mut events = mesh[6].subscribe_events();
    mesh[0].send(NodeId(2), SERVICE, QUERY, create_payload()).unwrap();
    sleep(SECOND / 2).await;
    mesh.nodes[5].1.cancel();
    let wait_for_loss =
        async { while !matches!(events.recv().await, Some(MeshEvent::FlowLost { flow: FLOW })) {} };
    timeout(5 * SECOND, wait_for_loss).await.expect("the relay reports the loss");
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_stops_the_frames_on_a_detour() {
    let mesh = TestMesh::start(TopologyKind::Ring, 8).await;
    mesh[0].send(NodeId(2), SERVICE, QUERY, create_payload()).unwrap();
    sleep(SECOND / 5).await;
    mesh[0].cancel_flow(FLOW);
    sleep(3 * SECOND).await;
    let [(_, byte_count)] = mesh[5].get_flow_bytes(FLOW)[..] else { panic!("no detour") };
    assert!(byte_count < 60_000, "{byte_count}");
}
