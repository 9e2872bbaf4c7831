//! Bound statements, which the engine executes.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{
    ColumnSchema, DataType, NodeId, Retention, TableId, TableSchema, Value, ViewEnvironment,
};
use serde::{Deserialize, Serialize};

use crate::binder::create_home_column;
use crate::{AccessStatement, Description, ParsedStatement};

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Query(Query),
    /// A query that calls `pg_cancel_backend` or `pg_terminate_backend`. At each column index of
    /// `signals`, the plan outputs a process id and the client gets whether that session exists.
    SignalSessions {
        query: Query,
        signals: Vec<(usize, Signal)>,
    },
    /// A query that calls `pg_create_restore_point` or `pg_drop_restore_point`.
    ChangeRestorePoints {
        action: RestorePointAction,
        /// Has a name and a lifetime for each call.
        arguments: Query,
        column: OutputColumn,
    },
    Explain {
        query: Query,
        is_analyze: bool,
    },
    Insert(Insert),
    Update(Modification),
    Delete(Modification),
    /// An unconditional `Delete` for each table.
    Truncate(Vec<Modification>),
    CopyIn(CopyIn),
    CopyOut {
        query: Query,
        options: CopyOptions,
    },
    /// `schema.id` is a placeholder for the id that the catalog assigns.
    CreateTable {
        schema: TableSchema,
        if_not_exists: bool,
    },
    /// A temporary table, or a table with the rows of `source`.
    CreateFilledTable {
        schema: TableSchema,
        if_not_exists: bool,
        is_temporary: bool,
        source: Option<Plan>,
        /// Whether `source` has one more column, with the name of each row's home.
        has_home_column: bool,
    },
    DropTemporaryTables(Vec<TableId>),
    /// Renames the table or a column, drops a column, or adds a key.
    ReplaceTable {
        old: Arc<TableSchema>,
        new: Arc<TableSchema>,
    },
    DropTable {
        names: Vec<String>,
        if_exists: bool,
        is_cascade: bool,
    },
    /// `column` is nullable and has no default.
    AddColumn {
        table: Arc<TableSchema>,
        column: ColumnSchema,
        if_not_exists: bool,
    },
    SetRetention {
        table: Arc<TableSchema>,
        retention: Option<Retention>,
        /// False if the period is the stored one, which an earlier release may have read without a unit.
        has_period: bool,
    },
    /// `sql` is a query with the view's column names. It reads the relations in `dependencies`.
    CreateView {
        name: String,
        sql: String,
        environment: ViewEnvironment,
        dependencies: Vec<String>,
        or_replace: bool,
    },
    RenameView {
        name: String,
        new_name: String,
    },
    DropView {
        names: Vec<String>,
        if_exists: bool,
        is_cascade: bool,
    },
    Access(AccessStatement),
    /// `node_names` is separated by commas.
    DeclareLost {
        node_names: String,
        is_forced: bool,
    },
    AcknowledgeLoss {
        node_names: String,
    },
    /// `json` is the content of a topology file.
    SetTopology {
        json: String,
        is_forced: bool,
    },
    ShowTopology,
    Begin(TransactionModes),
    /// `SET TRANSACTION`, or `SET SESSION CHARACTERISTICS AS TRANSACTION` if `is_session`.
    /// `SET TRANSACTION SNAPSHOT`, with the name of a restore point.
    SetSnapshot(String),
    SetTransaction {
        modes: TransactionModes,
        is_session: bool,
    },
    Commit,
    Rollback,
    Savepoint(String),
    ReleaseSavepoint(String),
    RollbackToSavepoint(String),
    /// `name` is in lower case. `value` is `None` for `DEFAULT`.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    /// The name is `None` for `ALL`, as in `Show`, `Deallocate` and `CloseCursor`.
    Reset(Option<String>),
    Show(Option<String>),
    Prepare {
        name: String,
        statement: ParsedStatement,
        description: Description,
    },
    Deallocate(Option<String>),
    DeclareCursor {
        name: String,
        query: Query,
        is_holdable: bool,
    },
    /// `MOVE` has no `columns`.
    Fetch {
        name: String,
        direction: FetchDirection,
        columns: Option<Vec<OutputColumn>>,
    },
    CloseCursor(Option<String>),
    DiscardAll,
    /// Has no effect, because there is no `LISTEN`.
    Unlisten,
    /// A command in the scripts of `pg_dump`. It only checks that the relations exist.
    NoEffect {
        tag: &'static str,
        relation_names: Vec<String>,
    },
    /// Has no effect, because it has `IF NOT EXISTS`.
    CreatePublicSchema,
    /// Refreshes the statistics of every table, whichever tables the statement lists.
    Analyze,
    /// Compaction is automatic, so it has an effect only with `FULL` or `ANALYZE`.
    Vacuum {
        is_analyze: bool,
        /// With `FULL`, the listed tables. An empty list stands for all tables.
        erased_tables: Option<Vec<String>>,
    },
    /// An index without `UNIQUE`, on valid columns. It cannot change any result.
    CreateIndex,
    DropIndex,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    /// A normalized plan whose output columns correspond to `columns` by position.
    pub plan: Plan,
    pub columns: Vec<OutputColumn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestorePointAction {
    Create,
    Drop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    Cancel,
    Terminate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputColumn {
    pub name: String,
    pub data_type: DataType,
}

/// The node that stores inserted rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InsertHome {
    /// The current node, which has a fragment of the table.
    Connected,
    /// A node that has a fragment of the table, whichever node the client is connected to.
    Fixed(NodeId),
    /// The input has one more column, with the name of each row's home.
    Column,
}

/// The executor enforces `NOT NULL` and the primary key.
#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub table: Arc<TableSchema>,
    /// Outputs every column of `table`, in order and with its declared type. A constant `VALUES`
    /// list is a `Plan::Values`.
    pub source: Plan,
    pub home: InsertHome,
    /// For each column, its default in this statement if that is a date or time, and otherwise NULL.
    pub default_times: Vec<Value>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Option<Returning>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OnConflict {
    DoNothing,
    /// In a table of `n` columns, `ColumnId(i)` is column `i` of the existing row and
    /// `ColumnId(n + i)` that of the proposed row. `new_row` has `n` expressions.
    DoUpdate {
        new_row: Vec<Expr>,
        predicate: Option<Expr>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Returning {
    /// `ColumnId(i)` is column `i` of the inserted, updated or deleted row, which the joined
    /// columns of a [`Modification`] follow.
    pub exprs: Vec<Expr>,
    pub columns: Vec<OutputColumn>,
}

/// The fragments that an `UPDATE` or `DELETE` may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModifiedHomes {
    /// The predicates exclude every fragment.
    None,
    One(NodeId),
    /// The plan has one more column, with the name of each row's home.
    Several,
}

/// An `UPDATE` or `DELETE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Modification {
    pub table: Arc<TableSchema>,
    pub homes: ModifiedHomes,
    /// Outputs the row id of each affected row once, followed by every column of the new row for
    /// an `UPDATE`, or of the old row for a `DELETE` with `returning`. Then come the columns of `FROM`
    /// or `USING` that `returning` reads. Subqueries may read other nodes' fragments.
    pub plan: Plan,
    pub returning: Option<Returning>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyIn {
    pub table: Arc<TableSchema>,
    /// The table's column index for each input field. `cutwise_node` follows the stored columns.
    pub column_indexes: Vec<usize>,
    /// A value for each column of `table`, for the columns that the input leaves out.
    pub default_row: Vec<Value>,
    pub home: InsertHome,
    pub options: CopyOptions,
}

/// The options of `COPY`, with the format's defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null_text: String,
    pub has_header: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    pub isolation_level: Option<IsolationLevel>,
    pub is_read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IsolationLevel {
    /// Also `READ UNCOMMITTED`, as in PostgreSQL.
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// A negative number counts backward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchDirection {
    /// This many rows after the current one.
    Forward(i64),
    /// The row at this distance from the current one.
    Relative(i64),
    /// The row with this number.
    Absolute(i64),
}

/// Stands for `cutwise_node` in [`OnConflict`] and [`Returning`], until the home is known.
pub(crate) const HOME_COLUMN_ID: ColumnId = ColumnId(u32::MAX);

fn substitute_home<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, home_name: &str) {
    for expr in exprs {
        *expr = expr
            .clone()
            .substitute_columns(&|id| (id == HOME_COLUMN_ID).then(|| Expr::text(home_name)));
    }
}

impl OnConflict {
    pub fn with_home(mut self, home_name: &str) -> Self {
        if let Self::DoUpdate { new_row, predicate } = &mut self {
            substitute_home(new_row.iter_mut().chain(predicate), home_name);
        }
        self
    }
}

impl Returning {
    pub fn with_home(mut self, home_name: &str) -> Self {
        substitute_home(&mut self.exprs, home_name);
        self
    }
}

impl CopyIn {
    pub fn list_input_columns(&self) -> Vec<ColumnSchema> {
        let columns = self.column_indexes.iter().map(|&index| self.table.columns.get(index));
        columns.map(|column| column.cloned().unwrap_or_else(create_home_column)).collect()
    }

    /// Returns the index of the input field `cutwise_node`.
    pub fn find_home_field(&self) -> Option<usize> {
        self.column_indexes.iter().position(|&index| index == self.table.columns.len())
    }
}

impl Statement {
    /// Whether PostgreSQL takes a snapshot for the statement, which fixes the transaction's modes.
    pub fn takes_snapshot(&self) -> bool {
        use Statement::*;
        !matches!(
            self,
            Begin(_)
                | Commit
                | Rollback
                | Savepoint(_)
                | ReleaseSavepoint(_)
                | RollbackToSavepoint(_)
                | SetSnapshot(_)
                | SetTransaction { .. }
                | Set { .. }
                | Reset(_)
                | Show(_)
                | Fetch { .. }
                | NoEffect { .. }
                | Unlisten
        )
    }

    /// Returns the result columns, or `None` if the statement returns no rows.
    pub fn get_columns(&self) -> Option<Vec<OutputColumn>> {
        let create_text_columns = |names: &[&str]| {
            let create_column =
                |name: &&str| OutputColumn { name: name.to_string(), data_type: DataType::Text };
            Some(names.iter().map(create_column).collect())
        };
        match self {
            Self::Query(query) | Self::SignalSessions { query, .. } => Some(query.columns.clone()),
            Self::ChangeRestorePoints { column, .. } => Some(vec![column.clone()]),
            Self::Fetch { columns, .. } => columns.clone(),
            Self::Explain { .. } => create_text_columns(&["QUERY PLAN"]),
            Self::Show(Some(name)) => create_text_columns(&[name]),
            Self::ShowTopology => create_text_columns(&["topology"]),
            Self::Show(None) => create_text_columns(&["name", "setting", "description"]),
            Self::Insert(Insert { returning, .. })
            | Self::Update(Modification { returning, .. })
            | Self::Delete(Modification { returning, .. }) => {
                returning.as_ref().map(|returning| returning.columns.clone())
            }
            _ => None,
        }
    }
}
