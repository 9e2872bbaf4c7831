//! Table and view definitions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DataType, Interval, NodeSet, TableId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    pub id: TableId,
    pub name: String,
    /// Columns are only appended, and a dropped one keeps its index.
    /// Rows stored before a column was added read it as NULL.
    pub columns: Vec<ColumnSchema>,
    /// Column indexes; empty if the table has no primary key.
    pub primary_key: Vec<usize>,
    pub foreign_keys: Vec<ForeignKey>,
    /// `None` if the table has a fragment on every node. A replicated table has none on any.
    pub pinned_nodes: Option<NodeSet>,
    pub retention: Option<Retention>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSchema {
    pub name: String,
    pub data_type: DataType,
    pub is_nullable: bool,
    /// The SQL text of the `DEFAULT` expression.
    pub default_sql: Option<String>,
}

impl TableSchema {
    /// Whether every node has a copy of all rows, which belong to no home.
    pub fn is_replicated(&self) -> bool {
        self.pinned_nodes.as_ref().is_some_and(NodeSet::is_empty)
    }

    /// Returns the column by which segments are sorted: that of the retention, else the first
    /// timestamp, else the first date.
    pub fn find_time_column(&self) -> Option<usize> {
        let find_column = |types: &[DataType]| {
            self.columns
                .iter()
                .position(|column| types.contains(&column.data_type) && !column.is_dropped())
        };
        (self.retention.as_ref().map(|retention| retention.column))
            .or_else(|| find_column(&[DataType::Timestamp, DataType::TimestampTz]))
            .or_else(|| find_column(&[DataType::Date]))
    }

    /// Whether a write must give column `index` a value. Only `is_nullable` is a fact about the
    /// stored rows, because a primary key can be added while other nodes write.
    pub fn requires_value(&self, index: usize) -> bool {
        !self.columns[index].is_nullable || self.primary_key.contains(&index)
    }
}

impl ColumnSchema {
    /// Returns the replacement of the dropped column `index`. No statement can spell its name.
    pub fn to_dropped(&self, index: usize) -> Self {
        Self { name: format!("\0{index}"), is_nullable: true, default_sql: None, ..self.clone() }
    }

    pub fn is_dropped(&self) -> bool {
        self.name.starts_with('\0')
    }
}

/// An unenforced `REFERENCES` clause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<usize>,
    pub referenced_table: String,
    pub referenced_columns: Vec<usize>,
}

/// A row expires when its value in `column` is older than `period`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub column: usize,
    pub period: Interval,
}

/// The state at `CREATE VIEW` that fixes the meaning of the view's text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewEnvironment {
    /// The number of columns of each relation that the view reads. It does not see later ones.
    pub column_counts: BTreeMap<String, usize>,
    /// The time zone of `TIMESTAMPTZ` literals without an offset.
    pub time_zone: String,
}

impl ViewEnvironment {
    /// Under this key, `column_counts` has the catalog format of an earlier release that stored the
    /// view. The format stands for the columns that the system tables had in that release.
    pub const FORMAT_KEY: &str = "cutwise\0";

    /// Returns the key in `column_counts` of the table `name` of the schema `cutwise`. It has a
    /// character that no user relation's name has.
    pub fn format_system_key(name: &str) -> String {
        format!("cutwise\0{name}")
    }
}
