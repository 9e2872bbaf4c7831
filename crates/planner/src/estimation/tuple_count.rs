//! Estimates the distinct tuples of several columns. The product of their distinct counts is too
//! high if they come from few stored rows, or have matched few join keys.

use cutwise_expression::Expr;
use cutwise_types::TableId;
use itertools::Itertools;

use crate::estimation::profile::{ColumnProfile, Profile};

/// A number of distinct tuples.
#[derive(Clone, Copy, Debug)]
pub struct TupleCount {
    pub total: f64,
    /// The mean over the nodes that have rows.
    pub local: f64,
}

/// A set of tuples, each of which determines one value of every column that refers to the set.
#[derive(Clone, Copy, Debug)]
pub struct Determinant {
    pub id: u64,
    pub count: TupleCount,
}

/// The functional dependencies of a column. They are estimates, and affect cost only.
#[derive(Clone, Copy, Debug, Default)]
pub struct Determinants {
    /// The remaining rows of the column's scan.
    pub row: Option<Determinant>,
    /// The matched tuples of the last join in which the column was a key.
    pub key: Option<Determinant>,
    /// The rows of that scan before any filter.
    pub scanned_row_count: f64,
    /// The stored column that the column is, or is computed from.
    pub source: Option<(TableId, u32)>,
    /// One bit for each scan that has this column or an equal one.
    pub equal_scans: u64,
    /// The rows of the largest of those scans.
    pub largest_row_count: f64,
    /// One bit for each joined scan of which the column's value selects one row.
    pub determined_scans: u64,
}

impl Determinants {
    pub fn iterate_counts(&mut self) -> impl Iterator<Item = &mut TupleCount> {
        self.row.iter_mut().chain(&mut self.key).map(|determinant| &mut determinant.count)
    }

    /// Whether the column's value determines that of `other`, as a feeder does its region.
    pub fn determines(&self, other: &Self) -> bool {
        self.determined_scans & other.equal_scans != 0
    }

    pub fn get_row_id(&self) -> Option<u64> {
        self.row.map(|row| row.id)
    }
}

impl TupleCount {
    const ONE: Self = Self { total: 1.0, local: 1.0 };

    pub fn min(self, other: Self) -> Self {
        Self { total: self.total.min(other.total), local: self.local.min(other.local) }
    }

    pub fn scale(self, factor: f64) -> Self {
        Self { total: self.total * factor, local: self.local * factor }
    }

    /// A local count below one is the share of the nodes that have a tuple. The other count is a mean over
    /// all nodes too, so that share applies once, however many aggregates repeat the product.
    fn multiply(self, other: Self) -> Self {
        let occupancy = self.local.min(other.local).min(1.0);
        let count_if_occupied = |count: Self| (count.local / occupancy).min(count.total).max(1.0);
        Self {
            total: self.total * other.total,
            local: count_if_occupied(self) * count_if_occupied(other) * occupancy,
        }
    }
}

impl Profile {
    /// An expression over one scan's columns depends on that scan's rows.
    pub fn find_determinants(&self, expr: &Expr) -> Determinants {
        let find = |id| self.find_column(id).map(|column| column.determinants).unwrap_or_default();
        if let Some(id) = expr.as_column() {
            return find(id);
        }
        let inputs = expr.get_columns().into_iter().map(find).collect_vec();
        match inputs.iter().map(Determinants::get_row_id).all_equal_value() {
            Ok(_) => Determinants { key: None, determined_scans: 0, ..inputs[0] },
            Err(_) => Determinants::default(),
        }
    }

    pub fn count_tuples(&self, columns: &[ColumnProfile]) -> TupleCount {
        let row_count =
            TupleCount { total: self.row_count, local: self.row_count / self.node_count };
        multiply_groups(columns, |determinants| determinants.row)
            .min(multiply_groups(columns, |determinants| determinants.key.or(determinants.row)))
            .min(row_count)
    }

    pub fn count_keys<'a>(&self, keys: impl IntoIterator<Item = &'a Expr>) -> TupleCount {
        self.count_tuples(&self.profile_keys(keys))
    }
}

/// Multiplies the counts of the groups of `columns` that have the same determinant.
fn multiply_groups(
    columns: &[ColumnProfile],
    select: impl Fn(&Determinants) -> Option<Determinant>,
) -> TupleCount {
    let count_values = |column: &ColumnProfile| TupleCount {
        total: column.estimate.distinct_count,
        local: column.estimate.local_distinct_count,
    };
    let count_group = |(index, column): (usize, &ColumnProfile)| {
        let Some(determinant) = select(&column.determinants) else { return count_values(column) };
        let is_member = |other: &&ColumnProfile| {
            select(&other.determinants).is_some_and(|other| other.id == determinant.id)
        };
        if columns[..index].iter().any(|other| is_member(&other)) {
            return TupleCount::ONE;
        }
        let members = columns[index..].iter().filter(is_member);
        let product = members.clone().map(count_values).fold(TupleCount::ONE, TupleCount::multiply);
        (members.filter_map(|member| select(&member.determinants)))
            .fold(product, |count, bound| count.min(bound.count))
    };
    columns.iter().enumerate().map(count_group).fold(TupleCount::ONE, TupleCount::multiply)
}
