//! Replays the panels of a full-size bundle at three control centres, beside its writes.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use cutwise_engine::TestCluster;
use cutwise_types::{NodeId, SqlState};
use cutwise_workload::bundle::{QUERIES_FILE, Query, WRITES_FILE, read_records};
use futures::future::try_join_all;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::query_load::compute_percentiles;
use crate::trips::{WRITE_LEAD_TIME, check_answer, run_writes, start_cluster};

const CENTRE_COUNT: usize = 3;
const SCREEN_COUNT: usize = 50;
const PANEL_COUNT: usize = 10;
const REFRESH_COUNT: usize = 3;
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The statements of screens that refresh together arrive within this time.
const REFRESH_SPREAD: Duration = Duration::from_millis(100);
const PLANNING_COUNT: usize = 10;
/// 6,000 a minute.
const DISTINCT_QUERY_COUNT: usize = 500;

struct Arrival<'a> {
    query: &'a Query,
    node: NodeId,
    offset: Duration,
    /// Statements with different values have different texts and equal answers.
    shift: usize,
}

/// Runs each scenario once with each of `settings`, which are `SET` statements.
pub async fn measure_screens(bundle: &Path, settings: &[&str]) -> Result<()> {
    let cluster = start_cluster(bundle).await?;
    let queries: Vec<Query> = read_records(&bundle.join(QUERIES_FILE))?;
    tokio::select! {
        biased;
        result = run_scenarios(&cluster, &queries, settings) => result,
        result = run_writes(&cluster, read_records(&bundle.join(WRITES_FILE))?) => result,
    }
}

async fn run_scenarios(cluster: &TestCluster, queries: &[Query], settings: &[&str]) -> Result<()> {
    let panels = queries.iter().filter(|query| matches!(&*query.class, "recent" | "panel"));
    let panels =
        BTreeMap::from_iter(panels.map(|query| (&query.shape, query))).into_values().collect_vec();
    let counts = queries.iter().map(|query| &query.node).counts();
    let names = counts.into_iter().sorted_by_key(|&(name, count)| (usize::MAX - count, name));
    let centres = names.filter_map(|(name, _)| cluster.genesis.topology.find_node(name));
    let centres = centres.take(CENTRE_COUNT).collect_vec();
    sleep(WRITE_LEAD_TIME).await;
    measure_planning(cluster, &panels, centres[0]).await?;
    println!(
        "| Settings | Scenario | Refused | p50 | p99 | All links, MB | Busiest link, kB | Frames | Wall time |"
    );
    println!("| --- | --- | --: | --: | --: | --: | --: | --: | --: |");
    let mut shifts = 1..;
    for settings in if settings.is_empty() { &[""] } else { settings } {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        run_arrivals(cluster, settings, "No queries", Vec::new()).await?;
        for screen_count in [SCREEN_COUNT; REFRESH_COUNT].into_iter().chain([1]) {
            let (mut arrivals, shift) = (Vec::new(), shifts.next().unwrap_or_default());
            for screen in 0..screen_count {
                let (node, offset) =
                    (centres[screen % centres.len()], REFRESH_SPREAD.mul_f64(random.random()));
                let queries =
                    panels.sample(&mut ChaCha8Rng::seed_from_u64(screen as u64), PANEL_COUNT);
                arrivals.extend(queries.map(|query| Arrival { query, node, offset, shift }));
            }
            run_arrivals(cluster, settings, &format!("{screen_count} screens"), arrivals).await?;
        }
        let arrivals = (0..DISTINCT_QUERY_COUNT).zip(&mut shifts).map(|(number, shift)| Arrival {
            query: panels[random.random_range(0..panels.len())],
            node: centres[number % centres.len()],
            offset: REFRESH_INTERVAL.mul_f64(random.random()),
            shift,
        });
        run_arrivals(cluster, settings, "Distinct queries", arrivals.collect()).await?;
    }
    Ok(())
}

/// Prints the CPU time of binding and planning a panel without the plan cache.
async fn measure_planning(cluster: &TestCluster, panels: &[&Query], node: NodeId) -> Result<()> {
    let mut times = Vec::new();
    for query in panels {
        let (text, mut least_time) =
            (format!("SET cutwise.sizing_pass = off; EXPLAIN {}", query.sql), Duration::MAX);
        for _ in 0..PLANNING_COUNT {
            let start_time = std::time::Instant::now();
            cluster.run_sql(node, &text).await?;
            least_time = least_time.min(start_time.elapsed());
        }
        times.push((least_time, query.shape.as_deref().unwrap_or_default()));
    }
    times.sort();
    let (total_time, median) =
        (times.iter().map(|pair| pair.0).sum::<Duration>(), times[times.len() / 2].0);
    let slowest = times.iter().rev().take(5).map(|(time, shape)| format!("{shape} {time:.1?}"));
    println!(
        "Planning: {total_time:.0?} in all, {median:.1?} in the median; {}\n",
        slowest.format(", ")
    );
    Ok(())
}

/// Subtracts under a millisecond from each timestamp. Stored times are whole milliseconds, and the
/// queries compare them only by `>=` and `<`.
fn shift_timestamps(sql: &str, shift: usize) -> String {
    let mut parts = sql.split("TIMESTAMP '");
    let prefix = parts.next().unwrap_or_default().to_owned();
    parts.filter_map(|part| part.split_once('\'')).fold(prefix, |text, (time, rest)| {
        let microseconds = 1 + shift % 999;
        format!("{text}(TIMESTAMP '{time}' - INTERVAL '{microseconds} microseconds'){rest}")
    })
}

/// Returns the bytes and the frames that each direction of each link has sent.
fn list_link_counters(cluster: &TestCluster) -> Vec<[u64; 2]> {
    let nodes = cluster.genesis.topology.list_nodes();
    let nodes = nodes.iter().filter_map(|node| cluster.get_node(node));
    let links = nodes.flat_map(|node| node.mesh.list_link_statistics());
    links.map(|link| [link.sent_bytes, link.sent_frames]).collect()
}

/// Returns `None` if the log of `node` no longer has the session's query.
fn has_cached_plan(cluster: &TestCluster, node: NodeId, process_id: i32) -> Option<bool> {
    let records = cluster.get_node(node)?.executor.list_queries();
    let record = records.iter().find(|record| record.origin.process_id == process_id)?;
    Some(record.planned.as_ref()?.explanation.as_ref()?.lines.last()?.starts_with("Reused"))
}

/// Prints one row. Takes at least `REFRESH_INTERVAL`.
async fn run_arrivals(
    cluster: &TestCluster,
    settings: &str,
    name: &str,
    arrivals: Vec<Arrival<'_>>,
) -> Result<()> {
    let (start_counters, start_time) = (list_link_counters(cluster), Instant::now());
    let wall_time = std::time::Instant::now();
    let time_query = async |Arrival { query, node, offset, shift }: Arrival| {
        let mut session = cluster.open_session(node);
        if !settings.is_empty() {
            session.run_sql(settings).await?;
        }
        sleep_until(start_time + offset).await;
        match session.run_sql(&shift_timestamps(&query.sql, shift)).await {
            Err(error) if error.state == SqlState::OVERLOADED => return Ok(None),
            result => check_answer(query, &result?.rows.context("a query has no rows")?)?,
        }
        let latency = start_time.elapsed() - offset;
        let is_cached = has_cached_plan(cluster, node, session.get_process_id());
        tracing::debug!(shape = query.shape, ?node, ?latency, is_cached, "answered");
        anyhow::Ok(Some(latency))
    };
    let outcomes = try_join_all(arrivals.into_iter().map(time_query)).await?;
    sleep_until(start_time + REFRESH_INTERVAL).await;
    let latencies = outcomes.iter().flatten().copied().collect_vec();
    let refused_count = outcomes.len() - latencies.len();
    let [median, p99] =
        if latencies.is_empty() { [Duration::ZERO; 2] } else { compute_percentiles(latencies) };
    let end_counters = list_link_counters(cluster);
    let [bytes, frames] = [0, 1].map(|index| {
        end_counters.iter().zip(&start_counters).map(move |(end, start)| end[index] - start[index])
    });
    println!(
        "| {settings} | {name} | {refused_count} | {median:.0?} | {p99:.0?} | {:.1} | {} | {} | {:.1?} |",
        bytes.clone().sum::<u64>() as f64 / 1e6,
        bytes.max().unwrap_or(0) / 1000,
        frames.sum::<u64>(),
        wall_time.elapsed()
    );
    Ok(())
}
