//! Adds the values of an expression to a sum.
//!
//! Exact products, quotients and `CASE` branches of different scales would evaluate to generic
//! columns. Their operands go to the sum instead.

use std::borrow::Cow;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, Function, evaluate};
use cutwise_types::simd::{map_pairs, map_slice, test_any};
use cutwise_types::{
    Batch, Column, ColumnData, DataType, Result, Value, divide_decimals, is_negative_zero,
};

use super::count::Counter;
use super::row_mask::{list_remaining_rows, mask_failing_rows, merge_masks, should_mask};
use super::sum::SumAccumulator;
use super::words::Adder;
use crate::relation::{evaluate_all, replace_nulls, take_indexes};

pub(super) struct SumEvaluator<'a> {
    pub sums: &'a mut SumAccumulator,
    /// Gets the rows whose value is NULL.
    pub counter: Option<&'a mut Counter>,
    pub columns: &'a [ColumnId],
}

impl SumEvaluator<'_> {
    /// With `is_skipped`, `expr` must satisfy [`should_mask`].
    pub fn add_expression(
        &mut self,
        expr: &Expr,
        adder: &mut Adder<'_>,
        chunk: &Batch,
        is_skipped: Option<&[bool]>,
    ) -> Result<()> {
        let is_exact = *expr.get_type() == DataType::ExactFloat;
        let is_numeric = matches!(expr.get_type(), DataType::Numeric(_));
        match (expr.as_call(), is_skipped) {
            _ if chunk.is_empty() => Ok(()),
            (Some((Function::Case, arguments)), None) => self.add_branches(arguments, adder, chunk),
            (Some((Function::Cast, [source])), _) if is_exact && source.get_type().is_float() => {
                self.add_expression(source, adder, chunk, is_skipped)
            }
            (Some((Function::Multiply, factors)), _)
                if is_exact && self.try_add_product(factors, adder, chunk, is_skipped)? =>
            {
                Ok(())
            }
            (Some((Function::Divide, operands)), None)
                if is_numeric && self.try_add_quotient(operands, adder, chunk)? =>
            {
                Ok(())
            }
            _ => {
                let values = evaluate(expr, self.columns, chunk)?;
                self.add_nulls(adder, values.nulls.as_deref(), is_skipped);
                self.sums.add_values(
                    adder,
                    &values,
                    merge_masks(values.nulls.as_deref(), is_skipped).as_deref(),
                )
            }
        }
    }

    fn add_nulls(
        &mut self,
        adder: &mut Adder<'_>,
        nulls: Option<&[bool]>,
        is_skipped: Option<&[bool]>,
    ) {
        if let (Some(counter), Some(nulls)) = (&mut self.counter, nulls) {
            counter.add_nulls(adder, nulls, is_skipped);
        }
    }

    fn add_branches(
        &mut self,
        arguments: &[Expr],
        adder: &mut Adder<'_>,
        chunk: &Batch,
    ) -> Result<()> {
        let (branches, default) = arguments.as_chunks();
        let mut is_decided = vec![false; chunk.row_count];
        for (index, [condition, result]) in branches.iter().enumerate() {
            let is_skipped = mask_failing_rows(
                condition,
                self.columns,
                chunk,
                (index > 0).then_some(&is_decided[..]),
            )?;
            self.add_branch(result, adder, chunk, &is_skipped)?;
            is_decided = map_pairs(&is_decided, &is_skipped, |is_decided, is_skipped| {
                is_decided | !is_skipped
            });
        }
        let null = Expr::null(DataType::BigInt);
        self.add_branch(default.first().unwrap_or(&null), adder, chunk, &is_decided)
    }

    fn add_branch(
        &mut self,
        expr: &Expr,
        adder: &mut Adder<'_>,
        chunk: &Batch,
        is_skipped: &[bool],
    ) -> Result<()> {
        if expr.as_literal().is_some_and(Value::is_null) {
            self.add_nulls(adder, Some(&vec![true; chunk.row_count]), Some(is_skipped));
            return Ok(());
        }
        if should_mask([expr].into_iter(), is_skipped) {
            return self.add_expression(expr, adder, chunk, Some(is_skipped));
        }
        let rows = list_remaining_rows(is_skipped);
        let groups = take_indexes(adder.groups, &rows);
        let mut adder = adder.select_rows(&groups);
        self.add_expression(expr, &mut adder, &chunk.take(&rows), None).map(|()| adder.finish())
    }

    /// Returns false, and adds nothing, unless the product is one of two doubles or counts.
    fn try_add_product(
        &mut self,
        factors: &[Expr],
        adder: &mut Adder<'_>,
        chunk: &Batch,
        is_skipped: Option<&[bool]>,
    ) -> Result<bool> {
        if factors.iter().any(|factor| *factor.get_type() == DataType::ExactFloat) {
            return Ok(false);
        }
        let has_count = factors.iter().any(|factor| !factor.get_type().is_float());
        let factors = evaluate_all(factors, self.columns, chunk)?;
        let doubles = factors.columns.iter().map(|factor| convert_to_doubles(factor, has_count));
        let Some(doubles) = doubles.collect() else { return Ok(false) };
        let nulls = merge_nulls(&factors);
        self.add_nulls(adder, nulls.as_deref(), is_skipped);
        self.sums
            .add_floats(adder, doubles, merge_masks(nulls.as_deref(), is_skipped).as_deref())
            .map(|()| true)
    }

    /// Returns false, and adds nothing, unless the operands are short decimals and no divisor is zero.
    fn try_add_quotient(
        &mut self,
        operands: &[Expr],
        adder: &mut Adder<'_>,
        chunk: &Batch,
    ) -> Result<bool> {
        let operands = evaluate_all(operands, self.columns, chunk)?;
        let nulls = merge_nulls(&operands);
        let [Some(dividends), Some(divisors)] = [0, 1].map(|index| {
            let ColumnData::Decimal { scale, mantissas } = &operands.columns[index].data else {
                return None;
            };
            let replaced = nulls.as_ref().map(|nulls| replace_nulls(mantissas, nulls, 1));
            Some((replaced.map_or(Cow::Borrowed(&mantissas[..]), Cow::Owned), *scale))
        }) else {
            return Ok(false);
        };
        let is_added = divide_decimals((&dividends.0, dividends.1), (&divisors.0, divisors.1))
            .is_some_and(|quotients| {
                self.sums.try_add_quotients(adder, quotients, nulls.as_deref())
            });
        self.add_nulls(adder, nulls.as_deref().filter(|_| is_added), None);
        Ok(is_added)
    }
}

/// Marks the rows in which one of the two `operands` is NULL.
pub(super) fn merge_nulls(operands: &Batch) -> Option<Cow<'_, [bool]>> {
    merge_masks(operands.columns[0].nulls.as_deref(), operands.columns[1].nulls.as_deref())
}

/// Returns `None` unless the conversion is exact. If the product `has_count`, that also excludes
/// -0, because a count times -0 is -0.
fn convert_to_doubles(column: &Arc<Column>, has_count: bool) -> Option<Arc<Column>> {
    match &column.data {
        ColumnData::Float(values) => {
            (!has_count || !test_any(values, is_negative_zero)).then(|| column.clone())
        }
        ColumnData::Integer(values) | ColumnData::Decimal { scale: 0, mantissas: values } => {
            let is_inexact = |value: i64| value.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
            (!test_any(values, is_inexact)).then(|| {
                Arc::new(ColumnData::Float(map_slice(values, |value| value as f64)).into())
            })
        }
        _ => None,
    }
}
