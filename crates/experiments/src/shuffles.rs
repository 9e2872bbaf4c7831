//! Measures the first runs of joins and groups whose keys have no locality.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;
use cutwise_topology::{Graph, GraphChanges, Partitions, ShuffleDemand, Topology};
use cutwise_types::{NodeId, NodeSet, mix_bits};
use itertools::Itertools;

use crate::dataset::{Generator, Row, Table};
use crate::real_links::{add_jitter_and_loss, draw_real_links};
use crate::testbed::Testbed;

const BACKGROUND_WORK_TIME: Duration = Duration::from_secs(60);
const PAYMENTS_PER_CUSTOMER: usize = 5;
/// One in this many integers is the key of a customer.
const KEY_SPACING: i64 = 16;
const MONTH_SECONDS: i64 = 30 * 86_400;
const PINNED_ROW_COUNT: usize = 500_000;
const PATH_TABLE_COUNT: usize = 8;
const PATH_KEY_COUNT: i64 = 150_000;

type Tables = BTreeMap<String, Table>;

struct Case {
    name: &'static str,
    sql: &'static str,
    /// Computes the only value of the result.
    evaluate: fn(&Tables) -> i64,
}

const CASES: [Case; 11] = [
    Case {
        name: "count",
        sql: "SELECT count(*) FROM payments",
        evaluate: |tables| iterate_rows(tables, "payments").count() as i64,
    },
    Case {
        name: "foreign_key_join",
        sql: "SELECT count(*) FROM payments p JOIN customers c USING (c0) WHERE p.c1 % 97 = c.c1",
        evaluate: |tables| {
            sum_matches(tables, "payments", "customers", |left, right| (left % 97 == right).into())
        },
    },
    Case {
        name: "group_having",
        sql: "SELECT count(*) FROM (SELECT c0 FROM payments GROUP BY c0 HAVING sum(c1) > 4000) g",
        evaluate: |tables| {
            let groups = group_rows(tables, "payments").into_values();
            groups.filter(|values| values.iter().sum::<i64>() > 4000).count() as i64
        },
    },
    Case {
        name: "top_groups",
        sql: "SELECT sum(c1)::bigint FROM payments GROUP BY c0 ORDER BY sum(c1) DESC LIMIT 1",
        evaluate: |tables| {
            let groups = group_rows(tables, "payments").into_values();
            groups.map(|values| values.iter().sum()).max().unwrap_or(0)
        },
    },
    Case {
        name: "top_skewed",
        sql: "SELECT count(*) FROM visits GROUP BY c0 ORDER BY count(*) DESC LIMIT 1",
        evaluate: |tables| {
            group_rows(tables, "visits").values().map(Vec::len).max().unwrap_or(0) as i64
        },
    },
    Case {
        name: "window",
        sql: "SELECT count(*) FROM (SELECT c1, lag(c1) OVER (PARTITION BY c0 ORDER BY c1) AS previous \
              FROM payments) w WHERE c1 - previous > 500",
        evaluate: |tables| {
            let groups = group_rows(tables, "payments").into_values();
            let pairs = groups.flat_map(|values| values.into_iter().sorted().tuple_windows());
            pairs.filter(|(previous, value)| value - previous > 500).count() as i64
        },
    },
    Case {
        name: "band_without_key",
        sql: "SELECT count(*) FROM alarms a JOIN sags s ON s.c0 BETWEEN a.c0 AND a.c0 + 2 \
              WHERE (a.c1 + s.c1) % 3 = 0",
        evaluate: |tables| count_band_matches(tables, |alarm, sag| (alarm + sag) % 3 == 0),
    },
    Case {
        name: "band_with_key",
        sql: "SELECT count(*) FROM alarms a JOIN sags s ON s.c0 BETWEEN a.c0 AND a.c0 + 2 AND s.c1 = a.c1",
        evaluate: |tables| count_band_matches(tables, |alarm, sag| alarm == sag),
    },
    Case {
        name: "pinned_join",
        sql: "SELECT count(*) FROM pinned0 a JOIN pinned1 b USING (c0) WHERE a.c1 % 7 = b.c1 % 5",
        evaluate: |tables| {
            sum_matches(tables, "pinned0", "pinned1", |left, right| (left % 7 == right % 5).into())
        },
    },
    Case {
        name: "product_sum",
        sql: "SELECT sum(a.c1 * b.c1)::bigint FROM pinned0 a JOIN pinned1 b USING (c0)",
        evaluate: |tables| sum_matches(tables, "pinned0", "pinned1", |left, right| left * right),
    },
    Case {
        name: "pinned_path",
        sql: "SELECT count(*) FROM path0 t0 JOIN path1 t1 ON t1.c0 = t0.c1 JOIN path2 t2 ON t2.c0 = t1.c1 \
              JOIN path3 t3 ON t3.c0 = t2.c1 JOIN path4 t4 ON t4.c0 = t3.c1 JOIN path5 t5 ON t5.c0 = t4.c1 \
              JOIN path6 t6 ON t6.c0 = t5.c1 JOIN path7 t7 ON t7.c0 = t6.c1",
        evaluate: count_paths,
    },
];

fn iterate_rows<'a>(tables: &'a Tables, name: &str) -> impl Iterator<Item = &'a Row> + use<'a> {
    tables[name].values().flatten()
}

/// Returns the values of the second column by the first.
fn group_rows(tables: &Tables, name: &str) -> HashMap<i64, Vec<i64>> {
    iterate_rows(tables, name).map(|row| (row[0], row[1])).into_group_map()
}

/// Sums `term` of the second columns over the pairs of rows with equal first columns.
fn sum_matches(tables: &Tables, left: &str, right: &str, term: fn(i64, i64) -> i64) -> i64 {
    let groups = &group_rows(tables, right);
    let list_terms = |&[key, value]: &Row| {
        groups.get(&key).into_iter().flatten().map(move |&other| term(value, other))
    };
    iterate_rows(tables, left).flat_map(list_terms).sum()
}

fn count_band_matches(tables: &Tables, is_match: fn(i64, i64) -> bool) -> i64 {
    let sags = &group_rows(tables, "sags");
    let count_matches = |&[time, value]: &Row| {
        let candidates = (time..=time + 2).filter_map(|time| sags.get(&time)).flatten();
        candidates.filter(|&&other| is_match(value, other)).count() as i64
    };
    iterate_rows(tables, "alarms").map(count_matches).sum()
}

fn count_paths(tables: &Tables) -> i64 {
    let mut counts: HashMap<i64, i64> =
        iterate_rows(tables, "path0").map(|row| (row[0], 1)).collect();
    for index in 0..PATH_TABLE_COUNT {
        let rows = iterate_rows(tables, &format!("path{index}"));
        counts =
            rows.filter_map(|row| Some((row[1], *counts.get(&row[0])?))).into_grouping_map().sum();
    }
    counts.values().sum()
}

/// Replaces each value of `column` by a pseudorandom one of its own `spacing` integers.
fn spread_keys(mut table: Table, column: usize, spacing: i64) -> Table {
    for row in table.values_mut().flatten() {
        row[column] =
            row[column] * spacing + (mix_bits(row[column] as u64) % spacing as u64) as i64;
    }
    table
}

fn generate_tables(topology: &Topology, seed: u64, row_count: usize) -> Tables {
    let (mut generator, mut tables) = (Generator::new(topology, seed), Tables::new());
    let small_count = row_count / PAYMENTS_PER_CUSTOMER;
    let key_count = (small_count * topology.get_node_count()) as i64;
    let mut add_fragmented = |name: &str, row_count, bounds, spacing| {
        let table = generator.generate_uniform_table(None, row_count, bounds);
        tables.insert(name.to_owned(), spread_keys(table, 0, spacing));
    };
    add_fragmented("payments", row_count, [key_count, 1000], KEY_SPACING);
    add_fragmented("customers", small_count, [key_count, 97], KEY_SPACING);
    add_fragmented("sags", row_count, [MONTH_SECONDS, 200], 1);
    add_fragmented("alarms", small_count, [MONTH_SECONDS, 200], 1);
    for index in 0..2 {
        let (home, bounds) = (generator.choose_node(), [PINNED_ROW_COUNT as i64, 1000]);
        let table = generator.generate_uniform_table(Some(home), PINNED_ROW_COUNT, bounds);
        tables.insert(format!("pinned{index}"), spread_keys(table, 0, 4096));
    }
    for index in 0..PATH_TABLE_COUNT {
        let (home, row_count) = (generator.choose_node(), 3 * PATH_KEY_COUNT as usize);
        let table = generator.generate_uniform_table(Some(home), row_count, [PATH_KEY_COUNT; 2]);
        let spacing = (1 << 32) / PATH_KEY_COUNT;
        tables.insert(
            format!("path{index}"),
            spread_keys(spread_keys(table, 0, spacing), 1, spacing),
        );
    }
    tables.insert("visits".to_owned(), generator.generate_skewed_table(row_count, 1 << 40));
    tables
}

/// Returns the real time that a rank takes for the trees between all nodes, and their busiest link's share.
fn measure_trees(topology: &Topology) -> Option<(Duration, f64)> {
    let (graph, senders) = (Graph::new(topology), &topology.list_nodes());
    let (changes, partitions) =
        (&GraphChanges::default(), &Partitions::choose_evenly(&graph, senders));
    let start_time = std::time::Instant::now();
    let trees = ShuffleDemand { changes, senders, partitions }.compute_trees(topology)?;
    let link_rate =
        topology.get_links().iter().map(|link| link.get_bytes_per_second()).fold(0.0, f64::max);
    Some((start_time.elapsed(), trees.seconds_per_byte * link_rate))
}

/// Returns the rounds in which the narrowest cut between two consecutive tables of the path carries the
/// entropy of their keys, plus the round trip to the farthest table.
fn compute_path_bound(graph: &Graph, tables: &Tables, coordinator: NodeId) -> Option<f64> {
    let find_home = |index| tables.get(&format!("path{index}"))?.keys().next().copied();
    let homes = (0..PATH_TABLE_COUNT).map(find_home).collect::<Option<Vec<_>>>()?;
    let key_count = group_rows(tables, "path0").len() as f64;
    let byte_count = key_count * (std::f64::consts::E * 2f64.powi(32) / key_count).log2() / 8.0;
    let pairs = homes.iter().tuple_windows().filter(|(first, second)| first != second);
    let rates =
        pairs.map(|(&first, &second)| graph.get_cut_capacity(first, &NodeSet::single(second)));
    let seconds = byte_count / rates.fold(f64::INFINITY, f64::min);
    let hop_count = graph.get_eccentricity(coordinator, &homes.into_iter().collect());
    Some(seconds / graph.get_round_seconds() + 2.0 * hop_count as f64)
}

/// Runs the cases whose names contain one of `filters`, or all. A filter with `=` is a setting instead,
/// and `real_links` replaces some links by cellular and satellite ones.
pub async fn measure_shuffles(
    topology: &Topology,
    seed: u64,
    row_count: usize,
    filters: &[&str],
) -> Result<()> {
    let (settings, mut filters): (Vec<&str>, Vec<&str>) =
        filters.iter().partition(|filter| filter.contains('='));
    let has_real_links = filters.extract_if(.., |filter| *filter == "real_links").count() > 0;
    let topology =
        &if has_real_links { draw_real_links(topology, seed)? } else { topology.clone() };
    let is_selected =
        |case: &&Case| filters.is_empty() || filters.iter().any(|name| case.name.contains(name));
    let cases = CASES.iter().filter(is_selected).collect_vec();
    let mut tables = generate_tables(topology, seed, row_count);
    tables.retain(|name, _| cases.iter().any(|case| case.sql.contains(name)));
    let coordinator = Generator::new(topology, !seed).choose_node();
    if let Some((duration, share)) = measure_trees(topology) {
        println!(
            "The trees take {duration:.1?}, and put 1/{:.0} of all bytes on one link.\n",
            share.recip()
        );
    }
    if let Some(bound) = compute_path_bound(&Graph::new(topology), &tables, coordinator) {
        println!("The bound of pinned_path is {bound:.0} rounds.\n");
    }
    let testbed = Testbed::start(topology, tables, seed).await?;
    add_jitter_and_loss(&testbed.cluster.network, topology, seed);
    tokio::time::sleep(BACKGROUND_WORK_TIME).await;
    println!("| Query | Seconds | Rounds | Predicted | Bytes on the busiest link | On all links |");
    println!("| --- | --: | --: | --: | --: | --: |");
    for case in cases {
        let evaluate = |tables: &Tables| vec![vec![(case.evaluate)(tables)]];
        let run = testbed.measure_sql(coordinator, case.sql, &settings, evaluate).await?;
        let prediction =
            run.outcome.map_or_else(|error| error.to_string(), |rounds| format!("{rounds:.0}"));
        println!(
            "| {} | {:.2} | {:.0} | {prediction} | {} | {} |",
            case.name,
            run.seconds,
            run.rounds,
            run.link_bytes.values().max().unwrap_or(&0),
            run.link_bytes.values().sum::<u64>()
        );
    }
    Ok(())
}
