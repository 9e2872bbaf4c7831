//! The background work that precedes a query of a factor model.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::Disk;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::{check_script, start_cluster};

const CREATE_MODEL: &str = r#"0: CREATE TABLE "Risk" (factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8) => CREATE TABLE"#;
const QUERY: &str =
    r#"2: SELECT probability FROM marginals('"Risk"', ARRAY['v0']) WHERE state = 1 => [0.5]"#;
const SETTLING_TIME: Duration = Duration::from_secs(30);

/// Inserts the factors of a chain whose numbers are `first`, `first + step`, ... up to `last`. Each is
/// unchanged when its states are flipped.
fn format_insertion(node: usize, (first, last, step): (usize, usize, usize)) -> String {
    format!(
        r#"{node}: INSERT INTO "Risk" SELECT i, ARRAY['v' || i, 'v' || (i + 1)], ARRAY[s / 2, s % 2], CASE s / 2 WHEN s % 2 THEN 1 ELSE sqrt(i + 2) END FROM generate_series({first}, {last}, {step}) AS i, generate_series(0, 3) AS s => INSERT 0 {}"#,
        4 * ((last - first) / step + 1)
    )
}

async fn measure_sent_bytes(cluster: &TestCluster, work: impl Future<Output = ()>) -> u64 {
    let count_bytes = || -> u64 {
        let nodes = (0..4).filter_map(|node| cluster.get_node(NodeId(node)));
        nodes.flat_map(|node| node.mesh.list_link_statistics()).map(|link| link.sent_bytes).sum()
    };
    let initial_bytes = count_bytes();
    work.await;
    count_bytes() - initial_bytes
}

/// Every variable is shared, so the residuals have tens of kilobytes.
#[tokio::test(start_paused = true)]
async fn residuals_are_exchanged_after_a_load_an_update_and_a_restart() {
    const MAX_QUERY_BYTES: u64 = 5000;
    let cluster = start_cluster().await;
    check_script(&cluster, CREATE_MODEL).await;
    for node in 0..4 {
        check_script(&cluster, &format_insertion(node, (node, 3999, 4))).await;
    }
    let measure_query = || measure_sent_bytes(&cluster, check_script(&cluster, QUERY));
    sleep(SETTLING_TIME).await;
    assert!(measure_query().await < MAX_QUERY_BYTES);

    let format_update = |node| {
        format!(
            r#"{node}: UPDATE "Risk" SET weight = weight * 1.1 WHERE cutwise_node = current_node() => UPDATE 4000"#
        )
    };
    let update_all =
        async || check_script(&cluster, &[0, 1, 2, 3].map(format_update).join("\n")).await;
    update_all().await;
    assert!(measure_query().await > 4 * MAX_QUERY_BYTES, "no exchange has run yet");
    update_all().await;
    sleep(SETTLING_TIME).await;
    assert!(measure_query().await < MAX_QUERY_BYTES);

    for node in [NodeId(0), NodeId(3)] {
        cluster.crash_node(node);
        cluster.start_node(node).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert!(measure_query().await < MAX_QUERY_BYTES, "after a restart of {node:?}");
    }
    let logged_counts =
        (0..4).map(|node| cluster.get_node(NodeId(node)).unwrap().executor.list_queries().len());
    assert_eq!(logged_counts.sum::<usize>(), 5, "an exchange is no query of a client");
}

#[tokio::test(start_paused = true)]
async fn a_replica_answers_for_its_crashed_home_from_sections_that_it_has_built_before() {
    let cluster = start_cluster().await;
    check_script(&cluster, CREATE_MODEL).await;
    check_script(&cluster, &format_insertion(1, (0, 4999, 1))).await;
    sleep(SETTLING_TIME).await;
    let list_section_files = || {
        let names = [0, 2].map(|node| cluster.get_disk(NodeId(node)).list_files().unwrap());
        names.map(|names| {
            Vec::from_iter(names.into_iter().filter(|name| name.ends_with(".sections")))
        })
    };
    let files = list_section_files();
    assert_eq!(files.concat().len(), 1, "{files:?}");
    cluster.crash_node(NodeId(1));
    check_script(&cluster, QUERY).await;
    assert_eq!(list_section_files(), files);
}
