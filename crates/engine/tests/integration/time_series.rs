//! TimescaleDB's `time_bucket`, `first` and `last`.

use cutwise_types::NodeId;

use crate::harness::{check_on_new_cluster, check_script, start_cluster};

#[tokio::test(start_paused = true)]
async fn time_bucket_has_each_signature() {
    check_on_new_cluster(
        r#"
        0: SET TIME ZONE 'Europe/Oslo' => SET
        0: SELECT time_bucket('1 week', timestamp '2026-03-29 23:59'), time_bucket('1 day', timestamptz '2026-03-29 00:30') => [2026-03-23 00:00:00|2026-03-28 01:00:00+01]
        0: SELECT time_bucket('5 min', timestamp '1969-12-31 23:58', interval '-150 s'), time_bucket('1 day', timestamp '2026-01-05 05:00', origin=> '2020-01-01 06:00') => [1969-12-31 23:57:30|2026-01-04 06:00:00]
        0: SELECT time_bucket('1 month', timestamptz '2026-04-01 00:30'), time_bucket('1 month', timestamptz '2026-04-01 00:30', 'Europe/Oslo') => [2026-03-01 01:00:00+01|2026-04-01 00:00:00+02]
        0: SELECT time_bucket('2 days', timestamptz '2026-03-29 12:00', 'Europe/Oslo', '2026-03-01'), time_bucket('1 day', timestamptz '2026-06-02 05:00', timezone=> 'Europe/Oslo', "offset"=> '6 hours') => [2026-03-29 00:00:00+01|2026-06-01 06:00:00+02]
        0: SELECT time_bucket('5 months', date '1999-12-31'), time_bucket('1 year', date '2026-03-31', date '2020-04-15'), time_bucket('3 months', date '2026-05-09', interval '10 days') => [1999-08-01|2025-04-01|2026-04-11]
        0: SELECT time_bucket('2 months', timestamp 'infinity'), time_bucket('1 day', date '-infinity'), time_bucket(NULL, now()), time_bucket('1 day', now(), origin=> NULL) => [infinity|-infinity|NULL|NULL]
        0: SELECT time_bucket(10, -1), time_bucket(10, 25, 7), time_bucket(10, 25, "offset"=> -13), pg_typeof(time_bucket(10, 5)) => [-10|17|17|integer]
        0: SELECT time_bucket(10, -2147483648) => 22003
        0: SELECT time_bucket('0 s', now()) => 22023 greater than 0
        0: SELECT time_bucket('1 month 1 day', now()) => 0A000
        0: SELECT time_bucket('1 hour', current_date) => 0A000
        0: SELECT time_bucket('1 hour', 'a'::text) => 42883"#,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn first_and_last_equal_the_ends_of_a_sorted_array_on_any_plan() {
    let cluster = start_cluster().await;
    let schema =
        "CREATE TABLE samples (at TIMESTAMPTZ, kwh NUMERIC(8, 2), note TEXT, volts FLOAT8)";
    cluster.run_sql(NodeId(0), schema).await.unwrap();
    for node in 0..4 {
        let text = format!(
            "INSERT INTO samples SELECT timestamptz '2026-01-01' + nullif(i * 37 % 301, 5) * interval '1 min', \
             nullif((i + {node}) * 7 % 11, 3) / 4.0, md5(i || '{node}'), nullif(i % 13, 0) - {node} FROM generate_series(1, 900) i"
        );
        cluster.run_sql(NodeId(node), &text).await.unwrap();
    }
    let run_query = async |settings: &str, call: &str| {
        let text = format!(
            "{settings}; SELECT time_bucket('17 min', at), {call} FROM samples GROUP BY 1 ORDER BY 1"
        );
        cluster.run_sql(NodeId(0), &text).await.unwrap().format_rows()
    };
    let columns =
        [("kwh", "at"), ("note", "at"), ("volts", "at"), ("at", "kwh"), ("kwh > 1", "note")];
    for (seed, (value, time)) in columns.into_iter().enumerate() {
        let select_end = |order: &str| {
            format!(
                "(array_agg({value} ORDER BY {time} {order}, {value} {order}) FILTER (WHERE {time} IS NOT NULL))[1]"
            )
        };
        let expected =
            run_query("", &format!("{}, {}", select_end("ASC"), select_end("DESC"))).await;
        let settings =
            format!("SET cutwise.perturbation_seed = {seed}; SET cutwise.force_streaming = on");
        for settings in ["", &settings] {
            let actual =
                run_query(settings, &format!("first({value}, {time}), last({value}, {time})"))
                    .await;
            assert_eq!(actual, expected, "{value} by {time}");
        }
    }
    let script = "
        0: SELECT first(kwh, at), last(note, at) FROM samples WHERE volts > 99 => [NULL|NULL]
        0: SELECT last(v, t) OVER (ORDER BY t) FROM (VALUES (1, 'a'), (2, NULL), (NULL, 'c')) AS pairs (t, v) => [a, NULL, NULL]
        0: SELECT first(1.5, now()) FROM samples => [1.5]
        0: SELECT first(kwh) FROM samples => 42883";
    check_script(&cluster, script).await;
}
