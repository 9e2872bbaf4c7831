//! The times of the rows that a plan can read.
//!
//! New keys come with new rows, which mostly have the present time. A plan that reads none of those
//! rows needs none of their keys. See journal/design/storm-load.md.

use std::ops::RangeInclusive;

use cutwise_algebra::{Plan, Scan, ScanColumn};
use cutwise_expression::{Expr, Function, is_identity_cast};
use cutwise_holders::Side;
use cutwise_segment::{Part, PartRows, TableSnapshot};
use cutwise_types::{DataType, MICROSECONDS_PER_DAY, Result, TableId, Value};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{GuessMethod, NamedIndex};

/// A scan's filter rejects each row whose value of a date or timestamp column is outside `times`.
#[derive(Clone, Serialize, Deserialize)]
struct TimeWindow {
    column_index: usize,
    /// In the column's unit.
    times: RangeInclusive<i64>,
    /// In microseconds.
    end_time: i64,
}

/// One window for each scan of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TimeWindows(Vec<TimeWindow>);

/// The times that plans read of each side of an index. Empty if the ranks report the keys of all rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IndexWindows(pub(crate) Vec<(Side, Option<TimeWindows>)>);

impl IndexWindows {
    pub fn new(index: &NamedIndex, plan: &Plan) -> Self {
        if index.guess_method != GuessMethod::Epoch {
            return Self::default();
        }
        let sources = index.definition.iterate_sources(index.sides);
        Self(sources.map(|(side, source)| (side, TimeWindows::new(plan, source.table))).collect())
    }

    /// Returns windows that cover those of both plans, which must name the same index.
    pub fn unite(mut self, other: Self) -> Self {
        for ((_, windows), (_, others)) in self.0.iter_mut().zip(other.0) {
            *windows = windows.take().zip(others).map(|(windows, others)| windows.unite(others));
        }
        self
    }
}

impl TimeWindows {
    /// Keeps one window for each column.
    fn unite(self, other: Self) -> Self {
        let mut windows: Vec<TimeWindow> = Vec::new();
        for new in self.0.into_iter().chain(other.0) {
            match windows.iter_mut().find(|window| window.column_index == new.column_index) {
                Some(TimeWindow { times, end_time, .. }) => {
                    *times =
                        *times.start().min(new.times.start())..=*times.end().max(new.times.end());
                    *end_time = new.end_time.max(*end_time);
                }
                None => windows.push(new),
            }
        }
        Self(windows)
    }

    /// Returns `None` unless `plan` scans `table`, and every such scan has a latest time.
    pub fn new(plan: &Plan, table: TableId) -> Option<Self> {
        let scans = plan.list_filtered_scans().into_iter().filter(|(scan, _)| scan.table == table);
        let windows = scans.map(|(scan, predicates)| find_window(scan, &predicates));
        windows.collect::<Option<Vec<_>>>().filter(|windows| !windows.is_empty()).map(Self)
    }

    /// Returns the latest time of any window, in microseconds.
    pub fn get_end_time(&self) -> i64 {
        self.0.iter().map(|window| window.end_time).max().unwrap_or(i64::MIN)
    }

    /// Returns the rows of `snapshot` that are in a window.
    pub fn select_rows(&self, snapshot: &TableSnapshot) -> Result<TableSnapshot> {
        let mut parts = Vec::new();
        for part in &snapshot.parts {
            let mut offsets = RoaringBitmap::new();
            for window in self.0.iter().filter(|window| window.may_overlap_part(part)) {
                let times = part.read(&[window.column_index], 0..part.row_count())?;
                let is_inside = |time: Value| {
                    time.as_integer().is_some_and(|time| window.times.contains(&time))
                };
                let rows = (0..).zip(times.columns[0].iter().map(is_inside));
                offsets.extend(rows.filter(|(_, is_inside)| *is_inside).map(|(row, _)| row));
            }
            parts.extend(part.select_live_rows(&offsets));
        }
        Ok(TableSnapshot { parts })
    }
}

impl TimeWindow {
    fn may_overlap_part(&self, part: &Part) -> bool {
        let PartRows::Segment(segment) = &part.rows else { return true };
        match segment.get_zone(self.column_index).and_then(|zone| zone.range.as_ref()) {
            Some((Value::Integer(min), Value::Integer(max))) => {
                min <= self.times.end() && max >= self.times.start()
            }
            _ => true,
        }
    }
}

/// Returns the window that ends first.
fn find_window(scan: &Scan, predicates: &[&Expr]) -> Option<TimeWindow> {
    let windows = scan.columns.iter().filter_map(|(column, field)| {
        let (&ScanColumn::Stored(column_index), true) = (column, field.data_type.is_datetime())
        else {
            return None;
        };
        let column = Expr::Column(field.clone());
        let times = intersect_ranges(predicates.iter().map(|expr| bound_column(expr, &column)));
        let unit = if field.data_type == DataType::Date { MICROSECONDS_PER_DAY } else { 1 };
        let end_time = times.end().checked_add(1)?.saturating_mul(unit);
        Some(TimeWindow { column_index, times, end_time })
    });
    windows.min_by_key(|window| window.end_time)
}

/// Returns a range that has the value of `column` in each row for which `predicate` is true. A row
/// with NULL passes only if the range has no end.
fn bound_column(predicate: &Expr, column: &Expr) -> RangeInclusive<i64> {
    let bound_operand = |operand| bound_column(operand, column);
    let compare = |operand: &Expr, function, literal: &Expr| {
        let time = literal.as_literal()?.as_integer()?;
        let is_column = remove_identity_cast(operand) == column
            && is_identity_cast(literal.get_type(), column.get_type());
        is_column.then_some(match function {
            Function::Equal => time..=time,
            Function::Less => i64::MIN..=time.saturating_sub(1),
            Function::LessOrEqual => i64::MIN..=time,
            Function::Greater | Function::GreaterOrEqual => time..=i64::MAX,
            _ => return None,
        })
    };
    let range = match predicate.as_call() {
        Some((Function::And, operands)) => {
            Some(intersect_ranges(operands.iter().map(bound_operand)))
        }
        Some((Function::Or, operands)) => operands
            .iter()
            .map(bound_operand)
            .reduce(|left, right| *left.start().min(right.start())..=*left.end().max(right.end())),
        Some((function, [left, right])) => compare(left, function, right)
            .or_else(|| compare(right, function.commute_comparison()?, left)),
        _ => None,
    };
    range.unwrap_or(i64::MIN..=i64::MAX)
}

fn intersect_ranges(ranges: impl Iterator<Item = RangeInclusive<i64>>) -> RangeInclusive<i64> {
    ranges.fold(i64::MIN..=i64::MAX, |left, right| {
        *left.start().max(right.start())..=*left.end().min(right.end())
    })
}

fn remove_identity_cast(expr: &Expr) -> &Expr {
    match expr.as_call() {
        Some((Function::Cast, [source]))
            if is_identity_cast(source.get_type(), expr.get_type()) =>
        {
            source
        }
        _ => expr,
    }
}
