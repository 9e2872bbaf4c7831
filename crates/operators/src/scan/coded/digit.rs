//! Computes each row's *cell*: a number in a mixed radix, with a digit for each column that the keys
//! read. A digit also drops the rows whose code fails a filter.

use cutwise_types::simd::run_vectorized;

/// The cell of a row that fails a filter. Sums of digits saturate at it.
pub(super) const DROPPED: u32 = u32::MAX;

/// Drops some rows, and may add to the cells of the others.
pub(super) enum DigitSource {
    Codes {
        domain: usize,
        digit: Digit,
    },
    /// An index into the plan's filters on a time.
    Time(usize),
}

/// Maps each code of a domain to its addend of the cell, or to [`DROPPED`].
pub(super) enum Digit {
    /// Keeps `count` codes from `first_code` on, whose addends are the multiples of `stride`.
    Range {
        first_code: u32,
        count: u32,
        stride: u32,
    },
    /// Keeps the codes whose bit is set, and adds nothing.
    Bits(u32),
    Table(Vec<u32>),
}

impl Digit {
    /// `addends` belong to the ascending `codes`. The others of `code_count` are dropped.
    pub fn new(codes: &[u32], addends: &[u32], code_count: usize) -> Self {
        let (first_code, stride) = (codes.first().copied(), addends.get(1).copied().unwrap_or(0));
        let (first_code, count) = (first_code.unwrap_or(0), codes.len() as u32);
        let is_linear = |(index, (&code, &addend)): (u32, (&u32, &u32))| {
            code == first_code + index && addend == index.wrapping_mul(stride)
        };
        if (0..).zip(codes.iter().zip(addends)).all(is_linear) {
            return Self::Range { first_code, count, stride };
        }
        if code_count <= u32::BITS as usize && addends.iter().all(|&addend| addend == 0) {
            return Self::Bits(codes.iter().fold(0, |bits, code| bits | 1 << code));
        }
        let mut table = vec![DROPPED; code_count];
        codes.iter().zip(addends).for_each(|(&code, &addend)| table[code as usize] = addend);
        Self::Table(table)
    }

    /// Keeps the ascending `codes` of `code_count`, and adds nothing.
    pub fn from_selection(codes: &[u32], code_count: usize) -> Self {
        Self::new(codes, &vec![0; codes.len()], code_count)
    }

    /// Adds the digit of each of `codes` to its entry of `cells`.
    pub fn add_to_cells(&self, codes: &[u32], cells: &mut [u32]) {
        match *self {
            Self::Range { first_code, count, stride } => add_mapped(codes, cells, move |code| {
                let offset = code.wrapping_sub(first_code);
                if offset < count { offset.wrapping_mul(stride) } else { DROPPED }
            }),
            Self::Bits(bits) => {
                add_mapped(codes, cells, move |code| (bits.wrapping_shr(code) & 1).wrapping_sub(1))
            }
            Self::Table(ref table) => {
                // A loop without the addition is not vectorized, and is faster than vector gathers.
                let addends = cutwise_types::simd::take_indexes(table, codes);
                add_mapped(&addends, cells, |addend| addend);
            }
        }
    }
}

#[inline(always)]
pub(super) fn add_mapped<T: Copy>(values: &[T], cells: &mut [u32], get_addend: impl Fn(T) -> u32) {
    run_vectorized(
        #[inline(always)]
        move || {
            for (cell, &value) in cells.iter_mut().zip(values) {
                *cell = cell.saturating_add(get_addend(value));
            }
        },
    );
}
