//! `cutwise bench`: replays a bundle against a running cluster and checks every answer.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_workload::bench::{Cluster, Driver, Scenario, ScenarioReport, Settings};

use crate::bench_connector::BenchConnector;
use crate::configuration::CREDENTIALS_DIRECTORY;
use crate::process::{raise_file_limit, run_async};

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory with topology.json, queries.jsonl and optionally writes.jsonl.
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// The cluster.json of the running cluster, or its directory.
    #[arg(long, alias = "data-dir", value_name = "PATH")]
    cluster: PathBuf,
    /// The cluster's ca.pem, which verifies the nodes. Nodes on other machines require it
    /// [default: credentials/ca.pem beside cluster.json, if that exists].
    #[arg(long, value_name = "FILE", env = "PGSSLROOTCERT")]
    ca_file: Option<PathBuf>,
    /// The scenarios to run, in order, separated by commas:
    ///   shapes      one query of each shape, one at a time
    ///   sequential  every query, one at a time
    ///   rounds      EXPLAIN ANALYZE of each shape, against the lower bound
    ///   steady      30 queries a minute, 1000 written rows a second
    ///   burst       30 queries at once
    ///   peak        300 queries a minute, one INSERT a node a second or more
    ///   refusal     peak, with the queries that may be refused for their cost
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "shapes,rounds,burst,peak",
        verbatim_doc_comment
    )]
    scenario: Vec<Scenario>,
    /// The length of the steady, peak and refusal scenarios.
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, value_parser = parse_quantity)]
    duration: f64,
    /// The number of queries in each scenario. Overrides --duration.
    #[arg(long, value_name = "COUNT")]
    queries: Option<u16>,
    /// Overrides the scenario's queries a minute. With 0, only the writers run.
    #[arg(long, value_name = "PER_MINUTE", value_parser = parse_quantity)]
    query_rate: Option<f64>,
    /// Overrides the scenario's write statements a second on a typical node.
    #[arg(long, value_name = "PER_SECOND", value_parser = parse_quantity)]
    write_rate: Option<f64>,
    /// Write only to this node. Repeatable.
    #[arg(long, value_name = "ID")]
    write_node: Vec<String>,
    /// Run only the queries with these ids, classes or shapes.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    only: Vec<String>,
    /// Start after this many queries, which an earlier run submitted to the same cluster.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    skip_queries: usize,
    /// Start after this many write statements of a typical node.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    skip_writes: u16,
    /// A statement is a miss if it has not finished this long after its scheduled instant.
    #[arg(long, value_name = "SECONDS", default_value_t = 90.0, value_parser = parse_quantity)]
    timeout: f64,
    /// The seed of the arrival times.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also write the results, with a record for each query, to this JSON file.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

fn parse_quantity(text: &str) -> Result<f64> {
    let quantity: f64 = text.parse()?;
    ensure!(
        quantity == 0.0 || (0.001..=1e6).contains(&quantity),
        "expected 0 or a number from 0.001 to 1000000"
    );
    Ok(quantity)
}

fn read_cluster(path: &Path, ca_file: Option<PathBuf>) -> Result<Cluster> {
    let path = if path.is_dir() { &path.join("cluster.json") } else { path };
    let default_file = path.with_file_name(CREDENTIALS_DIRECTORY).join("ca.pem");
    let ca_file = ca_file.or(default_file.exists().then_some(default_file));
    Cluster::read_file(path, Arc::new(BenchConnector::new(ca_file)?))
}

pub fn run(arguments: Arguments) -> Result<()> {
    raise_file_limit();
    let settings = Settings {
        duration: Duration::from_secs_f64(arguments.duration),
        query_count: arguments.queries.map(usize::from),
        queries_per_minute: arguments.query_rate,
        writes_per_second: arguments.write_rate,
        timeout: Duration::from_secs_f64(arguments.timeout),
        skipped_query_count: arguments.skip_queries,
        skipped_write_count: arguments.skip_writes.into(),
        query_names: arguments.only,
        write_nodes: arguments.write_node,
        seed: arguments.seed,
    };
    let cluster = read_cluster(&arguments.cluster, arguments.ca_file)?;
    let mut driver = Driver::open(&arguments.bundle, cluster, settings)?;
    run_async(async {
        let mut reports = Vec::new();
        for scenario in arguments.scenario {
            let report = driver.run_scenario(scenario).await?;
            println!("{report}");
            reports.push(report);
            if let Some(path) = &arguments.output {
                std::fs::write(path, serde_json::to_string_pretty(&reports)?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        let miss_count: usize = reports.iter().map(ScenarioReport::count_misses).sum();
        ensure!(miss_count == 0, "{miss_count} statements had a wrong answer or none");
        Ok(())
    })
}
