//! Writes a bundle of the grid workload.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use itertools::Itertools;
use rayon::prelude::*;

use crate::bundle::{QUERIES_FILE, TOPOLOGY_FILE, WRITES_FILE, write_records};
use crate::grid::{Layout, Scale, write_fragments};
use crate::mix::generate_queries;

#[derive(Clone, Debug)]
pub struct BundleOptions {
    pub seed: u64,
    pub scale: Scale,
    /// The ids of the nodes whose fragments and writes are generated. Empty means all.
    pub node_names: Vec<String>,
    /// Whether to write `data/`. A machine that only runs the benchmark driver needs none.
    pub includes_data: bool,
    /// The queries of the reference mix. Unless this is zero, one `refusal_ok` query follows them.
    pub query_count: usize,
    /// The `INSERT` statements of a typical node.
    pub write_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct BundleSummary {
    pub node_count: usize,
    pub row_count: u64,
    pub query_count: usize,
}

/// Writes the bundle into `directory`. Fails if that has data files, which may belong to another
/// topology or seed.
pub fn generate_bundle(
    topology: Topology,
    options: &BundleOptions,
    directory: &Path,
) -> Result<BundleSummary> {
    ensure!(
        topology.get_node_count() == topology.get_index_count(),
        "cannot generate a bundle for a topology with removed nodes"
    );
    let data_directory = directory.join("data");
    ensure!(
        !options.includes_data || !data_directory.exists(),
        "{} already exists; remove it or choose another output directory",
        data_directory.display()
    );
    let layout = Layout::new(topology, options.scale, options.seed)?;
    let nodes = select_nodes(&layout, &options.node_names)?;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    for (name, content) in [
        (TOPOLOGY_FILE, layout.topology.to_json()),
        ("schema.sql", layout.format_schema()),
        ("sites.json", format!("{:#}\n", layout.describe_sites())),
    ] {
        let path = directory.join(name);
        std::fs::write(&path, content)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }

    let write_node = |&node: &NodeId| {
        write_fragments(&layout, node, &data_directory.join(layout.topology.get_name(node)))
    };
    let data_nodes = if options.includes_data { nodes.as_slice() } else { &[] };
    let row_count = data_nodes.par_iter().with_max_len(1).map(write_node).sum::<Result<u64>>()?;

    let writes = nodes.chunks(rayon::current_num_threads()).flat_map(|chunk| {
        let generate = |&node: &NodeId| layout.generate_writes(node, options.write_count);
        chunk.par_iter().flat_map_iter(generate).collect::<Vec<_>>()
    });
    write_records(&directory.join(WRITES_FILE), writes)?;

    let queries = generate_queries(&layout, options.query_count);
    write_records(&directory.join(QUERIES_FILE), &queries)?;
    Ok(BundleSummary { node_count: nodes.len(), row_count, query_count: queries.len() })
}

fn select_nodes(layout: &Layout, names: &[String]) -> Result<Vec<NodeId>> {
    if names.is_empty() {
        return Ok(layout.list_nodes());
    }
    let find_node = |name: &String| {
        layout
            .topology
            .find_node(name)
            .with_context(|| format!("the topology has no node {name:?}"))
    };
    names.iter().unique().map(find_node).collect()
}
