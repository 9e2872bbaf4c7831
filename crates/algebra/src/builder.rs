//! Constructors of operators.

use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{Batch, DataType};

use crate::{Aggregate, AggregateCall, AggregateFunction, Join, JoinKey, JoinKind, Plan, SortKey};

/// No rows and no columns.
impl Default for Plan {
    fn default() -> Self {
        Self::empty(Vec::new())
    }
}

/// Returns `Project` columns or group keys that pass `fields` through with their ids.
pub fn pass_fields(fields: impl IntoIterator<Item = Field>) -> Vec<(ColumnId, Expr)> {
    fields.into_iter().map(|field| (field.id, Expr::Column(field))).collect()
}

impl Plan {
    pub fn empty(fields: Vec<Field>) -> Self {
        Self::Values { fields, rows: Vec::new() }
    }

    /// Returns the rows of `batch`, whose column `i` has the `i`th of `types` and `ColumnId(i)`.
    pub fn from_batch(types: impl Iterator<Item = DataType>, batch: &Batch) -> Self {
        let fields = (0..).zip(types).map(|(id, data_type)| Field::new(ColumnId(id), data_type));
        Self::Values { fields: fields.collect(), rows: batch.to_rows() }
    }

    /// One row without columns: the identity of an inner join.
    pub fn unit() -> Self {
        Self::Values { fields: Vec::new(), rows: vec![Vec::new()] }
    }

    pub fn filter(self, predicate: Expr) -> Self {
        Self::Filter { input: Box::new(self), predicate }
    }

    pub fn project(self, columns: Vec<(ColumnId, Expr)>) -> Self {
        Self::Project { input: Box::new(self), columns }
    }

    /// Outputs exactly `fields`. Adds no operator if the plan already does.
    pub fn select_fields(self, fields: Vec<Field>) -> Self {
        if self.get_fields() == fields { self } else { self.project(pass_fields(fields)) }
    }

    /// Outputs the input columns followed by `columns`.
    pub fn append_columns(self, columns: Vec<(ColumnId, Expr)>) -> Self {
        if columns.is_empty() {
            return self;
        }
        let mut all_columns = pass_fields(self.get_fields());
        all_columns.extend(columns);
        self.project(all_columns)
    }

    pub fn join(
        self,
        kind: JoinKind,
        right: Self,
        keys: Vec<JoinKey>,
        residual: Option<Expr>,
    ) -> Self {
        Self::Join(Box::new(Join { kind, left: self, right, keys, residual }))
    }

    pub fn aggregate(
        self,
        group_by: Vec<(ColumnId, Expr)>,
        calls: Vec<(ColumnId, AggregateCall)>,
    ) -> Self {
        Self::Aggregate(Box::new(Aggregate { input: self, group_by, calls, is_optional: false }))
    }

    /// Removes duplicate rows.
    pub fn deduplicate(self) -> Self {
        let group_by = pass_fields(self.get_fields());
        if group_by.is_empty() {
            return self.sort(Vec::new(), 0, Some(1));
        }
        self.aggregate(group_by, Vec::new())
    }

    pub fn sort(self, keys: Vec<SortKey>, offset: u64, limit: Option<u64>) -> Self {
        Self::Sort { input: Box::new(self), keys, offset, limit }
    }
}

impl AggregateCall {
    pub fn new(function: AggregateFunction, arguments: Vec<Expr>, data_type: DataType) -> Self {
        Self {
            function,
            arguments,
            is_distinct: false,
            filter: None,
            order_by: Vec::new(),
            multiplicity: None,
            data_type,
        }
    }

    /// `count(*)`.
    pub fn count_rows() -> Self {
        Self::new(AggregateFunction::Count, Vec::new(), DataType::BigInt)
    }
}

impl SortKey {
    /// With NULLs last.
    pub fn ascending(expr: Expr) -> Self {
        Self { expr, is_descending: false, nulls_first: false }
    }
}

impl JoinKind {
    pub fn outputs_right_columns(self) -> bool {
        !matches!(self, Self::Semi | Self::Anti | Self::Mark(_))
    }
}
