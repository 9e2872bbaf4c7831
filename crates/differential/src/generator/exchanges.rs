//! A scenario that forces each exchange on skewed keys, NULL keys, and keys that are equal but differ.

use cutwise_topology::TopologyKind;
use cutwise_types::NodeId;
use itertools::iproduct;

use super::choices::Choices;
use super::{QuerySource, Scenario, Step};
use crate::ClusterShape;
use crate::database::format_node_name;

const NODE_COUNT: u16 = 6;
/// Each query runs with this many plans, of which half spill.
const PLAN_COUNT: usize = 6;

/// The columns of each table. A third of the rows have the key 0, and one in seven has NULL. `m` equals `k` in
/// various scales. `{n}` is the node's index, and `{t}` the table's.
const COLUMNS: &str = "{n} * 100 + i AS id, k, round(k, i % 3) AS m, (i * 7 + {n} + {t}) % 23 AS v, \
    CASE WHEN i % 11 = 0 THEN DATE 'infinity' WHEN i % 13 = 0 THEN DATE '-infinity' \
    ELSE DATE '2024-01-01' + k * 9 END AS day, nullif(i % 9, 4) * 5 - 8 + k AS stop \
    FROM generate_series(1, 36) i, LATERAL (SELECT CASE WHEN i % 3 = 0 THEN 0 WHEN i % 7 > 0 THEN \
    CASE WHEN i % 5 = 0 THEN i + {t} ELSE 10 * {n} + i % 10 END END AS k) keys";

/// Each query, with a text that its plan has if it uses the exchange. `f` and `g` are on all nodes, and `p` and `q`
/// on one each.
const QUERIES: &[(&str, &str)] = &[
    ("Shuffle [k", "SELECT f.id, g.id FROM f FULL JOIN g ON f.k = g.k AND f.v < g.v - 15"),
    (
        "Shuffle [m",
        "SELECT f.m::text, g.m::text, count(*) FROM f JOIN g ON f.m = g.m AND f.v < g.v GROUP BY 1, 2",
    ),
    (
        "merge",
        "SELECT trim_scale(m), count(*), sum(v), max(day) FROM f GROUP BY m HAVING sum(v) > 9",
    ),
    (
        "Shuffle",
        "SELECT id, m::text, rank() OVER w, lag(id) OVER w FROM f WINDOW w AS (PARTITION BY m ORDER BY v, id)",
    ),
    (
        "Shuffle",
        "SELECT p.id, q.m::text FROM p JOIN q ON p.m IS NOT DISTINCT FROM q.m AND p.v > q.v",
    ),
    (
        "in ranges",
        "SELECT f.id, count(g.m) FROM f LEFT JOIN g ON g.k BETWEEN f.k - 1 AND f.k + 2 GROUP BY 1",
    ),
    (
        "in ranges",
        "SELECT f.id, sum(g.v) FROM f LEFT JOIN g ON g.day BETWEEN f.day + 40 AND f.day + 41 GROUP BY 1",
    ),
    (
        "rangebucket",
        "SELECT f.id, sum(g.id), count(g.m) FROM f LEFT JOIN g ON f.k >= g.k AND (g.stop IS NULL OR f.k < g.stop) GROUP BY 1",
    ),
    (
        "rangebucket",
        "SELECT f.v, count(*), sum(f.id * g.id) FROM f JOIN g ON f.k <= g.stop AND g.k < f.stop GROUP BY 1",
    ),
    ("ToHolders [k", "SELECT f.id, g.m::text FROM f LEFT JOIN g ON f.k = g.k AND f.v < g.v - 15"),
    (
        "ToHolders [m",
        "SELECT f.m::text, g.m::text, count(*) FROM f JOIN g ON f.m = g.m AND f.v <> g.v GROUP BY 1, 2",
    ),
    ("ToOwner", "SELECT trim_scale(m), count(*), min(v) FROM f GROUP BY m"),
    ("ToNode", "SELECT id, m::text, row_number() OVER (PARTITION BY m ORDER BY v, id) FROM f"),
    (
        "streamed from",
        "SELECT f.m::text, count(*), sum(g.k) FROM f JOIN g ON f.k = nullif(g.v, 3) GROUP BY 1",
    ),
    (
        "Join Semi*residual",
        "SELECT p.id, (SELECT f.v FROM f WHERE f.k = p.k AND f.stop <= p.stop ORDER BY f.stop DESC, f.v LIMIT 1) FROM p",
    ),
    (
        "ToHolders [k",
        "SELECT x.k, y.v, a, b FROM (SELECT k, v, count(*) a FROM f GROUP BY 1, 2) x FULL JOIN (SELECT k, v, sum(m) b FROM g GROUP BY 1, 2) y USING (k, v)",
    ),
    (
        "rangebucket",
        "SELECT f.id, f.m::text, count(g.id) FROM f LEFT JOIN g ON g.v > f.k AND g.v <= f.stop GROUP BY 1, 2",
    ),
    (
        "rangebucket",
        "SELECT id FROM f WHERE NOT EXISTS (SELECT FROM g WHERE g.v BETWEEN f.k AND f.stop)",
    ),
    ("Lookup", "SELECT f.id, p.m::text FROM f LEFT JOIN p ON f.m = p.m AND f.v < p.v"),
    (
        "4611686018427387904",
        "SELECT id, m::text FROM p WHERE NOT EXISTS (SELECT FROM q WHERE q.k = p.k)",
    ),
    ("4611686018427387904", "SELECT id FROM q WHERE k IN (SELECT k FROM p WHERE v <> 3)"),
    ("RowNumber", "SELECT count(*), sum(p.v) FROM p JOIN q USING (k)"),
    (
        "Broadcast",
        "SELECT f.id, g.m::text FROM f JOIN g ON f.m = g.m WHERE f.v IN (SELECT v + 20 FROM g)",
    ),
];

impl Scenario {
    pub fn force_exchanges(seed: u64) -> Self {
        let choices = &mut Choices::new(seed, Default::default());
        let kind = choices.draw_item(&[TopologyKind::Ring, TopologyKind::Grid, TopologyKind::Mesh]);
        let shape = ClusterShape { kind, node_count: NODE_COUNT, seed, forces_spilling: false };
        let mut scenario =
            Self { shape, steps: Vec::new(), repeats_queries: false, tables: Vec::new() };
        for (index, (name, homes)) in
            [("f", 0..NODE_COUNT), ("g", 0..NODE_COUNT), ("p", 1..2), ("q", 4..5)]
                .into_iter()
                .enumerate()
        {
            let mut sql = format!(
                "CREATE TABLE {name} (id integer, k integer, m numeric, v integer, day date, stop integer)"
            );
            if homes.len() == 1 {
                sql += &format!(" WITH (nodes = '{}')", format_node_name(NodeId(homes.start)));
            }
            scenario.add_statement(NodeId(0), sql);
            for home in homes.clone() {
                let number = if homes.len() == 1 { 2 } else { home };
                let columns =
                    COLUMNS.replace("{n}", &number.to_string()).replace("{t}", &index.to_string());
                scenario
                    .add_statement(NodeId(home), format!("INSERT INTO {name} SELECT {columns}"));
            }
        }
        scenario.add_statement(NodeId(0), "ANALYZE".into());
        for (&(operator, sql), index) in iproduct!(QUERIES, 0..PLAN_COUNT) {
            let query = QuerySource {
                settings: format!("RESET ALL; SET cutwise.force_streaming = {}", index % 2 == 0),
                forced_operator: Some(operator),
                seed: choices.draw_index(1 << 20) as u64,
                ..Default::default()
            };
            let node = NodeId(choices.draw_index(NODE_COUNT.into()) as u16);
            scenario.steps.push(Step { node, sql: sql.into(), query: Some(query) });
        }
        scenario
    }
}
