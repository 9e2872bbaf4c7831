//! Counts, sums and extrema over frames that end at the current row.
//!
//! A sum over a fixed number of rows is the difference of two running totals, of which a ring has the
//! earlier. Otherwise each partition has a queue of the
//! values that will leave its frame, each with a *coordinate*: its row number or its time. An extremum
//! queues only the values that no later one surpasses.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::{AddAssign, Shl, Shr, SubAssign};

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::Expr;
use cutwise_types::simd::{
    find_min_max, fold_slice, map_indexed, map_pairs, map_slice, prefetch_value, run_vectorized,
    swap_indexes, test_any,
};
use cutwise_types::{Column, ColumnData, DataType, Value, decompose_float, is_negative_zero};

use super::call::WindowRows;
use super::delay::{Format, advance_position};
use crate::ordered::{Attempt, Interruption, get_times, is_ascending, require};
use crate::window::sliding::build_exact_floats;

/// The sum of doubles has this many bits above the greatest value of its first batch. Of those, 34
/// are for the number of rows.
const FLOAT_HEADROOM_BITS: i32 = 44;
const MAX_MULTIPLE_BITS: i32 = 127 - 34;
/// The low bits of a ring's totals count the values, so a longer frame leaves too few for their sum.
const MAX_RING_LENGTH: i64 = 1 << 11;
const REGISTER_LENGTH: usize = 8;
/// A register is requested this many rows before its update.
const PREFETCH_DISTANCE: usize = 24;

#[derive(Clone, Copy)]
pub(super) enum FrameStart<'a> {
    Unbounded,
    /// The frame has this many rows before its last one.
    EarlierRows(i64),
    /// The least time in the frame.
    Time(&'a Expr),
}

pub(super) struct FrameAggregate<'a> {
    call: &'a AggregateCall,
    start: FrameStart<'a>,
    format: Format,
    integers: Frames<i64>,
    /// For sums of doubles: multiples of two to the power of `unit`.
    multiples: Frames<i128>,
    unit: Option<i32>,
    /// Bounds the magnitude of every sum of `integers`.
    max_total: u64,
    last_start: i64,
    is_delayed: bool,
}

/// The rows that enter the frames.
struct Additions<'a> {
    keys: &'a [u32],
    key_count: usize,
    /// The rows without a value.
    nulls: Option<&'a [bool]>,
    /// Each row's coordinate and the least one of its frame, if queues hold the frames.
    bounds: Option<(&'a [i64], &'a [i64])>,
    /// Replaces `bounds`, unless it is zero.
    ring_length: usize,
    /// Whether a ring's result is that of the partition's previous row.
    is_delayed: bool,
}

impl Additions<'_> {
    /// The bits for the number of values in a ring.
    fn get_count_width(&self) -> u32 {
        usize::BITS - self.ring_length.leading_zeros()
    }
}

trait Addend:
    Copy
    + Default
    + Ord
    + AddAssign
    + SubAssign
    + From<bool>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    fn add_wrapping(self, other: Self) -> Self;
    fn subtract_wrapping(self, other: Self) -> Self;
    fn get_low_word(self) -> i64;
}

macro_rules! implement_addend {
    ($($integer:ty)*) => {$(
        impl Addend for $integer {
            #[inline(always)]
            fn add_wrapping(self, other: Self) -> Self {
                self.wrapping_add(other)
            }

            #[inline(always)]
            fn subtract_wrapping(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }

            #[inline(always)]
            fn get_low_word(self) -> i64 {
                self as i64
            }
        }
    )*};
}

implement_addend!(i64 i128);

/// A partition's latest running totals, the latest first. Shifting them is faster than advancing a ring.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Register<T>([T; REGISTER_LENGTH]);

#[derive(Default)]
struct Frames<T> {
    /// The sum and the number of each partition's values in the frame.
    totals: Vec<(T, i64)>,
    rings: Vec<T>,
    /// Replaces `rings` and `ring_heads` for a short frame.
    registers: Vec<Register<T>>,
    /// Each partition's running total, which wraps, and the next entry of its ring.
    ring_heads: Vec<(T, u32)>,
    queues: Vec<VecDeque<(i64, T)>>,
    /// The capacity of `queues`, before the last `unmeasured_row_count` rows.
    queue_capacity: usize,
    unmeasured_row_count: usize,
}

impl<'a> FrameAggregate<'a> {
    pub fn new(call: &'a AggregateCall, start: FrameStart<'a>) -> Option<Self> {
        (call.is_mergeable() && !call.is_distinct && call.order_by.is_empty()).then(|| Self {
            call,
            start,
            format: Format::Unknown,
            integers: Frames::default(),
            multiples: Frames::default(),
            unit: None,
            max_total: 0,
            last_start: i64::MIN,
            is_delayed: false,
        })
    }

    pub fn estimate_bytes(&self, key_count: usize) -> usize {
        match self.unit {
            Some(_) => self.multiples.estimate_bytes(key_count, self.get_ring_length()),
            None => self.integers.estimate_bytes(key_count, self.get_ring_length()),
        }
    }

    fn get_ring_length(&self) -> usize {
        match self.start {
            FrameStart::EarlierRows(count)
                if count < MAX_RING_LENGTH && !self.call.function.is_idempotent() =>
            {
                count as usize + 1
            }
            _ => 0,
        }
    }

    /// Makes each result that of the partition's previous row, if that costs nothing.
    pub fn try_delay_results(&mut self) -> bool {
        self.is_delayed = self.get_ring_length() > 0;
        self.is_delayed
    }

    pub fn reads_row_numbers(&self) -> bool {
        matches!(self.start, FrameStart::EarlierRows(_)) && self.get_ring_length() == 0
    }

    /// Returns the aggregate of each row's frame. A count is an integer, whatever the call's type.
    pub fn add_rows(&mut self, inputs: &WindowRows<'_>) -> Attempt<Column> {
        let row_count = inputs.keys.len();
        let bounds = match self.start {
            FrameStart::Unbounded => None,
            FrameStart::EarlierRows(_) if self.get_ring_length() > 0 => None,
            FrameStart::EarlierRows(count) => Some((
                inputs.row_numbers,
                map_slice(inputs.row_numbers, move |number| number - count),
            )),
            // Only the results of earlier rows are output during the padding.
            FrameStart::Time(_) if inputs.rows.is_none() => return Ok(Column::nulls(row_count)),
            FrameStart::Time(start) => {
                let starts = inputs.evaluate(start)?;
                let (times, starts) =
                    inputs.times.zip(get_times(&starts)?).ok_or(Interruption::Abandoned)?;
                let is_trailing =
                    !map_pairs(starts, times, |start, time| start > time).contains(&true);
                require(is_trailing && self.last_start <= starts[0] && is_ascending(starts))?;
                self.last_start = starts[row_count - 1];
                Some((times, starts.to_vec()))
            }
        };
        let values =
            self.call.arguments.first().map(|argument| inputs.evaluate(argument)).transpose()?;
        let nulls = self.find_skipped_rows(inputs, values.as_deref())?;
        let additions = Additions {
            keys: inputs.keys,
            key_count: inputs.key_count,
            nulls: nulls.as_deref(),
            ring_length: self.get_ring_length(),
            is_delayed: self.is_delayed,
            bounds: bounds.as_ref().map(|(coordinates, starts)| (*coordinates, starts.as_slice())),
        };
        let Some(values) = values.filter(|_| self.call.function != AggregateFunction::Count) else {
            return Ok(ColumnData::Integer(
                self.integers.add_to_sums(&additions, &vec![0; row_count]).1,
            )
            .into());
        };
        let words = self.convert_values(&values, additions.nulls)?;
        match (self.call.function, self.format) {
            (AggregateFunction::Sum, Format::FloatBits) => self.sum_floats(&additions, &words),
            (AggregateFunction::Sum, _) => self.sum_integers(&additions, &words),
            _ => self.select_extrema(&additions, &words),
        }
    }

    fn find_skipped_rows(
        &self,
        inputs: &WindowRows<'_>,
        values: Option<&Column>,
    ) -> Attempt<Option<Vec<bool>>> {
        let mut nulls = values.and_then(|values| values.nulls.clone());
        if inputs.rows.is_none() {
            nulls = Some(vec![true; inputs.keys.len()]);
        } else if let Some(filter) = &self.call.filter {
            let passes = inputs.evaluate(filter)?;
            let mut fails = match &passes.data {
                ColumnData::Boolean(passes) => map_slice(passes, |passes| !passes),
                _ => passes.iter().map(|passes| passes != Value::Boolean(true)).collect(),
            };
            for nulls in [&passes.nulls, &nulls].into_iter().flatten() {
                fails = map_pairs(&fails, nulls, |fails, is_null| fails | is_null);
            }
            nulls = Some(fails);
        }
        Ok(nulls)
    }

    /// Returns zero for each of the `nulls`.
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
        let words = match nulls {
            Some(nulls) => {
                map_pairs(&words, nulls, |word, is_null| if is_null { 0 } else { word }).into()
            }
            None => words,
        };
        // The representation of a result that equals zero or NaN would depend on the order.
        let is_ambiguous =
            |word| is_negative_zero(restore_float(word)) | restore_float(word).is_nan();
        require(format != Format::FloatBits || !test_any(&words, is_ambiguous))?;
        Ok(words)
    }

    fn sum_integers(&mut self, additions: &Additions<'_>, words: &[i64]) -> Attempt<Column> {
        let format = match (self.format, &self.call.data_type) {
            (Format::Unknown, _)
            | (Format::Integer, DataType::BigInt)
            | (Format::Decimal { .. }, DataType::Numeric(_)) => self.format,
            (Format::Integer, DataType::Numeric(_)) => Format::Decimal { scale: 0 },
            _ => return Err(Interruption::Abandoned),
        };
        let (min, max) = find_min_max(words).unwrap_or_default();
        let magnitude = min.unsigned_abs().max(max.unsigned_abs());
        self.max_total = match additions.ring_length {
            0 => self.max_total.saturating_add(magnitude.saturating_mul(words.len() as u64)),
            _ => magnitude.saturating_add(1).saturating_mul(1 << (2 * additions.get_count_width())),
        };
        require(self.max_total <= i64::MAX as u64)?;
        let (sums, counts) = self.integers.add_to_sums(additions, words);
        Ok(format.restore_column(sums, Some(map_slice(&counts, |count| count == 0))))
    }

    fn sum_floats(&mut self, additions: &Additions<'_>, words: &[i64]) -> Attempt<Column> {
        let (min_exponent, max_exponent) = fold_slice(words, (1024, -1074), |(min, max), word| {
            let exponent = decompose_float(restore_float(word)).1;
            if word == 0 { (min, max) } else { (exponent.min(min), exponent.max(max)) }
        });
        let top_exponent = max_exponent + f64::MANTISSA_DIGITS as i32;
        let has_values = min_exponent <= max_exponent;
        if has_values && self.unit.is_none() {
            self.unit = Some(top_exponent + FLOAT_HEADROOM_BITS - 127);
        }
        let unit = self.unit.unwrap_or(0);
        require(!test_any(words, |word| restore_float(word).is_infinite()))?;
        require(!has_values || top_exponent - unit <= MAX_MULTIPLE_BITS)?;
        let mut is_exact = true;
        let multiples = Vec::from_iter(words.iter().map(|&word| {
            let (mantissa, exponent) = decompose_float(restore_float(word));
            let (mantissa, dropped_count) = (i128::from(mantissa), (unit - exponent).clamp(0, 127));
            is_exact &= mantissa.trailing_zeros() as i32 >= dropped_count;
            (mantissa >> dropped_count) << (exponent - unit).clamp(0, 127)
        }));
        require(is_exact)?;
        let (sums, counts) = self.multiples.add_to_sums(additions, &multiples);
        Ok(build_exact_floats(sums, unit, map_slice(&counts, |count| count == 0)))
    }

    fn select_extrema(&mut self, additions: &Additions<'_>, words: &[i64]) -> Attempt<Column> {
        let inversion = -i64::from(self.call.function == AggregateFunction::Max);
        let is_float = self.format == Format::FloatBits;
        // This orders the bits of doubles other than NaN, and is its own inverse.
        let flip = move |word: i64| if is_float && word < 0 { word ^ i64::MAX } else { word };
        let (minima, nulls) = self
            .integers
            .add_to_minima(additions, &map_slice(words, move |word| flip(word) ^ inversion));
        let words = map_pairs(
            &minima,
            &nulls,
            move |rank, is_null| if is_null { 0 } else { flip(rank ^ inversion) },
        );
        Ok(self.format.restore_column(words, Some(nulls)))
    }
}

#[inline(always)]
fn restore_float(word: i64) -> f64 {
    f64::from_bits(word as u64)
}

impl<T: Addend> Frames<T> {
    fn estimate_bytes(&self, key_count: usize, ring_length: usize) -> usize {
        key_count
            * ((REGISTER_LENGTH / 2).max(1 + ring_length) * size_of::<(T, i64)>()
                + size_of::<VecDeque<(i64, T)>>())
            + (self.queue_capacity + self.unmeasured_row_count) * size_of::<(i64, T)>()
    }

    fn prepare_partitions(&mut self, additions: &Additions<'_>) {
        self.totals.resize(additions.key_count, Default::default());
        if additions.bounds.is_some() {
            self.queues.resize(additions.key_count, VecDeque::new());
            if self.unmeasured_row_count >= 8 * additions.key_count {
                self.queue_capacity = self.queues.iter().map(VecDeque::capacity).sum();
                self.unmeasured_row_count = 0;
            }
            self.unmeasured_row_count += additions.keys.len();
        }
    }

    /// Returns the sum and the count of each frame. A skipped row has the value zero.
    fn add_to_sums(&mut self, additions: &Additions<'_>, values: &[T]) -> (Vec<T>, Vec<i64>) {
        if additions.ring_length > 0 {
            return self.add_to_rings(additions, values);
        }
        self.prepare_partitions(additions);
        let (mut sums, mut counts) = (values.to_vec(), vec![1; values.len()]);
        if let Some(nulls) = additions.nulls {
            counts = map_slice(nulls, |is_null| i64::from(!is_null));
        }
        let totals = self.totals.as_mut_slice();
        let rows =
            additions.keys.iter().map(|&key| key as usize).zip(sums.iter_mut().zip(&mut counts));
        // Each row's value and count are replaced by those of its frame.
        let mut add_row = |key: usize, (sum, count): (&mut T, &mut i64), removed: (T, i64)| {
            let total = &mut totals[key];
            *sum += total.0;
            *sum -= removed.0;
            *count += total.1 - removed.1;
            *total = (*sum, *count);
        };
        if let Some((coordinates, starts)) = additions.bounds {
            for ((key, row), (&coordinate, &start)) in rows.zip(coordinates.iter().zip(starts)) {
                let (queue, mut removed) = (&mut self.queues[key], (T::default(), 0));
                while let Some((_, value)) = queue.pop_front_if(|entry| entry.0 < start) {
                    removed.0 += value;
                    removed.1 += 1;
                }
                if *row.1 > 0 {
                    queue.push_back((coordinate, *row.0));
                }
                add_row(key, row, removed);
            }
        } else {
            rows.for_each(|(key, row)| add_row(key, row, Default::default()));
        }
        (sums, counts)
    }

    fn add_to_rings(&mut self, additions: &Additions<'_>, values: &[T]) -> (Vec<T>, Vec<i64>) {
        let width = additions.get_count_width();
        let append_count =
            move |value: T, is_null: bool| (value << width).add_wrapping((!is_null).into());
        let words = match additions.nulls {
            Some(nulls) => map_pairs(values, nulls, append_count),
            None => map_slice(values, move |value| append_count(value, false)),
        };
        let frames = match additions.ring_length < REGISTER_LENGTH {
            true => self.shift_registers(additions, &words),
            false => self.advance_rings(additions, words),
        };
        (
            map_slice(&frames, move |frame| frame >> width),
            map_slice(&frames, move |frame| frame.get_low_word() & ((1 << width) - 1)),
        )
    }

    /// Returns the sum of `words` over each frame.
    fn shift_registers(&mut self, additions: &Additions<'_>, words: &[T]) -> Vec<T> {
        self.registers.resize(additions.key_count, Register::default());
        let (registers, is_delayed) = (self.registers.as_mut_slice(), additions.is_delayed);
        let first_index = (additions.ring_length - usize::from(!is_delayed)) % REGISTER_LENGTH;
        let (keys, words) = (additions.keys, &words[..additions.keys.len()]);
        run_vectorized(
            #[inline(always)]
            move || {
                map_indexed(
                    keys,
                    #[inline(always)]
                    move |row, key| {
                        let later_key = keys.get(row + PREFETCH_DISTANCE).unwrap_or(&0);
                        prefetch_value(registers, *later_key as usize);
                        let totals = &mut registers[key].0;
                        let total = totals[0].add_wrapping(words[row]);
                        let sum = select_unpredictable(is_delayed, totals[0], total)
                            .subtract_wrapping(totals[first_index]);
                        let old_totals = *totals;
                        *totals = std::array::from_fn(|index| {
                            if index == 0 { total } else { old_totals[index - 1] }
                        });
                        sum
                    },
                )
            },
        )
    }

    /// As [`Self::shift_registers`].
    fn advance_rings(&mut self, additions: &Additions<'_>, mut totals: Vec<T>) -> Vec<T> {
        let length = additions.ring_length as u32;
        self.ring_heads.resize(additions.key_count, Default::default());
        self.rings.resize(additions.key_count * additions.ring_length, T::default());
        let (heads, words, is_delayed) =
            (&mut self.ring_heads[..], &mut totals[..], additions.is_delayed);
        let slots = map_indexed(additions.keys, move |row, key| {
            let (total, position) = &mut heads[key];
            let previous_total = std::mem::replace(total, total.add_wrapping(words[row]));
            words[row] = if is_delayed { previous_total } else { *total };
            advance_position(position, key, length)
        });
        let earlier_totals = swap_indexes(&mut self.rings, &slots, &totals);
        map_pairs(&totals, &earlier_totals, T::subtract_wrapping)
    }

    /// Returns the least value of each frame, and whether it has none.
    fn add_to_minima(&mut self, additions: &Additions<'_>, values: &[T]) -> (Vec<T>, Vec<bool>) {
        self.prepare_partitions(additions);
        let rows = additions.keys.iter().zip(values).enumerate();
        let minima = rows.map(|(row, (&key, &value))| {
            let has_value = additions.nulls.is_none_or(|nulls| !nulls[row]);
            let Some((coordinates, starts)) = additions.bounds else {
                let (minimum, count) = &mut self.totals[key as usize];
                let is_better = has_value & ((*count == 0) | (value < *minimum));
                *minimum = select_unpredictable(is_better, value, *minimum);
                *count += i64::from(has_value);
                return (*minimum, *count == 0);
            };
            let queue = &mut self.queues[key as usize];
            while queue.pop_front_if(|entry| entry.0 < starts[row]).is_some() {}
            if has_value {
                while queue.pop_back_if(|entry| entry.1 >= value).is_some() {}
                queue.push_back((coordinates[row], value));
            }
            queue.front().map_or((T::default(), true), |entry| (entry.1, false))
        });
        minima.unzip()
    }
}
