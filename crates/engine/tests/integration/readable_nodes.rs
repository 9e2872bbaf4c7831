//! Queries that select their fragments through `cutwise.nodes`.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::harness::{check_script, run_statement};

const SCHEMA: &str = "
    CREATE TABLE readings (meter_id INTEGER, kw BIGINT);
    CREATE TABLE meters (meter_id INTEGER, region TEXT) WITH (nodes = 's000');
    CREATE TABLE model (factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8)";
const NODE_COUNT: u16 = 10;

/// Starts a ring of `s000` to `s005` with the spurs `s006`, `s007` and `s008`, `s009`. Node `i` has
/// one reading of `2^i` kW, and a factor that doubles the odds of a storm.
async fn start_grid() -> TestCluster {
    let pairs = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 0), (2, 6), (6, 7), (4, 8), (8, 9)];
    let topology = Topology::from_pairs(NODE_COUNT.into(), &pairs).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for index in 0..NODE_COUNT {
        let text = format!(
            "INSERT INTO readings VALUES ({index}, 1 << {index});
             INSERT INTO model VALUES (1, '{{storm}}', '{{0}}', 1), (1, '{{storm}}', '{{1}}', 2)"
        );
        cluster.run_sql(NodeId(index), &text).await.unwrap();
    }
    let predicate = "cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)";
    let text = format!(
        "INSERT INTO meters SELECT id, 'north' FROM generate_series(0, 9) AS id;
         CREATE VIEW live_readings AS SELECT * FROM readings WHERE {predicate};
         CREATE VIEW current_readings AS SELECT * FROM readings
             WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE has_current_copy);
         CREATE VIEW live_model AS SELECT * FROM model WHERE {predicate}"
    );
    cluster.run_sql(NodeId(0), &text).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn every_form_of_the_node_list_prunes_a_disconnected_spur() {
    let cluster = start_grid().await;
    cluster.crash_node(NodeId(6));
    sleep(Duration::from_secs(3)).await;
    let mut session = cluster.open_session(NodeId(0));
    for source in [
        "live_readings",
        "readings WHERE cutwise_node = ANY (ARRAY(SELECT node FROM cutwise.nodes WHERE is_readable))",
        "readings WHERE cutwise_node NOT IN (SELECT node FROM cutwise.nodes WHERE NOT is_readable)",
        "readings JOIN cutwise.nodes ON node = cutwise_node WHERE is_readable",
        "cutwise.nodes LEFT JOIN readings ON node = cutwise_node WHERE is_readable",
        "readings WHERE EXISTS (SELECT FROM cutwise.nodes WHERE node = cutwise_node AND is_readable)",
    ] {
        let actual = run_statement(&mut session, &format!("SELECT sum(kw) FROM {source}")).await;
        assert_eq!(actual, "[831]", "{source}");
        assert_eq!(session.take_notices(), ["left out the unreadable nodes s006, s007"]);
    }
    let script = "0: SELECT sum(kw) FROM readings => 57P03 cutwise_node IN (SELECT node FROM cutwise.nodes WHERE has_current_copy)
        0: SELECT count(*) FROM readings LEFT JOIN cutwise.nodes ON node = cutwise_node AND is_readable => 57P03 s007
        0: SELECT * FROM marginals('model', ARRAY['storm']) => 57P03 s007";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn queries_over_views_stay_exact_while_spurs_fail_silently_and_return() {
    /// Each returns the sum of `2^i` over the included nodes.
    const QUERIES: [&str; 9] = [
        "SELECT sum(kw) FROM live_readings",
        "SELECT sum(DISTINCT kw) FROM live_readings",
        "SELECT sum(kw) FROM live_readings JOIN meters USING (meter_id) GROUP BY region",
        "SELECT sum(kw) FROM meters LEFT JOIN live_readings USING (meter_id)",
        "SELECT sum(a.kw) FROM live_readings a JOIN live_readings b USING (meter_id)",
        "SELECT sum(1 << meter_id) FROM meters WHERE meter_id IN (SELECT meter_id FROM live_readings)",
        "SELECT sum(peak) FROM (SELECT max(kw) AS peak FROM live_readings GROUP BY meter_id) peaks",
        "SELECT sum(kw) OVER (ORDER BY kw) FROM live_readings ORDER BY 1 DESC LIMIT 1",
        "SELECT sum(kw) FROM (SELECT * FROM live_readings UNION SELECT * FROM live_readings) merged",
    ];
    const ODDS_QUERY: &str = "SELECT round(probability / (1 - probability))
        FROM marginals('live_model', ARRAY['storm']) WHERE state = 1";
    let cluster = &start_grid().await;
    let check_query = async |text: &str| {
        let (mut session, start_time) = (cluster.open_session(NodeId(0)), Instant::now());
        let actual = run_statement(&mut session, text).await;
        assert!(
            start_time.elapsed() < Duration::from_secs(3),
            "{text}: {:?}",
            start_time.elapsed()
        );
        let notices = session.take_notices();
        let notice = notices.iter().find(|notice| notice.starts_with("left out"));
        let is_included =
            |index: &u16| notice.is_none_or(|notice| !notice.contains(&format!("s{index:03}")));
        let mask: u32 = (0..NODE_COUNT).filter(is_included).map(|index| 1 << index).sum();
        let expected = if text == ODDS_QUERY { 1 << mask.count_ones() } else { mask };
        assert_eq!(actual, format!("[{expected}]"), "{text}: {notices:?}");
        mask
    };
    let steps = [(6, true, 831), (8, true, 63), (6, false, 255), (8, false, 1023), (8, true, 255)];
    for (node, is_paused, expected_mask) in steps {
        cluster.get_pause_switch(NodeId(node)).set_paused(is_paused);
        for is_settled in [false, false, true] {
            let queries = QUERIES.into_iter().chain([ODDS_QUERY]).map(&check_query);
            let (masks, ()) =
                tokio::join!(futures::future::join_all(queries), sleep(Duration::from_secs(5)));
            assert!(!is_settled || masks == [expected_mask; 10], "{masks:?}");
        }
    }
}

/// `s000` has three neighbours. During a write, it loses all nodes but the one that is no candidate.
#[tokio::test(start_paused = true)]
async fn reachable_home_with_a_write_in_doubt_is_left_out() {
    let pairs = [(0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4), (4, 5), (5, 6), (6, 4)];
    let topology = Topology::from_pairs(7, &pairs).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    let candidates = cluster.genesis.get_candidates(NodeId(0));
    let reader = (1..4).map(NodeId).find(|node| !candidates.contains(node)).unwrap();
    let mut session = cluster.open_session(reader);
    session.run_sql("INSERT INTO readings VALUES (1, 5)").await.unwrap();
    // An entry is in doubt only if it was sent, which needs recent contact with a candidate.
    cluster.run_sql(NodeId(0), "INSERT INTO readings VALUES (0, 2)").await.unwrap();
    for &node in candidates.iter().chain(&[NodeId(4)]) {
        cluster.get_pause_switch(node).set_paused(true);
    }
    check_script(&cluster, "0: INSERT INTO readings VALUES (0, 1) => 40003").await;

    let start_time = Instant::now();
    let text = "SELECT sum(kw) FROM readings WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)";
    assert_eq!(run_statement(&mut session, text).await, "[5]");
    let notices = session.take_notices();
    assert!(notices.last().unwrap().contains("unreadable nodes s000"), "{notices:?}");
    assert!(start_time.elapsed() < Duration::from_secs(3), "{:?}", start_time.elapsed());
    let text =
        "SELECT sum(kw) FROM readings JOIN cutwise.nodes ON node = cutwise_node WHERE is_reachable";
    assert!(run_statement(&mut session, text).await.starts_with("57P03"));
}

#[tokio::test(start_paused = true)]
async fn statement_waits_while_no_node_is_readable() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    (0..2).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.start_node(NodeId(0)).await.unwrap();
    let text = "0: SELECT count(*) FROM readings WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)";
    check_script(&cluster, &format!("{text} => 57P03 fragments of readings on s000, s001")).await;
    cluster.start_node(NodeId(1)).await.unwrap();
    check_script(&cluster, &format!("{text} => [0]")).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_node_with_a_write_in_doubt_refuses_only_the_written_table() {
    let cluster = start_grid().await;
    cluster.run_sql(NodeId(3), "INSERT INTO readings VALUES (3, 2)").await.unwrap();
    cluster.network.isolate_node(NodeId(3));
    let script = "
        3: INSERT INTO readings VALUES (3, 1) => 40003
        3: SELECT count(*) FROM live_model => [2]
        3: SELECT count(*) FROM live_readings => 57P03 no node is readable";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(5)).await;
    check_script(&cluster, "3: SELECT count(*) FROM live_readings => [12]").await;
}

#[tokio::test(start_paused = true)]
async fn write_after_an_isolation_is_not_in_doubt_on_a_busy_node() {
    for delay_ms in [25, 100, 200, 450] {
        let cluster = start_grid().await;
        sleep(Duration::from_secs(3)).await;
        let repeat_statement = async |node, text| {
            for _ in 0..20 {
                cluster.run_sql(NodeId(node), text).await.unwrap();
            }
        };
        tokio::join!(
            repeat_statement(3, "INSERT INTO readings VALUES (3, 2)"),
            repeat_statement(7, "SELECT count(*) FROM readings")
        );
        cluster.network.isolate_node(NodeId(3));
        sleep(Duration::from_millis(delay_ms)).await;
        let script = "3: INSERT INTO readings VALUES (3, 1) => 40003
            3: SELECT count(*) FROM live_readings => [21]";
        check_script(&cluster, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn notice_names_more_nodes_than_an_error_does() {
    let pairs = Vec::from_iter((1..53).map(|index| (index / 2, index)));
    let topology = Topology::from_pairs(53, &pairs).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    cluster.network.isolate_node(NodeId(0));
    sleep(Duration::from_secs(3)).await;
    let mut session = cluster.open_session(NodeId(0));
    let query = "SELECT count(*) FROM readings
        WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)";
    assert_eq!(run_statement(&mut session, query).await, "[0]");
    let names = Vec::from_iter((1..53).map(|index| format!("s{index:03}"))).join(", ");
    assert_eq!(session.take_notices(), [format!("left out the unreadable nodes {names}")]);
}

#[tokio::test(start_paused = true)]
async fn routed_statement_starts_again_when_a_selected_node_fails() {
    let cluster = &start_grid().await;
    let update = |home| {
        format!(
            "UPDATE readings SET meter_id = (SELECT sum(kw) FROM live_readings)
             WHERE cutwise_node = '{home}' AND kw < 1024 RETURNING meter_id"
        )
    };
    let begin = "BEGIN; INSERT INTO readings (cutwise_node, kw) VALUES ('s001', 1024)";
    let cases = [
        (begin, "SELECT sum(kw) FROM live_readings".into(), "[1855]"),
        (begin, update("s001"), "[1855]"),
        ("", update("s003"), "[831]"),
    ];
    let checks = cases.map(async |(setup, statement, expected): (_, String, _)| {
        let (mut session, start_time) = (cluster.open_session(NodeId(0)), Instant::now());
        session.run_sql(setup).await.unwrap();
        tokio::time::sleep_until(start_time + Duration::from_secs(1)).await;
        cluster.get_pause_switch(NodeId(6)).set_paused(true);
        assert_eq!(run_statement(&mut session, &statement).await, expected);
        assert!(start_time.elapsed() < Duration::from_secs(5));
        assert!(session.take_notices().concat().contains("unreadable nodes s006, s007"));
        session.run_sql("COMMIT").await.unwrap();
    });
    futures::future::join_all(checks).await;
    check_script(cluster, "0: SELECT count(*), sum(kw) FROM live_readings => [10|2879]").await;
}

/// The replicas of `s000` answer for it. `s007` and its only replica `s006` are behind `s002`.
#[tokio::test(start_paused = true)]
async fn current_copy_includes_the_homes_that_replicas_answer_for() {
    let cluster = start_grid().await;
    sleep(Duration::from_secs(3)).await;
    cluster.crash_node(NodeId(0));
    sleep(Duration::from_secs(30)).await;
    let script = "3: SELECT node FROM cutwise.nodes WHERE has_current_copy <> is_readable => [s000]
        3: SELECT sum(kw) FROM current_readings => [1023]
        3: SELECT sum(kw) FROM live_readings => [1022]";
    check_script(&cluster, script).await;

    cluster.crash_node(NodeId(6));
    sleep(Duration::from_secs(3)).await;
    let mut session = cluster.open_session(NodeId(3));
    for source in [
        "current_readings",
        "readings WHERE cutwise_node NOT IN (SELECT node FROM cutwise.nodes WHERE NOT has_current_copy)",
        "readings JOIN cutwise.nodes ON node = cutwise_node WHERE has_current_copy",
    ] {
        let actual = run_statement(&mut session, &format!("SELECT sum(kw) FROM {source}")).await;
        assert_eq!(actual, "[831]", "{source}");
        assert_eq!(
            session.take_notices().last().unwrap(),
            "left out the unreadable nodes s006, s007"
        );
    }
}

/// After a blackout, the replicas of a home that stays off are reachable, but may be old.
#[tokio::test(start_paused = true)]
async fn restored_replicas_are_no_current_copy() {
    let cluster = start_grid().await;
    sleep(Duration::from_secs(3)).await;
    [8, 9].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    let disk = cluster.get_disk(NodeId(8));
    disk.restore_image(disk.take_image());
    cluster.start_node(NodeId(8)).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let script =
        "0: SELECT node FROM cutwise.nodes WHERE NOT has_current_copy ORDER BY 1 => [s008, s009]
        0: SELECT count(*) FROM (SELECT * FROM cutwise.nodes) nodes WHERE has_current_copy => [8]";
    check_script(&cluster, script).await;
    let (mut session, start_time) = (cluster.open_session(NodeId(0)), Instant::now());
    assert_eq!(run_statement(&mut session, "SELECT sum(kw) FROM current_readings").await, "[255]");
    assert_eq!(session.take_notices(), ["left out the unreadable nodes s008, s009"]);
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());

    // Later statements do not wait for their own pins to fail.
    sleep(Duration::from_secs(1)).await;
    let start_time = Instant::now();
    assert_eq!(run_statement(&mut session, "SELECT sum(kw) FROM current_readings").await, "[255]");
    assert!(start_time.elapsed() < Duration::from_millis(200), "{:?}", start_time.elapsed());
    cluster.start_node(NodeId(9)).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(run_statement(&mut session, "SELECT sum(kw) FROM current_readings").await, "[1023]");
}

#[tokio::test(start_paused = true)]
async fn routed_statement_keeps_a_failed_home_that_has_a_current_copy() {
    let cluster = start_grid().await;
    sleep(Duration::from_secs(3)).await;
    cluster.get_pause_switch(NodeId(9)).set_paused(true);
    let script = "0: UPDATE readings SET meter_id = (SELECT sum(kw) FROM current_readings) WHERE cutwise_node = 's003' RETURNING meter_id => [1023]";
    check_script(&cluster, script).await;

    sleep(Duration::from_secs(3)).await;
    let mut session = cluster.open_session(NodeId(0));
    for (source, expected, expected_notice) in [
        ("current_readings", "[1023]", None),
        ("live_readings", "[511]", Some("left out")),
        (
            "readings WHERE kw < 0 OR cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)",
            "[511]",
            Some("a condition on cutwise.nodes may have left out"),
        ),
    ] {
        for home in ["s000", "s003"] {
            let text = format!(
                "UPDATE readings SET meter_id = (SELECT sum(kw) FROM {source}) WHERE cutwise_node = '{home}' RETURNING meter_id"
            );
            assert_eq!(run_statement(&mut session, &text).await, expected);
            let mut notices = session.take_notices();
            notices.retain(|notice| notice.contains("left out"));
            let expected =
                expected_notice.map(|cause| format!("{cause} the unreadable nodes s009"));
            assert_eq!(notices, Vec::from_iter(expected), "{text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn periodic_write_needs_one_round_trip_and_is_not_sent_after_an_isolation() {
    const TEXT: &str = "INSERT INTO readings VALUES (3, 2)";
    for lead_time_ms in [25, 100, 450] {
        let cluster = start_grid().await;
        let (start_time, mut latencies) = (Instant::now(), Vec::new());
        for index in 3..9 {
            let time = start_time + Duration::from_secs(index);
            tokio::time::sleep_until(time).await;
            cluster.run_sql(NodeId(3), TEXT).await.unwrap();
            latencies.push(time.elapsed());
        }
        assert!(latencies[5] + Duration::from_millis(5) < latencies[0], "{latencies:?}");
        tokio::time::sleep_until(start_time + Duration::from_millis(9_000 - lead_time_ms)).await;
        cluster.network.isolate_node(NodeId(3));
        sleep(Duration::from_millis(lead_time_ms)).await;
        let script = format!("3: {TEXT} => 40003\n3: SELECT count(*) FROM live_readings => [7]");
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn condition_that_does_not_prune_names_the_unreadable_nodes() {
    let cluster = start_grid().await;
    cluster.crash_node(NodeId(9));
    sleep(Duration::from_secs(3)).await;
    let mut session = cluster.open_session(NodeId(0));
    let notice = "a condition on cutwise.nodes may have left out the unreadable nodes s009";
    for (column, expected, has_notice) in
        [("is_readable", "[511]", true), ("has_current_copy", "[1023]", false)]
    {
        let condition = format!("cutwise_node IN (SELECT node FROM cutwise.nodes WHERE {column})");
        for query in [
            format!("SELECT sum(kw) FROM readings WHERE {condition} OR kw < 0"),
            format!("SELECT sum(kw) FILTER (WHERE {condition}) FROM readings"),
        ] {
            assert_eq!(run_statement(&mut session, &query).await, expected, "{query}");
            assert_eq!(session.take_notices().contains(&notice.to_owned()), has_notice, "{query}");
        }
    }
}

const SPOKE_COUNT: usize = 14;

/// Returns a clique of nine nodes, whose node 0 has spokes of two nodes that are off. Also returns the
/// first node of each spoke, which cannot reconcile without the second.
async fn start_with_dead_spokes() -> (TestCluster, impl Iterator<Item = usize>) {
    let first_nodes = (0..SPOKE_COUNT).map(|spoke| 9 + 2 * spoke);
    let core_pairs = (0..9).flat_map(|right| (0..right).map(move |left| (left, right)));
    let spoke_pairs = first_nodes.clone().flat_map(|first| [(0, first), (first, first + 1)]);
    let pairs = Vec::from_iter(core_pairs.chain(spoke_pairs));
    let topology = Topology::from_pairs(9 + 2 * SPOKE_COUNT, &pairs).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    cluster.run_sql(NodeId(1), "INSERT INTO readings VALUES (1, 7)").await.unwrap();
    sleep(Duration::from_secs(5)).await;
    (9..9 + 2 * SPOKE_COUNT).for_each(|index| cluster.crash_node(NodeId(index as u16)));
    sleep(Duration::from_secs(15)).await;
    (cluster, first_nodes)
}

async fn measure_query_of_current_copies(cluster: &TestCluster) -> Duration {
    let query = "SELECT sum(kw) FROM readings
        WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE has_current_copy)";
    let start_time = Instant::now();
    assert_eq!(cluster.run_sql(NodeId(1), query).await.unwrap().format_rows(), ["7"]);
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn query_of_the_current_copies_ends_while_nodes_keep_restarting_without_their_candidates() {
    let (cluster, first_nodes) = start_with_dead_spokes().await;
    let restart_nodes = async {
        for index in first_nodes {
            cluster.start_node(NodeId(index as u16)).await.unwrap();
            sleep(Duration::from_millis(400)).await;
        }
    };
    let run_query = async {
        sleep(Duration::from_millis(700)).await;
        measure_query_of_current_copies(&cluster).await
    };
    let ((), elapsed) = tokio::join!(restart_nodes, run_query);
    assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn query_of_the_current_copies_finds_all_unavailable_homes_at_once() {
    let (cluster, first_nodes) = start_with_dead_spokes().await;
    for index in first_nodes {
        cluster.start_node(NodeId(index as u16)).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    let elapsed = measure_query_of_current_copies(&cluster).await;
    assert!(elapsed < Duration::from_secs(1), "{elapsed:?}");
}
