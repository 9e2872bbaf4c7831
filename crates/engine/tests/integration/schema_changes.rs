//! `CREATE TABLE AS`, temporary tables, `ALTER TABLE` and the type `uuid`.

use crate::harness::check_on_new_cluster;

#[tokio::test(start_paused = true)]
async fn table_is_created_from_a_query() {
    check_on_new_cluster(
        "1: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
         0: CREATE TABLE totals WITH (nodes = 's000') AS SELECT id % 2 AS parity, sum(total) FROM counters GROUP BY 1 => SELECT 2
         0: CREATE TABLE IF NOT EXISTS totals AS SELECT 7, 7 AS other => CREATE TABLE
         2: SELECT cutwise_node, * FROM totals ORDER BY parity => [s000|0|20, s000|1|10]
         0: CREATE TABLE empty AS SELECT * FROM counters WITH NO DATA; SELECT total FROM empty => []
         0: CREATE TABLE types AS SELECT atttypid, typtype FROM pg_attribute, pg_type LIMIT 1; SELECT pg_typeof(atttypid), pg_typeof(typtype) FROM types => [bigint|text]
         0: CREATE TABLE remote WITH (nodes = 's001') AS SELECT 1 AS id => 0A000 connected node
         0: CREATE TABLE failed AS SELECT 1 / (id - 1) AS ratio FROM counters => 22012
         0: SELECT * FROM failed => 42P01",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn temporary_table_belongs_to_its_session_and_follows_its_transactions() {
    check_on_new_cluster(
        "1: INSERT INTO counters VALUES (1, 10), (2, 20); INSERT INTO regions VALUES ('north') => INSERT 0 1
         1: CREATE ROLE viewer READONLY PASSWORD 'example'; CREATE VIEW names AS SELECT name FROM regions => CREATE VIEW
         0: CREATE TEMP TABLE ids (id INTEGER PRIMARY KEY) => CREATE TABLE
         0: INSERT INTO ids VALUES (2), (3), (4) => INSERT 0 3
         0: INSERT INTO ids VALUES (5), (2) => 23505
         0: BEGIN; TRUNCATE ids; DROP TABLE ids; ROLLBACK => ROLLBACK
         0: DELETE FROM ids WHERE id > 2 => DELETE 2
         0: SELECT total FROM counters JOIN ids USING (id) => [20]
         0other: SELECT * FROM ids => 42P01
         0: UPDATE ids SET id = 1; DELETE FROM counters WHERE cutwise_node = 's001' AND id IN (SELECT id FROM ids) => DELETE 1
         0: SELECT * FROM ids, counters => [1|2|20]
         0: CREATE VIEW leaked AS SELECT * FROM ids => 0A000 temporary
         2@viewer: CREATE TEMP TABLE regions AS SELECT 'south' AS name => SELECT 1
         2@viewer: SELECT * FROM regions, names => [south|north]
         2@viewer: DROP TABLE public.regions => 42501
         2@viewer: DROP TABLE regions; SELECT * FROM regions => [north]
         0: DISCARD ALL => DISCARD ALL
         0: SELECT * FROM ids => 42P01",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn renamed_table_keeps_its_rows_and_grants_and_hides_dropped_columns() {
    check_on_new_cluster(
        "1: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: CREATE ROLE viewer NOACCESS PASSWORD 'example'; GRANT SELECT ON counters TO viewer => GRANT
         0: CREATE TABLE notes (id INTEGER REFERENCES counters); CREATE VIEW totals AS SELECT total FROM counters => CREATE VIEW
         0: ALTER TABLE counters DROP COLUMN total => 2BP01 totals
         0: DROP VIEW totals; ALTER TABLE counters RENAME TO meters; ALTER TABLE meters RENAME COLUMN id TO meter_id => ALTER TABLE
         0: ALTER TABLE meters RENAME TO regions => 42P07
         2@viewer: SELECT meter_id, total FROM meters => [1|10]
         0: SELECT definition FROM cutwise.constraints WHERE table_name = 'notes' => [FOREIGN KEY (id) REFERENCES meters(meter_id)]
         0: ALTER TABLE meters DROP COLUMN meter_id => 0A000 primary key
         0: ALTER TABLE meters DROP COLUMN total; ALTER TABLE meters ADD COLUMN total TEXT => ALTER TABLE
         0: CREATE VIEW everything AS SELECT * FROM meters; ALTER TABLE meters ADD COLUMN later TEXT => ALTER TABLE
         3: INSERT INTO meters VALUES (2, 'new') RETURNING * => [2|new|NULL]
         2: SELECT * FROM everything ORDER BY 1 => [1|NULL, 2|new]
         2: SELECT column_name FROM information_schema.columns WHERE table_name = 'meters' => [meter_id, total, later]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn added_primary_key_holds_for_stored_and_uncommitted_rows() {
    check_on_new_cluster(
        "0: CREATE TABLE events (id INTEGER) => CREATE TABLE
         1: INSERT INTO events VALUES (1), (NULL) => INSERT 0 2
         0: ALTER TABLE events ADD PRIMARY KEY (id) => 23502 s001
         0: UPDATE events SET id = 1 WHERE cutwise_node = 's001' => UPDATE 2
         0: SET LOCAL cutwise.scope = 'local'; ALTER TABLE events ADD PRIMARY KEY (id) => 23505 s001
         1: DELETE FROM events WHERE cutwise_node = 's001'; INSERT INTO events VALUES (1) => INSERT 0 1
         2: BEGIN; INSERT INTO events VALUES (NULL) => INSERT 0 1
         0: ALTER TABLE ONLY public.events ADD CONSTRAINT events_pkey PRIMARY KEY (id) => ALTER TABLE
         0: ALTER TABLE ONLY public.counters ADD CONSTRAINT counters_id_fkey FOREIGN KEY (id) REFERENCES public.events(id) => ALTER TABLE
         2: INSERT INTO events VALUES (2); COMMIT => 40001
         1: INSERT INTO events VALUES (1) => 23505
         1: INSERT INTO events VALUES (NULL) => 23502
         3: SELECT constraint_name FROM cutwise.constraints ORDER BY 1 => [counters_id_fkey, counters_pkey, events_pkey]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn uuid_compares_by_value_in_every_spelling() {
    check_on_new_cluster(
        "0: CREATE TABLE assets (id UUID PRIMARY KEY, parts UUID[]) => CREATE TABLE
         1: INSERT INTO assets VALUES ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '{a0eebc999c0b4ef8bb6d6bb9bd380a11}') => INSERT 0 1
         1: INSERT INTO assets VALUES ('{a0ee-bc99-9c0b4ef8-bb6d6bb9-bd380a11}') => 23505
         1: INSERT INTO assets VALUES ('a0eebc9-99c0b-4ef8-bb6d-6bb9bd380a11') => 22P02 uuid
         2: SELECT id, pg_typeof(id) FROM assets WHERE id = ANY (parts) AND id = upper(id::text)::uuid => [a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|uuid]
         2: SELECT length(id) FROM assets => 42883",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn added_column_counts_toward_the_column_limit() {
    let columns = Vec::from_iter((1..1664).map(|index| format!("c{index} INTEGER"))).join(", ");
    check_on_new_cluster(&format!(
        "0: CREATE TABLE wide ({columns}) => CREATE TABLE
         0: ALTER TABLE wide ADD COLUMN c1664 INTEGER => ALTER TABLE
         0: ALTER TABLE wide ADD COLUMN c1665 INTEGER => 54000 1664
         0: ALTER TABLE wide ADD COLUMN IF NOT EXISTS c1 INTEGER => ALTER TABLE
         1: TABLE wide => []"
    ))
    .await;
}
