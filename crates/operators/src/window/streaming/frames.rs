//! Counts, sums and extrema over frames that end at or before the current row.
//!
//! Values become 64-bit words. A double or an exact product takes a few *limbs*, each with its own sum.

use std::borrow::Cow;
use std::collections::BTreeMap;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{Expr, Function};
use cutwise_types::simd::{find_min_max, has_set_flag, map_pairs, map_slice, test_any};
use cutwise_types::{Column, ColumnData, DataType, LIMB_BIT_COUNT, Value, is_negative_zero};

use super::call::WindowRows;
use super::delay::Format;
use super::minima::{EMPTY_WORD, FrameMinima};
use super::sums::{Extent, FrameSums, RowQueue};
use crate::aggregate::LimbSplitter;
use crate::ordered::{Attempt, Interruption, get_times, is_ascending, require};
use crate::relation::replace_nulls;

/// Below this length, the low bits of a frame's first sum count its values.
const MAX_PACKED_LENGTH: usize = 1 << 11;
/// A sum of 2^30 limbs of this width fits a word.
const NARROW_LIMB_BIT_COUNT: i32 = 31;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FrameStart<'a> {
    Unbounded,
    /// The frame has this many rows before its last one.
    EarlierRows(usize),
    /// The least time in the frame, and the greatest one unless that is the row's own.
    Time(&'a Expr, Option<&'a Expr>),
}

pub(super) struct FrameAggregate<'a> {
    call: &'a AggregateCall,
    start: FrameStart<'a>,
    format: Format,
    /// Counts the values, unless the first of `sums` does.
    counts: FrameSums,
    /// By the exponent of their unit.
    sums: BTreeMap<i32, FrameSums>,
    /// The key of the sum that also counts the values.
    packed_exponent: Option<i32>,
    splitter: LimbSplitter,
    minima: FrameMinima,
    queue: RowQueue,
    /// The greatest magnitude of a word, and the rows so far.
    max_word: u64,
    row_count: u64,
    last_start: i64,
    last_end: i64,
    is_delayed: bool,
    /// For a sum: the number of values in each frame of the latest batch.
    pub value_counts: Vec<i64>,
}

impl<'a> FrameAggregate<'a> {
    pub fn new(call: &'a AggregateCall, start: FrameStart<'a>) -> Option<Self> {
        let has_earlier_end = matches!(start, FrameStart::Time(_, Some(_)));
        (!has_earlier_end || !call.function.is_idempotent()).then_some(())?;
        (call.is_mergeable() && !call.is_distinct && call.order_by.is_empty()).then(|| Self {
            call,
            start,
            format: Format::Unknown,
            counts: FrameSums::default(),
            sums: BTreeMap::new(),
            packed_exponent: None,
            splitter: LimbSplitter::new(match get_count_width(start) {
                0 => NARROW_LIMB_BIT_COUNT,
                width => LIMB_BIT_COUNT.min(61 - 2 * width as i32),
            }),
            minima: FrameMinima::default(),
            queue: RowQueue::default(),
            max_word: 0,
            row_count: 0,
            last_start: i64::MIN,
            last_end: i64::MIN,
            is_delayed: false,
            value_counts: Vec::new(),
        })
    }

    pub fn estimate_bytes(&self, key_count: usize) -> usize {
        let (ring_length, queued_count) = (get_ring_length(self.start), self.queue.count_rows());
        match self.call.function.is_idempotent() {
            true => self.minima.estimate_bytes(key_count, ring_length),
            // The further sum stands for the counts, a new limb, and the queue.
            false => {
                (self.sums.len() + 1)
                    * FrameSums::estimate_bytes(key_count, ring_length, queued_count)
                    + 12 * queued_count
            }
        }
    }

    /// Whether the `value_counts` of this are the results of `count`.
    pub fn has_counts_of(&self, count: &Self) -> bool {
        let strip_cast = |argument: &'a Expr| match argument.as_call() {
            Some((Function::Cast, [source])) if source.get_type().is_number() => source,
            _ => argument,
        };
        let [arguments, counted_arguments] =
            [self, count].map(|frames| frames.call.arguments.first().map(strip_cast));
        (self.call.function, count.call.function)
            == (AggregateFunction::Sum, AggregateFunction::Count)
            && count.call.arguments.iter().all(|argument| !argument.can_fail())
            && (arguments, &self.call.filter, self.start, self.is_delayed)
                == (counted_arguments, &count.call.filter, count.start, count.is_delayed)
    }

    /// Makes each result that of the partition's previous row, if that costs nothing.
    pub fn try_delay_results(&mut self) -> bool {
        self.is_delayed = get_ring_length(self.start) > 0 && !self.call.function.is_idempotent();
        self.is_delayed
    }

    /// Returns the aggregate of each row's frame. A count is an integer, whatever the call's type.
    pub fn add_rows(&mut self, inputs: &WindowRows<'_>) -> Attempt<Column> {
        let row_count = inputs.keys.len();
        let (mut starts, mut ends) = (None, None);
        if let FrameStart::Time(start, end) = self.start {
            // Only the results of earlier rows are output during the padding.
            if inputs.rows.is_none() {
                self.value_counts = vec![0; row_count];
                return Ok(Column::nulls(row_count));
            }
            starts = Some(inputs.evaluate(start)?);
            ends = end.map(|end| inputs.evaluate(end)).transpose()?;
        }
        let times = inputs.times;
        let ends =
            ends.as_ref().map(|ends| check_bounds(ends, times, &mut self.last_end)).transpose()?;
        let starts = starts
            .as_ref()
            .map(|starts| check_bounds(starts, ends.or(times), &mut self.last_start));
        let bounds = times.zip(starts.transpose()?).map(<[_; 2]>::from);
        self.row_count += row_count as u64;
        let factors = self.call.arguments.iter().flat_map(list_factors);
        let factors = factors.map(|factor| inputs.evaluate(factor)).collect::<Attempt<Vec<_>>>()?;
        let nulls = self.find_skipped_rows(inputs, factors.iter().map(|factor| &**factor))?;
        let nulls = nulls.as_deref();
        if self.call.function.is_idempotent() {
            return self.select_extrema(inputs, &factors[0], nulls, bounds);
        }
        bounds
            .into_iter()
            .for_each(|[times, starts]| self.queue.add_rows(inputs.keys, times, starts, ends));
        if self.call.function == AggregateFunction::Count {
            self.sum_words(inputs, nulls, Vec::new())?;
            return Ok(ColumnData::Integer(std::mem::take(&mut self.value_counts)).into());
        }
        let data = if self.call.data_type == DataType::ExactFloat {
            let limbs = self.splitter.split_factors(factors, nulls, row_count);
            build_terms(
                self.sum_words(inputs, nulls, limbs.ok_or(Interruption::Abandoned)?)?,
                row_count,
            )
        } else {
            let words = self.convert_values(&factors[0], nulls)?;
            let words =
                nulls.map_or_else(|| words.to_vec(), |nulls| replace_nulls(&words, nulls, 0));
            let (min, max) = find_min_max(&words).unwrap_or_default();
            self.max_word = self.max_word.max(min.unsigned_abs()).max(max.unsigned_abs());
            let sums = self.sum_words(inputs, nulls, vec![(0, words)])?.remove(0).1;
            match (self.format, &self.call.data_type) {
                (Format::Unknown, _) => return Ok(Column::nulls(row_count)),
                (Format::Integer, DataType::BigInt) => ColumnData::Integer(sums),
                (Format::Integer, DataType::Numeric(_)) => {
                    ColumnData::Decimal { scale: 0, mantissas: sums }
                }
                (Format::Decimal { scale }, DataType::Numeric(_)) => {
                    ColumnData::Decimal { scale, mantissas: sums }
                }
                _ => return Err(Interruption::Abandoned),
            }
        };
        Ok(Column::new(data, Some(map_slice(&self.value_counts, |count| count == 0))))
    }

    fn find_skipped_rows<'v>(
        &self,
        inputs: &WindowRows<'_>,
        factors: impl Iterator<Item = &'v Column>,
    ) -> Attempt<Option<Vec<bool>>> {
        if inputs.rows.is_none() {
            return Ok(Some(vec![true; inputs.keys.len()]));
        }
        let mut masks = Vec::from_iter(factors.filter_map(|factor| factor.nulls.clone()));
        if let Some(filter) = &self.call.filter {
            let passes = inputs.evaluate(filter)?;
            masks.push(match &passes.data {
                ColumnData::Boolean(passes) => map_slice(passes, |passes| !passes),
                _ => passes.iter().map(|passes| passes != Value::Boolean(true)).collect(),
            });
            masks.extend(passes.nulls.clone());
        }
        Ok(masks
            .into_iter()
            .reduce(|left, right| map_pairs(&left, &right, |left, right| left | right)))
    }

    /// The words of the `nulls` are arbitrary.
    fn convert_values<'v>(
        &mut self,
        values: &'v Column,
        nulls: Option<&[bool]>,
    ) -> Attempt<Cow<'v, [i64]>> {
        if nulls.is_some_and(|nulls| !test_any(nulls, |is_null| !is_null)) {
            return Ok(vec![0; values.len()].into());
        }
        let (format, words) = Format::convert_column(values).ok_or(Interruption::Abandoned)?;
        require([Format::Unknown, format].contains(&self.format))?;
        self.format = format;
        Ok(words)
    }

    /// Returns the sums of `limbs`, each of which has the exponent of its unit, and zero for the `nulls`.
    /// They include the limbs of all earlier batches. Also sets `value_counts`.
    fn sum_words(
        &mut self,
        inputs: &WindowRows<'_>,
        nulls: Option<&[bool]>,
        limbs: Vec<(i32, Vec<i64>)>,
    ) -> Attempt<Vec<(i32, Vec<i64>)>> {
        let (&WindowRows { keys, key_count, .. }, width) = (inputs, get_count_width(self.start));
        let (extent, max_count) = match self.start {
            FrameStart::Unbounded => (Extent::Unbounded, self.row_count),
            FrameStart::EarlierRows(count) => {
                (Extent::Rows { length: count + 1, is_delayed: self.is_delayed }, count as u64 + 1)
            }
            FrameStart::Time(..) => (Extent::Queue(&self.queue), self.queue.count_rows() as u64),
        };
        let max_word = self.max_word.max(self.splitter.get_max_limb()).saturating_add(1);
        require(max_word.saturating_mul(max_count << width) <= i64::MAX as u64)?;
        let presences = match nulls {
            Some(nulls) => map_slice(nulls, |is_null| i64::from(!is_null)),
            None => vec![1; keys.len()],
        };
        if width > 0 {
            self.packed_exponent = self.packed_exponent.or(limbs.first().map(|limb| limb.0));
        }
        let sums = Vec::from_iter(limbs.into_iter().map(|(exponent, words)| {
            let sums = self.sums.entry(exponent).or_default();
            if Some(exponent) != self.packed_exponent {
                return (exponent, sums.add_words(&extent, keys, key_count, words));
            }
            // The counts of the earlier batches, which had no limb, are a sum of this form.
            if !self.counts.is_empty() {
                *sums = std::mem::take(&mut self.counts);
            }
            let words = map_pairs(&words, &presences, move |word, count| word << width | count);
            let frames = sums.add_words(&extent, keys, key_count, words);
            self.value_counts = map_slice(&frames, move |frame| frame & ((1 << width) - 1));
            (exponent, map_slice(&frames, move |frame| frame >> width))
        }));
        if self.packed_exponent.is_none() {
            self.value_counts = self.counts.add_words(&extent, keys, key_count, presences);
        }
        Ok(sums)
    }

    fn select_extrema(
        &mut self,
        inputs: &WindowRows<'_>,
        values: &Column,
        nulls: Option<&[bool]>,
        bounds: Option<[&[i64]; 2]>,
    ) -> Attempt<Column> {
        let (words, &WindowRows { keys, key_count, .. }) =
            (self.convert_values(values, nulls)?, inputs);
        let words =
            nulls.map_or(Cow::Borrowed(&*words), |nulls| replace_nulls(&words, nulls, 0).into());
        let inversion = -i64::from(self.call.function == AggregateFunction::Max);
        let is_float = self.format == Format::FloatBits;
        // The representation of a result that equals zero or NaN would depend on the order.
        let is_ambiguous = |value: f64| is_negative_zero(value) | value.is_nan();
        require(!is_float || !test_any(&words, |word| is_ambiguous(f64::from_bits(word as u64))))?;
        // This orders the bits of doubles other than NaN, and is its own inverse.
        let flip = move |word: i64| if is_float && word < 0 { word ^ i64::MAX } else { word };
        let ranks = map_slice(&words, move |word| flip(word) ^ inversion);
        require(!test_any(&ranks, |rank| rank == EMPTY_WORD))?;
        let ranks = nulls.map(|nulls| replace_nulls(&ranks, nulls, EMPTY_WORD)).unwrap_or(ranks);
        let minima = match (bounds, get_ring_length(self.start)) {
            (Some(bounds), _) => self.minima.add_to_queues(keys, key_count, &ranks, bounds),
            (None, 0) => self.minima.add_to_prefixes(keys, key_count, &ranks),
            (None, length) => self.minima.add_to_rings(keys, key_count, &ranks, length),
        };
        let restore_word = move |rank| if rank == EMPTY_WORD { 0 } else { flip(rank ^ inversion) };
        let nulls = map_slice(&minima, |rank| rank == EMPTY_WORD);
        Ok(self.format.restore_column(map_slice(&minima, restore_word), Some(nulls)))
    }
}

/// Returns `bounds`, if they ascend from `last_bound` on and none exceeds its entry of `limits`.
fn check_bounds<'b>(
    bounds: &'b Column,
    limits: Option<&[i64]>,
    last_bound: &mut i64,
) -> Attempt<&'b [i64]> {
    let (limits, bounds) = limits.zip(get_times(bounds)?).ok_or(Interruption::Abandoned)?;
    require(!has_set_flag(&map_pairs(bounds, limits, |bound, limit| bound > limit)))?;
    require(*last_bound <= bounds[0] && is_ascending(bounds))?;
    *last_bound = bounds[bounds.len() - 1];
    Ok(bounds)
}

fn get_ring_length(start: FrameStart<'_>) -> usize {
    if let FrameStart::EarlierRows(count) = start { count + 1 } else { 0 }
}

/// Returns the low bits of a sum that count the values of its frame, or zero if they have their own sum.
fn get_count_width(start: FrameStart<'_>) -> u32 {
    let length = Some(get_ring_length(start)).filter(|&length| length < MAX_PACKED_LENGTH);
    length.map_or(0, |length| usize::BITS - length.leading_zeros())
}

/// Returns the one or two floats whose exact product is `argument`, or else `argument`.
fn list_factors(argument: &Expr) -> &[Expr] {
    match argument.as_call() {
        Some((Function::Cast | Function::Multiply, factors))
            if *argument.get_type() == DataType::ExactFloat
                && factors.iter().all(|factor| factor.get_type().is_float()) =>
        {
            factors
        }
        _ => std::slice::from_ref(argument),
    }
}

/// Each of `sums` has the exponent of its unit.
fn build_terms(sums: Vec<(i32, Vec<i64>)>, row_count: usize) -> ColumnData {
    const HALF_WORD_MASK: i64 = u32::MAX as i64;
    let mut terms = Vec::new();
    for (exponent, words) in sums {
        let unit = f64::from_bits(((exponent + 1023) as u64) << 52);
        let is_wide = test_any(&words, |word| word.unsigned_abs() > 1 << f64::MANTISSA_DIGITS);
        for &mask in if is_wide { &[!HALF_WORD_MASK, HALF_WORD_MASK][..] } else { &[-1] } {
            terms.push(map_slice(&words, move |word| (word & mask) as f64 * unit));
        }
    }
    ColumnData::FloatTerms(if terms.is_empty() { vec![vec![0.0; row_count]] } else { terms })
}
