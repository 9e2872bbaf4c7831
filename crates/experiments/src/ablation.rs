//! Measures the gain of each planning technique, by turning it off alone.

use std::collections::BTreeMap;

use anyhow::Result;
use cutwise_topology::{Topology, TopologyKind};

use crate::dataset::{Generator, Table};
use crate::query::Query;
use crate::testbed::{Measurement, Testbed};

const METER_COUNT: i64 = 1000;
const ITEM_COUNT: i64 = 200_000;

struct Case {
    description: &'static str,
    atoms: &'static str,
    group_variable: Option<char>,
    limit: Option<usize>,
    switches: &'static [&'static str],
}

const CASES: [Case; 9] = [
    Case {
        description: "Path of three fragmented tables",
        atoms: "local0:ab local1:bc local2:cd",
        group_variable: None,
        limit: None,
        switches: &["holder_index", "placement_search"],
    },
    Case {
        description: "Join without key locality",
        atoms: "scattered0:a scattered1:a",
        group_variable: None,
        limit: None,
        switches: &["holder_index", "placement_search"],
    },
    Case {
        description: "5,000 groups, each on most nodes",
        atoms: "common:a",
        group_variable: Some('a'),
        limit: None,
        switches: &["in_network_merging"],
    },
    Case {
        description: "Fragments with a pinned registry",
        atoms: "local0:a registry:am",
        group_variable: Some('m'),
        limit: None,
        switches: &["lookup"],
    },
    Case {
        description: "Pinned path with a selective end",
        atoms: "items0:ab items1:bc selection:c",
        group_variable: None,
        limit: None,
        switches: &["decomposition_search", "placement_search"],
    },
    Case {
        description: "Join of two pinned tables",
        atoms: "items0:a items1:a",
        group_variable: None,
        limit: None,
        switches: &["tree_packing", "duplex_join"],
    },
    Case {
        description: "Anti join with a larger pinned table",
        atoms: "selection:ab !items0:ab",
        group_variable: Some('a'),
        limit: None,
        switches: &["semijoin_reduction"],
    },
    Case {
        description: "Repeated keys with a pinned table",
        atoms: "common:a dense:a",
        group_variable: None,
        limit: None,
        switches: &["eager_aggregation"],
    },
    Case {
        description: "Top 10 of Zipf groups",
        atoms: "skewed:a",
        group_variable: Some('a'),
        limit: Some(10),
        switches: &["threshold_top_k"],
    },
];

fn generate_tables(generator: &mut Generator, node_count: usize) -> BTreeMap<String, Table> {
    let mut tables = BTreeMap::new();
    let meter_count = METER_COUNT * node_count as i64;
    let mut add_pinned_table = |name: &str, row_count: i64, bounds| {
        let home = Some(generator.choose_node());
        tables.insert(
            name.to_owned(),
            generator.generate_uniform_table(home, row_count as usize, bounds),
        );
    };
    add_pinned_table("registry", meter_count, [meter_count, 20]);
    add_pinned_table("selection", 100, [ITEM_COUNT; 2]);
    ["items0", "items1"]
        .into_iter()
        .for_each(|name| add_pinned_table(name, ITEM_COUNT, [ITEM_COUNT; 2]));
    add_pinned_table("dense", 100_000, [10_000; 2]);
    for index in 0..3 {
        tables.insert(format!("local{index}"), generator.generate_local_table(METER_COUNT));
    }
    for index in 0..2 {
        tables.insert(
            format!("scattered{index}"),
            generator.generate_uniform_table(None, 1000, [20 * meter_count, 1]),
        );
    }
    tables.insert("common".to_owned(), generator.generate_uniform_table(None, 5000, [5000, 1]));
    tables.insert("skewed".to_owned(), generator.generate_skewed_table(5000, 1 << 40));
    tables
}

fn format_measurement(measurement: &Measurement) -> String {
    let refusal = measurement
        .outcome
        .as_ref()
        .err()
        .map_or(String::new(), |error| format!(" ({:?})", error.state));
    format!(
        "{:.3}{refusal} | {}",
        measurement.seconds,
        measurement.link_bytes.values().max().unwrap_or(&0)
    )
}

pub async fn measure_techniques(seed: u64, node_count: usize) -> Result<()> {
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
    let mut generator = Generator::new(&topology, seed);
    let testbed =
        Testbed::start(&topology, generate_tables(&mut generator, node_count), seed).await?;
    println!(
        "| Query | Configuration | Seconds | Bytes on the busiest link | Slowdown |\n| --- | --- | --- | --- | --- |"
    );
    for case in CASES {
        let query = Query { limit: case.limit, ..Query::parse(case.atoms, case.group_variable) };
        let coordinator = generator.choose_node();
        let first = testbed.measure_once(coordinator, &query, &[]).await?;
        let warm = testbed.measure_once(coordinator, &query, &[]).await?;
        println!("| {} | default | {} | |", case.description, format_measurement(&warm));
        let print_row = |label: &str, run: &Measurement| {
            println!(
                "| | {label} | {} | {:.1}x |",
                format_measurement(run),
                run.seconds / warm.seconds
            );
        };
        print_row("first run", &first);
        for switch in case.switches {
            let run =
                testbed.measure_warm(coordinator, &query, &[&format!("{switch} = off")]).await?;
            print_row(&format!("without `{switch}`"), &run);
        }
    }
    Ok(())
}
