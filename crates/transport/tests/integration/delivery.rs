use cutwise_transport::{Class, MAX_FRAME_PAYLOAD_BYTES, MAX_MESSAGE_BYTES, MAX_QUEUED_BYTES};
use cutwise_types::SqlState;
use tokio::time::Instant;

use crate::*;

#[tokio::test(start_paused = true)]
async fn messages_of_any_size_arrive_in_order_at_any_distance() {
    let mesh = TestMesh::start(TopologyKind::Line, 5).await;
    let frame = MAX_FRAME_PAYLOAD_BYTES;
    let lengths = [0, 1, frame, frame + 1, 2 * frame, 100_000, 3];
    for destination in [0, 1, 4].map(NodeId) {
        for length in lengths {
            mesh[0].send(destination, SERVICE, Class::Write, create_payload(length)).unwrap();
        }
        sleep(SECOND).await;
        let mut messages = mesh[destination.index()].subscribe(SERVICE);
        for length in lengths {
            let message = messages.recv().await.unwrap();
            assert_eq!((message.source, message.payload), (NodeId(0), create_payload(length)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_returns_its_own_reply_or_times_out() {
    let mesh = TestMesh::start(TopologyKind::Line, 3).await;
    let mut requests = mesh[2].subscribe(SERVICE);
    let call =
        |length| mesh[0].call(NodeId(2), SERVICE, Class::Control, create_payload(length), SECOND);
    let answer_second_request = async {
        requests.recv().await.unwrap();
        let request = requests.recv().await.unwrap();
        mesh[2].reply(request.reply_address.unwrap(), request.payload);
    };
    let (first, second, ()) = tokio::join!(call(1), call(5000), answer_second_request);
    assert_eq!(first.unwrap_err().message, "no reply within 1s from node s002");
    assert_eq!(second.unwrap(), create_payload(5000));
}

#[tokio::test(start_paused = true)]
async fn oversized_messages_and_full_queues_are_refused() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    let send =
        |flow, length| mesh[0].send(NodeId(1), SERVICE, create_class(flow), vec![0; length].into());
    assert_eq!(send(1, MAX_MESSAGE_BYTES + 1).unwrap_err().state, SqlState::LIMIT_EXCEEDED);
    send(2, MEMORY_BYTES - 1000).unwrap();
    assert_eq!(send(3, 5000).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    let send_write =
        |length| mesh[0].send(NodeId(1), SERVICE, Class::Write, vec![0; length].into());
    send_write(5000).unwrap();
    mesh[0].cancel_flow(2);
    send(3, 5000).unwrap();
    send_write(MAX_QUEUED_BYTES).unwrap();
    assert_eq!(send_write(1).unwrap_err().state, SqlState::OVERLOADED);
}

#[tokio::test(start_paused = true)]
async fn a_relay_or_destination_without_memory_reports_a_query_and_passes_a_write() {
    for node in [1, 2] {
        let mesh = TestMesh::start(TopologyKind::Line, 3).await;
        let mut events = mesh[node].subscribe_events();
        let reservation = mesh.memory[node].reserve(MEMORY_BYTES - 1000).unwrap();
        mesh[0].send(NodeId(2), SERVICE, create_class(1), create_payload(9000)).unwrap();
        sleep(SECOND).await;
        assert_eq!(events.try_recv(), Ok(MeshEvent::FlowLost { flow: 1 }));
        mesh[0].send(NodeId(2), SERVICE, Class::Write, create_payload(8000)).unwrap();
        assert_eq!(mesh[2].subscribe(SERVICE).recv().await.unwrap().payload.len(), 8000);
        drop(reservation);
        mesh[0].cancel_flow(1);
        sleep(SECOND).await;
        assert!(mesh.memory.iter().all(|memory| memory.get_used_bytes() == 0));
    }
}

/// Nodes 0 and 1 each fill a link to the relay 2, whose queue for the path 2, 3, 4 therefore grows.
#[tokio::test(start_paused = true)]
async fn a_cancellation_at_either_end_empties_the_queue_of_a_relay() {
    for cancelling_node in [0, 4] {
        let topology = Topology::from_pairs(5, &[(0, 2), (1, 2), (2, 3), (3, 4)]).unwrap();
        let mesh = TestMesh::start_with(topology, true).await;
        let mut events = mesh[2].subscribe_events();
        let send = |source: usize, flow, length| {
            mesh[source].send(NodeId(4), SERVICE, create_class(flow), create_payload(length))
        };
        (0..2).for_each(|source| send(source, 1, 500_000).unwrap());
        sleep(2 * SECOND).await;
        assert!(mesh.memory[2].get_used_bytes() > 400_000);

        let initial_bytes = mesh.count_sent_bytes(2, 3);
        mesh[cancelling_node].cancel_flow(1);
        sleep(5 * SECOND).await;
        let sent_bytes = mesh.count_sent_bytes(2, 3) - initial_bytes;
        assert!(sent_bytes < 10_000, "{sent_bytes} bytes");
        assert!(mesh.memory.iter().all(|memory| memory.get_used_bytes() == 0));
        assert_eq!(drain_events(&mut events), []);
        send(0, 2, 3000).unwrap();
        assert_eq!(mesh[4].subscribe(SERVICE).recv().await.unwrap().payload.len(), 3000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_at_the_receiver_empties_the_queue_of_its_neighbour() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    for _ in 0..200 {
        mesh[0].send(NodeId(1), SERVICE, create_class(1), create_payload(1200)).unwrap();
    }
    let initial_bytes = mesh.count_sent_bytes(0, 1);
    mesh[1].cancel_flow(1);
    sleep(2 * SECOND).await;
    let sent_bytes = mesh.count_sent_bytes(0, 1) - initial_bytes;
    assert!(sent_bytes < 15_000, "{sent_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_topology_change_opens_and_closes_links() {
    let mesh = TestMesh::start(TopologyKind::Line, 3).await;
    let topology = Arc::new(Topology::from_pairs(3, &[(0, 2), (1, 2)]).unwrap());
    mesh.nodes.iter().for_each(|(node, _)| node.set_topology(topology.clone()));
    mesh.wait_until_converged().await;
    assert!(mesh[0].is_neighbour_up(NodeId(2)) && !mesh[0].is_neighbour_up(NodeId(1)));
    assert_eq!(mesh[0].get_link_state().get_hop_count(NodeId(1)), Some(2));
    mesh[0].send(NodeId(1), SERVICE, Class::Write, create_payload(9)).unwrap();
    assert_eq!(mesh[1].subscribe(SERVICE).recv().await.unwrap().payload, create_payload(9));
}

#[tokio::test(start_paused = true)]
async fn large_meshes_converge_with_few_frames() {
    for (kind, node_count, max_seconds) in
        [(TopologyKind::Mesh, 1000, 1.5), (TopologyKind::Line, 640, 6.0)]
    {
        let start_time = Instant::now();
        let mesh = TestMesh::start(kind, node_count).await;
        let links: Vec<_> =
            mesh.nodes.iter().flat_map(|node| node.0.list_link_statistics()).collect();
        let max_frames = links.iter().map(|link| link.sent_frames).max().unwrap();
        let max_bytes = links.iter().map(|link| link.sent_bytes).max().unwrap();
        let seconds = start_time.elapsed().as_secs_f64();
        println!("{kind:?}: {seconds} s, at most {max_frames} frames and {max_bytes} bytes a link");
        assert!(seconds < max_seconds && max_frames < 100 && max_bytes < 30_000);
        mesh.nodes.iter().for_each(|(_, shutdown)| shutdown.cancel());
    }
}
