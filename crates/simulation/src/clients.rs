//! Clients that record what they send and receive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::{Node, StatementResult, TestCluster};
use cutwise_types::{NodeId, NodeSet, Position, Result, SqlState};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::audit::ActionRecord;
use crate::model::{Change, QueryShape, Row};
use crate::rollback::Rollback;

/// A simulated time. `event_index` orders the events of one instant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    pub elapsed: Duration,
    pub event_index: u64,
}

#[derive(Debug, Default)]
pub struct History {
    /// Indexed by the number of the write.
    pub writes: Vec<WriteRecord>,
    pub queries: Vec<QueryRecord>,
    pub actions: Vec<ActionRecord>,
    /// Since when the rows of a home may be missing without a warning, as after a forced removal.
    pub discard_times: BTreeMap<NodeId, Time>,
    /// A transaction may fail with 40001 if a node is added during one of its statements.
    pub has_added_node: bool,
    pub first_force_time: Option<Time>,
    /// Since when no warning excuses a missing write, because the lost disks have returned.
    pub restoration_time: Option<Time>,
    /// When each node was first declared lost, or lost the content of its disk.
    pub disk_loss_times: BTreeMap<NodeId, Time>,
    /// The nodes that an operator has tried to declare lost.
    pub declared_nodes: NodeSet,
    /// The nodes that an operator has declared lost for their forced removal.
    pub forcibly_removed_nodes: NodeSet,
    pub rollbacks: Vec<Rollback>,
    /// For each home, a time before the first fault, and the nodes that had all its rows then.
    pub complete_copies: BTreeMap<NodeId, (Time, NodeSet)>,
    /// A node that runs on the disk of another installation gets no statements.
    pub foreign_node: Option<NodeId>,
    pub clock_offsets: BTreeMap<NodeId, ClockOffset>,
    event_count: u64,
    /// The writers that may start a write. A write with an unknown outcome may take effect at any
    /// later time, so its writer never writes again.
    idle_writers: BTreeMap<NodeId, Vec<usize>>,
}

/// The microseconds by which a wall clock is ahead.
#[derive(Debug, Default)]
pub struct ClockOffset {
    current: i64,
    pub max: i64,
}

impl History {
    pub fn record_clock_jump(&mut self, node: NodeId, microseconds: i64) {
        let offset = self.clock_offsets.entry(node).or_default();
        offset.current += microseconds;
        offset.max = offset.max.max(offset.current);
    }

    /// Returns the disks that were lost before `time`, or none without a forced recovery.
    pub fn list_disks_lost_by_force(&self, time: Time) -> NodeSet {
        let is_forced = self.first_force_time.is_some_and(|force_time| force_time < time);
        let losses = self.disk_loss_times.iter();
        losses.filter(|(_, loss)| is_forced && **loss < time).map(|(&node, _)| node).collect()
    }

    /// Whether an operator may have discarded the rows of `home` before `time`.
    pub fn may_be_discarded(&self, home: NodeId, time: Time) -> bool {
        self.discard_times.get(&home).is_some_and(|&removal_time| removal_time < time)
    }
}

#[derive(Debug)]
pub struct WriteRecord {
    pub node: NodeId,
    pub writer: usize,
    pub change: Change,
    pub start_time: Time,
    /// `None` if the node crashed first.
    pub reply: Option<(Time, Result<()>)>,
    /// The last confirmed entry of the home when it acknowledged the write.
    pub position: Option<Position>,
}

#[derive(Debug)]
pub struct QueryRecord {
    pub node: NodeId,
    pub shape: QueryShape,
    pub is_local: bool,
    pub start_time: Time,
    pub end_time: Time,
    pub result: Result<Vec<Row>>,
    /// The homes whose rows may lack acknowledged writes, according to a warning.
    pub warned_homes: NodeSet,
}

impl std::fmt::Debug for Time {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.elapsed.fmt(formatter)
    }
}

impl WriteRecord {
    pub fn get_acknowledgement_time(&self) -> Option<Time> {
        self.reply.as_ref().and_then(|(time, result)| result.is_ok().then_some(*time))
    }

    pub fn is_refused(&self) -> bool {
        matches!(&self.reply, Some((_, Err(error))) if error.state != SqlState::OUTCOME_UNKNOWN)
    }
}

#[derive(Clone)]
pub struct Clients {
    pub cluster: Arc<TestCluster>,
    pub history: Arc<Mutex<History>>,
    /// The true time since 1970 at `start_instant`.
    pub start_wall_time: Duration,
    start_instant: Instant,
}

impl Clients {
    pub fn new(cluster: Arc<TestCluster>) -> Self {
        let node = cluster.get_node(NodeId(0)).expect("every node of a new cluster runs");
        let start_wall_time = Duration::from_micros((node.config.wall_clock)() as u64);
        Self { cluster, history: Arc::default(), start_wall_time, start_instant: Instant::now() }
    }

    pub fn record_time(&self) -> Time {
        let mut history = self.history.lock();
        history.event_count += 1;
        Time { elapsed: self.start_instant.elapsed(), event_index: history.event_count }
    }

    pub fn record_disk_loss(&self, node: NodeId) {
        let time = self.record_time();
        let mut history = self.history.lock();
        history.disk_loss_times.entry(node).or_insert(time);
        for rollback in &mut history.rollbacks {
            rollback.lost_nodes.insert(node);
        }
    }

    /// Returns `None` if the node is down or crashes.
    pub async fn run_write(&self, node: NodeId, change: Change) -> Option<Result<()>> {
        let store = self.find_serving_node(node)?.store.clone();
        let start_time = self.record_time();
        let (number, writer) = {
            let mut history = self.history.lock();
            let number = history.writes.len();
            let writer = history.idle_writers.entry(node).or_default().pop().unwrap_or(number);
            history.writes.push(WriteRecord {
                node,
                writer,
                change,
                start_time,
                reply: None,
                position: None,
            });
            (number, writer)
        };
        let result = self.run_sql(node, &change.format_sql(writer, number)).await;
        let (end_time, result) = (self.record_time(), result.map(|result| result.map(drop)));
        let mut history = self.history.lock();

        history.writes[number].reply = result.clone().map(|result| (end_time, result));
        history.writes[number].position =
            (result == Some(Ok(()))).then(|| store.get_own_status().position);
        if result == Some(Ok(())) || history.writes[number].is_refused() {
            history.idle_writers.entry(node).or_default().push(writer);
        }
        tracing::info!("write {number}: {:?}", history.writes[number]);
        result
    }

    /// Returns `None` if the node is down or crashes.
    pub async fn run_query(
        &self,
        node: NodeId,
        shape: QueryShape,
        is_local: bool,
    ) -> Option<Result<()>> {
        let start_time = self.record_time();
        let prefix = if is_local {
            "SET cutwise.scope = 'local'; "
        } else if self.history.lock().queries.len().is_multiple_of(3) {
            // No query is long enough to retain its snapshot by itself.
            "SET cutwise.content_cache = 'all'; SET cutwise.eager_setup = on; SET cutwise.force_resumption = on; "
        } else if self.history.lock().queries.len().is_multiple_of(2) {
            // The tables are too small to repay a holder index or lookup slices in one query.
            "SET cutwise.content_cache = 'all'; SET cutwise.eager_setup = on; "
        } else {
            "SET cutwise.content_cache = 'all'; "
        };
        // No pipeline is long enough to move to a copy by itself.
        let delegates = self.history.lock().queries.len() % 5 < 2;
        let prefix =
            format!("{prefix}{}", ["", "SET cutwise.delegation = 'all'; "][usize::from(delegates)]);
        tracing::debug!("{prefix}{shape:?} on {node:?} starts");
        let text = format!("{prefix}{}", shape.format_sql());
        let (result, warnings) = self.run_sql_as(TestCluster::USER, node, &text).await?;
        let words = warnings.iter().flat_map(|warning| warning.split([' ', ',']));
        let warned_homes =
            words.filter_map(|word| self.cluster.genesis.topology.find_node(word)).collect();
        let (end_time, status) =
            (self.record_time(), result.as_ref().map(drop).map_err(Clone::clone));
        tracing::info!("{prefix}{shape:?} on {node:?} from {start_time:?}: {status:?}");
        let result = result.map(convert_rows);
        self.history.lock().queries.push(QueryRecord {
            node,
            shape,
            is_local,
            start_time,
            end_time,
            result,
            warned_homes,
        });
        Some(status)
    }

    /// Changes the catalog under the other statements. No answer depends on its outcome.
    pub async fn add_column(&self, node: NodeId) {
        let index = self.record_time().event_index;
        let result = self
            .run_sql(node, &format!("ALTER TABLE readings ADD COLUMN extra_{index} TEXT"))
            .await;
        tracing::info!("ADD COLUMN on {node:?}: {result:?}");
    }

    /// A new node accepts no client until it has received the cluster's roles.
    pub fn find_serving_node(&self, node: NodeId) -> Option<Node> {
        let is_foreign = self.history.lock().foreign_node == Some(node);
        self.cluster
            .get_node(node)
            .filter(|node| !is_foreign && !node.catalog.get_snapshot().roles.is_empty())
    }

    pub async fn run_sql(&self, node: NodeId, text: &str) -> Option<Result<StatementResult>> {
        Some(self.run_sql_as(TestCluster::USER, node, text).await?.0)
    }

    /// Also returns the warnings.
    pub async fn run_sql_as(
        &self,
        role: &str,
        node: NodeId,
        text: &str,
    ) -> Option<(Result<StatementResult>, Vec<String>)> {
        let process = self.find_serving_node(node)?;
        let statement = async {
            let mut session = process.open_session(role);
            (session.run_sql(text).await, session.take_warnings())
        };
        tokio::select! {
            biased;
            () = process.shutdown.cancelled() => None,
            result = self.cluster.get_pause_switch(node).control_future(statement) => Some(result),
        }
    }
}

/// A NULL becomes a value that the model never produces.
pub fn convert_rows(result: StatementResult) -> Vec<Row> {
    let rows = result.rows.expect("a query returns rows").batch.to_rows();
    let convert_row = |row: &Vec<cutwise_types::Value>| {
        [0, 1, 2].map(|index| row[index].as_integer().unwrap_or(i64::MIN))
    };
    rows.iter().map(convert_row).collect()
}
