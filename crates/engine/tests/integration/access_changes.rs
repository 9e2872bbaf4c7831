//! When a change of roles or privileges takes effect, and which nodes lack it.

use cutwise_engine::TestCluster;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::ddl_conflicts::crash_before_rows;
use crate::harness::{check_script, run_statement, start_cluster};
use crate::stale_catalogs::{SECOND, format_change, partition_nodes, start_grid_with_leaf};

const ROLES: &str = "CREATE ROLE analyst PASSWORD 'first'; GRANT SELECT ON regions TO analyst;
    CREATE ROLE deputy SUPERUSER PASSWORD 'first'";
const OTHER_ADMINISTRATOR: &str = "CREATE ROLE chief SUPERUSER PASSWORD 'first'";

async fn wait_for_migration_row(cluster: &TestCluster, reader: NodeId) {
    let mut session = cluster.open_session(reader);
    let query = "SELECT id FROM counters WHERE cutwise_node = 's000'";
    while run_statement(&mut session, query).await != "[2]" {
        sleep(SECOND / 1000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_has_read_the_rows_of_a_transaction_has_its_access_change() {
    for (change, role, statement, expected) in [
        ("REVOKE SELECT ON regions FROM analyst", "analyst", "TABLE regions", "42501"),
        ("GRANT pg_read_all_data TO analyst", "analyst", "TABLE counters", "[2|0]"),
        (
            "GRANT DELETE ON regions TO PUBLIC",
            "analyst",
            "DELETE FROM regions WHERE cutwise_node = 's001'",
            "DELETE 0",
        ),
        ("DROP ROLE analyst", "analyst", "TABLE regions", "42501"),
        ("ALTER ROLE analyst PASSWORD 'second'", "analyst", "TABLE regions", "42501"),
        ("ALTER ROLE deputy NOSUPERUSER", "deputy", "BEGIN; DROP ROLE analyst", "42501"),
        ("DROP ROLE analyst", "deputy", "SELECT count(*) FROM cutwise.roles", "[3]"),
        (
            "CREATE TABLE audit (id INTEGER)",
            "deputy",
            "SELECT count(*) FROM pg_tables WHERE tablename = 'audit'",
            "[1]",
        ),
    ] {
        for reader in [NodeId(0), NodeId(2)] {
            let cluster = start_cluster().await;
            cluster.run_sql(NodeId(0), ROLES).await.unwrap();
            cluster.run_sql(NodeId(0), OTHER_ADMINISTRATOR).await.unwrap();
            let mut session = cluster.get_node(reader).unwrap().open_session(role);
            let migration = format!("{change}; INSERT INTO counters VALUES (2)");
            let check = async {
                wait_for_migration_row(&cluster, reader).await;
                let actual = run_statement(&mut session, statement).await;
                assert!(actual.starts_with(expected), "{change}, {reader:?}: {actual}");
            };
            tokio::join!(async { cluster.run_sql(NodeId(0), &migration).await.unwrap() }, check);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn role_can_log_in_once_the_rows_of_its_transaction_are_visible() {
    let cluster = start_cluster().await;
    let migration = "CREATE ROLE analyst PASSWORD 'first'; INSERT INTO counters VALUES (2)";
    let check = async {
        wait_for_migration_row(&cluster, NodeId(0)).await;
        let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.clone();
        catalog.refresh_after_interruption().await;
        assert!(catalog.get_snapshot().roles.contains_key("analyst"));
    };
    cluster.get_node(NodeId(0)).unwrap().catalog.refresh_after_interruption().await;
    tokio::join!(async { cluster.run_sql(NodeId(0), migration).await.unwrap() }, check);
}

#[tokio::test(start_paused = true)]
async fn administrator_can_end_an_undecided_change_of_its_own_password() {
    let cluster = start_cluster().await;
    cluster.run_sql(NodeId(0), ROLES).await.unwrap();
    let migration = "ALTER ROLE deputy PASSWORD 'second'; INSERT INTO counters VALUES (2)";
    crash_before_rows(&cluster, &[0], migration).await;
    let script = "
        2@deputy: TABLE regions => 57P03 s000
        2@analyst: TABLE regions => []
        2@deputy: SELECT count(*) FROM cutwise.tables => [2]
        2@deputy: SELECT node FROM cutwise.nodes WHERE NOT is_reachable => [s000]
        2@deputy: ALTER CLUSTER DECLARE LOST 's000'; TABLE regions => []";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn every_restriction_names_the_nodes_that_lack_it() {
    let cluster = start_grid_with_leaf("CREATE TABLE regions (name TEXT)").await;
    cluster.run_sql(NodeId(0), &format_change(&[(7, 10)], &[])).await.unwrap();
    partition_nodes(&cluster, &[8, 9]);
    sleep(5 * SECOND).await;
    let mut session = cluster.open_session(NodeId(0));
    session.run_sql(OTHER_ADMINISTRATOR).await.unwrap();
    for template in
        ["{}", "BEGIN; {}; COMMIT", "BEGIN; {}; INSERT INTO regions VALUES ('a'); COMMIT"]
    {
        session.run_sql(ROLES).await.unwrap();
        assert_eq!(session.take_warnings(), [""; 0]);
        for change in [
            "ALTER ROLE analyst SET cutwise.max_query_time = '5s'",
            "ALTER ROLE analyst RESET ALL",
            "ALTER ROLE analyst PASSWORD 'second'",
            "REVOKE SELECT ON regions FROM analyst",
            "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC",
            "ALTER ROLE deputy READONLY",
            "REVOKE pg_read_all_data FROM deputy",
            "DROP ROLE deputy; CREATE ROLE deputy PASSWORD 'second'",
            "DROP ROLE analyst, deputy",
        ] {
            let request = template.replace("{}", change);
            session.run_sql(&request).await.unwrap();
            let warnings = session.take_warnings().concat();
            assert!(warnings.contains("(s008, s009, s010)"), "{request}: {warnings}");
        }
    }
}
