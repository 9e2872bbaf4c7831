//! Joins over one key domain, while keys are added, moved and deleted and nodes restart.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, mix_bits};
use tokio::time::sleep;

/// Enough for a key to be widespread.
const NODE_COUNT: u64 = 21;
const KEYS_PER_NODE: u64 = 400;
const TABLES: [&str; 3] = ["first", "second", "third"];

struct Scenario {
    cluster: TestCluster,
    /// By table and node.
    keys: BTreeMap<(&'static str, u64), Vec<u64>>,
    /// Each query's time window ends a day before that of the previous one, so no late row is expected.
    query_count: u64,
    random_state: u64,
    indexed_query_count: usize,
}

impl Scenario {
    fn draw_below(&mut self, end: u64) -> u64 {
        self.random_state = mix_bits(self.random_state);
        self.random_state % end
    }

    fn draw_table(&mut self) -> &'static str {
        TABLES[self.draw_below(3) as usize]
    }

    async fn insert_keys(&mut self, table: &'static str, node: u64, first: u64, count: u64) {
        let statement = format!(
            "INSERT INTO {table} SELECT i * i * i * 7919 % 1000000000039, i % 3,
                 CASE WHEN i % 4 = 0 THEN current_date ELSE DATE '2020-01-01' END
             FROM generate_series({first}::bigint, {first} + {count} - 1) AS i"
        );
        self.cluster.run_sql(NodeId(node as u16), &statement).await.unwrap();
        self.keys.entry((table, node)).or_default().extend(first..first + count);
    }

    async fn change_keys(&mut self) {
        let (table, node) = (self.draw_table(), self.draw_below(NODE_COUNT));
        let origin = (node + [0, 0, 1, 1, 2, 9][self.draw_below(6) as usize]) % NODE_COUNT;
        let first = origin * KEYS_PER_NODE + self.draw_below(KEYS_PER_NODE);
        match self.draw_below(16) {
            0 => {
                for node in 0..NODE_COUNT {
                    self.insert_keys(table, node, first, 1).await;
                }
            }
            1 => {
                self.cluster.crash_node(NodeId(node as u16));
                sleep(Duration::from_secs(self.draw_below(8))).await;
                self.check_join((node + 1) % NODE_COUNT).await;
                self.cluster.start_node(NodeId(node as u16)).await.unwrap();
                self.cluster.wait_until_ready().await;
                sleep(Duration::from_secs(4)).await;
            }
            2..6 => {
                let statement = format!(
                    "SET cutwise.scope = 'local'; DELETE FROM {table} WHERE remainder <> {first} % 3"
                );
                self.cluster.run_sql(NodeId(node as u16), &statement).await.unwrap();
                self.keys.entry((table, node)).or_default().retain(|key| key % 3 == first % 3);
            }
            9 => {
                let statement = format!("INSERT INTO {table} VALUES (NULL, 0, '2020-01-01')");
                self.cluster.run_sql(NodeId(node as u16), &statement).await.unwrap();
            }
            10 => self.insert_keys(table, node, 0, 1).await,
            6..9 => sleep(Duration::from_secs(6)).await,
            _ => {
                let count = 1 + self.draw_below(100);
                self.insert_keys(table, node, first, count).await;
            }
        }
    }

    async fn check_join(&mut self, node: u64) {
        let (left, right) = (self.draw_table(), self.draw_table());
        let windows = [(); 2].map(|()| self.draw_below(3) > 0);
        self.query_count += 1;
        let [left_rows, right_rows] =
            [(left, windows[0]), (right, windows[1])].map(|(table, has_window)| {
                let end = format!("DATE '2021-01-01' - {}", self.query_count);
                format!("(SELECT key FROM {table} WHERE day < {end} OR NOT {has_window}) AS rows")
            });
        let [left_counts, right_counts] =
            [(left, windows[0]), (right, windows[1])].map(|(table, has_window)| {
                let mut counts = BTreeMap::<u64, u64>::new();
                let keys =
                    self.keys.iter().filter(|entry| entry.0.0 == table).flat_map(|entry| entry.1);
                let keys = keys.filter(|&key| !has_window || key % 4 != 0);
                keys.for_each(|&key| *counts.entry(key).or_default() += 1);
                counts
            });
        let expected: u64 = (left_counts.iter())
            .map(|(key, count)| count * count * right_counts.get(key).unwrap_or(&0))
            .sum();
        let query = format!(
            "SET cutwise.perturbation_seed = {};
             SELECT sum(size * size) FROM {right_rows}
             JOIN (SELECT key, count(*) AS size FROM {left_rows} GROUP BY key) AS sizes USING (key)",
            if self.draw_below(3) == 0 {
                self.draw_below(1000).to_string()
            } else {
                "''".to_owned()
            }
        );
        let rows = self.cluster.run_sql(NodeId(node as u16), &query).await.unwrap().format_rows();
        assert_eq!(rows, [expected.to_string()], "{query}");
        let record =
            self.cluster.get_node(NodeId(node as u16)).unwrap().executor.list_queries().remove(0);
        let uses_index = |plan: &Plan| {
            matches!(plan, Plan::Exchange(exchange)
                if matches!(exchange.kind, ExchangeKind::ToHolders { .. } | ExchangeKind::ToOwner { .. }))
        };
        self.indexed_query_count +=
            usize::from(record.planned.unwrap().plan.root.contains_operator(&uses_index));
    }
}

/// `KEY_CHANGE_SEED` selects another scenario.
#[tokio::test(start_paused = true)]
async fn joins_stay_exact_while_keys_change() {
    let seed = std::env::var("KEY_CHANGE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let topology = Topology::generate(TopologyKind::Ring, NODE_COUNT as usize, seed).unwrap();
    let schema = TABLES
        .map(|table| format!("CREATE TABLE {table} (key BIGINT, remainder BIGINT, day DATE);"))
        .concat();
    let cluster = TestCluster::start(topology, &schema, seed).await.unwrap();
    let mut scenario = Scenario {
        cluster,
        keys: BTreeMap::new(),
        query_count: 0,
        random_state: seed,
        indexed_query_count: 0,
    };
    for node in 0..NODE_COUNT {
        for table in TABLES {
            scenario.insert_keys(table, node, node * KEYS_PER_NODE, KEYS_PER_NODE * 3 / 4).await;
            // Key 0 is widespread, and gains further holders.
            scenario
                .insert_keys(table, node, 0, u64::from(node % 6 != 1 && table != TABLES[2]))
                .await;
        }
    }
    sleep(Duration::from_secs(30)).await;
    for step in 0..80 {
        // A long link makes the ranks ask the directory instead of their neighbours.
        if step == 50 {
            scenario.cluster.network.add_delay(NodeId(4), NodeId(5), Duration::from_millis(90));
            scenario.cluster.network.add_delay(NodeId(5), NodeId(4), Duration::from_millis(90));
        }
        scenario.change_keys().await;
        let node = scenario.draw_below(NODE_COUNT);
        scenario.check_join(node).await;
    }
    assert!(
        scenario.indexed_query_count > 30,
        "{} queries used the index",
        scenario.indexed_query_count
    );
}
