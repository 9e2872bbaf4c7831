//! The messages between a session and its remote session.
//!
//! Any message may be lost, delayed or sent again. An operation runs at most once, because it names
//! a remote session that no other `Open` and no restart can create, and that session accepts each
//! sequence number once. The exception is a session that a multicast opens under the id of a *group*.
//! That multicast is sent once, and a home whose reply is lost is addressed by its own id from then on.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_query::is_binding_valid;
use cutwise_sql::{OnConflict, Returning};
use cutwise_types::{NodeId, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use super::home_change::{HomeChange, RowBlocks};
use super::multicast::Multicast;
use crate::binding::create_outdated_error;
use crate::query::readable_nodes::{ExcludedHomes, SeenNodes};

/// A remote session rolls back after this long without a message.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(60);
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The reply is the id of a remote session. It is new, unless one has the `group_id` already.
    Open {
        role_name: String,
        group_id: u64,
    },
    /// The reply to a step is a [`MulticastReply`](super::multicast::MulticastReply).
    Multicast(Multicast),
    Session {
        session_id: u64,
        message: SessionMessage,
    },
    /// The reply is a block of the rows that a query has left for `home`, as an `Option<Bytes>`.
    ReadRows {
        id: u64,
        home: NodeId,
        index: u32,
    },
    /// The reply is a `Result` of a [`Replacement`](super::replacements::Replacement).
    ReadReplacementCount(TableId),
    /// `home` has read all those rows. There is no reply.
    ReleaseRows {
        id: u64,
        home: NodeId,
    },
}

#[derive(Serialize, Deserialize)]
pub enum SessionMessage {
    /// The reply is a [`StepReply`].
    Step(Box<Step>),
    /// The reply is whether the step with this sequence number is running.
    Probe(u64),
    KeepAlive,
    Close,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    /// Increases from 1. A step cancels an earlier one that is still running.
    pub sequence_number: u64,
    /// A version in which `operation` has the meaning that it was bound with.
    pub catalog_version: u64,
    pub view_names: Vec<String>,
    pub statement_text: String,
    pub settings: Vec<(String, String)>,
    /// Before `operation`, the changes since the first savepoint with at least this id are undone.
    pub rollback_id: Option<u64>,
    /// The savepoints that exist when `operation` starts.
    pub savepoint_ids: Vec<u64>,
    /// Whether other statements of the transaction may read the rows of `operation`.
    pub is_in_block: bool,
    /// Whether the transaction commits after `operation`.
    pub is_last: bool,
    pub operation: Operation,
    /// `None` if the statement did not read `cutwise.nodes`.
    pub seen_nodes: Option<SeenNodes>,
    /// The tables that the transaction creates, if it has DDL. It writes no other on this home.
    pub new_tables: Option<Vec<Arc<TableSchema>>>,
}

/// Rows are encoded batches with every column of the table.
#[derive(Clone, Serialize, Deserialize)]
pub enum Operation {
    Insert {
        table: TableId,
        rows: Vec<u8>,
        on_conflict: Option<OnConflict>,
        returning: Option<Returning>,
    },
    Copy {
        table: TableId,
        rows: Vec<u8>,
        /// Whether later statements must be able to read the rows, which excludes a bulk load.
        stays_readable: bool,
    },
    Modify {
        table: TableId,
        is_update: bool,
        plan: Plan,
        returning: Option<Returning>,
    },
    /// A query that must see the transaction's writes.
    Query(Plan),
    Commit,
    /// This home's part of a statement that writes to several.
    Apply(Box<HomeChange>),
    /// The first step of a commit on several homes.
    Stage,
    /// The second step, which ends the remote transaction.
    Prepare {
        transaction_id: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub enum StepReply {
    Finished(Result<StepOutput>),
    /// The step did not run, because the home has this later catalog version.
    NewerCatalog(u64),
    /// The remote session has ended, or the home has restarted.
    UnknownSession,
    /// The step had no effect, because these of its `seen_nodes` became unreadable.
    UnreadableHomes(ExcludedHomes),
}

#[derive(Default, Serialize, Deserialize)]
pub struct StepOutput {
    pub tag: String,
    /// Only `Apply` sets it.
    pub row_count: u64,
    /// An encoded batch.
    pub rows: Option<Vec<u8>>,
    pub notices: Vec<String>,
    pub warnings: Vec<String>,
}

/// The catalog entries that give an operation its meaning.
pub struct RoutedBinding {
    pub catalog: Arc<CatalogSnapshot>,
    pub view_names: Vec<String>,
    /// As in [`Step`].
    pub seen_nodes: Option<SeenNodes>,
    tables: Vec<TableId>,
}

impl Step {
    /// Returns a copy whose `Apply` has `rows`.
    pub fn with_rows(&self, rows: Vec<RowBlocks>) -> Self {
        let mut step = self.clone();
        if let Operation::Apply(change) = &mut step.operation {
            change.rows = rows;
        }
        step
    }
}

impl Operation {
    pub fn list_written_tables(&self) -> Vec<TableId> {
        match self {
            Self::Insert { table, .. } | Self::Copy { table, .. } | Self::Modify { table, .. } => {
                vec![*table]
            }
            Self::Apply(change) => change.tables.iter().map(|&(table, _)| table).collect(),
            Self::Query(_) | Self::Commit | Self::Stage | Self::Prepare { .. } => Vec::new(),
        }
    }

    /// Whether the home checks the definitions itself, and so may have a later catalog version.
    pub fn allows_newer_catalog(&self) -> bool {
        matches!(self, Self::Apply(_) | Self::Stage | Self::Prepare { .. })
    }
}

impl RoutedBinding {
    pub fn new(
        operation: &Operation,
        catalog: Arc<CatalogSnapshot>,
        view_names: Vec<String>,
    ) -> Self {
        let mut tables = operation.list_written_tables();
        if let Operation::Modify { plan, .. } | Operation::Query(plan) = operation {
            tables.extend(plan.list_scans().iter().map(|scan| scan.table));
        }
        Self { catalog, view_names, seen_nodes: None, tables }
    }

    pub fn check_catalog(&self, current: &CatalogSnapshot) -> Result<()> {
        if is_binding_valid(&self.catalog, current, &self.tables, &self.view_names) {
            return Ok(());
        }
        Err(create_outdated_error("a table, a view or the topology changed during the statement"))
    }
}
