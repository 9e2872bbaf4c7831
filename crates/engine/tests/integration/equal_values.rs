//! No plan merges values that compare equal if a later expression distinguishes them. The expected
//! rows are PostgreSQL 15's.

use crate::harness::{check_script, start_cluster};

/// All values of each column of `pairs` are equal.
const TABLES: &str = "
    0: CREATE TABLE pairs (id INTEGER, term INTERVAL, amount NUMERIC, level FLOAT8, amounts NUMERIC[]) => CREATE TABLE
    0: CREATE TABLE days (id INTEGER, day DATE, suffix TEXT, amount NUMERIC, factor FLOAT8) => CREATE TABLE
    0: CREATE TABLE labels (label TEXT, next NUMERIC) => CREATE TABLE
    1: INSERT INTO pairs SELECT 1, '1 month', 1.0, 0, '{1.0}' FROM generate_series(1, 50) => INSERT 0 50
    1: INSERT INTO pairs SELECT 1, '30 days', 1.00, '-0', '{1.00}' FROM generate_series(1, 20) => INSERT 0 20
    3: INSERT INTO pairs SELECT 1, '30 days', 1.00, '-0', '{1.00}' FROM generate_series(1, 10) => INSERT 0 10
    2: INSERT INTO days VALUES (1, '2025-02-01', 'x', 1.000, 1), (2, '2025-02-01', 'y', 2, -1) => INSERT 0 2
    2: INSERT INTO labels VALUES ('1.000', 2) => INSERT 0 1
    0: INSERT INTO labels VALUES ('2', 1.0), ('1.000', 2) => INSERT 0 2
    3: INSERT INTO labels VALUES ('1.0', 3) => INSERT 0 1
    0: ANALYZE => ANALYZE";

/// Checks `queries` with the default plan, and with random strategies.
async fn check_all_plans(queries: &str) {
    let cluster = start_cluster().await;
    check_script(&cluster, &format!("{TABLES}\n{queries}")).await;
    for seed in 0..24 {
        let script = format!("0: SET cutwise.perturbation_seed = {seed} => SET\n{queries}");
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn eager_aggregation_keeps_distinguishable_values_apart() {
    check_all_plans(
        "0: SELECT count(*) FROM pairs JOIN days USING (id) WHERE day + term < '2025-03-02' => [50]
         0: SELECT count(*) FROM pairs p JOIN days USING (id) WHERE concat(p.amount, suffix) = '1.00x' => [30]
         0: SELECT count(*) FROM pairs JOIN days USING (id) WHERE atan2(level, -factor) < 0 => [30]
         0: SELECT count(*) FROM pairs JOIN days d USING (id) WHERE scale(amounts[d.id]) = 2 => [30]
         0: SELECT max(day + term) FROM pairs JOIN days USING (id) => [2025-03-03 00:00:00]
         0: SELECT count(DISTINCT day + term) FROM pairs JOIN days USING (id) => [2]
         0: SELECT sum(coalesce(scale(p.amount), 0)) FROM days LEFT JOIN pairs p USING (id) => [110]
         0: SELECT sum(level * factor) FROM pairs, days WHERE level::text = '-0' => [0]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn row_set_keeps_distinguishable_values_apart() {
    check_all_plans(
        "0: SELECT count(*) FROM days WHERE EXISTS (SELECT FROM pairs WHERE day + term > '2025-03-02') => [2]
         0: SELECT count(*) FROM days WHERE NOT EXISTS (SELECT FROM pairs WHERE day + term > '2025-03-02') => [0]
         0: SELECT string_agg(DISTINCT amount::text, ' ') FROM pairs => [1.0 1.00]
         0: SELECT term FROM pairs JOIN days USING (id) ORDER BY day + term DESC LIMIT 1 => [30 days]
         0: SELECT min(term::text) = max(term::text) FROM (SELECT DISTINCT term FROM pairs JOIN days USING (id)) t => [t]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn equal_join_column_does_not_stand_for_its_text() {
    check_all_plans(
        "0: SELECT count(*) FROM pairs JOIN days d USING (amount) JOIN labels ON label = d.amount::text => [160]
         0: SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY d.amount::text) n FROM pairs JOIN days d USING (amount)) t => [80]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn recursion_does_not_continue_from_a_discarded_row() {
    check_all_plans(
        "0: WITH RECURSIVE r(n) AS (SELECT 1.000 UNION SELECT next FROM r JOIN labels ON label = n::text) SELECT n FROM r ORDER BY n => [1.000, 2]",
    )
    .await;
}

/// PostgreSQL also evaluates these predicates before it groups.
#[tokio::test(start_paused = true)]
async fn predicate_on_a_group_key_sees_each_row() {
    check_all_plans(
        "0: SELECT count(*) FROM pairs GROUP BY amount HAVING scale(amount) = 2 => [30]
         0: SELECT n FROM (SELECT amount, count(*) n FROM pairs GROUP BY 1) t WHERE scale(amount) = 1 => [50]
         0: SELECT max(n) FROM (SELECT amount, count(*) OVER (PARTITION BY amount) n FROM pairs) t WHERE scale(amount) = 2 => [30]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn filter_on_one_join_column_does_not_reach_the_other() {
    check_all_plans(
        "0: SELECT count(*) FROM pairs JOIN days d USING (amount) WHERE d.amount::text = '1.000' => [80]
         0: SELECT sum(scale(p.amount) * scale(d.amount)) FROM pairs p JOIN days d USING (amount) WHERE d.amount = 1 => [330]",
    )
    .await;
}
