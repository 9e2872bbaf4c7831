//! Aggregates a scan from the stored summaries of its segments.
//!
//! A group of a rollup stands for its rows if the conjuncts and the keys of the query cannot tell those
//! rows apart, and each call is a stored statistic. Expressions on the time may pass that test in some
//! periods only. The other periods are scanned, as are those with a deleted row.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Field, Function, evaluate};
use cutwise_segment::{Part, PartRows, Period, Rollup, Segment, Statistic, StoredStatistic};
use cutwise_types::{Batch, Column, ColumnData, DataType, Result, SqlState, Value};
use roaring::RoaringBitmap;

use super::list_columns;
use super::part_scanner::{PartScan, ScanState, get_segment};
use super::partials::{aggregate_with_cache, list_positions, split_aggregation};
use super::pruning::{PruningResult, decide_predicate, find_monotone_source};
use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator, aggregate_rows};
use crate::relation::evaluate_all;
use crate::runtime_filter::RuntimeFilter;
use crate::stream::{Flow, Sink, try_continue};

/// Reading a group costs about as much as scanning this many rows.
const ROWS_PER_GROUP_COST: usize = 3;

/// All expressions refer to the columns of `groups`.
struct RollupScan {
    segment: Segment,
    /// The groups of the periods that are not used count as deleted.
    groups: Part,
    covered_rows: RoaringBitmap,
    conjuncts: Vec<Expr>,
    filters: Vec<RuntimeFilter>,
    keys: Vec<Expr>,
    /// For each call, the terms whose merge is its partial result.
    terms: Vec<Vec<Expr>>,
}

/// Returns `None`, and outputs nothing, if no summary is of use or one is damaged.
pub(super) fn aggregate_summaries(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let has_summary = |part: &Part| get_segment(part).and_then(Segment::get_summary).is_some();
    if !aggregation.calls.iter().all(AggregateCall::is_mergeable) || !parts.iter().any(has_summary)
    {
        return Ok(None);
    }
    let (partial_aggregation, merge_aggregation) = split_aggregation(aggregation);
    let (mut rollups, mut other_parts) = (Vec::new(), Vec::new());
    for part in parts {
        let mut part = part.clone();
        if let Some(rollup) = plan_part(scan, &partial_aggregation, &part) {
            *Arc::make_mut(part.deleted.get_or_insert_default()) |= &rollup.covered_rows;
            rollups.push(rollup);
        }
        other_parts.extend((part.count_live_rows() > 0).then_some(part));
    }
    if rollups.is_empty() {
        return Ok(None);
    }
    let columns = list_positions(0..aggregation.keys.len() + aggregation.calls.len());
    let mut merger = Aggregator::new(&merge_aggregation, scan.context);
    let merge_groups = &mut |groups: Batch| merger.add_chunk(&columns, &groups).map(Flow::Continue);
    match stream_partials(&rollups, &partial_aggregation, scan.context, merge_groups) {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => {
            let damaged = rollups
                .iter()
                .filter(|rollup| get_segment(&rollup.groups).is_some_and(Segment::is_corrupted));
            damaged.for_each(|rollup| rollup.segment.discard_summary());
            return Ok(None);
        }
        result => _ = result?,
    }
    let _ = aggregate_with_cache(scan, &partial_aggregation, true, &other_parts, merge_groups)?;
    merger.finish(sink).map(Some)
}

/// Whether [`aggregate_summaries`] would read a summary.
pub(super) fn has_usable_summary(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
) -> bool {
    let (partial_aggregation, _) = split_aggregation(aggregation);
    parts.iter().any(|part| plan_part(scan, &partial_aggregation, part).is_some())
}

/// Outputs partial results of `aggregation` for the covered rows. A group may occur many times.
fn stream_partials(
    rollups: &[RollupScan],
    aggregation: &Aggregation,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let Aggregation { keys, calls } = aggregation;
    let nulls = Vec::from_iter(calls.iter().map(|call| Expr::null(get_term_type(call))));
    let stream_terms = |sink: &mut Sink<'_>| {
        // The rollups of a table mostly have the same dictionaries.
        let mut state = ScanState::new(&[]);
        for rollup in rollups {
            try_continue!(rollup.stream_terms(&nulls, &mut state, context, sink));
        }
        Ok(Flow::Continue(()))
    };
    if calls.iter().all(|call| call.data_type != DataType::ExactFloat) {
        return stream_terms(sink);
    }
    let create_field =
        |(index, expr): (u32, &Expr)| Field::new(ColumnId(index), expr.get_type().clone());
    let fields = Vec::from_iter((0..).zip(keys.iter().chain(&nulls)).map(create_field));
    let functions = calls.iter().map(|call| call.function.get_merge_function());
    let mut merge = Aggregation::merge_partials(&fields, keys.len(), functions);
    merge
        .calls
        .iter_mut()
        .zip(calls)
        .for_each(|(merge, call)| merge.data_type = call.data_type.clone());
    aggregate_rows(&merge, false, &list_positions(0..fields.len()), stream_terms, context, sink)
}

impl RollupScan {
    /// Outputs the keys and a term of each call. A sum of floats has several terms, so a group is
    /// output once for each, with `nulls` for the calls that have fewer.
    fn stream_terms(
        &self,
        nulls: &[Expr],
        state: &mut ScanState<'_>,
        context: &LocalContext,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let columns = &list_columns(self.keys.iter().chain(self.terms.iter().flatten()));
        let conjuncts = &Vec::from_iter(&self.conjuncts);
        let scan = PartScan { conjuncts, filters: &self.filters, columns, context };
        let pass_count = self.terms.iter().map(Vec::len).max().unwrap_or(1);
        scan.stream_with_state([&self.groups], state, &mut |chunk| {
            let keys = evaluate_all(&self.keys, columns, &chunk)?;
            for pass in 0..pass_count {
                let terms = self
                    .terms
                    .iter()
                    .zip(nulls)
                    .map(|(terms, null)| terms.get(pass).unwrap_or(null));
                let mut output = keys.clone();
                output.columns.extend(evaluate_all(terms, columns, &chunk)?.columns);
                try_continue!(sink(output));
            }
            Ok(Flow::Continue(()))
        })
    }
}

/// Floats are summed as [`DataType::ExactFloat`], and their terms are doubles.
fn get_term_type(call: &AggregateCall) -> DataType {
    if call.data_type == DataType::ExactFloat { DataType::Double } else { call.data_type.clone() }
}

/// Chooses the rollup that saves the most work.
fn plan_part(scan: &PartScan<'_>, aggregation: &Aggregation, part: &Part) -> Option<RollupScan> {
    let segment = get_segment(part)?;
    let summary = segment.get_summary()?;
    let conjuncts = scan.simplify_conjuncts(&|id| segment.get_zone(id.0 as usize))?;
    let mut best: Option<(usize, RollupScan)> = None;
    for rollup in &summary.rollups {
        let translator = Translator {
            segment,
            rollup,
            time_column: summary.time_column,
            time_tests: Vec::new(),
        };
        let Some(plan) = translator.plan_scan(&conjuncts, scan.filters, aggregation, part) else {
            continue;
        };
        let covered_count = plan.covered_rows.len() as usize;
        let saving =
            covered_count.saturating_sub(ROWS_PER_GROUP_COST * plan.groups.count_live_rows());
        if saving > best.as_ref().map_or(0, |best| best.0) {
            best = Some((saving, plan));
        }
        // The later rollups have more groups.
        if covered_count == part.row_count() {
            break;
        }
    }
    Some(best?.1)
}

/// Rewrites expressions over a segment as expressions over the groups of one of its rollups.
struct Translator<'a> {
    segment: &'a Segment,
    rollup: &'a Rollup,
    time_column: usize,
    /// Monotone functions of the time. The rewriting holds in the periods in which all are constant.
    time_tests: Vec<Expr>,
}

impl Translator<'_> {
    fn plan_scan(
        mut self,
        conjuncts: &[&Expr],
        filters: &[RuntimeFilter],
        aggregation: &Aggregation,
        part: &Part,
    ) -> Option<RollupScan> {
        let conjuncts = conjuncts
            .iter()
            .map(|conjunct| self.translate_constant(conjunct))
            .collect::<Option<_>>()?;
        let keys = aggregation
            .keys
            .iter()
            .map(|key| self.translate_constant(key))
            .collect::<Option<_>>()?;
        let terms = aggregation
            .calls
            .iter()
            .map(|call| self.translate_call(call))
            .collect::<Option<_>>()?;
        // A filter is on a key of the aggregation, which is constant in a group.
        let translate_filter = |filter: &RuntimeFilter| {
            Some(filter.move_to_column(self.find_constant_column(filter.column)?))
        };
        let filters = filters.iter().filter_map(translate_filter).collect();
        let (mut covered_rows, mut unused_groups) = (RoaringBitmap::new(), RoaringBitmap::new());
        for (period, is_constant) in self.rollup.layout.periods.iter().zip(self.test_periods()?) {
            let Period { rows, groups, .. } = period.clone();
            match is_constant
                && part.count_deleted_rows(rows.start as usize..rows.end as usize) == 0
            {
                true => covered_rows.insert_range(rows),
                false => unused_groups.insert_range(groups),
            };
        }
        let deleted = (!unused_groups.is_empty()).then(|| Arc::new(unused_groups));
        let groups =
            Part { first_row_id: 0, rows: PartRows::Segment(self.rollup.groups.clone()), deleted };
        Some(RollupScan {
            segment: self.segment.clone(),
            groups,
            covered_rows,
            conjuncts,
            filters,
            keys,
            terms,
        })
    }

    /// Returns whether all time tests are constant in each period, or `None` if one raises an error.
    fn test_periods(&self) -> Option<Vec<bool>> {
        let periods = &self.rollup.layout.periods;
        let mut is_constant = vec![true; periods.len()];
        let ranges =
            periods.iter().enumerate().filter_map(|(index, period)| Some((index, period.times?)));
        let (indexes, ranges): (Vec<usize>, Vec<(i64, i64)>) =
            ranges.filter(|(_, (min, max))| min < max).unzip();
        let (mut bounds, maxima): (Vec<i64>, Vec<i64>) = ranges.into_iter().unzip();
        bounds.extend(maxima);
        let bounds = Batch::new(
            vec![Arc::new(Column::from(ColumnData::Integer(bounds)))],
            2 * indexes.len(),
        );
        for test in self.time_tests.iter().filter(|_| !indexes.is_empty()) {
            let images = evaluate(test, &[ColumnId(self.time_column as u32)], &bounds).ok()?;
            for (row, &index) in indexes.iter().enumerate() {
                is_constant[index] &= images.compare_at(row, &images, indexes.len() + row).is_eq();
            }
        }
        Some(is_constant)
    }

    /// Returns `None` unless `expr` reads only keys and the time.
    fn translate_constant(&mut self, expr: &Expr) -> Option<Expr> {
        self.add_time_tests(expr);
        expr.references_only(&|id| self.find_constant_column(id).is_some()).then(|| {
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
    fn find_constant_column(&self, id: ColumnId) -> Option<ColumnId> {
        let (layout, column) = (&self.rollup.layout, id.0 as usize);
        let index = match column == self.time_column {
            true => layout.find_columns(Statistic::Min(column)).first()?.column,
            false => layout.key_columns.iter().position(|&key| key == column)?,
        };
        Some(ColumnId(index as u32))
    }

    fn add_time_tests(&mut self, expr: &Expr) {
        use Function::{Datetime, Greater, GreaterOrEqual, Less, LessOrEqual};
        let is_monotone =
            |expr: &Expr| find_monotone_source(expr) == Some(ColumnId(self.time_column as u32));
        let test = match expr.as_call() {
            _ if is_monotone(expr) => Some(expr.clone()),
            Some((
                Less | LessOrEqual | Greater | GreaterOrEqual,
                [operand, Expr::Literal { .. }] | [Expr::Literal { .. }, operand],
            )) if is_monotone(operand) => Some(expr.clone()),
            Some((Function::IsNull | Function::IsNotNull, [operand]))
                if operand.as_column().is_some() =>
            {
                return;
            }
            Some((
                Datetime(DatetimeFunction::Extract | DatetimeFunction::DatePart),
                [field, source],
            )) if is_monotone(source) => truncate_to_field(field, source),
            _ => None,
        };
        match test {
            Some(test) => self.time_tests.push(test),
            None => expr.get_arguments().iter().for_each(|argument| self.add_time_tests(argument)),
        }
    }

    fn translate_call(&mut self, call: &AggregateCall) -> Option<Vec<Expr>> {
        let conjuncts = call.filter.clone().map_or_else(Vec::new, Expr::split_conjuncts);
        let get_zone = |id: ColumnId| self.segment.get_zone(id.0 as usize);
        let mut conjuncts =
            Vec::from_iter(conjuncts.into_iter().filter(|conjunct| {
                decide_predicate(conjunct, &get_zone) != PruningResult::AllRows
            }));
        let mut call = AggregateCall { filter: None, ..call.clone() };
        // This is how the binder writes the count of a column.
        if let (AggregateFunction::Count, [], [.., last]) =
            (call.function, &call.arguments[..], &conjuncts[..])
            && let Some((Function::IsNotNull, [column @ Expr::Column(_)])) = last.as_call()
        {
            call.arguments.push(column.clone());
            conjuncts.pop();
        }
        let (terms, data_type) = (self.translate_arguments(&call)?, get_term_type(&call));
        if conjuncts.is_empty() {
            return Some(terms);
        }
        let filter = self.translate_constant(&Expr::join_conjuncts(conjuncts))?;
        let neutral = match call.function {
            AggregateFunction::Count => Expr::bigint(0).cast_to(data_type.clone()),
            _ => Expr::null(data_type.clone()),
        };
        let apply_filter = |term| {
            Expr::call(
                Function::Case,
                vec![filter.clone(), term, neutral.clone()],
                data_type.clone(),
            )
        };
        Some(terms.into_iter().map(apply_filter).collect())
    }

    fn translate_arguments(&mut self, call: &AggregateCall) -> Option<Vec<Expr>> {
        use AggregateFunction::{Count, Max, Min, Sum};
        let data_type = get_term_type(call);
        let statistic = match (call.function, &call.arguments[..]) {
            (Count, []) => Statistic::RowCount,
            (Count, [Expr::Column(field)])
                if self.segment.get_zone(field.id.0 as usize)?.null_count == 0 =>
            {
                Statistic::RowCount
            }
            (Count, [Expr::Column(field)]) => Statistic::ValueCount(field.id.0 as usize),
            (Min | Max, [argument]) => {
                let column = argument.as_column().map(|id| id.0 as usize);
                match column.filter(|column| !self.rollup.layout.key_columns.contains(column)) {
                    Some(column) if call.function == Min => Statistic::Min(column),
                    Some(column) => Statistic::Max(column),
                    None => return Some(vec![self.translate_constant(argument)?]),
                }
            }
            (Sum, [argument]) => match argument.as_call() {
                // A product of integers or floats in their own type may overflow or be rounded.
                Some((Function::Multiply, [left, right]))
                    if left == right && *argument.get_type() == call.data_type =>
                {
                    Statistic::SquareSum(find_exact_source(left)?)
                }
                _ => Statistic::Sum(find_exact_source(argument)?),
            },
            _ => return None,
        };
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
        let columns = self.rollup.layout.find_columns(statistic);
        (!columns.is_empty()).then(|| columns.into_iter().map(create_term).collect())
    }
}

/// Returns the column that has the values of `expr`, which may cast it without rounding.
fn find_exact_source(expr: &Expr) -> Option<usize> {
    let Some((Function::Cast, [source])) = expr.as_call() else {
        return Some(expr.as_column()?.0 as usize);
    };
    let is_exact = match (source.get_type(), expr.get_type()) {
        (from, DataType::ExactFloat | DataType::Double) => from.is_float(),
        (from, DataType::Numeric(None)) => {
            from.is_integer() || matches!(from, DataType::Numeric(_))
        }
        (from, DataType::BigInt) => from.is_integer(),
        _ => false,
    };
    find_exact_source(source).filter(|_| is_exact)
}

/// Returns a truncation of the timestamp `source` that determines its `field`.
fn truncate_to_field(field: &Expr, source: &Expr) -> Option<Expr> {
    let unit = match field.as_literal()?.as_text()? {
        "minute" => "minute",
        "hour" => "hour",
        "day" | "dow" | "isodow" | "doy" | "week" => "day",
        "month" | "quarter" | "year" => "month",
        _ => return None,
    };
    let (function, data_type) =
        (Function::Datetime(DatetimeFunction::DateTrunc), source.get_type());
    (*data_type != DataType::Date)
        .then(|| Expr::call(function, vec![Expr::text(unit), source.clone()], data_type.clone()))
}
