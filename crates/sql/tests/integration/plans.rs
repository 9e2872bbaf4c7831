//! Normalized plans. `UPDATE_EXPECT=1 cargo test -p cutwise-sql` rewrites plans.txt.

use cutwise_sql::Statement;

use crate::catalog::Catalog;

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
