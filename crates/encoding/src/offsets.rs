//! Codes each integer of a sequence by itself, as its offset in a frame of reference.

use crate::bits::{BitReader, BitWriter, count_significant_bits, encode_zigzag};
use crate::{Frame, find_frame};

#[derive(Clone, Copy)]
enum Code {
    /// Truncated binary, for uniform offsets. A constant sequence takes no bits.
    Uniform,
    /// Golomb-Rice, for geometric offsets such as the gaps between random keys. With no low bits,
    /// gaps become a bitmap.
    Rice { low_bit_count: u32 },
    /// Exponential Golomb, for heavy tails and outliers.
    Exponential { low_bit_count: u32 },
}

/// The smallest code for a sequence.
pub(crate) struct OffsetCoding {
    frame: Frame,
    offsets: Vec<u64>,
    code: Code,
    /// Includes an estimate for the header.
    pub bit_count: usize,
}

impl OffsetCoding {
    pub fn new(values: &[i64]) -> Self {
        let frame = find_frame(values);
        let offsets: Vec<u64> =
            values.iter().copied().map(frame.create_offset_function()).collect();
        let header_fields = [encode_zigzag(frame.base), frame.step - 1];
        let header_bits: u32 =
            header_fields.map(|field| 2 + count_significant_bits(field) * 5 / 4).iter().sum();
        let (code, payload_bits) = choose_code(&offsets, frame.max_offset);
        Self { frame, offsets, code, bit_count: header_bits as usize + payload_bits }
    }

    pub fn get_frame(&self) -> Frame {
        self.frame
    }

    pub fn has_heavy_tail(&self) -> bool {
        matches!(self.code, Code::Exponential { .. })
    }

    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_signed(self.frame.base);
        writer.write_unsigned(self.frame.step - 1);
        let (tag, parameter) = match self.code {
            Code::Uniform => (0, self.frame.max_offset),
            Code::Rice { low_bit_count } => (1, low_bit_count.into()),
            Code::Exponential { low_bit_count } => (2, low_bit_count.into()),
        };
        writer.write_unary(tag);
        writer.write_unsigned(parameter);
        let offsets = self.offsets.iter().copied();
        match self.code {
            Code::Uniform if parameter == 0 => {}
            Code::Uniform => {
                let code = TruncatedBinary::new(parameter);
                offsets.for_each(|offset| writer.write_bits(offset, code.get_length(offset)));
            }
            Code::Rice { low_bit_count } => offsets.for_each(|offset| {
                writer.write_unary(offset >> low_bit_count);
                writer.write_bits(offset, low_bit_count);
            }),
            Code::Exponential { low_bit_count } => offsets.for_each(|offset| {
                writer.write_gamma(offset >> low_bit_count);
                writer.write_bits(offset, low_bit_count);
            }),
        }
    }
}

pub(crate) fn read_offsets(reader: &mut BitReader<'_>, count: usize) -> Vec<i64> {
    let (base, step) = (reader.read_signed(), reader.read_unsigned().wrapping_add(1));
    let (tag, parameter) = (reader.read_unary(), reader.read_unsigned());
    let low_bit_count = parameter.min(63) as u32;
    let offsets = match tag {
        0 if parameter == 0 => return vec![base; count],
        0 => {
            let code = TruncatedBinary::new(parameter);
            reader.read_codes(
                count,
                |word| code.decode_word(word),
                |reader| code.read_offset(reader),
            )
        }
        1 => {
            let decode_word = |word: u64| {
                let high_bits = word.trailing_zeros();
                let low_bits = word.wrapping_shr(high_bits + 1) & ((1 << low_bit_count) - 1);
                (u64::from(high_bits) << low_bit_count | low_bits, high_bits + 1 + low_bit_count)
            };
            reader.read_codes(count, decode_word, |reader| {
                reader.read_unary() << low_bit_count | reader.read_bits(low_bit_count)
            })
        }
        _ => {
            let decode_word = |word: u64| {
                let high_count = word.trailing_zeros().min(63);
                let stored_count = high_count.saturating_sub(1);
                let bits = word >> high_count >> 1;
                let high_bits = (1 << high_count >> 1) | bits & ((1 << stored_count) - 1);
                let low_bits = (bits >> stored_count) & ((1 << low_bit_count) - 1);
                (
                    high_bits << low_bit_count | low_bits,
                    high_count + 1 + stored_count + low_bit_count,
                )
            };
            reader.read_codes(count, decode_word, |reader| {
                reader.read_gamma() << low_bit_count | reader.read_bits(low_bit_count)
            })
        }
    };
    offsets
        .into_iter()
        .map(|offset| base.wrapping_add_unsigned(offset.wrapping_mul(step)))
        .collect()
}

/// Plain binary, without the top bit wherever the lower bits imply that it is zero.
#[derive(Clone, Copy)]
struct TruncatedBinary {
    top_bit_index: u32,
    max_offset: u64,
}

impl TruncatedBinary {
    /// `max_offset` is positive.
    fn new(max_offset: u64) -> Self {
        Self { top_bit_index: max_offset.ilog2(), max_offset }
    }

    #[inline]
    fn get_length(self, offset: u64) -> u32 {
        self.top_bit_index + u32::from(offset | 1 << self.top_bit_index <= self.max_offset)
    }

    /// Returns the offset at the start of `word`, and its length.
    #[inline]
    fn decode_word(self, word: u64) -> (u64, u32) {
        let top_bit = 1 << self.top_bit_index;
        let low_bits = word & (top_bit - 1);
        let has_top_bit = low_bits | top_bit <= self.max_offset;
        let offset = low_bits | word & top_bit & u64::from(has_top_bit).wrapping_neg();
        (offset, self.top_bit_index + u32::from(has_top_bit))
    }

    #[inline]
    fn read_offset(self, reader: &mut BitReader<'_>) -> u64 {
        let low_bits = reader.read_bits(self.top_bit_index);
        low_bits
            | reader.read_bits(self.get_length(low_bits) - self.top_bit_index) << self.top_bit_index
    }
}

/// Returns the best code with the bits of its parameter and of `offsets`.
fn choose_code(offsets: &[u64], max_offset: u64) -> (Code, usize) {
    const PARAMETER_BITS: usize = 8;
    if max_offset == 0 {
        return (Code::Uniform, 2);
    }
    let uniform = TruncatedBinary::new(max_offset);
    let mut uniform_bits = uniform.top_bit_index as usize;
    let mut length_counts = [0usize; 65];
    let mut sum = 0u128;
    for &offset in offsets {
        uniform_bits += uniform.get_length(offset) as usize;
        length_counts[count_significant_bits(offset) as usize] += 1;
        sum += u128::from(offset);
    }
    // Optimal for a geometric distribution, to within rounding.
    let low_bit_count = ((2 * sum / offsets.len() as u128).div_ceil(2).max(1)).ilog2().min(63);
    let rice_lengths =
        offsets.iter().map(|offset| (offset >> low_bit_count) + u64::from(low_bit_count) + 1);
    let rice = (Code::Rice { low_bit_count }, rice_lengths.sum::<u64>() as usize);
    let exponential =
        choose_exponential_code(&length_counts[..=uniform.top_bit_index as usize + 1]);
    let candidates = [(Code::Uniform, uniform_bits), rice, exponential].into_iter();
    let best = candidates.min_by_key(|candidate| candidate.1).expect("there are three candidates");
    (best.0, PARAMETER_BITS + best.1)
}

/// `length_counts[n]` offsets have `n` significant bits. The low bits end just below the median.
fn choose_exponential_code(length_counts: &[usize]) -> (Code, usize) {
    let total_count: usize = length_counts.iter().sum();
    let mut shorter_count = 0;
    let is_median = |count: &usize| {
        shorter_count += count;
        2 * shorter_count >= total_count
    };
    let low_bit_count = length_counts.iter().position(is_median).unwrap_or(0).saturating_sub(1);
    let count_bits = |(length, count): (usize, &usize)| {
        count * (low_bit_count + (2 * length.saturating_sub(low_bit_count)).max(1))
    };
    let bit_count = length_counts.iter().enumerate().map(count_bits).sum();
    (Code::Exponential { low_bit_count: low_bit_count as u32 }, bit_count)
}
