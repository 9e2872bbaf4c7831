//! Routes avoid links that delay, stall or flap.

use crate::*;

const LINK: (NodeId, NodeId) = (NodeId(0), NodeId(1));

/// Whether the other end of the ring of five nodes routes to node 1 without [`LINK`].
fn is_link_avoided(mesh: &TestMesh) -> bool {
    mesh[4].get_link_state().get_first_hop(LINK.1) == Some(NodeId(3))
}

#[tokio::test(start_paused = true)]
async fn an_undeclared_delay_is_measured_and_avoided_until_it_ends() {
    let mesh = TestMesh::start(TopologyKind::Ring, 5).await;
    sleep(10 * SECOND).await;
    assert!(mesh[4].get_link_state().list_slow_links().is_empty());
    mesh.network.add_delay(LINK.0, LINK.1, SECOND / 4);
    mesh.network.add_delay(LINK.1, LINK.0, SECOND / 4);
    sleep(3 * SECOND).await;
    assert!(is_link_avoided(&mesh));
    sleep(20 * SECOND).await;
    let slowdown = mesh[4].get_link_state().list_slow_links()[&LINK];
    assert_eq!((slowdown.extra_latency.as_millis(), slowdown.rate_share), (256, 1.0));
    mesh.network.heal_all();
    sleep(12 * SECOND).await;
    assert!(!is_link_avoided(&mesh));
}

#[tokio::test(start_paused = true)]
async fn the_links_of_a_stalling_node_are_planned_with_a_lower_rate() {
    let mesh = TestMesh::start(TopologyKind::Ring, 5).await;
    for _ in 0..20 {
        mesh.network.isolate_node(LINK.0);
        sleep(SECOND * 7 / 10).await;
        mesh.network.heal_all();
        sleep(SECOND / 10).await;
    }
    assert!(is_link_avoided(&mesh));
    let slow_links = mesh[3].get_link_state().list_slow_links();
    assert_eq!(slow_links.len(), 4);
    assert!(slow_links.values().all(|slowdown| slowdown.rate_share < 0.2), "{slow_links:?}");
}

#[tokio::test(start_paused = true)]
async fn only_repeated_failures_make_a_link_costlier() {
    let mesh = TestMesh::start(TopologyKind::Ring, 5).await;
    for is_avoided in [false, false, true] {
        mesh.network.reset_link(LINK.0, LINK.1);
        sleep(3 * SECOND).await;
        assert_eq!(is_link_avoided(&mesh), is_avoided);
    }
    sleep(90 * SECOND).await;
    assert!(!is_link_avoided(&mesh));
}

#[tokio::test(start_paused = true)]
async fn a_saturated_link_is_not_advertised_as_delayed() {
    let mesh = TestMesh::start(TopologyKind::Ring, 5).await;
    for (source, destination) in [LINK, (LINK.1, LINK.0)] {
        let payload = create_payload(5_000_000);
        mesh[source.index()].send(destination, SERVICE, create_class(1), payload).unwrap();
    }
    sleep(15 * SECOND).await;
    assert!(mesh[4].get_link_state().list_slow_links().is_empty());
}
