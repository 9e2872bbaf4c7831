//! Open-loop queries and simultaneous screens at three coordinators, beside writes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, SqlState};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

const SCHEMA: &str = "
    CREATE TABLE meters (meter_id BIGINT PRIMARY KEY, tariff BIGINT);
    CREATE TABLE readings (meter_id BIGINT REFERENCES meters, minute BIGINT)";
/// Each node has one meter with so many readings. Writes add later ones.
const MINUTE_COUNT: usize = 10;
const INSERT: &str = "INSERT INTO readings VALUES (NULL, 100)";
const WRITES_PER_SECOND: usize = 20;
const SECOND_COUNT: usize = 8;
const JOINS_PER_SECOND: usize = 10;
const ANALYST_SESSION_COUNT: usize = 32;
/// Brings four texts of each reading to the coordinator.
const ANALYST_QUERY: &str = "SET cutwise.content_cache = off; SET cutwise.query_sharing = off;
    SELECT md5(meter_id || ' ' || minute || ' ' || i) FROM readings CROSS JOIN unnest(ARRAY[1, 2, 3, 4]) i";
const OPERATOR_QUERY_COUNT: usize = 10;
const SCREEN_COUNT: usize = 50;
const PANEL_COUNT: usize = 10;
/// The statements of screens that refresh together arrive within this time.
const REFRESH_SPREAD: Duration = Duration::from_millis(300);

struct Load {
    cluster: TestCluster,
    node_count: usize,
    random: ChaCha8Rng,
    /// Whether the queries cost what they would if their filters accepted the written rows.
    has_open_windows: bool,
}

/// Each of `steps` is a number of queries a second, `joins`, `screens` or `analyst`. After the step
/// `open`, every query fences the writes.
pub async fn measure_query_load(
    seed: u64,
    node_count: usize,
    bandwidth_bps: u32,
    steps: &[&str],
) -> Result<()> {
    let mut file = Topology::generate(TopologyKind::Mesh, node_count, seed)?.to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = bandwidth_bps.into());
    let cluster = TestCluster::start(file.build_topology()?, SCHEMA, seed).await?;
    let fill_node = async |index: usize| {
        let text = format!(
            "INSERT INTO meters VALUES ({index}, 1);
             INSERT INTO readings SELECT {index}, i FROM generate_series(1, {MINUTE_COUNT}) i"
        );
        cluster.run_sql(NodeId(index as u16), &text).await
    };
    try_join_all((0..node_count).map(fill_node)).await?;
    cluster.run_sql(NodeId(0), "ANALYZE").await?;
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut load = Load { cluster, node_count, random, has_open_windows: false };
    println!("| Queries a second | Answered | Refused | p50 | p99 | Writes p50 | p99 |");
    println!("| ---: | ---: | ---: | ---: | ---: | ---: | ---: |");
    for &step in steps {
        match step {
            "joins" => load.measure_rate(JOINS_PER_SECOND, 2).await?,
            "screens" => {
                let lone_bytes = load.measure_screens(1).await?;
                load.measure_screens(SCREEN_COUNT).await?;
                let ratio = load.measure_screens(SCREEN_COUNT).await? / lone_bytes;
                println!("{SCREEN_COUNT} screens take {ratio:.1} times the link bytes of one");
            }
            "open" => load.has_open_windows = true,
            "analyst" => load.measure_analyst().await?,
            rate => load.measure_rate(rate.parse()?, 1).await?,
        }
    }
    Ok(())
}

/// Returns the median and the 99th percentile.
pub fn compute_percentiles(mut latencies: Vec<Duration>) -> [Duration; 2] {
    latencies.sort();
    [50, 99].map(|percent| latencies[latencies.len() * percent / 100])
}

impl Load {
    /// Queries with different values of `number` differ. Returns `None` after a refusal for overload.
    async fn time_query(
        &self,
        node: NodeId,
        number: usize,
        time: Instant,
    ) -> Result<Option<Duration>> {
        sleep_until(time).await;
        let join = if number.is_multiple_of(2) { "JOIN meters USING (meter_id)" } else { "" };
        let last_minute = 1 + number % MINUTE_COUNT;
        let setting =
            if self.has_open_windows { "SET cutwise.skip_unread_writes = off;" } else { "" };
        let text = format!(
            "{setting} SELECT count(*) FROM readings {join} WHERE minute BETWEEN -{number} AND {last_minute}"
        );
        match self.cluster.run_sql(node, &text).await {
            Err(error) if error.state == SqlState::OVERLOADED => Ok(None),
            result => {
                let rows = result?.format_rows();
                ensure!(rows == [(last_minute * self.node_count).to_string()], "{text}: {rows:?}");
                Ok(Some(time.elapsed()))
            }
        }
    }

    fn draw_times(&mut self, count: usize, duration: Duration) -> Vec<Instant> {
        (0..count).map(|_| Instant::now() + duration.mul_f64(self.random.random())).collect()
    }

    /// With an even `number_step`, every query is a join.
    async fn measure_rate(&mut self, rate: usize, number_step: usize) -> Result<()> {
        sleep(Duration::from_secs(5)).await;
        let duration = Duration::from_secs(SECOND_COUNT as u64);
        let [query_times, write_times] =
            [rate, WRITES_PER_SECOND].map(|rate| self.draw_times(rate * SECOND_COUNT, duration));
        let queries = query_times.into_iter().enumerate().map(|(number, time)| {
            self.time_query(
                NodeId((number % 3 * self.node_count / 3) as u16),
                number * number_step,
                time,
            )
        });
        let writes = write_times.into_iter().enumerate().map(async |(number, time)| {
            sleep_until(time).await;
            self.cluster.run_sql(NodeId((7 * number % self.node_count) as u16), INSERT).await?;
            anyhow::Ok(time.elapsed())
        });
        let (outcomes, writes) =
            tokio::try_join!(biased; try_join_all(queries), try_join_all(writes))?;
        let latencies = Vec::from_iter(outcomes.iter().flatten().copied());
        let (answered_count, refused_count) = (latencies.len(), outcomes.len() - latencies.len());
        let ([median, p99], [write_median, write_p99]) =
            (compute_percentiles(latencies), compute_percentiles(writes));
        println!(
            "| {rate} | {answered_count} | {refused_count} | {median:.0?} | {p99:.0?} | {write_median:.0?} | {write_p99:.0?} |"
        );
        Ok(())
    }

    /// Times the operator's queries at the node of an analyst whose sessions keep its links busy.
    async fn measure_analyst(&self) -> Result<()> {
        let text = "CREATE ROLE analyst PASSWORD 'password of analyst' READONLY";
        self.cluster.run_sql(NodeId(0), text).await?;
        let node = self.cluster.get_node(NodeId(0)).context("the coordinator stopped")?;
        let run_analyst = async |_| {
            let mut session = node.open_session("analyst");
            loop {
                match session.run_sql(ANALYST_QUERY).await {
                    Err(error) if error.state != SqlState::OVERLOADED => {
                        return Err::<(), _>(error);
                    }
                    _ => {}
                }
            }
        };
        let run_operator = async |priority: &str| {
            let text =
                format!("ALTER ROLE {} SET cutwise.priority = '{priority}'", TestCluster::USER);
            self.cluster.run_sql(NodeId(0), &text).await?;
            let mut max_latency = Duration::ZERO;
            for number in 0..OPERATOR_QUERY_COUNT {
                let time = Instant::now() + Duration::from_millis(300);
                let latency = self.time_query(NodeId(0), number, time).await?;
                max_latency = max_latency.max(latency.context("the operator was refused")?);
            }
            anyhow::Ok(max_latency)
        };
        let lone_latency = run_operator("normal").await?;
        let latencies = tokio::select! {
            biased;
            result = try_join_all((0..ANALYST_SESSION_COUNT).map(run_analyst)) => return Ok(result.map(drop)?),
            latencies = async { anyhow::Ok([run_operator("normal").await?, run_operator("high").await?]) } => latencies?,
        };
        println!(
            "\nThe operator's slowest query: {lone_latency:.0?} alone, {:.0?} beside the analyst, {:.0?} with high priority",
            latencies[0], latencies[1]
        );
        Ok(())
    }

    fn count_link_bytes(&self) -> f64 {
        let nodes =
            (0..self.node_count).filter_map(|index| self.cluster.get_node(NodeId(index as u16)));
        nodes
            .flat_map(|node| node.mesh.list_link_statistics())
            .map(|link| link.sent_bytes as f64)
            .sum()
    }

    /// Returns the link bytes of one refresh at one coordinator, above those of an idle mesh.
    async fn measure_screens(&mut self, screen_count: usize) -> Result<f64> {
        let interval = Duration::from_secs(8);
        sleep(interval).await;
        let initial_bytes = self.count_link_bytes();
        sleep(interval).await;
        let (start_bytes, end_time) = (self.count_link_bytes(), Instant::now() + interval);
        let times = self.draw_times(screen_count, REFRESH_SPREAD);
        let load = &*self;
        let panels = times.into_iter().flat_map(|time| {
            (0..PANEL_COUNT).map(move |number| load.time_query(NodeId(0), number, time))
        });
        let latencies = Vec::from_iter(try_join_all(panels).await?.into_iter().flatten());
        let refused_count = screen_count * PANEL_COUNT - latencies.len();
        let [median, p99] = compute_percentiles(latencies);
        println!(
            "\n{screen_count} screens: {refused_count} refused, p50 {median:.0?}, p99 {p99:.0?}"
        );
        sleep_until(end_time).await;
        Ok(self.count_link_bytes() - start_bytes - (start_bytes - initial_bytes))
    }
}
