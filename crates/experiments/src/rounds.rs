//! Compares measured rounds with the bound, for each kind of topology, query and placement.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use cutwise_topology::{Topology, TopologyKind};
use itertools::Itertools;

use crate::cuts::measure_cuts;
use crate::dataset::{Generator, compute_key_set_entropy};
use crate::plot::{Panel, Series, write_plot};
use crate::query::Query;
use crate::testbed::Testbed;

const TABLE_COUNT: usize = 7;
const KEY_COUNT: i64 = 200;
/// Each query's name, internal bag count, and the variables of its atoms.
const SHAPES: [(&str, usize, &str); 6] = [
    ("star", 1, "ab ac ad ae"),
    ("path", 1, "ab bc cd"),
    ("path", 3, "ab bc cd de ef"),
    ("path", 5, "ab bc cd de ef fg gh"),
    ("snowflake", 3, "ab ac ad be cf eg"),
    ("cyclic", 1, "ab bc ca"),
];
const PLACEMENTS: [&str; 3] = ["fragmented", "pinned", "large"];
/// The pause after loading, in which the nodes gather statistics and build indexes by themselves.
const BACKGROUND_WORK_TIME: Duration = Duration::from_secs(120);

struct Sample {
    kind: &'static str,
    placement: &'static str,
    shape_name: &'static str,
    internal_bag_count: usize,
    /// The measured rounds over the bound, in the first run and in the second.
    ratios: [f64; 2],
}

/// The placement `large` adds two large tables, joined on their random keys, to the pinned ones.
fn build_query(placement: &str, variables: &str) -> Query {
    let (large_atoms, prefix) =
        if placement == "large" { ("large1:k large0:ka ", "pinned") } else { ("", placement) };
    let mut atoms = variables
        .split(' ')
        .enumerate()
        .map(|(index, variables)| format!("{prefix}{index}:{variables}"));
    Query::parse(&format!("{large_atoms}{}", atoms.join(" ")), None)
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_topology(kind: TopologyKind, node_count: usize, seed: u64) -> Result<Vec<Sample>> {
    let topology = Topology::generate(kind, node_count, seed)?;
    let mut generator = Generator::new(&topology, seed);
    let mut tables = BTreeMap::new();
    for index in 0..TABLE_COUNT {
        let home = Some(generator.choose_node());
        tables.insert(
            format!("pinned{index}"),
            generator.generate_uniform_table(home, 1000, [KEY_COUNT; 2]),
        );
        tables.insert(format!("fragmented{index}"), generator.generate_local_table(KEY_COUNT));
    }
    let large_homes = [(); 2].map(|()| generator.choose_node());
    for (index, home) in large_homes.into_iter().enumerate() {
        tables.insert(format!("large{index}"), generator.generate_large_table(home, KEY_COUNT));
    }
    let testbed = Testbed::start(&topology, tables, seed).await?;
    tokio::time::sleep(BACKGROUND_WORK_TIME).await;
    let kind = kind.get_name();
    let mut samples = Vec::new();
    for (placement, (shape_name, internal_bag_count, variables)) in
        PLACEMENTS.into_iter().cartesian_product(SHAPES)
    {
        let (query, coordinator) = (build_query(placement, variables), generator.choose_node());
        let cut_bytes = if placement == "large" { compute_key_set_entropy() } else { 0.0 };
        let bound = testbed
            .compute_hop_bound(coordinator, &query)
            .max(testbed.compute_cut_bound(large_homes, cut_bytes));
        let first = testbed.measure_once(coordinator, &query, &[]).await?;
        let second = testbed.measure_once(coordinator, &query, &[]).await?;
        // A refusal is an infinite wait.
        let rounds = [&first, &second]
            .map(|run| if run.outcome.is_ok() { run.rounds } else { f64::INFINITY });
        let prediction =
            second.outcome.map_or_else(|error| error.to_string(), |rounds| format!("{rounds:.0}"));
        println!(
            "| {kind} | {placement} | {shape_name} | {internal_bag_count} | {bound:.0} | {prediction} | {:.0} | {:.0} |",
            rounds[0], rounds[1]
        );
        let ratios = rounds.map(|rounds| rounds / bound);
        samples.push(Sample { kind, placement, shape_name, internal_bag_count, ratios });
    }
    Ok(samples)
}

fn build_path_panel(samples: &[Sample], placement: &str) -> Panel {
    let paths = samples
        .iter()
        .filter(|sample| sample.placement == placement && sample.shape_name == "path");
    let series = paths
        .collect_vec()
        .chunk_by(|left, right| left.kind == right.kind)
        .map(|samples| Series {
            points: samples
                .iter()
                .map(|sample| (sample.internal_bag_count as f64, sample.ratios[1]))
                .collect(),
            ..Series::new(samples[0].kind)
        })
        .collect();
    Panel {
        title: format!("Path query, {placement} tables"),
        axis_labels: ["internal bags", "rounds / bound"],
        series,
    }
}

pub async fn measure_rounds(seed: u64, node_count: usize, plot_path: &str) -> Result<()> {
    println!(
        "| Topology | Tables | Query | Internal bags | Bound | Predicted | First run | Second run |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    let kinds = [TopologyKind::Mesh, TopologyKind::Tree, TopologyKind::Grid, TopologyKind::Line];
    let mut samples = Vec::new();
    for thread in
        kinds.map(|kind| std::thread::spawn(move || measure_topology(kind, node_count, seed)))
    {
        samples.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
    }
    println!("\nThe median and greatest rounds over the bound:\n");
    println!("| Topology | Tables | First run | Second run |\n| --- | --- | --- | --- |");
    for group in samples.chunks(SHAPES.len()) {
        let [first, second] = [0, 1].map(|run_index| {
            let ratios = group.iter().map(|sample| sample.ratios[run_index]);
            let ratios = ratios.sorted_by(f64::total_cmp).collect_vec();
            format!("{:.2}, {:.2}", ratios[ratios.len() / 2], ratios[ratios.len() - 1])
        });
        println!("| {} | {} | {first} | {second} |", group[0].kind, group[0].placement);
    }
    println!();
    let cut_panel = Panel {
        title: "Join of two tables of 2 million keys".to_owned(),
        axis_labels: ["links in the cut", "rounds"],
        series: measure_cuts(seed).await?,
    };
    write_plot(
        plot_path,
        &[
            build_path_panel(&samples, "fragmented"),
            build_path_panel(&samples, "pinned"),
            cut_panel,
        ],
    )
}
