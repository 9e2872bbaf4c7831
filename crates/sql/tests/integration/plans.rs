//! Normalized plans. `UPDATE_EXPECT=1 cargo test -p cutwise-sql` rewrites plans.txt.

use cutwise_sql::Statement;

use crate::catalog::Catalog;

#[test]
fn a_shared_cte_reads_only_the_homes_that_some_use_selects() {
    let catalog = Catalog::new();
    for (filter, home_count) in [
        ("a.node = 's0' AND b.node = 's1'", 2),
        ("a.node = 's0' AND a.peak > 1 AND b.node IN ('s0', 's1') AND b.meter < 5", 2),
        ("a.node = 's0' AND (b.node = 's1' OR b.peak > 1)", 3),
        ("a.node = 's0'", 3),
    ] {
        let sql = format!(
            "WITH peaks AS (SELECT cutwise_node AS node, meter, max(load) AS peak FROM readings GROUP BY 1, 2)
             SELECT b.peak - a.peak FROM peaks a JOIN peaks b USING (meter) WHERE {filter}"
        );
        let Statement::Query(query) = catalog.bind_text(&sql).unwrap() else { unreachable!() };
        let scans = query.plan.list_scans();
        let home_counts = Vec::from_iter(scans.iter().map(|scan| scan.homes.len()));
        assert_eq!(home_counts, [home_count], "{}", query.plan);
    }
}

#[test]
fn normalized_plans_match_the_golden_file() {
    let catalog = Catalog::new();
    let records = include_str!("plans.txt").split("\n\n").map(|record| {
        let sql = record.split("\n----").next().unwrap().trim_end();
        let Statement::Query(query) = catalog.bind_text(sql).unwrap() else {
            panic!("not a query: {sql}")
        };
        format!("{sql}\n----\n{}", query.plan)
    });
    expect_test::expect_file!["plans.txt"].assert_eq(&records.collect::<Vec<_>>().join("\n"));
}
