//! Rewrites an aggregate over a segment as one over the groups of a rollup.
//!
//! An expression is *constant* if it reads only the rollup's keys and the time. A call becomes *terms*,
//! whose merge is its partial result.

use cutwise_algebra::{AggregateCall, AggregateFunction, find_time_column};
use cutwise_expression::{ColumnId, Expr, Function, evaluate};
use cutwise_segment::{RollupLayout, Segment, Statistic, StoredStatistic};
use cutwise_types::calendar::Infinity;
use cutwise_types::{Batch, DataType, Value};

use super::time_tests::TimeTests;
use crate::scan::pruning::{PruningResult, decide_predicate, find_monotone_source};

/// A product of numerics with a greater scale might be rounded.
const MAX_PRODUCT_SCALE: u16 = 1000;
const NUMERIC: DataType = DataType::Numeric(None);

pub(super) struct Translator<'a> {
    pub segment: &'a Segment,
    pub layout: &'a RollupLayout,
    pub time_column: usize,
    /// The rewriting holds in the periods that pass these.
    pub time_tests: TimeTests,
}

/// Floats are summed as [`DataType::ExactFloat`], and their terms are doubles.
pub(super) fn get_term_type(call: &AggregateCall) -> DataType {
    if call.data_type == DataType::ExactFloat { DataType::Double } else { call.data_type.clone() }
}

impl Translator<'_> {
    /// If the aggregate `has_calls`, each of `conjuncts` must be constant. Otherwise it only asks which
    /// groups have a row, so one of them may bound another column, and is applied to its extreme.
    pub fn translate_conjuncts(
        &mut self,
        conjuncts: &[&Expr],
        has_calls: bool,
    ) -> Option<Vec<Expr>> {
        let mut may_bound = !has_calls;
        let translate_conjunct = |conjunct: &&Expr| {
            self.translate_constant(conjunct).or_else(|| {
                self.translate_bound(conjunct).filter(|_| std::mem::take(&mut may_bound))
            })
        };
        let translated: Vec<Expr> =
            conjuncts.iter().map(translate_conjunct).collect::<Option<_>>()?;
        Some(translated)
    }

    fn translate_bound(&self, conjunct: &Expr) -> Option<Expr> {
        let (function, [operand, bound @ Expr::Literal { .. }]) = conjunct.as_call()? else {
            return None;
        };
        let extreme = match function {
            Function::Less | Function::LessOrEqual => AggregateFunction::Min,
            Function::Greater | Function::GreaterOrEqual => AggregateFunction::Max,
            _ => return None,
        };
        Some(Expr::predicate(
            function,
            vec![self.translate_extreme(extreme, operand)?, bound.clone()],
        ))
    }

    /// Returns `None` unless `expr` is constant.
    pub fn translate_constant(&mut self, expr: &Expr) -> Option<Expr> {
        expr.references_only(&|id| self.find_constant_column(id).is_some()).then(|| {
            self.time_tests.add_expression(expr);
            expr.clone().transform(&mut |node| match node
                .as_column()
                .and_then(|id| self.find_constant_column(id))
            {
                Some(id) => Expr::column(id, node.get_type().clone()),
                None => node,
            })
        })
    }

    /// The least time of a group stands for all its times.
    pub fn find_constant_column(&self, id: ColumnId) -> Option<ColumnId> {
        let column = id.0 as usize;
        let index = match column == self.time_column {
            true => self.layout.find_columns(Statistic::Min(column)).first()?.column,
            false => self.layout.key_columns.iter().position(|&key| key == column)?,
        };
        Some(ColumnId(index as u32))
    }

    pub fn translate_call(&mut self, call: &AggregateCall) -> Option<Vec<Expr>> {
        use AggregateFunction::Count;
        let conjuncts = call.filter.clone().map_or_else(Vec::new, Expr::split_conjuncts);
        let get_zone = |id: ColumnId| self.segment.get_zone(id.0 as usize);
        let mut conjuncts =
            Vec::from_iter(conjuncts.into_iter().filter(|conjunct| {
                decide_predicate(conjunct, &get_zone) != PruningResult::AllRows
            }));
        let (mut argument, data_type) = (call.arguments.first().cloned(), get_term_type(call));
        // This is how the binder writes the count of a value.
        if let (Count, None, [.., last]) = (call.function, &argument, &conjuncts[..])
            && let Some((Function::IsNotNull, [value])) = last.as_call()
        {
            argument = Some(value.clone());
            conjuncts.pop();
        }
        let terms = match &argument {
            None => self.read_statistic(Statistic::RowCount, &data_type)?,
            Some(argument) => self.translate_argument(call, argument)?,
        };
        if conjuncts.is_empty() {
            return Some(terms);
        }
        let filter = self.translate_constant(&Expr::join_conjuncts(conjuncts))?;
        let apply_filter =
            |term| create_case(vec![filter.clone(), term, create_neutral_term(call)]);
        Some(terms.into_iter().map(apply_filter).collect())
    }

    /// Returns the terms of `call` for `argument`, instead of its own.
    fn translate_argument(&mut self, call: &AggregateCall, argument: &Expr) -> Option<Vec<Expr>> {
        use AggregateFunction::{Count, Max, Min, Sum};
        let terms = match call.function {
            Count => self.translate_count(argument, &call.data_type).map(|term| vec![term]),
            Min | Max => {
                let extreme = self.translate_extreme(call.function, argument);
                extreme.or_else(|| self.translate_constant(argument)).map(|term| vec![term])
            }
            Sum => self.translate_sum(call, argument),
            _ => None,
        };
        terms.or_else(|| self.translate_case(call, argument))
    }

    /// Applies the call to each result of a `CASE` with constant conditions.
    fn translate_case(&mut self, call: &AggregateCall, argument: &Expr) -> Option<Vec<Expr>> {
        let (Function::Case, operands) = argument.as_call()? else { return None };
        let mut columns = Vec::new();
        for (index, operand) in operands.iter().enumerate() {
            columns.push(match index % 2 == 0 && index + 1 < operands.len() {
                true => (true, vec![self.translate_total_constant(operand)?]),
                false => (false, self.translate_argument(call, operand)?),
            });
        }
        let create_term = |pass: usize| {
            let get_operand = |(is_condition, terms): &(bool, Vec<Expr>)| {
                let term = terms.get(if *is_condition { 0 } else { pass }).cloned();
                term.unwrap_or_else(|| create_neutral_term(call))
            };
            create_case(columns.iter().map(get_operand).collect())
        };
        Some((0..columns.iter().map(|column| column.1.len()).max()?).map(create_term).collect())
    }

    /// As [`Self::translate_constant`], for an expression that no order of evaluation makes fail.
    fn translate_total_constant(&mut self, expr: &Expr) -> Option<Expr> {
        self.translate_constant(Some(expr).filter(|expr| !expr.can_fail())?)
    }

    fn translate_count(&mut self, value: &Expr, data_type: &DataType) -> Option<Expr> {
        let column = value.as_column().map(|id| id.0 as usize);
        let row_count = self.read_statistic(Statistic::RowCount, data_type)?.pop()?;
        if self.has_no_nulls(value) {
            return Some(row_count);
        }
        let stored =
            column.and_then(|column| self.read_statistic(Statistic::ValueCount(column), data_type));
        stored.and_then(|mut terms| terms.pop()).or_else(|| {
            let has_value = Expr::predicate(Function::IsNotNull, vec![value.clone()]);
            let zero = Expr::bigint(0).cast_to(data_type.clone());
            Some(create_case(vec![self.translate_total_constant(&has_value)?, row_count, zero]))
        })
    }

    /// A monotone function of a column has its extreme at that of the column.
    fn translate_extreme(&self, function: AggregateFunction, value: &Expr) -> Option<Expr> {
        if let Some((Function::Coalesce, [first, defaults @ ..])) = value.as_call()
            && self.has_no_nulls(first)
            && first.get_type() == value.get_type()
            && defaults.iter().all(|default| default.as_literal().is_some())
        {
            return self.translate_extreme(function, first);
        }
        let column = find_monotone_source(value).or_else(|| find_time_column(value));
        let column = column.filter(|&id| !value.can_fail() || self.succeeds_at_bounds(value, id))?.0
            as usize;
        let statistic = match function {
            AggregateFunction::Min => Statistic::Min(column),
            _ => Statistic::Max(column),
        };
        let id = ColumnId(self.layout.find_columns(statistic).first()?.column as u32);
        Some(value.clone().transform(&mut |node| match node.as_column() {
            Some(_) => Expr::column(id, node.get_type().clone()),
            None => node,
        }))
    }

    /// A monotone function of a time can only fail by exceeding its type, which it then does at a bound.
    fn succeeds_at_bounds(&self, value: &Expr, column: ColumnId) -> bool {
        let range = self.segment.get_zone(column.0 as usize).and_then(|zone| zone.range.clone());
        let is_finite = |bound: &Value| {
            Infinity::BOTH.iter().all(|infinity| {
                [DataType::Date, DataType::Timestamp]
                    .iter()
                    .all(|data_type| *bound != Value::Integer(infinity.to_integer(data_type)))
            })
        };
        range.is_some_and(|(min, max)| {
            find_time_column(value).is_some()
                && is_finite(&min)
                && is_finite(&max)
                && evaluate(value, &[column], &Batch::from_rows(1, &[[min], [max]])).is_ok()
        })
    }

    fn translate_sum(&mut self, call: &AggregateCall, value: &Expr) -> Option<Vec<Expr>> {
        use Function::{Add, Cast, Coalesce, Multiply, Subtract};
        let data_type = get_term_type(call);
        let stored = find_exact_source(value)
            .and_then(|column| self.read_statistic(Statistic::Sum(column), &data_type));
        if stored.is_some() {
            return stored;
        }
        if let Some(row_count) = self.read_statistic(Statistic::RowCount, &NUMERIC)?.pop()
            && let Some(term) = self.repeat_constant(value, row_count, &data_type)
        {
            return Some(vec![term]);
        }
        // An operation on integers or floats in their own type may overflow or be rounded.
        let is_exact = *value.get_type() == call.data_type;
        let is_decimal = data_type == NUMERIC && is_exact && !value.can_fail();
        match value.as_call()? {
            (Cast, [source]) if is_exact_cast(source, value) => {
                self.translate_argument(call, source)
            }
            (Multiply, [left, right]) if left == right && is_exact => {
                self.read_statistic(Statistic::SquareSum(find_exact_source(left)?), &data_type)
            }
            (Multiply, [left, right]) if is_decimal && bound_scale(value)? <= MAX_PRODUCT_SCALE => {
                let (factor, other) = match self.translate_total_constant(left) {
                    Some(factor) => (factor, right),
                    None => (self.translate_total_constant(right)?, left),
                };
                let multiply = |term| Expr::call(Multiply, vec![factor.clone(), term], NUMERIC);
                Some(self.translate_argument(call, other)?.into_iter().map(multiply).collect())
            }
            (function @ (Add | Subtract), [left, right])
                if is_decimal && self.has_no_nulls(value) =>
            {
                let mut terms = self.translate_argument(call, left)?;
                terms.extend(self.translate_argument(call, right)?.into_iter().map(|term| {
                    match function {
                        Add => term,
                        _ => Expr::call(Function::Negate, vec![term], NUMERIC),
                    }
                }));
                Some(terms)
            }
            (Coalesce, [first, default]) => {
                let mut terms = self.translate_argument(call, first)?;
                let source = Expr::column(ColumnId(find_exact_source(first)? as u32), NUMERIC);
                let row_count = self.read_statistic(Statistic::RowCount, &NUMERIC)?.pop()?;
                let counts = vec![row_count, self.translate_count(&source, &NUMERIC)?];
                let has_nulls = Expr::predicate(Function::Greater, counts.clone());
                let defaults = self.repeat_constant(
                    default,
                    Expr::call(Subtract, counts, NUMERIC),
                    &data_type,
                )?;
                terms.push(create_case(vec![has_nulls, defaults, Expr::null(data_type)]));
                Some(terms)
            }
            _ => None,
        }
    }

    /// Returns the sum of a positive `count` of copies of `value`, if that is constant.
    fn repeat_constant(&mut self, value: &Expr, count: Expr, data_type: &DataType) -> Option<Expr> {
        match value.as_literal() {
            Some(Value::Null) => Some(Expr::null(data_type.clone())),
            Some(zero @ Value::Float(0.0)) => Some(Expr::literal(zero.clone(), data_type.clone())),
            _ if *data_type == NUMERIC && bound_scale(value)? <= MAX_PRODUCT_SCALE => {
                let factor = self.translate_total_constant(value)?.cast_to(NUMERIC);
                Some(Expr::call(Function::Multiply, vec![factor, count], NUMERIC))
            }
            _ => None,
        }
    }

    /// Whether `value` is arithmetic that cannot fail, on columns that have no NULL in the segment.
    fn has_no_nulls(&self, value: &Expr) -> bool {
        use Function::{Add, Cast, Multiply, Negate, Subtract};
        match value {
            Expr::Column(field) => {
                self.segment.get_zone(field.id.0 as usize).is_some_and(|zone| zone.null_count == 0)
            }
            Expr::Literal { value, .. } => !value.is_null(),
            Expr::Call { function, arguments, .. } => {
                matches!(function, Add | Subtract | Multiply | Negate | Cast)
                    && !value.can_fail()
                    && arguments.iter().all(|argument| self.has_no_nulls(argument))
            }
        }
    }

    /// Returns terms of `data_type` whose sum is `statistic`, if it is stored.
    fn read_statistic(&self, statistic: Statistic, data_type: &DataType) -> Option<Vec<Expr>> {
        let create_term = |stored: StoredStatistic| {
            let id = ColumnId(stored.column as u32);
            match (stored.exponent, statistic) {
                (Some(exponent), _) => {
                    let unit = Value::Float(f64::from_bits(((1023 + exponent) as u64) << 52));
                    let limb = Expr::column(id, DataType::BigInt).cast_to(DataType::Double);
                    Expr::call(
                        Function::Multiply,
                        vec![limb, Expr::literal(unit, DataType::Double)],
                        DataType::Double,
                    )
                }
                (None, Statistic::RowCount | Statistic::ValueCount(_)) => {
                    Expr::column(id, DataType::BigInt).cast_to(data_type.clone())
                }
                (None, _) => Expr::column(id, data_type.clone()),
            }
        };
        let columns = self.layout.find_columns(statistic);
        (!columns.is_empty()).then(|| columns.into_iter().map(create_term).collect())
    }
}

fn create_neutral_term(call: &AggregateCall) -> Expr {
    match call.function {
        AggregateFunction::Count => Expr::bigint(0).cast_to(call.data_type.clone()),
        _ => Expr::null(get_term_type(call)),
    }
}

fn create_case(operands: Vec<Expr>) -> Expr {
    let data_type = operands[1].get_type().clone();
    Expr::call(Function::Case, operands, data_type)
}

/// Returns the column that has the values of `expr`, which may cast it without rounding.
pub(in crate::scan) fn find_exact_source(expr: &Expr) -> Option<usize> {
    match expr.as_call() {
        Some((Function::Cast, [source])) if is_exact_cast(source, expr) => {
            find_exact_source(source)
        }
        _ => Some(expr.as_column()?.0 as usize),
    }
}

fn is_exact_cast(source: &Expr, cast: &Expr) -> bool {
    match (source.get_type(), cast.get_type()) {
        (from, DataType::ExactFloat | DataType::Double) => from.is_float(),
        (from, DataType::Numeric(None)) => {
            from.is_integer() || matches!(from, DataType::Numeric(_))
        }
        (from, DataType::BigInt) => from.is_integer(),
        (from, DataType::Integer) => *from == DataType::SmallInt,
        _ => false,
    }
}

/// Returns the greatest scale that the integer or numeric `value` may have, if that is known.
fn bound_scale(value: &Expr) -> Option<u16> {
    use Function::{Add, Case, Cast, Coalesce, Multiply, Negate, Subtract};
    match (value, value.get_type()) {
        (_, data_type) if data_type.is_integer() => Some(0),
        (_, DataType::Numeric(Some((_, scale)))) => Some(*scale),
        (Expr::Literal { value, .. }, DataType::Numeric(_)) => match value {
            Value::Null => Some(0),
            _ => Some(value.as_numeric()?.to_small()?.scale),
        },
        (Expr::Call { function, arguments, .. }, DataType::Numeric(_)) => {
            let is_condition =
                |operand: &&Expr| *function == Case && *operand.get_type() == DataType::Boolean;
            let mut scales =
                arguments.iter().filter(|operand| !is_condition(operand)).map(bound_scale);
            match function {
                Multiply => scales.try_fold(0u16, |sum, scale| sum.checked_add(scale?)),
                Add | Subtract | Negate | Cast | Case | Coalesce => {
                    scales.try_fold(0, |max, scale| Some(scale?.max(max)))
                }
                _ => None,
            }
        }
        _ => None,
    }
}
