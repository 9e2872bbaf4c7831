use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::harness::{Node, Process, Workspace, wait_until};

const BLOCKED_QUERY: &str = "SET cutwise.unavailable_timeout = '1h'; SELECT count(*) FROM readings";

fn wait_for_running_queries(node: &Node, expected_count: &str) {
    wait_until("the expected queries run", || {
        node.run_sql("SELECT count(*) FROM cutwise.queries WHERE is_running").unwrap()
            == expected_count
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cancel_request_and_disconnect_each_end_a_query() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    cluster.nodes[..2].iter().for_each(Node::kill_process);
    let node = &cluster.nodes[2];

    let client = node.connect().await.unwrap();
    let cancel_token = client.cancel_token();
    let query = tokio::spawn(async move { client.batch_execute(BLOCKED_QUERY).await });
    wait_for_running_queries(node, "1");
    cancel_token.cancel_query(NoTls).await.unwrap();
    assert_eq!(query.await.unwrap().unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));

    let mut client =
        Process::spawn(&mut workspace.build_command(&["sql", "--dsn", &node.dsn, BLOCKED_QUERY]));
    wait_for_running_queries(node, "1");
    client.stop_with(libc::SIGKILL);
    wait_for_running_queries(node, "0");
}

#[tokio::test]
async fn portal_returns_rows_in_batches_and_the_session_survives_errors() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let mut client = cluster.nodes[1].connect().await.unwrap();
    let error = client.query("SELECT missing FROM readings", &[]).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::UNDEFINED_COLUMN));
    let error = client.batch_execute(&" ".repeat(65 << 20)).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED));

    assert_eq!(client.execute("INSERT INTO readings (id) VALUES ($1)", &[&3i64]).await.unwrap(), 1);
    let transaction = client.transaction().await.unwrap();
    let query = "SELECT id FROM readings WHERE id = ANY($1) ORDER BY id";
    let portal = transaction.bind(query, &[&vec![1i64, 2, 3]]).await.unwrap();
    for expected_ids in [&[1, 2][..], &[3], &[]] {
        let rows = transaction.query_portal(&portal, 2).await.unwrap();
        assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<i64>>(), expected_ids);
    }
}

#[tokio::test]
async fn connection_above_the_limit_is_refused() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.kill_process();
    let _process = node.restart_process(&["--max-connections=2"]);
    let _clients = [node.connect().await.unwrap(), node.connect().await.unwrap()];
    assert_eq!(node.connect().await.unwrap_err().code(), Some(&SqlState::TOO_MANY_CONNECTIONS));
}
