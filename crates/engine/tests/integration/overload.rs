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
const ROW_COUNT: usize = 3000;

/// The row count or the SQLSTATE of a query, and its latency.
type Outcome = (Result<usize, String>, Duration);

async fn start_filled_cluster() -> TestCluster {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    let rows: Vec<_> =
        (0..ROW_COUNT as u64).map(|index| format!("({})", mix_bits(index) >> 1)).collect();
    let insert = format!("INSERT INTO samples VALUES {}; ANALYZE", rows.join(","));
    assert_eq!(run_statement(&mut cluster.open_session(NodeId(1)), &insert).await, "ANALYZE");
    cluster
}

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
    let cluster = start_filled_cluster().await;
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

/// The analyst's 32 sessions keep the home's links full with results of half the operator's size.
#[tokio::test(start_paused = true)]
async fn a_stream_of_smaller_queries_leaves_another_role_its_share() {
    let cluster = start_filled_cluster().await;
    let script = "0: CREATE ROLE analyst PASSWORD 'password of analyst' READONLY => CREATE ROLE";
    check_script(&cluster, script).await;
    let measure_query = async |priority: &str| {
        let (mut session, start_time) = (cluster.open_session(NodeId(0)), Instant::now());
        session.run_sql(&format!("SET cutwise.priority = {priority}; {QUERY}")).await.unwrap();
        start_time.elapsed().as_secs_f64()
    };
    let lone_seconds = measure_query("normal").await;
    let mut clients = JoinSet::new();
    for _ in 0..32 {
        let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("analyst");
        clients.spawn(async move {
            while session.run_sql(&format!("{QUERY} WHERE value % 2 = 0")).await.is_ok() {}
        });
    }
    sleep(Duration::from_secs(3)).await;
    for (priority, max_ratio) in [("normal", 2.5), ("high", 1.5)].repeat(3) {
        let seconds = measure_query(priority).await;
        assert!(
            seconds < max_ratio * lone_seconds,
            "{priority}: {seconds} s, {lone_seconds} s alone"
        );
    }
    assert!(clients.try_join_next().is_none(), "a query of the analyst failed");
}

#[tokio::test(start_paused = true)]
async fn queries_that_wait_for_a_fragment_leave_their_slots_to_others() {
    let configure = |config: &mut NodeConfig| config.admission_limits.max_query_count = 8;
    let schema = format!("{SCHEMA}; CREATE TABLE notes (id INTEGER) WITH (nodes = 's000')");
    let cluster = TestCluster::start_with(build_ring(), &schema, 1, configure).await.unwrap();
    [1, 2, 3].into_iter().for_each(|node| cluster.crash_node(NodeId(node)));
    sleep(Duration::from_secs(10)).await;
    let waiting_queries = submit_queries(&cluster, &[0], 50, Duration::from_millis(20)).await;
    check_script(&cluster, "0: SELECT count(*) FROM notes => [0]").await;
    assert!(
        waiting_queries.join_all().await.iter().all(|(result, _)| *result == Err("57P03".into()))
    );
}

#[tokio::test(start_paused = true)]
async fn only_an_administrator_raises_a_priority_or_a_connection_limit() {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    check_script(
        &cluster,
        "0: CREATE ROLE analyst PASSWORD 'password of analyst' CONNECTION LIMIT 1 => CREATE ROLE
         0@analyst: SET cutwise.priority = high => 42501 above normal
         0@analyst: SET cutwise.priority = urgent => 22023 low, normal, high
         0@analyst: SET cutwise.priority = low => SET
         0@analyst: ALTER ROLE analyst SET cutwise.priority = high => 42501
         0@analyst: ALTER ROLE analyst CONNECTION LIMIT 5 => 42501
         0: ALTER ROLE analyst SET cutwise.priority = 'high' => ALTER ROLE
         0@analyst: SET cutwise.priority = high => SET
         0: ALTER ROLE analyst RESET ALL => ALTER ROLE
         0: ALTER ROLE analyst CONNECTION LIMIT -2 => 22023 invalid connection limit
         0: SELECT rolconnlimit, rolconfig IS NULL FROM pg_roles WHERE rolname = 'analyst' => [1|t]",
    )
    .await;
    let connect = || {
        let session = cluster.get_node(NodeId(0)).unwrap().open_session("analyst");
        session.check_connection_limit().map(|()| {
            session.set_client_address([127, 0, 0, 1].into());
            session
        })
    };
    let session = connect().unwrap();
    assert_eq!(connect().err().unwrap().state.as_str(), "53300");
    drop(session);
    let _session = connect().unwrap();
    check_script(&cluster, "0: ALTER ROLE analyst CONNECTION LIMIT -1 => ALTER ROLE").await;
    connect().unwrap();
}
