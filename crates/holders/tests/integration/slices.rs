//! Builds in slices, and updates.

use super::*;

/// Returns each rank's map, and the number of slices.
async fn build_in_slices(builder: &IndexBuilder, key_sets: &[KeySet]) -> (Vec<HolderMap>, usize) {
    let mut maps = vec![HolderMap::default(); key_sets.len()];
    let (mut next_range, mut slice_count) = (Some(HashRange::FULL), 0);
    while let Some(range) = next_range {
        let network = &LocalNetwork::new(key_sets.len());
        let builds = (0..).zip(key_sets).map(|(rank, keys)| async move {
            let communicator = network.create_communicator(NodeId(rank));
            builder.build_slice(&communicator, range, &range.select_keys(keys)).await
        });
        for (map, slice) in maps.iter_mut().zip(try_join_all(builds).await.unwrap()) {
            let IndexSlice { range, holders, max_width } = slice.unwrap();
            *map = map.merge(&holders);
            next_range = range.get_remainder().map(|rest| rest.select_first_part(max_width));
        }
        slice_count += 1;
    }
    (maps, slice_count)
}

#[tokio::test]
async fn slices_give_exact_maps_with_every_kind_of_filter() {
    let interleave: fn(i64) -> KeyCode = |key| key % 1000 * i64::from(RANK_COUNT) + key / 1000;
    let shapes = [interleave, KEY_SHAPES[1], KEY_SHAPES[2], KEY_SHAPES[2], KEY_SHAPES[2]];
    for ((seed, shape), direct_key_count) in (0..).zip(shapes).zip([0, 0, 0, 30, 600]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let trees = [generate_tree(&mut random), generate_tree(&mut random)];
        let key_sets = generate_keys(&mut random, shape, 900);
        let builder = create_builder(&trees, direct_key_count, 4000);
        let (maps, slice_count) = build_in_slices(&builder, &key_sets).await;
        assert_maps_are_exact(&key_sets, &Vec::from_iter(&maps));
        assert!(slice_count <= 20 && (seed == 1 || slice_count > 2), "seed {seed}: {slice_count}");
    }
}

#[tokio::test]
async fn private_key_takes_about_three_bits_between_two_ranks() {
    const KEY_COUNT: i64 = 100_000;
    let tree = Tree { root: NodeId(0), parents: vec![None, Some(NodeId(0))] };
    let key_sets = [0, KEY_COUNT - 10].map(|start| {
        KeySet::from_codes(Side(0), (start..start + KEY_COUNT).map(KEY_SHAPES[2]).collect())
    });
    let (states, byte_count) = build_epoch(&[tree], &key_sets, 600).await;
    assert_maps_are_exact(&key_sets, &list_maps(&states));
    let key_bits = 8.0 * byte_count as f64 / KEY_COUNT as f64;
    assert!(key_bits < 3.7, "{key_bits} bits a key");
}

async fn update_ranks(builder: &IndexBuilder, states: &[RankKeys]) -> Vec<Option<Arc<HolderMap>>> {
    let network = &LocalNetwork::new(states.len());
    let updates = (0..).zip(states).map(|(rank, state)| async move {
        builder.update_index(&network.create_communicator(NodeId(rank)), state).await
    });
    try_join_all(updates).await.unwrap()
}

#[tokio::test]
async fn update_makes_maps_exact_for_pending_keys_deleted_keys_and_a_reset_rank() {
    for (seed, max_bucket_count) in (0..6).zip([u64::MAX, 1000].into_iter().cycle()) {
        let (mut random, shape) = (ChaCha8Rng::seed_from_u64(seed), KEY_SHAPES[seed as usize % 3]);
        let trees = [generate_tree(&mut random), generate_tree(&mut random)];
        let builder = create_builder(&trees, 100, max_bucket_count);
        let mut key_sets = generate_keys(&mut random, shape, 900);
        let (mut states, _) = build_epoch(&trees, &key_sets, 0).await;
        let added_sets = generate_keys(&mut random, shape, 0);
        states[5] = RankKeys { is_reset: true, ..RankKeys::default() };
        key_sets[5] = KeySet::from_codes(Side(1), (5000..5300).chain([-900]).map(shape).collect());
        for ((state, keys), added) in states.iter_mut().zip(&mut key_sets).zip(added_sets) {
            let shared_keys = keys.iter().filter(|key| state.holders.get(key.0).is_some());
            let deleted = shared_keys.filter(|key| key.0 != shape(-900) && random.random_bool(0.2));
            state.deleted = KeySet::union_all(Vec::from_iter(deleted.flat_map(|(code, sides)| {
                sides.iter().map(move |side| KeySet::from_codes(side, vec![code]))
            })));
            state.known =
                state.known.clone().without_keys(&state.deleted, &builder.memory).unwrap();
            *keys = keys.union(&added).difference(&state.deleted);
            state.pending = state.known.find_unknown(keys);
        }
        let maps = update_ranks(&builder, &states).await;
        let maps = Vec::from_iter(maps.iter().map(|map| map.as_deref().unwrap()));
        assert_maps_are_exact(&key_sets, &maps);

        states[0].pending = KeySet::from_codes(Side(0), (50_000..52_000).map(shape).collect());
        assert!(update_ranks(&builder, &states).await.iter().all(Option::is_none), "seed {seed}");
    }
}
