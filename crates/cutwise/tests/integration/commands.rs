use std::fs;

use crate::harness::{Workspace, assert_failure};

#[test]
fn load_applies_each_file_completely_or_not_at_all() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[1];
    node.run_sql("CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT)").unwrap();
    // Enough bytes for the node to stream them into a bulk load.
    let build_rows =
        |ids: std::ops::Range<u32>| ids.map(|id| format!("{id};{id:0500}\r\n")).collect::<String>();
    workspace.write_file("valid.csv", format!("ID;Note\r\n{}", build_rows(0..40_000)));
    workspace
        .write_file("invalid.csv", format!("ID;Note\r\n{}Total;\r\n", build_rows(40_000..110_000)));

    let result = workspace.run_cutwise(&[
        "load",
        "--dsn",
        &node.dsn,
        "--table=notes",
        "valid.csv",
        "invalid.csv",
    ]);
    assert_failure(result, "invalid.csv: line 70002");
    assert_eq!(
        cluster.nodes[0].run_sql("SELECT count(*), max(id) FROM notes").unwrap(),
        "40000,39999"
    );
}

#[test]
fn load_splits_a_file_among_its_homes_and_reports_each() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql("CREATE TABLE notes (id BIGINT PRIMARY KEY)").unwrap();
    cluster.nodes[2].run_sql("INSERT INTO notes VALUES (2)").unwrap();
    let rows: String =
        (0..30_000).map(|id| format!("{},{id}\n", ["a", "b", "c"][id % 3])).collect();
    workspace.write_file("central.csv", format!("cutwise_node,id\n{rows}"));
    workspace.write_file("invalid.csv", format!("cutwise_node,id\n{rows}d,-1\n"));
    let load_file = |arguments: &[&str]| {
        workspace.run_cutwise(&[&["load", "--dsn", &node.dsn, "--table=notes"], arguments].concat())
    };
    let count_rows =
        || node.run_sql("SELECT cutwise_node, count(*) FROM notes GROUP BY 1 ORDER BY 1").unwrap();

    assert_failure(load_file(&["invalid.csv"]), "row 30001: cutwise_node is \"d\"");
    assert_eq!(count_rows(), "c,1");
    assert_failure(load_file(&["central.csv"]), "--only-nodes c");
    assert_eq!(count_rows(), "a,10000 b,10000 c,1");
    node.run_sql("DELETE FROM notes WHERE cutwise_node = 'c'").unwrap();
    let output = load_file(&["--only-nodes=c", "central.csv"]).unwrap();
    assert!(output.starts_with("central.csv: node c: loaded 10000 rows\n"), "{output}");
    assert_eq!(count_rows(), "a,10000 b,10000 c,10000");
}

#[test]
fn load_reads_bif_and_uai_models() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql(
        "CREATE TABLE model (weight FLOAT8, factor_id BIGINT, variables TEXT[], states INTEGER[])",
    )
    .unwrap();
    let load_model = |name: &str, text: &str| {
        node.run_sql("DELETE FROM model WHERE cutwise_node = current_node()").unwrap();
        workspace.write_file(name, text);
        workspace.run_cutwise(&["load", "--dsn", &node.dsn, "--table=model", name])
    };
    let build_network = |distribution: &str| {
        format!(
            "\u{feff}network \"a grid\" {{ property \"a; b\"; }} // A comment.\r
             variable v0 {{ type discrete [ 2 ] {{ calm, storm }}; property position = (1, 2); }}
             variable \"v1\" {{ type discrete[3] {{ <5, 5/9, >=9 }}; }} /* Another. */
             probability ( v0 ) {{ table 0.75, 0.25; }}
             probability ( v1 | v0 ) {{ {distribution} }}"
        )
    };
    let uai = "BAYES\n2\n2 3\n2\n1 0\n2 0 1\n\n2 0.75 0.25\n6\n0.5 0.5 0\n0.25 0 0.75\n";
    for (name, text) in [
        ("rows.bif", &*build_network("(storm) 0.25, 0, 0.75; (calm) 0.5, 0.5, 0;")),
        ("default.bif", &build_network("default 0.5, 0.5, 0; (storm) 0.25, 0, 0.75;")),
        ("table.BIF", &build_network("table 0.5 0.25 0.5 0 0 0.75;")),
        ("model.uai", uai),
    ] {
        load_model(name, text).unwrap();
        let actual =
            node.run_sql("SELECT probability FROM marginals('model', ARRAY['v1']) ORDER BY state");
        assert_eq!(actual.unwrap(), "0.4375 0.375 0.1875", "{name}");
    }
    assert_failure(
        load_model("a.bif", &build_network("(calm) 0.5, 0.5, 0;")),
        "a.bif: line 5: v1 lacks a row",
    );
    assert_failure(
        load_model("a.bif", &build_network("(gale) 1, 0, 0;")),
        "a state of v0, found \"gale\"",
    );
    assert_failure(load_model("a.uai", &uai.replace("0 0.75", "0")), "found the end of the file");
    assert_failure(
        load_model("a.uai", &uai.replace("0.5 0.5", "0.5 -1")),
        "line 10: expected a finite",
    );
}

#[test]
fn sql_prints_tables_csv_and_json() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let query = "SELECT id, kwh, nullif('a,\"b\"', '') AS note, NULL::date AS day FROM readings WHERE id = 1";
    let print = |format| {
        workspace
            .run_cutwise(&["sql", "--dsn", &cluster.nodes[2].dsn, "--format", format, query])
            .unwrap()
    };
    assert_eq!(
        print("table"),
        "id | kwh   | note  | day\n---+-------+-------+----\n1  | 1.500 | a,\"b\" |\n(1 row)\n"
    );
    assert_eq!(print("csv"), "id,kwh,note,day\n1,1.500,\"a,\"\"b\"\"\",\n");
    let expected = serde_json::json!([{"id": 1, "kwh": "1.500", "note": "a,\"b\"", "day": null}]);
    assert_eq!(serde_json::from_str::<serde_json::Value>(&print("json")).unwrap(), expected);
}

#[test]
fn restore_replaces_a_fragment_with_its_backup() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let [home, other, _] = &cluster.nodes[..] else { panic!("expected three nodes") };
    let list_ids = || other.run_sql("SELECT id FROM readings ORDER BY id").unwrap();
    workspace
        .run_cutwise(&["backup", "--dsn", &other.dsn, "--table=readings", "--node=a", "a.backup"])
        .unwrap();
    home.run_sql("UPDATE readings SET id = id + 10 WHERE cutwise_node = current_node()").unwrap();

    let backup = fs::read(workspace.get_path("a.backup")).unwrap();
    workspace.write_file("truncated.backup", &backup[..backup.len() - 2]);
    assert_failure(
        workspace.run_cutwise(&["restore", "--dsn", &home.dsn, "truncated.backup"]),
        "truncated.backup",
    );
    assert_failure(
        workspace.run_cutwise(&["restore", "--dsn", &other.dsn, "a.backup"]),
        "--append",
    );
    assert_eq!(list_ids(), "11 12");

    workspace.run_cutwise(&["restore", "--dsn", &home.dsn, "a.backup"]).unwrap();
    home.kill_process();
    assert_eq!(list_ids(), "1 2");
}

#[test]
fn backup_follows_a_link_and_replaces_only_a_regular_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let save_backup = |name| {
        workspace.run_cutwise(&["backup", "--dsn", &cluster.nodes[0].dsn, "--table=readings", name])
    };
    workspace.write_file("target", "old");
    for (link, target) in [("link", "target"), ("dangling", "absent")] {
        std::os::unix::fs::symlink(target, workspace.get_path(link)).unwrap();
    }
    save_backup("link").unwrap();
    assert_ne!(fs::read(workspace.get_path("target")).unwrap(), b"old");
    assert_failure(save_backup("dangling"), "not a regular file");
    let _socket = std::os::unix::net::UnixListener::bind(workspace.get_path("socket")).unwrap();
    assert_failure(save_backup("socket"), "not a regular file");
}

#[test]
fn fragment_larger_than_the_memory_limit_is_exported() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[1];
    node.run_sql(
        "CREATE TABLE ids (id BIGINT); INSERT INTO ids SELECT * FROM generate_series(1, 4000000)",
    )
    .unwrap();
    node.kill_process();
    let _process = node.restart_process(&["--memory-limit-mib=32"]);
    let ids = node.run_sql("SELECT * FROM ids ORDER BY id DESC").unwrap();
    assert!(ids.split(' ').map(|id| id.parse::<u32>().unwrap()).eq((1..=4_000_000).rev()));

    workspace.run_cutwise(&["backup", "--dsn", &node.dsn, "--table=ids", "b.backup"]).unwrap();
    let output =
        workspace.run_cutwise(&["restore", "--dsn", &cluster.nodes[2].dsn, "--append", "b.backup"]);
    assert_eq!(output.unwrap(), "restored 4000000 rows\n");
}
