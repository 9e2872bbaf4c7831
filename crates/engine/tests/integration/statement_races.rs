//! Statements that race with another session's commit, at every offset in time.

use std::time::Duration;

use cutwise_engine::{Session, TestCluster};
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::{run_statement, start_cluster};

async fn run_after(delay_ms: u64, session: &mut Session, text: &str) -> String {
    sleep(Duration::from_millis(delay_ms)).await;
    run_statement(session, text).await
}

fn open_sessions(cluster: &TestCluster, nodes: [u16; 2]) -> [Session; 2] {
    nodes.map(|node| cluster.open_session(NodeId(node)))
}

#[tokio::test(start_paused = true)]
async fn truncate_of_two_tables_removes_all_or_none_of_a_transaction() {
    let cluster = start_cluster().await;
    let [mut truncater, mut writer] = open_sessions(&cluster, [1, 1]);
    for (index, delay_ms) in (0..40).step_by(2).enumerate() {
        // The `TRUNCATE` waits for the first write, during which the second one may begin.
        let first_write = cluster.run_sql(NodeId(1), "INSERT INTO regions VALUES ('first')");
        let request = format!(
            "INSERT INTO counters VALUES ({index}); INSERT INTO regions VALUES ('{index}')"
        );
        let (_, truncation, _) = tokio::join!(
            first_write,
            run_after(
                1,
                &mut truncater,
                "BEGIN; SET LOCAL cutwise.scope = 'local'; TRUNCATE counters, regions; COMMIT"
            ),
            run_after(delay_ms, &mut writer, &request),
        );
        assert_eq!(truncation, "COMMIT");
        assert_eq!(
            run_statement(&mut writer, "SELECT id FROM counters").await,
            run_statement(&mut writer, "SELECT name FROM regions WHERE name <> 'first'").await,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn query_in_a_block_is_bound_again_after_concurrent_ddl() {
    for mode in ["", "ISOLATION LEVEL REPEATABLE READ READ ONLY"] {
        let cluster = start_cluster().await;
        let [mut reader, mut writer] = open_sessions(&cluster, [2, 0]);
        for delay_ms in (0..120).step_by(4) {
            let query = format!("BEGIN {mode}; SELECT count(*) FROM counters");
            let change = format!("ALTER TABLE counters ADD COLUMN c{delay_ms} INTEGER");
            let results = tokio::join!(
                run_after(delay_ms, &mut reader, &query),
                run_statement(&mut writer, &change)
            );
            assert_eq!(results, ("[0]".into(), "ALTER TABLE".into()));
            reader.run_sql("COMMIT").await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_drop_remembers_the_empty_copy_before_it() {
    let cluster = start_cluster().await;
    let [mut mover, mut writer] = open_sessions(&cluster, [0, 1]);
    let request = "INSERT INTO counters (cutwise_node, id) \
        SELECT cutwise_node, length(name) FROM regions; DROP TABLE regions";
    mover.run_sql("TABLE regions").await.unwrap();
    let (drop, insertion) = tokio::join!(
        run_statement(&mut mover, request),
        run_after(20, &mut writer, "INSERT INTO regions VALUES ('north')"),
    );
    assert_eq!(insertion, "INSERT 0 1");
    assert!(drop.starts_with("40001"), "{drop}");
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_routed_insert_copies_only_confirmed_rows() {
    let links = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)];
    let schema =
        "CREATE TABLE source (id INTEGER) WITH (nodes = 's000'); CREATE TABLE target (id INTEGER)";
    let topology = Topology::from_pairs(4, &links).unwrap();
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    let candidates = cluster.genesis.get_candidates(NodeId(0));
    let home = (1..4).find(|&index| !candidates.contains(&NodeId(index))).unwrap();
    let [mut copier, mut writer] = open_sessions(&cluster, [0, 0]);
    let request = format!(
        "INSERT INTO target (cutwise_node, id) SELECT 's00{home}', count(*) FROM source RETURNING id"
    );
    // The statement is bound, and is not polled again until its target has changed.
    let mut copy = Box::pin(run_statement(&mut copier, &request));
    timeout(Duration::from_millis(1), &mut copy).await.unwrap_err();
    cluster.run_sql(NodeId(0), "ALTER TABLE target ADD COLUMN note TEXT").await.unwrap();
    for &candidate in candidates {
        cluster.network.add_delay(NodeId(0), candidate, Duration::from_millis(200));
    }
    let compare_counts = async {
        sleep(Duration::from_millis(1)).await;
        let copied_count = copy.await;
        let mut reader = cluster.open_session(NodeId(0));
        assert_eq!(copied_count, run_statement(&mut reader, "SELECT count(*) FROM source").await);
    };
    tokio::join!(compare_counts, run_statement(&mut writer, "INSERT INTO source VALUES (1)"));
}
