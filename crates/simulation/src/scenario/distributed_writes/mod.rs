//! A schedule of writes to several homes, whose faults fall between the steps of their commits.

mod model;

use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::{Node, StatementResult, TestCluster};
use cutwise_types::{NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use self::model::{
    ACCOUNT_COUNT, Answer, Change, FIRST_EXPIRED_ID, History, QUERY, SCHEMA, Write, parse_rows,
};
use super::{Scenario, retry_statement};
use crate::clients::Clients;
use crate::faults::{Fault, choose_node};

const FAULT_COUNT: usize = 6;
/// Outlasts the remote sessions and the retained rows of a crashed coordinator.
const CLEANUP_TIME: Duration = Duration::from_secs(70);
const EXPECTED_WRITE_STATES: [SqlState; 5] = [
    SqlState::UNAVAILABLE,
    SqlState::OUTCOME_UNKNOWN,
    SqlState::SERIALIZATION_FAILURE,
    SqlState::DISK_FULL,
    SqlState::IO_ERROR,
];

#[derive(Clone)]
struct Recorder {
    clients: Clients,
    history: Arc<Mutex<History>>,
}

impl Recorder {
    /// Waits as the server does before a login. Returns `None` if `node` is down or crashes.
    async fn wait_for_login(&self, node: NodeId) -> Option<Node> {
        let process = self.clients.find_serving_node(node)?;
        process.shutdown.run_until_cancelled(process.catalog.wait_until_synchronized()).await?;
        Some(process)
    }

    /// Returns `None` if the node is down or crashes. `pause` follows each statement but the last.
    async fn run_write(&self, node: NodeId, change: Change, pause: Duration) -> Option<Result<()>> {
        let (cluster, process) = (&self.clients.cluster, self.wait_for_login(node).await?);
        let (start_time, number) = (self.clients.record_time(), self.history.lock().writes.len());
        let statements = change.list_statements(number, &cluster.genesis.topology);
        self.history.lock().writes.push(Write { change, start_time, reply: None });
        let transaction = async {
            let mut session = process.open_session(TestCluster::USER);
            for (index, statement) in statements.iter().enumerate() {
                sleep(if index > 1 { pause } else { Duration::ZERO }).await;
                session.run_sql(statement).await?;
            }
            Ok(())
        };
        let transaction = cluster.get_pause_switch(node).control_future(transaction);
        let result: Result<()> = tokio::select! {
            biased;
            () = process.shutdown.cancelled() => return None,
            result = transaction => result,
        };
        let write = &mut self.history.lock().writes[number];
        write.reply = Some((self.clients.record_time(), result.clone()));
        tracing::info!("distributed write {number} on {node:?}: {write:?}");
        let state = result.as_ref().err().map(|error| error.state);
        assert!(state.is_none_or(|state| EXPECTED_WRITE_STATES.contains(&state)), "{write:?}");
        Some(result)
    }

    async fn run_query(&self, node: NodeId, prefix: &str) -> Option<Result<()>> {
        self.wait_for_login(node).await?;
        let (start_time, topology) =
            (self.clients.record_time(), &self.clients.cluster.genesis.topology);
        let result = self.clients.run_sql(node, &format!("{prefix}{QUERY}")).await?;
        let state = result.as_ref().err().map(|error| error.state);
        tracing::info!("{prefix}accounts on {node:?} from {start_time:?}: {state:?}");
        assert!(state.is_none_or(|state| state == SqlState::UNAVAILABLE), "{:?}", result.err());
        let record_answer = |result: StatementResult| {
            let is_local = prefix.contains("'local'");
            let homes = if is_local { NodeSet::single(node) } else { topology.list_nodes() };
            let (end_time, rows) = (self.clients.record_time(), parse_rows(&result, topology));
            self.history.lock().answers.push(Answer { start_time, end_time, homes, rows });
        };
        Some(result.map(record_answer))
    }

    /// Replaces all rows of `refills` with one on each home, or without a `number` only deletes them.
    async fn run_refill(&self, node: NodeId, number: Option<u64>) -> Option<()> {
        self.wait_for_login(node).await?;
        let insertion = number.map(|number| {
            format!("; INSERT INTO refills (cutwise_node, number) SELECT node, {number} FROM cutwise.nodes")
        });
        let text = format!("TRUNCATE refills{}", insertion.unwrap_or_default());
        let error = self.clients.run_sql(node, &text).await?.err();
        assert!(
            error.iter().all(|error| EXPECTED_WRITE_STATES.contains(&error.state)),
            "{error:?}"
        );
        let query = "SELECT count(DISTINCT number), count(*) FROM refills";
        let rows = self.clients.run_sql(node, query).await?.ok()?.format_rows();
        let expected = format!("1|{}", self.clients.cluster.genesis.topology.get_node_count());
        assert!(rows[0] == "0|0" || rows[0] == expected, "refills has {rows:?}");
        Some(())
    }

    async fn run_until_success(&self, text: &str) -> Result<(), String> {
        retry_statement(|| async { Some(self.clients.run_sql(NodeId(0), text).await?.map(drop)) })
            .await
    }

    /// Each table of `CREATE TABLE AS` must be whole or absent, as its reply says.
    async fn check_created_tables(&self) -> Result<(), String> {
        let (topology, write_count) =
            (&self.clients.cluster.genesis.topology, self.history.lock().writes.len());
        for number in 0..write_count {
            if !matches!(self.history.lock().writes[number].change, Change::CreateTable { .. }) {
                continue;
            }
            let text = format!("SELECT number, cutwise_node, source, id, marks FROM copy_{number}");
            let result = self.clients.cluster.run_sql(NodeId(0), &text).await;
            let history = self.history.lock();
            let write = &history.writes[number];
            match result {
                Ok(result) if !write.is_refused() => {
                    let rows = parse_rows(&result, topology);
                    history.check_copy(number, &Vec::from_iter(&rows), &topology.list_nodes())?
                }
                Err(error)
                    if error.state == SqlState::UNDEFINED_TABLE
                        && write.get_acknowledgement_time().is_none() => {}
                result => return Err(format!("copy_{number} gives {:?}: {write:?}", result.err())),
            }
        }
        Ok(())
    }
}

impl Scenario {
    pub(super) async fn run_distributed_write_schedule(&mut self) -> Result<(), String> {
        let recorder = Recorder { clients: self.clients.clone(), history: Arc::default() };
        let names = self
            .topology
            .list_nodes()
            .iter()
            .map(|node| self.topology.get_name(node))
            .collect::<Vec<_>>();
        let accounts = format!(
            "INSERT INTO accounts (cutwise_node, id) SELECT home, id \
             FROM unnest('{{{}}}'::text[]) AS home, generate_series(0, {ACCOUNT_COUNT} - 1) AS id \
             ON CONFLICT DO NOTHING",
            names.join(",")
        );
        recorder.run_until_success(SCHEMA).await?;
        recorder.run_until_success("CREATE TABLE IF NOT EXISTS refills (number BIGINT)").await?;
        recorder.run_until_success(&accounts).await?;
        let progress = self.run_commit_faults(&recorder).await;
        recorder.history.lock().check_answers(&self.topology.list_nodes()).and(progress)?;
        recorder.check_created_tables().await
    }

    async fn run_commit_faults(&mut self, recorder: &Recorder) -> Result<(), String> {
        let (mut active_faults, mut may_damage_disk) = (Vec::new(), true);
        // The first disk images, to which a fault may roll back.
        self.start_burst().await;
        for _ in 0..FAULT_COUNT {
            self.start_distributed_burst(recorder);
            self.wait_for_commit_step().await;
            let fault = Fault::generate(&mut self.random, &self.topology, may_damage_disk);
            may_damage_disk &= !matches!(fault, Fault::DiskDamage(..));
            self.inject_fault_without_burst(&fault);
            active_faults.push(fault);
            self.start_distributed_burst(recorder);
            let max_milliseconds = [20, 2000, 8000, 20_000][self.random.random_range(0..4)];
            self.sleep_randomly(0..max_milliseconds).await;
            if self.random.random_bool(0.75) {
                for fault in std::mem::take(&mut active_faults) {
                    self.repair_fault(&fault).await?;
                }
                self.sleep_randomly(0..15_000).await;
            }
        }
        for fault in active_faults {
            self.repair_fault(&fault).await?;
        }
        sleep(CLEANUP_TIME).await;
        self.finish_statements().await?;
        let change = Change::MarkAll { id: 0, has_subquery: false };
        retry_statement(|| recorder.run_write(NodeId(0), change.clone(), Duration::ZERO)).await?;
        for node in self.topology.list_nodes().iter() {
            retry_statement(|| recorder.run_query(node, "")).await?;
        }
        Ok(())
    }

    /// Returns at a random time before, during or just after the next undecided write.
    async fn wait_for_commit_step(&mut self) {
        let node = choose_node(&mut self.random, &self.topology.list_nodes());
        if let Some(node) =
            self.clients.cluster.get_node(node).filter(|_| self.random.random_bool(0.75))
        {
            let mut snapshots = node.catalog.watch_snapshot();
            let numbering =
                snapshots.wait_for(|catalog| catalog.iterate_distributed_writes().count() > 0);
            timeout(Duration::from_secs(3), numbering).await.ok();
        }
        let max_milliseconds = [15, 60, 300][self.random.random_range(0..3)];
        self.sleep_randomly(0..max_milliseconds).await;
    }

    fn start_distributed_burst(&mut self, recorder: &Recorder) {
        let nodes = self.topology.list_nodes();
        for _ in 0..self.random.random_range(1..=4) {
            let (node, change) =
                (choose_node(&mut self.random, &nodes), self.choose_distributed_change(recorder));
            let max_pause = [1, 50, 3000][self.random.random_range(0..3)];
            let (delay, pause) = (self.choose_delay(0..300), self.choose_delay(0..max_pause));
            let recorder = recorder.clone();
            self.statements.spawn(async move {
                sleep(delay).await;
                recorder.run_write(node, change, pause).await;
            });
        }
        for max_milliseconds in [300, 600, 600, 1500, 1500, 6000, 12_000] {
            let prefixes =
                ["", "", "SET cutwise.scope = 'local'; ", "SET cutwise.force_resumption = on; "];
            let (node, prefix) =
                (choose_node(&mut self.random, &nodes), prefixes[self.random.random_range(0..4)]);
            let (delay, recorder) = (self.choose_delay(0..max_milliseconds), recorder.clone());
            self.statements.spawn(async move {
                sleep(delay).await;
                recorder.run_query(node, prefix).await;
            });
        }
        for _ in 0..self.random.random_range(0..=3) {
            let number = self.random.random_bool(0.7).then(|| self.random.random_range(0..1 << 60));
            let (node, delay) = (choose_node(&mut self.random, &nodes), self.choose_delay(0..100));
            let recorder = recorder.clone();
            self.statements.spawn(async move {
                sleep(delay).await;
                recorder.run_refill(node, number).await;
            });
        }
        self.reset_connections_during_steps();
        let index = self.clients.record_time().event_index as i64;
        let text = match self.random.random_range(0..8) {
            0 => format!("ALTER TABLE accounts ADD COLUMN extra_{index} TEXT"),
            1 => format!("ALTER TABLE copies ADD COLUMN extra_{index} TEXT"),
            _ => format!(
                "INSERT INTO accounts (id, closed_at) VALUES ({}, '1990-01-01')",
                FIRST_EXPIRED_ID + index
            ),
        };
        let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());
        let delay = self.choose_delay(0..600);
        self.statements.spawn(async move {
            sleep(delay).await;
            clients.run_sql(node, &text).await;
        });
    }

    /// Loses the multicasts and replies on some links, so that their homes are called one by one.
    fn reset_connections_during_steps(&mut self) {
        for _ in 0..self.random.random_range(0..4) {
            let links = self.topology.get_links();
            let link = &links[self.random.random_range(0..links.len())];
            let (source, target, cluster) =
                (link.source, link.target, self.clients.cluster.clone());
            let delay = self.choose_delay(0..500);
            self.statements.spawn(async move {
                sleep(delay).await;
                cluster.network.reset_link(source, target);
            });
        }
    }

    fn choose_distributed_change(&mut self, recorder: &Recorder) -> Change {
        let (random, nodes) = (&mut self.random, self.topology.list_nodes());
        let (id, home) = (random.random_range(0..ACCOUNT_COUNT), choose_node(random, &nodes));
        let history = recorder.history.lock();
        let is_erasable = |write: &Write| {
            matches!(write.change, Change::Copy { .. })
                && write.get_acknowledgement_time().is_some()
        };
        let copies =
            (0..history.writes.len()).filter(|&number| is_erasable(&history.writes[number]));
        match (random.random_range(0..10), copies.choose(random)) {
            (0, _) => Change::CreateTable { id },
            (1 | 2, Some(copy_number)) => Change::Erase { copy_number, home },
            (1..4, _) => Change::Copy { id, target: random.random_bool(0.25).then_some(home) },
            (4..7, _) => {
                let others = nodes.iter().filter(|_| random.random_bool(0.3));
                Change::MarkEach { id, homes: others.chain([home]).collect() }
            }
            _ => Change::MarkAll { id, has_subquery: random.random_bool(0.3) },
        }
    }
}
