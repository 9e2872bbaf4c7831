//! Each file in tests/plans has a query, a line `----`, and its `EXPLAIN` text on the modelled grid.
//! `UPDATE_PLANS=1 cargo test -p cutwise-planner golden` rewrites the expected text.

use std::fs;

use cutwise_planner::PlannerOptions;

use crate::grid::create_grid;

const SEPARATOR: &str = "----\n";

#[test]
fn plans_match_the_golden_files() {
    let grid = create_grid();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans")).unwrap() {
        let path = entry.unwrap().path();
        let text = fs::read_to_string(&path).unwrap();
        let (sql, expected) = text.split_once(SEPARATOR).unwrap();
        let actual = match grid.plan_query(&grid.bind_query(sql), PlannerOptions::default()) {
            Ok(planned) => planned.explanation.unwrap().lines.join("\n") + "\n",
            Err(error) => format!("{:?}: {error}\n", error.state),
        };
        if std::env::var_os("UPDATE_PLANS").is_some() {
            fs::write(&path, [sql, SEPARATOR, &actual].concat()).unwrap();
        } else {
            assert!(actual == expected, "{} differs from:\n{actual}", path.display());
        }
    }
}
