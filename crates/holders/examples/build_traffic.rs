//! Builds the index of a model's variables on a 640-node mesh in one process, and prints its traffic.
//!
//! Usage: `build_traffic NAMES_PER_NODE [SEED]`. Each node shares one name with each neighbour.

use std::time::Instant;

use cutwise_collective::LocalNetwork;
use cutwise_holders::{
    HashRange, IndexBuilder, IndexMemory, KeySet, Side, choose_build_trees, compute_text_code,
};
use cutwise_runtime::MemoryBudget;
use cutwise_topology::{Graph, Topology, TopologyKind};
use cutwise_types::{NodeId, Result, mix_bits};
use futures::future::try_join_all;

const NODE_COUNT: u64 = 640;
/// Those of a node with a memory limit of 3 GiB, ten hops from the farthest one.
const MAX_BUCKET_COUNT: u64 = 12 << 20;
const DIRECT_KEY_COUNT: u64 = 6000;
/// The build fails if a node reserves more, beyond its own keys.
const MEMORY_BYTES: usize = 384 << 20;
const LINK_BYTES_PER_SECOND: f64 = 250_000.0;

/// Takes the node, the name's index on it, and the number of names on each node.
type FormatName = fn(u64, u64, u64) -> String;

const NAME_PATTERNS: [(&str, FormatName); 4] = [
    ("s017_pole_7", |node, index, _| format!("s{node:03}_pole_{index}")),
    ("pole_123456, in ranges", |node, index, count| format!("pole_{}", node * count + index)),
    ("pole_123456, scattered", |node, index, _| {
        format!("pole_{}", index * NODE_COUNT + (node + mix_bits(index) % NODE_COUNT) % NODE_COUNT)
    }),
    ("128 random bits", |node, index, count| {
        let number = node * count + index;
        format!("{:016x}{:016x}", mix_bits(number), mix_bits(!number))
    }),
];

fn generate_keys(topology: &Topology, node: NodeId, format_name: FormatName, count: u64) -> KeySet {
    let own_names = (0..count).map(|index| format_name(node.0.into(), index, count));
    let shared_names = (topology.get_neighbours(node).iter().filter(|&&other| other < node))
        .map(|other| format_name(other.0.into(), mix_bits(node.0.into()) % count, count));
    let codes = own_names.chain(shared_names).map(|name| compute_text_code(&name));
    KeySet::from_codes(Side(0), codes.collect())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("an integer"));
    let name_count: u64 = arguments.next().expect("the first argument is NAMES_PER_NODE");
    let seed = arguments.next().unwrap_or(1);
    let topology = Topology::generate(TopologyKind::Mesh, NODE_COUNT as usize, seed)?;
    let graph = Graph::new(&topology);
    let leader = graph.find_centre(graph.get_nodes()).expect("the mesh is connected");
    println!(
        "names | slices | entries | busiest link, bytes | its seconds | all bytes |  seconds here"
    );
    for (pattern, format_name) in NAME_PATTERNS {
        let nodes = graph.get_nodes().iter();
        let key_sets = Vec::from_iter(
            nodes.map(|node| generate_keys(&topology, node, format_name, name_count)),
        );
        let (network, start_time) = (&LocalNetwork::new(key_sets.len()), Instant::now());
        let (mut next_range, mut slice_count, mut entry_count) = (Some(HashRange::FULL), 0, 0);
        let budgets = Vec::from_iter(key_sets.iter().map(|_| MemoryBudget::new(MEMORY_BYTES)));
        while let Some(range) = next_range {
            let trees = &choose_build_trees(&graph, leader, seed + slice_count).expect("connected");
            let builds =
                (0..).zip(&key_sets).zip(&budgets).map(|((rank, keys), budget)| async move {
                    let builder = IndexBuilder {
                        trees: trees.clone(),
                        direct_key_count: DIRECT_KEY_COUNT,
                        max_bucket_count: MAX_BUCKET_COUNT,
                        memory: IndexMemory::new(budget),
                    };
                    let channel = network
                        .create_communicator(NodeId(rank))
                        .open_channel(slice_count as usize);
                    builder.build_slice(&channel, range, &range.select_keys(keys)).await
                });
            for slice in try_join_all(builds).await? {
                let slice = slice.expect("few names are shared");
                entry_count += slice.holders.len();
                next_range =
                    slice.range.get_remainder().map(|rest| rest.select_first_part(slice.max_width));
            }
            slice_count += 1;
        }
        let link_bytes = network.get_sent_bytes();
        let max_bytes = link_bytes.values().copied().max().unwrap_or(0);
        println!(
            "{pattern} | {slice_count} | {entry_count} | {max_bytes} | {:.1}  | {} | {:.1}",
            max_bytes as f64 / LINK_BYTES_PER_SECOND,
            link_bytes.values().sum::<usize>(),
            start_time.elapsed().as_secs_f64(),
        );
    }
    Ok(())
}
