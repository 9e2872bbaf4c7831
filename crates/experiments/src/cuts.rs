//! Joins two large pinned tables across cuts of one to four links.

use anyhow::Result;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use itertools::Itertools;

use crate::dataset::{Generator, compute_key_set_entropy};
use crate::plot::Series;
use crate::query::Query;
use crate::testbed::Testbed;

const HOMES: [NodeId; 2] = [NodeId(0), NodeId(1)];

/// Returns the measured rounds and the bound, by the number of links in the cut.
pub async fn measure_cuts(seed: u64) -> Result<Vec<Series>> {
    let [mut measured, mut bounds] = ["measured", "entropy bound"].map(Series::new);
    let (query, entropy_bytes) =
        (Query::parse("large0:k large1:k", None), compute_key_set_entropy());
    println!(
        "| Links in the cut | Seconds | Speedup | Bytes over the cut | Over the entropy | Refusal under a 1 s budget |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    for link_count in 1..=4 {
        let links = (2..2 + link_count).flat_map(|relay| [(0, relay), (1, relay)]).collect_vec();
        let topology = Topology::from_pairs(2 + link_count, &links)?;
        let mut generator = Generator::new(&topology, seed);
        let tables =
            HOMES.map(|home| (format!("large{}", home.0), generator.generate_large_table(home, 2)));
        let testbed = Testbed::start(&topology, tables.into(), seed).await?;
        let run = testbed.measure_warm(HOMES[0], &query, &[]).await?;
        run.outcome?;
        let cut_links = run
            .link_bytes
            .iter()
            .filter(|((source, target), _)| [source, target].contains(&&HOMES[0]));
        let cut_bytes: u64 = cut_links.map(|(_, bytes)| bytes).sum();
        measured.points.push((link_count as f64, run.rounds));
        bounds.points.push((link_count as f64, testbed.compute_cut_bound(HOMES, entropy_bytes)));
        // The filters make the sizes guesses, so this refusal needs a measuring attempt.
        let filtered = Query::parse("large0:k0 large1:k1", None);
        let refusal = testbed.measure_once(HOMES[0], &filtered, &["max_query_time = '1s'"]).await?;
        println!(
            "| {link_count} | {:.2} | {:.2} | {cut_bytes} | {:.2} | {} after {:.2} s |",
            run.seconds,
            measured.points[0].1 / run.rounds,
            cut_bytes as f64 / entropy_bytes,
            refusal.outcome.as_ref().map_or_else(|error| error.state.as_str(), |_| "answered"),
            refusal.seconds
        );
    }
    Ok(vec![measured, bounds])
}
