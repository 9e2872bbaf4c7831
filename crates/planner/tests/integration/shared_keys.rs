//! The plans of queries by key over a year of 640 nodes, whose keys have rarely moved.

use cutwise_algebra::{ColumnStatistics, ExchangeKind, Histogram, Plan, TableStatistics};
use cutwise_planner::PlannerOptions;
use cutwise_topology::TopologyKind;
use cutwise_types::Value;
use itertools::Itertools;

use crate::fixture::Fixture;

const HISTORY_ROW_COUNT: u64 = 11_000_000_000;
/// A link carries these in a second. All rows of the shared keys would take 5 to 20 s.
const MAX_LINK_BYTES: f64 = 250_000.0;
const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;

/// The definition of a column, its distinct values, their mean holders, and the bytes of a value.
type ColumnModel<'a> = (&'a str, u64, f64, f32);

/// The largest node has 30 times the rows of the smallest.
fn model_table(grid: &mut Fixture, name: &str, row_count: u64, columns: &[ColumnModel]) {
    let nodes = grid.topology.list_nodes();
    let weights = (0..nodes.len()).map(|index| 30f64.powf(-(index as f64) / 639.0)).collect_vec();
    let row_counts =
        weights.iter().map(|weight| weight / weights.iter().sum::<f64>() * row_count as f64);
    let model_column = |&(definition, value_count, holder_count, encoded_bytes): &ColumnModel| {
        let max_value =
            if definition.ends_with("TIMESTAMP") { YEAR_MICROSECONDS } else { value_count as i64 };
        let has_range = definition.ends_with("TIMESTAMP") || definition.ends_with("INT");
        let sample = (0..=100).filter(|_| has_range).map(|index| (max_value / 100 * index) as f64);
        ColumnStatistics {
            distinct_count: value_count,
            fragment_distinct_sum: ((value_count as f64 * holder_count) as u64).min(row_count),
            range: has_range.then_some((Value::Integer(0), Value::Integer(max_value))),
            encoded_bytes,
            histogram: Histogram::new(sample.collect(), row_count as f64),
            ..ColumnStatistics::default()
        }
    };
    let statistics = TableStatistics {
        row_count,
        fragment_row_counts: nodes.iter().zip(row_counts.map(|count| count as u64)).collect(),
        columns: columns.iter().map(model_column).collect(),
    };
    let definitions = columns.iter().map(|column| column.0).join(", ");
    grid.create_table(&format!("{name} ({definitions})"), None, Some(statistics));
}

fn create_grid() -> Fixture {
    let mut grid = Fixture::new(TopologyKind::Mesh, 640, 1);
    grid.shared_key_share = Some(0.04);
    // Sketches cannot show that 2% of the keys have a second holder.
    let meter = ("meter_id BIGINT", 1_250_000, 1.0, 2.0);
    let (section, switch) =
        (("section_id BIGINT", 250_000, 1.0, 2.0), ("switch_name TEXT", 250_000, 1.0, 6.0));
    let (feeder, kind) = (("feeder_id INT", 6_000, 1.0, 0.5), ("kind TEXT", 4, 640.0, 0.3));
    let (voltage, energy) =
        (("voltage FLOAT8", 600, 640.0, 1.0), ("energy DECIMAL(9,3)", 9_000, 600.0, 1.5));
    let event_time = |definition| (definition, 9_000_000_000, 1.2, 2.0);
    model_table(&mut grid, "meters", meter.1, &[meter, feeder, kind]);
    model_table(&mut grid, "switches", switch.1, &[switch, section, kind]);
    let read_at = ("read_at TIMESTAMP", 8_736, 640.0, 0.1);
    model_table(&mut grid, "readings", HISTORY_ROW_COUNT, &[meter, read_at, energy, voltage]);
    let cause = ("cause INT", 2_000, 640.0, 0.3);
    model_table(
        &mut grid,
        "faults",
        HISTORY_ROW_COUNT,
        &[section, event_time("occurred_at TIMESTAMP"), cause],
    );
    let state = ("is_closed BOOLEAN", 2, 640.0, 0.1);
    model_table(
        &mut grid,
        "states",
        HISTORY_ROW_COUNT,
        &[switch, event_time("changed_at TIMESTAMP"), state],
    );
    grid
}

#[test]
fn no_plan_elects_a_directory_or_moves_the_shared_keys() {
    let grid = create_grid();
    for sql in [
        "SELECT count(*), count(DISTINCT meter_id) FROM (SELECT meter_id, read_at - lag(read_at) OVER
         (PARTITION BY meter_id ORDER BY read_at) AS gap FROM readings) r WHERE gap > INTERVAL '2 hours'",
        "SELECT switch_name, max(length) FROM (SELECT *, lead(changed_at) OVER (PARTITION BY switch_name
         ORDER BY changed_at) - changed_at AS length FROM states) t WHERE NOT is_closed GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
        "SELECT meter_id, count(*) FROM (SELECT meter_id, energy, sum(energy) OVER (PARTITION BY meter_id ORDER BY read_at
         ROWS BETWEEN 6 PRECEDING AND 1 PRECEDING) AS total FROM readings) r WHERE energy > total GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
        "SELECT meter_id, count(*) FROM (SELECT meter_id FROM readings GROUP BY meter_id, read_at HAVING count(*) > 1) d
         GROUP BY 1 ORDER BY 2 DESC LIMIT 20",
        "SELECT kind, sum(peak) FROM (SELECT meter_id, max(energy) AS peak FROM readings
         GROUP BY meter_id, date_trunc('day', read_at)) p JOIN meters USING (meter_id) GROUP BY 1",
        "SELECT kind, sum(median) FROM (SELECT meter_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY energy::float8) AS median
         FROM readings GROUP BY 1) m JOIN meters USING (meter_id) GROUP BY 1",
        "SELECT count(*), sum(b.energy - a.energy) FROM readings a JOIN readings b ON b.meter_id = a.meter_id
         AND b.read_at = a.read_at + INTERVAL '7 days' WHERE b.energy > 4 * a.energy",
        "SELECT count(*) FROM faults a WHERE cause = 1 AND EXISTS (SELECT FROM faults b WHERE b.section_id = a.section_id
         AND b.occurred_at > a.occurred_at AND b.occurred_at <= a.occurred_at + INTERVAL '1 minute')",
        "SELECT kind, is_closed, count(*) FROM faults x JOIN switches w USING (section_id) CROSS JOIN LATERAL (
         SELECT is_closed FROM states t WHERE t.switch_name = w.switch_name AND changed_at <= occurred_at
         ORDER BY changed_at DESC LIMIT 1) latest WHERE cause = 1 GROUP BY 1, 2",
        "SELECT kind, count(*) FROM faults JOIN switches w USING (section_id) JOIN states t ON t.switch_name = w.switch_name
         AND changed_at BETWEEN occurred_at AND occurred_at + INTERVAL '1 minute' WHERE cause < 20 AND NOT is_closed GROUP BY 1",
        "SELECT meter_id, max(total) FROM (SELECT meter_id, sum(energy) OVER (PARTITION BY meter_id ORDER BY read_at) AS total FROM readings) r GROUP BY 1 ORDER BY 2 LIMIT 20",
        "SELECT sum(energy) FROM (SELECT DISTINCT ON (meter_id, read_at) energy FROM readings ORDER BY meter_id, read_at, energy) r",
        "SELECT count(*) FROM (SELECT energy, sum(energy) OVER (PARTITION BY meter_id, read_at::date) AS total FROM readings) r WHERE 3 * energy > total",
        "SELECT count(*) FROM (SELECT sum(energy) OVER (PARTITION BY meter_id, read_at::date ORDER BY read_at) AS total FROM readings) r WHERE total > 40",
    ] {
        let planned = grid.plan_query(&grid.bind_query(sql), PlannerOptions::default()).unwrap();
        let elects = planned.plan.root.contains_operator(&|plan| {
            matches!(plan, Plan::Exchange(exchange) if matches!(exchange.kind, ExchangeKind::ToNode { .. }))
        });
        let (byte_count, lines) = (planned.prediction.busiest_link_bytes, planned.explanation.unwrap().lines);
        assert!(!elects && byte_count < MAX_LINK_BYTES, "{sql}\n{}", lines.join("\n"));
    }
}
