//! Many binary searches that advance in lockstep, so that their cache misses overlap.
//!
//! No branch and no store address depends on a code. journal/design/range-joins.md has the measurements.

use std::hint::select_unpredictable;

/// A search for `bound` among the sorted codes at `start..end`.
#[derive(Clone, Copy)]
pub(super) struct Search {
    pub bound: i64,
    pub start: u32,
    pub end: u32,
    /// Any guess of the result.
    pub hint: u32,
}

/// Returns, for each search, the first index whose code is not before its bound. `codes` must not
/// be empty.
pub(super) fn find_partition_points(
    codes: &[i64],
    searches: &[Search],
    is_before: impl Fn(i64, i64) -> bool,
) -> Vec<u32> {
    const UNKNOWN: u32 = u32::MAX;
    let test_code =
        |index: u32, bound| is_before(codes[(codes.len() - 1).min(index as usize)], bound);
    let check_hint = |&Search { bound, start, end, hint }: &Search| {
        let hint = hint.max(start).min(end);
        let is_near = ((hint == start) | test_code(hint.wrapping_sub(1), bound))
            & ((hint + 1 >= end) | !test_code(hint + 1, bound));
        select_unpredictable(
            is_near,
            hint + u32::from((hint < end) & test_code(hint, bound)),
            UNKNOWN,
        )
    };
    let mut points = Vec::from_iter(searches.iter().map(check_hint));
    // A hint is always right for an empty range, so each of these has a code.
    let unknown = searches.iter().zip(&points).filter(|(_, point)| **point == UNKNOWN);
    let mut ranges = Vec::from_iter(
        unknown.map(|(search, _)| (search.bound, search.start, search.end - search.start)),
    );
    let max_length = ranges.iter().map(|range| range.2).max().unwrap_or(0);
    for _ in 0..u64::from(max_length).next_power_of_two().ilog2() {
        for (bound, start, length) in &mut ranges {
            let middle = *start + *length / 2;
            *start = select_unpredictable(test_code(middle, *bound), middle, *start);
            *length -= *length / 2;
        }
    }
    for (point, (bound, start, _)) in
        points.iter_mut().filter(|point| **point == UNKNOWN).zip(ranges)
    {
        *point = start + u32::from(test_code(start, bound));
    }
    points
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_and_hint_gives_the_partition_point() {
        let codes = [0, 1, 1, 1, 2, 4, 4, 5, 7];
        let (mut searches, mut expected) = (Vec::new(), Vec::new());
        for (start, end) in (0..=9).flat_map(|start| (start..=9).map(move |end| (start, end))) {
            for (bound, hint) in (-1..9).flat_map(|bound| (0..11).map(move |hint| (bound, hint))) {
                searches.push(Search { bound, start, end, hint });
                let range = &codes[start as usize..end as usize];
                expected.push(start + range.partition_point(|&code| code <= bound) as u32);
            }
        }
        assert_eq!(find_partition_points(&codes, &searches, |code, bound| code <= bound), expected);
    }
}
