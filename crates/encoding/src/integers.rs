//! Codes a sequence of integers whose length the decoder knows. Every type reduces to these.
//!
//! A transform turns a sequence into one or two simpler ones, which are coded the same way. Each
//! transform that passes a cheap test is tried, and the shortest result wins. Consecutive keys are
//! constant differences, ranges are differences with exceptions, and so on.

use cutwise_types::Result;

use crate::bits::{
    BitReader, BitWriter, count_significant_bits, create_malformed_error, decode_zigzag,
    encode_zigzag,
};
use crate::offsets::{OffsetCoding, read_offsets};
use crate::rank_integers;

/// A transform cannot repay its header on a shorter sequence.
const MIN_TRANSFORMED_LENGTH: usize = 6;
const MIN_OUTLIERS_LENGTH: usize = 64;
/// The tests of a transform look at about this many values.
const SAMPLE_LENGTH: usize = 256;
const DOUBLE_FRACTION_BITS: u32 = 52;

/// The discriminant is the tag. Zero tags a sequence without a transform.
#[derive(Clone, Copy, PartialEq)]
enum Transform {
    /// The first value, and the differences between neighbours.
    Differences = 1,
    /// The majority value, the gaps between the others, and their values.
    Exceptions,
    /// The value and the length of each run.
    Runs,
    /// The sorted distinct values, and each value's index.
    Dictionary,
    /// The median, and the distances from it with interleaved signs.
    Distances,
    /// The sign and exponent of doubles, and their fractions.
    FloatFields,
    /// The gaps between the few values that are far above the rest, those values, and the rest.
    Outliers,
}

use Transform::{Dictionary, Differences, Distances, Exceptions, FloatFields, Outliers, Runs};

const TRANSFORMS: [Transform; 7] =
    [Differences, Exceptions, Runs, Dictionary, Distances, FloatFields, Outliers];
/// Exceeds every chain of transforms that the encoder writes: nested exceptions halve each time.
const MAX_DEPTH: usize = 40;

pub(crate) fn write_integers(writer: &mut BitWriter, values: &[i64]) {
    write_sequence(writer, values, &TRANSFORMS);
}

pub(crate) fn write_collected(writer: &mut BitWriter, values: impl IntoIterator<Item = i64>) {
    write_integers(writer, &values.into_iter().collect::<Vec<_>>());
}

pub(crate) fn read_integers(reader: &mut BitReader<'_>, count: usize) -> Result<Vec<i64>> {
    read_sequence(reader, count, 0)
}

fn write_sequence(writer: &mut BitWriter, values: &[i64], transforms: &[Transform]) {
    writer.charge_values(values.len());
    if values.len() <= 1 {
        return values.iter().for_each(|&value| writer.write_signed(value));
    }
    let plain = OffsetCoding::new(values);
    let mut best: Option<BitWriter> = None;
    if values.len() >= MIN_TRANSFORMED_LENGTH && plain.get_frame().max_offset > 0 {
        for &transform in transforms {
            let best_bits = best.as_ref().map_or(plain.bit_count, BitWriter::bit_count);
            let mut candidate = BitWriter::default();
            candidate.write_gamma(transform as u64);
            let trial = Trial {
                values,
                step: plain.get_frame().step,
                best_bits,
                has_heavy_tail: plain.has_heavy_tail(),
            };
            if trial.write_transformed(&mut candidate, transform).is_some()
                && candidate.bit_count() < best_bits
            {
                best = Some(candidate);
            }
        }
    }
    match best {
        Some(best) => writer.append(&best),
        None => {
            writer.write_gamma(0);
            plain.write(writer);
        }
    }
}

/// An attempt to code `values` in fewer than `best_bits`.
struct Trial<'a> {
    values: &'a [i64],
    /// A common divisor of the differences between values.
    step: u64,
    best_bits: usize,
    has_heavy_tail: bool,
}

impl Trial<'_> {
    /// Returns `None` if the transform is not promising.
    fn write_transformed(&self, writer: &mut BitWriter, transform: Transform) -> Option<()> {
        let values = self.values;
        match transform {
            Differences => {
                let differences = values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
                self.are_small(differences.clone().step_by(self.get_sample_stride()), 0)
                    .then_some(())?;
                writer.write_signed(values[0]);
                write_sequence(
                    writer,
                    &differences.collect::<Vec<_>>(),
                    &[Exceptions, Distances, Outliers],
                );
            }
            Exceptions => self.write_exceptions(writer)?,
            Runs => {
                let run_count = 1 + values.windows(2).filter(|pair| pair[0] != pair[1]).count();
                (3 * run_count <= 2 * values.len()).then_some(())?;
                let runs = values.chunk_by(|left, right| left == right);
                let (run_values, lengths): (Vec<i64>, Vec<i64>) =
                    runs.map(|run| (run[0], run.len() as i64)).unzip();
                writer.write_length(run_count);
                write_sequence(writer, &run_values, &[Differences, Dictionary]);
                write_sequence(writer, &lengths, &[Exceptions]);
            }
            Dictionary => {
                // An index must be at least one bit shorter than a value is now.
                let max_index_bits = (self.best_bits / values.len()).checked_sub(1)?.min(16);
                let (entries, indexes) =
                    rank_integers(values, (values.len() / 3).min(1 << max_index_bits))?;
                writer.write_length(entries.len());
                write_sequence(writer, &entries, &[Differences]);
                write_sequence(writer, &indexes, &[Differences]);
            }
            Distances => {
                let mut sample = self.take_sample();
                let middle = sample.len() / 2;
                let median = *sample.select_nth_unstable(middle).1;
                let get_distance = |value: &i64| value.wrapping_sub(median);
                self.are_small(sample.iter().map(get_distance), 2).then_some(())?;
                writer.write_signed(median);
                let codes = values.iter().map(|value| encode_zigzag(get_distance(value)) as i64);
                write_sequence(writer, &codes.collect::<Vec<_>>(), &[]);
            }
            Outliers => self.write_outliers(writer)?,
            FloatFields => {
                (self.best_bits > DOUBLE_FRACTION_BITS as usize * values.len()).then_some(())?;
                let split = |bits: &i64| {
                    (bits >> DOUBLE_FRACTION_BITS, bits & ((1 << DOUBLE_FRACTION_BITS) - 1))
                };
                let (exponents, fractions): (Vec<i64>, Vec<i64>) = values.iter().map(split).unzip();
                write_sequence(writer, &exponents, &[Dictionary, Distances]);
                write_sequence(writer, &fractions, &[]);
            }
        }
        Some(())
    }

    fn write_exceptions(&self, writer: &mut BitWriter) -> Option<()> {
        let majority =
            find_majority_candidate(self.values.iter().copied().step_by(self.get_sample_stride()));
        let exception_count = self.values.iter().filter(|&&value| value != majority).count();
        (2 * exception_count < self.values.len()).then_some(())?;
        writer.write_signed(majority);
        self.write_selected(writer, |value| value != majority);
        Some(())
    }

    fn write_outliers(&self, writer: &mut BitWriter) -> Option<()> {
        (self.values.len() >= MIN_OUTLIERS_LENGTH && self.has_heavy_tail).then_some(())?;
        let mut sample = self.take_sample();
        let index = sample.len() * 15 / 16;
        let limit = sample.select_nth_unstable(index).1.saturating_mul(4);
        let others: Vec<i64> =
            self.values.iter().copied().filter(|&value| value <= limit).collect();
        (self.values.len() / 2..self.values.len()).contains(&others.len()).then_some(())?;
        self.write_selected(writer, |value| value > limit);
        write_sequence(writer, &others, &[]);
        Some(())
    }

    /// Writes the count of the selected values, the gaps between their positions, and the values.
    fn write_selected(&self, writer: &mut BitWriter, is_selected: impl Fn(i64) -> bool) {
        let (mut gaps, values): (Vec<i64>, Vec<i64>) =
            (1..).zip(self.values.iter().copied()).filter(|(_, value)| is_selected(*value)).unzip();
        (1..gaps.len()).rev().for_each(|index| gaps[index] -= gaps[index - 1]);
        writer.write_length(values.len());
        write_sequence(writer, &gaps, &[]);
        write_sequence(writer, &values, &[Exceptions]);
    }

    fn take_sample(&self) -> Vec<i64> {
        self.values.iter().copied().step_by(self.get_sample_stride()).collect()
    }

    /// The stride is odd, so that it rarely matches a period of the data.
    fn get_sample_stride(&self) -> usize {
        (self.values.len() / SAMPLE_LENGTH) | 1
    }

    /// Whether coding residuals like `sample` in their significant bits plus `overhead_bits` wins.
    fn are_small(&self, sample: impl ExactSizeIterator<Item = i64>, overhead_bits: u32) -> bool {
        let sample_length = sample.len();
        let count_bits = |residual: i64| {
            (overhead_bits + count_significant_bits(residual.unsigned_abs() >> self.step.ilog2()))
                .saturating_sub(1) as usize
        };
        sample.map(count_bits).sum::<usize>() * self.values.len() * 8
            < self.best_bits * sample_length * 7
            || overhead_bits == 0 && self.values.is_sorted()
    }
}

/// The Boyer-Moore vote: returns the majority value if there is one.
fn find_majority_candidate(values: impl Iterator<Item = i64>) -> i64 {
    let vote = |(candidate, lead): (i64, usize), value| match lead {
        0 => (value, 1),
        _ => (candidate, if value == candidate { lead + 1 } else { lead - 1 }),
    };
    values.fold((0, 0), vote).0
}

fn read_sequence(reader: &mut BitReader<'_>, count: usize, depth: usize) -> Result<Vec<i64>> {
    reader.charge_values(count)?;
    if count <= 1 {
        return Ok((0..count).map(|_| reader.read_signed()).collect());
    }
    let Some(index) = reader.read_gamma().checked_sub(1) else {
        return Ok(read_offsets(reader, count));
    };
    let transform = TRANSFORMS.get(index as usize).filter(|_| depth < MAX_DEPTH);
    let transform = transform.ok_or_else(|| create_malformed_error("a transform is invalid"))?;
    let values = read_transformed(reader, *transform, count, depth + 1)?;
    values.ok_or_else(|| create_malformed_error("a position, length or index is out of range"))
}

/// Returns `None` if the sequences of the transform are inconsistent.
fn read_transformed(
    reader: &mut BitReader<'_>,
    transform: Transform,
    count: usize,
    depth: usize,
) -> Result<Option<Vec<i64>>> {
    Ok(match transform {
        Differences => {
            let first = std::iter::once(reader.read_signed());
            Some(accumulate_differences(first.chain(read_sequence(reader, count - 1, depth)?)))
        }
        Exceptions => {
            let mut values = vec![reader.read_signed(); count];
            read_selected(reader, depth)?
                .into_iter()
                .try_for_each(|(index, value)| values.get_mut(index).map(|slot| *slot = value))
                .map(|()| values)
        }
        Outliers => {
            let outliers = read_selected(reader, depth)?;
            let mut others =
                read_sequence(reader, count.saturating_sub(outliers.len()), depth)?.into_iter();
            let mut outliers = outliers.into_iter().peekable();
            let take_value = |index| {
                let outlier = outliers.next_if(|outlier| outlier.0 == index);
                outlier.map(|(_, value)| value).or_else(|| others.next())
            };
            (0..count).map(take_value).collect()
        }
        Runs => {
            let run_count = reader.read_length();
            let run_values = read_sequence(reader, run_count, depth)?;
            let mut values = Vec::with_capacity(count);
            for (value, length) in
                run_values.into_iter().zip(read_sequence(reader, run_count, depth)?)
            {
                values.resize(values.len().saturating_add(length as usize).min(count + 1), value);
            }
            (values.len() == count).then_some(values)
        }
        Dictionary => {
            let entry_count = reader.read_length();
            let entries = read_sequence(reader, entry_count, depth)?;
            let indexes = read_sequence(reader, count, depth)?;
            indexes.into_iter().map(|index| entries.get(index as usize).copied()).collect()
        }
        Distances => {
            let median = reader.read_signed();
            let codes = read_sequence(reader, count, depth)?.into_iter();
            Some(codes.map(|code| median.wrapping_add(decode_zigzag(code as u64))).collect())
        }
        FloatFields => {
            let exponents = read_sequence(reader, count, depth)?;
            let fields = exponents.into_iter().zip(read_sequence(reader, count, depth)?);
            Some(
                fields
                    .map(|(exponent, fraction)| exponent << DOUBLE_FRACTION_BITS | fraction)
                    .collect(),
            )
        }
    })
}

/// Returns the indexes and values of `Trial::write_selected`.
fn read_selected(reader: &mut BitReader<'_>, depth: usize) -> Result<Vec<(usize, i64)>> {
    let count = reader.read_length();
    let positions = accumulate_differences(read_sequence(reader, count, depth)?);
    let indexes = positions.into_iter().map(|position| position.wrapping_sub(1) as usize);
    Ok(indexes.zip(read_sequence(reader, count, depth)?).collect())
}

fn accumulate_differences(differences: impl IntoIterator<Item = i64>) -> Vec<i64> {
    let mut sum = 0i64;
    let add = |difference| {
        sum = sum.wrapping_add(difference);
        sum
    };
    differences.into_iter().map(add).collect()
}
