//! Counts the keys that remain in a build, and chooses its next step.

use cutwise_encoding::encode_integer_set;
use cutwise_types::{NodeId, mix_bits};
use serde::{Deserialize, Serialize};

use crate::hash_range::hash_block;
use crate::{HashRange, KeyCode, KeySet};

/// An index is refused if it has more shared keys than this, and over one in `SHARED_DIVISOR` is shared.
/// Resolving this many takes about 20 s on 2 Mbit/s links.
const MAX_SHARED_KEY_COUNT: u64 = 6_000_000;
const SHARED_DIVISOR: u64 = 16;
/// The bits of each level of a hash filter: the first has 2^bits buckets for each key, and each further
/// one splits the shared buckets. More levels send fewer bits and take more round trips.
const HASH_LEVEL_BITS: [&[u32]; 3] = [&[4], &[1, 3, 4], &[0, 1, 1, 2, 3, 4]];
/// What a hash filter costs a rank for each key, beyond the logarithm of the rank's share of the keys.
const HASH_OVERHEAD_BITS: f64 = 3.5;
const KEYS_PER_RANGE: u64 = 32;
/// Decoding more codes takes longer than the round trips of a range filter.
const MAX_UNRANGED_KEY_COUNT: u64 = 1_000_000;
const STRIPE_BYTES: u64 = 8_000;
const MAX_BYTE_STRIPE_COUNT: u64 = 32;
const STRIPE_BUCKET_COUNT: u64 = 250_000;
const RESOLVED_KEY_BYTES: u64 = 7;
/// A resolved key takes the memory of this many buckets.
const RESOLVED_KEY_BUCKET_COUNT: u64 = 4;
/// A rank with this many times the keys of all others together sends none of its own.
const DOMINANCE_RATIO: u64 = 2;
/// A rank describes its keys from at most this many runs of consecutive ones.
const SAMPLE_RUN_COUNT: usize = 16;
const SAMPLE_RUN_LENGTH: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The bucket is the code without its low `shift` bits.
    FilterByRange {
        shift: u32,
    },
    /// `bucket_count` is that of each stripe at the last level.
    FilterByHash {
        bucket_count: u64,
        levels_index: usize,
    },
    /// Leaves the keys outside the range to a later slice.
    Narrow(HashRange),
    Resolve,
    Refuse,
}

const EXACT_FILTER: Step = Step::FilterByRange { shift: 0 };

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub step: Step,
    pub stripe_count: u64,
    /// The rank that becomes the root of every tree, so that its keys cross no link.
    pub dominant_rank: Option<NodeId>,
    /// The widest range whose keys this step could have in memory.
    pub max_width: u64,
    /// The remaining keys of all ranks, extrapolated to the whole hash space.
    extrapolated_count: u64,
}

/// The remaining keys of a set of ranks.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyCounts {
    largest_rank: NodeId,
    largest: Totals,
    others: Totals,
    /// The most buckets of a step that each of the ranks has memory for.
    max_bucket_count: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Totals {
    key_count: u64,
    encoded_bytes: u64,
    /// The sum over keys of the shift that suits the key's rank.
    shift_sum: u64,
    /// The sum over keys of the binary logarithm of their rank's key count.
    logarithm_sum: u64,
}

impl Totals {
    fn add(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.encoded_bytes += other.encoded_bytes;
        self.shift_sum += other.shift_sum;
        self.logarithm_sum += other.logarithm_sum;
    }

    /// Whether the codes take fewer bits than hashes that tell them from `total_count` keys. That holds
    /// for ranges, and for dense identifiers however they are spread over the ranks.
    fn are_codes_compact(&self, total_count: u64) -> bool {
        let key_bits = (total_count as f64).log2() + HASH_OVERHEAD_BITS;
        let hash_bits = self.key_count as f64 * key_bits - self.logarithm_sum as f64;
        self.encoded_bytes < self.key_count.max(hash_bits as u64 / 8)
    }
}

impl KeyCounts {
    pub fn new(rank: NodeId, keys: &KeySet, max_bucket_count: u64) -> Self {
        // Two consecutive codes are in different ranges until the shift passes their highest
        // differing bit.
        let find_shift = |pair: &[KeyCode]| u64::BITS - (pair[0] ^ pair[1]).leading_zeros();
        let (mut shifts, mut sample_bytes, mut sample_length) = (vec![0], 0, 0);
        let stride = keys.len().div_ceil(SAMPLE_RUN_COUNT).max(SAMPLE_RUN_LENGTH);
        for start in (0..keys.len()).step_by(stride) {
            let indexes = start..keys.len().min(start + SAMPLE_RUN_LENGTH);
            let codes: Vec<KeyCode> = indexes.map(|index| keys.get_code(index)).collect();
            shifts.extend(codes.windows(2).map(find_shift));
            sample_bytes += encode_integer_set(&codes).len() as u64;
            sample_length += codes.len();
        }
        let boundary_index =
            (shifts.len() - 1).saturating_sub(sample_length / KEYS_PER_RANGE as usize);
        let shift = *shifts.select_nth_unstable(boundary_index).1;
        let key_count = keys.len() as u64;
        let largest = Totals {
            key_count,
            encoded_bytes: sample_bytes * key_count / sample_length.max(1) as u64,
            shift_sum: u64::from(shift.min(63)) * key_count,
            logarithm_sum: (key_count as f64 * (key_count.max(1) as f64).log2()) as u64,
        };
        Self { largest_rank: rank, largest, others: Totals::default(), max_bucket_count }
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.largest.key_count > self.largest.key_count {
            std::mem::swap(self, &mut other);
        }
        self.others.add(other.largest);
        self.others.add(other.others);
        self.max_bucket_count = self.max_bucket_count.min(other.max_bucket_count);
    }

    /// The keys are those of `range`. `history` has the earlier decisions of the slice.
    pub fn choose_step(
        &self,
        range: HashRange,
        history: &[Decision],
        direct_key_count: u64,
    ) -> Decision {
        let total_count = self.largest.key_count + self.others.key_count;
        let is_dominated = total_count > direct_key_count
            && self.largest.key_count >= DOMINANCE_RATIO * self.others.key_count;
        let mut sent = self.others;
        if !is_dominated {
            sent.add(self.largest);
        }
        let key_count = sent.key_count;
        let has_run = |predicate: fn(Step) -> bool| history.iter().any(|last| predicate(last.step));
        let is_filtered =
            has_run(|step| step == EXACT_FILTER || matches!(step, Step::FilterByHash { .. }));
        let is_ranged = has_run(|step| matches!(step, Step::FilterByRange { .. }));
        let is_compact = sent.are_codes_compact(total_count);
        let (mut step, bucket_count, step_bytes) = if key_count <= direct_key_count || is_filtered {
            (Step::Resolve, key_count * RESOLVED_KEY_BUCKET_COUNT, key_count * RESOLVED_KEY_BYTES)
        } else if is_compact && (is_ranged || key_count <= MAX_UNRANGED_KEY_COUNT) {
            (EXACT_FILTER, key_count, sent.encoded_bytes)
        } else if !is_ranged {
            let (shift, range_count) = (sent.shift_sum / key_count, key_count / KEYS_PER_RANGE);
            (Step::FilterByRange { shift: shift.max(1) as u32 }, range_count, range_count)
        } else {
            let levels_index = HASH_LEVEL_BITS[..HASH_LEVEL_BITS.len() - 1]
                .partition_point(|bits| key_count >> bits.iter().sum::<u32>() > direct_key_count);
            let bucket_count = total_count.div_ceil(count_stripes(key_count, key_count))
                << HASH_LEVEL_BITS[levels_index].iter().sum::<u32>();
            (Step::FilterByHash { bucket_count, levels_index }, key_count, key_count)
        };

        let scale_count = |count: u64, numerator: u64, denominator: u64| {
            (count as f64 * numerator as f64 / denominator.max(1) as f64) as u64
        };
        let extrapolate = |count| scale_count(count, HashRange::FULL.end, range.get_width());
        let max_width = scale_count(range.get_width(), self.max_bucket_count, bucket_count)
            .clamp(1, HashRange::FULL.end);
        let index_key_count = history.first().map_or(0, |first| first.extrapolated_count);
        if is_filtered
            && extrapolate(key_count) > MAX_SHARED_KEY_COUNT.max(index_key_count / SHARED_DIVISOR)
        {
            step = Step::Refuse;
        // The slack keeps a slice of the previous one's `max_width` from being split.
        } else if range.get_width() > max_width + max_width / 4 {
            step = Step::Narrow(range.select_first_part(max_width));
        }
        Decision {
            step,
            stripe_count: count_stripes(bucket_count, step_bytes),
            dominant_rank: is_dominated.then_some(self.largest_rank),
            max_width,
            extrapolated_count: extrapolate(total_count),
        }
    }
}

/// Stripes pipeline the bytes through a tree, and bound the time of one merge.
pub(crate) fn count_stripes(bucket_count: u64, byte_count: u64) -> u64 {
    let stripe_count = byte_count.div_ceil(STRIPE_BYTES).clamp(1, MAX_BYTE_STRIPE_COUNT);
    stripe_count.max(bucket_count / STRIPE_BUCKET_COUNT)
}

/// Returns the stripe of `code`, and its bucket among the `bucket_count` of that stripe.
pub(crate) fn assign_hashed_bucket(
    code: KeyCode,
    stripe_count: u64,
    bucket_count: u64,
) -> (usize, i64) {
    // Without the salt, the hash would be correlated with that of a `HashRange`.
    const SALT: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = mix_bits(code as u64 ^ SALT);
    let bucket = (u128::from(hash) * u128::from(bucket_count)) >> u64::BITS;
    ((hash % stripe_count) as usize, bucket as i64)
}

impl Decision {
    /// Returns the stripe of `code` and its bucket within that stripe, at the last level.
    pub fn assign_bucket(&self, code: KeyCode) -> (usize, i64) {
        let bucket = match self.step {
            Step::FilterByHash { bucket_count, .. } => {
                return assign_hashed_bucket(code, self.stripe_count, bucket_count);
            }
            Step::FilterByRange { shift } => code >> shift,
            _ => code,
        };
        ((hash_block(bucket) % self.stripe_count) as usize, bucket)
    }

    /// Returns the bits that each level after the first adds to a bucket.
    pub fn list_refinement_bits(&self) -> &'static [u32] {
        match self.step {
            Step::FilterByHash { levels_index, .. } => &HASH_LEVEL_BITS[levels_index][1..],
            _ => &[],
        }
    }
}
