//! A schedule in which faults fall into `REPEATABLE READ` transactions, and into the creation, the reads,
//! the removal and the expiry of restore points.
//!
//! Each read of a snapshot enters the history as a query that ran while the snapshot was taken. In
//! addition, all reads of one snapshot must name the same writes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{Scenario, retry_statement};
use crate::clients::{Clients, QueryRecord, Time, convert_rows};
use crate::faults::{Fault, choose_node};
use crate::model::{Change, QueryShape, Row, WRITE_ROW_TAG};

const FAULT_COUNT: usize = 6;
const SHORT_LIFETIME: Duration = Duration::from_secs(60);
/// Exceeds the lease of a transaction's snapshot.
const LONG_PAUSE: Duration = Duration::from_secs(100);
const SETTINGS: &str = "SET cutwise.content_cache = 'all'; SET cutwise.eager_setup = on";

struct SnapshotRecord {
    name: String,
    start_time: Time,
    /// `None` until it is known to have been taken.
    end_time: Option<Time>,
    /// Whether it may have expired or been dropped.
    may_have_ended: bool,
    is_refused: bool,
    /// The writes of the first answer.
    writes: Option<BTreeSet<i64>>,
}

type Snapshot = Arc<Mutex<SnapshotRecord>>;

impl Clients {
    fn open_snapshot_record(&self, may_have_ended: bool) -> Snapshot {
        let start_time = self.record_time();
        Arc::new(Mutex::new(SnapshotRecord {
            name: format!("point {}", start_time.event_index),
            start_time,
            end_time: None,
            may_have_ended,
            is_refused: false,
            writes: None,
        }))
    }

    fn record_snapshot_read(
        &self,
        snapshot: &Snapshot,
        (node, shape): (NodeId, QueryShape),
        result: Result<Vec<Row>>,
    ) {
        let (now, mut record) = (self.record_time(), snapshot.lock());
        tracing::info!("{shape:?} of {} on {node:?}: {:?}", record.name, result.as_ref().err());
        if let Ok(rows) = &result {
            let rows = rows.iter().filter(|row| row[0] == WRITE_ROW_TAG);
            let writes = BTreeSet::from_iter(rows.map(|row| row[1]));
            let name = record.name.clone();
            assert_eq!(
                *record.writes.get_or_insert(writes.clone()),
                writes,
                "not one snapshot: {name}"
            );
            record.end_time.get_or_insert(now);
        }
        self.history.lock().queries.push(QueryRecord {
            node,
            shape,
            is_local: false,
            start_time: record.start_time,
            end_time: record.end_time.unwrap_or(now),
            result,
            warned_homes: NodeSet::new(),
        });
    }

    async fn create_restore_point(&self, node: NodeId, snapshot: &Snapshot, lifetime: Duration) {
        let (name, seconds) = (snapshot.lock().name.clone(), lifetime.as_secs());
        let text = format!("SELECT pg_create_restore_point('{name}', '{seconds} s')");
        let result = self.run_sql(node, &text).await.map(|result| result.map(drop));
        tracing::info!("{text} on {node:?}: {result:?}");
        let (now, mut record) = (self.record_time(), snapshot.lock());
        match result.clone().map(|result| result.map_err(|error| error.state)) {
            Some(Ok(())) => _ = record.end_time.get_or_insert(now),
            Some(Err(SqlState::UNAVAILABLE)) => record.is_refused = true,
            None | Some(Err(SqlState::OUTCOME_UNKNOWN)) => {}
            Some(Err(state)) => panic!("{text} failed with {state:?}"),
        }
        // Until then it may be removed again, or never get its second copies.
        record.may_have_ended =
            result.is_none_or(|result| result.is_err()) || lifetime == SHORT_LIFETIME;
    }

    /// Returns `None` if the node is down or crashes.
    async fn read_restore_point(
        &self,
        node: NodeId,
        snapshot: &Snapshot,
        shape: QueryShape,
    ) -> Option<Result<()>> {
        let (name, may_have_ended) = {
            let record = snapshot.lock();
            (record.name.clone(), record.may_have_ended)
        };
        let text = format!("SET TRANSACTION SNAPSHOT '{name}'; {SETTINGS}; {}", shape.format_sql());
        tracing::debug!("{shape:?} of {name} on {node:?} starts");
        let result = self.run_sql(node, &text).await?.map(convert_rows);
        tracing::debug!("{shape:?} of {name} on {node:?} ends: {:?}", result.as_ref().err());
        let status = result.as_ref().map(drop).map_err(Clone::clone);
        let is_absent = status.as_ref().is_err_and(|error| {
            [SqlState::UNDEFINED_OBJECT, SqlState::SNAPSHOT_TOO_OLD].contains(&error.state)
        });
        if !(is_absent && (may_have_ended || snapshot.lock().may_have_ended)) {
            self.record_snapshot_read(snapshot, (node, shape), result);
        }
        Some(status)
    }

    /// Runs each of `steps` after its delay, in one transaction.
    async fn run_repeatable_reads(&self, node: NodeId, steps: Vec<(Duration, QueryShape)>) {
        let Some(process) = self.find_serving_node(node) else { return };
        let transaction = async {
            let (mut session, snapshot) =
                (process.open_session(TestCluster::USER), self.open_snapshot_record(false));
            let text =
                format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {SETTINGS}; SAVEPOINT s");
            session.run_sql(&text).await.expect("the transaction begins");
            for (delay, shape) in steps {
                sleep(delay).await;
                let text = format!("ROLLBACK TO s; {}", shape.format_sql());
                let result = session.run_sql(&text).await.map(convert_rows);
                self.record_snapshot_read(&snapshot, (node, shape), result);
            }
        };
        tokio::select! {
            biased;
            () = process.shutdown.cancelled() => {}
            () = self.cluster.get_pause_switch(node).control_future(transaction) => {}
        }
    }

    /// Fails unless two copies of each fragment have each of the restore points `snapshots`.
    async fn check_stored_copies(&self, snapshots: &[Snapshot]) -> Option<Result<()>> {
        let text = "SELECT name FROM cutwise.restore_points \
            WHERE cardinality(incomplete_nodes) + cardinality(single_copy_nodes) > 0";
        Some(self.run_sql(NodeId(0), text).await?.and_then(|result| {
            let names = result.format_rows();
            let is_incomplete = |snapshot: &Snapshot| {
                let record = snapshot.lock();
                !record.may_have_ended && names.contains(&record.name)
            };
            match snapshots.iter().any(is_incomplete) {
                true => Err(Error::internal(format!("{names:?} lack a second copy"))),
                false => Ok(()),
            }
        }))
    }
}

impl Scenario {
    pub(super) async fn run_snapshot_schedule(&mut self) -> Result<(), String> {
        let (clients, mut snapshots) = (self.clients.clone(), Vec::new());
        self.check_progress().await?;
        for _ in 0..FAULT_COUNT {
            self.start_snapshot_statements(&mut snapshots);
            self.start_burst().await;
            self.sleep_randomly(0..300).await;
            let fault = Fault::generate(&mut self.random, &self.topology, true);
            self.inject_fault_without_burst(&fault);
            // The candidates of the other homes change during a long outage.
            let max_milliseconds = [500, 5000, 40_000][self.random.random_range(0..3)];
            self.sleep_randomly(0..max_milliseconds).await;
            self.start_snapshot_statements(&mut snapshots);
            self.start_burst().await;
            self.repair_fault(&fault).await?;
            self.check_progress().await?;
            self.wait_for_redundancy().await?;
            retry_statement(|| clients.check_stored_copies(&snapshots)).await?;
        }
        if self.random.random_bool(0.3) {
            self.check_long_transaction().await?;
        }
        for snapshot in snapshots.iter().filter(|snapshot| !snapshot.lock().may_have_ended) {
            let node = choose_node(&mut self.random, &self.topology.list_nodes());
            let shape = self.choose_shape();
            retry_statement(|| clients.read_restore_point(node, snapshot, shape)).await?;
        }
        let node = clients.cluster.get_node(NodeId(0)).expect("every node runs");
        retry_statement(|| async { Some(node.catalog.refresh().await.map(drop)) }).await?;
        let catalog = node.catalog.get_snapshot();
        let mut records = snapshots.iter().map(|snapshot| snapshot.lock());
        match records
            .find(|record| record.is_refused && catalog.restore_points.contains_key(&record.name))
        {
            Some(record) => Err(format!("{} exists, although it was refused", record.name)),
            None => Ok(()),
        }
    }

    /// A transaction outlasts the lease of its snapshot, and the short restore points expire meanwhile.
    async fn check_long_transaction(&mut self) -> Result<(), String> {
        let (clients, node) =
            (self.clients.clone(), choose_node(&mut self.random, &self.topology.list_nodes()));
        let steps = vec![(Duration::ZERO, self.choose_shape()), (LONG_PAUSE, self.choose_shape())];
        let write = async {
            sleep(LONG_PAUSE / 2).await;
            self.start_burst().await;
        };
        tokio::join!(biased; clients.run_repeatable_reads(node, steps), write);
        match &clients.history.lock().queries.last().expect("the transaction has read").result {
            Ok(_) => Ok(()),
            Err(error) => Err(format!("a transaction lost its snapshot without a fault: {error}")),
        }
    }

    fn start_snapshot_statements(&mut self, snapshots: &mut Vec<Snapshot>) {
        let nodes = self.topology.list_nodes();
        for snapshot in Vec::from_iter(snapshots.sample(&mut self.random, 3).cloned()) {
            let (clients, node) = (self.clients.clone(), choose_node(&mut self.random, &nodes));
            let (delay, shape) = (self.choose_delay(0..600), self.choose_shape());
            let is_dropped = snapshot.lock().end_time.is_some() && self.random.random_bool(0.1);
            self.statements.spawn(async move {
                sleep(delay).await;
                let drop_restore_point = async {
                    if is_dropped {
                        snapshot.lock().may_have_ended = true;
                        let text = format!("SELECT pg_drop_restore_point('{}')", snapshot.lock().name);
                        tracing::debug!("{text} on {node:?} starts");
                        let result = clients.run_sql(node, &text).await.map(|result| result.map(drop));
                        tracing::info!("{text} on {node:?}: {result:?}");
                    }
                };
                tokio::join!(biased; clients.read_restore_point(node, &snapshot, shape), drop_restore_point);
            });
        }
        let (clients, node) = (self.clients.clone(), choose_node(&mut self.random, &nodes));
        let lifetime =
            if self.random.random_bool(0.2) { SHORT_LIFETIME } else { SHORT_LIFETIME * 100_000 };
        let (snapshot, delay) = (clients.open_snapshot_record(true), self.choose_delay(0..150));
        snapshots.push(snapshot.clone());
        self.statements.spawn(async move {
            sleep(delay).await;
            snapshot.lock().start_time = clients.record_time();
            clients.create_restore_point(node, &snapshot, lifetime).await
        });
        let (clients, node) = (self.clients.clone(), choose_node(&mut self.random, &nodes));
        let steps = [100, 1000, 8000].map(|max| (self.choose_delay(0..max), self.choose_shape()));
        self.statements
            .spawn(async move { clients.run_repeatable_reads(node, steps.into()).await });
        // Segments, and the removal of their files.
        let (clients, node) = (self.clients.clone(), choose_node(&mut self.random, &nodes));
        let change = match self.random.random_bool(0.15) {
            true => Change::InsertReadings { meter: 1, amount: 1, row_count: 4200 },
            false => Change::DeleteReadings { remainder: self.random.random_range(0..3) },
        };
        self.statements.spawn(async move { _ = clients.run_write(node, change).await });
    }
}
