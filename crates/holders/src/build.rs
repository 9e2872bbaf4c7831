//! Builds an index in the network.
//!
//! Most keys are private, and proving that takes far fewer bits than naming them. Each *filter*
//! maps the remaining keys to buckets and discards those whose bucket no other rank has. Only the
//! keys that pass every filter travel with their full codes and holders.

use cutwise_collective::Communicator;
use cutwise_encoding::encode_integer_set;
use cutwise_topology::Tree;
use cutwise_types::{Result, mix_bits};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::shared_buckets::find_shared_buckets;
use crate::{HolderMap, Holders, KeyCode, KeySet, Sides};

/// The most keys to hash, and then to resolve. Either takes about 20 s on 2 Mbit/s links.
const MAX_HASHED_KEY_COUNT: u64 = 40_000_000;
const MAX_RESOLVED_KEY_COUNT: u64 = 6_000_000;
/// One private key in this many passes a hash filter, which costs about 5.5 bits a key.
const BUCKETS_PER_KEY: u64 = 16;
const KEYS_PER_RANGE: usize = 32;
const MAX_STRIPE_COUNT: u64 = 32;
const STRIPE_BYTES: u64 = 8_000;
const RESOLVED_KEY_BYTES: u64 = 7;

type Keys = Vec<(KeyCode, Sides)>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    /// The bucket is the code without its low `shift` bits.
    FilterByRange {
        shift: u32,
    },
    FilterByHash {
        bucket_count: u64,
    },
    Resolve,
    Refuse,
}

/// The remaining keys of a set of ranks.
#[derive(Serialize, Deserialize)]
struct Census {
    key_count: u64,
    encoded_bytes: u64,
    /// The sum over keys of the shift that suits the key's rank.
    shift_sum: u64,
}

/// Returns this rank's map, or `None` on every rank if the index is too large to build.
///
/// All `trees` span all ranks; different roots spread the load. Up to `direct_key_count` keys in
/// total are resolved without filters, whose round trips would cost more than they save.
pub async fn build_index(
    communicator: &Communicator,
    trees: &[Tree],
    keys: &KeySet,
    direct_key_count: u64,
) -> Result<Option<HolderMap>> {
    let mut candidates: Keys = keys.iter().collect();
    let mut history = Vec::new();
    loop {
        let level = communicator.open_channel(history.len());
        let census = level.reduce(&trees[0], take_census(&candidates), Census::add).await?;
        let decision = census.map(|census| {
            let (step, step_bytes) = choose_step(&census, &history, direct_key_count);
            (step, census.key_count, step_bytes.div_ceil(STRIPE_BYTES).clamp(1, MAX_STRIPE_COUNT))
        });
        let (step, key_count, stripe_count) = level.broadcast(&trees[0], decision).await?;
        let salt = mix_bits(history.len() as u64 + 1);
        history.push((step, key_count));

        let assign_bucket = |code| assign_bucket(step, code, salt, stripe_count);
        let mut stripes = vec![Keys::new(); stripe_count as usize];
        candidates.drain(..).for_each(|key| stripes[assign_bucket(key.0).0].push(key));
        let stripes = stripes
            .into_iter()
            .enumerate()
            .map(|(index, keys)| (level.open_channel(index), &trees[index % trees.len()], keys));
        match step {
            Step::Refuse => return Ok(None),
            Step::Resolve => {
                let maps =
                    stripes.map(|(channel, tree, keys)| resolve_holders(channel, tree, keys));
                let mut holders = HolderMap::default();
                try_join_all(maps).await?.into_iter().for_each(|map| holders.overwrite(map));
                return Ok(Some(holders));
            }
            Step::FilterByRange { .. } | Step::FilterByHash { .. } => {
                let filters = stripes.map(|(channel, tree, keys)| {
                    filter_keys(channel, tree, keys, move |code| assign_bucket(code).1)
                });
                candidates = try_join_all(filters).await?.concat();
                candidates.sort();
            }
        }
    }
}

impl Census {
    fn add(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.encoded_bytes += other.encoded_bytes;
        self.shift_sum += other.shift_sum;
    }
}

fn take_census(keys: &Keys) -> Census {
    let codes: Vec<KeyCode> = keys.iter().map(|key| key.0).collect();
    // Two consecutive codes are in different ranges until the shift passes their highest
    // differing bit.
    let find_shift = |pair: &[KeyCode]| u64::BITS - (pair[0] ^ pair[1]).leading_zeros();
    let mut shifts: Vec<u32> = codes.windows(2).map(find_shift).chain([0]).collect();
    let boundary_index = (shifts.len() - 1).saturating_sub(codes.len() / KEYS_PER_RANGE);
    let shift = *shifts.select_nth_unstable(boundary_index).1;
    Census {
        key_count: codes.len() as u64,
        encoded_bytes: encode_integer_set(&codes).len() as u64,
        shift_sum: u64::from(shift.min(63)) * codes.len() as u64,
    }
}

/// Returns the next step and its approximate bytes. `history` has each earlier step with the number
/// of keys that entered it.
fn choose_step(census: &Census, history: &[(Step, u64)], direct_key_count: u64) -> (Step, u64) {
    const EXACT_FILTER: Step = Step::FilterByRange { shift: 0 };
    let key_count = census.key_count;
    let is_mostly_shared = match history.last() {
        Some((EXACT_FILTER, _)) => true,
        Some((Step::FilterByHash { .. }, entered_count)) => {
            key_count > 3 * entered_count / BUCKETS_PER_KEY
        }
        _ => false,
    };
    if key_count <= direct_key_count || is_mostly_shared {
        let step = if key_count <= MAX_RESOLVED_KEY_COUNT { Step::Resolve } else { Step::Refuse };
        (step, key_count * RESOLVED_KEY_BYTES)
    } else if census.encoded_bytes < key_count.min(MAX_HASHED_KEY_COUNT) {
        (EXACT_FILTER, census.encoded_bytes)
    } else if history.is_empty() && key_count / KEYS_PER_RANGE as u64 <= MAX_HASHED_KEY_COUNT {
        let shift = (census.shift_sum / key_count) as u32;
        (Step::FilterByRange { shift }, key_count / KEYS_PER_RANGE as u64)
    } else if key_count <= MAX_HASHED_KEY_COUNT {
        (Step::FilterByHash { bucket_count: key_count * BUCKETS_PER_KEY }, key_count)
    } else {
        (Step::Refuse, 0)
    }
}

/// Returns the stripe of `code` and its bucket within that stripe.
fn assign_bucket(step: Step, code: KeyCode, salt: u64, stripe_count: u64) -> (usize, i64) {
    if let Step::FilterByHash { bucket_count } = step {
        let bucket = mix_bits(code as u64 ^ salt) % bucket_count;
        return ((bucket % stripe_count) as usize, (bucket / stripe_count) as i64);
    }
    let bucket = if let Step::FilterByRange { shift } = step { code >> shift } else { code };
    // Neighbouring buckets share a stripe, so that their runs still compress.
    ((mix_bits((bucket >> 10) as u64) % stripe_count) as usize, bucket)
}

async fn filter_keys(
    communicator: Communicator,
    tree: &Tree,
    mut keys: Keys,
    find_bucket: impl Fn(KeyCode) -> i64,
) -> Result<Keys> {
    let buckets = keys.iter().map(|key| find_bucket(key.0)).collect();
    let shared_buckets = find_shared_buckets(&communicator, tree, buckets).await?;
    keys.retain(|key| shared_buckets.binary_search(&find_bucket(key.0)).is_ok());
    Ok(keys)
}

/// Merges holder lists up `tree`, and sends down the lists that grew above each link.
async fn resolve_holders(communicator: Communicator, tree: &Tree, keys: Keys) -> Result<HolderMap> {
    let rank = communicator.rank();
    let own_map: HolderMap =
        keys.into_iter().map(|(code, sides)| (code, Holders::single(rank, sides))).collect();
    let child_maps = communicator.receive_from_children::<HolderMap>(tree).await?;
    let mut merged = own_map.clone();
    child_maps.iter().for_each(|(_, map)| merged.merge(map.clone()));
    if let Some(parent) = tree.get_parent(rank) {
        communicator.send(parent, &merged);
        merged.overwrite(communicator.receive(parent).await?);
    }
    for (child, reported) in child_maps {
        let has_grown =
            |code, holders: &Holders| reported.get(code).is_some_and(|old| old != holders);
        communicator.send(child, &merged.select_entries(has_grown));
    }
    Ok(merged.select_entries(|code, holders| holders.is_shared() && own_map.get(code).is_some()))
}
