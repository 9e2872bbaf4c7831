//! Bit streams, least significant bit first, and the universal codes written to them.
//!
//! A few bits can describe very many values. So that a decoder's memory stays proportional to its
//! input, both sides count the decoded values, the reader refuses more than a fixed number per
//! byte, and the writer pads its output when it would exceed that.

use cutwise_types::{Error, Result};

const BASE_VALUE_BUDGET: usize = 1 << 16;
const VALUE_BUDGET_PER_BYTE: usize = 1 << 13;
/// The most bits that one unaligned 64-bit load is sure to contain.
const PEEK_BITS: u32 = 56;

pub(crate) fn create_malformed_error(cause: &str) -> Error {
    Error::corrupted(format!("cannot decode rows: {cause}"))
}

#[inline]
pub(crate) fn count_significant_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
#[inline]
pub(crate) fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

#[inline]
pub(crate) fn decode_zigzag(code: u64) -> i64 {
    (code >> 1) as i64 ^ -((code & 1) as i64)
}

#[inline]
fn keep_low_bits(value: u64, bit_count: u32) -> u64 {
    value & !u64::MAX.unbounded_shl(bit_count)
}

#[derive(Default)]
pub(crate) struct BitWriter {
    words: Vec<u64>,
    pending_bits: u64,
    /// Less than 64.
    pending_count: u32,
    value_count: usize,
}

impl BitWriter {
    pub fn bit_count(&self) -> usize {
        64 * self.words.len() + self.pending_count as usize
    }

    /// Must match each [`BitReader::charge_values`] of the decoder.
    pub fn charge_values(&mut self, value_count: usize) {
        self.value_count += value_count;
    }

    /// Writes the low `bit_count` bits of `value`, at most 64.
    #[inline]
    pub fn write_bits(&mut self, value: u64, bit_count: u32) {
        let value = keep_low_bits(value, bit_count);
        self.pending_bits |= value << self.pending_count;
        if self.pending_count + bit_count >= 64 {
            self.words.push(self.pending_bits);
            self.pending_bits = value.unbounded_shr(64 - self.pending_count);
        }
        self.pending_count = (self.pending_count + bit_count) % 64;
    }

    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// Writes `value` zeros and a one.
    #[inline]
    pub fn write_unary(&mut self, value: u64) {
        (0..value / 64).for_each(|_| self.write_bits(0, 64));
        self.write_bits(1 << (value % 64), (value % 64) as u32 + 1);
    }

    /// Writes the bit length in unary, and then the bits below the leading one.
    #[inline]
    pub fn write_gamma(&mut self, value: u64) {
        let bit_count = count_significant_bits(value);
        self.write_unary(bit_count.into());
        self.write_bits(value, bit_count.saturating_sub(1));
    }

    /// As [`Self::write_gamma`], with the bit length itself in that code.
    pub fn write_unsigned(&mut self, value: u64) {
        let bit_count = count_significant_bits(value);
        self.write_gamma(bit_count.into());
        self.write_bits(value, bit_count.saturating_sub(1));
    }

    pub fn write_signed(&mut self, value: i64) {
        self.write_unsigned(encode_zigzag(value));
    }

    pub fn write_length(&mut self, length: usize) {
        self.write_unsigned(length as u64);
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_bits(byte.into(), 8));
    }

    pub fn append(&mut self, other: &Self) {
        other.words.iter().for_each(|&word| self.write_bits(word, 64));
        self.write_bits(other.pending_bits, other.pending_count);
        self.value_count += other.value_count;
    }

    pub fn finish(self) -> Vec<u8> {
        let min_length =
            self.value_count.saturating_sub(BASE_VALUE_BUDGET).div_ceil(VALUE_BUDGET_PER_BYTE);
        let words = self.words.iter().chain([&self.pending_bits]);
        let mut bytes: Vec<u8> = words.flat_map(|word| word.to_le_bytes()).collect();
        bytes.resize(self.bit_count().div_ceil(8).max(min_length), 0);
        bytes
    }
}

/// Reads zeros past the end of its bytes. The next charge or [`Self::finish`] reports that, which
/// keeps error handling out of the per-value loops.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
    value_budget: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            position: 0,
            value_budget: BASE_VALUE_BUDGET + VALUE_BUDGET_PER_BYTE * bytes.len(),
        }
    }

    /// Must precede each allocation of `value_count` values.
    pub fn charge_values(&mut self, value_count: usize) -> Result<()> {
        self.check_remaining_bits(0)?;
        self.value_budget = (self.value_budget.checked_sub(value_count)).ok_or_else(|| {
            create_malformed_error("there are too many values for the input's length")
        })?;
        Ok(())
    }

    pub fn check_remaining_bits(&self, bit_count: usize) -> Result<()> {
        if self.position.saturating_add(bit_count) > 8 * self.bytes.len() {
            return Err(create_malformed_error("the input ends early"));
        }
        Ok(())
    }

    #[inline]
    fn peek_bits(&self) -> u64 {
        let remaining = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match remaining.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => remaining.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }

    /// `bit_count` is at most 64.
    #[inline]
    pub fn read_bits(&mut self, bit_count: u32) -> u64 {
        let mut value = self.peek_bits();
        if bit_count > PEEK_BITS {
            self.position += 32;
            value |= self.peek_bits() << 32;
            self.position -= 32;
        }
        self.position += bit_count as usize;
        keep_low_bits(value, bit_count)
    }

    /// Reads `count` codes. `decode` returns the value and the length of the code at the start of a
    /// word. A code that may exceed the word is read with `read_long_code` instead.
    #[inline]
    pub fn read_codes(
        &mut self,
        count: usize,
        decode: impl Fn(u64) -> (u64, u32),
        read_long_code: impl Fn(&mut Self) -> u64,
    ) -> Vec<u64> {
        let mut values = vec![0; count];
        // Local variables stay in registers, and two codes share a load where they fit.
        let (bytes, mut position, mut index) = (self.bytes, self.position, 0);
        while index < count {
            if let Some(word) = bytes.get(position / 8..).and_then(<[u8]>::first_chunk) {
                let word = u64::from_le_bytes(*word) >> (position % 8);
                let (first, first_length) = decode(word);
                let (second, second_length) = decode(word.wrapping_shr(first_length));
                values[index] = first;
                if first_length + second_length <= PEEK_BITS && index + 1 < count {
                    values[index + 1] = second;
                    position += (first_length + second_length) as usize;
                    index += 2;
                    continue;
                } else if first_length <= PEEK_BITS {
                    position += first_length as usize;
                    index += 1;
                    continue;
                }
            }
            self.position = position;
            values[index] = read_long_code(self);
            (position, index) = (self.position, index + 1);
        }
        self.position = position;
        values
    }

    pub fn read_flag(&mut self) -> bool {
        self.read_bits(1) == 1
    }

    #[inline]
    pub fn read_unary(&mut self) -> u64 {
        let start = self.position;
        let mut bits = self.peek_bits();
        while bits == 0 && self.position < 8 * self.bytes.len() {
            self.position += PEEK_BITS as usize;
            bits = self.peek_bits();
        }
        self.position += bits.trailing_zeros() as usize + 1;
        (self.position - start - 1) as u64
    }

    #[inline]
    pub fn read_gamma(&mut self) -> u64 {
        let bit_count = self.read_unary();
        self.read_below_leading_one(bit_count)
    }

    pub fn read_unsigned(&mut self) -> u64 {
        let bit_count = self.read_gamma();
        self.read_below_leading_one(bit_count)
    }

    #[inline]
    fn read_below_leading_one(&mut self, bit_count: u64) -> u64 {
        let low_bit_count = (bit_count.min(64) as u32).saturating_sub(1);
        u64::from(bit_count > 0) << low_bit_count | self.read_bits(low_bit_count)
    }

    pub fn read_signed(&mut self) -> i64 {
        decode_zigzag(self.read_unsigned())
    }

    pub fn read_length(&mut self) -> usize {
        self.read_unsigned() as usize
    }

    pub fn read_bytes(&mut self, byte_count: usize) -> Result<Vec<u8>> {
        self.check_remaining_bits(byte_count.saturating_mul(8))?;
        let mut bytes = vec![0; byte_count];
        let (words, remainder) = bytes.as_chunks_mut();
        words.fill_with(|| self.read_bits(64).to_le_bytes());
        remainder.fill_with(|| self.read_bits(8) as u8);
        Ok(bytes)
    }

    /// Checks that only padding remains.
    pub fn finish(self) -> Result<()> {
        self.check_remaining_bits(0)?;
        if self.bytes[self.position.div_ceil(8)..].iter().any(|&byte| byte != 0) {
            return Err(create_malformed_error("there are trailing bytes"));
        }
        Ok(())
    }
}

/// Converts a decoded integer to the narrower type that it must fit.
pub(crate) fn narrow_integer<T: TryFrom<i64>>(value: i64) -> Result<T> {
    T::try_from(value).map_err(|_| create_malformed_error("an integer is out of range"))
}
