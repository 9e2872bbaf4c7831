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

    /// Returns the indexes at which `mask` is true, in ascending order, without branching on it.
    pub fn find_set_indexes(mask: &[bool]) -> Vec<u32> {
        let set_count = fold_slice(mask, 0, |count, is_set| count + u32::from(is_set));
        let mut indexes = vec![0; set_count as usize + 8];
        let (groups, remainder) = mask.as_chunks::<8>();
        let last_group = std::array::from_fn(|index| remainder.get(index) == Some(&true));
        let mut count = 0;
        for group_index in 0..groups.len() + 1 {
            let flags = groups.get(group_index).unwrap_or(&last_group).map(u8::from);
            // The product moves the lowest bit of each byte into the top byte.
            let bits = u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56;
            let offsets = &SET_BIT_INDEXES[bits as usize];
            for (index, offset) in indexes[count..count + 8].iter_mut().zip(offsets) {
                *index = 8 * group_index as u32 + offset;
            }
            count += bits.count_ones() as usize;
        }
        indexes.truncate(count);
        indexes
    }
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
    let last_index = table.len().checked_sub(1).expect("table is nonempty");
    // SAFETY: the index is at most `last_index`. A bounds check would halve the speed.
    map_slice(values, move |value| unsafe {
        *table.get_unchecked(get_index(value).min(last_index))
    })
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
    let last_index = fold_slice(indexes, 0, u32::max) as usize;
    assert!(
        count == 0 || last_index < values.len(),
        "index {last_index} exceeds {} values",
        values.len()
    );
    // SAFETY: the assertion covers every index. This loop is faster than vector gathers.
    indexes.iter().map(|&index| unsafe { values.get_unchecked(index as usize) }.clone()).collect()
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
    fn set_indexes_match_every_short_mask() {
        for length in 0..12 {
            for bits in 0..1u32 << length {
                let mask: Vec<bool> = (0..length).map(|index| bits >> index & 1 == 1).collect();
                let expected: Vec<u32> =
                    (0..length).filter(|&index| mask[index as usize]).collect();
                assert_eq!(find_set_indexes(&mask), expected);
            }
        }
    }
}
