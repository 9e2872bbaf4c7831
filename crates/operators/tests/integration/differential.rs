//! Random plans give the reference's rows, and the same representations in any storage order.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_operators::{LocalContext, PartialCache, Relation, apply_operator, execute_local};
use cutwise_types::{Result, SqlState, TableId, Value, compare_rows};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::create_context;
use crate::generator::Generator;
use crate::reference::{Row, interpret_plan};
use crate::spilling::MemoryStorage;

/// Returns two contexts with the same two tables: ordered by time, and shuffled.
fn create_contexts(generator: &mut Generator, row_counts: [usize; 2]) -> [LocalContext; 2] {
    let mut contexts = [create_context(), create_context()];
    for (table, row_count) in (0..).map(TableId).zip(row_counts) {
        let mut rows = generator.generate_rows(row_count);
        rows.sort_by(|left, right| left[0].compare(&right[0]));
        contexts[0].tables.insert(table, generator.generate_snapshot(&rows));
        rows.shuffle(&mut generator.rng);
        contexts[1].tables.insert(table, generator.generate_snapshot(&rows));
    }
    contexts
}

pub fn apply_each_operator(plan: &Plan, context: &LocalContext) -> Result<Relation> {
    let inputs = plan.list_children().into_iter().map(|child| apply_each_operator(child, context));
    apply_operator(plan, inputs.collect::<Result<_>>()?, context)
}

/// Returns the number of result rows.
pub fn check_plan(plan: &Plan, contexts: &[LocalContext; 2], seed: u64) -> usize {
    let normalize_order = |mut rows: Vec<Row>| {
        if !matches!(plan, Plan::Sort { .. }) {
            rows.sort_by(|left, right| {
                let compare_text = || format!("{left:?}").cmp(&format!("{right:?}"));
                if left == right {
                    std::cmp::Ordering::Equal
                } else {
                    compare_rows(left, right).then_with(compare_text)
                }
            });
        }
        rows
    };
    let to_rows = |result: Result<Relation>| {
        result
            .map(|relation| normalize_order(relation.batch.to_rows()))
            .map_err(|error| error.state)
    };
    let to_keys = |rows: &Result<Vec<Row>, SqlState>| {
        rows.clone().map(|rows| {
            rows.iter().map(|row| row.iter().map(Value::to_key).collect()).collect::<Vec<Row>>()
        })
    };
    let actual = to_rows(execute_local(plan, &contexts[0]));
    let expected = interpret_plan(plan, &contexts[0]).map(normalize_order);
    assert!(
        to_keys(&actual) == to_keys(&expected),
        "seed {seed}: differs from the reference:\n{plan}"
    );
    assert!(
        to_rows(execute_local(plan, &contexts[1])) == actual,
        "seed {seed}: depends on row order:\n{plan}"
    );
    assert!(
        to_rows(apply_each_operator(plan, &contexts[0])) == actual,
        "seed {seed}: depends on fusion:\n{plan}"
    );
    let batch_row_count = 3 + contexts[1].tables[&TableId(0)].count_live_rows() as usize / 100;
    let mut spilling_context = contexts[1].clone();
    spilling_context.resources.limits =
        spilling_context.resources.limits.force_spilling(batch_row_count);
    spilling_context.resources.spill_storage = MemoryStorage::create(usize::MAX);
    assert!(
        to_rows(execute_local(plan, &spilling_context)) == actual,
        "seed {seed}: depends on spilling:\n{plan}"
    );
    let mut ordered_context = contexts[seed as usize % 2].clone();
    ordered_context.resources.limits =
        spilling_context.resources.limits.force_time_order(8 * batch_row_count);
    assert!(
        to_rows(execute_local(plan, &ordered_context)) == actual,
        "seed {seed}: depends on the use of time order:\n{plan}"
    );
    for (index, cell_count) in [(0, 1 << 16), (1, 1 << 16), (seed as usize % 2, 40)] {
        let mut context = contexts[index].clone();
        context.resources.limits = context.resources.limits.force_fusion(cell_count);
        // A cached partial of an earlier run would hide the codes.
        context.resources.cache = Arc::new(PartialCache::new(index << 20));
        assert!(
            to_rows(execute_local(plan, &context)) == actual,
            "seed {seed}: depends on codes or cyclic joins:\n{plan}"
        );
    }
    for mut context in [contexts[0].clone(), spilling_context, ordered_context] {
        context.resources.limits = context.resources.limits.force_slicing(3);
        assert!(
            to_rows(execute_local(plan, &context)) == actual,
            "seed {seed}: depends on slicing:\n{plan}"
        );
    }
    actual.map_or(0, |rows| rows.len())
}

#[test]
fn random_plans_over_small_tables_match_the_reference() {
    let mut nonempty_count = 0;
    for seed in 0..3000 {
        let mut generator = Generator::new(seed);
        let row_counts = [generator.rng.random_range(0..30), generator.rng.random_range(0..8)];
        let contexts = create_contexts(&mut generator, row_counts);
        let plan = generator.generate_plan(1 + seed as u32 % 3, true);
        nonempty_count += usize::from(check_plan(&plan, &contexts, seed) > 0);
    }
    assert!(nonempty_count > 1500, "only {nonempty_count} plans returned rows");
}

/// The large table has several blocks and segments, so pruning, partials and runtime filters apply.
#[test]
fn random_scans_of_a_large_table_match_the_reference() {
    let mut partial_count = 0;
    for seed in 0..12 {
        let mut generator = Generator::new(seed);
        let contexts = create_contexts(&mut generator, [14_000, 3]);
        for _ in 0..16 {
            let scan = generator.generate_scan(TableId(0));
            let mut plan = generator.add_filters(scan);
            if generator.rng.random_bool(0.7) {
                plan = generator.add_aggregate(plan);
            }
            if generator.rng.random_bool(0.4) {
                let dimension = generator.generate_scan(TableId(1));
                plan = generator.add_join(plan, dimension, false);
            }
            if matches!(plan, Plan::Join(_)) && generator.rng.random() {
                plan = generator.add_aggregate(plan);
            }
            check_plan(&generator.add_sort(plan), &contexts, seed);
        }
        partial_count += contexts[0].resources.cache.get_statistics().miss_count;
        assert_eq!(contexts[0].resources.memory.get_used_bytes(), 0);
    }
    assert!(partial_count > 50, "only {partial_count} partials were computed");
}
