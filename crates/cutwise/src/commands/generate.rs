//! `cutwise generate`: writes a topology, or a bundle of the grid workload.

use std::io::Write;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cutwise_topology::{REFERENCE_BANDWIDTH_BPS, Topology, TopologyKind};
use cutwise_workload::{BundleOptions, Scale, generate_bundle};

use crate::files::read_text_file;

/// The largest fragment of the reference deployment has this many times the rows of the smallest.
pub const DEFAULT_SKEW: u64 = 30;
const DEFAULT_QUERY_COUNT: usize = 400;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a topology.json.
    Topology {
        #[command(flatten)]
        mesh: MeshArguments,
        /// The file to write [default: standard output].
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Write a grid workload: schema, data, queries with their answers, and background writes.
    Bundle(BundleArguments),
}

#[derive(clap::Args)]
pub struct MeshArguments {
    /// One of line, ring, grid, tree, clique, mesh and two-meshes.
    #[arg(long, default_value = "mesh")]
    kind: TopologyKind,
    /// The number of nodes, from 2 to 10000, or to 1000 for a clique.
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    nodes: usize,
    /// The same seed and options give the same files.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The rate of every link, in each direction.
    #[arg(long, value_name = "BITS", default_value_t = REFERENCE_BANDWIDTH_BPS)]
    bandwidth_bps: u64,
    /// The one-way delay of every link.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 5.0)]
    latency_ms: f64,
    /// For separate machines: a file with one host:port for each node, one to a line.
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct BundleArguments {
    /// The directory to write. It must not hold an earlier bundle's data.
    #[arg(long, short, value_name = "DIR")]
    output: PathBuf,
    /// Use this topology.json instead of generating one.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["kind", "nodes", "bandwidth_bps", "latency_ms", "addresses"])]
    topology: Option<PathBuf>,
    #[command(flatten)]
    mesh: MeshArguments,
    /// The readings of the smallest node; the reference deployment has 2000000.
    #[arg(long, value_name = "COUNT", default_value_t = 50_000)]
    readings: u64,
    /// The readings of the largest node [default: 30 times --readings].
    #[arg(long, value_name = "COUNT")]
    max_readings: Option<u64>,
    /// The readings of one meter; fewer give more meters and larger other tables
    /// [default: 1536 at full size, and fewer at a smaller one].
    #[arg(long, value_name = "COUNT")]
    readings_per_meter: Option<NonZeroU16>,
    /// Give each node this many further rows of faults, which are older than any query's range, and
    /// of the failure model.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    extra_rows: u32,
    /// Write only this node's fragments and writes. Repeatable.
    #[arg(long, value_name = "ID")]
    node: Vec<String>,
    /// Leave out data/, for a machine that only runs `cutwise bench`.
    #[arg(long)]
    no_data: bool,
    /// The queries of the reference mix [default: 400, or 0 with --node].
    #[arg(long, value_name = "COUNT")]
    queries: Option<u16>,
    /// The INSERT statements of a typical node, which submits one a second at peak.
    #[arg(long, value_name = "COUNT", default_value_t = 60)]
    writes: u16,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Topology { mesh, output: Some(path) } => {
            std::fs::write(&path, mesh.generate_topology()?.to_json())
                .with_context(|| format!("cannot write {}", path.display()))
        }
        Arguments::Topology { mesh, output: None } => {
            Ok(std::io::stdout().write_all(mesh.generate_topology()?.to_json().as_bytes())?)
        }
        Arguments::Bundle(arguments) => write_bundle(arguments),
    }
}

fn write_bundle(arguments: BundleArguments) -> Result<()> {
    let start = Instant::now();
    let topology = match &arguments.topology {
        Some(path) => Topology::read_file(path)?,
        None => arguments.mesh.generate_topology()?,
    };
    let default_query_count = if arguments.node.is_empty() { DEFAULT_QUERY_COUNT } else { 0 };
    let options = BundleOptions {
        seed: arguments.mesh.seed,
        scale: Scale {
            min_reading_count: arguments.readings,
            max_reading_count: arguments
                .max_readings
                .unwrap_or(arguments.readings.saturating_mul(DEFAULT_SKEW)),
            interval_count: arguments.readings_per_meter,
            extra_row_count: arguments.extra_rows,
        },
        node_names: arguments.node,
        includes_data: !arguments.no_data,
        query_count: arguments.queries.map_or(default_query_count, usize::from),
        write_count: arguments.writes.into(),
    };
    let summary = generate_bundle(topology, &options, &arguments.output)?;
    println!(
        "wrote {} rows of {} nodes and {} queries to {} in {:.1} s",
        summary.row_count,
        summary.node_count,
        summary.query_count,
        arguments.output.display(),
        start.elapsed().as_secs_f64()
    );
    Ok(())
}

impl MeshArguments {
    fn generate_topology(&self) -> Result<Topology> {
        let latency = Duration::try_from_secs_f64(self.latency_ms / 1000.0)
            .with_context(|| format!("invalid --latency-ms {}", self.latency_ms))?;
        let mut topology = Topology::generate_with_links(
            self.kind,
            self.nodes,
            self.seed,
            self.bandwidth_bps,
            latency,
        )?;
        let Some(path) = &self.addresses else { return Ok(topology) };
        let text = read_text_file(path)?;
        let address_count = text.split_whitespace().count();
        ensure!(
            address_count == self.nodes,
            "{} has {address_count} addresses for {} nodes",
            path.display(),
            self.nodes
        );
        for (node, address) in topology.list_nodes().iter().zip(text.split_whitespace()) {
            topology.set_address(node, address.to_owned());
        }
        topology.to_file().build_topology().with_context(|| path.display().to_string())
    }
}
