//! A restricted role gets the same results and errors whatever rows its views omit.

use std::collections::BTreeSet;

use cutwise_engine::{Session, TestCluster};
use cutwise_types::NodeId;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::harness::{build_ring, run_statement};

const SCHEMA: &str = "
    CREATE TABLE people (id INTEGER, region TEXT, salary INTEGER, note TEXT, leaves TIMESTAMP,
        hired TIMESTAMP, paid TIMESTAMPTZ, retires DATE);
    CREATE TABLE regions (name TEXT) WITH (nodes = 's001');
    CREATE TABLE blocked (name TEXT) WITH (nodes = 's002');
    CREATE TABLE pairs (number INTEGER) WITH (nodes = 's003');";

/// Their times are at the ends of the calendar.
const OMITTED_ROWS: &str = ",
    (9, 'south', 7300, 'hidden', 'infinity', '4714-11-24 BC', '4714-11-24 00:00+00 BC', '5874897-12-31'),
    (9, 'south', 7300, 'hidden', 'infinity', '4714-11-24 BC', '294247-01-10 04:00+00', '5874897-12-31')";

/// Every view has these columns too.
const COMPUTED_COLUMNS: &str = "note::int AS note_number, date_trunc('year', hired) AS hire_year";

/// Each has the rows of the region `north`, and omits those of `south`.
const VIEWS: [&str; 7] = [
    "SELECT * FROM people WHERE region = 'north'",
    "SELECT people.* FROM people JOIN regions ON region = name",
    "SELECT * FROM people WHERE region IN (SELECT name FROM regions)",
    "SELECT * FROM people WHERE NOT EXISTS (SELECT FROM blocked WHERE name = region)",
    "SELECT people.* FROM people LEFT JOIN blocked ON region = name WHERE name IS NULL",
    "SELECT * FROM people EXCEPT SELECT people.* FROM people JOIN blocked ON region = name",
    "SELECT * FROM people ORDER BY region LIMIT 4",
];

/// Integers that fail for the omitted rows, which have the salary 7300.
const PROBES: [&str; 22] = [
    "CASE WHEN salary = 7300 THEN extract('foo' FROM hired) END",
    "date_part('day', date_trunc('year', hired))",
    "(date_trunc('month', hired) IS NULL)::int",
    "CASE WHEN date_trunc('year', hired) > '2000-01-01' THEN 1 END",
    "CASE WHEN paid::date > '2000-01-01' OR hired < paid THEN 1 END",
    "date_part('hour', paid)",
    "date_part('day', retires)",
    "note_number",
    "CASE WHEN hire_year > '2000-01-01' THEN 1 END",
    "note::int",
    "1 / (salary - 7300)",
    "salary * 400000",
    "extract(year FROM leaves)",
    "extract(epoch FROM CASE WHEN salary = 7300 THEN timestamp '-infinity' ELSE '2024-01-01' END)",
    "date_part('day', date_trunc('year', CASE WHEN salary = 7300 THEN timestamp '4714-11-24 BC' END))",
    "date_part('day', leaves - timestamp '2024-01-01')",
    "length(substring(note, 1, 7000 - salary))",
    "(SELECT number FROM pairs WHERE salary = 7300)",
    "(SELECT count(sum) FROM (SELECT sum(interval '170000000 years') FROM pairs WHERE salary = 7300) q)",
    "(SELECT max(tile) FROM (SELECT ntile(7300 - salary) OVER () AS tile FROM pairs) q)",
    "(note LIKE CASE WHEN salary = 7300 THEN 'h\\' ELSE '%' END)::int",
    "('a' ~ CASE WHEN salary = 7300 THEN '(' ELSE 'a' END)::int",
];

/// `{view}` stands for a view, and `{probe}` for a probe.
const QUERIES: [&str; 14] = [
    "SELECT id FROM {view} WHERE {probe} > 0 ORDER BY 1",
    "PREPARE probe AS SELECT id FROM {view} WHERE {probe} > 0 ORDER BY 1; EXECUTE probe",
    "SELECT id FROM {view} WHERE id = 1 OR {probe} > 0 ORDER BY 1",
    "SELECT {probe}, count(*) FROM {view} GROUP BY 1 ORDER BY 1",
    "SELECT sum({probe}), max({probe}) FROM {view}",
    "SELECT id FROM {view} ORDER BY {probe}, id LIMIT 1",
    "SELECT count(DISTINCT {probe}) FROM {view}",
    "SELECT count(*) FROM {view} JOIN pairs p ON p.number = {probe}",
    "SELECT count(*) FROM pairs p WHERE p.number NOT IN (SELECT {probe} FROM {view})",
    "WITH c AS (SELECT id, {probe} AS x FROM {view}) SELECT count(*) FROM c a JOIN c b USING (x)",
    "SELECT count(*) FROM (SELECT {probe} AS x FROM {view} UNION ALL SELECT 1) q WHERE x > 0",
    "SELECT sum(CASE WHEN salary = 7300 THEN interval '170000000 years' END) FROM {view}",
    "SELECT avg(CASE WHEN salary = 7300 THEN interval '170000000 years' END) FROM {view}",
    "SELECT sum(CASE WHEN salary = 7300 THEN 9e131071 END) FROM {view}",
];

async fn start_database(has_omitted_rows: bool) -> (TestCluster, Session) {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    let open_session = |node, role| cluster.get_node(NodeId(node)).unwrap().open_session(role);
    for node in 0..4 {
        let mut text = format!(
            "INSERT INTO people VALUES ({node}, 'north', 500{node}, '{node}', '2030-01-01',
                '2020-01-01', '2025-01-01', '2040-01-01')"
        );
        if has_omitted_rows {
            text += &OMITTED_ROWS.repeat(25);
        }
        open_session(node, TestCluster::USER).run_sql(&text).await.unwrap();
    }
    let mut statements = vec![
        "INSERT INTO regions (name, cutwise_node) VALUES ('north', 's001')".to_owned(),
        "INSERT INTO blocked (name, cutwise_node) VALUES ('south', 's002')".to_owned(),
        "INSERT INTO pairs (number, cutwise_node) VALUES (1, 's003'), (2, 's003')".to_owned(),
        "CREATE ROLE clerk NOACCESS PASSWORD 'first'; GRANT SELECT ON pairs TO clerk".to_owned(),
    ];
    statements.extend(VIEWS.iter().enumerate().map(|(index, query)| {
        format!(
            "CREATE VIEW v{index} AS SELECT *, {COMPUTED_COLUMNS} FROM ({query}) q;
            GRANT SELECT ON v{index} TO clerk"
        )
    }));
    for text in statements {
        open_session(0, TestCluster::USER).run_sql(&text).await.unwrap();
    }
    let session = open_session(0, "clerk");
    (cluster, session)
}

#[tokio::test(start_paused = true)]
async fn results_and_errors_do_not_depend_on_omitted_rows() {
    let mut databases = [start_database(false).await, start_database(true).await];
    let (rng, mut differences) = (&mut ChaCha8Rng::seed_from_u64(1), Vec::new());
    // A query without a probe runs on every view, and any other with each probe on four views.
    let mut texts = BTreeSet::new();
    for query in QUERIES {
        for probe in PROBES {
            for index in rand::seq::index::sample(rng, VIEWS.len(), 4) {
                texts.insert(
                    query.replace("{view}", &format!("v{index}")).replace("{probe}", probe),
                );
            }
        }
    }
    for text in texts {
        let zone = ["UTC", "Europe/Berlin", "America/Havana"].choose(rng).unwrap();
        let text = format!("DEALLOCATE ALL; SET TIME ZONE '{zone}'; {text}");
        let mut outcomes = Vec::new();
        for (_, session) in &mut databases {
            outcomes.push(run_statement(session, &text).await);
        }
        assert!(outcomes[0].starts_with('['), "{text}: {}", outcomes[0]);
        if outcomes[0] != outcomes[1] {
            differences.push(format!("{text}: {outcomes:?}"));
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
    let overflow = "SELECT sum(CASE WHEN salary = 7300 THEN 2147483647 ELSE 0 END + id) FROM v1";
    let log = "SELECT attempt_count, rounds FROM cutwise.queries WHERE query LIKE 'SELECT sum%2147483647%'";
    let mut records = Vec::new();
    for (_, session) in &mut databases {
        session.run_sql(overflow).await.unwrap();
        records.push(run_statement(session, log).await);
    }
    assert!(records[0].contains('0') && records[0] == records[1], "{records:?}");
}

#[tokio::test(start_paused = true)]
async fn conditions_of_a_view_do_not_read_the_rows_that_an_inner_view_omits() {
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    for statement in [
        "CREATE TABLE pairs AS SELECT unnest(ARRAY[1, 9]) AS number",
        "CREATE TABLE regions AS SELECT 'r' || n AS name FROM generate_series(1, 500) n",
        "CREATE TABLE people AS SELECT 1 AS id, 'r1' AS region, '1' AS note",
        "INSERT INTO people SELECT 9, 'south', 'hidden' FROM generate_series(1, 50)",
        "ANALYZE",
        "CREATE VIEW north AS SELECT id, note::int AS x FROM people JOIN regions ON name = region",
        "CREATE VIEW notes AS SELECT id, note FROM people JOIN regions ON name = region",
        "CREATE VIEW rare AS SELECT min(id) AS id, note FROM people GROUP BY note HAVING count(*) = 1",
        "CREATE ROLE clerk NOACCESS PASSWORD 'first'",
    ] {
        cluster.run_sql(NodeId(0), statement).await.unwrap();
    }
    let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("clerk");
    for query in [
        "SELECT north.* FROM north JOIN pairs ON number = x",
        "SELECT * FROM north INTERSECT SELECT number, number FROM pairs",
        "SELECT * FROM north WHERE x = 1",
        "SELECT * FROM north WHERE EXISTS (SELECT FROM pairs WHERE number = x)",
        "SELECT id, number FROM notes JOIN pairs ON number = note::int",
        "SELECT id, 1 AS x FROM notes WHERE note::int > 0",
        "SELECT * FROM (SELECT id, x FROM notes, LATERAL (SELECT note::int AS x) l) q WHERE x = 1",
        "SELECT * FROM (SELECT id, (SELECT note::int) AS x FROM people JOIN regions ON name = region) q WHERE x = 1",
        "SELECT id, 1 AS x FROM rare WHERE note::int > 0",
    ] {
        let definition = format!(
            "DROP VIEW IF EXISTS outer_view; CREATE VIEW outer_view AS {query};
            GRANT SELECT ON outer_view TO clerk"
        );
        cluster.run_sql(NodeId(0), &definition).await.unwrap();
        assert_eq!(run_statement(&mut session, "TABLE outer_view").await, "[1|1]", "{query}");
    }
}

/// Runs `script` while `s002`, which its statements exclude, is unreachable.
async fn check_pruning(script: &str) {
    check_pruning_with_setup("", script).await;
}

async fn check_pruning_with_setup(additional_setup: &str, script: &str) {
    let schema =
        "CREATE TABLE readings (meter INT); CREATE TABLE meters (meter INT) WITH (nodes = 's000')";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let setup = "INSERT INTO readings VALUES (1); INSERT INTO meters VALUES (1);
        CREATE VIEW base AS SELECT r.cutwise_node AS node FROM readings r JOIN meters USING (meter);
        CREATE VIEW first_site AS SELECT * FROM base WHERE substr(node, 2)::int < 1;
        CREATE ROLE clerk NOACCESS PASSWORD 'first'; GRANT SELECT ON first_site TO clerk;
        ALTER ROLE clerk SET cutwise.max_catalog_age = 0";
    cluster.run_sql(NodeId(0), &format!("{setup}; {additional_setup}")).await.unwrap();
    [2, 3].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    crate::harness::check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn fallible_filter_prunes_a_cte_with_two_uses() {
    check_pruning(
        "0: WITH c AS (SELECT substr(node, 2)::int AS site FROM base) SELECT count(*) FROM c a, c b WHERE a.site < 1 AND b.site < 1 => [1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn fallible_filter_prunes_an_inner_view_for_a_restricted_role() {
    check_pruning("0@clerk: SELECT count(*) FROM first_site => [1]").await;
    for query in [
        "SELECT node FROM base GROUP BY node",
        "SELECT node FROM base UNION SELECT cutwise_node FROM readings",
        "SELECT node FROM base WHERE 10 / length(node) > 0",
        "SELECT node, rank() OVER (PARTITION BY node) FROM base",
        "SELECT cutwise_node AS node FROM readings a JOIN readings b USING (cutwise_node)",
    ] {
        check_pruning_with_setup(
            &format!(
                "CREATE VIEW sites AS SELECT *, substr(node, 2)::int AS site FROM ({query}) q;
                CREATE VIEW selected AS SELECT * FROM sites WHERE site < 1;
                GRANT SELECT ON selected TO clerk"
            ),
            "0@clerk: SELECT node, site FROM selected => [s000|0]",
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn fallible_filter_prunes_a_cte_in_a_routed_transaction() {
    check_pruning(
        "1: BEGIN; INSERT INTO meters (cutwise_node, meter) VALUES ('s000', 2) => INSERT 0 1
         1: WITH c AS (SELECT substr(node, 2)::int AS site FROM base) SELECT count(*) FROM c a, c b WHERE a.site < 1 AND b.site < 1 => [1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn write_that_needs_a_fence_is_applied_once() {
    let source = "WITH c AS (SELECT note::int AS id FROM notes JOIN kinds USING (kind)) \
        SELECT id FROM c WHERE id = 7 AND EXISTS (TABLE c)";
    crate::harness::check_on_new_cluster(&format!(
        "0: CREATE TABLE kinds AS SELECT 1 AS kind => SELECT 1
         0: CREATE TABLE notes AS SELECT * FROM (VALUES (1, '7'), (2, 'text')) v (kind, note) => SELECT 2
         0: BEGIN; INSERT INTO counters VALUES (1); INSERT INTO counters {source} => INSERT 0 1
         0: CREATE TABLE copied AS {source}; CREATE TEMP TABLE kept AS {source} => SELECT 1
         0: UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000' AND id IN ({source}); COMMIT => COMMIT
         1: UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000' AND id IN ({source}) => UPDATE 1
         0: SELECT * FROM counters, copied, kept ORDER BY 1 => [1|0|7|7, 7|2|7|7]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn routed_transaction_keeps_its_writes_if_a_statement_needs_a_fence() {
    let source = "WITH c AS (SELECT note::int AS id FROM notes JOIN kinds USING (kind)) \
        SELECT id FROM c WHERE id = 7 AND EXISTS (TABLE c)";
    let insert = "INSERT INTO counters (cutwise_node, id) VALUES";
    let update = format!(
        "UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000' AND id IN ({source})"
    );
    crate::harness::check_on_new_cluster(&format!(
        "0: CREATE TABLE kinds AS SELECT 1 AS kind => SELECT 1
         0: CREATE TABLE notes AS SELECT * FROM (VALUES (1, '7'), (2, 'text')) v (kind, note) => SELECT 2
         1: BEGIN; {insert} ('s000', 7); {update} => UPDATE 1
         1: SELECT total FROM counters WHERE id IN ({source}) => [1]
         1: SAVEPOINT first; {insert} ('s000', 8); {update}; ROLLBACK TO first => ROLLBACK
         1: {update}; SAVEPOINT second; {update} AND 1 / (id - 7) = 0 => 22012
         1: ROLLBACK TO second; COMMIT => COMMIT
         1: BEGIN; {update}; COMMIT => COMMIT
         1: {insert} ('s000', 9); {update} => UPDATE 1
         1: {insert} ('s000', 10); {update} AND 1 / (id - 7) = 0 => 22012
         0: SELECT * FROM counters ORDER BY 1 => [7|4, 9|0]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn omitted_row_with_an_unsupported_value_does_not_fail_a_cte() {
    crate::harness::check_on_new_cluster(
        "0: CREATE TABLE kinds AS SELECT 1 AS kind => SELECT 1
         0: CREATE TABLE notes AS SELECT * FROM (VALUES (1, '{7}'), (2, '{{1},{2}}')) v (kind, note) => SELECT 2
         0: SELECT note::int[] FROM notes => 0A000
         0: WITH c AS (SELECT (note::int[])[1] AS id FROM notes JOIN kinds USING (kind)) SELECT id FROM c WHERE id = 7 AND EXISTS (TABLE c) => [7]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn rows_that_spill_before_a_fence_is_needed_are_stored_once() {
    // Pruning removes both subqueries, so the plan without fences is streamed.
    let source = "WITH valid AS (SELECT *, cutwise_node AS home FROM staging s WHERE is_valid \
            OR EXISTS (SELECT FROM staging o WHERE o.id = s.id AND o.cutwise_node = 's001')) \
        SELECT id, note FROM valid WHERE raw::int > 0 \
            AND NOT EXISTS (SELECT FROM valid o WHERE o.id = valid.id AND o.home = 's001')";
    crate::harness::check_on_new_cluster(&format!(
        "0: CREATE TABLE staging (id int, raw text, note text, is_valid boolean) WITH (nodes = 's000') => CREATE TABLE
         0: CREATE TABLE inserted (id int, note text) => CREATE TABLE
         0: INSERT INTO staging SELECT n, '1', n || repeat('x', 130), true FROM generate_series(1, 300000) n => INSERT 0 300000
         0: INSERT INTO staging VALUES (0, 'n/a', '', false) => INSERT 0 1
         0: INSERT INTO inserted {source} => INSERT 0 300000
         0: CREATE TABLE created AS {source} => SELECT 300000
         0: SELECT (SELECT count(*) FROM inserted), count(*) FROM created => [300000|300000]"
    ))
    .await;
}

/// `open_notes` omits the note of `s002`, which has a match in `blocked`. If the filter on `site`
/// pruned that table, the note would reach the cast, whose error shows it.
#[tokio::test(start_paused = true)]
async fn filter_on_a_home_reveals_no_row_that_an_outer_or_anti_join_omits() {
    let schema = "CREATE TABLE notes (site TEXT, note TEXT); CREATE TABLE blocked (id INT)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let script = "0: INSERT INTO notes VALUES ('s000', '1'), ('s002', 'secret') => INSERT 0 2
        2: INSERT INTO blocked VALUES (1) => INSERT 0 1
        0: CREATE ROLE clerk NOACCESS PASSWORD 'first' => CREATE ROLE";
    crate::harness::check_script(&cluster, script).await;
    for source in [
        "notes LEFT JOIN blocked b ON b.cutwise_node = site WHERE b.id IS NULL",
        "notes WHERE NOT EXISTS (SELECT FROM blocked b WHERE b.cutwise_node = site)",
    ] {
        let script = format!(
            "0: DROP VIEW IF EXISTS open_notes; CREATE VIEW open_notes AS SELECT site, note FROM {source} => CREATE VIEW
            0: GRANT SELECT ON open_notes TO clerk => GRANT
            0@clerk: SELECT note FROM open_notes WHERE note::int > 0 AND substr(site, 2)::int < 1 => [1]"
        );
        crate::harness::check_script(&cluster, &script).await;
    }
}
