//! DDL beside homes that are added, declared lost or unable to write.

use cutwise_catalog::CatalogChange;
use cutwise_engine::TestCluster;
use cutwise_storage::Disk;
use cutwise_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};
use crate::membership::{apply_links, start_ring};
use crate::node_states::extend_ring;
use crate::stale_catalogs::{SECOND, format_change, partition_nodes, start_grid_with_leaf};

const SCHEMA: &str = "CREATE TABLE events (id INTEGER, note TEXT); CREATE TABLE audit (id INTEGER)";
const HOME: NodeId = NodeId(4);
const MIGRATION: &str = "ALTER TABLE events ADD COLUMN label TEXT; \
    UPDATE events SET label = note, note = 'new' WHERE cutwise_node = 's004'";
const COUNT_DIVERGED_TABLES: &str =
    "SELECT count(*) FROM cutwise.tables WHERE table_name LIKE 'events_diverged%'";
const REBUILD: &str = "BEGIN; ALTER TABLE events RENAME TO old_events; \
    CREATE TABLE events AS TABLE old_events; DROP TABLE old_events";

async fn start_grid_with_row() -> TestCluster {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "4: INSERT INTO events VALUES (1, 'old') => INSERT 0 1").await;
    sleep(5 * SECOND).await;
    cluster
}

/// Crashes [`HOME`] once it has logged the rows of `request`, which no replica receives.
async fn crash_with_unconfirmed_write(cluster: &TestCluster, request: &str) {
    let disk = cluster.get_disk(HOME);
    let read_log = || disk.read_file("fragment-4.log").unwrap();
    let initial_log = read_log();
    // An idle home sends an entry only after a round trip.
    let partition = async {
        while read_log() == initial_log {
            sleep(SECOND / 1000).await;
        }
        partition_nodes(cluster, &[HOME.0]);
    };
    let write = timeout(SECOND, cluster.run_sql(HOME, request));
    assert!(tokio::join!(biased; partition, write).1.is_err(), "the write has ended");
    cluster.crash_node(HOME);
    cluster.network.heal_all();
}

async fn declare_lost(cluster: &TestCluster, arguments: &str) {
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), &format!("ALTER CLUSTER DECLARE LOST {arguments}")).await.unwrap();
    sleep(3 * SECOND).await;
}

async fn restart_home(cluster: &TestCluster) {
    cluster.start_node(HOME).await.unwrap();
    sleep(30 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_rolled_back_migration_do_not_return_with_their_home() {
    let cluster = start_grid_with_row().await;
    crash_with_unconfirmed_write(&cluster, MIGRATION).await;
    declare_lost(&cluster, "'s004'").await;
    check_script(&cluster, "0: ALTER TABLE events ADD COLUMN owner TEXT => ALTER TABLE").await;
    for _ in 0..2 {
        restart_home(&cluster).await;
        check_script(&cluster, "0: SELECT note FROM events WHERE owner IS NULL => [old]").await;
        cluster.crash_node(HOME);
    }
}

#[tokio::test(start_paused = true)]
async fn migration_stays_undecided_while_a_forced_recovery_may_have_omitted_its_rows() {
    let cluster = start_grid_with_row().await;
    let catalog = cluster.get_node(HOME).unwrap().catalog.get_snapshot();
    let candidate = catalog.get_candidates(HOME)[0];
    crash_with_unconfirmed_write(&cluster, MIGRATION).await;
    cluster.crash_node(candidate);
    declare_lost(&cluster, &format!("'s004,{}' FORCE", catalog.topology.get_name(candidate))).await;
    check_script(&cluster, "0: TABLE events => 57P03 locked").await;
    cluster.start_node(candidate).await.unwrap();
    restart_home(&cluster).await;
    check_script(&cluster, "0: TABLE events => [1|new|old]").await;
}

#[tokio::test(start_paused = true)]
async fn forced_removal_that_fails_leaves_a_migration_undecided() {
    let cluster = start_grid_with_row().await;
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.clone();
    let candidate = catalog.get_snapshot().get_candidates(HOME)[0];
    crash_with_unconfirmed_write(&cluster, MIGRATION).await;
    cluster.crash_node(candidate);
    let name = cluster.genesis.topology.get_name(candidate);
    declare_lost(&cluster, &format!("'s004,{name}' FORCE")).await;
    let removal = format!("0: {} FORCE => 40001", format_change(&[], &[4]).replace('\n', " "));
    let change_topology = async {
        loop {
            sleep(SECOND / 2).await;
            let previous = catalog.get_snapshot();
            let change = CatalogChange::SetTopology {
                expected_topology_version: previous.topology_version,
                topology: previous.topology.clone(),
            };
            catalog.propose(change).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        () = check_script(&cluster, &removal) => {}
        _ = change_topology => {}
    }
    cluster.start_node(candidate).await.unwrap();
    restart_home(&cluster).await;
    check_script(&cluster, "0: TABLE events => [1|new|old]").await;
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_write_of_a_lost_home_takes_effect_only_if_it_fits_the_schema() {
    for (id, change, is_kept) in [
        ("1", "ALTER TABLE events ADD PRIMARY KEY (id)", false),
        ("NULL", "ALTER TABLE events ADD PRIMARY KEY (id)", false),
        ("2", "ALTER TABLE events ADD PRIMARY KEY (id)", true),
        ("2", "CREATE TABLE new_audit AS TABLE audit; DROP TABLE audit", false),
        ("1", "ALTER TABLE events RENAME note TO remark", true),
    ] {
        let cluster = start_grid_with_row().await;
        let request = format!("INSERT INTO events VALUES ({id}); INSERT INTO audit VALUES (1)");
        crash_with_unconfirmed_write(&cluster, &request).await;
        declare_lost(&cluster, "'s004'").await;
        cluster.run_sql(NodeId(0), change).await.unwrap();
        restart_home(&cluster).await;
        let (row_count, table_count) = if is_kept { (2, 0) } else { (1, 1) };
        let script = format!(
            "0: SELECT count(*) FROM events /* {id}, {change} */ => [{row_count}]
             0: {COUNT_DIVERGED_TABLES} => [{table_count}]
             4: INSERT INTO events VALUES (3) => INSERT 0 1"
        );
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_fails_if_a_home_wrote_before_it_was_lost() {
    for (has_write, expected) in [(true, "40001"), (false, "COMMIT")] {
        let cluster = start_grid_with_row().await;
        let mut session = cluster.open_session(NodeId(0));
        session.run_sql(REBUILD).await.unwrap();
        if has_write {
            check_script(&cluster, "4: INSERT INTO events VALUES (2) => INSERT 0 1").await;
        }
        cluster.crash_node(HOME);
        declare_lost(&cluster, "'s004'").await;
        let actual = run_statement(&mut session, "COMMIT").await;
        assert!(actual.starts_with(expected), "{actual}");
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_fails_if_an_added_home_has_rows() {
    for (has_write, expected) in [(true, "40001"), (false, "COMMIT")] {
        let cluster = start_ring().await;
        let mut session = cluster.open_session(NodeId(0));
        session.run_sql(REBUILD).await.unwrap();
        apply_links(&cluster, &extend_ring(&[(0, 6), (1, 6)]), "").await.unwrap();
        cluster.start_joining_node(NodeId(6)).await.unwrap();
        sleep(10 * SECOND).await;
        if has_write {
            check_script(&cluster, "6: INSERT INTO events VALUES ('a') => INSERT 0 1").await;
        }
        let actual = run_statement(&mut session, "COMMIT").await;
        assert!(actual.starts_with(expected), "{actual}");
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_fails_if_it_copied_a_row_that_was_inserted_and_deleted_meanwhile() {
    check_on_new_cluster(
        "0: BEGIN; ALTER TABLE counters RENAME TO old_counters; SELECT count(*) FROM old_counters => [0]
         1: INSERT INTO counters VALUES (2) => INSERT 0 1
         0: CREATE TABLE counters AS TABLE old_counters => SELECT 1
         1: DELETE FROM counters WHERE cutwise_node = 's001' => DELETE 1
         0: DROP TABLE old_counters; COMMIT => 40001 s001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn reads_after_ddl_without_an_effect_count_as_copies() {
    for ddl in [
        "CREATE TABLE IF NOT EXISTS regions (name TEXT)",
        "DROP TABLE IF EXISTS absent",
        "CREATE TEMPORARY TABLE scratch (id INTEGER)",
        "SAVEPOINT s; CREATE TABLE scratch (id INTEGER); ROLLBACK TO s",
    ] {
        check_on_new_cluster(&format!(
            "0: BEGIN; {ddl}; TABLE counters => []
             1: INSERT INTO counters VALUES (2) => INSERT 0 1
             0: DROP TABLE counters; COMMIT /* {ddl} */ => 40001 s001"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_of_a_node_that_cannot_write_leaves_no_lock() {
    for fails_before_commit in [true, false] {
        let cluster = start_cluster().await;
        let mut snapshots = cluster.get_node(NodeId(3)).unwrap().catalog.watch_snapshot();
        let fail_log = async || {
            cluster.get_disk(NodeId(3)).set_sync_failure(true);
            let write = cluster.run_sql(NodeId(3), "INSERT INTO counters VALUES (9)");
            let _ = timeout(SECOND, write).await;
        };
        let request = "ALTER TABLE regions ADD COLUMN code TEXT; INSERT INTO counters VALUES (1)";
        if fails_before_commit {
            fail_log().await;
        }
        let failure = async {
            if !fails_before_commit {
                let preparation =
                    snapshots.wait_for(|catalog| !catalog.prepared_transactions.is_empty());
                drop(preparation.await.unwrap());
                fail_log().await;
            }
        };
        tokio::join!(biased; failure, cluster.run_sql(NodeId(3), request)).1.unwrap_err();
        let script = "1: INSERT INTO regions VALUES ('north') => INSERT 0 1
            0: TABLE regions => [north]";
        check_script(&cluster, script).await;
    }
}
