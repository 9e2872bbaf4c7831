//! What a role can do on the minority side of a partition, which misses its revocation.

use cutwise_engine::TestCluster;
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::harness::{check_script, run_statement};
use crate::stale_catalogs::{SECOND, partition_nodes, start_grid_with_leaf};

const QUERY: &str = "SELECT id FROM events WHERE cutwise_node = 's009'";
const DELETE: &str = "DELETE FROM events WHERE cutwise_node = 's009'";

async fn start_cluster(role_settings: &str) -> TestCluster {
    let cluster = start_grid_with_leaf("CREATE TABLE events (id INT PRIMARY KEY)").await;
    let setup = format!(
        "CREATE ROLE contractor PASSWORD 'first'; GRANT ALL ON events TO contractor;
         CREATE ROLE deputy SUPERUSER PASSWORD 'first'; CREATE ROLE chief SUPERUSER PASSWORD 'first';
         {role_settings}"
    );
    cluster.run_sql(NodeId(0), &setup).await.unwrap();
    cluster.run_sql(NodeId(9), "INSERT INTO events VALUES (1)").await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn revoked_role_changes_no_row_behind_a_partition() {
    for (role, revocation) in [
        ("contractor", "DROP ROLE contractor"),
        ("contractor", "REVOKE ALL ON events FROM contractor"),
        ("contractor", "ALTER ROLE contractor PASSWORD 'second'"),
        ("deputy", "DROP ROLE deputy"),
    ] {
        let cluster = start_cluster("").await;
        partition_nodes(&cluster, &[8, 9]);
        cluster.run_sql(NodeId(0), revocation).await.unwrap();
        let script = format!(
            "9@{role}: {DELETE} => 57P03 cutwise.offline_modification
             8@{role}: {DELETE} => 57P03 cutwise.offline_modification
             9@{role}: SET cutwise.offline_modification = on => 42501 ALTER ROLE
             9@{role}: SET cutwise.scope = 'local' => SET
             9@{role}: UPDATE events SET id = 5 => 57P03 cannot change
             9@{role}: TRUNCATE events => 57P03 cannot change
             9@{role}: INSERT INTO events VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 5 => 57P03 cannot change
             9@{role}: INSERT INTO events VALUES (2) ON CONFLICT DO NOTHING => INSERT 0 1
             9: {QUERY} ORDER BY 1 => [1, 2]"
        );
        check_script(&cluster, &script).await;
    }
}

/// The link fails just after the lease was renewed, and is known to be down at once.
#[tokio::test(start_paused = true)]
async fn revocation_outlasts_the_lease_of_an_open_transaction() {
    for node in [NodeId(9), NodeId(8)] {
        let cluster = start_cluster("").await;
        let mut session = cluster.get_node(node).unwrap().open_session("contractor");
        session.run_sql(&format!("BEGIN; {DELETE}")).await.unwrap();
        partition_nodes(&cluster, &[8, 9]);
        [5, 7].into_iter().for_each(|other| cluster.network.reset_link(NodeId(8), NodeId(other)));
        cluster.run_sql(NodeId(0), "DROP ROLE contractor").await.unwrap();
        let outcome = run_statement(&mut session, "COMMIT").await;
        assert!(outcome.starts_with("57P03"), "{outcome}");
        check_script(&cluster, &format!("9: {QUERY} => [1]")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn statement_that_waits_for_the_end_of_a_partition_gets_the_current_privileges() {
    let cluster = start_cluster("").await;
    partition_nodes(&cluster, &[8, 9]);
    cluster.run_sql(NodeId(0), "REVOKE DELETE ON events FROM contractor").await.unwrap();
    let script = format!("9@contractor: {DELETE} => 42501 DELETE");
    tokio::join!(check_script(&cluster, &script), async {
        sleep(SECOND).await;
        cluster.network.heal_all();
    });
}

#[tokio::test(start_paused = true)]
async fn reading_ends_after_the_maximum_catalog_age() {
    let cluster = start_cluster("").await;
    check_script(&cluster, &format!("9@contractor: {QUERY} => [1]")).await;
    sleep(100 * SECOND).await;
    partition_nodes(&cluster, &[8, 9]);
    let start_time = Instant::now();
    check_script(&cluster, &format!("9@contractor: {QUERY} => [1]")).await;
    assert!(start_time.elapsed() < SECOND / 10, "the lease was not renewed in the background");
    sleep(20 * SECOND).await;
    let script = format!(
        "9@contractor: {QUERY} => 57P03 cutwise.max_catalog_age
         9@contractor: SET cutwise.max_catalog_age = 0 => 42501 ALTER ROLE
         9@contractor: COPY ({QUERY}) TO STDOUT => 57P03 cannot read
         9@contractor: CREATE TEMP TABLE copied AS {QUERY} => 57P03 cannot read
         9@contractor: INSERT INTO events {QUERY} => 57P03 cannot read
         9@contractor: INSERT INTO events VALUES (2) RETURNING id => [2]
         9@deputy: {QUERY} => 57P03 cannot read
         9@deputy: SELECT count(*) FROM cutwise.nodes WHERE is_reachable => [2]
         9: {QUERY} ORDER BY 1 => [1, 2]"
    );
    check_script(&cluster, &script).await;
    assert!(cluster.get_node(NodeId(9)).unwrap().confirm_read_access("deputy").await.is_err());
    cluster.network.heal_all();
    check_script(&cluster, &format!("9@contractor: {QUERY} ORDER BY 1 => [1, 2]")).await;
}

#[tokio::test(start_paused = true)]
async fn settings_of_a_role_extend_its_access_behind_a_partition() {
    let cluster = start_cluster(
        "ALTER ROLE contractor SET cutwise.max_catalog_age = '5min';
         ALTER ROLE deputy SET cutwise.offline_modification = on;
         ALTER ROLE deputy SET cutwise.max_catalog_age = 0",
    )
    .await;
    check_script(&cluster, &format!("9@contractor: {QUERY} => [1]")).await;
    partition_nodes(&cluster, &[8, 9]);
    sleep(240 * SECOND).await;
    check_script(&cluster, &format!("9@contractor: {QUERY} => [1]")).await;
    sleep(61 * SECOND).await;
    let script = format!(
        "9@contractor: {QUERY} => 57P03 cannot read
         9@deputy: {QUERY} => [1]
         9@deputy: {DELETE} => DELETE 1"
    );
    check_script(&cluster, &script).await;
}
