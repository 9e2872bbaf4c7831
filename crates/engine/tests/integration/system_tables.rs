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

#[tokio::test(start_paused = true)]
async fn literal_that_resembles_a_catalog_query_is_unchanged() {
    let cluster = start_cluster().await;
    for literal in
        ["FROM pg_catalog.pg_trigger t\n", "SELECT pg_catalog.pg_get_viewdef(1::pg_catalog.oid)"]
    {
        let result = cluster.run_sql(NodeId(0), &format!("SELECT '{literal}'")).await.unwrap();
        assert_eq!(result.format_rows(), [literal]);
    }
}

#[tokio::test(start_paused = true)]
async fn object_names_print_as_names_and_compare_as_oids() {
    check_on_new_cluster(
        r#"0: CREATE TABLE "Order" ("group" INTEGER PRIMARY KEY) => CREATE TABLE
         0: SELECT 'public.COUNTERS'::regclass, '"Order"'::regclass || '!', 7::regclass => [counters|"Order"!|7]
         0: SELECT attname FROM pg_attribute WHERE attrelid = 'counters'::regclass ORDER BY attnum => [id, total]
         0: SELECT relname FROM pg_class WHERE oid IN (SELECT name FROM (VALUES ('regions'::regclass)) AS names (name)) => [regions]
         0: SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid::regclass::text::regclass::oid = '"Order"'::regclass => [PRIMARY KEY ("group")]
         0: SELECT 'missing'::regclass => 42P01 missing
         0: SELECT to_regclass('missing'), to_regtype('int4'), to_regtype('hstore'), 'varchar(3)[]'::regtype::oid => [NULL|integer|NULL|1015]
         0: SELECT pg_typeof(1) = 'int4'::regtype, pg_typeof(2200::regnamespace), 2200::regnamespace => [t|regnamespace|public]
         0: SELECT 4294967296::oid => 22003
         0: SELECT (name).x FROM regions => 0A000 field selection"#,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn catalog_functions_return_the_values_of_postgresql() {
    check_on_new_cluster(
        r#"0: SELECT pg_size_pretty(unnest(ARRAY[10239, 10240, -10752, 10485247, 10485248, NULL])) => [10239 bytes, 10 kB, -11 kB, 10239 kB, 10 MB, NULL]
         0: SELECT json_build_object('a', E'"\\\n', 'b', json_build_object('c', true), 'd', NULL::integer) => [{"a" : "\"\\\n", "b" : {"c" : true}, "d" : null}]
         0: SELECT entry, (entry).n FROM (SELECT information_schema._pg_expandarray('{7,5}'::smallint[]) AS entry) AS entries WHERE (entry).x = 5 => [(5,2)|2]
         0: SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL => RESET"#,
    )
    .await;
}
