//! Replays a bundle's queries one at a time beside its writes, and counts the trips of each over the mesh.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use cutwise_engine::{Outcome, ResultSet, Session, TestCluster};
use cutwise_formats::{FileOptions, FileReader};
use cutwise_topology::{Graph, Topology};
use cutwise_trace::{PathStep, format_time};
use cutwise_types::{NodeId, TableSchema};
use cutwise_workload::bench::compare_answer;
use cutwise_workload::bundle::{
    QUERIES_FILE, Query, TOPOLOGY_FILE, WRITES_FILE, Write, read_records,
};
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::{Instant, sleep};
use tokio_postgres::types::Type;

/// The background work after a load starts within 30 s, and then builds indexes and fills slices.
const SETTLING_TIME: Duration = Duration::from_secs(130);
/// The indexes adapt to the writes with their next epoch.
pub const WRITE_LEAD_TIME: Duration = Duration::from_secs(15);
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// About the 1,000 rows a second of the scenario `steady`.
const WRITE_INTERVAL: Duration = Duration::from_millis(30);

/// Returns a cluster with the rows of `bundle`, once its background work has finished.
pub async fn start_cluster(bundle: &Path) -> Result<TestCluster> {
    let topology = Topology::read_file(&bundle.join(TOPOLOGY_FILE))?;
    let schema = std::fs::read_to_string(bundle.join("schema.sql"))?;
    let cluster = TestCluster::start(topology.clone(), &schema, 1).await?;
    let nodes =
        topology.list_nodes().iter().filter_map(|node| cluster.get_node(node)).collect_vec();
    nodes.iter().for_each(|node| node.mesh.set_shaping(false));
    let load_node =
        |node| load_fragments(&cluster, node, bundle.join("data").join(topology.get_name(node)));
    try_join_all(topology.list_nodes().iter().map(load_node)).await?;
    nodes.iter().for_each(|node| node.mesh.set_shaping(true));
    sleep(SETTLING_TIME).await;
    Ok(cluster)
}

/// Runs the queries whose shape or class contains, or whose id is, one of the comma-separated `filters`.
/// Each of `settings` has the form `name=value`.
pub async fn measure_trips(bundle: &Path, filters: &str, settings: &[&str]) -> Result<()> {
    let cluster = start_cluster(bundle).await?;
    let mut queries: Vec<Query> = read_records(&bundle.join(QUERIES_FILE))?;
    queries.retain(|query| {
        let names = query.shape.iter().chain([&query.class]);
        let mut pairs = names.cartesian_product(filters.split(','));
        !query.refusal_ok
            && query.expected.is_some()
            && (pairs.any(|(name, filter)| name.contains(filter))
                || filters.split(',').any(|filter| query.id == filter))
    });
    tokio::select! {
        biased;
        result = run_queries(&cluster, &queries, settings) => result,
        result = run_writes(&cluster, read_records(&bundle.join(WRITES_FILE))?) => result,
    }
}

async fn load_fragments(
    cluster: &TestCluster,
    node: NodeId,
    directory: impl AsRef<Path>,
) -> Result<()> {
    let mut session = cluster.open_session(node);
    let list_files = |table: &'_ Arc<TableSchema>| {
        let path = directory.as_ref().join(&table.name);
        let parts =
            std::fs::read_dir(&path).into_iter().flatten().flatten().map(|part| part.path());
        let paths = parts.chain([path.with_extension("parquet")]).filter(|path| path.exists());
        Vec::from_iter(paths.sorted().map(|path| (table.clone(), path)))
    };
    for (table, path) in cluster.genesis.tables.values().flat_map(list_files).collect_vec() {
        let reader = FileReader::open(&path, &table.columns, FileOptions::default())?;
        let names =
            reader.list_column_indexes().iter().map(|&index| &table.columns[index].name).join(", ");
        let commands =
            session.parse_commands(format!("COPY {} ({names}) FROM STDIN", table.name)).await?;
        let Outcome::CopyIn(copy) = session.execute_command(&commands[0], &[], true).await? else {
            bail!("COPY into {} asked for no rows", table.name);
        };
        for batch in reader {
            session.copy_rows(&copy, batch?).await?;
        }
        session.finish_copy(Ok(()), true).await?;
    }
    Ok(())
}

/// Takes the nodes' statements in turn. Returns only an error.
pub async fn run_writes(cluster: &TestCluster, writes: Vec<Write>) -> Result<()> {
    let mut counts = BTreeMap::new();
    let number_write = |write: Write| {
        let count = counts.entry(write.node.clone()).and_modify(|count| *count += 1).or_insert(0);
        (*count, write)
    };
    let mut interval = tokio::time::interval(WRITE_INTERVAL);
    for (_, write) in writes.into_iter().map(number_write).sorted_by_key(|(number, _)| *number) {
        interval.tick().await;
        open_session(cluster, &write.node)?.run_sql(&write.sql).await?;
    }
    std::future::pending().await
}

pub fn open_session(cluster: &TestCluster, name: &str) -> Result<Session> {
    let node = cluster.genesis.topology.find_node(name);
    Ok(cluster.open_session(node.with_context(|| format!("the topology has no node {name}"))?))
}

/// Each of `settings` has the form `name=value`.
pub async fn open_session_with(
    cluster: &TestCluster,
    name: &str,
    settings: &[&str],
) -> Result<Session> {
    let mut session = open_session(cluster, name)?;
    for setting in settings {
        session.run_sql(&format!("SET cutwise.{setting}")).await?;
    }
    Ok(session)
}

pub fn check_answer(query: &Query, rows: &ResultSet) -> Result<()> {
    let types = rows.columns.iter().filter_map(|column| Type::from_oid(column.data_type.get_oid()));
    compare_answer(query, &rows.to_text_rows(), &types.collect_vec())
        .map_err(|difference| anyhow!("wrong answer to query {}: {difference}", query.id))
}

/// Prints a table, and on the standard error each query's plan and trace.
async fn run_queries(cluster: &TestCluster, queries: &[Query], settings: &[&str]) -> Result<()> {
    let graph = Graph::new(&cluster.genesis.topology);
    sleep(WRITE_LEAD_TIME).await;
    let mut samples: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut ratios = Vec::new();
    for query in queries {
        sleep(QUERY_INTERVAL).await;
        let mut session = open_session_with(cluster, &query.node, settings).await?;
        let start_time = Instant::now();
        let rows = match session.run_sql(&query.sql).await {
            Ok(result) => result.rows.context("a query has no rows")?,
            Err(error) => {
                println!("Query {} failed: {error}", query.id);
                ratios.push(f64::INFINITY);
                continue;
            }
        };
        let rounds = start_time.elapsed().as_secs_f64() / graph.get_round_seconds();
        check_answer(query, &rows)?;

        let coordinator =
            cluster.genesis.topology.find_node(&query.node).and_then(|node| cluster.get_node(node));
        let executor = coordinator.context("the coordinator stopped")?.executor;
        let records = executor.list_queries();
        let Some(record) =
            records.iter().find(|record| record.origin.process_id == session.get_process_id())
        else {
            continue;
        };
        let trace = executor.gather_trace(record, 0).await.context("a query has no trace")?;
        let messages = trace.list_path_steps().filter(|step| step.peer.is_some()).collect_vec();
        let explanation = record.planned.iter().flat_map(|planned| &planned.explanation);
        let steps = trace.steps.iter().map(|step| {
            format!("{}: {}", format_time(step.duration.unwrap_or(0)), trace.describe_step(step))
        });
        let describe_message = |step: &&PathStep| {
            let (time, byte_count) =
                (format_time(step.span.duration), step.byte_count.unwrap_or(0));
            let stage = step.stage.map(|stage| format!(", stage {stage}")).unwrap_or_default();
            format!("  from {}: {time}, {byte_count} bytes{stage}", trace.get_node_name(step.node))
        };
        let is_second_run = trace.get_last_attempt().is_some_and(|job| job.is_second_run);
        let lines = (explanation.flat_map(|plan| plan.lines.clone()))
            .chain(trace.format_lines())
            .chain(messages.iter().map(describe_message))
            .chain(steps);
        let limit_rounds = query.limit_seconds.map(|seconds| seconds / graph.get_round_seconds());
        let bound = query.bound_rounds.or(limit_rounds).unwrap_or(f64::NAN);
        ratios.push(rounds / bound);
        eprintln!(
            "Query {} on {}: {rounds:.1} rounds, bound {bound:.1}\n{}\n{}\n",
            query.id,
            query.node,
            query.sql,
            lines.format("\n")
        );
        samples.entry(query.shape.as_ref().unwrap_or(&query.class)).or_default().push([
            rounds,
            bound,
            messages.len() as f64,
            f64::from(u8::from(is_second_run)),
        ]);
    }
    println!(
        "| Shape | Runs | First run, rounds | Mean rounds | Mean bound | Mean messages on the critical path | Share run twice |"
    );
    println!("| --- | --: | --: | --: | --: | --: | --: |");
    for (shape, samples) in samples {
        let [rounds, bound, message_count, second_run_share] = [0, 1, 2, 3].map(|index| {
            samples.iter().map(|sample| sample[index]).sum::<f64>() / samples.len() as f64
        });
        println!(
            "| {shape} | {} | {:.1} | {rounds:.1} | {bound:.1} | {message_count:.1} | {second_run_share:.2} |",
            samples.len(),
            samples[0][0]
        );
    }
    ratios.sort_by(f64::total_cmp);
    if let Some(greatest) = ratios.last() {
        let [median, p90] = [50, 90].map(|percent| ratios[ratios.len() * percent / 100]);
        println!(
            "\nRounds over the bound: median {median:.2}, p90 {p90:.2}, greatest {greatest:.2}"
        );
    }
    Ok(())
}
