//! Backups of the whole grid, and their restores.

use std::fs;

use crate::harness::{Cluster, Node, Workspace, assert_failure, run_sql};

const SCHEMA: &str = r#"
    CREATE TABLE "Odd ""name""" (
        id INTEGER PRIMARY KEY, unused TEXT, flag BOOLEAN NOT NULL DEFAULT true, small SMALLINT,
        label VARCHAR(9) DEFAULT 'it''s', day DATE, seen TIMESTAMP, zoned TIMESTAMPTZ DEFAULT now(),
        fixed DECIMAL(12,3), free NUMERIC, single REAL, double FLOAT8, span INTERVAL, key UUID,
        texts TEXT[], numbers INTEGER[], clock TIME
    ) WITH (nodes = 'b,c');
    CREATE TABLE events (seen TIMESTAMPTZ, id BIGINT REFERENCES readings (id))
        WITH (retention = '100 years 1 second', retention_column = 'seen');
    ALTER TABLE "Odd ""name""" DROP COLUMN unused;
    CREATE TABLE tariffs (code TEXT PRIMARY KEY, price REAL) WITH (distribution = 'replicated');
    SET TimeZone = 'Asia/Tokyo';
    CREATE VIEW z_events AS SELECT DISTINCT * FROM events WHERE seen >= '2024-01-01' -- a comment
    ;
    CREATE VIEW a_events (seen_at) AS TABLE z_events;
    ALTER TABLE events ADD COLUMN note TEXT;
    CREATE ROLE analyst READONLY PASSWORD 'password of analyst' CONNECTION LIMIT 3;
    CREATE ROLE "Collector" PASSWORD NULL;
    ALTER ROLE analyst SET cutwise.max_query_time = '10s';
    GRANT INSERT, SELECT ON events TO "Collector";
    GRANT SELECT ON a_events TO PUBLIC"#;
const ODD_ROWS: &str = r#"INSERT INTO "Odd ""name""" VALUES
    (1, false, -1, 'é', 'infinity', '-infinity', '2024-01-01 12:00+05', 1.5, 1e40 + 0.50, 0.1, '-0', '1 mon -2 s',
        '00000000-0000-0000-0000-000000000001', '{NULL,""}', '{}', '24:00'),
    (2, true, NULL, NULL, NULL, NULL, NULL, -0.001, 1.00, 'NaN', -'NaN'::float8, NULL, NULL, NULL, '{1,NULL}', NULL)"#;
const QUERIES: [&str; 8] = [
    r#"SELECT cutwise_node, * FROM "Odd ""name""" ORDER BY 1, 2"#,
    "SELECT cutwise_node, count(*), sum(id), sum(kwh * id) FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT cutwise_node, * FROM events ORDER BY 1, 2, 4",
    "TABLE a_events ORDER BY 1",
    "TABLE tariffs ORDER BY 1",
    "SELECT * FROM cutwise.columns ORDER BY 1, 2",
    "SELECT table_name, nodes, retention, view_definition IS NULL FROM cutwise.tables ORDER BY 1",
    "SELECT statement FROM cutwise.definitions WHERE name <> 'operator' AND kind <> 'view' ORDER BY 1",
];

fn describe_cluster(node: &Node) -> Vec<String> {
    // A dropped column leaves a gap in the positions.
    let queries = QUERIES.map(|query| {
        query.replace(
            "* FROM cutwise.columns",
            "table_name, column_name, data_type, column_default FROM cutwise.columns",
        )
    });
    queries.iter().map(|query| node.run_sql(query).unwrap()).collect()
}

fn start_loaded_cluster(workspace: &Workspace) -> Cluster {
    let cluster = workspace.start_cluster();
    cluster.nodes[0].run_sql(SCHEMA).unwrap();
    cluster.nodes[1].run_sql(ODD_ROWS).unwrap();
    cluster.nodes[2].run_sql("INSERT INTO tariffs VALUES ('day', 2), ('night', NULL)").unwrap();
    for (node, row_count) in cluster.nodes.iter().zip([10, 300_000, 1000]) {
        let text = format!(
            "INSERT INTO readings SELECT i, i % 977 FROM generate_series(10, {row_count}) i; \
             INSERT INTO events VALUES ('2023-12-31 20:00Z', 1, 'a'), ('2023-12-31 20:00Z', 1, 'b'), ('2023-12-31 20:00Z', 1, 'b')"
        );
        node.run_sql(&text).unwrap();
    }
    cluster
}

fn run_transfer(
    workspace: &Workspace,
    command: &str,
    node: &Node,
    options: &[&str],
) -> Result<String, String> {
    workspace.run_cutwise(&[&[command, "--dsn", &node.dsn, "--retry-seconds=60"], options].concat())
}

#[test]
fn new_cluster_gets_the_schema_the_roles_and_the_rows_of_a_restore_point() {
    let (workspace, new_workspace) = (Workspace::new(), Workspace::new());
    let (cluster, path) = (start_loaded_cluster(&workspace), workspace.get_path("backups"));
    let (node, path) = (&cluster.nodes[2], path.to_str().unwrap());
    node.run_sql("SELECT pg_create_restore_point('night')").unwrap();
    let expected = describe_cluster(node);
    node.run_sql("DELETE FROM readings WHERE cutwise_node = 'b'").unwrap();
    node.run_sql("DELETE FROM tariffs").unwrap();
    node.run_sql("CREATE TABLE later (id INTEGER); CREATE VIEW later_view AS TABLE later").unwrap();
    cluster.nodes[1].kill_process();
    run_transfer(&workspace, "backup", node, &["--restore-point=night", path]).unwrap();

    fs::remove_file(new_workspace.get_path("bundle/schema.sql")).unwrap();
    fs::remove_dir_all(new_workspace.get_path("bundle/data")).unwrap();
    let new_cluster = new_workspace.start_cluster();
    let node = &new_cluster.nodes[0];
    run_transfer(&new_workspace, "restore", node, &[path]).unwrap();
    assert_eq!(describe_cluster(node), expected);
    let address = node.dsn.split_once('@').unwrap().1;
    let dsn = format!("postgresql://analyst:password%20of%20analyst@{address}");
    assert_eq!(run_sql(&dsn, "SHOW cutwise.max_query_time").unwrap(), "10s");
    assert_eq!(
        run_sql(&dsn, "SELECT count(statement) FROM cutwise.definitions WHERE kind = 'role'")
            .unwrap(),
        "0"
    );
    assert_failure(run_sql(&dsn, "SELECT 1 FROM cutwise.stored_rows(1)"), "42501");
    assert!(
        run_transfer(&new_workspace, "restore", node, &[path]).unwrap().contains("restored 0 rows")
    );
}

#[test]
fn backup_continues_after_one_of_its_tables_is_dropped() {
    let workspace = Workspace::new();
    let cluster = start_loaded_cluster(&workspace);
    let node = &cluster.nodes[0];
    let output = std::thread::scope(|scope| {
        let backup = scope.spawn(|| run_transfer(&workspace, "backup", node, &["backups"]));
        let pieces_path = workspace.get_path("backups/pieces");
        while !backup.is_finished() && fs::read_dir(&pieces_path).map_or(0, Iterator::count) == 0 {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        node.run_sql("DROP TABLE tariffs").unwrap();
        backup.join().unwrap().unwrap()
    });
    assert!(output.contains("readings: 300985 rows"), "{output}");
    assert_eq!(node.run_sql("SELECT count(*) FROM cutwise.restore_points").unwrap(), "0");
}

#[test]
fn backup_drops_the_restore_point_of_a_killed_one() {
    let workspace = Workspace::new();
    let cluster = start_loaded_cluster(&workspace);
    let (node, query) = (&cluster.nodes[0], "SELECT name FROM cutwise.restore_points ORDER BY 1");
    node.run_sql("SELECT pg_create_restore_point('monthly')").unwrap();
    let mut backup =
        workspace.build_command(&["backup", "--dsn", &node.dsn, "backups"]).spawn().unwrap();
    while node.run_sql(query).unwrap() == "monthly" {
        assert_eq!(backup.try_wait().unwrap(), None);
    }
    backup.kill().unwrap();
    backup.wait().unwrap();
    assert!(node.run_sql(query).unwrap().starts_with("backup_"));
    run_transfer(&workspace, "backup", node, &["--only-tables=tariffs", "backups"]).unwrap();
    assert_eq!(node.run_sql(query).unwrap(), "monthly");
}

#[test]
fn later_backups_fetch_only_new_rows_and_each_restores_by_itself() {
    let workspace = Workspace::new();
    let cluster = start_loaded_cluster(&workspace);
    let (node, home) = (&cluster.nodes[0], &cluster.nodes[1]);
    let save_backup = |fetched_count: u64| {
        let output = run_transfer(&workspace, "backup", node, &["backups"]).unwrap();
        assert!(output.contains(&format!("; fetched {fetched_count} rows")), "{output}");
        let name = output.split_once(" as ").unwrap().1.split_once(';').unwrap().0;
        (format!("--backup={name}.backup"), describe_cluster(node))
    };
    let restore = |options: &[&str]| {
        run_transfer(&workspace, "restore", node, &[options, &["backups"]].concat())
    };
    let (first_option, first_rows) = save_backup(300_998);
    save_backup(0);
    let options = ["--table=tariffs", "tariffs.backup"];
    assert_failure(run_transfer(&workspace, "backup", node, &options), "--only-tables");
    let text = r#"SET cutwise.scope = 'local'; DELETE FROM readings WHERE id % 7 = 0;
        INSERT INTO readings VALUES (0, 1); UPDATE "Odd ""name""" SET double = 0 WHERE id = 1"#;
    home.run_sql(text).unwrap();
    home.run_sql("UPDATE tariffs SET price = 1 WHERE code = 'night'").unwrap();
    let (_, last_rows) = save_backup(3);
    assert_eq!(node.run_sql("SELECT count(*) FROM cutwise.restore_points").unwrap(), "0");

    assert_failure(restore(&[&first_option]), "on b; pass --replace");
    assert_eq!(describe_cluster(node), last_rows);
    restore(&[&first_option, "--replace"]).unwrap();
    assert_eq!(describe_cluster(node), first_rows);
    node.run_sql("DROP TABLE events CASCADE").unwrap();
    restore(&["--node=b", "--replace"]).unwrap();
    assert_failure(node.run_sql("TABLE events"), "42P01");
    restore(&["--table=events"]).unwrap();
    assert_eq!(node.run_sql(QUERIES[2]).unwrap(), last_rows[2]);
    assert_failure(node.run_sql("TABLE a_events"), "42P01");
    restore(&["--table=tariffs", "--replace"]).unwrap();
    restore(&[]).unwrap();
    assert_eq!(describe_cluster(node), last_rows);

    let pieces = fs::read_dir(workspace.get_path("backups/pieces")).unwrap();
    pieces.for_each(|entry| fs::write(entry.unwrap().path(), "damaged").unwrap());
    home.run_sql("INSERT INTO readings VALUES (-1, 1)").unwrap();
    assert_failure(restore(&["--replace"]), "is damaged");
    let (_, rows) = save_backup(258_144);
    home.run_sql("DELETE FROM readings WHERE cutwise_node = 'b' AND id < 100").unwrap();
    restore(&["--table=readings", "--replace"]).unwrap();
    assert_eq!(describe_cluster(node), rows);
}
