//! Aggregates over joins keep their exact value when the planner factors them.

use crate::harness::check_on_new_cluster;

#[tokio::test(start_paused = true)]
async fn infinite_factor_meets_each_row_separately() {
    check_on_new_cluster(
        "0: CREATE TABLE f (side INTEGER, x DOUBLE PRECISION) => CREATE TABLE
         1: INSERT INTO f VALUES (0, 2), (0, 0), (0, -1) => INSERT 0 3
         2: INSERT INTO f VALUES (1, 'Infinity') => INSERT 0 1
         0: SELECT sum(a.x * b.x) FROM f a, f b WHERE a.side = 0 AND b.side = 1 => [NaN]
         0: SELECT max(a.x * b.x) FROM f a, f b WHERE a.side = 0 AND b.side = 1 => [NaN]
         0: SELECT sum(a.x * b.x) FROM f a, f b WHERE a.x = 2 AND b.side = 1 => [Infinity]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn overflow_of_one_joined_row_is_an_error() {
    check_on_new_cluster(
        "1: INSERT INTO counters VALUES (2000000000), (-2000000000), (1) => INSERT 0 3
         0: SELECT sum(a.id * b.id) FROM counters a, counters b => 22003
         0: SELECT min(a.id + b.id) FROM counters a, counters b WHERE a.id > 0 AND b.id > 0 => 22003
         0: SELECT sum(a.id::bigint * b.id) FROM counters a, counters b => [1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn join_of_more_rows_than_a_bigint_counts_is_summed() {
    let tables = "counters a, counters b, counters c, counters d, counters e";
    check_on_new_cluster(&format!(
        "1: INSERT INTO counters SELECT i, 1 FROM generate_series(1, 1000) i => INSERT 0 1000
         0: SELECT count(*) FROM {tables} WHERE a.total = e.total => [1000000000000000]
         2: INSERT INTO counters SELECT i, 1 FROM generate_series(1, 9000) i => INSERT 0 9000
         0: SELECT count(*) FROM {tables} => 22003
         0: SELECT sum(c.total) FROM {tables} => [100000000000000000000]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn product_does_not_distribute_over_a_sum_with_an_infinite_numeric() {
    crate::harness::check_on_new_cluster(
        "1: CREATE TABLE rates AS SELECT 1 AS id, 'Infinity'::numeric AS rate => SELECT 1
         2: CREATE TABLE usage AS SELECT 1 AS id, n::numeric AS kwh FROM generate_series(-1, 5000) n WHERE n <> 0 => SELECT 5001
         0: ANALYZE => ANALYZE
         0: SELECT sum(rate * kwh) FROM rates JOIN usage USING (id) => 0A000 NaN
         0: SELECT sum(rate * kwh) FROM rates JOIN usage USING (id) WHERE kwh > 0 => [Infinity]",
    )
    .await;
}
