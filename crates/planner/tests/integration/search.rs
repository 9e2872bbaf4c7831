//! The quality and the time of the search, and its refusals.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{Exchange, ExchangeKind, Plan, ScanSize};
use cutwise_planner::{ObservedSize, PlannerOptions, list_filtered_scans};
use cutwise_topology::{Graph, Outages, TopologyKind};
use cutwise_types::{NodeId, SqlState};
use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::fixture::Fixture;
use crate::grid::{EVERYWHERE, LOCAL, create_grid};

/// Replaces the tables of `fixture` by random ones, and returns a random join of them.
fn generate_case(fixture: &mut Fixture, table_count: usize, seed: u64) -> Plan {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let node_count = fixture.topology.get_node_count() as u16;
    (fixture.schemas, fixture.statistics, fixture.needs_explanation) = Default::default();
    fixture.coordinator = NodeId(random.random_range(0..node_count));
    let mut clauses = "FROM t0".to_owned();
    for table in 0..table_count {
        let home = random.random_bool(0.5).then(|| random.random_range(0..node_count));
        let row_count = 10u64.pow(random.random_range(2..7));
        let columns = ["a", "b", "c"].map(|name| {
            let holder_count = *[LOCAL, LOCAL, 4.0, EVERYWHERE].choose(random).unwrap();
            (name, 10u64.pow(random.random_range(1..7)), holder_count)
        });
        fixture.model_table(&format!("t{table}"), home, row_count, &columns);
        if table > 0 {
            let (parent, column) =
                (random.random_range(0..table), ["a", "b"].choose(random).unwrap());
            clauses += &format!(" JOIN t{table} ON t{table}.a = t{parent}.{column}");
        }
    }
    if random.random_bool(0.25) {
        clauses += &format!(" WHERE t0.c = t{}.b", table_count - 1);
    }
    let [key_table, value_table] = [(); 2].map(|()| random.random_range(0..table_count));
    fixture.time_budget = Duration::MAX;
    fixture.bind_query(&format!(
        "SELECT t{key_table}.c % 100, sum(t{value_table}.c) {clauses} GROUP BY 1"
    ))
}

/// Returns the sorted ratios of the default search's cost to the exhaustive search's.
fn compare_with_exhaustive_search(case_count: u64, table_counts: &[usize]) -> Vec<f64> {
    let kinds = [TopologyKind::Mesh, TopologyKind::Grid, TopologyKind::Tree, TopologyKind::Line];
    let compare = |seed: u64| {
        let mut fixture = Fixture::new(kinds[seed as usize % kinds.len()], 32, seed);
        let plan = generate_case(
            &mut fixture,
            table_counts[seed as usize / kinds.len() % table_counts.len()],
            seed,
        );
        let [default, exhaustive] = [false, true].map(|exhaustive_search| {
            let options = PlannerOptions {
                exhaustive_search,
                tree_packing: false,
                ..PlannerOptions::default()
            };
            fixture.plan_query(&plan, options).unwrap().prediction.search_cost
        });
        default / exhaustive
    };
    (0..case_count).map(compare).sorted_by(f64::total_cmp).collect()
}

#[test]
fn default_search_is_close_to_exhaustive_search() {
    let ratios = compare_with_exhaustive_search(100, &[3, 4, 5]);
    assert!(ratios[94] <= 1.2, "{ratios:?}");
}

#[test]
#[ignore = "a measurement"]
fn measure_search_quality() {
    let ratios = compare_with_exhaustive_search(1000, &[2, 3, 4, 5]);
    let close_count = ratios.partition_point(|&ratio| ratio <= 1.2);
    println!("{close_count} of 1000 within 1.2x; worst {:.3}", ratios[999]);
    assert!(close_count >= 950);
}

fn read_thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
#[ignore = "a measurement"]
fn measure_planning_time() {
    let mut fixture = Fixture::new(TopologyKind::Mesh, 1000, 1);
    for clears_caches in [false, true] {
        let measure_case = |seed| {
            let plan = generate_case(&mut fixture, 10, seed);
            let measure_run = |_| {
                if clears_caches {
                    fixture.graph = Graph::new(&fixture.topology);
                }
                let start_time = read_thread_cpu_time();
                fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
                read_thread_cpu_time() - start_time
            };
            (0..5).map(measure_run).min().unwrap()
        };
        let times = (0..100).map(measure_case).sorted().collect_vec();
        println!("clears_caches={clears_caches}: median {:?}, worst {:?}", times[50], times[99]);
    }
}

/// Two tables of 10 billion rows on either side of a 3-link cut.
fn create_separated_tables() -> Fixture {
    let mut fixture = Fixture::new(TopologyKind::Clique, 4, 1);
    for (name, home) in [("east", 0), ("west", 1)] {
        let columns = [("region", 100, 1.0), ("signature", 1 << 60, 1.0), ("amount", 1 << 40, 1.0)];
        fixture.model_table(name, Some(home), 10_000_000_000, &columns);
    }
    fixture
}

#[test]
fn factoring_replaces_gigabytes_by_one_small_message() {
    let fixture = create_separated_tables();
    let plan = fixture.bind_query("SELECT sum(east.amount + west.amount), max(east.signature), max(west.signature) FROM east JOIN west USING (region)");
    let naive_options = PlannerOptions { eager_aggregation: false, ..PlannerOptions::default() };
    let error = fixture.plan_query(&plan, naive_options).unwrap_err();
    let naive_bytes = error.message.split(' ').find_map(|word| word.parse::<f64>().ok()).unwrap();
    assert!(
        error.state == SqlState::LIMIT_EXCEEDED
            && error.message.contains("3-link cut")
            && naive_bytes > 40e9,
        "{error}"
    );
    assert!(
        fixture.plan_query(&plan, PlannerOptions::default()).unwrap().prediction.busiest_link_bytes
            < 5000.0
    );
}

/// Plans again until no exchange that truly has `byte_count` bytes exceeds its limit.
fn plan_until_sizes_fit(
    fixture: &mut Fixture,
    plan: &Plan,
    byte_count: u64,
) -> Result<(), SqlState> {
    fixture.observed_sizes.clear();
    for _ in 0..7 {
        let planned =
            fixture.plan_query(plan, PlannerOptions::default()).map_err(|error| error.state)?;
        let exchanges = list_exchanges(&planned.plan.root);
        let is_oversize = |exchange: &&&Exchange| byte_count > exchange.limit.sender_bytes;
        let Some(exchange) = exchanges.iter().rfind(is_oversize) else { return Ok(()) };
        let size = ObservedSize {
            sender_count: 1,
            row_count: byte_count / 5,
            byte_count,
            merged_byte_count: byte_count,
            ..ObservedSize::default()
        };
        fixture.observed_sizes.insert(exchange.limit.fingerprint, size);
    }
    panic!("seven plans exceeded a limit");
}

fn list_exchanges(root: &Plan) -> Vec<&Exchange> {
    let mut exchanges: Vec<&Exchange> = Vec::new();
    root.visit_operators(&mut |operator| {
        if let Plan::Exchange(exchange) = operator {
            exchanges.push(exchange);
        }
    });
    exchanges
}

#[test]
fn guessed_size_is_measured_before_it_is_refused() {
    let mut fixture = create_separated_tables();
    let plan = fixture.bind_query("SELECT count(*) FROM east JOIN west USING (signature) WHERE east.amount % 7 = 0 AND west.amount % 7 = 0");
    let root = fixture.plan_query(&plan, PlannerOptions::default()).unwrap().plan.root;
    let exchanges = list_exchanges(&root);
    assert!(!exchanges.is_empty());
    for exchange in exchanges {
        // Each has one sender, which checks its size first. The cut carries 45 MB within the budget.
        assert_eq!(exchange.senders.len(), 1);
        assert!((45_000_000..=56_000_000).contains(&exchange.limit.sender_bytes), "{root}");
    }
    assert_eq!(plan_until_sizes_fit(&mut fixture, &plan, 1_000_000), Ok(()));
    assert_eq!(
        plan_until_sizes_fit(&mut fixture, &plan, 1_000_000_000),
        Err(SqlState::LIMIT_EXCEEDED)
    );
}

#[test]
fn failover_does_not_make_filling_slices_look_free() {
    let mut grid = create_grid();
    let plan = grid.bind_query(
        "SELECT sum(energy) FROM readings JOIN registry USING (meter) WHERE customer < 2000",
    );
    let home = NodeId(300);
    for replica_hosts in [vec![], vec![(home, grid.topology.get_neighbours(home)[0])]] {
        let outages = Outages { replica_hosts, ..Outages::default() };
        grid.graph = Graph::with_outages(&grid.topology, &outages);
        let root = grid.plan_query(&plan, PlannerOptions::default()).unwrap().plan.root;
        assert!(!root.contains_operator(&|plan| matches!(plan, Plan::Lookup(_))), "{root}");
    }
}

#[test]
fn home_that_became_unreachable_before_planning_is_an_error() {
    let mut fixture = Fixture::new(TopologyKind::Ring, 6, 1);
    for table in ["bills", "visits"] {
        fixture.model_table(table, None, 60_000, &[("customer", 60_000, 1.0), ("status", 4, 6.0)]);
    }
    let plan = fixture.bind_query(
        "SELECT b.status, count(*) FROM bills b JOIN visits USING (customer) GROUP BY 1",
    );
    for home in fixture.topology.list_nodes().iter().filter(|&node| node != fixture.coordinator) {
        let outages = Outages { dead_nodes: [home].into_iter().collect(), ..Outages::default() };
        fixture.graph = Graph::with_outages(&fixture.topology, &outages);
        let result = fixture.plan_query(&plan, PlannerOptions::default());
        assert_eq!(result.err().map(|error| error.state), Some(SqlState::UNAVAILABLE));
    }
}

#[test]
fn rare_value_moves_its_side_of_a_join_and_the_majority_value_does_not() {
    let mut fixture = Fixture::new(TopologyKind::Line, 3, 1);
    let customer = ("customer", 1_000_000, 1.0);
    fixture.model_table("bills", Some(1), 1_000_000, &[customer, ("status", 2, 1.0)]);
    fixture.model_table("visits", Some(2), 100_000, &[customer]);
    let outcomes = [(0, 995_000.0), (1, 10_000.0), (1, 5_000.0)].map(|(status, row_count)| {
        let plan = fixture.bind_query(&format!(
            "SELECT count(*) FROM bills JOIN visits USING (customer) WHERE status = {status}"
        ));
        let size = ScanSize { row_count, max_row_weight: 1.0, ..ScanSize::default() };
        fixture.measured_scans = vec![(
            list_filtered_scans(&plan, &|table| fixture.statistics[table.0 as usize].clone())
                .remove(0),
            size,
        )];
        let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
        // An exchange of visits that no key of bills has filtered.
        let moves_visits = planned.plan.root.contains_operator(&|operator| {
            matches!(operator, Plan::Exchange(_))
                && matches!(operator.list_scans()[..], [scan] if scan.table.0 == 1)
                && !operator.contains_operator(&|input| matches!(input, Plan::Reference { .. }))
        });
        (planned.prediction.busiest_link_bytes, moves_visits)
    });
    assert_eq!(outcomes.map(|(_, moves_visits)| moves_visits), [true, false, false]);
    let [(majority_bytes, _), _, (rare_bytes, _)] = outcomes;
    assert!(4.0 * rare_bytes < majority_bytes, "{rare_bytes} and {majority_bytes} bytes");
}

#[test]
fn rows_on_the_coordinator_do_not_count_toward_the_time_budget() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    fixture.model_table("readings", Some(0), 10_000_000, &[("signature", 1 << 60, 1.0)]);
    Arc::make_mut(&mut fixture.schemas[0]).pinned_nodes = None;
    let plan = fixture.bind_query("SELECT * FROM readings");
    let planned = fixture.plan_query(&plan, PlannerOptions::default()).unwrap();
    assert!(planned.prediction.busiest_link_bytes < 1000.0, "{:?}", planned.prediction);

    fixture.coordinator = NodeId(1);
    let error = fixture.plan_query(&plan, PlannerOptions::default()).unwrap_err();
    assert_eq!(error.state, SqlState::LIMIT_EXCEEDED);
}

#[test]
fn cancellation_ends_an_exhaustive_search() {
    let mut fixture = Fixture::new(TopologyKind::Mesh, 32, 1);
    let plan = generate_case(&mut fixture, 10, 1);
    fixture.remaining_check_count.set(20);
    let options = PlannerOptions { exhaustive_search: true, ..PlannerOptions::default() };
    assert_eq!(fixture.plan_query(&plan, options).unwrap_err().state, SqlState::CANCELLED);
}

#[test]
fn composite_key_is_recognized_through_equal_columns() {
    let mut fixture = Fixture::new(TopologyKind::Line, 2, 1);
    let (part, supplier) = (("part", 20_000, 1.0), ("supplier", 1000, 1.0));
    fixture.model_table("parts", Some(1), 20_000, &[part]);
    fixture.model_table("offers", Some(1), 80_000, &[part, supplier]);
    fixture.model_table("sales", Some(1), 600_000, &[part, supplier, ("amount", 1 << 40, 1.0)]);
    let [direct_bytes, indirect_bytes] = ["sales", "parts JOIN sales USING (part)"].map(|input| {
        let plan = fixture
            .bind_query(&format!("SELECT amount FROM {input} JOIN offers USING (part, supplier)"));
        fixture.plan_query(&plan, PlannerOptions::default()).unwrap().prediction.busiest_link_bytes
    });
    assert!(
        direct_bytes > 1e6 && indirect_bytes > 1e6,
        "{direct_bytes} and {indirect_bytes} bytes"
    );
}

/// Moved meters give each feeder partial groups on several neighbours.
#[test]
fn groups_of_a_region_stay_in_it_after_more_of_them_had_to_move() {
    let mut grid = create_grid();
    let (sql, _) =
        include_str!("../plans/peak_by_feeder_in_one_region.txt").split_once("----").unwrap();
    let plan = grid.bind_query(sql);
    let is_to_node = |exchange: &&Exchange| matches!(exchange.kind, ExchangeKind::ToNode { .. });
    let root = grid.plan_query(&plan, PlannerOptions::default()).unwrap().plan.root;
    let fingerprint = list_exchanges(&root).into_iter().find(is_to_node).unwrap().limit.fingerprint;
    let size = ObservedSize {
        row_count: 1_000_000,
        byte_count: 3_000_000,
        sender_count: 640,
        ..ObservedSize::default()
    };
    grid.observed_sizes.insert(fingerprint, size);
    let root = grid.plan_query(&plan, PlannerOptions::default()).unwrap().plan.root;
    for exchange in list_exchanges(&root) {
        let is_global =
            matches!(exchange.kind, ExchangeKind::Shuffle { .. } | ExchangeKind::Reduce { .. });
        assert!(!is_global || exchange.limit.expected_bytes < 100_000, "{root}");
    }
}
