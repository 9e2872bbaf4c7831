//! Loops over slices that are compiled for several instruction sets and selected at run time.
//!
//! The closure is inlined into each version. It vectorizes if it has no branch and no side effect.

/// Compiles each function for several instruction sets. The calling crate must depend on `multiversion`.
#[macro_export]
macro_rules! define_vectorized {
    ($($function:item)*) => {$(
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx2+bmi2+fma+popcnt",
            "x86_64+avx2+bmi2+fma+popcnt",
        ))]
        $function
    )*};
}

define_vectorized! {
    /// Calls `work`, which must be marked `#[inline(always)]`.
    pub fn run_vectorized<T, F: FnOnce() -> T>(work: F) -> T {
        work()
    }

    /// Appends `combine(left[i], right[i])` for each index of the shorter slice.
    pub fn extend_with_pairs<L: Copy, R: Copy, U, F: FnMut(L, R) -> U>(
        output: &mut Vec<U>,
        left: &[L],
        right: &[R],
        combine: F,
    ) {
        // `Vec::extend` might not be inlined, and would then use the baseline instruction set.
        let (count, mut combine) = (left.len().min(right.len()), combine);
        output.reserve(count);
        let slots = output.spare_capacity_mut()[..count].iter_mut();
        for ((slot, &left), &right) in slots.zip(left).zip(right) {
            slot.write(combine(left, right));
        }
        // SAFETY: the loop initialized the `count` slots that follow the existing elements.
        unsafe { output.set_len(output.len() + count) };
    }

    /// `combine` also returns whether it failed, which makes the result `None`.
    pub fn map_checked_pairs<T: Copy, U, F: Fn(T, T) -> (U, bool)>(
        left: &[T],
        right: &[T],
        combine: F,
    ) -> Option<Vec<U>> {
        let count = left.len().min(right.len());
        let (mut output, mut has_failed) = (Vec::with_capacity(count), false);
        for ((slot, &left), &right) in output.spare_capacity_mut().iter_mut().zip(left).zip(right) {
            let (result, is_failure) = combine(left, right);
            slot.write(result);
            has_failed |= is_failure;
        }
        // SAFETY: the loop initialized the first `count` slots.
        unsafe { output.set_len(count) };
        (!has_failed).then_some(output)
    }

    pub fn fold_slice<T: Copy, State, F: Fn(State, T) -> State>(
        values: &[T],
        initial_state: State,
        update: F,
    ) -> State {
        let mut state = initial_state;
        for &value in values {
            state = update(state, value);
        }
        state
    }
}

pub fn count_set_flags(mask: &[bool]) -> usize {
    /// The count of this many flags fits a byte, so each lane of a vector adds one flag.
    const PART_LENGTH: usize = 128;
    run_vectorized(
        #[inline(always)]
        || {
            let ((parts, remainder), mut count) = (mask.as_chunks::<PART_LENGTH>(), 0);
            for part in parts {
                count += usize::from(part.iter().fold(0u8, |sum, &flag| sum + u8::from(flag)));
            }
            count + remainder.iter().filter(|&&flag| flag).count()
        },
    )
}

/// As `mask.contains(&true)`, which tests one flag at a time.
pub fn has_set_flag(mask: &[bool]) -> bool {
    mask.chunks(1024).any(|part| test_any(part, |flag| flag))
}

/// Returns the indexes at which `mask` is true, in ascending order.
pub fn find_set_indexes(mask: &[bool]) -> Vec<u32> {
    let set_count = count_set_flags(mask);
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the processor has the features, and `set_count` is that of `mask`.
        return unsafe { compress_indexes(mask, set_count) };
    }
    look_up_indexes(mask, set_count)
}

/// Skips the groups of 64 flags that have none set, if that is most of them.
fn look_up_indexes(mask: &[bool], set_count: usize) -> Vec<u32> {
    let (mut indexes, mut count) = (vec![0; set_count + 8], 0);
    let ((groups, remainder), is_sparse) = (mask.as_chunks::<64>(), 128 * set_count < mask.len());
    let last_group = std::array::from_fn(|index| remainder.get(index) == Some(&true));
    run_vectorized(
        #[inline(always)]
        || {
            for (group, start) in groups.iter().chain([&last_group]).zip((0u32..).step_by(64)) {
                if is_sparse && *group == [false; 64] {
                    continue;
                }
                for (flags, start) in group.as_chunks::<8>().0.iter().zip((start..).step_by(8)) {
                    // The product moves the lowest bit of each byte into the top byte.
                    let word = u64::from_le_bytes(flags.map(u8::from));
                    let bits = word.wrapping_mul(0x0102_0408_1020_4080) >> 56;
                    let offsets = SET_BIT_INDEXES[bits as usize].map(|offset| start + offset);
                    indexes[count..count + 8].copy_from_slice(&offsets);
                    count += bits.count_ones() as usize;
                }
            }
        },
    );
    indexes.truncate(count);
    indexes
}

/// # Safety
///
/// `mask` has `set_count` set flags.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,popcnt")]
unsafe fn compress_indexes(mask: &[bool], set_count: usize) -> Vec<u32> {
    use std::arch::x86_64::*;
    let (mut indexes, mut count) = (Vec::<u32>::with_capacity(set_count + 16), 0);
    let mut rows = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let is_sparse = 256 * set_count < mask.len();
    for group in mask.chunks(64) {
        // SAFETY: the load reads only the bytes of `group`.
        let flags = unsafe {
            _mm512_maskz_loadu_epi8(u64::MAX >> (64 - group.len()), group.as_ptr().cast())
        };
        let bits = _mm512_test_epi8_mask(flags, flags);
        if is_sparse && bits == 0 {
            rows = _mm512_add_epi32(rows, _mm512_set1_epi32(64));
            continue;
        }
        for shift in [0, 16, 32, 48] {
            let selected = _mm512_mask_compress_epi32(rows, (bits >> shift) as u16, rows);
            // SAFETY: `count` is at most `set_count`, so the capacity covers 16 further indexes.
            unsafe { _mm512_storeu_si512(indexes.as_mut_ptr().add(count).cast(), selected) };
            count += ((bits >> shift) as u16).count_ones() as usize;
            rows = _mm512_add_epi32(rows, _mm512_set1_epi32(16));
        }
    }
    // SAFETY: the stores initialized the first `count` indexes.
    unsafe { indexes.set_len(count) };
    indexes
}

/// Appends `access(row, indexes[row])` for each row. Use it if `access` reads or updates a table.
///
/// Scalar loads are faster than vector gathers. A virtual machine often may not run a load before the
/// addresses of all earlier stores are known, so this loads eight indexes before it uses the first.
#[inline(always)]
pub fn extend_indexed<U>(
    output: &mut Vec<U>,
    indexes: &[u32],
    mut access: impl FnMut(usize, usize) -> U,
) {
    output.reserve(indexes.len());
    let (groups, remainder) = indexes.as_chunks::<8>();
    let (slots, last_slots) = output.spare_capacity_mut()[..indexes.len()].as_chunks_mut::<8>();
    for (group_index, (slots, group)) in slots.iter_mut().zip(groups).enumerate() {
        // SAFETY: a reference is valid to read. The compiler does not delay a volatile load.
        let group: [u32; 8] =
            std::array::from_fn(|offset| unsafe { std::ptr::read_volatile(&group[offset]) });
        macro_rules! access_rows {
            ($($offset:literal)*) => {
                $(slots[$offset].write(access(8 * group_index + $offset, group[$offset] as usize));)*
            };
        }
        access_rows!(0 1 2 3 4 5 6 7);
    }
    for ((slot, &index), row) in last_slots.iter_mut().zip(remainder).zip(8 * groups.len()..) {
        slot.write(access(row, index as usize));
    }
    // SAFETY: the loops initialized a slot for each index.
    unsafe { output.set_len(output.len() + indexes.len()) };
}

/// See [`extend_indexed`].
#[inline(always)]
pub fn map_indexed<U>(indexes: &[u32], access: impl FnMut(usize, usize) -> U) -> Vec<U> {
    let mut output = Vec::new();
    extend_indexed(&mut output, indexes, access);
    output
}

/// Stores each of `values` at its entry of `indexes` in `table`, and returns what it replaces.
pub fn swap_indexes<T: Copy>(table: &mut [T], indexes: &[u32], values: &[T]) -> Vec<T> {
    /// An entry of a larger table is requested `PREFETCH_DISTANCE` rows before its use.
    const MAX_CACHED_TABLE_BYTES: usize = 512 << 10;
    const PREFETCH_DISTANCE: usize = 48;
    assert_eq!(indexes.len(), values.len(), "each index needs one value");
    check_indexes(indexes, table.len());
    // SAFETY: the assertions cover every row and index.
    let swap_value = |table: &mut [T], row: usize, index: usize| unsafe {
        std::mem::replace(table.get_unchecked_mut(index), *values.get_unchecked(row))
    };
    if size_of_val(table) <= MAX_CACHED_TABLE_BYTES {
        return map_indexed(indexes, |row, index| swap_value(table, row, index));
    }
    map_indexed(indexes, |row, index| {
        prefetch_value(table, *indexes.get(row + PREFETCH_DISTANCE).unwrap_or(&0) as usize);
        swap_value(table, row, index)
    })
}

fn check_indexes(indexes: &[u32], length: usize) {
    let last_index = fold_slice(indexes, 0, u32::max) as usize;
    assert!(
        indexes.is_empty() || last_index < length,
        "index {last_index} exceeds {length} values"
    );
}

/// The indexes of the set bits of each byte, followed by arbitrary values.
static SET_BIT_INDEXES: [[u32; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut position = 0usize;
    while position < 256 * 8 {
        let (byte, bit_index) = (position / 8, position % 8);
        let lower_bit_count = (byte & ((1 << bit_index) - 1)).count_ones();
        table[byte][lower_bit_count as usize] = bit_index as u32;
        position += 1;
    }
    table
};

#[inline]
pub fn extend_mapped<T: Copy, U>(output: &mut Vec<U>, values: &[T], mut map: impl FnMut(T) -> U) {
    extend_with_pairs(output, values, values, move |value, _| map(value));
}

#[inline]
pub fn map_slice<T: Copy, U>(values: &[T], mut map: impl FnMut(T) -> U) -> Vec<U> {
    map_pairs(values, values, move |value, _| map(value))
}

#[inline]
pub fn map_pairs<L: Copy, R: Copy, U>(
    left: &[L],
    right: &[R],
    combine: impl FnMut(L, R) -> U,
) -> Vec<U> {
    let mut output = Vec::new();
    extend_with_pairs(&mut output, left, right, combine);
    output
}

/// Returns the entry of the nonempty `table` at each index, or its last entry for a greater index.
#[inline]
pub fn gather_clamped<T: Copy, U: Copy>(
    table: &[U],
    values: &[T],
    get_index: impl Fn(T) -> usize,
) -> Vec<U> {
    let last_index = table.len().checked_sub(1).expect("table is nonempty").min(u32::MAX as usize);
    let indexes = map_slice(values, move |value| get_index(value).min(last_index) as u32);
    // SAFETY: the index is at most `last_index`. A bounds check would halve the speed.
    map_indexed(&indexes, |_, index| unsafe { *table.get_unchecked(index) })
}

/// Returns the entry of `values` at each of `indexes`, all of which are in bounds.
pub fn take_indexes<T: Clone>(values: &[T], indexes: &[u32]) -> Vec<T> {
    /// Consecutive indexes are copied together if they are at least this many on average.
    const MIN_RUN_LENGTH: usize = 32;
    let count = indexes.len();
    if let [first, .., last] = *indexes
        && (count - 1..count + count / MIN_RUN_LENGTH)
            .contains(&(last.wrapping_sub(first) as usize))
        && count >= MIN_RUN_LENGTH
    {
        let is_last =
            map_pairs(indexes, &indexes[1..], |index, next| index.wrapping_add(1) != next);
        let (mut output, mut start) = (Vec::with_capacity(count), 0);
        for end in find_set_indexes(&is_last).into_iter().map(|row| row as usize + 1).chain([count])
        {
            output.extend_from_slice(&values[indexes[start] as usize..][..end - start]);
            start = end;
        }
        return output;
    }
    check_indexes(indexes, values.len());
    // SAFETY: the check covers every index.
    map_indexed(indexes, |_, index| unsafe { values.get_unchecked(index) }.clone())
}

/// Starts loading `values[index]` into the cache. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_value<T>(values: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch does not access its address, and every x86-64 processor has the instruction.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (values, index);
}

/// Whether `predicate` holds for any value. It has no early exit.
#[inline]
pub fn test_any<T: Copy>(values: &[T], predicate: impl Fn(T) -> bool) -> bool {
    fold_slice(values, false, move |is_found, value| is_found | predicate(value))
}

/// Returns the least and the greatest value.
pub fn find_min_max(values: &[i64]) -> Option<(i64, i64)> {
    let first = *values.first()?;
    Some(fold_slice(values, (first, first), |(min, max), value| (value.min(min), value.max(max))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn taken_values_match_their_indexes_in_and_between_runs() {
        let values = Vec::from_iter((0..1000u32).map(|index| 3 * index));
        let selections: [fn(u32) -> Option<u32>; 4] = [
            Some,
            |index| (index % 97 > 0).then_some(index),
            |index| Some(if index % 100 == 50 { 7 } else { index }),
            |index| (index % 3 == 0).then_some(999 - index),
        ];
        for select in selections {
            let indexes = Vec::from_iter((0..1000).filter_map(select));
            assert_eq!(take_indexes(&values, &indexes), map_slice(&indexes, |index| 3 * index));
        }
    }

    #[test]
    fn set_indexes_match_masks_of_every_length_and_density() {
        for length in (0..140).chain([1000, 4096, 5001]) {
            for period in [1, 2, 7, 300, u64::MAX] {
                let is_set = |index: &u32| {
                    crate::mix_bits((length + index + 1).into()).is_multiple_of(period)
                };
                let mask = Vec::from_iter((0..length).map(|index| is_set(&index)));
                let expected = Vec::from_iter((0..length).filter(is_set));
                assert_eq!(find_set_indexes(&mask), expected);
                assert_eq!(look_up_indexes(&mask, expected.len()), expected);
                assert_eq!(count_set_flags(&mask), expected.len());
                assert_eq!(has_set_flag(&mask), !expected.is_empty());
            }
        }
    }

    #[test]
    fn a_swap_returns_the_previous_value_of_a_repeated_index() {
        let (mut table, values) = ([0; 3], Vec::from_iter(1..=20));
        let indexes = Vec::from_iter((0..20).map(|row| row % 3));
        let expected = map_slice(&values, |value: i32| (value - 3).max(0));
        assert_eq!(swap_indexes(&mut table, &indexes, &values), expected);
        assert_eq!(table, [19, 20, 18]);
    }
}
