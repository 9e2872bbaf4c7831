//! Compares each searched or rewritten inequality with the same query in which `CASE` hides the
//! inequality, so that every pair of rows is tested.

use cutwise_types::{NodeId, mix_bits};

use crate::harness::{run_statement, start_cluster};

/// `[...]` marks a condition to hide, and `?` a comparison to draw.
const TEMPLATES: [&str; 13] = [
    "SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND [a.t ? b.t] AND [a.t ? b.u]",
    "SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND [a.t ? b.u] AND [a.u ? b.t]",
    "SELECT a.id, b.id FROM a LEFT JOIN b ON [b.t ? a.t] AND [b.u IS NULL OR a.t ? b.u]",
    "SELECT a.id, b.id FROM a JOIN b ON [b.t ? a.t] AND [b.t ? a.u OR b.t IS NULL]",
    "SELECT id, EXISTS (SELECT FROM b WHERE b.k = a.k AND [b.t ? a.t]) FROM a",
    "SELECT id, 0 FROM a WHERE NOT EXISTS (SELECT FROM b WHERE [b.t ? a.t] AND b.id % 9 = 0)",
    "SELECT id, 0 FROM a WHERE EXISTS (SELECT FROM b WHERE [b.t ? a.t] AND (a.id + b.id) % 17 = 0)",
    "SELECT id, (SELECT id FROM b WHERE b.k = a.k AND [b.t ? a.t] ORDER BY t DESC, id LIMIT 1) FROM a",
    "SELECT a.id, c.id FROM a LEFT JOIN LATERAL
        (SELECT * FROM b WHERE b.k = a.k AND [b.t ? a.t] AND [b.t ? a.u] ORDER BY t, id LIMIT 2) c ON true",
    "SELECT a.id, c.id FROM a JOIN b c ON c.t = (SELECT max(t) FROM b WHERE b.k = a.k AND [b.t ? a.t])",
    "SELECT id, u < (SELECT min(t) FROM b WHERE b.k = a.k AND [b.t ? a.t]) FROM a",
    "SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND [b.t ? a.t]
        WHERE NOT EXISTS (SELECT FROM b c WHERE c.k = a.k AND [c.t > b.t] AND [c.t <= a.t])",
    "SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND [b.u ? a.u]
        WHERE NOT EXISTS (SELECT FROM b c WHERE c.k = b.k AND [c.t ? b.t] AND [c.t ? a.t])",
];
const TYPES: [(&str, [&str; 5]); 4] = [
    ("BIGINT", ["-9223372036854775808", "-1", "0", "1", "9223372036854775807"]),
    ("DOUBLE PRECISION", ["-Infinity", "-0", "0", "1e-300", "NaN"]),
    ("NUMERIC", ["-2.5", "1", "1.0", "1.00000000000000000001", "1e30"]),
    ("TEXT", ["", "feeder 1", "feeder 10", "feeder 11", "\u{e9}"]),
];

#[tokio::test(start_paused = true)]
async fn searched_inequalities_equal_tests_of_all_pairs() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(0));
    let mut draws = (1..).map(|seed| mix_bits(seed) as usize);
    let mut draw_index = |count: usize| draws.next().unwrap() % count;
    for (type_index, (data_type, values)) in TYPES.iter().chain(&TYPES[..1]).enumerate() {
        // The smaller table is the build side.
        for (table, row_count) in [("a", 12), ("b", if type_index < 2 { 30 } else { 6 })] {
            let schema = format!(
                "DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id INTEGER, k INTEGER, t {data_type}, u {data_type})"
            );
            session.run_sql(&schema).await.unwrap();
            for node in 0..2 {
                let rows = (0..row_count).map(|index| {
                    let [t, u] = [(); 2].map(|()| {
                        values.get(draw_index(6)).map_or("NULL".into(), |text| format!("'{text}'"))
                    });
                    format!("({}, nullif({}, 3), {t}, {u})", 2 * index + node, draw_index(4))
                });
                let insert =
                    format!("INSERT INTO {table} VALUES {}", Vec::from_iter(rows).join(", "));
                cluster.run_sql(NodeId(node), &insert).await.unwrap();
            }
        }
        for template in TEMPLATES.repeat(5) {
            let mut text = format!("{template} ORDER BY 1, 2");
            while text.contains('?') {
                text = text.replacen('?', ["<", "<=", ">", ">="][draw_index(4)], 1);
            }
            let expected = run_statement(
                &mut session,
                &text.replace('[', "CASE WHEN ").replace(']', " THEN 1 END = 1"),
            )
            .await;
            assert!(expected.starts_with('['), "{text}: {expected}");
            let actual =
                run_statement(&mut session, &text.replace('[', "(").replace(']', ")")).await;
            assert_eq!(actual, expected, "{data_type}: {text}");
        }
    }
}
