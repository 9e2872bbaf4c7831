//! `GROUP BY` over exact integers, with SQL's rules for NULL.

use foldhash::HashMap;
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;

use crate::bundle::Row;

/// A grouping value. NULL sorts last, as in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(untagged)]
pub enum Key<'a> {
    Integer(i64),
    Text(&'a str),
    /// Two grouping columns.
    Pair(i64, i64),
    Null,
}

impl From<i64> for Key<'_> {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl From<i32> for Key<'_> {
    fn from(value: i32) -> Self {
        Self::Integer(value.into())
    }
}

impl<'a> From<&'a str> for Key<'a> {
    fn from(value: &'a str) -> Self {
        Self::Text(value)
    }
}

impl<'a> From<Option<&'a str>> for Key<'a> {
    fn from(value: Option<&'a str>) -> Self {
        value.map_or(Self::Null, Self::Text)
    }
}

impl Key<'_> {
    pub fn get_integer(self) -> i64 {
        let Self::Integer(value) = self else { panic!("{self:?} is not an integer") };
        value
    }

    pub fn get_pair(self) -> (i64, i64) {
        let Self::Pair(first, second) = self else { panic!("{self:?} is not a pair") };
        (first, second)
    }
}

/// `COUNT(*)`, `COUNT(x)` and the total of one nullable column `x`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Aggregate {
    pub row_count: i64,
    pub value_count: i64,
    pub total: i64,
}

impl Aggregate {
    /// One row without a value.
    pub const ROW: Self = Self { row_count: 1, value_count: 0, total: 0 };

    #[inline]
    pub fn from_value(value: impl Into<Option<i32>>) -> Self {
        let value = value.into();
        Self { row_count: 1, value_count: value.is_some().into(), total: value.unwrap_or(0).into() }
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.value_count += other.value_count;
        self.total = self.total.checked_add(other.total).expect("a total fits in 64 bits");
    }

    pub fn get_sum(self) -> Option<i64> {
        (self.value_count > 0).then_some(self.total)
    }

    /// Returns `SUM(x)` for a decimal `x` with `scale` fractional digits.
    pub fn format_sum(self, scale: u32) -> Option<String> {
        self.get_sum().map(|total| format_decimal(total, scale))
    }
}

/// Formats the nonnegative number `units / 10^scale`.
pub fn format_decimal(units: i64, scale: u32) -> String {
    let divisor = 10i64.pow(scale);
    format!("{}.{:0width$}", units / divisor, units % divisor, width = scale as usize)
}

#[derive(Default)]
pub struct Groups<'a>(HashMap<Key<'a>, Aggregate>);

impl<'a> Groups<'a> {
    /// An aggregate of no rows creates no group.
    pub fn add(&mut self, key: impl Into<Key<'a>>, aggregate: Aggregate) {
        if aggregate.row_count > 0 {
            self.0.entry(key.into()).or_default().merge(aggregate);
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, aggregate)| self.add(key, aggregate));
    }

    /// Bounds the memory of a top-k query: may drop any group but those with the `limit` least keys.
    pub fn prune_to_limit(&mut self, limit: usize) {
        if self.0.len() > 8 * limit {
            self.0 = self.0.drain().k_smallest_by_key(limit, |&(key, _)| key).collect();
        }
    }

    /// Returns the aggregate of all groups together.
    pub fn compute_total(&self) -> Aggregate {
        let mut total = Aggregate::default();
        self.0.values().for_each(|&aggregate| total.merge(aggregate));
        total
    }

    /// Iterates in ascending order of the keys.
    pub fn into_sorted(self) -> impl Iterator<Item = (Key<'a>, Aggregate)> {
        self.0.into_iter().sorted_unstable_by_key(|&(key, _)| key)
    }

    /// Returns a row of the key and `get_value` for each group, in ascending order of the keys.
    pub fn into_rows<V: Into<Value>>(self, get_value: impl Fn(Aggregate) -> V) -> Vec<Row> {
        let create_row =
            |(key, aggregate)| vec![serde_json::json!(key), get_value(aggregate).into()];
        self.into_sorted().map(create_row).collect()
    }
}
