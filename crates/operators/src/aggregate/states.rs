//! The states of all calls of an aggregate, over all groups.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::simd::test_any;
use cutwise_types::{Batch, Column, DataType, Result};

use super::Aggregator;
use super::count::Counter;
use super::extremum::{ExtremumAccumulator, list_quotient_operands};
use super::ordered::{OrderedAccumulator, append_groups, list_inputs, remove_groups};
use super::row_mask::{list_remaining_rows, mask_failing_rows, should_mask};
use super::shared::SharedExpressions;
use super::sum::SumAccumulator;
use super::sum_evaluator::SumEvaluator;
use super::words::{Adder, WordTable};
use crate::LocalContext;
use crate::keys::KeyTable;
use crate::relation::{evaluate_all, find_non_null_rows, take_indexes};
use crate::stream::Flow;

/// A shorter chunk does not repay the search for shared expressions.
const MIN_SHARING_ROW_COUNT: usize = 512;

pub(crate) struct GroupStates<'a> {
    calls: Vec<&'a AggregateCall>,
    has_keys: bool,
    context: &'a LocalContext,
    /// Those with equal filters are adjacent.
    states: Vec<CallState<'a>>,
    words: WordTable,
    /// Has the first call of each of `states`.
    shared: OnceCell<Option<SharedExpressions>>,
}

struct CallState<'a> {
    /// The calls that this state computes. It evaluates the inputs of the first.
    call_indexes: Vec<usize>,
    accumulator: Accumulator<'a>,
}

enum Accumulator<'a> {
    Count(Counter),
    /// The counter is for a count of the same argument.
    Sum(Box<SumAccumulator>, Option<Counter>),
    Extremum(ExtremumAccumulator),
    Ordered(Box<OrderedAccumulator<'a>>),
    /// The distinct tuples of the inputs and a group id, which are accumulated at the end.
    Distinct(Box<Aggregator<'a>>),
}

impl<'a> GroupStates<'a> {
    /// Unless the aggregate `has_keys`, all rows are in group 0.
    pub fn new(
        calls: impl IntoIterator<Item = &'a AggregateCall>,
        has_keys: bool,
        context: &'a LocalContext,
    ) -> Self {
        let calls = Vec::from_iter(calls);
        let (mut states, mut words) = (Vec::new(), WordTable::default());
        for call_lists in arrange_calls(&calls) {
            let mut row_word = None;
            for call_indexes in call_lists {
                let call = calls[call_indexes[0]];
                let accumulator = if has_distinct_inputs(call) {
                    let tuples = KeyTable::new(1 + list_inputs(call).count());
                    Accumulator::Distinct(Box::new(Aggregator::from_table(tuples, &[], context)))
                } else {
                    let calls = call_indexes.iter().map(|&index| calls[index]).collect();
                    let get_row_word = || *row_word.get_or_insert_with(|| words.allocate_word());
                    Accumulator::new(calls, get_row_word, has_keys, context)
                };
                states.push(CallState { call_indexes, accumulator });
            }
        }
        Self { calls, has_keys, context, states, words, shared: OnceCell::new() }
    }

    /// Excludes the inputs that are kept until the end, which reserve their own memory.
    pub fn estimate_bytes(&self) -> usize {
        let estimate_state = |state: &CallState<'_>| match &state.accumulator {
            Accumulator::Count(_) | Accumulator::Distinct(_) => 0,
            Accumulator::Sum(sums, _) => sums.estimate_bytes(),
            Accumulator::Extremum(extrema) => extrema.estimate_bytes(),
            Accumulator::Ordered(ordered) => ordered.estimate_bytes(),
        };
        self.words.estimate_bytes() + self.states.iter().map(estimate_state).sum::<usize>()
    }

    /// `columns` names the columns of `chunk`, and is the same in each call. `group_count` does not
    /// decrease.
    pub fn add_chunk(
        &mut self,
        groups: &[u32],
        group_count: usize,
        columns: &[ColumnId],
        chunk: &Batch,
    ) -> Result<()> {
        let first_calls = self.states.iter().map(|state| self.calls[state.call_indexes[0]]);
        let find_shared =
            || SharedExpressions::find(&Vec::from_iter(first_calls.clone().cloned()), columns);
        let (calls, columns, chunk): (Vec<_>, _, _) = if groups.len() >= MIN_SHARING_ROW_COUNT
            && let Some(shared) = self.shared.get_or_init(find_shared)
            && let Some(chunk) = shared.append_values(chunk)
        {
            (shared.calls.iter().collect(), &shared.columns[..], Cow::Owned(chunk))
        } else {
            (first_calls.collect(), columns, Cow::Borrowed(chunk))
        };
        let mut adder = Adder::new(&mut self.words, groups, group_count);
        let mut states = self.states.iter_mut();
        for calls in calls.chunk_by(|left, right| left.filter == right.filter) {
            let mut add_rows =
                |adder: &mut Adder<'_>, chunk: &Batch, is_skipped: Option<&[bool]>| {
                    calls.iter().zip(&mut states).try_for_each(|(call, state)| {
                        state.accumulator.add_rows(call, adder, columns, chunk, is_skipped)
                    })
                };
            let filter =
                calls[0].filter.as_ref().filter(|filter| !passes_all_rows(filter, columns, &chunk));
            let is_skipped = filter
                .map(|filter| mask_failing_rows(filter, columns, &chunk, None))
                .transpose()?;
            match is_skipped.filter(|flags| test_any(flags, |is_skipped| is_skipped)) {
                Some(is_skipped)
                    if !calls.iter().copied().all(adds_to_words)
                        || !should_mask(
                            calls.iter().flat_map(|call| &call.arguments),
                            &is_skipped,
                        ) =>
                {
                    let rows = list_remaining_rows(&is_skipped);
                    let groups = take_indexes(groups, &rows);
                    let mut adder = adder.select_rows(&groups);
                    add_rows(&mut adder, &chunk.take(&rows), None)?;
                    adder.finish();
                }
                is_skipped => add_rows(&mut adder, &chunk, is_skipped.as_deref())?,
            }
        }
        adder.finish();
        Ok(())
    }

    /// Returns a column for each call.
    pub fn finish(mut self, group_count: usize) -> Result<Vec<Arc<Column>>> {
        self.words.resize_groups(group_count);
        let mut results = Vec::with_capacity(self.calls.len());
        // A result that is not mergeable may be as large as the input.
        let mut reservation = self.context.resources.memory.create_reservation();
        for CallState { call_indexes, accumulator } in self.states {
            let calls = Vec::from_iter(call_indexes.iter().map(|&index| self.calls[index]));
            let columns = match accumulator {
                Accumulator::Distinct(tuples) => {
                    aggregate_tuples(calls[0], *tuples, group_count, self.has_keys, self.context)?
                }
                accumulator => accumulator.finish(&calls, &self.words, group_count)?,
            };
            if !calls[0].is_mergeable() {
                let byte_count: usize = columns.iter().map(Column::estimate_bytes).sum();
                let byte_count = byte_count + reservation.get_byte_count();
                self.context.resize_reservation(&mut reservation, byte_count)?;
            }
            results.extend(call_indexes.into_iter().zip(columns));
        }
        results.sort_by_key(|(index, _)| *index);
        Ok(results.into_iter().map(|(_, column)| Arc::new(column)).collect())
    }
}

impl<'a> Accumulator<'a> {
    /// Ignores `DISTINCT`.
    fn new(
        calls: Vec<&'a AggregateCall>,
        get_row_word: impl FnOnce() -> usize,
        has_keys: bool,
        context: &'a LocalContext,
    ) -> Self {
        let create_counter = || Counter::new(get_row_word());
        match calls[0].function {
            AggregateFunction::Count => Self::Count(create_counter()),
            AggregateFunction::Sum => {
                Self::Sum(Box::default(), (calls.len() > 1).then(create_counter))
            }
            AggregateFunction::Min => Self::Extremum(ExtremumAccumulator::new(Ordering::Less)),
            AggregateFunction::Max => Self::Extremum(ExtremumAccumulator::new(Ordering::Greater)),
            _ => Self::Ordered(Box::new(OrderedAccumulator::new(calls, has_keys, context))),
        }
    }

    /// The rows of `chunk` pass the filter of `call`, apart from those that `is_skipped` marks. Only a
    /// call that [`adds_to_words`] has such rows.
    fn add_rows(
        &mut self,
        call: &AggregateCall,
        adder: &mut Adder<'_>,
        columns: &[ColumnId],
        chunk: &Batch,
        is_skipped: Option<&[bool]>,
    ) -> Result<()> {
        if let Self::Extremum(extrema) = self
            && *call.arguments[0].get_type() == DataType::Numeric(None)
            && let Some(operands) = list_quotient_operands(&call.arguments[0])
        {
            let operands = evaluate_all(&operands, columns, chunk)?;
            let (groups, quotients) =
                extrema.divide_candidates(adder.groups, adder.group_count, operands)?;
            return self.add_inputs(call, &mut adder.select_rows(&groups), quotients, None);
        }
        if let Self::Extremum(extrema) = self
            && let Some((
                Function::Array(cutwise_expression::ArrayFunction::Construct),
                elements @ [_, _],
            )) = call.arguments[0].as_call()
            && extrema.add_pairs(
                adder.groups,
                adder.group_count,
                &evaluate_all(elements, columns, chunk)?,
            )
        {
            return Ok(());
        }
        let Self::Sum(sums, counter) = self else {
            return self.add_inputs(
                call,
                adder,
                evaluate_all(list_inputs(call), columns, chunk)?,
                is_skipped,
            );
        };
        counter.as_ref().inspect(|counter| counter.add_rows(adder, is_skipped));
        let mut evaluator = SumEvaluator { sums, counter: counter.as_mut(), columns };
        evaluator.add_expression(&call.arguments[0], adder, chunk, is_skipped)
    }

    /// `inputs` has the values of [`list_inputs`].
    fn add_inputs(
        &mut self,
        call: &AggregateCall,
        adder: &mut Adder<'_>,
        inputs: Batch,
        is_skipped: Option<&[bool]>,
    ) -> Result<()> {
        let (groups, group_count) = (adder.groups, adder.group_count);
        let remove_nulls = |inputs: Batch| {
            let rows = find_non_null_rows(&inputs.columns[..1]);
            match rows.filter(|_| call.function != AggregateFunction::ArrayAgg) {
                Some(rows) => (Cow::Owned(take_indexes(groups, &rows)), inputs.take(&rows)),
                None => (Cow::Borrowed(groups), inputs),
            }
        };
        match self {
            _ if inputs.is_empty() => {}
            Self::Count(counter) => {
                counter.add_rows(adder, is_skipped);
                if let Some(nulls) = inputs.columns.first().and_then(|column| column.nulls.as_ref())
                {
                    counter.add_nulls(adder, nulls, is_skipped);
                }
            }
            Self::Sum(sums, _) => {
                sums.add_values(adder, &inputs.columns[0], inputs.columns[0].nulls.as_deref())?
            }
            Self::Extremum(extrema) => match remove_nulls(inputs) {
                (groups, _) if groups.is_empty() => {}
                (groups, inputs) => extrema.add_values(&groups, group_count, &inputs.columns[0]),
            },
            Self::Ordered(ordered) => match remove_nulls(inputs) {
                (groups, _) if groups.is_empty() => {}
                (groups, inputs) => ordered.add_inputs(&groups, group_count, inputs)?,
            },
            Self::Distinct(tuples) => tuples.add_rows(&append_groups(inputs, groups))?,
        }
        Ok(())
    }

    /// Returns a column for each of `calls`.
    fn finish(
        self,
        calls: &[&AggregateCall],
        words: &WordTable,
        group_count: usize,
    ) -> Result<Vec<Column>> {
        let data_type = &calls[0].data_type;
        Ok(match self {
            Self::Count(counter) => vec![counter.finish(words, data_type)],
            Self::Sum(sums, counter) => {
                let counts = counter.iter().flat_map(|counter| {
                    calls[1..].iter().map(|call| counter.finish(words, &call.data_type))
                });
                [sums.finish(words, group_count, data_type)?].into_iter().chain(counts).collect()
            }
            Self::Extremum(extrema) => vec![extrema.finish(group_count)],
            Self::Ordered(ordered) => ordered.finish(group_count)?,
            Self::Distinct(_) => unreachable!("the tuples go to another accumulator"),
        })
    }
}

fn aggregate_tuples(
    call: &AggregateCall,
    tuples: Aggregator<'_>,
    group_count: usize,
    has_keys: bool,
    context: &LocalContext,
) -> Result<Vec<Column>> {
    let mut words = WordTable::default();
    let mut accumulator = Accumulator::new(vec![call], || words.allocate_word(), has_keys, context);
    let _ = tuples.finish(&mut |mut inputs| {
        let groups = remove_groups(&mut inputs);
        let mut adder = Adder::new(&mut words, &groups, group_count);
        accumulator.add_inputs(call, &mut adder, inputs, None)?;
        adder.finish();
        Ok(Flow::Continue(()))
    })?;
    words.resize_groups(group_count);
    accumulator.finish(&[call], &words, group_count)
}

fn adds_to_words(call: &AggregateCall) -> bool {
    matches!(call.function, AggregateFunction::Count | AggregateFunction::Sum) && !call.is_distinct
}

fn has_distinct_inputs(call: &AggregateCall) -> bool {
    call.is_distinct && !call.is_mergeable()
}

/// Divides the indexes of `calls` by filter, and then by the state that computes them.
fn arrange_calls(calls: &[&AggregateCall]) -> Vec<Vec<Vec<usize>>> {
    let mut indexes = Vec::from_iter(0..calls.len());
    indexes.sort_by_key(|&index| calls[index].function == AggregateFunction::Count);
    let mut lists_by_filter: Vec<Vec<Vec<usize>>> = Vec::new();
    for index in indexes {
        let call = calls[index];
        let mut all_lists = lists_by_filter.iter_mut().flatten();
        if let Some(list) = all_lists.find(|list| can_compute(calls[list[0]], call)) {
            list.push(index);
            continue;
        }
        match lists_by_filter.iter_mut().find(|lists| calls[lists[0][0]].filter == call.filter) {
            Some(lists) => lists.push(vec![index]),
            None => lists_by_filter.push(vec![vec![index]]),
        }
    }
    lists_by_filter
}

/// Whether the state of `first` can also compute `call`.
fn can_compute(first: &AggregateCall, call: &AggregateCall) -> bool {
    use AggregateFunction::{Count, Mode, PercentileCont, PercentileDisc, Sum};
    match (first.function, call.function) {
        _ if first.is_distinct || call.is_distinct => false,
        (Sum, Count) => {
            (&first.filter, &first.arguments) == (&call.filter, &call.arguments)
                || list_row_conditions(first) == list_row_conditions(call)
        }
        (Mode | PercentileCont | PercentileDisc, Mode | PercentileCont | PercentileDisc) => {
            (&first.filter, &first.order_by, &first.multiplicity)
                == (&call.filter, &call.order_by, &call.multiplicity)
        }
        _ => false,
    }
}

/// Lists the conditions under which a count or a sum includes a row.
fn list_row_conditions(call: &AggregateCall) -> Vec<Expr> {
    let null_tests = call.arguments.iter().map(|mut argument| {
        while let Some((Function::Cast, [source])) = argument.as_call()
            && source.get_type().is_number()
            && argument.get_type().is_number()
            && call.function == AggregateFunction::Sum
        {
            argument = source;
        }
        Expr::predicate(Function::IsNotNull, vec![argument.clone()])
    });
    call.filter.iter().cloned().flat_map(Expr::split_conjuncts).chain(null_tests).collect()
}

/// Whether `filter` only tests columns for NULL, and those have none in `chunk`.
fn passes_all_rows(filter: &Expr, columns: &[ColumnId], chunk: &Batch) -> bool {
    match filter.as_call() {
        Some((Function::And, tests)) => {
            tests.iter().all(|test| passes_all_rows(test, columns, chunk))
        }
        Some((Function::IsNotNull, [Expr::Column(field)])) => columns
            .iter()
            .zip(&chunk.columns)
            .any(|(id, column)| *id == field.id && column.nulls.is_none()),
        _ => false,
    }
}
