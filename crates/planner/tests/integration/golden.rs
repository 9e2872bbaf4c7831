//! Each file in tests/plans has a query, a line `----`, and its `EXPLAIN` text on the modelled grid.
//! `UPDATE_PLANS=1 cargo test -p cutwise-planner golden` rewrites the expected text.

use std::collections::HashMap;
use std::fs;

use cutwise_planner::PlannerOptions;
use itertools::Itertools;

use crate::grid::create_grid;

const SEPARATOR: &str = "----\n";

/// Omits the trees and renumbers the columns, so that the text depends only on the search.
fn format_choices(lines: &[String]) -> String {
    let lines = lines.iter().skip_while(|line| !line.starts_with("Decomposition"));
    let text = lines.take_while(|line| *line != "Trees:").join("\n") + "\n";
    let mut numbers = HashMap::new();
    let mut parts = text.split('#');
    let prefix = parts.next().map(str::to_owned);
    let renumber = |part: &str| {
        let suffix = part.trim_start_matches(|character: char| character.is_ascii_digit());
        let next_number = numbers.len();
        format!(
            "{}{suffix}",
            numbers.entry(part[..part.len() - suffix.len()].to_owned()).or_insert(next_number)
        )
    };
    prefix.into_iter().chain(parts.map(renumber)).join("#")
}

/// Removes the estimates of local operators, which change with every calibration.
fn keep_exchange_sizes(line: &str) -> String {
    let (operator, estimate) = line.split_once(" (estimated ").unwrap_or((line, ""));
    match estimate.contains("bytes=") {
        true => format!("{operator} ({})", estimate.split([' ', ')']).take(2).join(" ")),
        false => operator.to_owned(),
    }
}

#[test]
fn plans_match_the_golden_files() {
    let grid = create_grid();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans")).unwrap() {
        let path = entry.unwrap().path();
        let text = fs::read_to_string(&path).unwrap();
        let (sql, expected) = text.split_once(SEPARATOR).unwrap();
        let actual = match grid.plan_query(&grid.bind_query(sql), PlannerOptions::default()) {
            Ok(planned) => format_choices(
                &planned
                    .explanation
                    .unwrap()
                    .lines
                    .iter()
                    .map(|line| keep_exchange_sizes(line))
                    .collect_vec(),
            ),
            Err(error) => format!("{:?}: {error}\n", error.state),
        };
        if std::env::var_os("UPDATE_PLANS").is_some() {
            fs::write(&path, [sql, SEPARATOR, &actual].concat()).unwrap();
        } else {
            assert!(actual == expected, "{} differs from:\n{actual}", path.display());
        }
    }
}
