//! Row estimates from the sizing pass.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{Plan, ScanSize};
use cutwise_operators::{LocalContext, measure_scan};
use cutwise_planner::{
    FilteredScan, ObservedSize, PlannedQuery, PlannerOptions, list_filtered_scans,
};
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
            list_filtered_scans(&plan, &|table| fixture.statistics[table.0 as usize].clone())
                .into_iter()
                .map(measure)
                .collect();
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
fn windows_that_read_few_duplicates_do_not_enumerate_a_join() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    fixture.model_table("events", Some(1), 1_000_000, &[("kind", 10, 1.0), ("day", 1000, 1.0)]);
    for (output, call, condition) in [
        ("day", "row_number()", "n = 1"),
        ("day", "row_number()", "n <= 3"),
        ("count(*)", "lag(a.day)", "day - n < 7"),
    ] {
        let plan = fixture.bind_query(&format!(
            "SELECT {output} FROM (SELECT a.day, {call} OVER (PARTITION BY kind ORDER BY a.day) AS n
             FROM events a JOIN events b USING (kind)) numbered WHERE {condition}"
        ));
        let prediction = fixture.plan_query(&plan, PlannerOptions::default()).unwrap().prediction;
        assert!(prediction.seconds < 1.0, "{condition}: {prediction:?}");
    }
}

#[test]
fn series_ranks_and_self_joins_on_composite_keys_have_their_sizes() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    fixture.model_table(
        "contracts",
        Some(1),
        26_000,
        &[("meter", 24_000, 1.0), ("day", 3000, 1.0)],
    );
    for (source, expected) in [
        (
            "generate_series(TIMESTAMP '2024-03-25', TIMESTAMP '2024-03-31 23:00', INTERVAL '1 hour') g",
            168,
        ),
        ("contracts a JOIN contracts b USING (meter, day)", 26_000),
        (
            "(SELECT rank() OVER (PARTITION BY day ORDER BY meter) AS n FROM contracts) r WHERE n <= 2",
            6000,
        ),
    ] {
        let plan = fixture.bind_query(&format!("SELECT * FROM {source}"));
        let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
        let text = planned.explanation.unwrap().lines.join("\n");
        let (_, estimate) = text.split_once("estimated rows=").unwrap();
        assert_eq!(estimate.split([' ', ')']).next(), Some(&*expected.to_string()), "{text}");
    }
}

#[test]
fn no_directory_is_elected_for_a_key_that_every_node_has() {
    let grid = crate::grid::create_grid();
    let plan = grid.bind_query(
        "SELECT max(total) FROM (SELECT count(*) AS total FROM (SELECT hour, minutes FROM faults
         UNION ALL SELECT hour, minutes FROM faults) u GROUP BY hour, minutes) totals",
    );
    let root = grid.plan_query(&plan, PlannerOptions::default()).unwrap().plan.root.to_string();
    assert!(!root.contains("ToNode"), "{root}");
}

/// Corrects the joins as if the only exchange of `planned` had `row_count` rows. Returns their error.
fn observe_rows(fixture: &mut Fixture, planned: &PlannedQuery, row_count: u64) -> f64 {
    let mut sizes = BTreeMap::new();
    planned.plan.root.visit_operators(&mut |operator| {
        if let Plan::Exchange(exchange) = operator {
            let size = ObservedSize { row_count, sender_count: 1, ..ObservedSize::default() };
            sizes.insert(exchange.limit.fingerprint, size);
        }
    });
    assert_eq!(sizes.len(), 1);
    fixture.match_factors.correct_joins(
        &planned.exchange_estimates,
        &sizes,
        &fixture.measured_scans,
    )
}

#[test]
fn error_that_a_measured_filter_explains_corrects_no_join() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    let columns = [("kind", 10_000, 1.0), ("status", 100, 1.0)];
    fixture.model_table("events", Some(1), 1_000_000, &columns);
    fixture.model_table("alarms", Some(1), 1000, &[("kind", 1000, 1.0)]);
    let plan =
        fixture.bind_query("SELECT kind FROM events JOIN alarms USING (kind) WHERE status = 1");
    let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
    let scan =
        list_filtered_scans(&plan, &|table| fixture.statistics[table.0 as usize].clone()).remove(0);
    let row_count = 20.0 * scan.assumed_row_count;
    fixture.measured_scans =
        vec![(scan, ScanSize { row_count, max_row_weight: 1.0, ..ScanSize::default() })];
    for (row_count, expected_error) in [(20_000, 1.0), (60_000, 3.0)] {
        let error = observe_rows(&mut fixture, &planned, row_count);
        assert!((error - expected_error).abs() < 0.01, "{error}");
    }
}

#[test]
fn oversize_exchange_corrects_its_joins_for_every_other_plan() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    fixture.model_table("events", Some(1), 1_000_000, &[("kind", 10_000, 1.0)]);
    fixture.model_table("alarms", Some(1), 10, &[("kind", 10, 1.0)]);
    let plan = fixture.bind_query("SELECT kind FROM events JOIN alarms USING (kind)");
    let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
    observe_rows(&mut fixture, &planned, 200_000);
    let semijoin =
        fixture.bind_query("SELECT kind FROM events WHERE kind IN (SELECT kind FROM alarms)");
    for plan in [plan, semijoin] {
        let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
        let text = planned.explanation.unwrap().lines.join("\n");
        assert!(text.contains("from s001 (estimated rows=200000 "), "{text}");
    }
}

#[test]
fn periods_bands_and_skewed_composite_keys_have_their_sizes() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    let columns = [("feeder", 50), ("part", 1000), ("day", 1000), ("last_day", 1060)];
    for (name, row_count) in [("permits", 10_000), ("visits", 100_000)] {
        fixture.model_table(
            name,
            Some(1),
            row_count,
            &columns.map(|(name, count)| (name, count, 1.0)),
        );
    }
    // One part has a tenth of the visits.
    Arc::make_mut(fixture.statistics[1].as_mut().unwrap()).columns[1].collision_probability =
        0.0108;
    for (source, expected) in [
        ("permits p JOIN visits v USING (feeder) WHERE v.day >= p.day AND v.day < p.last_day", 6e5),
        ("permits p JOIN visits v USING (feeder) WHERE v.day BETWEEN p.day AND p.day + 1", 4e4),
        ("visits JOIN visits v USING (feeder, part)", 2.16e6),
    ] {
        let plan = fixture.bind_query(&format!("SELECT v.day FROM {source}"));
        let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
        let text = planned.explanation.unwrap().lines.join("\n");
        let (_, estimate) = text.split_once("estimated rows=").unwrap();
        let actual: f64 = estimate.split([' ', ')']).next().unwrap().parse().unwrap();
        assert!((actual / expected - 1.0).abs() < 0.1, "{source}: {text}");
    }
}

#[test]
fn key_filter_through_a_subquery_is_credited_once() {
    let mut fixture = Fixture::new(TopologyKind::Line, 3, 1);
    let columns = [("meter", 1_000_000, 1.0), ("day", 1000, 1.0), ("amount", 1 << 60, 1.0)];
    fixture.model_table("bills", Some(1), 1_000_000, &columns);
    fixture.model_table("visits", Some(2), 1_000_000, &columns);
    let plan = fixture.bind_query(
        "SELECT max(b.amount / total) FROM bills b LEFT JOIN
         (SELECT meter, sum(amount) AS total FROM visits WHERE day < 100 GROUP BY 1) v USING (meter)
         WHERE b.day < 300",
    );
    let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
    let text = planned.explanation.unwrap().lines.join("\n");
    let exchanges = text.lines().filter(|line| line.contains(" bytes=")).skip(1);
    let row_counts = exchanges.map(|line| {
        line.split_once("rows=").unwrap().1.split(' ').next().unwrap().parse::<u32>().unwrap()
    });
    // 30,000 meters are on both sides.
    assert!(row_counts.min().unwrap() > 25_000, "{text}");
}

#[test]
fn only_an_aggregate_that_summaries_answer_is_predicted_to_be_fast() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    let columns = [("at", 6000, 1.0), ("meter", 10_000, 1.0), ("watts", 500_000, 1.0)];
    fixture.model_table("readings", Some(1), 60_000_000, &columns);
    Arc::make_mut(&mut fixture.schemas[0]).columns[0].data_type =
        cutwise_types::DataType::Timestamp;
    let predict_seconds = |aggregates: &str, condition: &str| {
        let plan = fixture.bind_query(&format!(
            "SELECT count(*) FROM (SELECT {aggregates} AS a FROM readings WHERE {condition} GROUP BY meter) t WHERE a > 5"
        ));
        fixture.plan_query(&plan, PlannerOptions::default()).unwrap().prediction.seconds
    };
    let summarized_seconds = predict_seconds("avg(watts)", "meter % 2 = 0");
    assert!(3.0 * summarized_seconds < predict_seconds("avg(watts + 1)", "meter % 2 = 0"));
    assert!(3.0 * summarized_seconds < predict_seconds("avg(watts)", "watts % 2 = 0"));
    assert!(3.0 * summarized_seconds < predict_seconds("avg(watts)", "extract(hour FROM at) < 6"));
    let conditional_sum = "sum(CASE WHEN meter > 7 THEN watts ELSE 0 END)";
    assert!(predict_seconds(conditional_sum, "meter % 2 = 0") < 2.0 * summarized_seconds);
}
