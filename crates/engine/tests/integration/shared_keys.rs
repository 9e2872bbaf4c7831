//! Windows, groups, percentiles and band joins by keys that several nodes hold, compared with a copy
//! of the table on one node.

use cutwise_algebra::Plan;
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, mix_bits};

/// Enough for a key to be widespread.
const NODE_COUNT: u16 = 18;
const COLUMNS: &str =
    "(meter BIGINT, name TEXT, at TIMESTAMP, value DOUBLE PRECISION, amount DECIMAL(6,1))";
/// The most plans that are drawn for a query until one has an exchange to other holders.
const MAX_PLAN_COUNT: u64 = 40;

/// `KEY` is a key column, and `TABLE` the table.
const QUERIES: [&str; 18] = [
    "SELECT KEY, at, lag(at) OVER (PARTITION BY KEY ORDER BY at) FROM TABLE",
    "SELECT KEY, at, value, lag(value, 2, 7) OVER w, lead(amount, 3) OVER w FROM TABLE
     WINDOW w AS (PARTITION BY KEY ORDER BY at DESC NULLS LAST)",
    "SELECT KEY, at, amount, sum(amount) OVER (PARTITION BY KEY ORDER BY at ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING)
     FROM TABLE WHERE value <> 1",
    "SELECT KEY, at, amount, count(*) OVER w, max(value) OVER w, lead(amount) OVER w FROM TABLE WINDOW w AS
     (PARTITION BY KEY, amount > 2 ORDER BY at NULLS FIRST RANGE BETWEEN '3 hours' PRECEDING AND '1 hour' FOLLOWING)",
    "SELECT KEY, at, amount, first_value(amount) OVER (PARTITION BY KEY ORDER BY at DESC, amount ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING) FROM TABLE",
    "SELECT KEY, at, value, row_number() OVER w, rank() OVER w, sum(value) OVER w, min(value) OVER w FROM TABLE
     WINDOW w AS (PARTITION BY KEY ORDER BY at)",
    "SELECT KEY, at, amount, row_number() OVER w, sum(amount) FILTER (WHERE value = 1) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING),
     count(value) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM TABLE WINDOW w AS (PARTITION BY KEY ORDER BY at DESC)",
    "SELECT KEY, at, avg(amount) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND '2 hours' PRECEDING),
     max(amount) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM TABLE WINDOW w AS (PARTITION BY KEY, value > 0 ORDER BY at)",
    "SELECT * FROM (SELECT DISTINCT ON (KEY, at) KEY, at, value, amount FROM TABLE ORDER BY KEY, at, amount) first_rows",
    "SELECT KEY, at, amount, row_number() OVER w, count(*) OVER w, lag(value) OVER w FROM TABLE WINDOW w AS (PARTITION BY at, KEY)",
    "SELECT KEY, at, amount, ntile(3) OVER w, sum(value) OVER w, first_value(at) OVER w FROM TABLE
     WINDOW w AS (PARTITION BY KEY, at::date, value > 0 ORDER BY amount DESC)",
    "SELECT KEY, at, count(*) FROM TABLE GROUP BY 1, 2 HAVING count(*) > 1",
    "SELECT KEY, date_trunc('day', at), max(value), sum(amount) FROM TABLE GROUP BY 1, 2",
    "SELECT KEY, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::float8), count(*) FROM TABLE GROUP BY 1",
    "SELECT KEY, amount > 2, percentile_disc(ARRAY[0, 0.1, 0.9]) WITHIN GROUP (ORDER BY at DESC),
     percentile_disc(0.45) WITHIN GROUP (ORDER BY at) FROM TABLE GROUP BY 1, 2",
    "SELECT a.KEY, a.at, a.amount, b.amount FROM TABLE a JOIN TABLE b ON b.KEY = a.KEY AND b.at = a.at + INTERVAL '5 hours'",
    "SELECT a.KEY, a.at, a.amount, b.at, b.amount FROM TABLE a LEFT JOIN TABLE b ON b.KEY = a.KEY
     AND b.at > a.at - INTERVAL '2 hours' AND b.at <= a.at + INTERVAL '1 hour' AND b.amount > a.amount",
    "SELECT KEY, at FROM TABLE a WHERE NOT EXISTS (SELECT FROM TABLE b
     WHERE b.KEY = a.KEY AND b.at > a.at AND b.at <= a.at + INTERVAL '2 hours' AND b.value <> a.value)",
];

struct Scenario {
    cluster: TestCluster,
    random_state: u64,
}

impl Scenario {
    fn draw_below(&mut self, end: u64) -> u64 {
        self.random_state = mix_bits(self.random_state);
        self.random_state % end
    }

    fn draw_node(&mut self) -> u16 {
        self.draw_below(NODE_COUNT.into()) as u16
    }

    async fn run_sql(&self, node: u16, sql: &str) -> Vec<String> {
        let result = self.cluster.run_sql(NodeId(node), sql).await;
        let mut rows = result.unwrap_or_else(|error| panic!("{sql}: {error}")).format_rows();
        rows.sort();
        rows
    }

    /// Inserts rows of the key `meter` at about `row_count` hours from `first_hour`, some of them equal.
    async fn insert_rows(
        &mut self,
        node: u16,
        meter: Option<u64>,
        first_hour: u64,
        row_count: u64,
    ) {
        let meter = meter.map_or("NULL::bigint".to_owned(), |meter| (meter * 7919).to_string());
        let rows = (0..row_count).map(|index| {
            let hour = first_hour + index + self.draw_below(2);
            let time = match self.draw_below(60) {
                0 => "NULL".to_owned(),
                _ => format!("TIMESTAMP '2024-01-01' + INTERVAL '{hour} hours'"),
            };
            let value = ["0", "'-0'", "1", "2.5", "NULL"][self.draw_below(5) as usize];
            let amount = self.draw_below(if meter.len().is_multiple_of(2) { 4 } else { 60 });
            format!("({meter}, 'm' || {meter}, {time}, {value}::float8, nullif({amount}, 1))")
        });
        let statement = format!("INSERT INTO events VALUES {}", Vec::from_iter(rows).join(", "));
        self.run_sql(node, &statement).await;
    }

    /// Each key moves up to three times, also back, and some have late rows on an earlier holder.
    async fn insert_keys(&mut self, meters: std::ops::Range<u64>) {
        for meter in meters {
            let (nodes, mut hour) = ([(); 3].map(|()| self.draw_node()), 0);
            for _ in 0..=self.draw_below(4) {
                let (node, row_count) =
                    (nodes[self.draw_below(3) as usize], 1 + self.draw_below(24));
                self.insert_rows(node, Some(meter), hour, row_count).await;
                hour = (hour + row_count).saturating_sub([0, 0, 1, 9][self.draw_below(4) as usize]);
            }
        }
    }

    async fn check_queries(&mut self) {
        self.run_sql(0, "DELETE FROM central; INSERT INTO central SELECT * FROM events").await;
        for template in QUERIES {
            let template = template.replace("KEY", ["meter", "name"][self.draw_below(2) as usize]);
            // Without an order, the result of a window is sorted by a row number.
            let template = format!("{template} ORDER BY 1");
            let expected = self.run_sql(0, &template.replace("TABLE", "central")).await;
            assert!(!expected.is_empty(), "{template}");
            let mut plan_count = 0;
            while !self.check_query(&template.replace("TABLE", "events"), &expected).await {
                plan_count += 1;
                assert!(plan_count < MAX_PLAN_COUNT, "no plan sends to other holders: {template}");
            }
        }
    }

    /// Returns whether the plan has an exchange to other holders. Only then is it run.
    async fn check_query(&mut self, query: &str, expected: &[String]) -> bool {
        let (node, seed, is_streamed) =
            (self.draw_node(), self.draw_below(1 << 30), self.draw_below(2) == 0);
        let settings = format!(
            "SET cutwise.perturbation_seed = {seed}; SET cutwise.eager_setup = on; SET cutwise.force_streaming = {is_streamed};"
        );
        let plan = self.run_sql(node, &format!("{settings} EXPLAIN {query}")).await;
        if !plan.iter().any(|line| line.contains("ToHolders others")) {
            return false;
        }
        let statement = format!("{settings} {query}");
        assert_eq!(self.run_sql(node, &statement).await, expected, "{statement}");
        let record = self.cluster.get_node(NodeId(node)).unwrap().executor.list_queries().remove(0);
        record.planned.unwrap().plan.root.contains_operator(&|plan| {
            matches!(plan, Plan::Exchange(exchange) if exchange.kind.get_sender_offset().is_some())
        })
    }
}

async fn start_scenario(node_count: u16) -> Scenario {
    let seed = std::env::var("SHARED_KEY_SEED").map_or(1, |seed| seed.parse().unwrap());
    let topology = Topology::generate(TopologyKind::Ring, node_count.into(), seed).unwrap();
    let schema = format!(
        "CREATE TABLE events {COLUMNS}; CREATE TABLE central {COLUMNS} WITH (nodes = 's000')"
    );
    Scenario {
        cluster: TestCluster::start(topology, &schema, seed).await.unwrap(),
        random_state: seed,
    }
}

/// `SHARED_KEY_SEED` selects another scenario.
#[tokio::test(start_paused = true)]
async fn results_by_shared_keys_equal_those_of_one_node() {
    let mut scenario = start_scenario(NODE_COUNT).await;
    scenario.insert_keys(1..30).await;
    for (node, first_hour) in [(2, 0), (9, 5)] {
        scenario.insert_rows(node, None, first_hour, 8).await;
    }
    scenario.run_sql(0, "ANALYZE").await;
    scenario.check_queries().await;
    // These keys are pending, and two become widespread.
    scenario.insert_keys(20..36).await;
    for node in 0..NODE_COUNT {
        for meter in [None, Some(0)] {
            scenario.insert_rows(node, meter, 2 * u64::from(node), 3).await;
        }
    }
    let changes = "SET cutwise.scope = 'local'; DELETE FROM events WHERE amount = 3 OR meter % 5 = 1;
        UPDATE events SET at = at + INTERVAL '20 hours', meter = meter + 7919 WHERE amount IN (2, 7)";
    for node in (0..NODE_COUNT).step_by(2) {
        scenario.run_sql(node, changes).await;
    }
    scenario.check_queries().await;
}

/// Moving the rows of the shared keys would take over 40 kB.
#[tokio::test(start_paused = true)]
async fn only_the_rows_near_a_move_cross_links() {
    const MAX_BYTE_COUNT: u64 = 20_000;
    let scenario = start_scenario(4).await;
    for node in 0..4 {
        // The first 5 of a node's 25 keys have the first half of their rows on the previous node.
        let statement = format!(
            "INSERT INTO events SELECT meter, 'm' || meter, TIMESTAMP '2024-01-01' + hour * INTERVAL '1 hour'
               + hour * hour * meter % 3571 * INTERVAL '1 second', 1, hour * hour * (meter + 1) % 99991 / 10.0
             FROM generate_series(0::bigint, 99) meter, generate_series(0::bigint, 1999) hour
             WHERE (meter / 25 + CASE WHEN meter % 25 < 5 AND hour < 1000 THEN 3 ELSE 0 END) % 4 = {node}"
        );
        scenario.run_sql(node, &statement).await;
    }
    scenario.run_sql(0, "ANALYZE").await;
    for query in [
        "SELECT max(at - previous) FROM (SELECT at, lag(at) OVER (PARTITION BY name ORDER BY at) AS previous FROM events) e",
        "SELECT max(size) FROM (SELECT sum(amount) AS size FROM events GROUP BY meter, at) e",
        "SELECT max(median) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM events GROUP BY name) e",
        "SELECT count(*) FROM events a JOIN events b ON b.meter = a.meter AND b.amount > a.amount
         AND b.at BETWEEN a.at AND a.at + INTERVAL '3 hours'",
    ] {
        let statement = format!("SET cutwise.eager_setup = on; EXPLAIN ANALYZE {query}");
        let lines = scenario.run_sql(0, &statement).await;
        let byte_count = lines.iter().find_map(|line| {
            line.strip_prefix("Measured bytes on all links: ")?.parse::<u64>().ok()
        });
        assert!(byte_count.unwrap() < MAX_BYTE_COUNT, "{query}: {byte_count:?} bytes");
    }
}
