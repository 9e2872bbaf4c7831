//! Row estimates from a table's sample.

use cutwise_planner::PlannerOptions;
use cutwise_topology::TopologyKind;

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
    fixture.model_sample(0, 0, |row| row);
    fixture.model_sample(0, 1, |row| 10 * row);
    fixture.model_sample(0, 2, |row| row % 10);
    fixture.model_sample(0, 3, |row| row % 10);
    fixture.model_sample(0, 4, |row| if row % 10 == 0 { row / 10 } else { 0 });
    for (query, expected) in [
        ("day FROM events WHERE status = 0", 901_000.0),
        ("day FROM events WHERE kind = 3 AND grade = 3", 100_000.0),
        ("day FROM events WHERE kind <= grade", 1_000_000.0),
        ("day FROM events WHERE batch = 17", 100.0),
        ("DISTINCT batch FROM events WHERE day < 50", 500.0),
        ("DISTINCT batch FROM events WHERE kind = 3", 10_000.0),
    ] {
        let plan = fixture.bind_query(&format!("SELECT {query}"));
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
