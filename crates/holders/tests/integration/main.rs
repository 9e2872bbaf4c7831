//! Compares the maps that the protocols compute with those computed from all keys in one place.

mod registration;
mod slices;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_collective::LocalNetwork;
use cutwise_holders::{
    HashRange, HolderMap, Holders, IndexBuilder, IndexMemory, IndexSlice, KeyCode, KeyDirectory,
    KeySet, KnownKeys, PendingLimit, RankKeys, Side, Sides, Synchronization, fill_directory,
    search_nearby, synchronize_keys,
};
use cutwise_runtime::MemoryBudget;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, mix_bits};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RANK_COUNT: u16 = 24;

/// Dense, clustered but sparse, and hashed keys.
const KEY_SHAPES: [fn(i64) -> KeyCode; 3] = [
    |key| key,
    |key| key * 100_003 + (mix_bits(key as u64) % 100_003) as i64,
    |key| (mix_bits(key as u64) >> 16) as i64,
];

fn generate_tree(random: &mut ChaCha8Rng) -> Tree {
    let choose_parent = |rank| (rank > 0).then(|| NodeId(random.random_range(0..rank)));
    Tree { root: NodeId(0), parents: (0..RANK_COUNT).map(choose_parent).collect() }
}

/// Gives each rank `own_count` keys of its own, a few of other ranks, and one that all hold.
fn generate_keys(
    random: &mut ChaCha8Rng,
    shape: fn(i64) -> KeyCode,
    own_count: i64,
) -> Vec<KeySet> {
    let mut generate_side = |rank: i64| {
        let foreign_keys = (0..5).map(|_| random.random_range(0..i64::from(RANK_COUNT) * 1000));
        let own_keys = rank * 1000..rank * 1000 + own_count;
        own_keys.chain(foreign_keys).chain([-own_count]).map(shape).collect()
    };
    (0..i64::from(RANK_COUNT))
        .map(|rank| {
            let sets = [0, 1, 31].map(|side| KeySet::from_codes(Side(side), generate_side(rank)));
            sets.iter().fold(KeySet::default(), |total, set| total.union(set))
        })
        .collect()
}

fn assert_maps_are_exact(key_sets: &[KeySet], maps: &[&HolderMap]) {
    let mut expected: BTreeMap<KeyCode, Vec<(NodeId, Sides)>> = BTreeMap::new();
    for (rank, keys) in (0..).zip(key_sets) {
        keys.iter().for_each(|(code, sides)| {
            expected.entry(code).or_default().push((NodeId(rank), sides))
        });
    }
    for (keys, map) in key_sets.iter().zip(maps) {
        assert_eq!(map.len(), keys.iter().filter(|key| expected[&key.0].len() > 1).count());
        for (code, _) in keys.iter() {
            match map.get(code) {
                None => assert_eq!(expected[&code].len(), 1, "code {code} is shared"),
                Some(Holders::Listed(holders)) => assert_eq!(holders, &expected[&code]),
                Some(Holders::Widespread { .. }) => assert!(expected[&code].len() > 16),
            }
        }
    }
}

fn create_builder(trees: &[Tree], direct_key_count: u64, max_bucket_count: u64) -> IndexBuilder {
    let trees = trees.to_vec();
    let memory = IndexMemory::new(&MemoryBudget::unlimited());
    IndexBuilder { trees, direct_key_count, max_bucket_count, memory }
}

/// Returns each rank's state at the new epoch, and the most bytes on one link.
async fn build_epoch(
    trees: &[Tree],
    key_sets: &[KeySet],
    direct_key_count: u64,
) -> (Vec<RankKeys>, usize) {
    let network = &LocalNetwork::new(key_sets.len());
    let builds = (0..).zip(key_sets).map(|(rank, keys)| async move {
        let communicator = network.create_communicator(NodeId(rank));
        let builder = create_builder(trees, direct_key_count, u64::MAX);
        let IndexSlice { range, holders, .. } =
            builder.build_slice(&communicator, HashRange::FULL, keys).await?.unwrap();
        assert_eq!(range, HashRange::FULL);
        let known = KnownKeys::default().with_keys(keys.clone(), &builder.memory)?;
        cutwise_types::Result::Ok(RankKeys {
            holders: holders.into(),
            known,
            ..RankKeys::default()
        })
    });
    let states: cutwise_types::Result<_> = try_join_all(builds).await;
    (states.unwrap(), network.get_sent_bytes().into_values().max().unwrap())
}

async fn synchronize_ranks(
    tree: &Tree,
    states: &[RankKeys],
    sides: Sides,
    key_count: usize,
) -> Vec<Option<Synchronization>> {
    synchronize_within(tree, states, sides, PendingLimit { key_count, byte_count: usize::MAX })
        .await
}

async fn synchronize_within(
    tree: &Tree,
    states: &[RankKeys],
    sides: Sides,
    limit: PendingLimit,
) -> Vec<Option<Synchronization>> {
    let network = &LocalNetwork::new(states.len());
    let runs = (0..).zip(states).map(|(rank, state)| async move {
        let communicator = network.create_communicator(NodeId(rank));
        synchronize_keys(&communicator, tree, state, sides, limit).await
    });
    try_join_all(runs).await.unwrap()
}

async fn build_directory(tree: &Tree, states: &[RankKeys]) -> Arc<KeyDirectory> {
    let (network, directory) = (&LocalNetwork::new(states.len()), &Arc::<KeyDirectory>::default());
    let runs = (0..).zip(states).map(|(rank, state)| async move {
        let channel = network.create_communicator(NodeId(rank));
        let memory = IndexMemory::new(&MemoryBudget::unlimited());
        fill_directory(&channel, tree, state.known.clone(), 3, Some(directory.clone()), &memory)
            .await
    });
    try_join_all(runs).await.unwrap();
    directory.clone()
}

fn list_maps(states: &[RankKeys]) -> Vec<&HolderMap> {
    states.iter().map(|state| &*state.holders).collect()
}

#[tokio::test]
async fn filters_save_bytes_and_change_no_entry() {
    for (seed, shape) in (0..).zip(KEY_SHAPES) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let trees = [generate_tree(&mut random), generate_tree(&mut random)];
        let key_sets = generate_keys(&mut random, shape, 900);
        let (filtered, filtered_bytes) = build_epoch(&trees, &key_sets, 0).await;
        let (direct, direct_bytes) = build_epoch(&trees, &key_sets, u64::MAX).await;
        assert_maps_are_exact(&key_sets, &list_maps(&filtered));
        assert_maps_are_exact(&key_sets, &list_maps(&direct));
        assert!(filtered_bytes < direct_bytes, "shape {seed}: {filtered_bytes} >= {direct_bytes}");
    }
}

#[tokio::test]
async fn patch_makes_maps_exact_for_pending_keys_deleted_keys_and_reset_ranks() {
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let shape = KEY_SHAPES[seed as usize % 3];
        let trees = [generate_tree(&mut random)];
        let mut key_sets = generate_keys(&mut random, shape, 300);
        let (mut states, _) = build_epoch(&trees, &key_sets, 0).await;
        let has_directory = seed % 2 == 1;
        let directory = build_directory(&trees[0], &states).await;
        let added_sets = generate_keys(&mut random, shape, 310);
        for ((state, keys), added) in states.iter_mut().zip(&mut key_sets).zip(added_sets) {
            if random.random_bool(0.1) {
                *state = RankKeys { is_reset: true, ..RankKeys::default() };
                *keys = KeySet::default();
            }
            let codes =
                keys.iter().map(|key| key.0).filter(|_| !has_directory && random.random_bool(0.3));
            state.deleted = KeySet::from_codes(Side(1), codes.collect());
            let memory = IndexMemory::new(&MemoryBudget::unlimited());
            state.known = state.known.clone().without_keys(&state.deleted, &memory).unwrap();
            *keys = keys.difference(&state.deleted);
            let added = added.difference(&state.deleted);
            state.pending = state.known.find_unknown(&added);
            *keys = keys.union(&added);
        }
        states[0].directory = has_directory.then_some(directory);
        let tree = generate_tree(&mut random);
        let outcomes = synchronize_ranks(&tree, &states, Sides::ALL, usize::MAX).await;
        let outcomes: Vec<_> = outcomes.into_iter().map(Option::unwrap).collect();
        for (state, outcome) in states.iter_mut().zip(&outcomes) {
            assert!(outcome.is_patched, "seed {seed}");
            assert_eq!(outcome.widespread_keys, outcomes[0].widespread_keys);
            state.holders = outcome.holders.clone();
        }
        assert_maps_are_exact(&key_sets, &list_maps(&states));
    }
}

#[tokio::test]
async fn private_pending_keys_need_no_patch_up_to_the_limit() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let trees = [generate_tree(&mut random)];
    let (mut states, _) = build_epoch(&trees, &generate_keys(&mut random, |key| key, 10), 0).await;
    for (index, state) in (0..).zip(&mut states) {
        state.pending = KeySet::from_codes(Side(0), vec![1_000_000 + index]);
    }
    for outcome in synchronize_ranks(&trees[0], &states, Side(0).into(), 24).await {
        assert!(outcome.is_some_and(|outcome| !outcome.is_patched && outcome.pending_count == 24));
    }
    let outcomes = synchronize_ranks(&trees[0], &states, Side(0).into(), 23).await;
    assert!(outcomes.iter().all(Option::is_none));
}

#[tokio::test]
async fn rank_with_most_keys_sends_none_of_them() {
    const KEY_COUNT: i64 = 400_000;
    for (seed, direct_key_count) in (0..6).zip([0, 5000].into_iter().cycle()) {
        let (mut random, shape) = (ChaCha8Rng::seed_from_u64(seed), KEY_SHAPES[seed as usize % 3]);
        let trees = [generate_tree(&mut random), generate_tree(&mut random)];
        let mut key_sets = generate_keys(&mut random, shape, 100);
        let keys = KeySet::from_codes(Side(0), (20_000..20_000 + KEY_COUNT).map(shape).collect());
        key_sets[23] = key_sets[23].union(&keys);
        let (states, byte_count) = build_epoch(&trees, &key_sets, direct_key_count).await;
        assert_maps_are_exact(&key_sets, &list_maps(&states));
        assert!(byte_count < KEY_COUNT as usize / 16, "seed {seed}: {byte_count} bytes");
    }
}

/// On a ring, some ranks gain a private key of the rank `distance` hops away.
#[tokio::test]
async fn guess_is_confirmed_exactly_if_it_found_every_holder() {
    for (seed, distance) in (0..24).zip([1, 2, 3, 9].into_iter().cycle()) {
        let (mut random, shape) = (ChaCha8Rng::seed_from_u64(seed), KEY_SHAPES[seed as usize % 3]);
        let (trees, sides) = ([generate_tree(&mut random)], Sides::from(Side(0)) | Side(1).into());
        let create_set = |side, keys: &[i64]| {
            KeySet::from_codes(Side(side), keys.iter().map(|key| shape(key % 24_000)).collect())
        };
        let mut key_sets = Vec::from_iter(
            (0..i64::from(RANK_COUNT))
                .map(|rank| create_set(0, &[0, 1, 1000].map(|key| key + 1000 * rank))),
        );
        let (mut states, _) = build_epoch(&trees, &key_sets, 0).await;
        if seed >= 12 {
            states[0].directory = Some(build_directory(&trees[0], &states).await);
        }
        for rank in [0, 1, random.random_range(2..usize::from(RANK_COUNT))] {
            let first_key = 1000 * rank as i64;
            states[rank].pending =
                create_set(1, &[first_key, first_key + 2, first_key + 1000 * distance + 1]);
            key_sets[rank] = key_sets[rank].union(&states[rank].pending);
        }
        let (network, tree) = (&LocalNetwork::new(states.len()), &trees[0]);
        let runs = (0..).zip(&states).map(|(rank, state)| async move {
            let communicator = network.create_communicator(NodeId(rank));
            let channels = [0, 1].map(|label| communicator.open_channel(label));
            let neighbours = [1, RANK_COUNT - 1].map(|step| NodeId((rank + step) % RANK_COUNT));
            let guess = search_nearby(&channels[0], &neighbours, state, sides, 2).await?;
            let guess = guess.apply_guesses().await?;
            let limit = PendingLimit { key_count: usize::MAX, byte_count: usize::MAX };
            synchronize_keys(&channels[1], tree, &guess, sides, limit).await.map(Option::unwrap)
        });
        let outcomes: Vec<Synchronization> = try_join_all(runs).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.is_patched == (distance > 2)), "seed {seed}");
        assert_maps_are_exact(
            &key_sets,
            &Vec::from_iter(outcomes.iter().map(|outcome| &*outcome.holders)),
        );
    }
}
