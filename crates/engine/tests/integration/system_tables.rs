use std::time::Duration;

use cutwise_types::NodeId;

use crate::harness::{check_on_new_cluster, check_script, start_cluster};

#[tokio::test(start_paused = true)]
async fn operational_tables_show_outages_fragments_and_queries() {
    let cluster = start_cluster().await;
    let script = "0: INSERT INTO counters VALUES (1, 1), (2, 2) => INSERT 0 2
        0: SELECT sum(total) FROM counters => [3]
        0: SELECT query, row_count, sqlstate FROM cutwise.queries => [SELECT sum(total) FROM counters|1|NULL]
        0: SELECT home, table_name, row_count FROM cutwise.fragments WHERE row_count > 0 => [s000|counters|2]";
    check_script(&cluster, script).await;
    cluster.crash_node(NodeId(1));
    // After a longer outage, the node is no longer a replica candidate.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let script = "0: SELECT node, is_readable, hop_count FROM cutwise.nodes ORDER BY 1 => [s000|t|0, s001|f|NULL, s002|t|2, s003|t|1]
        0: SELECT source, target FROM cutwise.links WHERE NOT is_up ORDER BY 1 => [s000|s001, s001|s002]
        0: SELECT node, is_connected FROM cutwise.replicas ORDER BY 1 => [s001|f, s003|t]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn schema_tables_describe_tables_and_views() {
    check_on_new_cluster(
        "0: CREATE VIEW names AS SELECT column_name FROM information_schema.columns => CREATE VIEW
         0: SELECT table_name, nodes FROM cutwise.tables ORDER BY 1 => [counters|NULL, names|NULL, regions|s001]
         0: SELECT * FROM names ORDER BY 1 => [column_name, id, name, total]
         0: SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint => [counters_pkey|PRIMARY KEY (id)]
         0: SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'total' => [bigint]",
    )
    .await;
}
