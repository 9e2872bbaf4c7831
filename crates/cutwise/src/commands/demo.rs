//! `cutwise demo`: answers the three example queries on a small temporary grid.

use std::io::Write;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_workload::bench::{Analysis, compare_answer, run_statement};
use cutwise_workload::bundle::{QUERIES_FILE, Query, read_records};
use cutwise_workload::{BundleOptions, EXAMPLE_SHAPES, Scale, generate_bundle};

use super::generate::DEFAULT_SKEW;
use crate::client::connect;
use crate::cluster::{DEFAULT_BASE_PORT, LocalCluster, Manifest, reserve_ports};
use crate::output::{OutputFormat, TextRows};
use crate::process::{raise_file_limit, run_async, watch_termination_signals};

const SEED: u64 = 1;
const MIN_READING_COUNT: u64 = 10_000;
/// The search for free ports stays below the range of outgoing connections.
const PORT_SEARCH_END: u16 = 32_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Leave the cluster up until Ctrl-C, and print a psql command and the dashboard's address.
    #[arg(long)]
    keep_running: bool,
    /// The number of substations.
    #[arg(long, value_name = "COUNT", default_value_t = 24)]
    nodes: usize,
    /// The first of the cluster's ports [default: the first free range from 10000].
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    raise_file_limit();
    let topology = Topology::generate(TopologyKind::Mesh, arguments.nodes, SEED)?;
    let directory = tempfile::Builder::new().prefix("cutwise-demo-").tempdir()?;
    let (bundle, data_directory) =
        (directory.path().join("bundle"), directory.path().join("cluster"));
    run_async(async {
        let termination = watch_termination_signals()?;
        let summary = generate_bundle(topology.clone(), &create_bundle_options(), &bundle)?;
        println!(
            "Starting {} substations with {} rows, joined by {} links of 2 Mbit/s and 5 ms.",
            summary.node_count,
            summary.row_count,
            topology.get_links().len()
        );
        let queries = read_records(&bundle.join(QUERIES_FILE))?;
        let base_port = arguments.base_port.map_or_else(|| find_free_ports(&topology), Ok)?;
        let cluster = LocalCluster::start(
            &bundle,
            Default::default(),
            &data_directory,
            base_port,
            &termination,
        )
        .await?;
        let demonstrate = async {
            for (query, (_, question)) in queries.iter().zip(EXAMPLE_SHAPES) {
                answer_query(&cluster.manifest, query, question).await?;
            }
            if arguments.keep_running {
                print_addresses(&cluster)?;
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        let result = termination.run_until_cancelled(demonstrate).await;
        cluster.stop().await;
        result.unwrap_or(Ok(()))
    })
}

fn create_bundle_options() -> BundleOptions {
    BundleOptions {
        seed: SEED,
        scale: Scale {
            min_reading_count: MIN_READING_COUNT,
            max_reading_count: MIN_READING_COUNT * DEFAULT_SKEW,
            interval_count: None,
            extra_row_count: 0,
        },
        node_names: Vec::new(),
        includes_data: true,
        query_count: EXAMPLE_SHAPES.len(),
        write_count: 0,
    }
}

fn find_free_ports(topology: &Topology) -> Result<u16> {
    let mut base_ports = (DEFAULT_BASE_PORT..PORT_SEARCH_END).step_by(1000);
    let base_port = base_ports.find(|&base_port| reserve_ports(topology, base_port).is_ok());
    base_port.context("no range of ports is free; pass --base-port")
}

async fn answer_query(manifest: &Manifest, query: &Query, question: &str) -> Result<()> {
    let output = &mut std::io::stdout();
    writeln!(output, "\n{question}\n\n{};\n", break_lines(&query.sql))?;
    let node = manifest.nodes.iter().find(|node| node.id == query.node);
    let client = connect(&node.context("the query names an unknown node")?.dsn).await?;
    let start = Instant::now();
    let (names, rows) = run_statement(&client, &query.sql).await?;
    let milliseconds = start.elapsed().as_millis();
    compare_answer(query, &rows, &[]).map_err(|difference| {
        anyhow!("the answer differs from centralized evaluation: {difference}")
    })?;
    TextRows { names, types: Vec::new(), rows }.write_to(output, OutputFormat::Table)?;
    let analysis = Analysis::measure_query(&client, query)
        .await?
        .context("EXPLAIN ANALYZE reported no rounds")?;
    Ok(writeln!(
        output,
        "Answered at {} in {milliseconds} ms, equal to centralized evaluation.\n\
         EXPLAIN ANALYZE: {:.0} rounds, {:.0} bytes on the busiest link, {:.0} bytes on all links.",
        query.node,
        analysis.measured_rounds,
        analysis.busiest_link_bytes.unwrap_or(f64::NAN),
        analysis.total_bytes.unwrap_or(f64::NAN),
    )?)
}

fn break_lines(sql: &str) -> String {
    let keywords = ["FROM", "JOIN", "WHERE", "AND", "GROUP BY", "ORDER BY"];
    keywords.iter().fold(format!("  {sql}"), |text, keyword| {
        text.replace(&format!(" {keyword} "), &format!("\n  {keyword} "))
    })
}

fn print_addresses(cluster: &LocalCluster) -> std::io::Result<()> {
    let node = &cluster.manifest.nodes[0];
    writeln!(
        std::io::stdout(),
        "\nThe cluster is up. Press Ctrl-C to stop it and remove its data.\n\n  \
         psql '{}'\n\nDashboard, with the same user and password: {}\nAll nodes: {}",
        node.dsn,
        node.metrics_url.trim_end_matches("metrics"),
        cluster.manifest_path.display()
    )
}
