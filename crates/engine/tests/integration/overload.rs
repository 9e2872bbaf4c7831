//! Admission control. The clock is paused, so every duration is link time and is reproducible.

use std::time::Duration;

use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_types::{NodeId, mix_bits};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::harness::{build_ring, check_script, run_statement};

const SCHEMA: &str = "CREATE TABLE samples (value BIGINT) WITH (nodes = 's001')";
/// A cached or shared result would put no load on the links.
const QUERY: &str =
    "SET cutwise.content_cache = off; SET cutwise.query_sharing = off; SELECT value FROM samples";

/// The row count or the SQLSTATE of a query, and its latency.
type Outcome = (Result<usize, String>, Duration);

async fn submit_queries(
    cluster: &TestCluster,
    nodes: &[u16],
    count: usize,
    interval: Duration,
) -> JoinSet<Outcome> {
    let mut clients = JoinSet::new();
    for &node in nodes.iter().cycle().take(count) {
        let (mut session, start_time) = (cluster.open_session(NodeId(node)), Instant::now());
        clients.spawn(async move {
            let result = session.run_sql(QUERY).await;
            let row_count = result.map(|result| result.format_rows().len());
            (row_count.map_err(|error| format!("{:?}", error.state)), start_time.elapsed())
        });
        if !interval.is_zero() {
            sleep(interval).await;
        }
    }
    clients
}

#[tokio::test(start_paused = true)]
async fn only_queries_above_the_limit_of_a_node_are_refused() {
    let configure = |config: &mut NodeConfig| config.admission_limits.max_query_count = 48;
    let cluster = TestCluster::start_with(build_ring(), SCHEMA, 1, configure).await.unwrap();
    let outcomes = submit_queries(&cluster, &[0], 53, Duration::ZERO).await.join_all().await;
    let count_outcomes =
        |expected| outcomes.iter().filter(|(result, _)| *result == expected).count();
    assert_eq!((count_outcomes(Ok(0)), count_outcomes(Err("53000".into()))), (48, 5));
    check_script(&cluster, "0: SELECT count(*) FROM samples => [0]").await;
}

/// A result has 23 kB, so the two links of the table's home carry about 20 queries a second.
#[tokio::test(start_paused = true)]
async fn ten_times_peak_load_is_refused_in_part_and_latency_recovers_after_it() {
    const ROW_COUNT: usize = 3000;
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    let rows: Vec<_> =
        (0..ROW_COUNT as u64).map(|index| format!("({})", mix_bits(index) >> 1)).collect();
    let insert = format!("INSERT INTO samples VALUES {}; ANALYZE", rows.join(","));
    assert_eq!(run_statement(&mut cluster.open_session(NodeId(1)), &insert).await, "ANALYZE");

    let overload = submit_queries(&cluster, &[0, 2, 3], 750, Duration::from_millis(20)).await;
    let transition = submit_queries(&cluster, &[0, 2, 3], 25, Duration::from_millis(200)).await;
    let recovered = submit_queries(&cluster, &[0, 2, 3], 25, Duration::from_millis(200)).await;

    let (answered, refused): (Vec<_>, Vec<_>) =
        overload.join_all().await.into_iter().partition(|(result, _)| *result == Ok(ROW_COUNT));
    assert!(answered.len() > 250 && refused.len() > 250, "{} answers", answered.len());
    for (result, latency) in refused {
        assert!(
            result == Err("53000".into()) && latency.as_millis() < 1100,
            "{result:?} {latency:?}"
        );
    }
    transition.join_all().await;
    for (result, latency) in recovered.join_all().await {
        assert!(result == Ok(ROW_COUNT) && latency.as_millis() < 300, "{result:?} {latency:?}");
    }
}
