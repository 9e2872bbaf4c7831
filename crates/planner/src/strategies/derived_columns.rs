//! Finds the columns that are another column plus a constant, such as the ends of a time band, so that
//! they are computed after an exchange instead of being sent.

use std::rc::Rc;

use cutwise_algebra::{Combine, Plan};
use cutwise_expression::{ColumnId, Expr, Field, Function, ZonedFunction};
use cutwise_types::{DataType, Interval, MICROSECONDS_PER_DAY, Value};

use crate::alternative::PlanAlternative;
use crate::output::simplify::find_definition;
use crate::planner::Planner;
use crate::strategies::join_placement::has_large_message;

/// Adding days in a time zone differs from adding their hours by less than this.
const MAX_ZONE_CHANGE_MICROSECONDS: i128 = 2 * MICROSECONDS_PER_DAY as i128;

/// An expression is its `column` plus a value between the `offsets`, or both are NULL or infinite.
struct OffsetColumn {
    column: Field,
    offsets: [i128; 2],
}

fn is_date_or_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date | DataType::Timestamp | DataType::TimestampTz)
}

impl OffsetColumn {
    /// Accepts integers, dates and timestamps.
    fn parse_expr(expr: &Expr) -> Option<Self> {
        let data_type = expr.get_type();
        let (function, operand, offset) = match expr {
            _ if !data_type.is_integer() && !is_date_or_timestamp(data_type) => return None,
            Expr::Column(column) => return Some(Self { column: column.clone(), offsets: [0, 0] }),
            _ => match expr.as_call()? {
                (Function::Cast, [operand]) if *data_type == DataType::BigInt => {
                    return Self::parse_expr(operand).filter(|_| operand.get_type().is_integer());
                }
                (function, [operand, offset, others @ ..])
                    if others.iter().all(Expr::is_constant) =>
                {
                    (function, operand, offset.as_literal()?)
                }
                _ => return None,
            },
        };
        let is_integer_sum = operand.get_type().is_integer() && data_type.is_integer();
        let is_date_sum = [operand.get_type(), data_type] == [&DataType::Date; 2];
        let (offset, day_count) = match offset {
            Value::Integer(offset) if is_integer_sum || is_date_sum => (i128::from(*offset), 0),
            Value::Interval(offset) if operand.get_type() == data_type && offset.months == 0 => {
                (offset.get_total_microseconds(), offset.days)
            }
            _ => return None,
        };
        let (offset, error) = match function {
            Function::Add => (offset, 0),
            Function::Subtract => (-offset, 0),
            Function::Zoned(ZonedFunction::Add) => {
                (offset, i128::from(day_count != 0) * MAX_ZONE_CHANGE_MICROSECONDS)
            }
            _ => return None,
        };
        let Self { column, offsets: [low, high] } = Self::parse_expr(operand)?;
        Some(Self { column, offsets: [low + offset - error, high + offset + error] })
    }
}

/// The columns that a column is an offset of: itself, and one in each of a chain of operators below.
pub struct ColumnSources<'a>(Vec<(&'a PlanAlternative, OffsetColumn)>);

impl<'a> ColumnSources<'a> {
    pub fn new(rows: &'a PlanAlternative, expr: &Expr) -> Self {
        let find_source = |(rows, derived): &(&'a PlanAlternative, OffsetColumn)| {
            let id = derived.column.id;
            let (input, definition) = match &rows.operator {
                Plan::Project { columns, .. } => (&rows.inputs[0], find_definition(columns, id)?),
                Plan::Aggregate(aggregate) => {
                    (&rows.inputs[0], find_definition(&aggregate.group_by, id)?)
                }
                Plan::Filter { .. }
                | Plan::Join(_)
                | Plan::Exchange(_)
                | Plan::Reference { .. } => {
                    let has_column =
                        |input: &&Rc<PlanAlternative>| input.profile.find_column(id).is_some();
                    (rows.inputs.iter().find(has_column)?, derived.column.to_expr())
                }
                _ => return None,
            };
            let OffsetColumn { column, offsets } = OffsetColumn::parse_expr(&definition)?;
            let offsets = [0, 1].map(|end| offsets[end] + derived.offsets[end]);
            Some((&**input, OffsetColumn { column, offsets }))
        };
        let first = OffsetColumn::parse_expr(expr).map(|column| (rows, column));
        Self(std::iter::successors(first, find_source).collect())
    }

    pub fn get_column(&self) -> Option<&Field> {
        self.0.first().map(|(_, source)| &source.column)
    }

    /// Returns the least and the greatest value of `self` minus `other`, which are of the same rows.
    pub fn find_difference(&self, other: &Self) -> Option<[i128; 2]> {
        let pairs = self.0.iter().zip(&other.0);
        let ((_, own), (_, other)) = pairs
            .take_while(|(own, other)| std::ptr::eq(own.0, other.0))
            .find(|(own, other)| own.1.column.id == other.1.column.id)?;
        Some([own.offsets[0] - other.offsets[1], own.offsets[1] - other.offsets[0]])
    }

    /// Computes this column from `other`.
    fn build_derivation(&self, other: &Self) -> Option<Expr> {
        let ([low, high], source) = (self.find_difference(other)?, other.get_column()?);
        let data_type = source.data_type.clone();
        let is_exact = low == high && self.get_column()?.data_type == data_type;
        let offset = i64::try_from(low).ok().filter(|_| is_exact)?;
        let offset = match data_type {
            DataType::BigInt => Expr::bigint(offset),
            DataType::Integer | DataType::Date => {
                Expr::literal(Value::Integer(i32::try_from(offset).ok()?.into()), DataType::Integer)
            }
            DataType::Timestamp | DataType::TimestampTz => {
                let interval = Interval { months: 0, days: 0, microseconds: offset };
                Expr::literal(Value::Interval(interval), DataType::Interval)
            }
            _ => return None,
        };
        Some(Expr::call(Function::Add, vec![source.to_expr(), offset], data_type))
    }
}

impl Planner<'_> {
    /// Applies `move_rows` to `input` without its derived columns, apart from those that `keys` read.
    pub fn omit_derived_columns(
        &self,
        input: &Rc<PlanAlternative>,
        keys: &[Expr],
        move_rows: impl FnOnce(&Rc<PlanAlternative>) -> Rc<PlanAlternative>,
    ) -> Rc<PlanAlternative> {
        let mut fields = input.profile.list_fields();
        let mut columns = Vec::from_iter(fields.iter().map(|field| (field.id, field.to_expr())));
        let mut combine = input.combine.clone();
        let key_count = match combine {
            Combine::Concatenate => columns.len(),
            Combine::Merge { key_count, .. } => key_count,
            Combine::Top { .. } => 0,
        };
        if key_count < 2 || !has_large_message(self, input) {
            return move_rows(input);
        }
        let list_sources = |(_, expr): &(ColumnId, Expr)| ColumnSources::new(input, expr);
        let sources = Vec::from_iter(columns[..key_count].iter().map(list_sources));
        let mut is_sent = Vec::from_iter(
            (fields.iter())
                .map(|field| keys.iter().any(|key| key.get_columns().contains(&field.id))),
        );
        for index in 0..key_count {
            let derivation = (0..key_count)
                .filter(|&other| is_sent[other] && !is_sent[index])
                .find_map(|other| sources[index].build_derivation(&sources[other]));
            is_sent[index] = derivation.is_none();
            if let Some(derivation) = derivation {
                fields.retain(|field| field.id != columns[index].0);
                columns[index].1 = derivation;
            }
        }
        if fields.len() == columns.len() {
            return move_rows(input);
        }
        if let Combine::Merge { key_count, .. } = &mut combine {
            *key_count -= columns.len() - fields.len();
        }
        let rows = Rc::unwrap_or_clone(self.select_fields(input, fields));
        let rows = move_rows(&self.estimator.apply_feedback(PlanAlternative { combine, ..rows }));
        let combine = match rows.combine {
            Combine::Concatenate => Combine::Concatenate,
            _ => input.combine.clone(),
        };
        let output = self.derive_alternative(Plan::default().project(columns), &rows);
        Rc::new(PlanAlternative { combine, ..output })
    }
}
