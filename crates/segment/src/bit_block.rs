//! A block of 32-bit offsets, packed with one width and a list of the *exceptions* that exceed it.
//!
//! The `bitpacking` crate selects its vector instructions at run time, and its byte layout does not
//! depend on them.

use bitpacking::{BitPacker, BitPacker8x};
use cutwise_types::simd::fold_slice;
use cutwise_types::{Error, Result};

pub(crate) const GROUP_LENGTH: usize = BitPacker8x::BLOCK_LEN;
/// Consecutive offsets are in different lanes, whose 32-bit words alternate.
const LANE_COUNT: usize = 8;
/// Each exception takes as long to decode as about ten other offsets.
const MIN_ROWS_PER_EXCEPTION: usize = 16;
/// Exceptions must save a bit for this many rows.
const ROWS_PER_SAVED_BIT: usize = 2;
const ROW_INDEX_BYTES: usize = 2;

/// The bytes are the packed groups, the ascending 16-bit rows of the exceptions, and their offsets.
#[derive(Clone, Copy)]
pub(crate) struct BitLayout {
    pub width: u8,
    pub exception_count: u16,
    /// The size of the offset of an exception, from 1 to 4.
    pub exception_bytes: u8,
}

pub(crate) struct BitBlock<'a> {
    layout: BitLayout,
    groups: &'a [u8],
    exception_rows: &'a [[u8; ROW_INDEX_BYTES]],
    exception_offsets: &'a [u8],
}

impl BitLayout {
    pub fn from_width(width: u8) -> Self {
        Self { width, exception_count: 0, exception_bytes: 1 }
    }

    /// Returns the smallest layout of `offsets`, which are whole groups.
    pub fn choose(offsets: &[u32]) -> Self {
        let max_width = (u32::BITS
            - fold_slice(offsets, 0, |bits, offset| bits | offset).leading_zeros())
            as u8;
        let mut best = Self::from_width(max_width);
        let mut max_bytes =
            best.count_bytes(offsets.len()).saturating_sub(offsets.len() / ROWS_PER_SAVED_BIT / 8);
        for width in (0..max_width).rev() {
            let count = fold_slice(offsets, 0, move |count, offset| {
                count + u32::from(offset >> width != 0)
            });
            if count as usize * MIN_ROWS_PER_EXCEPTION > offsets.len() {
                break;
            }
            let layout = Self {
                width,
                exception_count: count as u16,
                exception_bytes: max_width.div_ceil(8),
            };
            if layout.count_bytes(offsets.len()) < max_bytes {
                (best, max_bytes) = (layout, layout.count_bytes(offsets.len()));
            }
        }
        best
    }

    pub fn count_bytes(self, row_count: usize) -> usize {
        let exception_bytes = ROW_INDEX_BYTES + usize::from(self.exception_bytes);
        self.count_group_bytes(row_count) + usize::from(self.exception_count) * exception_bytes
    }

    pub fn count_group_bytes(self, row_count: usize) -> usize {
        row_count.next_multiple_of(GROUP_LENGTH) / 8 * usize::from(self.width)
    }

    /// `offsets` are whole groups. Their exceptions become zero.
    pub fn pack_offsets(self, offsets: &mut [u32], output: &mut Vec<u8>) {
        let (mut exception_rows, mut exception_offsets) = (Vec::new(), Vec::<u8>::new());
        if self.exception_count > 0 {
            for (row, offset) in
                (0u32..).zip(&mut *offsets).filter(|entry| *entry.1 >> self.width != 0)
            {
                exception_rows.extend((row as u16).to_le_bytes());
                exception_offsets
                    .extend(&std::mem::take(offset).to_le_bytes()[..self.exception_bytes.into()]);
            }
        }
        let (packer, mut buffer) = (BitPacker8x::new(), [0; 4 * GROUP_LENGTH]);
        for group in offsets.chunks_exact(GROUP_LENGTH) {
            let length = packer.compress(group, &mut buffer, self.width);
            output.extend_from_slice(&buffer[..length]);
        }
        output.extend(exception_rows);
        output.extend(exception_offsets);
    }
}

impl<'a> BitBlock<'a> {
    pub fn new(layout: BitLayout, bytes: &'a [u8], row_count: usize) -> Result<Self> {
        let expected_bytes = layout.count_bytes(row_count);
        if bytes.len() != expected_bytes
            || layout.width > 32
            || !(1..=4).contains(&layout.exception_bytes)
        {
            let message =
                format!("a segment block has {} bytes, expected {expected_bytes}", bytes.len());
            return Err(Error::corrupted(message));
        }
        let (groups, exceptions) = bytes.split_at(layout.count_group_bytes(row_count));
        let (rows, exception_offsets) =
            exceptions.split_at(ROW_INDEX_BYTES * usize::from(layout.exception_count));
        Ok(Self { layout, groups, exception_rows: rows.as_chunks().0, exception_offsets })
    }

    /// Overwrites `offsets` with whole groups, from `first_group` on.
    pub fn unpack_groups(&self, first_group: usize, offsets: &mut [u32]) {
        let (packer, width) = (BitPacker8x::new(), self.layout.width);
        let group_bytes = self.layout.count_group_bytes(GROUP_LENGTH);
        for (index, group) in (first_group..).zip(offsets.chunks_exact_mut(GROUP_LENGTH)) {
            packer.decompress(&self.groups[index * group_bytes..], group, width);
        }
        for (index, &row) in self.exception_rows.iter().enumerate() {
            let row = usize::from(u16::from_le_bytes(row)).wrapping_sub(first_group * GROUP_LENGTH);
            if let Some(offset) = offsets.get_mut(row) {
                *offset = self.get_exception(index);
            }
        }
    }

    /// Decodes only the offset of `row`.
    #[inline]
    pub fn get_offset(&self, row: usize) -> u32 {
        let (words, width) = (self.groups.as_chunks::<4>().0, usize::from(self.layout.width));
        let bit_index = row / LANE_COUNT * width;
        let read_word = |index: usize| {
            words
                .get(index * LANE_COUNT + row % LANE_COUNT)
                .map_or(0, |&word| u64::from(u32::from_le_bytes(word)))
        };
        let bits = read_word(bit_index / 32) | read_word(bit_index / 32 + 1) << 32;
        let offset = (bits >> (bit_index % 32) & ((1 << width) - 1)) as u32;
        if offset != 0 {
            return offset;
        }
        let search =
            self.exception_rows.binary_search_by_key(&row, |&row| u16::from_le_bytes(row).into());
        search.map_or(0, |index| self.get_exception(index))
    }

    #[inline]
    fn get_exception(&self, index: usize) -> u32 {
        let length = usize::from(self.layout.exception_bytes);
        let bytes = &self.exception_offsets[index * length..][..length];
        bytes.iter().rfold(0, |offset, &byte| offset << 8 | u32::from(byte))
    }
}
