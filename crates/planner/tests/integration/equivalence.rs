//! Every plan of a random query gives the rows of centralized evaluation.

use std::collections::BTreeSet;
use std::ops::Range;

use cutwise_algebra::Plan;
use cutwise_expression::Function;
use cutwise_operators::{FragmentSummary, summarize_fragment};
use cutwise_planner::PlannerOptions;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_segment::{Part, PartRows, TableSnapshot};
use cutwise_topology::TopologyKind;
use cutwise_types::{Batch, NodeId, NodeSet, SqlState};
use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::fixture::Fixture;
use crate::query_generator::{
    COLUMN_COUNT, COLUMN_DEFINITIONS, TABLE_COUNT, generate_query, generate_row,
};
use crate::simulator::Simulator;

const NODE_COUNT: u16 = 5;
const PLANS_PER_QUERY: usize = 5;

/// Returns the rows of each node.
fn create_random_table(fixture: &mut Fixture, random: &mut ChaCha8Rng) -> Vec<Batch> {
    let home_count = *[1, 1, 2, 5, 5, 5].choose(random).unwrap();
    let homes: NodeSet =
        (0..NODE_COUNT).map(NodeId).sample(random, home_count).into_iter().collect();
    let mut summary = FragmentSummary::default();
    let generate_fragment = |node| {
        let row_count =
            if homes.contains(node) { random.random_range(0..=20 / home_count) } else { 0 };
        let batch = Batch::from_rows(
            COLUMN_COUNT,
            &(0..row_count).map(|_| generate_row(random)).collect_vec(),
        );
        let part = Part { first_row_id: 0, rows: PartRows::Memory(batch.clone()), deleted: None };
        summary.merge(&summarize_fragment(
            node,
            COLUMN_COUNT,
            &TableSnapshot { parts: vec![part] },
        ));
        batch
    };
    let fragments = (0..NODE_COUNT).map(NodeId).map(generate_fragment).collect();
    let definition = format!("t{} {COLUMN_DEFINITIONS}", fixture.schemas.len());
    fixture.create_table(
        &definition,
        Some(homes),
        random.random_bool(0.9).then(|| summary.finish()),
    );
    fragments
}

fn generate_options(random: &mut ChaCha8Rng) -> PlannerOptions {
    PlannerOptions {
        decomposition_search: random.random_bool(0.9),
        eager_aggregation: random.random_bool(0.95),
        placement_search: random.random_bool(0.95),
        in_network_merging: random.random_bool(0.9),
        semijoin_reduction: random.random_bool(0.5),
        perturbation_seed: random.random_bool(0.8).then(|| random.random()),
        ..PlannerOptions::default()
    }
}

fn format_sorted_rows(batch: Batch) -> Vec<String> {
    batch.to_rows().iter().map(|row| format!("{row:?}")).sorted().collect()
}

/// Returns the first words of the descriptions of the exchanges that the plans used.
fn check_seeds(seeds: Range<u64>) -> BTreeSet<String> {
    let mut exchange_names = BTreeSet::new();
    for seed in seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(TopologyKind::Tree, NODE_COUNT.into(), seed);
        fixture.coordinator = NodeId(random.random_range(0..NODE_COUNT));
        let fragments =
            (0..TABLE_COUNT).map(|_| create_random_table(&mut fixture, random)).collect_vec();
        let sql = generate_query(random);
        println!("replay with FIRST_SEED={seed}: {sql}");
        let logical_plan = fixture.bind_query(&sql);
        let mut simulator = Simulator::new(&fixture.topology, &fragments);
        let expected = format_sorted_rows(simulator.run_centrally(&logical_plan).unwrap());
        for _ in 0..PLANS_PER_QUERY {
            let mut options = generate_options(random);
            let (plan, actual) = loop {
                let plan = fixture.plan_query(&logical_plan, options).unwrap().plan;
                assert_eq!(plan.root.get_fields(), logical_plan.get_fields());
                match simulator.run_distributed(&plan, fixture.coordinator) {
                    Err(error) if error.state == SqlState::PREFIX_EXHAUSTED => {
                        options.failed_prefix_count += 1
                    }
                    result => break (plan, result.map(format_sorted_rows)),
                }
            };
            plan.root.visit_operators(&mut |operator| {
                for expr in operator.list_expressions() {
                    if let Some((function @ (Function::HashBucket | Function::CheckPrefix), _)) =
                        expr.as_call()
                    {
                        exchange_names.insert(format!("{function:?}"));
                    }
                }
            });
            assert_eq!(actual.as_ref(), Ok(&expected), "\n{logical_plan}\n{}", plan.root);
            plan.root.visit_operators(&mut |operator| match operator {
                Plan::Exchange(exchange) => exchange_names
                    .extend(exchange.kind.to_string().split(' ').take(1).map(String::from)),
                Plan::Lookup(_) => exchange_names.extend(["Lookup".to_owned()]),
                _ => {}
            });
        }
    }
    exchange_names
}

#[test]
fn random_plans_match_centralized_evaluation() {
    let exchange_names = check_seeds(0..300);
    assert_eq!(
        exchange_names.iter().join(" "),
        "Broadcast CheckPrefix HashBucket Lookup Reduce Shuffle ToHolders ToNode ToOwner"
    );
}

#[test]
#[ignore = "takes minutes; FIRST_SEED and SEED_COUNT select the seeds"]
fn many_random_plans_match_centralized_evaluation() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("FIRST_SEED", 300);
    check_seeds(first_seed..first_seed + read_variable("SEED_COUNT", 10_000));
}

#[test]
fn mutated_plan_bytes_give_an_error_or_a_plan_that_round_trips() {
    let mut accepted_count = 0;
    for seed in 0..100 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(TopologyKind::Tree, NODE_COUNT.into(), seed);
        (0..TABLE_COUNT).for_each(|_| drop(create_random_table(&mut fixture, random)));
        let logical_plan = fixture.bind_query(&generate_query(random));
        let plan = fixture.plan_query(&logical_plan, generate_options(random)).unwrap().plan;
        let original = encode_message(&plan.root);
        for _ in 0..300 {
            let mut bytes = original.to_vec();
            for _ in 0..random.random_range(1..4) {
                // A run of 0xff makes the next length or index huge.
                let byte = random.random::<u8>() >> random.random_range(0..8);
                let prefix = vec![0xff; *[0, 0, 0, 1, 4, 8].choose(random).unwrap()];
                let index = random.random_range(0..bytes.len());
                bytes.splice(index..=index, prefix.into_iter().chain([byte]));
            }
            let Ok(mutated) = decode_message::<Plan>(&bytes) else { continue };
            let encoded = encode_message(&mutated);
            let decoded: Plan = decode_message(&encoded).unwrap();
            assert_eq!(encode_message(&decoded), encoded, "seed {seed}");
            accepted_count += 1;
        }
    }
    assert!((1000..29_000).contains(&accepted_count), "{accepted_count}");
}
