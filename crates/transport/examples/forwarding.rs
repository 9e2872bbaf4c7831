//! Measures the accuracy of emulated latency and the CPU time per forwarded frame, on a line of 16
//! nodes joined by TLS over loopback. Each node has its own thread. Linux only.
//!
//! Run `cargo run --release -p cutwise-transport --example forwarding`.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_transport::credentials::{create_cluster_credentials, get_node_directory};
use cutwise_transport::{Class, Mesh, MeshConfig, NodeCredentials, Service, TcpConnector};
use cutwise_types::NodeId;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

const HOP_COUNT: u16 = 15;
const CALL_COUNT: usize = 50;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn start_line() -> Result<Vec<Mesh>> {
    let mut topology = Topology::generate(TopologyKind::Line, usize::from(HOP_COUNT) + 1, 0)?;
    let directory = tempfile::tempdir()?;
    create_cluster_credentials(directory.path(), &topology)?;
    let mut nodes = Vec::new();
    for node in topology.list_nodes().iter() {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let credentials =
            NodeCredentials::load(&get_node_directory(directory.path(), topology.get_name(node)))?;
        let connector = runtime.block_on(TcpConnector::bind(node, "127.0.0.1:0", &credentials))?;
        topology.set_address(node, connector.get_local_address().to_string());
        nodes.push((node, runtime, Arc::new(connector)));
    }
    let mut meshes = Vec::new();
    for (node, runtime, connector) in nodes {
        let topology = Arc::new(topology.clone());
        let config = MeshConfig {
            identity: Default::default(),
            memory: cutwise_runtime::MemoryBudget::unlimited(),
            node,
            topology,
            connector,
            emulates_latency: true,
            is_unreadable: false,
            seed: 0,
        };
        meshes.push(runtime.block_on(async { Mesh::start(config, CancellationToken::new()) }));
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    }
    Ok(meshes)
}

/// Returns the CPU microseconds of this process and the frames that all links have sent.
fn read_counters(meshes: &[Mesh]) -> Result<(f64, u64)> {
    let mut nanoseconds = 0.0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let statistics = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanoseconds += statistics.split(' ').next().unwrap_or_default().parse::<f64>()?;
    }
    let links = meshes.iter().flat_map(Mesh::list_link_statistics);
    Ok((nanoseconds / 1e3, links.map(|link| link.sent_frames).sum()))
}

async fn measure_calls(meshes: &[Mesh], payload_bytes: usize, call_count: usize) -> Result<()> {
    let (initial_microseconds, initial_frames) = read_counters(meshes)?;
    let mut round_trips = Vec::new();
    for _ in 0..call_count {
        let (start_time, payload) = (Instant::now(), vec![0; payload_bytes].into());
        meshes[0]
            .call(
                NodeId(HOP_COUNT),
                Service::ENGINE,
                Class::Write,
                payload,
                Duration::from_secs(60),
            )
            .await?;
        round_trips.push(start_time.elapsed());
    }
    let (microseconds, frames) = read_counters(meshes)?;
    round_trips.sort();
    println!(
        "{payload_bytes} bytes: median round trip {:.1?} over {} hops; {:.1} µs of CPU a frame",
        round_trips[call_count / 2],
        2 * HOP_COUNT,
        (microseconds - initial_microseconds) / (frames - initial_frames) as f64,
    );
    Ok(())
}

fn main() -> Result<()> {
    let meshes = start_line()?;
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let last = meshes[usize::from(HOP_COUNT)].clone();
        tokio::spawn(async move {
            let mut requests = last.subscribe(Service::ENGINE);
            while let Some(address) =
                requests.recv().await.and_then(|request| request.reply_address)
            {
                last.reply(address, Bytes::new());
            }
        });
        tokio::time::sleep(Duration::from_secs(2)).await;
        measure_calls(&meshes, 0, CALL_COUNT).await?;
        measure_calls(&meshes, 500_000, 1).await
    })
}
