use cutwise_transport::Class;
use tokio::time::Instant;

use crate::*;

const BYTES_PER_SECOND: f64 = 250_000.0;

#[tokio::test(start_paused = true)]
async fn a_sender_fills_the_link_and_never_exceeds_it() {
    for (latency_ms, emulates_latency) in [(5, true), (0, true), (80, true), (5, false)] {
        let latency = Duration::from_millis(latency_ms);
        let topology = Topology::generate_with_links(TopologyKind::Line, 2, 0, 2_000_000, latency);
        let mesh = TestMesh::start_with(topology.unwrap(), emulates_latency).await;
        let (start_time, initial_bytes) = (Instant::now(), mesh.count_sent_bytes(0, 1));
        for _ in 0..1000 {
            let payload = create_payload(1380);
            mesh[0].send(NodeId(1), SERVICE, Class::Background, payload).unwrap();
        }
        let mut messages = mesh[1].subscribe(SERVICE);
        for _ in 0..1000 {
            messages.recv().await.unwrap();
        }
        let duration =
            start_time.elapsed() - if emulates_latency { latency } else { Duration::ZERO };
        let charged_bytes = mesh.count_sent_bytes(0, 1) - initial_bytes;
        assert_eq!(charged_bytes / 1000, 1380 + 6 + 22 + 66);
        let utilization = charged_bytes as f64 / duration.as_secs_f64() / BYTES_PER_SECOND;
        assert!((0.99..1.002).contains(&utilization), "{utilization} at {latency_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn the_receiver_is_charged_an_acknowledgement_for_two_full_frames_or_one_short_frame() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    let measure_reverse_bytes = async |length: Option<usize>| {
        let initial_bytes = mesh.count_sent_bytes(1, 0);
        for _ in 0..100 {
            if let Some(length) = length {
                mesh[0].send(NodeId(1), SERVICE, Class::Write, create_payload(length)).unwrap();
            }
            sleep(SECOND / 10).await;
        }
        mesh.count_sent_bytes(1, 0) - initial_bytes
    };
    let idle_bytes = measure_reverse_bytes(None).await;
    for (length, expected) in [(10, 100), (10 * 1380, 500)] {
        let count = (measure_reverse_bytes(Some(length)).await - idle_bytes) / 66;
        // Each of the 20 heartbeats in either direction may replace or add one.
        assert!((expected - 40..=expected + 40).contains(&count), "{count} for {length} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn relays_pipeline_the_frames_of_a_message() {
    let mesh = TestMesh::start(TopologyKind::Line, 11).await;
    let start_time = Instant::now();
    mesh[0].send(NodeId(10), SERVICE, Class::Write, create_payload(250_000)).unwrap();
    mesh[10].subscribe(SERVICE).recv().await.unwrap();
    let seconds = start_time.elapsed().as_secs_f64();
    assert!((1.15..1.2).contains(&seconds), "{seconds} s");
}

#[tokio::test(start_paused = true)]
async fn higher_classes_and_shorter_flows_overtake() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    let send =
        |class, length| mesh[0].send(NodeId(1), SERVICE, class, create_payload(length)).unwrap();
    send(Class::Background, 50_000);
    send(Class::Query { flow: 1 }, 100_000);
    sleep(SECOND / 10).await;
    send(Class::Query { flow: 2 }, 10_000);
    send(Class::Write, 9000);
    send(Class::Control, 8000);
    let mut messages = mesh[1].subscribe(SERVICE);
    for expected in [8000, 9000, 10_000, 100_000, 50_000] {
        assert_eq!(messages.recv().await.unwrap().payload.len(), expected);
    }
    let [(NodeId(1), flow_bytes)] = mesh[0].get_flow_bytes(2)[..] else { panic!("one link") };
    assert!((10_500..11_000).contains(&flow_bytes), "{flow_bytes}");
}

#[tokio::test(start_paused = true)]
async fn background_traffic_gets_a_tenth_of_a_busy_link() {
    let mesh = TestMesh::start(TopologyKind::Line, 2).await;
    mesh[0].send(NodeId(1), SERVICE, Class::Query { flow: 1 }, create_payload(5 << 20)).unwrap();
    let start_time = Instant::now();
    mesh[0].send(NodeId(1), SERVICE, Class::Background, create_payload(235_000)).unwrap();
    mesh[1].subscribe(SERVICE).recv().await.unwrap();
    let seconds = start_time.elapsed().as_secs_f64();
    assert!((9.5..10.5).contains(&seconds), "{seconds} s");
}

#[tokio::test(start_paused = true)]
async fn loads_are_flooded_without_changing_the_version() {
    let mesh = TestMesh::start(TopologyKind::Line, 4).await;
    let states = mesh[3].watch_link_state();
    let get_load = |source, target| states.borrow().get_load(NodeId(source), NodeId(target));
    mesh[0].send(NodeId(1), SERVICE, Class::Query { flow: 1 }, create_payload(5 << 20)).unwrap();
    sleep(6 * SECOND).await;
    assert_eq!((get_load(0, 1), get_load(1, 0)), (1.0, 0.0));
    mesh[0].cancel_flow(1);
    sleep(6 * SECOND).await;
    assert_eq!(get_load(0, 1), 0.0);
    assert!(!states.has_changed().unwrap());
}
