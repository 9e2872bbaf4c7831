//! A *pass* adds the codes of one column of a block to a row of 64-bit *lanes* for each slot.
//!
//! All lanes start at zero. Each is a sum that cannot overflow, or a maximum.

use cutwise_types::simd::{fold_slice, map_indexed, prefetch_value, run_vectorized};

use super::digit::DigitSource;
use crate::aggregate::AlignedWords;

pub(super) const MAX_LANE_COUNT: usize = 8;
/// The lanes of [`Addends::Codes`]. The first has the rows in its low half, and the NULLs in its high
/// half. The last has the maximum of the negated codes.
pub(super) const COUNT_LANE: usize = 0;
pub(super) const SUM_LANE: usize = 1;
pub(super) const MAX_LANE: usize = 2;
pub(super) const MIN_LANE: usize = 3;

/// The slots of a larger state are requested this many rows before their update.
const MAX_CACHED_STATE_BYTES: usize = 256 << 10;
const PREFETCH_DISTANCE: usize = 48;

pub(super) struct Pass {
    /// The index of the domain whose codes the pass reads, unless it only counts rows.
    pub domain: usize,
    pub filters: Vec<DigitSource>,
    pub addends: Addends,
}

pub(super) enum Addends {
    /// One for each row.
    Rows,
    /// One for each NULL.
    Nulls,
    Codes {
        has_extrema: bool,
    },
    Table(LaneTable),
}

/// An addend for each code.
#[derive(PartialEq)]
pub(super) struct Lane {
    pub is_maximum: bool,
    pub addends: Vec<i64>,
}

pub(super) struct LaneTable {
    width: usize,
    /// All bits are set for a maximum.
    maximum_masks: [i64; MAX_LANE_COUNT],
    /// Has `width` addends for each code.
    rows: AlignedWords,
}

impl LaneTable {
    pub fn new(lanes: &[Lane]) -> Self {
        let width = lanes.len().next_power_of_two();
        let mut rows = AlignedWords::create_zeros(width * lanes[0].addends.len());
        for (index, lane) in lanes.iter().enumerate() {
            let words = rows[index..].iter_mut().step_by(width);
            words.zip(&lane.addends).for_each(|(word, &addend)| *word = addend);
        }
        let is_maximum = |index: usize| lanes.get(index).is_some_and(|lane| lane.is_maximum);
        Self {
            width,
            maximum_masks: std::array::from_fn(|index| -i64::from(is_maximum(index))),
            rows,
        }
    }
}

impl Addends {
    /// The number of lanes of a slot.
    pub fn get_width(&self) -> usize {
        match self {
            Self::Rows | Self::Nulls => 1,
            Self::Codes { has_extrema } => 2 << usize::from(*has_extrema),
            Self::Table(table) => table.width,
        }
    }

    pub fn is_maximum(&self, lane: usize) -> bool {
        match self {
            Self::Table(table) => table.maximum_masks[lane] != 0,
            _ => lane >= MAX_LANE,
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        if let Self::Table(table) = self { size_of_val(&*table.rows) } else { 0 }
    }

    /// Adds each of `codes` to its entry of `slots`. [`Self::Rows`] ignores the codes.
    pub fn add_codes(&self, state: &mut [i64], slots: &[u32], codes: &[u32]) {
        let count_row = |code: u32| 1 + (i64::from(code == 0) << u32::BITS);
        match self {
            Self::Rows => update_slots(state, slots, slots, |[count], _| [count + 1]),
            Self::Nulls => unreachable!("a pass over NULLs reads their bitmap"),
            Self::Codes { has_extrema: false } => {
                update_slots(state, slots, codes, |[count, sum], code| {
                    [count + count_row(code), sum + i64::from(code)]
                })
            }
            Self::Codes { has_extrema: true } => {
                update_slots(state, slots, codes, |[count, sum, max, min], code| {
                    let (value, negated) = (i64::from(code), code.wrapping_neg().into());
                    [count + count_row(code), sum + value, max.max(value), min.max(negated)]
                })
            }
            Self::Table(table) => match table.width {
                1 => table.add_rows::<1>(state, slots, codes),
                2 => table.add_rows::<2>(state, slots, codes),
                4 => table.add_rows::<4>(state, slots, codes),
                _ => table.add_rows::<MAX_LANE_COUNT>(state, slots, codes),
            },
        }
    }
}

impl LaneTable {
    fn add_rows<const WIDTH: usize>(&self, state: &mut [i64], slots: &[u32], codes: &[u32]) {
        let (rows, masks) = (self.rows.as_chunks::<WIDTH>().0, self.maximum_masks);
        let max_code = fold_slice(codes, 0, u32::max);
        assert!((max_code as usize) < rows.len(), "code {max_code} has no addends");
        // SAFETY: the assertion covers every code.
        let get_addends = move |code: u32| unsafe { *rows.get_unchecked(code as usize) };
        if size_of_val(rows) > MAX_CACHED_STATE_BYTES {
            // The addends of a block fit the second-level cache, and this loop's misses overlap.
            codes.iter().for_each(|&code| prefetch_value(rows, code as usize));
        }
        if masks == [0; MAX_LANE_COUNT] {
            return update_slots::<WIDTH>(state, slots, codes, move |lanes, code| {
                let addends = get_addends(code);
                std::array::from_fn(|index| lanes[index].wrapping_add(addends[index]))
            });
        }
        update_slots::<WIDTH>(state, slots, codes, move |lanes, code| {
            let addends = get_addends(code);
            // A sum is compared with the least integer, and a maximum is added to zero.
            std::array::from_fn(|index| {
                let (lane, mask) = (lanes[index], masks[index]);
                (lane & !mask).wrapping_add(addends[index]).max(lane & mask | i64::MIN & !mask)
            })
        });
    }
}

#[inline(always)]
fn update_slots<const WIDTH: usize>(
    state: &mut [i64],
    slots: &[u32],
    codes: &[u32],
    update: impl Fn([i64; WIDTH], u32) -> [i64; WIDTH],
) {
    let (rows, max_slot) = (state.as_chunks_mut::<WIDTH>().0, fold_slice(slots, 0, u32::max));
    assert!((max_slot as usize) < rows.len(), "slot {max_slot} has no lanes");
    let prefetched_count = match size_of_val(rows) > MAX_CACHED_STATE_BYTES {
        true => slots.len().saturating_sub(PREFETCH_DISTANCE),
        false => 0,
    };
    assert_eq!(slots.len(), codes.len(), "each slot needs one code");
    run_vectorized(
        #[inline(always)]
        move || {
            // SAFETY: the assertions cover every slot and row.
            let update_slot = |rows: &mut [[i64; WIDTH]], row: usize, slot: usize| unsafe {
                let lanes = rows.get_unchecked_mut(slot);
                *lanes = update(*lanes, *codes.get_unchecked(row));
            };
            map_indexed(
                &slots[..prefetched_count],
                #[inline(always)]
                |row, slot| {
                    // SAFETY: that many slots follow the prefetched rows.
                    prefetch_value(rows, unsafe { *slots.get_unchecked(row + PREFETCH_DISTANCE) }
                        as usize);
                    update_slot(rows, row, slot);
                },
            );
            map_indexed(
                &slots[prefetched_count..],
                #[inline(always)]
                |row, slot| update_slot(rows, prefetched_count + row, slot),
            );
        },
    );
}
