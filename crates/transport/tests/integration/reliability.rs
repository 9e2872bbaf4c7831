//! Reliable messages under link and node faults.

use std::collections::BTreeSet;

use futures::FutureExt;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::*;

const FLOW_COUNT: u64 = 300;
const CORNERS: [u16; 4] = [0, 3, 12, 15];

fn block_link(mesh: &TestMesh, first: u16, second: u16, is_blocked: bool) {
    mesh.network.set_blocked(NodeId(first), NodeId(second), is_blocked);
    mesh.network.set_blocked(NodeId(second), NodeId(first), is_blocked);
}

#[tokio::test(start_paused = true)]
async fn a_silent_link_is_bypassed_before_it_is_declared_down() {
    // A proxy acknowledges every byte, so only the missing heartbeats show the fault.
    for (is_proxied, max_time) in [(false, SECOND / 3), (true, SECOND * 3 / 2)] {
        for destination in [1, 2] {
            let mesh = TestMesh::start(TopologyKind::Ring, 6).await;
            if is_proxied {
                mesh.network.add_proxy(NodeId(1));
                mesh.network.reset_link(NodeId(0), NodeId(1));
                sleep(SECOND).await;
            }
            block_link(&mesh, 0, 1, true);
            let (start_time, payload) = (Instant::now(), create_payload(3000));
            mesh[0].send(NodeId(destination), SERVICE, create_class(1), payload.clone()).unwrap();
            let message = mesh[destination.into()].subscribe(SERVICE).recv().await.unwrap();
            assert_eq!((message.source, message.payload), (NodeId(0), payload));
            assert!(start_time.elapsed() < max_time, "{:?}", start_time.elapsed());
            assert!(mesh[0].is_neighbour_up(NodeId(1)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_returns_gets_the_rest_of_its_backlog() {
    let mesh = TestMesh::start(TopologyKind::Ring, 4).await;
    let (start_time, payload) = (Instant::now(), create_payload(2_000_000));
    mesh[0].send(NodeId(1), SERVICE, create_class(1), payload.clone()).unwrap();
    sleep(SECOND).await;
    block_link(&mesh, 0, 1, true);
    sleep(3 * SECOND).await;
    block_link(&mesh, 0, 1, false);
    assert_eq!(mesh[1].subscribe(SERVICE).recv().await.unwrap().payload, payload);
    // The message takes 8.6 s on one link.
    assert!(start_time.elapsed() < SECOND * 19 / 2, "{:?}", start_time.elapsed());
    let (direct_bytes, bypass_bytes) = (mesh.count_sent_bytes(0, 1), mesh.count_sent_bytes(0, 3));
    assert!((600_000..900_000).contains(&bypass_bytes), "{bypass_bytes}");
    assert!(direct_bytes + bypass_bytes < 2_220_000, "{direct_bytes} and {bypass_bytes}");
    sleep(SECOND).await;
    assert!(mesh.memory.iter().all(|memory| memory.get_used_bytes() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_message_without_a_path_waits_for_a_bounded_time() {
    for (outage, is_delivered) in [(4 * SECOND, true), (9 * SECOND, false)] {
        let mesh = TestMesh::start(TopologyKind::Line, 2).await;
        let (mut events, mut messages) = (mesh[0].subscribe_events(), mesh[1].subscribe(SERVICE));
        block_link(&mesh, 0, 1, true);
        sleep(SECOND).await;
        mesh[0].send(NodeId(1), SERVICE, create_class(1), create_payload(9)).unwrap();
        sleep(outage).await;
        block_link(&mesh, 0, 1, false);
        assert_eq!(timeout(9 * SECOND, messages.recv()).await.is_ok(), is_delivered);
        let is_reported = drain_events(&mut events).contains(&MeshEvent::FlowLost { flow: 1 });
        assert_eq!(is_reported, !is_delivered);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retried_query_does_not_overtake_a_younger_one_again() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    let send = |flow, length| {
        mesh[0].send(NodeId(1), SERVICE, create_class(flow), create_payload(length)).unwrap()
    };
    send(1, 500_000);
    sleep(SECOND).await;
    mesh[0].cancel_flow(1);
    send(2, 20_000);
    send(1 << cutwise_transport::FLOW_SEQUENCE_BITS, 25_000);
    assert_eq!(mesh[1].subscribe(SERVICE).recv().await.unwrap().payload.len(), 25_000);
}

/// Sends one message on each flow between `endpoints` of a grid, and calls `inject_fault` before each.
/// Returns the flows whose message arrived, and those for which a loss was reported.
async fn send_under_faults(
    seed: u64,
    endpoints: &[u16],
    is_reliable: bool,
    mut inject_fault: impl FnMut(&mut TestMesh, &mut ChaCha8Rng),
) -> [BTreeSet<u64>; 2] {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut mesh = TestMesh::start(TopologyKind::Grid, 16).await;
    let subscriptions =
        Vec::from_iter(endpoints.iter().map(|&node| mesh[node.into()].subscribe(SERVICE)));
    let mut events = Vec::new();
    for flow in 1..=FLOW_COUNT {
        let run_count = mesh.run_count;
        inject_fault(&mut mesh, &mut random);
        if flow == 1 || mesh.run_count > run_count {
            events.extend(mesh.nodes.iter().map(|(node, _)| node.subscribe_events()));
        }
        let [source, destination] =
            [(); 2].map(|()| endpoints[random.random_range(0..endpoints.len())]);
        let class = if is_reliable {
            Class::Reliable { flow, is_control: flow < 20 }
        } else {
            Class::Query { flow }
        };
        let payload = create_payload(100 * flow as usize);
        let result =
            mesh[source.into()].send_multipath(NodeId(destination), SERVICE, class, payload);
        assert!(result.is_ok() || !is_reliable, "seed {seed}: {result:?}");
        sleep(Duration::from_millis(random.random_range(0..100))).await;
    }
    sleep(10 * SECOND).await;

    let mut delivered_flows = BTreeSet::new();
    for mut messages in subscriptions {
        while let Some(Some(message)) = tokio::task::unconstrained(messages.recv()).now_or_never() {
            assert_eq!(message.payload, create_payload(message.payload.len()), "seed {seed}");
            let is_first_copy = delivered_flows.insert(message.payload.len() as u64 / 100);
            assert!(is_first_copy || is_reliable, "seed {seed}");
        }
    }
    let lost_flows = events.iter_mut().flat_map(drain_events).filter_map(|event| match event {
        MeshEvent::FlowLost { flow } => Some(flow),
        _ => None,
    });
    let lost_flows = lost_flows.collect();
    mesh.nodes.iter().for_each(|(_, shutdown)| shutdown.cancel());
    [delivered_flows, lost_flows]
}

#[tokio::test(start_paused = true)]
async fn no_link_fault_loses_a_message() {
    for seed in 0..20 {
        // A partition may drop frames, so at most one link at a time is blocked.
        let inject_fault = |mesh: &mut TestMesh, random: &mut ChaCha8Rng| {
            let link = mesh.topology.get_links()[random.random_range(0..24)];
            match random.random_range(0..40) {
                0..4 => mesh.network.reset_link(link.source, link.target),
                kind @ (4 | 5) => {
                    mesh.network.heal_all();
                    mesh.network.set_blocked(link.source, link.target, true);
                    mesh.network.set_blocked(link.target, link.source, kind == 5);
                }
                _ => {}
            }
        };
        let [delivered_flows, _] =
            send_under_faults(seed, &Vec::from_iter(0..16), true, inject_fault).await;
        assert_eq!(delivered_flows.len() as u64, FLOW_COUNT, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_message_that_a_crash_or_a_partition_loses_is_reported() {
    let mut lost_count = 0;
    for (seed, has_crashes) in (0..20).flat_map(|seed| [(seed, true), (seed, false)]) {
        // The messages of a crashed endpoint are lost without a report.
        let endpoints = if has_crashes { CORNERS.to_vec() } else { Vec::from_iter(0..16) };
        let inject_fault = |mesh: &mut TestMesh, random: &mut ChaCha8Rng| {
            let relay =
                NodeId([1, 2, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14][random.random_range(0..12)]);
            let link = mesh.topology.get_links()[random.random_range(0..24)];
            match random.random_range(0..40) {
                0 | 1 if has_crashes => {
                    mesh.nodes[relay.index()].1.cancel();
                    mesh.nodes[relay.index()] = mesh.start_node(relay);
                }
                2 => mesh.network.isolate_node(link.target),
                3 => mesh.network.set_blocked(link.source, link.target, true),
                4 => mesh.network.reset_link(link.source, link.target),
                5 => mesh.network.heal_all(),
                _ => {}
            }
        };
        let [delivered_flows, lost_flows] =
            send_under_faults(seed, &endpoints, true, inject_fault).await;
        for flow in (1..=FLOW_COUNT).filter(|flow| !delivered_flows.contains(flow)) {
            assert!(lost_flows.contains(&flow), "seed {seed}, flow {flow}");
            lost_count += 1;
        }
    }
    assert!(lost_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_message_of_another_class_arrives_at_most_once() {
    for seed in 0..20 {
        let inject_fault = |mesh: &mut TestMesh, random: &mut ChaCha8Rng| {
            let link = mesh.topology.get_links()[random.random_range(0..24)];
            match random.random_range(0..40) {
                0 => mesh.network.reset_link(link.source, link.target),
                1 => mesh.network.set_blocked(link.source, link.target, true),
                2 => mesh.network.isolate_node(link.target),
                3 => mesh.network.heal_all(),
                _ => {}
            }
        };
        let [delivered_flows, _] =
            send_under_faults(seed, &Vec::from_iter(0..16), false, inject_fault).await;
        assert!(!delivered_flows.is_empty(), "seed {seed}");
    }
}
