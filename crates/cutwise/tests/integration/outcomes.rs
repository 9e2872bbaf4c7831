//! What a command reports agrees with what it changed.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use crate::harness::{Node, Workspace, assert_failure, wait_until};

/// Returns the DSN of a proxy that closes each connection once `node` has stored the row with `id`.
fn start_closing_proxy(node: &Node, id: u32) -> String {
    let port = node.dsn.parse::<tokio_postgres::Config>().unwrap().get_ports()[0];
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_port = listener.local_addr().unwrap().port();
    let dsn = node.dsn.clone();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(("127.0.0.1", port)).unwrap();
            let mut requests = (client.try_clone().unwrap(), server.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut requests.0, &mut requests.1));
            let (dsn, query) = (dsn.clone(), format!("SELECT 1 FROM readings WHERE id = {id}"));
            std::thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length @ 1..) = server.read(&mut buffer)
                    && crate::harness::run_sql(&dsn, &query).as_deref() == Ok("")
                    && client.write_all(&buffer[..length]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    node.dsn.replace(&format!(":{port}/"), &format!(":{proxy_port}/"))
}

#[test]
fn lost_acknowledgement_is_an_unknown_outcome() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    workspace.write_file("split.csv", "id,cutwise_node\n10,b\n");
    workspace.write_file("plain.csv", "id\n11\n");
    for (id, arguments) in (10..).zip([
        ["load", "--table=readings", "split.csv"],
        ["load", "--table=readings", "plain.csv"],
        ["sql", "--format=csv", "INSERT INTO readings VALUES (12)"],
    ]) {
        let dsn = start_closing_proxy(&cluster.nodes[0], id);
        let message =
            workspace.run_cutwise(&[&arguments[..], &["--dsn", &dsn]].concat()).unwrap_err();
        assert!(message.contains("is unknown") && !message.contains("--only-nodes"), "{message}");
    }
}

#[test]
fn split_load_prints_each_outcome_before_the_last_home_ends() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.run_sql("ALTER ROLE operator SET cutwise.unavailable_timeout = '10min'").unwrap();
    cluster.nodes[2].kill_process();
    workspace.write_file("split.csv", "id,kwh,cutwise_node\n10,1,b\n11,1,c\n");
    let output_path = workspace.get_path("output");
    let mut load = workspace
        .build_command(&["load", "--dsn", &node.dsn, "--table=readings", "split.csv"])
        .stdout(std::fs::File::create(&output_path).unwrap())
        .spawn()
        .unwrap();
    let read_output = || std::fs::read_to_string(&output_path).unwrap();
    wait_until("the outcome of node b is printed", || read_output().ends_with('\n'));
    load.kill().unwrap();
    load.wait().unwrap();
    assert_eq!(read_output(), "split.csv: node b: loaded 1 rows\n");
}

#[test]
fn sql_refuses_copy_before_it_sends_any_statement() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    for copy in ["COPY readings TO STDOUT", "COPY readings FROM STDIN"] {
        let text = format!("DELETE FROM readings WHERE cutwise_node = 'a'; {copy}");
        let result = node.run_sql(&text);
        assert_eq!(node.run_sql("SELECT count(*) FROM readings").unwrap(), "2");
        assert_failure(result, "no statement was run");
    }
}

#[test]
fn sql_refuses_a_write_in_a_block_that_never_ends() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let delete = "DELETE FROM readings WHERE cutwise_node = 'a'";
    for text in [
        format!("BEGIN; {delete}"),
        format!("{delete}; COMMIT; {delete}; BEGIN"),
        format!("START TRANSACTION; {delete}; SAVEPOINT first; ROLLBACK TO first"),
    ] {
        assert_failure(node.run_sql(&text), "no statement was run");
    }
    node.run_sql(&format!("BEGIN; {delete}; ROLLBACK")).unwrap();
    assert_eq!(node.run_sql("BEGIN READ ONLY; SELECT count(*) FROM readings").unwrap(), "2");
}

#[test]
fn backup_ignores_the_default_scope_of_its_role() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let [home, other, _] = &cluster.nodes[..] else { panic!("expected three nodes") };
    other.run_sql("ALTER ROLE operator SET cutwise.scope = 'local'").unwrap();
    workspace
        .run_cutwise(&["backup", "--dsn", &other.dsn, "--table=readings", "--node=a", "a.backup"])
        .unwrap();
    let output = workspace.run_cutwise(&["restore", "--dsn", &home.dsn, "a.backup"]);
    assert_eq!(output.unwrap(), "restored 2 rows\n");
}

#[test]
fn backup_succeeds_only_if_it_can_be_restored() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    let save_notes =
        || workspace.run_cutwise(&["backup", "--dsn", &node.dsn, "--table=notes", "a.backup"]);
    node.run_sql("CREATE TABLE notes (title TEXT, body TEXT)").unwrap();
    node.run_sql("INSERT INTO notes VALUES ('a', repeat('x', 17000000))").unwrap();
    save_notes().unwrap();
    node.run_sql("INSERT INTO notes VALUES (repeat('x', 34000000), repeat('y', 34000000))")
        .unwrap();
    assert_failure(save_notes(), "could not be restored");
    workspace.run_cutwise(&["restore", "--dsn", &node.dsn, "a.backup"]).unwrap();
    assert_eq!(node.run_sql("SELECT length(body) FROM notes").unwrap(), "17000000");
}

#[test]
fn repeated_load_replaces_damaged_segments_with_its_content() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let (home, reader) = (&cluster.nodes[0], &cluster.nodes[1]);
    let rows = "SELECT md5(i::text) FROM generate_series(1, 20000) i";
    home.run_sql(&format!("CREATE TABLE earlier AS {rows}")).unwrap();
    let is_large_segment = |path: &std::path::PathBuf| {
        path.extension().is_some_and(|extension| extension == "segment")
            && path.metadata().is_ok_and(|metadata| metadata.len() > 100_000)
    };
    for node in &cluster.nodes {
        let find_segment = || {
            node.data_dir
                .read_dir()
                .unwrap()
                .map(|entry| entry.unwrap().path())
                .find(is_large_segment)
        };
        crate::harness::wait_until("the node has the segment", || find_segment().is_some());
        let file = std::fs::File::options().write(true).open(find_segment().unwrap()).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[0; 64], 1000).unwrap();
    }
    home.run_sql(&format!("CREATE TABLE later AS {rows}")).unwrap();
    let count_rows = |table| reader.run_sql(&format!("SELECT count(DISTINCT md5) FROM {table}"));
    assert_eq!(count_rows("later").unwrap(), "20000");
    // Finding the damage in the earlier table must not discard the new file.
    let _ = count_rows("earlier");
    home.kill_process();
    assert_eq!(count_rows("later").unwrap(), "20000");
}
