//! A schedule in which all nodes write, alter and read a replicated table, beside a fragmented one.

use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::{Session, StatementResult, TestCluster};
use cutwise_types::{NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{Scenario, retry_statement};
use crate::clients::Clients;
use crate::faults::{Fault, choose_node, list_cut_links};
use crate::replicated_history::{
    GRID_QUERY, LEDGER_QUERY, QueryRecord, ReplicatedHistory, SCHEMA, WriteKind, WriteRecord,
};

const ROUND_COUNT: usize = 6;

#[derive(Clone)]
struct LedgerClients {
    clients: Clients,
    history: Arc<Mutex<ReplicatedHistory>>,
}

impl LedgerClients {
    /// Runs `statements` in one session, with `delay` before each later one. Returns `None` if the
    /// node is down or crashes.
    async fn run_statements(
        &self,
        node: NodeId,
        statements: Vec<String>,
        delay: Duration,
    ) -> Option<Result<StatementResult>> {
        let process = self.clients.find_serving_node(node)?;
        let run_all = async |mut session: Session| {
            // The server accepts no client before this.
            process.catalog.wait_until_synchronized().await;
            let mut result = session.run_sql(&statements[0]).await?;
            for statement in &statements[1..] {
                sleep(delay).await;
                result = session.run_sql(statement).await?;
            }
            Ok(result)
        };
        let statements = run_all(process.open_session(TestCluster::USER));
        tokio::select! {
            biased;
            () = process.shutdown.cancelled() => None,
            result = self.clients.cluster.get_pause_switch(node).control_future(statements) => Some(result),
        }
    }

    async fn run_write(
        &self,
        node: NodeId,
        kind: WriteKind,
        delay: Duration,
    ) -> Option<Result<()>> {
        self.clients.find_serving_node(node)?;
        let (start_time, number) = (self.clients.record_time(), self.history.lock().writes.len());
        self.history.lock().writes.push(WriteRecord { node, kind, start_time, reply: None });
        let mut statements = kind.list_statements(number);
        if statements.len() > 1 {
            statements = [vec!["BEGIN".into()], statements, vec!["COMMIT".into()]].concat();
        }
        let result = self.run_statements(node, statements, delay).await?.map(drop);
        tracing::info!(
            "ledger write {number}, {kind:?} on {node:?} from {start_time:?}: {result:?}"
        );
        self.history.lock().writes[number].reply =
            Some((self.clients.record_time(), result.clone()));
        Some(result)
    }

    /// The `variant` selects the query and its way through the engine.
    async fn run_query(&self, node: NodeId, variant: usize) -> Option<Result<()>> {
        let text = match variant {
            0 => LEDGER_QUERY.to_owned(),
            1 => format!("CREATE TEMPORARY TABLE copied AS {LEDGER_QUERY}; SELECT * FROM copied"),
            2 => format!(
                "SET cutwise.content_cache = 'all'; SET cutwise.force_resumption = on; {GRID_QUERY}"
            ),
            3 => {
                let statements = [
                    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
                    "SELECT FROM marks",
                    GRID_QUERY,
                ];
                statements.join("; ")
            }
            _ => format!("SET cutwise.content_cache = 'all'; {GRID_QUERY}"),
        };
        let start_time = self.clients.record_time();
        let result = self.run_statements(node, vec![text], Duration::ZERO).await?.map(|result| {
            let rows = result.rows.expect("a query returns rows").batch.to_rows().into_iter();
            rows.map(|row| [0, 1, 2].map(|index| row[index].as_integer().unwrap_or(i64::MIN)))
                .collect()
        });
        let (end_time, status) =
            (self.clients.record_time(), result.as_ref().map(drop).map_err(Clone::clone));
        tracing::info!("ledger query {variant} on {node:?} from {start_time:?}: {status:?}");
        let query = QueryRecord { node, reads_marks: variant >= 2, start_time, end_time, result };
        self.history.lock().queries.push(query);
        Some(status)
    }
}

impl Scenario {
    pub(super) async fn run_replicated_schedule(&mut self) -> Result<(), String> {
        let ledger = LedgerClients { clients: self.clients.clone(), history: Arc::default() };
        retry_statement(|| async {
            let result = ledger.clients.run_sql(NodeId(0), SCHEMA).await?.map(drop);
            Some(result.or_else(|error| {
                (error.state == SqlState::DUPLICATE_TABLE).then_some(()).ok_or(error)
            }))
        })
        .await?;
        let outcome = self.run_ledger_rounds(&ledger).await;
        ledger.history.lock().check_promises().and(outcome)
    }

    async fn run_ledger_rounds(&mut self, ledger: &LedgerClients) -> Result<(), String> {
        let (nodes, mut may_damage_disk) = (self.topology.list_nodes(), true);
        for _ in 0..ROUND_COUNT {
            if self.random.random_bool(0.6) {
                // The write window closes, and then the queries give every node a lease.
                self.finish_statements().await?;
                sleep(Duration::from_secs(20)).await;
                self.start_ledger_queries(ledger, &nodes, 1);
                self.sleep_randomly(300..1500).await;
            }
            let fault = match self.random.random_bool(0.3) {
                true => {
                    let side = NodeSet::single(choose_node(&mut self.random, &nodes));
                    Fault::BlockedLinks(list_cut_links(&self.topology, &side, false))
                }
                false => Fault::generate(&mut self.random, &self.topology, may_damage_disk),
            };
            may_damage_disk &= !matches!(fault, Fault::DiskDamage(..));
            self.start_ledger_writes(ledger);
            self.start_ledger_queries(ledger, &nodes, 4);
            self.sleep_randomly(0..600).await;
            self.inject_fault_without_burst(&fault);
            self.sleep_randomly(0..3000).await;
            self.start_ledger_writes(ledger);
            self.start_ledger_queries(ledger, &nodes, 2);
            self.sleep_randomly(0..7000).await;
            self.repair_fault(&fault).await?;
        }
        self.finish_statements().await?;
        for node in nodes.iter() {
            retry_statement(|| ledger.run_write(node, WriteKind::Increment, Duration::ZERO))
                .await?;
        }
        for node in nodes.iter() {
            retry_statement(|| ledger.run_query(node, 4)).await?;
        }
        Ok(())
    }

    /// Each client follows a write of the ledger with one of the marks, which a snapshot must not
    /// have alone.
    fn start_ledger_writes(&mut self, ledger: &LedgerClients) {
        use WriteKind::*;
        let homes = self.topology.list_nodes().difference(&self.empty_nodes);
        for _ in 0..self.random.random_range(1..4) {
            let kinds = [
                Ledger,
                Ledger,
                Ledger,
                LargeLedger,
                Increment,
                Increment,
                Both,
                Both,
                AddColumn,
                Rebuild,
            ];
            let kind = *kinds.choose(&mut self.random).expect("there are kinds");
            let [node, marks_node] = [(); 2].map(|()| choose_node(&mut self.random, &homes));
            let (start_delay, delay) = (self.choose_delay(0..800), self.choose_delay(0..150));
            let ledger = ledger.clone();
            self.statements.spawn(async move {
                sleep(start_delay).await;
                ledger.run_write(node, kind, delay).await;
                ledger.run_write(marks_node, Marks, delay).await;
            });
        }
    }

    fn start_ledger_queries(&mut self, ledger: &LedgerClients, nodes: &NodeSet, count: usize) {
        for node in nodes.iter() {
            let steps = Vec::from_iter(
                (0..count).map(|_| (self.choose_delay(0..900), self.random.random_range(0..6))),
            );
            let ledger = ledger.clone();
            self.statements.spawn(async move {
                for (delay, variant) in steps {
                    sleep(delay).await;
                    ledger.run_query(node, variant).await;
                }
            });
        }
    }
}
