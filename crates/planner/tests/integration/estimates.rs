//! Row estimates from the sizing pass.

use std::sync::Arc;

use cutwise_operators::{LocalContext, measure_scan};
use cutwise_planner::{FilteredScan, PlannerOptions, list_filtered_scans};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_topology::TopologyKind;
use cutwise_types::{Batch, ColumnData, NodeId, TableId};

use crate::fixture::Fixture;

#[test]
fn estimates_follow_skew_correlation_and_arbitrary_predicates() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    let columns = [("day", 1000), ("batch", 10_000), ("kind", 10), ("grade", 10), ("status", 100)];
    fixture.model_table(
        "events",
        Some(1),
        1_000_000,
        &columns.map(|(name, count)| (name, count, 1.0)),
    );
    let generators: [fn(i64) -> i64; 5] = [
        |row| row / 1000,
        |row| row / 100,
        |row| row % 10,
        |row| row % 10,
        |row| if row % 10 == 0 { row / 10_000 } else { 0 },
    ];
    let columns = generators.map(|generate| {
        Arc::new(ColumnData::Integer((0..1_000_000).map(generate).collect()).into())
    });
    let segment = Segment::open(Segment::encode(&Batch::new(columns.into(), 1_000_000))).unwrap();
    let parts = vec![Part { first_row_id: 0, rows: PartRows::Segment(segment), deleted: None }];
    let mut context = LocalContext::new(NodeId(1), "s1", Default::default());
    context.tables.insert(TableId(0), Arc::new(TableSnapshot { parts }));
    let measure = |scan: FilteredScan| {
        let size = measure_scan(&scan.build_plan(), &context).unwrap().finish();
        (scan, size)
    };
    for (query, expected) in [
        ("day FROM events WHERE status = 0", 901_000.0),
        ("day FROM events WHERE kind = 3 AND grade = 3", 100_000.0),
        ("day FROM events WHERE kind <= grade", 1_000_000.0),
        ("day FROM events WHERE batch = 17", 100.0),
        ("day FROM events WHERE status > 0 AND batch % 1000 = 999", 100.0),
        ("DISTINCT batch FROM events WHERE day < 50", 500.0),
        ("DISTINCT batch FROM events WHERE kind = 3", 10_000.0),
    ] {
        let plan = fixture.bind_query(&format!("SELECT {query}"));
        fixture.measured_scans =
            list_filtered_scans(&plan, &fixture).into_iter().map(measure).collect();
        let text = fixture
            .plan_query(&plan, PlannerOptions::default())
            .unwrap()
            .explanation
            .unwrap()
            .lines
            .join("\n");
        let (_, exchange) = text.split_once("Reduce").unwrap();
        let (_, estimate) = exchange.split_once("rows=").unwrap();
        let actual: f64 = estimate.split([' ', ')']).next().unwrap().parse().unwrap();
        assert!((actual / expected - 1.0).abs() < 0.15, "{query}: {text}");
    }
}

#[test]
fn first_row_of_each_partition_does_not_enumerate_a_join() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    fixture.model_table("events", Some(1), 1_000_000, &[("kind", 10, 1.0), ("day", 1000, 1.0)]);
    let plan = fixture.bind_query(
        "SELECT day FROM (SELECT a.day, row_number() OVER (PARTITION BY kind ORDER BY a.day) AS n
         FROM events a JOIN events b USING (kind)) numbered WHERE n = 1",
    );
    let prediction = fixture.plan_query(&plan, PlannerOptions::default()).unwrap().prediction;
    assert!(prediction.seconds < 1.0, "{prediction:?}");
}
