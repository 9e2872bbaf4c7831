use cutwise_types::{NodeSet, SqlState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::*;

#[tokio::test(start_paused = true)]
async fn a_silent_relay_is_detected_and_routed_around() {
    let mesh = TestMesh::start(TopologyKind::Ring, 8).await;
    let mut events = mesh[1].subscribe_events();
    mesh.network.isolate_node(NodeId(2));
    mesh[0].send(NodeId(3), SERVICE, create_class(7), create_payload(1)).unwrap();
    sleep(SECOND).await;
    assert_eq!(drain_events(&mut events), []);
    sleep(SECOND + SECOND / 20).await;
    let expected = [MeshEvent::LinkDown { neighbour: NodeId(2) }, MeshEvent::FlowLost { flow: 7 }];
    assert_eq!(drain_events(&mut events), expected);
    assert_eq!(mesh[0].get_link_state().list_outages().dead_nodes, NodeSet::single(NodeId(2)));

    let error = mesh[0].send(NodeId(2), SERVICE, Class::Write, Bytes::new()).unwrap_err();
    assert_eq!(error.state, SqlState::UNAVAILABLE);
    mesh[0].send(NodeId(3), SERVICE, Class::Write, create_payload(2)).unwrap();
    let mut messages = mesh[3].subscribe(SERVICE);
    for expected_length in [1, 2] {
        assert_eq!(messages.recv().await.unwrap().payload.len(), expected_length);
    }
    mesh.network.heal_all();
    mesh.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn a_link_that_works_in_one_direction_is_down() {
    for (source, destination) in [(NodeId(0), NodeId(1)), (NodeId(1), NodeId(0))] {
        let mesh = TestMesh::start(TopologyKind::Ring, 4).await;
        mesh.network.set_blocked(source, destination, true);
        for _ in 0..10 {
            sleep(SECOND * 21 / 10).await;
            assert!(
                (0..4).all(|node| !mesh[node].get_link_state().is_link_up(source, destination))
            );
        }
        mesh.network.heal_all();
        mesh.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_fails_calls_at_once_and_a_restart_supersedes_old_advertisements() {
    let mut mesh = TestMesh::start(TopologyKind::Line, 4).await;
    (0..21).for_each(|index| mesh[3].set_unreadable(index % 2 == 0));
    sleep(SECOND).await;
    assert!(mesh[0].get_link_state().get_unreadable_nodes().contains(NodeId(3)));

    let (start_time, mut messages) = (Instant::now(), mesh[3].subscribe(SERVICE));
    mesh.nodes[3].1.cancel();
    let reply = mesh[0].call(NodeId(3), SERVICE, Class::Control, Bytes::new(), 60 * SECOND).await;
    assert_eq!(reply.unwrap_err().message, "lost the path to node s003");
    assert!(start_time.elapsed() < SECOND / 20);
    assert_eq!(messages.recv().await, None);

    mesh.nodes[3] = mesh.start_node(NodeId(3));
    mesh.wait_until_converged().await;
    sleep(SECOND / 5).await;
    assert!(mesh[0].get_link_state().get_unreadable_nodes().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_whole_machine_takes_no_link_down() {
    let mesh = TestMesh::start(TopologyKind::Ring, 4).await;
    let mut events = mesh[0].subscribe_events();
    tokio::time::advance(30 * SECOND).await;
    sleep(30 * SECOND).await;
    assert_eq!(drain_events(&mut events), []);
}

#[tokio::test(start_paused = true)]
async fn another_protocol_version_is_refused() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    mesh.nodes[0].1.cancel();
    sleep(SECOND).await;
    let mut events = mesh[1].subscribe_events();
    let mut connection = mesh.network.create_connector(NodeId(0)).connect(NodeId(1)).await.unwrap();
    connection.stream.write_all(b"CUTW\x63\0\0\0\x01\0\0\0\0\0\0\0\0\0").await.unwrap();
    connection.stream.read_to_end(&mut Vec::new()).await.unwrap();
    assert_eq!(drain_events(&mut events), []);
}
