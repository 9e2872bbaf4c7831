//! Changes that reach every node, beside a stream of queries: of the topology, and of a replicated table.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

const SCHEMA: &str = "
    CREATE TABLE meters (tariff BIGINT);
    CREATE TABLE pinned_tariffs (tariff BIGINT PRIMARY KEY, name TEXT, rate BIGINT) WITH (nodes = 'PINNED_NODE');
    CREATE TABLE tariffs (tariff BIGINT PRIMARY KEY, name TEXT, rate BIGINT) WITH (distribution = 'replicated')";
const METER_COUNT: usize = 200;
const TARIFF_COUNT: usize = 5000;
/// Queries continue for this long after a change has returned.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// Longer than a write window stays open.
const IDLE_TIME: Duration = Duration::from_secs(20);

struct Grid {
    cluster: TestCluster,
    topology: Topology,
}

impl Grid {
    async fn start(seed: u64, node_count: usize, meter_count: usize) -> Result<Self> {
        let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
        let schema = SCHEMA.replace("PINNED_NODE", topology.get_name(NodeId(1)));
        let cluster = TestCluster::start(topology.clone(), &schema, seed).await?;
        let fill_node = async |node: NodeId| {
            let text = format!(
                "INSERT INTO meters SELECT ({} * 7919 + i * 104729) % {TARIFF_COUNT} FROM generate_series(1, {meter_count}) i",
                node.0
            );
            cluster.run_sql(node, &text).await
        };
        try_join_all(topology.list_nodes().iter().map(fill_node)).await?;
        println!(
            "| Statement | Time | Link bytes | Slowest query beside it |\n| --- | ---: | ---: | ---: |"
        );
        Ok(Self { cluster, topology })
    }

    fn count_link_bytes(&self) -> u64 {
        let nodes = self.topology.list_nodes();
        let nodes = nodes.iter().filter_map(|node| self.cluster.get_node(node));
        nodes.flat_map(|node| node.mesh.list_link_statistics()).map(|link| link.sent_bytes).sum()
    }

    /// Runs `text` on node 0 while two other nodes repeat `query`, which has the expected answer.
    async fn measure_statement(
        &self,
        name: &str,
        text: &str,
        query: Option<(&str, usize)>,
    ) -> Result<Vec<String>> {
        let (end_time, latencies) = (Cell::new(None::<Instant>), RefCell::new(Vec::new()));
        let repeat_query = async |node: usize| {
            while let Some((query, expected)) = query
                && end_time.get().is_none_or(|time| time.elapsed() < SETTLING_TIME)
            {
                let start_time = Instant::now();
                let rows = self.cluster.run_sql(NodeId(node as u16), query).await?.format_rows();
                ensure!(rows == [expected.to_string()], "{query}: {rows:?}, expected {expected}");
                latencies.borrow_mut().push(start_time.elapsed());
            }
            Ok(())
        };
        let run_statement = async {
            let (start_time, start_bytes) = (Instant::now(), self.count_link_bytes());
            let rows = self.cluster.run_sql(NodeId(0), text).await?.format_rows();
            end_time.set(Some(Instant::now()));
            anyhow::Ok((rows, start_time.elapsed(), self.count_link_bytes() - start_bytes))
        };
        let node_count = self.topology.get_node_count();
        let ((rows, duration, byte_count), (), ()) = tokio::try_join!(biased; run_statement, repeat_query(node_count / 2), repeat_query(node_count - 2))?;
        let slowest = latencies
            .borrow()
            .iter()
            .max()
            .map_or(String::new(), |time| format!("{:.2} s", time.as_secs_f64()));
        println!("| {name} | {:.2} s | {byte_count} | {slowest} |", duration.as_secs_f64());
        Ok(rows)
    }
}

pub async fn measure_topology_changes(seed: u64, node_count: usize) -> Result<()> {
    let grid = Grid::start(seed, node_count, 1).await?;
    let query = Some(("SELECT count(*) FROM meters", node_count));
    for name in ["Nothing, with the first queries", "Nothing"] {
        grid.measure_statement(name, "SELECT 1", query).await?;
    }
    let mut file = grid.topology.to_file();
    let mut targets = grid.topology.list_nodes();
    grid.topology.get_neighbours(NodeId(0)).iter().for_each(|&node| _ = targets.remove(node));
    for (name, target) in
        ["First added link", "Second added link"].into_iter().zip(targets.iter().skip(1))
    {
        let mut link = file.links[0].clone();
        [link.source, link.target] =
            [NodeId(0), target].map(|node| grid.topology.get_name(node).into());
        file.links.push(link);
        let text = format!("ALTER CLUSTER SET TOPOLOGY '{}'", file.to_json());
        grid.measure_statement(name, &text, query).await?;
    }
    Ok(())
}

/// Inserts the tariffs in `range` with the rate 1, and names that hardly compress.
fn format_insert(table: &str, range: std::ops::Range<usize>) -> String {
    format!(
        "INSERT INTO {table} SELECT i, (i * i % 1000003 * i % 999999999989 * 7919)::text || 'x', 1 FROM generate_series({}::bigint, {}) i",
        range.start,
        range.end - 1
    )
}

pub async fn measure_replicated_tables(seed: u64, node_count: usize) -> Result<()> {
    let grid = Grid::start(seed, node_count, METER_COUNT).await?;
    let format_join = |table| {
        format!(
            "SELECT sum(rate) FROM meters JOIN {table} USING (tariff) WHERE name > meters.cutwise_node OR name < 'a'"
        )
    };
    let expected = node_count * METER_COUNT;
    grid.cluster.run_sql(NodeId(1), &format_insert("pinned_tariffs", 0..TARIFF_COUNT)).await?;
    grid.measure_statement("Insert 5,000 rows", &format_insert("tariffs", 0..TARIFF_COUNT), None)
        .await?;
    sleep(IDLE_TIME).await;
    for table in ["pinned_tariffs", "tariffs"] {
        for name in [format!("First join with {table}"), format!("Second join with {table}")] {
            let rows = grid.measure_statement(&name, &format_join(table), None).await?;
            ensure!(rows == [expected.to_string()], "{name}: {rows:?}");
        }
    }
    let join = format_join("tariffs");
    let (query, update) =
        (Some((&*join, expected)), "UPDATE tariffs SET name = name || 'x' WHERE tariff = 7");
    for name in ["Nothing, with the first queries", "Nothing"] {
        grid.measure_statement(name, "SELECT 1", query).await?;
    }
    grid.measure_statement("Update one row, closed window", update, query).await?;
    grid.measure_statement("Update one row, open window", update, query).await?;
    let insert = format_insert("tariffs", TARIFF_COUNT..TARIFF_COUNT + 100_000);
    grid.measure_statement("Insert 100,000 rows", &insert, query).await?;
    let size =
        grid.cluster.run_sql(NodeId(0), "SELECT max(replicated_bytes) FROM cutwise.tables").await?;
    let text = "SELECT count(release) FROM cutwise.cluster_metrics";
    let rows = grid.measure_statement("Read cutwise.cluster_metrics", text, None).await?;
    ensure!(rows == [node_count.to_string()], "{text}: {rows:?}");
    grid.cluster.crash_node(NodeId(node_count as u16 - 1));
    sleep(IDLE_TIME).await;
    grid.measure_statement("Update one row, closed window, one node down", update, query).await?;
    grid.measure_statement("Update one row, open window, one node down", update, query).await?;
    println!("\nThe table has {} bytes", size.format_rows().concat());
    Ok(())
}
