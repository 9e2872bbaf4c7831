//! Lightweight compression of one block of integers.
//!
//! Every scheme decodes without a branch per value.

use std::ops::Range;

use cutwise_encoding::find_frame;
use cutwise_types::simd::{extend_mapped, extend_with_pairs, map_pairs, map_slice, run_vectorized};
use cutwise_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::BLOCK_ROW_COUNT;
use crate::bit_block::{BitBlock, BitLayout, GROUP_LENGTH};

/// A run is an `i64` value and a `u16` length.
const RUN_BYTES: usize = 10;
/// Plain values decode faster, so packed ones must save a byte each.
const MAX_WIDE_BYTES: usize = 7;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Packing {
    /// A value is `base + step * offset`. If `is_delta`, the differences between consecutive
    /// offsets are packed instead of the offsets.
    Bits {
        base: i64,
        step: u64,
        width: u8,
        is_delta: bool,
    },
    Runs,
    Plain,
    /// As `Bits`, for offsets of `32 + width` bits. A group has its packed high bits, and then 4 bytes
    /// for the low bits of each value.
    WideBits {
        base: i64,
        step: u64,
        width: u8,
    },
    /// As `Bits`, with the exceptions of a [`BitLayout`].
    PatchedBits {
        base: i64,
        step: u64,
        width: u8,
        is_delta: bool,
        exception_count: u16,
        exception_bytes: u8,
    },
}

/// A block whose values are `base + step * offset`, with offsets of 32 bits.
pub(crate) struct NarrowBlock<'a> {
    pub base: i64,
    pub step: u64,
    is_delta: bool,
    bits: BitBlock<'a>,
}

impl Packing {
    /// Returns the base, the step, whether it has differences, and the layout, for offsets of 32 bits.
    fn get_narrow_fields(self) -> Option<(i64, u64, bool, BitLayout)> {
        match self {
            Self::Bits { base, step, width, is_delta } => {
                Some((base, step, is_delta && width > 0, BitLayout::from_width(width)))
            }
            Self::PatchedBits { base, step, width, is_delta, exception_count, exception_bytes } => {
                Some((base, step, is_delta, BitLayout { width, exception_count, exception_bytes }))
            }
            Self::Runs | Self::Plain | Self::WideBits { .. } => None,
        }
    }

    /// Returns the bytes of the groups that have `rows` and those of the exceptions, or `None` if
    /// decoding needs all bytes.
    pub fn find_byte_ranges(
        self,
        row_count: usize,
        rows: Range<usize>,
    ) -> Option<[Range<usize>; 2]> {
        let (layout, extra_bytes) = match (self, self.get_narrow_fields()) {
            (Self::Plain, _) => return Some([8 * rows.start..8 * rows.end.min(row_count), 0..0]),
            (Self::WideBits { width, .. }, _) => (BitLayout::from_width(width), 4 * GROUP_LENGTH),
            (_, Some((_, _, false, layout))) => (layout, 0),
            _ => return None,
        };
        let group_bytes = layout.count_group_bytes(GROUP_LENGTH) + extra_bytes;
        let groups = rows.start / GROUP_LENGTH..rows.end.min(row_count).div_ceil(GROUP_LENGTH);
        let exceptions = layout.count_group_bytes(row_count)..layout.count_bytes(row_count);
        Some([groups.start * group_bytes..groups.end * group_bytes, exceptions])
    }
}

impl<'a> NarrowBlock<'a> {
    /// Returns `None` for another packing.
    pub fn new(packing: Packing, bytes: &'a [u8], row_count: usize) -> Result<Option<Self>> {
        let Some((base, step, is_delta, layout)) = packing.get_narrow_fields() else {
            return Ok(None);
        };
        Ok(Some(Self { base, step, is_delta, bits: BitBlock::new(layout, bytes, row_count)? }))
    }

    pub fn has_independent_groups(&self) -> bool {
        !self.is_delta
    }

    /// Overwrites `offsets` with whole groups from `first_group` on. They must be independent.
    pub fn unpack_groups(&self, first_group: usize, offsets: &mut [u32]) {
        self.bits.unpack_groups(first_group, offsets);
    }

    /// Appends `first_row` plus the index of each of `offsets` that stands for `integer`. Few should.
    pub fn find_equal_rows(
        &self,
        offsets: &[u32],
        integer: i64,
        first_row: u32,
        rows: &mut Vec<u32>,
    ) {
        const PART_LENGTH: usize = 64;
        let (difference, step) = (integer.wrapping_sub(self.base) as u64, self.step.max(1));
        let Some(expected) =
            u32::try_from(difference / step).ok().filter(|_| difference % step == 0)
        else {
            return;
        };
        run_vectorized(
            #[inline(always)]
            || {
                for (part, start) in
                    offsets.chunks(PART_LENGTH).zip((first_row..).step_by(PART_LENGTH))
                {
                    if part
                        .iter()
                        .fold(false, |has_match, &offset| has_match | (offset == expected))
                    {
                        rows.extend(
                            (start..)
                                .zip(part)
                                .filter(|pair| *pair.1 == expected)
                                .map(|pair| pair.0),
                        );
                    }
                }
            },
        );
    }

    /// Overwrites `offsets`, which has the block's rows, rounded up to whole groups.
    pub fn unpack_offsets(&self, offsets: &mut [u32]) {
        self.bits.unpack_groups(0, offsets);
        if self.is_delta {
            // This is faster than `decompress_sorted`, whose intrinsics are not inlined.
            let mut sum = 0u32;
            for offset in offsets {
                sum = sum.wrapping_add(*offset);
                *offset = sum;
            }
        }
    }
}

/// Appends the smallest form of `values`, of which there are at most [`BLOCK_ROW_COUNT`], to `output`.
pub(crate) fn pack_integers(values: &[i64], output: &mut Vec<u8>) -> Packing {
    let frame = find_frame(values);
    let (base, step, get_offset) = (frame.base, frame.step, frame.create_offset_function());
    let run_bytes = RUN_BYTES * count_runs(values);
    if frame.max_offset <= u32::MAX.into() {
        let mut offsets = map_slice(values, move |value| get_offset(value) as u32);
        let is_delta = offsets.is_sorted();
        if is_delta && !offsets.is_empty() {
            let differences =
                map_pairs(&offsets[1..], &offsets, |offset, previous| offset - previous);
            offsets[1..].copy_from_slice(&differences);
        }
        offsets.resize(values.len().next_multiple_of(GROUP_LENGTH), 0);
        let layout @ BitLayout { width, exception_count, exception_bytes } =
            BitLayout::choose(&offsets);
        // Runs decode faster than exceptions, and operators use them.
        let plain_bytes = BitLayout::from_width(width.max(u8::from(exception_count > 0)))
            .count_bytes(values.len());
        if layout.count_bytes(values.len()).max(plain_bytes) <= run_bytes.min(8 * values.len()) {
            layout.pack_offsets(&mut offsets, output);
            return match exception_count {
                0 => Packing::Bits { base, step, width, is_delta },
                _ => Packing::PatchedBits {
                    base,
                    step,
                    width,
                    is_delta,
                    exception_count,
                    exception_bytes,
                },
            };
        }
    }
    let width = (u32::BITS - ((frame.max_offset >> u32::BITS) as u32).leading_zeros()) as u8;
    let wide_bytes = values.len().next_multiple_of(GROUP_LENGTH) * (32 + usize::from(width)) / 8;
    if width > 0 && wide_bytes <= run_bytes.min(MAX_WIDE_BYTES * values.len()) {
        for group in values.chunks(GROUP_LENGTH) {
            let offsets: [u64; GROUP_LENGTH] =
                std::array::from_fn(|index| group.get(index).map_or(0, |&value| get_offset(value)));
            let mut high_bits = offsets.map(|offset| (offset >> u32::BITS) as u32);
            BitLayout::from_width(width).pack_offsets(&mut high_bits, output);
            output.extend(offsets.map(|offset| (offset as u32).to_le_bytes()).as_flattened());
        }
        return Packing::WideBits { base, step, width };
    }
    if run_bytes >= 8 * values.len() {
        output.extend(values.iter().flat_map(|value| value.to_le_bytes()));
        return Packing::Plain;
    }
    for run in values.chunk_by(|left, right| left == right) {
        output.extend(run[0].to_le_bytes());
        output.extend((run.len() as u16).to_le_bytes());
    }
    Packing::Runs
}

fn count_runs(values: &[i64]) -> usize {
    run_vectorized(
        #[inline(always)]
        || {
            1 + values
                .iter()
                .zip(values.iter().skip(1))
                .map(|(left, right)| usize::from(left != right))
                .sum::<usize>()
        },
    )
}

/// Decodes `row_count` integers and applies `convert` to each, in one pass.
#[inline]
pub(crate) fn unpack_integers<T: Copy>(
    packing: Packing,
    bytes: &[u8],
    row_count: usize,
    convert: impl Fn(i64) -> T + Copy,
) -> Result<Vec<T>> {
    let mut values = Vec::with_capacity(row_count);
    match (packing, NarrowBlock::new(packing, bytes, row_count)?) {
        (Packing::Bits { base, width: 0, .. }, _) => values.resize(row_count, convert(base)),
        (_, Some(block @ NarrowBlock { base, step, .. })) => {
            let mut offsets = [0; BLOCK_ROW_COUNT];
            block.unpack_offsets(&mut offsets[..row_count.next_multiple_of(GROUP_LENGTH)]);
            extend_mapped(&mut values, &offsets[..row_count], move |offset| {
                convert(base.wrapping_add_unsigned(step.wrapping_mul(offset.into())))
            });
        }
        (Packing::WideBits { base, step, width }, _) => {
            let mut high_bits = [0; GROUP_LENGTH];
            for index in 0..row_count.div_ceil(GROUP_LENGTH) {
                let (high_block, low_bits) = read_wide_group(bytes, width, index)?;
                high_block.unpack_groups(0, &mut high_bits);
                let low_bits = &low_bits[..GROUP_LENGTH.min(row_count - values.len())];
                extend_with_pairs(&mut values, &high_bits, low_bits, move |high, low| {
                    convert(base.wrapping_add_unsigned(step.wrapping_mul(join_bits(high, low))))
                });
            }
        }
        (Packing::Runs, _) => {
            for (value, length) in iterate_runs(bytes) {
                values.resize((values.len() + length).min(row_count + 1), convert(value));
            }
        }
        _ => {
            extend_mapped(&mut values, bytes.as_chunks().0, move |word| {
                convert(i64::from_le_bytes(word))
            });
        }
    }
    if values.len() != row_count {
        return Err(Error::corrupted(format!(
            "a segment block has {} values, expected {row_count}",
            values.len()
        )));
    }
    Ok(values)
}

/// Returns the value and the length of each run of [`Packing::Runs`].
pub(crate) fn iterate_runs(bytes: &[u8]) -> impl Iterator<Item = (i64, usize)> {
    bytes.as_chunks::<RUN_BYTES>().0.iter().map(|&[value @ .., low, high]| {
        (i64::from_le_bytes(value), u16::from_le_bytes([low, high]).into())
    })
}

/// Returns the high and the low bits of a group of [`Packing::WideBits`].
fn read_wide_group(bytes: &[u8], width: u8, index: usize) -> Result<(BitBlock<'_>, &[[u8; 4]])> {
    let layout = BitLayout::from_width(width);
    let high_bytes = layout.count_bytes(GROUP_LENGTH);
    let group = bytes.chunks_exact(high_bytes + 4 * GROUP_LENGTH).nth(index);
    let group =
        group.ok_or_else(|| Error::corrupted(format!("a segment block lacks group {index}")))?;
    Ok((
        BitBlock::new(layout, &group[..high_bytes], GROUP_LENGTH)?,
        group[high_bytes..].as_chunks().0,
    ))
}

#[inline(always)]
fn join_bits(high: u32, low: [u8; 4]) -> u64 {
    u64::from(high) << u32::BITS | u64::from(u32::from_le_bytes(low))
}

/// Decodes the integers at the ascending `rows`, and no others if it can.
pub(crate) fn unpack_selected_integers(
    packing: Packing,
    bytes: &[u8],
    row_count: usize,
    rows: &[u32],
) -> Result<Vec<i64>> {
    /// Decoding one offset takes as long as decoding this many together.
    const SINGLE_OFFSET_COST: usize = 32;
    match (packing, NarrowBlock::new(packing, bytes, row_count)?) {
        (Packing::Bits { base, width: 0, .. }, _) => Ok(vec![base; rows.len()]),
        (_, Some(block @ NarrowBlock { base, step, .. })) => {
            let restore =
                move |offset: u32| base.wrapping_add_unsigned(step.wrapping_mul(offset.into()));
            if !block.is_delta && SINGLE_OFFSET_COST * rows.len() <= row_count {
                return Ok(rows
                    .iter()
                    .map(|&row| restore(block.bits.get_offset(row as usize)))
                    .collect());
            }
            let mut offsets = [0; BLOCK_ROW_COUNT];
            block.unpack_offsets(&mut offsets[..row_count.next_multiple_of(GROUP_LENGTH)]);
            Ok(map_slice(rows, |row| restore(offsets[row as usize % BLOCK_ROW_COUNT])))
        }
        (Packing::WideBits { base, step, width }, _) => {
            let mut values = Vec::with_capacity(rows.len());
            let get_group = |row: u32| row as usize / GROUP_LENGTH;
            for rows in rows.chunk_by(|&left, &right| get_group(left) == get_group(right)) {
                let (high_bits, low_bits) = read_wide_group(bytes, width, get_group(rows[0]))?;
                values.extend(rows.iter().map(|&row| row as usize % GROUP_LENGTH).map(|index| {
                    let offset = join_bits(high_bits.get_offset(index), low_bits[index]);
                    base.wrapping_add_unsigned(step.wrapping_mul(offset))
                }));
            }
            Ok(values)
        }
        (Packing::Plain, _) if bytes.len() == 8 * row_count => Ok(rows
            .iter()
            .map(|&row| i64::from_le_bytes(bytes.as_chunks().0[row as usize]))
            .collect()),
        (Packing::Runs, _) if iterate_runs(bytes).map(|run| run.1).sum::<usize>() == row_count => {
            let (mut runs, mut value, mut end) = (iterate_runs(bytes), 0, 0);
            let find_value = |&row: &u32| {
                while end <= row as usize
                    && let Some((next_value, length)) = runs.next()
                {
                    (value, end) = (next_value, end + length);
                }
                value
            };
            Ok(rows.iter().map(find_value).collect())
        }
        _ => Err(Error::corrupted(format!("a segment block does not have {row_count} values"))),
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::mix_bits;

    use super::*;

    #[test]
    fn every_packing_decodes_all_and_selected_rows() {
        let mut patched_count = 0;
        for seed in 0..600u64 {
            let (width, row_count) =
                (seed % 60, [BLOCK_ROW_COUNT, 1 + seed as usize * 5][seed as usize / 60 % 2]);
            let create_value = |row: u64| {
                let bits = mix_bits(seed << 32 | (row / [1, 1, 1, 1, 300][seed as usize / 120]));
                let extra_width =
                    if bits.is_multiple_of(3 + seed % 7 * 20) { seed % 13 } else { 0 };
                ((bits >> 1) >> 63u64.saturating_sub(width + extra_width)) as i64
            };
            let mut values = Vec::from_iter((0..row_count as u64).map(create_value));
            if seed % 11 < 3 {
                (1..row_count)
                    .for_each(|row| values[row] = values[row].wrapping_add(values[row - 1]));
            }
            let mut bytes = Vec::new();
            let packing = pack_integers(&values, &mut bytes);
            patched_count += usize::from(matches!(packing, Packing::PatchedBits { .. }));
            assert_eq!(unpack_integers(packing, &bytes, row_count, |value| value).unwrap(), values);
            for step in [3, 17] {
                let rows = Vec::from_iter((0..row_count as u32).step_by(step));
                let selected = unpack_selected_integers(packing, &bytes, row_count, &rows).unwrap();
                assert!(selected.iter().eq(values.iter().step_by(step)), "seed {seed}");
            }
        }
        assert!(patched_count > 50, "{patched_count} blocks have exceptions");
    }
}
