use cutwise_transport::Class;
use tokio::time::Instant;

use crate::*;

/// The bytes of full frames that a link of 2 Mbit/s carries in a second.
const FRAME_BYTES_PER_SECOND: f64 = 235_000.0;

/// Starts the line 0 - 1 - 2, with a long transfer from 0 to 1 at `share` of the configured rate.
async fn start_slow_transfer(share: f64, emulates_latency: bool) -> TestMesh {
    let topology = Topology::generate(TopologyKind::Line, 3, 1).unwrap();
    let mesh = TestMesh::start_with(topology, emulates_latency).await;
    run_slow_transfers(&mesh, share, &[(0, 1)]).await;
    mesh
}

async fn run_slow_transfers(mesh: &TestMesh, share: f64, directions: &[(u16, u16)]) {
    for &(source, destination) in directions {
        let (source, destination) = (NodeId(source), NodeId(destination));
        mesh.network.limit_rate(source, destination, share * FRAME_BYTES_PER_SECOND);
        let payload = create_payload(10 << 20);
        mesh[source.index()].send(destination, SERVICE, Class::Query { flow: 1 }, payload).unwrap();
    }
    sleep(8 * SECOND).await;
}

async fn measure_write_delay(mesh: &TestMesh) -> Duration {
    let start_time = Instant::now();
    mesh[0].send(NodeId(1), SERVICE, Class::Write, create_payload(100)).unwrap();
    assert_eq!(mesh[1].subscribe(SERVICE).recv().await.unwrap().payload.len(), 100);
    start_time.elapsed()
}

fn list_slow_links(mesh: &TestMesh) -> Vec<((NodeId, NodeId), f64)> {
    let slow_links = mesh[2].get_link_state().list_slow_links().into_iter();
    let shares = slow_links.map(|(direction, slowdown)| (direction, slowdown.rate_share));
    shares.filter(|&(_, share)| share < 1.0).collect()
}

#[tokio::test(start_paused = true)]
async fn a_write_overtakes_a_transfer_on_a_link_that_is_slower_than_configured() {
    for (share, emulates_latency, max_delay_ms) in
        [(0.9, false, 60), (0.5, false, 65), (0.5, true, 100), (0.125, false, 250)]
    {
        let mesh = start_slow_transfer(share, emulates_latency).await;
        let delay = measure_write_delay(&mesh).await;
        assert!(delay.as_millis() <= max_delay_ms, "{delay:?} at a share of {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_measured_rate_reaches_other_nodes_and_follows_a_repair() {
    for (expected, emulates_latency) in [(0.8, false), (0.5, false), (0.5, true), (0.1, false)] {
        let mesh = start_slow_transfer(expected, emulates_latency).await;
        let [((NodeId(0), NodeId(1)), share)] = list_slow_links(&mesh)[..] else {
            panic!("expected one slow direction at a share of {expected}")
        };
        assert!((0.85..1.1).contains(&(share / expected)), "measured {share} for {expected}");
        mesh.network.heal_all();
        sleep(6 * SECOND).await;
        assert_eq!(list_slow_links(&mesh), []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_measured_rate_of_an_unused_link_expires() {
    let mesh = start_slow_transfer(0.4, false).await;
    mesh[0].cancel_flow(1);
    sleep(200 * SECOND).await;
    assert_eq!(list_slow_links(&mesh).len(), 1);
    sleep(420 * SECOND).await;
    assert_eq!(list_slow_links(&mesh), []);
}

#[tokio::test(start_paused = true)]
async fn a_short_outage_does_not_lower_the_measured_rate() {
    let mesh = TestMesh::start(TopologyKind::Line, 3).await;
    mesh[0].send(NodeId(1), SERVICE, Class::Background, create_payload(10 << 20)).unwrap();
    mesh.network.set_blocked(NodeId(0), NodeId(1), true);
    sleep(SECOND).await;
    mesh.network.heal_all();
    for _ in 0..20 {
        sleep(SECOND / 2).await;
        assert_eq!(list_slow_links(&mesh), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxy_hides_neither_the_rate_nor_the_queue_of_a_link() {
    for (expected, max_delay_ms) in [(1.0, 60), (0.5, 65), (0.125, 250)] {
        let topology = Topology::generate(TopologyKind::Line, 3, 1).unwrap();
        let mesh = TestMesh::start_with(topology, false).await;
        mesh.network.add_proxy(NodeId(1));
        mesh.network.reset_link(NodeId(0), NodeId(1));
        sleep(2 * SECOND).await;
        run_slow_transfers(&mesh, expected, &[(0, 1)]).await;
        let share = list_slow_links(&mesh).first().map_or(1.0, |&(_, share)| share);
        assert!((0.85..1.1).contains(&(share / expected)), "measured {share} for {expected}");
        let delay = measure_write_delay(&mesh).await;
        assert!(delay.as_millis() <= max_delay_ms, "{delay:?} at a share of {expected}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write waited")]
async fn known_bug_write_waits_behind_a_transfer_through_a_transparent_proxy() {
    let topology = Topology::generate(TopologyKind::Line, 3, 1).unwrap();
    let mesh = TestMesh::start_with(topology, false).await;
    mesh.network.add_proxy(NodeId(1));
    mesh.network.make_proxies_transparent();
    mesh.network.reset_link(NodeId(0), NodeId(1));
    sleep(2 * SECOND).await;
    run_slow_transfers(&mesh, 0.5, &[(0, 1)]).await;
    let delay = measure_write_delay(&mesh).await;
    assert!(delay < SECOND, "the write waited {delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_link_regains_its_rate_after_its_path_becomes_longer() {
    let mesh = start_slow_transfer(2.0, false).await;
    mesh.network.add_delay(NodeId(0), NodeId(1), SECOND / 5);
    sleep(5 * SECOND).await;
    let start_bytes = mesh.count_sent_bytes(0, 1);
    sleep(10 * SECOND).await;
    let sent_bytes = mesh.count_sent_bytes(0, 1) - start_bytes;
    assert!(sent_bytes > 2_400_000, "sent {sent_bytes} bytes in 10 s");
    assert_eq!(list_slow_links(&mesh), []);
}

#[tokio::test(start_paused = true)]
async fn repeated_probes_do_not_lengthen_the_queues_of_a_link_that_is_full_both_ways() {
    let topology = Topology::generate(TopologyKind::Line, 3, 1).unwrap();
    let mesh = TestMesh::start_with(topology, false).await;
    run_slow_transfers(&mesh, 0.5, &[(0, 1), (1, 0)]).await;
    sleep(37 * SECOND).await;
    assert_eq!(list_slow_links(&mesh).len(), 2);
    let delay = measure_write_delay(&mesh).await;
    assert!((20..=65).contains(&delay.as_millis()), "{delay:?}");
}
