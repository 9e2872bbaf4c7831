//! Evaluates an expression over a batch, one operator at a time.
//!
//! `CASE`, `COALESCE`, `AND` and `OR` evaluate from left to right, and raise no error for a row
//! that an earlier argument decides.

use std::borrow::Cow;
use std::sync::Arc;

use cutwise_types::simd::{count_set_flags, has_set_flag, map_pairs, take_indexes, test_any};
use cutwise_types::{Batch, Column, ColumnData, Error, Numeric, Result, Value, find_set_indexes};

use crate::enclosure::{decide_comparison, has_enclosable_operands};
use crate::memoize::{MIN_ROW_COUNT, RUN_COST, estimate_cost, evaluate_distinct};
use crate::resources::{MemoryScope, record_work, reserve_bytes};
use crate::scalar::Call;
use crate::splitting::{check_result_size, split_failed_batch};
use crate::vector::{Datum, Intermediate, evaluate_call};
use crate::{ColumnId, Expr, Function};

/// `columns` has the id or the field of each column of `batch`.
pub fn evaluate(
    expr: &Expr,
    columns: &[impl AsRef<ColumnId>],
    batch: &Batch,
) -> Result<Arc<Column>> {
    with_all_rows(columns, batch, |rows| Ok(rows.evaluate(expr)?.into_column(batch.row_count)))
        .or_else(|error| {
            let (mut results, mut byte_count, _scope) = (Vec::new(), 0, MemoryScope::open());
            for rows in split_failed_batch(error, batch.row_count)? {
                let column = evaluate(expr, columns, &batch.slice(rows.clone()))?;
                byte_count += column.estimate_bytes();
                check_result_size(byte_count, batch.row_count)?;
                reserve_bytes(column.estimate_bytes())?;
                results.push(Batch::new(vec![column], rows.len()));
            }
            Ok(Batch::concatenate(1, &results).columns.remove(0))
        })
}

/// Returns a column for each of `exprs`. Earlier results count toward the memory limit of later
/// ones.
pub fn evaluate_all<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    columns: &[impl AsRef<ColumnId>],
    batch: &Batch,
) -> Result<Batch> {
    let (mut results, _scope) = (Vec::new(), MemoryScope::open());
    let mut exprs = exprs.into_iter().peekable();
    while let Some(expr) = exprs.next() {
        let column = evaluate(expr, columns, batch)?;
        if expr.as_call().is_some() && exprs.peek().is_some() {
            // The rows of a constant share one value.
            let byte_count = if expr.is_constant() && !column.is_empty() {
                column.get_value(0).estimate_bytes()
            } else {
                column.estimate_bytes()
            };
            reserve_bytes(byte_count)?;
        }
        results.push(column);
    }
    Ok(Batch::new(results, batch.row_count))
}

/// Returns the ascending indexes of the rows for which `predicate` is true.
pub fn evaluate_predicate(
    predicate: &Expr,
    columns: &[impl AsRef<ColumnId>],
    batch: &Batch,
) -> Result<Vec<u32>> {
    with_all_rows(columns, batch, |rows| match predicate.as_call() {
        Some((Function::And, conjuncts)) => rows.select_rows(conjuncts),
        _ => rows.select_rows(std::slice::from_ref(predicate)),
    })
    .or_else(|error| {
        let mut selected = Vec::new();
        for rows in split_failed_batch(error, batch.row_count)? {
            let offsets = evaluate_predicate(predicate, columns, &batch.slice(rows.clone()))?;
            selected.extend(offsets.into_iter().map(|offset| rows.start as u32 + offset));
        }
        Ok(selected)
    })
}

/// Evaluates an expression that references no column.
pub fn evaluate_constant(expr: &Expr) -> Result<Value> {
    let _scope = MemoryScope::open();
    let rows = Rows { find_column: &|_| None, selection: None, row_count: 1, are_distinct: true };
    Ok(rows.evaluate(expr)?.get_value(0))
}

fn with_all_rows<T>(
    columns: &[impl AsRef<ColumnId>],
    batch: &Batch,
    action: impl FnOnce(Rows<'_>) -> T,
) -> T {
    let find_column = |id: ColumnId| {
        let index = columns.iter().position(|column| *column.as_ref() == id)?;
        batch.columns.get(index).cloned()
    };
    let _scope = MemoryScope::open();
    action(Rows {
        find_column: &find_column,
        selection: None,
        row_count: batch.row_count,
        are_distinct: false,
    })
}

/// A subset of the rows of a batch.
struct Rows<'a> {
    find_column: &'a dyn Fn(ColumnId) -> Option<Arc<Column>>,
    /// Ascending indexes into the batch, or `None` for all rows.
    selection: Option<Cow<'a, [u32]>>,
    row_count: usize,
    /// Whether these are the distinct values of a column.
    are_distinct: bool,
}

impl Rows<'_> {
    /// `positions` are ascending indexes into this subset.
    fn restrict_to<'b>(&'b self, positions: &'b [u32]) -> Rows<'b> {
        let selection = match self.selection.as_deref() {
            selection if positions.len() == self.row_count => selection.map(Cow::Borrowed),
            Some(selection) => Some(Cow::Owned(take_indexes(selection, positions))),
            None => Some(Cow::Borrowed(positions)),
        };
        Rows {
            find_column: self.find_column,
            selection,
            row_count: positions.len(),
            are_distinct: self.are_distinct,
        }
    }

    fn evaluate(&self, expr: &Expr) -> Result<Datum> {
        self.evaluate_argument(expr).map(Intermediate::into_datum)
    }

    /// The result stays reserved in the caller's scope.
    fn evaluate_argument(&self, expr: &Expr) -> Result<Intermediate> {
        let datum = match expr {
            Expr::Literal { value, .. } => Datum::Scalar(value.clone()),
            Expr::Column(field) => self.read_column(field.id)?,
            Expr::Call { .. } if self.row_count == 0 => Column::nulls(0).into(),
            Expr::Call { function, arguments, data_type } => {
                record_work(self.row_count + arguments.len())?;
                let scope = MemoryScope::open();
                let result = match self.evaluate_for_distinct_values(expr)? {
                    Some(column) => Intermediate::Datum(column.into()),
                    None => {
                        self.evaluate_function(expr, &Call::new(*function, arguments, data_type))?
                    }
                };
                drop(scope);
                reserve_bytes(result.estimate_bytes())?;
                return Ok(result);
            }
        };
        Ok(Intermediate::Datum(datum))
    }

    fn may_have_duplicates(&self) -> bool {
        !self.are_distinct && self.row_count >= MIN_ROW_COUNT
    }

    /// Returns `None` unless `expr` reads one column, and that has few distinct values.
    fn evaluate_for_distinct_values(&self, expr: &Expr) -> Result<Option<Column>> {
        if !self.may_have_duplicates()
            || matches!(
                expr.as_call(),
                Some((Function::IsNull | Function::IsNotNull, [Expr::Column(_)]))
            )
        {
            return Ok(None);
        }
        let (mut field, mut has_several, mut cost) = (None, false, 0);
        expr.visit(&mut |part| match part {
            Expr::Column(other) => has_several |= field.get_or_insert(other).id != other.id,
            _ => cost += estimate_cost(part),
        });
        let Some(field) =
            field.filter(|field| !has_several && (cost >= RUN_COST || field.data_type.is_text()))
        else {
            return Ok(None);
        };
        let input = self.read_column(field.id)?.into_column(self.row_count);
        evaluate_distinct(expr, false, cost, &input, |values| {
            let (row_count, values) = (values.len(), Arc::new(values));
            let rows = Rows {
                find_column: &|_| Some(values.clone()),
                selection: None,
                row_count,
                are_distinct: true,
            };
            Ok(rows.evaluate(expr)?.into_column(row_count))
        })
    }

    fn evaluate_function(&self, expr: &Expr, call: &Call<'_>) -> Result<Intermediate> {
        let result = match call.function {
            Function::And => self.evaluate_connective(call.arguments, false),
            Function::Or => self.evaluate_connective(call.arguments, true),
            Function::Case => self.evaluate_case(call.arguments),
            Function::Coalesce => self.evaluate_coalesce(call.arguments),
            function
                if function.is_comparison()
                    && self.row_count >= MIN_ROW_COUNT
                    && has_enclosable_operands(call.arguments)
                    && let Some(result) = self.compare_approximately(expr, call)? =>
            {
                Ok(result)
            }
            _ => return self.apply_to_arguments(expr, call),
        };
        result.map(Intermediate::Datum)
    }

    fn apply_to_arguments(&self, expr: &Expr, call: &Call<'_>) -> Result<Intermediate> {
        let inputs = call.arguments.iter().map(|argument| self.evaluate_argument(argument));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        match self.apply_to_distinct_arguments(expr, call, &inputs)? {
            Some(column) => Ok(Intermediate::Datum(column.into())),
            None => evaluate_call(call, inputs, self.row_count),
        }
    }

    /// Computes the exact operands only for the rows in which they are close.
    fn compare_approximately(&self, expr: &Expr, call: &Call<'_>) -> Result<Option<Datum>> {
        let evaluate = |operand: &Expr| self.evaluate(operand).ok();
        let Some((mut results, undecided_rows)) =
            decide_comparison(call.function, call.arguments, self.row_count, &evaluate)
        else {
            return Ok(None);
        };
        let mut nulls = vec![false; self.row_count];
        if !undecided_rows.is_empty() {
            let exact =
                self.restrict_to(&undecided_rows).apply_to_arguments(expr, call)?.into_datum();
            for (index, &row) in undecided_rows.iter().enumerate() {
                let result = exact.get_value(index);
                results[row as usize] = result == Value::Boolean(true);
                nulls[row as usize] = result.is_null();
            }
        }
        Ok(Some(Column::new(ColumnData::Boolean(results), Some(nulls)).into()))
    }

    /// A computed argument, such as a truncated timestamp, may have fewer values than its columns.
    fn apply_to_distinct_arguments(
        &self,
        expr: &Expr,
        call: &Call<'_>,
        inputs: &[Intermediate],
    ) -> Result<Option<Column>> {
        let mut variables = inputs
            .iter()
            .zip(call.arguments)
            .filter(|(_, argument)| argument.as_literal().is_none());
        let (true, Some((Intermediate::Datum(Datum::Column(input)), Expr::Call { .. })), None) =
            (self.may_have_duplicates(), variables.next(), variables.next())
        else {
            return Ok(None);
        };
        evaluate_distinct(expr, true, estimate_cost(expr), input, |values| {
            let (row_count, values) = (values.len(), Datum::from(values));
            let inputs = call.arguments.iter().map(|argument| {
                Intermediate::Datum(
                    argument.as_literal().cloned().map_or_else(|| values.clone(), Datum::Scalar),
                )
            });
            Ok(evaluate_call(call, inputs.collect(), row_count)?
                .into_datum()
                .into_column(row_count))
        })
    }

    fn read_column(&self, id: ColumnId) -> Result<Datum> {
        let column = (self.find_column)(id).ok_or_else(|| {
            Error::internal(format!("column {id} is not in the expression's input"))
        })?;
        Ok(match &self.selection {
            Some(selection) => {
                reserve_bytes(8 * selection.len())?;
                column.take(selection).into()
            }
            None => Datum::Column(column),
        })
    }

    /// Returns the positions of the rows for which all `conjuncts` are true.
    fn select_rows(&self, conjuncts: &[Expr]) -> Result<Vec<u32>> {
        /// Below one surviving row in this many, gathering the survivors is cheaper than
        /// evaluating the next conjunct on every row.
        const GATHER_RATIO: usize = 4;
        let Some(first) = conjuncts.first() else {
            return Ok((0..self.row_count as u32).collect());
        };
        let first_result = self.evaluate(first)?;
        let mut mask = first_result.find_equal(true, self.row_count);
        for (index, conjunct) in conjuncts.iter().enumerate().skip(1) {
            if count_set_flags(&mask) * GATHER_RATIO < self.row_count {
                let positions = find_set_indexes(&mask);
                let selected = self.restrict_to(&positions).select_rows(&conjuncts[index..])?;
                return Ok(take_indexes(&positions, &selected));
            }
            let result = self.evaluate_where(conjunct, &mask)?;
            let is_true = result.find_equal(true, self.row_count);
            mask = map_pairs(&mask, &is_true, |is_set, is_true| is_set & is_true).into();
        }
        Ok(find_set_indexes(&mask))
    }

    /// Evaluates `expr` with arbitrary results, but no error, where `is_needed` is false.
    fn evaluate_where(&self, expr: &Expr, is_needed: &[bool]) -> Result<Datum> {
        if !test_any(is_needed, |is_needed| !is_needed) {
            return self.evaluate(expr);
        }
        // A row that is not needed may still hit a limit.
        if !expr.can_fail()
            && let Ok(result) = self.evaluate(expr)
        {
            return Ok(result);
        }
        let positions = find_set_indexes(is_needed);
        let mut output = BranchMerger::new(self.row_count);
        output.add_branch(&positions, self.restrict_to(&positions).evaluate(expr)?);
        Ok(output.merge_branches())
    }

    /// `deciding_value` is false for `AND` and true for `OR`.
    fn evaluate_connective(&self, arguments: &[Expr], deciding_value: bool) -> Result<Datum> {
        let mut is_undecided = vec![true; self.row_count];
        let mut nulls = vec![false; self.row_count];
        for argument in arguments {
            let _scope = MemoryScope::open();
            let result = self.evaluate_where(argument, &is_undecided)?;
            let decisions = result.find_equal(deciding_value, self.row_count);
            is_undecided.iter_mut().zip(&*decisions).for_each(|(flag, decides)| *flag &= !decides);
            if let Some(result_nulls) = result.get_nulls(self.row_count) {
                nulls.iter_mut().zip(&*result_nulls).for_each(|(flag, is_null)| *flag |= is_null);
            }
        }
        nulls.iter_mut().zip(&is_undecided).for_each(|(flag, is_undecided)| *flag &= is_undecided);
        let values = is_undecided.into_iter().map(|flag| flag != deciding_value).collect();
        Ok(Column::new(ColumnData::Boolean(values), Some(nulls)).into())
    }

    fn evaluate_case(&self, arguments: &[Expr]) -> Result<Datum> {
        let mut output = BranchMerger::new(self.row_count);
        let mut is_undecided = vec![true; self.row_count];
        for branch in arguments.chunks(2) {
            let [condition, result] = branch else {
                self.evaluate_branch(&branch[0], &is_undecided, &mut output)?;
                break;
            };
            let outcomes = self.evaluate_where(condition, &is_undecided)?;
            let is_selected = map_pairs(
                &is_undecided,
                &outcomes.find_equal(true, self.row_count),
                |left, right| left & right,
            );
            self.evaluate_branch(result, &is_selected, &mut output)?;
            is_undecided = map_pairs(&is_undecided, &is_selected, |left, right| left ^ right);
            if !has_set_flag(&is_undecided) {
                break;
            }
        }
        Ok(output.merge_branches())
    }

    fn evaluate_branch(
        &self,
        expr: &Expr,
        is_selected: &[bool],
        output: &mut BranchMerger,
    ) -> Result<()> {
        if expr.as_call().is_some() {
            let positions = find_set_indexes(is_selected);
            output.add_branch(&positions, self.restrict_to(&positions).evaluate(expr)?);
        } else if has_set_flag(is_selected) {
            output.add_full_branch(is_selected, self.evaluate(expr)?);
        }
        Ok(())
    }

    fn evaluate_coalesce(&self, arguments: &[Expr]) -> Result<Datum> {
        let first = self.evaluate(&arguments[0])?;
        let find_nulls = |result: &Datum, row_count| {
            result.get_nulls(row_count).map_or(Vec::new(), |nulls| find_set_indexes(&nulls))
        };
        let mut remaining = find_nulls(&first, self.row_count);
        if remaining.is_empty() {
            return Ok(first);
        }
        let mut output = BranchMerger::new(self.row_count);
        output.add_full_branch(&vec![true; self.row_count], first);
        for argument in &arguments[1..] {
            let result = self.restrict_to(&remaining).evaluate(argument)?;
            let null_indexes = find_nulls(&result, remaining.len());
            output.add_branch(&remaining, result);
            remaining = take_indexes(&remaining, &null_indexes);
        }
        Ok(output.merge_branches())
    }
}

/// Interleaves the results that branches computed for subsets of the rows.
struct BranchMerger {
    branches: Vec<Arc<Column>>,
    /// For each row, an index into the concatenation of `branches`.
    sources: Vec<u32>,
    source_count: u32,
}

impl BranchMerger {
    fn new(row_count: usize) -> Self {
        Self { branches: Vec::new(), sources: vec![0; row_count], source_count: 0 }
    }

    /// Overrides earlier branches at `positions`.
    fn add_branch(&mut self, positions: &[u32], result: Datum) {
        if positions.is_empty() {
            return;
        }
        let stride = u32::from(matches!(result, Datum::Column(_)));
        for (index, &position) in positions.iter().enumerate() {
            self.sources[position as usize] = self.source_count + stride * index as u32;
        }
        let column = result.into_column(1);
        self.source_count += column.len() as u32;
        self.branches.push(column);
    }

    /// Overrides earlier branches where `is_selected`, with a result for all rows.
    fn add_full_branch(&mut self, is_selected: &[bool], result: Datum) {
        let row_mask = if let Datum::Column(_) = result { u32::MAX } else { 0 };
        let first_source = self.source_count;
        for (row, (source, &is_selected)) in self.sources.iter_mut().zip(is_selected).enumerate() {
            let change = *source ^ (first_source + (row as u32 & row_mask));
            *source ^= change & u32::from(is_selected).wrapping_neg();
        }
        let column = result.into_column(1);
        self.source_count += column.len() as u32;
        self.branches.push(column);
    }

    fn merge_branches(self) -> Datum {
        match &self.branches[..] {
            [] => Datum::Scalar(Value::Null),
            [branch] => branch.take(&self.sources).into(),
            branches => self
                .merge_decimals()
                .unwrap_or_else(|| Column::concatenate(branches).take(&self.sources))
                .into(),
        }
    }

    /// Boxes only the selected rows of decimals that differ in scale, as in `coalesce(kwh, 0)`.
    fn merge_decimals(&self) -> Option<Column> {
        let get_scale = |branch: &Arc<Column>| {
            if let ColumnData::Decimal { scale, .. } = branch.data { Some(scale) } else { None }
        };
        if self.branches.iter().all(|branch| get_scale(branch) == get_scale(&self.branches[0])) {
            return None;
        }
        let mut candidates = Vec::with_capacity(self.source_count as usize);
        for branch in &self.branches {
            let ColumnData::Decimal { scale, mantissas } = &branch.data else { return None };
            candidates.extend(
                mantissas
                    .iter()
                    .enumerate()
                    .map(|(row, &mantissa)| (mantissa, *scale, branch.is_null(row))),
            );
        }
        let rows = self.sources.iter().map(|&source| candidates[source as usize]);
        let values = rows.clone().map(|(mantissa, scale, is_null)| {
            if is_null { Value::Null } else { Value::Numeric(Numeric::new(mantissa, scale)) }
        });
        Some(Column::new(
            ColumnData::Generic(values.collect()),
            Some(rows.map(|(.., is_null)| is_null).collect()),
        ))
    }
}
