//! Sums for few groups.
//!
//! Consecutive rows then often share a group, and each addition would wait for the last one's
//! store. So each group has several totals, which the rows use in turn.

const LANE_COUNT: usize = 8;
/// A lane gets 1,024 addends of a block, so addends of 53 bits cannot overflow it.
const BLOCK_LENGTH: usize = 1024 * LANE_COUNT;
const MIN_ROWS_PER_GROUP: usize = 8 * LANE_COUNT;
pub(super) const MAX_LANE_ADDEND: u64 = 1 << 52;

pub(super) fn has_few_groups(groups: &[u32], group_count: usize) -> bool {
    MIN_ROWS_PER_GROUP * group_count <= groups.len()
}

/// Returns for each group the sums of the addends of its `values`, which are at most
/// [`MAX_LANE_ADDEND`] in magnitude.
pub(super) fn sum_in_lanes<T: Copy, const WIDTH: usize>(
    groups: &[u32],
    group_count: usize,
    values: &[T],
    get_addends: impl Fn(T) -> [i64; WIDTH],
) -> Vec<[i128; WIDTH]> {
    let mut totals = vec![[0; WIDTH]; group_count];
    for (groups, values) in groups.chunks(BLOCK_LENGTH).zip(values.chunks(BLOCK_LENGTH)) {
        let mut lanes = vec![[[0i64; WIDTH]; LANE_COUNT]; group_count];
        for (row, (&group, &value)) in groups.iter().zip(values).enumerate() {
            let (lane, addends) =
                (&mut lanes[group as usize][row % LANE_COUNT], get_addends(value));
            *lane = std::array::from_fn(|index| lane[index] + addends[index]);
        }
        for (total, lanes) in totals.iter_mut().zip(lanes) {
            for lane in lanes {
                *total = std::array::from_fn(|index| total[index] + i128::from(lane[index]));
            }
        }
    }
    totals
}
