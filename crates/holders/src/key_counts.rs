//! Counts the keys that remain in a build, and chooses its next step.

use cutwise_encoding::encode_integer_set;
use cutwise_types::{NodeId, mix_bits};
use serde::{Deserialize, Serialize};

use crate::{KeyCode, KeySet};

/// The most keys to send as hashes, and then whole. Either takes about 20 s on 2 Mbit/s links.
const MAX_HASHED_KEY_COUNT: u64 = 40_000_000;
const MAX_RESOLVED_KEY_COUNT: u64 = 6_000_000;
/// One private key in this many passes a hash filter, which costs about 5.5 bits a key.
const BUCKETS_PER_KEY: u64 = 16;
const KEYS_PER_RANGE: usize = 32;
const MAX_STRIPE_COUNT: u64 = 32;
const STRIPE_BYTES: u64 = 8_000;
const RESOLVED_KEY_BYTES: u64 = 7;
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
    FilterByHash {
        bucket_count: u64,
        salt: u64,
    },
    Resolve,
    Refuse,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub step: Step,
    pub stripe_count: u64,
    /// The rank that becomes the root of every tree, so that its keys cross no link.
    pub dominant_rank: Option<NodeId>,
    /// The keys of all ranks but `dominant_rank`.
    sent_key_count: u64,
}

/// The remaining keys of a set of ranks.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyCounts {
    largest_rank: NodeId,
    largest: Counts,
    others: Counts,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counts {
    key_count: u64,
    encoded_bytes: u64,
    /// The sum over keys of the shift that suits the key's rank.
    shift_sum: u64,
}

impl Counts {
    fn add(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.encoded_bytes += other.encoded_bytes;
        self.shift_sum += other.shift_sum;
    }
}

impl KeyCounts {
    pub fn new(rank: NodeId, keys: &KeySet) -> Self {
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
        let boundary_index = (shifts.len() - 1).saturating_sub(sample_length / KEYS_PER_RANGE);
        let shift = *shifts.select_nth_unstable(boundary_index).1;
        let key_count = keys.len() as u64;
        let largest = Counts {
            key_count,
            encoded_bytes: sample_bytes * key_count / sample_length.max(1) as u64,
            shift_sum: u64::from(shift.min(63)) * key_count,
        };
        Self { largest_rank: rank, largest, others: Counts::default() }
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.largest.key_count > self.largest.key_count {
            std::mem::swap(self, &mut other);
        }
        self.others.add(other.largest);
        self.others.add(other.others);
    }

    /// `history` has the earlier decisions of the build.
    pub fn choose_step(&self, history: &[Decision], direct_key_count: u64) -> Decision {
        const EXACT_FILTER: Step = Step::FilterByRange { shift: 0 };
        let total_count = self.largest.key_count + self.others.key_count;
        let is_dominated = total_count > direct_key_count
            && self.largest.key_count >= DOMINANCE_RATIO * self.others.key_count;
        let mut sent = self.others;
        if !is_dominated {
            sent.add(self.largest);
        }
        let key_count = sent.key_count;
        let is_mostly_shared = history.last().is_some_and(|last| match last.step {
            Step::FilterByHash { .. } => key_count > 3 * last.sent_key_count / BUCKETS_PER_KEY,
            step => step == EXACT_FILTER,
        });
        let (step, step_bytes) = if key_count <= direct_key_count || is_mostly_shared {
            let step =
                if key_count <= MAX_RESOLVED_KEY_COUNT { Step::Resolve } else { Step::Refuse };
            (step, key_count * RESOLVED_KEY_BYTES)
        } else if sent.encoded_bytes < key_count.min(MAX_HASHED_KEY_COUNT) {
            (EXACT_FILTER, sent.encoded_bytes)
        } else if history.is_empty() && key_count / KEYS_PER_RANGE as u64 <= MAX_HASHED_KEY_COUNT {
            let shift = (sent.shift_sum / key_count) as u32;
            (Step::FilterByRange { shift }, key_count / KEYS_PER_RANGE as u64)
        } else if key_count <= MAX_HASHED_KEY_COUNT {
            let salt = mix_bits(history.len() as u64 + 1);
            (Step::FilterByHash { bucket_count: total_count * BUCKETS_PER_KEY, salt }, key_count)
        } else {
            (Step::Refuse, 0)
        };
        Decision {
            step,
            stripe_count: step_bytes.div_ceil(STRIPE_BYTES).clamp(1, MAX_STRIPE_COUNT),
            dominant_rank: is_dominated.then_some(self.largest_rank),
            sent_key_count: key_count,
        }
    }
}

impl Decision {
    /// Returns the stripe of `code` and its bucket within that stripe.
    pub fn assign_bucket(&self, code: KeyCode) -> (usize, i64) {
        let Self { step, stripe_count, .. } = *self;
        if let Step::FilterByHash { bucket_count, salt } = step {
            let bucket = mix_bits(code as u64 ^ salt) % bucket_count;
            return ((bucket % stripe_count) as usize, (bucket / stripe_count) as i64);
        }
        let bucket = if let Step::FilterByRange { shift } = step { code >> shift } else { code };
        // Neighbouring buckets share a stripe, so that their runs still compress.
        ((mix_bits((bucket >> 10) as u64) % stripe_count) as usize, bucket)
    }
}
