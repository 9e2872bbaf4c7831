//! Lightweight compression of one block of integers.
//!
//! Every scheme decodes without a branch per value. The `bitpacking` crate selects its vector
//! instructions at run time, and its byte layout does not depend on them.

use bitpacking::{BitPacker, BitPacker8x};
use cutwise_encoding::find_frame;
use cutwise_types::simd::{extend_mapped, extend_with_pairs};
use cutwise_types::{Error, Result};
use serde::{Deserialize, Serialize};

const GROUP_LENGTH: usize = BitPacker8x::BLOCK_LEN;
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
}

/// Appends the smallest form of `values`, of which there are at most `u16::MAX`, to `output`.
pub(crate) fn pack_integers(values: &[i64], output: &mut Vec<u8>) -> Packing {
    let frame = find_frame(values);
    let run_count = 1 + values.windows(2).filter(|pair| pair[0] != pair[1]).count();
    let run_bytes = RUN_BYTES * run_count;
    if frame.max_offset <= u32::MAX.into() {
        let get_offset = frame.create_offset_function();
        let mut offsets: Vec<u32> = values.iter().map(|&value| get_offset(value) as u32).collect();
        let last_offset = offsets.last().copied().unwrap_or(0);
        offsets.resize(values.len().next_multiple_of(GROUP_LENGTH), last_offset);
        let is_delta = offsets.is_sorted();
        if is_delta {
            (1..offsets.len()).rev().for_each(|index| offsets[index] -= offsets[index - 1]);
        }
        let max_packed = offsets.iter().copied().max().unwrap_or(0);
        let width = (u32::BITS - max_packed.leading_zeros()) as u8;
        if offsets.len() * usize::from(width) / 8 <= run_bytes.min(8 * values.len()) {
            pack_offsets(&offsets, width, output);
            return Packing::Bits { base: frame.base, step: frame.step, width, is_delta };
        }
    }
    let width = (u32::BITS - ((frame.max_offset >> u32::BITS) as u32).leading_zeros()) as u8;
    let wide_bytes = values.len().next_multiple_of(GROUP_LENGTH) * (32 + usize::from(width)) / 8;
    if width > 0 && wide_bytes <= run_bytes.min(MAX_WIDE_BYTES * values.len()) {
        let get_offset = frame.create_offset_function();
        for group in values.chunks(GROUP_LENGTH) {
            let offsets: [u64; GROUP_LENGTH] =
                std::array::from_fn(|index| group.get(index).map_or(0, |&value| get_offset(value)));
            pack_offsets(&offsets.map(|offset| (offset >> u32::BITS) as u32), width, output);
            output.extend(offsets.map(|offset| (offset as u32).to_le_bytes()).as_flattened());
        }
        return Packing::WideBits { base: frame.base, step: frame.step, width };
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

fn pack_offsets(offsets: &[u32], width: u8, output: &mut Vec<u8>) {
    let packer = BitPacker8x::new();
    let mut buffer = [0; 4 * GROUP_LENGTH];

    for group in offsets.chunks_exact(GROUP_LENGTH) {
        let length = packer.compress(group, &mut buffer, width);
        output.extend_from_slice(&buffer[..length]);
    }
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
    match packing {
        Packing::Bits { base, width: 0, .. } => values.resize(row_count, convert(base)),
        Packing::Bits { base, step, width: width @ 1..=32, is_delta } => {
            let packer = BitPacker8x::new();
            let mut offsets = [0; GROUP_LENGTH];
            for group in bytes.chunks_exact(GROUP_LENGTH * usize::from(width) / 8) {
                let mut sum: u32 = offsets[GROUP_LENGTH - 1];
                packer.decompress(group, &mut offsets, width);
                if is_delta {
                    // This is faster than `decompress_sorted`, whose intrinsics are not inlined.
                    for offset in &mut offsets {
                        sum = sum.wrapping_add(*offset);
                        *offset = sum;
                    }
                }
                let offsets = &offsets[..GROUP_LENGTH.min(row_count - values.len())];
                extend_mapped(&mut values, offsets, move |offset| {
                    convert(base.wrapping_add_unsigned(step.wrapping_mul(offset.into())))
                });
            }
        }
        Packing::WideBits { base, step, width: width @ 1..=32 } => {
            let (packer, high_bytes) = (BitPacker8x::new(), GROUP_LENGTH * usize::from(width) / 8);
            let mut high_bits = [0; GROUP_LENGTH];
            for group in bytes.chunks_exact(high_bytes + 4 * GROUP_LENGTH) {
                packer.decompress(&group[..high_bytes], &mut high_bits, width);
                let low_bits = &group[high_bytes..].as_chunks().0
                    [..GROUP_LENGTH.min(row_count - values.len())];
                extend_with_pairs(
                    &mut values,
                    &high_bits[..low_bits.len()],
                    low_bits,
                    move |high, low| {
                        let offset =
                            u64::from(high) << u32::BITS | u64::from(u32::from_le_bytes(low));
                        convert(base.wrapping_add_unsigned(step.wrapping_mul(offset)))
                    },
                );
            }
        }
        Packing::Bits { .. } | Packing::WideBits { .. } => {}
        Packing::Runs => {
            for (value, length) in iterate_runs(bytes) {
                values.resize((values.len() + length).min(row_count + 1), convert(value));
            }
        }
        Packing::Plain => {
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

/// Decodes the integers at the ascending `rows`, and only the groups that have one if it can.
pub(crate) fn unpack_selected_integers(
    packing: Packing,
    bytes: &[u8],
    row_count: usize,
    rows: &[u32],
) -> Result<Vec<i64>> {
    let (base, step, width, low_bytes) = match packing {
        Packing::Bits { base, width: 0, .. } => return Ok(vec![base; rows.len()]),
        Packing::Bits { base, step, width: width @ 1..=32, is_delta: false } => {
            (base, step, width, 0)
        }
        Packing::WideBits { base, step, width: width @ 1..=32 } => {
            (base, step, width, 4 * GROUP_LENGTH)
        }
        Packing::Plain if bytes.len() == 8 * row_count => {
            let words = bytes.as_chunks().0;
            return Ok(rows.iter().map(|&row| i64::from_le_bytes(words[row as usize])).collect());
        }
        _ => {
            let values = unpack_integers(packing, bytes, row_count, |value| value)?;
            return Ok(rows.iter().map(|&row| values[row as usize]).collect());
        }
    };
    let (packer, packed_bytes) = (BitPacker8x::new(), GROUP_LENGTH * usize::from(width) / 8);
    let (mut values, mut offsets) = (Vec::with_capacity(rows.len()), [0; GROUP_LENGTH]);
    let get_group = |row: u32| row as usize / GROUP_LENGTH;
    for rows in rows.chunk_by(|&left, &right| get_group(left) == get_group(right)) {
        let group = bytes.chunks_exact(packed_bytes + low_bytes).nth(get_group(rows[0]));
        let group = group
            .ok_or_else(|| Error::corrupted(format!("a segment block lacks row {}", rows[0])))?;
        packer.decompress(&group[..packed_bytes], &mut offsets, width);
        values.extend(rows.iter().map(|&row| {
            let index = row as usize % GROUP_LENGTH;
            let offset = match group[packed_bytes..].as_chunks().0.get(index) {
                Some(&low) => {
                    u64::from(offsets[index]) << u32::BITS | u64::from(u32::from_le_bytes(low))
                }
                None => offsets[index].into(),
            };
            base.wrapping_add_unsigned(step.wrapping_mul(offset))
        }));
    }
    Ok(values)
}
