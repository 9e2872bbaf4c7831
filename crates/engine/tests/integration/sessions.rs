use std::time::Duration;

use cutwise_engine::{NodeConfig, Outcome, TestCluster};
use cutwise_types::{NodeId, SqlState};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::harness::{
    build_ring, check_on_new_cluster, check_script, run_statement, start_cluster,
};

#[tokio::test(start_paused = true)]
async fn settings_are_validated_and_scoped() {
    check_on_new_cluster(
        "0: SET cutwise.unavailable_timeout = 1500; SHOW cutwise.unavailable_timeout => [1500ms]
         0: SET cutwise.max_query_time TO '120 s'; SELECT current_setting('cutwise.max_query_time') => [2min]
         0: RESET cutwise.unavailable_timeout; SHOW cutwise.unavailable_timeout => [10s]
         0: BEGIN; SET LOCAL cutwise.scope = local; SHOW cutwise.scope => [local]
         0: COMMIT; SHOW cutwise.scope => [global]
         0: SET cutwise.scope = 'nearby' => 22023 global, local
         0: SET statement_timeout = '-1s' => 22023
         0: SET cutwise.scoop = 'local' => 42704
         0: SET TIME ZONE 'europe/oslo'; SHOW TIME ZONE => [Europe/Oslo]
         0: SELECT timestamptz '1960-07-01 12:00+00' => 0A000 before 1970
         0: SET TIME ZONE -3.5; SHOW TIME ZONE => [<-03:30>+03:30]
         0: SELECT timestamptz '1960-07-01 12:00+00' AT TIME ZONE 'Europe/Oslo' => 0A000 before 1970
         0: SET TIME ZONE LOCAL; SHOW TIME ZONE => [UTC]
         0: SET LOCAL TIME ZONE '+02:00'; SELECT 'epoch'::timestamptz => [1969-12-31 22:00:00-02]
         0: SET TIME ZONE 'Nowhere/Town' => 22023 Nowhere/Town",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_only_role_cannot_write_until_it_is_altered() {
    let cluster = start_cluster().await;
    check_script(
        &cluster,
        "0: CREATE ROLE analyst LOGIN READONLY PASSWORD 'secret' => CREATE ROLE",
    )
    .await;
    let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("analyst");
    assert_eq!(run_statement(&mut session, "SELECT count(*) FROM counters").await, "[0]");
    let writes = [
        "INSERT INTO counters VALUES (1, 1)",
        "DELETE FROM counters WHERE cutwise_node = current_node()",
        "COPY counters FROM STDIN",
        "DROP TABLE counters",
        "ALTER ROLE analyst READWRITE",
    ];
    for text in writes {
        assert!(run_statement(&mut session, text).await.starts_with("42501"), "{text}");
    }
    check_script(&cluster, "0: ALTER ROLE analyst READWRITE => ALTER ROLE").await;
    assert_eq!(run_statement(&mut session, writes[0]).await, "INSERT 0 1");
}

#[tokio::test(start_paused = true)]
async fn query_for_an_unreachable_table_ends_by_refusal_timeout_or_cancellation() {
    let cluster = start_cluster().await;
    cluster.network.isolate_node(NodeId(3));
    let script = "3: SELECT * FROM regions => 57P03 s001
        3: SELECT count(*) FROM counters WHERE cutwise_node = 's003' => [0]
        3: SELECT count(*) FROM counters WHERE cutwise_node IN ('s003', 'added') => 57P03 added
        0: SELECT count(*) FROM counters WHERE cutwise_node = 'added' => [0]
        3: SET statement_timeout = '1s' => SET
        3: SELECT * FROM regions => 57014 statement timeout";
    check_script(&cluster, script).await;

    let mut session = cluster.open_session(NodeId(3));
    let cancel_handle = session.get_cancel_handle();
    let (result, ()) = tokio::join!(run_statement(&mut session, "SELECT * FROM regions"), async {
        sleep(Duration::from_secs(1)).await;
        cancel_handle.cancel_statement();
    });
    assert_eq!(result, "57014 canceling statement due to user request");
    assert_eq!(run_statement(&mut session, "SELECT 1").await, "[1]");
}

#[tokio::test(start_paused = true)]
async fn uncommitted_rows_and_syntax_trees_count_against_the_memory_limit() {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 4 << 20;
    let cluster =
        TestCluster::start_with(build_ring(), "CREATE TABLE ids (id BIGINT)", 1, configure)
            .await
            .unwrap();
    let mut session = cluster.open_session(NodeId(0));
    let inserts = "INSERT INTO ids SELECT * FROM generate_series(1, 5000);".repeat(200);
    assert!(run_statement(&mut session, &inserts).await.starts_with("53200"));
    let long_insert = format!("INSERT INTO ids VALUES (0){}", ",(1)".repeat(10_000));
    assert!(run_statement(&mut session, &long_insert).await.starts_with("53200 cannot parse"));
    sleep(Duration::from_millis(1)).await;
    assert_eq!(cluster.get_node(NodeId(0)).unwrap().resources.memory.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn new_password_locks_out_the_other_sessions_of_a_role() {
    let cluster = start_cluster().await;
    check_script(&cluster, "0: CREATE ROLE collector READWRITE PASSWORD 'leaked' => CREATE ROLE")
        .await;
    let [mut owner, mut other] =
        [(); 2].map(|()| cluster.get_node(NodeId(0)).unwrap().open_session("collector"));
    let change = "ALTER ROLE collector PASSWORD 'rotated'";
    assert_eq!(
        run_statement(&mut owner, &format!("BEGIN; {change}; ROLLBACK; SELECT 1")).await,
        "[1]"
    );
    assert_eq!(run_statement(&mut other, "SELECT 1").await, "[1]");
    assert_eq!(run_statement(&mut owner, change).await, "ALTER ROLE");
    assert_eq!(run_statement(&mut owner, "SELECT 1").await, "[1]");
    assert!(run_statement(&mut other, "SELECT 1").await.starts_with("42501"));
    check_script(
        &cluster,
        "0: ALTER ROLE operator PASSWORD 'first'; DROP ROLE collector; CREATE ROLE collector PASSWORD 'new' => CREATE ROLE",
    )
    .await;
    assert!(run_statement(&mut owner, "SELECT 1").await.starts_with("42501"));
}

#[tokio::test(start_paused = true)]
async fn cancellation_ends_an_export_but_not_the_commit_of_an_earlier_command() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(1));
    let text = "INSERT INTO regions VALUES ('north'); COPY regions TO STDOUT";
    let commands = session.parse_commands(text.into()).await.unwrap();
    assert!(session.execute_command(&commands[0], &[], false).await.is_ok());
    session.get_cancel_handle().cancel_statement();
    assert_eq!(session.finish_pipeline().await, Ok(()));

    let Ok(Outcome::CopyOut(mut copy)) = session.execute_command(&commands[1], &[], true).await
    else {
        panic!("the statement is not an export")
    };
    session.get_cancel_handle().cancel_statement();
    assert_eq!(copy.batches.try_next().await.unwrap_err().state, SqlState::CANCELLED);
}

#[tokio::test(start_paused = true)]
async fn prepared_literal_keeps_the_time_zone_of_its_preparation() {
    check_on_new_cluster(
        "0: PREPARE cutoff AS SELECT timestamptz '2025-01-01 00:00', '2025-01-01'::text::timestamptz, $1::timestamptz => PREPARE
         0: SET TIME ZONE 'Asia/Tokyo' => SET
         0: EXECUTE cutoff('2025-01-01') => [2025-01-01 09:00:00+09|2025-01-01 00:00:00+09|2025-01-01 00:00:00+09]",
    )
    .await;
}
