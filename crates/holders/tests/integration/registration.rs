//! Interleaves the steps of registrations with the snapshots of a query or of a refresh.

use cutwise_holders::{DirectoryState, Registrations, RegistryLocation};
use cutwise_types::NodeSet;

use super::*;

enum Step {
    Write(usize, KeySet),
    Register(usize, KeySet),
    /// Has the registrant, its keys, their entries, and the holders that have not been told.
    Inform(usize, KeySet, HolderMap, Vec<NodeId>),
    TakeSnapshot(usize),
}

#[derive(Clone, Default)]
struct RankState {
    keys: RankKeys,
    registrations: Registrations,
    calls: Vec<KeySet>,
}

fn create_memory() -> IndexMemory {
    IndexMemory::new(&MemoryBudget::unlimited())
}

/// Returns the tree, and each rank's snapshot. Unless the run `has_races`, all writes precede those.
async fn run_registrations(seed: u64, has_races: bool) -> (Tree, Vec<RankState>) {
    let (mut random, memory) = (ChaCha8Rng::seed_from_u64(seed), create_memory());
    let trees = [generate_tree(&mut random)];
    let (mut ranks, _) = build_epoch(&trees, &generate_keys(&mut random, |key| key, 2), 0).await;
    let directory = build_directory(&trees[0], &ranks).await;
    let directory = Arc::new(directory.with_changes(&HolderMap::default(), &memory).unwrap());
    ranks[0].directory = Some(directory.clone());
    let mut states =
        Vec::from_iter(ranks.into_iter().map(|keys| RankState { keys, ..RankState::default() }));
    let mut snapshots = states.clone();

    // With races, many writes of few codes make some of those widespread.
    let (write_count, origin_count) =
        [(1, 24), (4, 2), (40, 24), (90, 1)][random.random_range(0..3 + usize::from(has_races))];
    let mut steps = Vec::from_iter((0..write_count).map(|_| {
        let code = 1000 * random.random_range(0..origin_count) + random.random_range(1..4);
        let keys = KeySet::from_codes(Side(random.random_range(0..3)), vec![code]);
        Step::Write(random.random_range(0..states.len()), keys)
    }));
    steps.extend((0..states.len()).filter(|_| has_races).map(Step::TakeSnapshot));
    while !steps.is_empty() {
        match steps.swap_remove(random.random_range(0..steps.len())) {
            Step::Write(rank, keys) => {
                let RankState { keys: own, registrations, .. } = &mut states[rank];
                let keys = own.known.find_unknown(&keys).difference(&own.pending);
                own.pending = own.pending.union(&keys);
                if !has_races || random.random_bool(0.9) {
                    registrations.unconfirmed = registrations.unconfirmed.union(&keys);
                    steps.push(Step::Register(rank, keys));
                }
            }
            Step::Register(rank, keys) => {
                let entries = directory.register_keys(NodeId(rank as u16), &keys, &memory).unwrap();
                states[rank].calls.push(keys.clone());
                states[rank].registrations.add_entries(&entries);
                let mut holders = Vec::from_iter(entries.list_ranks().iter());
                holders.retain(|holder| holder.index() != rank);
                steps.push(Step::Inform(rank, keys, entries, holders));
            }
            Step::Inform(rank, keys, entries, mut holders) => match holders.pop() {
                Some(holder) => {
                    states[holder.index()].registrations.add_entries(&entries.select_rank(holder));
                    steps.push(Step::Inform(rank, keys, entries, holders));
                }
                None => {
                    let registrations = &mut states[rank].registrations;
                    registrations.confirm_keys(&keys, &entries, &NodeSet::new(), &memory).unwrap();
                }
            },
            Step::TakeSnapshot(rank) => snapshots[rank] = states[rank].clone(),
        }
    }
    let [tree] = trees;
    (tree, if has_races { snapshots } else { states })
}

fn list_held_keys(keys: &RankKeys) -> KeySet {
    keys.known.difference(&KnownKeys::default()).union(&keys.pending)
}

/// Asserts that each holder of a key has one entry, which lists it, and which every listed rank has.
async fn check_query(seed: u64, has_races: bool) -> Synchronization {
    let (tree, mut snapshots) = run_registrations(seed, has_races).await;
    // A restart loses the registrations, and the writes that had not committed.
    for state in snapshots.iter_mut().step_by(4).filter(|_| has_races && seed.is_multiple_of(5)) {
        (state.keys.pending, state.registrations) = Default::default();
    }
    let (sides, mut guesses) = ([Side(0), Side(2)], Vec::new());
    let location = if seed % 4 < 2 { RegistryLocation::Root } else { RegistryLocation::Elsewhere };
    let absent_ranks: NodeSet =
        (1..RANK_COUNT).filter(|rank| rank % 3 < seed as u16 % 3).map(NodeId).collect();
    let side_set = Sides::from(sides[0]) | sides[1].into();
    for (rank, RankState { mut keys, registrations, .. }) in (0..).zip(snapshots.clone()) {
        let codes = keys.pending.iter().map(|key| key.0).collect();
        keys.pending = keys.pending.difference(&KeySet::from_codes(Side(1), codes));
        keys.directory = keys.directory.filter(|_| seed % 4 != 3);
        keys.absent_ranks = absent_ranks.clone();
        let keys = match absent_ranks.contains(NodeId(rank)) {
            true => RankKeys::default(),
            false => keys.with_registrations(NodeId(rank), registrations, location, side_set),
        };
        guesses.push(keys.apply_guesses().await.unwrap());
    }
    let outcomes = synchronize_ranks(&tree, &guesses, side_set, usize::MAX).await;
    let mut outcomes: Vec<_> = outcomes.into_iter().map(Option::unwrap).collect();
    let mut holdings: BTreeMap<KeyCode, Vec<(NodeId, usize)>> = BTreeMap::new();
    for (rank, snapshot) in
        (0..).map(NodeId).zip(&snapshots).filter(|(rank, _)| !absent_ranks.contains(*rank))
    {
        for (code, held_sides) in list_held_keys(&snapshot.keys).iter() {
            let indexes = (0..2).filter(|&index| held_sides.contains(sides[index]));
            indexes.for_each(|index| holdings.entry(code).or_default().push((rank, index)));
        }
    }
    for (code, holders) in holdings {
        // For each side, `None` if the key is widespread on it. A private key has no entry.
        let get_entry = |rank: NodeId| {
            let entry = outcomes[rank.index()].holders.get(code)?;
            let lists = sides.map(|side| {
                (!entry.is_widespread_on(side)).then(|| {
                    Vec::from_iter(
                        entry.iterate_side(side).filter(|&rank| !absent_ranks.contains(rank)),
                    )
                })
            });
            let is_private = |list: &Option<Vec<_>>| {
                list.as_ref().is_some_and(|list| list.iter().all(|&other| other == rank))
            };
            (!lists.iter().all(is_private)).then_some(lists)
        };
        let Some(lists) = get_entry(holders[0].0) else {
            assert!(holders.iter().all(|holder| holder.0 == holders[0].0), "seed {seed}: {code}");
            continue;
        };
        for &(rank, index) in &holders {
            assert!(
                lists[index].as_ref().is_none_or(|list| list.contains(&rank)),
                "seed {seed}: {code}"
            );
        }
        for &rank in lists.iter().flatten().flatten().chain(holders.iter().map(|holder| &holder.0))
        {
            assert_eq!(get_entry(rank).as_ref(), Some(&lists), "seed {seed}: {code} on {rank:?}");
        }
    }
    outcomes.swap_remove(0)
}

#[tokio::test]
async fn query_neither_sends_nor_patches_registered_keys() {
    for seed in 0..20 {
        let outcome = check_query(seed, false).await;
        assert!(!outcome.is_patched && outcome.pending_count == 0, "seed {seed}");
    }
}

#[tokio::test]
async fn holders_agree_wherever_snapshots_interrupt_registrations() {
    let mut patch_count = 0;
    for seed in 0..300 {
        patch_count += usize::from(check_query(seed, true).await.is_patched);
    }
    assert!((30..290).contains(&patch_count), "{patch_count} queries were patched");
}

#[tokio::test]
async fn refresh_takes_registered_keys_from_the_registry() {
    for seed in 0..60 {
        let ((tree, snapshots), memory) = (run_registrations(seed, true).await, create_memory());
        let (mut states, mut changed_codes) = (Vec::new(), Vec::new());
        for (rank, RankState { mut keys, calls, .. }) in (0..).zip(snapshots) {
            changed_codes.extend(keys.pending.iter().map(|key| key.0));
            keys.fold_calls(calls, &memory).unwrap();
            let codes = Vec::from_iter((0..72).map(|index| index / 3 * 1000 + index % 3));
            let codes =
                codes.into_iter().filter(|&code| mix_bits(code as u64 + seed * rank) % 4 == 1);
            let side = Side((seed + rank) as usize % 3);
            keys.deleted = keys.known.find_known(&KeySet::from_codes(side, codes.collect()));
            changed_codes.extend(keys.deleted.iter().map(|key| key.0));
            keys.known = keys.known.without_keys(&keys.deleted, &memory).unwrap();
            states.push(RankKeys {
                directory_state: DirectoryState::Complete { has_registry: true },
                ..keys
            });
        }
        let outcomes = synchronize_ranks(&tree, &states, Sides::ALL, usize::MAX).await;
        let outcomes: Vec<_> = outcomes.into_iter().map(Option::unwrap).collect();
        let key_sets = Vec::from_iter(states.iter().map(list_held_keys));
        assert_maps_are_exact(
            &key_sets,
            &Vec::from_iter(outcomes.iter().map(|outcome| &*outcome.holders)),
        );

        let maps =
            (0..).zip(&key_sets).map(|(rank, keys)| HolderMap::from_keys(NodeId(rank), keys));
        let expected = maps.fold(HolderMap::default(), |total, map| total.merge(&map));
        for code in changed_codes {
            match outcomes[0].changed_entries.as_ref().unwrap().get(code).unwrap() {
                Holders::Widespread { .. } => {
                    assert!(expected.get(code).unwrap().count_holders() > 16)
                }
                entry => assert_eq!(
                    *entry,
                    expected.get(code).cloned().unwrap_or_default(),
                    "seed {seed}: {code}"
                ),
            }
        }
    }
}

#[tokio::test]
async fn deleted_random_keys_reach_the_directory_in_under_a_byte_each() {
    const KEY_COUNT: i64 = 40_000;
    let trees = [generate_tree(&mut ChaCha8Rng::seed_from_u64(0))];
    let create_set = |end| KeySet::from_codes(Side(0), (0..end).map(KEY_SHAPES[2]).collect());
    let mut key_sets = vec![create_set(0); RANK_COUNT.into()];
    (key_sets[5], key_sets[23]) = (create_set(10), create_set(KEY_COUNT));
    let (mut states, _) = build_epoch(&trees, &key_sets, 0).await;
    states[0].directory = Some(build_directory(&trees[0], &states).await);
    for state in &mut states {
        state.directory_state = DirectoryState::Complete { has_registry: false };
        state.fold_calls(Vec::new(), &create_memory()).unwrap();
    }
    let deleted = create_set(KEY_COUNT / 4);
    states[23].known = states[23].known.clone().without_keys(&deleted, &create_memory()).unwrap();
    states[23].deleted = deleted.clone();
    let limit = PendingLimit { key_count: usize::MAX, byte_count: deleted.len() };
    let outcome = synchronize_within(&trees[0], &states, Sides::ALL, limit).await.swap_remove(0);
    let entries = outcome.unwrap().changed_entries.unwrap();
    assert!(entries.get_codes().iter().copied().eq(deleted.iter().map(|key| key.0)));
    assert_eq!(entries.list_ranks(), NodeSet::single(NodeId(5)));
    assert_eq!(entries.select_rank(NodeId(5)).len(), 10);
}
