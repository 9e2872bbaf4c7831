//! Path and cycle queries over faults and the links between line sections.

use std::ops::RangeInclusive;

use itertools::Itertools;

use super::{Instance, Literals, Shape};
use crate::grid::Fault;
use crate::oracle::{Aggregate, Dataset, Evaluation, Window};

pub const SHAPES: &[Shape] = &[
    Shape::new("three_linked_faults", 1.0, detect_linked_faults),
    Shape::new("faults_over_three_substations", 1.0, detect_faults_over_three_substations),
    Shape::new("fault_paths_per_district", 3.0, count_paths_per_district),
    Shape::new("fastest_path_repair", 2.0, find_fastest_repair),
    Shape::new("fault_pairs_per_cause", 12.0, count_pairs_per_cause),
    Shape::new("faulted_bypasses", 3.0, count_faulted_bypasses),
    Shape::new("faults_behind_open_switches", 3.0, count_faults_behind_open_switches),
];

const TWO_LINKED_FAULTS: &str = "faults f1 JOIN section_links l1 ON l1.from_section = f1.section_id \
    JOIN faults f2 ON f2.section_id = l1.to_section";

#[derive(Clone, Copy)]
pub struct FaultFilter {
    window: Window,
    min_severity: i16,
}

impl FaultFilter {
    pub fn draw(literals: &mut Literals, hour_counts: RangeInclusive<i32>) -> Self {
        let window = literals.draw_window(hour_counts);
        Self { window, min_severity: literals.draw_integer(2..=4) as i16 }
    }

    fn accepts(self, fault: &Fault) -> bool {
        self.window.contains(fault.occurred_at) && fault.severity >= self.min_severity
    }

    pub fn select_faults<'a>(self, data: &Dataset<'a>) -> impl Iterator<Item = &'a Fault> {
        data.tables.faults.iter().filter(move |fault| self.accepts(fault))
    }

    pub fn format_predicate(self, aliases: &[&str]) -> String {
        let format_one = |alias| {
            let window = self.window.format_predicate(&format!("{alias}.occurred_at"));
            format!("{window} AND {alias}.severity >= {}", self.min_severity)
        };
        aliases.iter().map(format_one).join(" AND ")
    }

    /// Returns the `FROM` and `WHERE` clauses of a path of three faults.
    fn format_path(self, extra_join: &str) -> String {
        format!(
            "FROM {TWO_LINKED_FAULTS} JOIN section_links l2 ON l2.from_section = f2.section_id \
             JOIN faults f3 ON f3.section_id = l2.to_section{extra_join} WHERE {}",
            self.format_predicate(&["f1", "f2", "f3"])
        )
    }

    fn select_downstream<'a>(
        self,
        data: &'a Dataset,
        section_id: i64,
    ) -> impl Iterator<Item = &'a Fault> {
        (data.links_by_origin.find_rows(section_id).iter())
            .flat_map(|link| data.faults_by_section.find_rows(link.to_section).iter().copied())
            .filter(move |fault| self.accepts(fault))
    }

    fn select_pairs<'a>(self, data: &'a Dataset) -> impl Iterator<Item = [&'a Fault; 2]> {
        self.select_faults(data).flat_map(move |first| {
            self.select_downstream(data, first.section_id).map(move |second| [first, second])
        })
    }

    fn select_paths<'a>(self, data: &'a Dataset) -> impl Iterator<Item = [&'a Fault; 3]> {
        self.select_pairs(data).flat_map(move |[first, second]| {
            self.select_downstream(data, second.section_id).map(move |third| [first, second, third])
        })
    }
}

fn detect_linked_faults<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 12..=96);
    let sql = format!("SELECT EXISTS (SELECT 1 {}) AS found", filter.format_path(""));
    (sql, Evaluation::from_tables(move |_| vec![row![filter.select_paths(data).next().is_some()]]))
}

fn detect_faults_over_three_substations<'a>(
    data: &'a Dataset,
    literals: &mut Literals,
) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 24..=144);
    let sql = format!(
        "SELECT EXISTS (SELECT 1 {} AND f1.substation_id <> f2.substation_id \
         AND f2.substation_id <> f3.substation_id AND f1.substation_id <> f3.substation_id) AS found",
        filter.format_path("")
    );
    let is_spread = |path: [&Fault; 3]| path.iter().map(|fault| fault.substation_id).all_unique();
    (sql, Evaluation::from_tables(move |_| vec![row![filter.select_paths(data).any(is_spread)]]))
}

fn count_paths_per_district<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 168..=504);
    let sql = format!(
        "SELECT s.district_id, COUNT(*) AS path_count {} GROUP BY s.district_id",
        filter.format_path(" JOIN substations s ON s.substation_id = f1.substation_id")
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        for [first, ..] in filter.select_paths(data) {
            groups.add(data.get_substation(first.substation_id).district_id, Aggregate::ROW);
        }
        groups.into_rows(|paths| paths.row_count)
    });
    (sql, evaluation)
}

fn find_fastest_repair<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 72..=336);
    let sql = format!(
        "SELECT MIN(f1.repair_minutes + f2.repair_minutes + f3.repair_minutes) AS minutes {}",
        filter.format_path("")
    );
    let sum_minutes =
        |path: [&Fault; 3]| path.iter().map(|fault| fault.repair_minutes).sum::<Option<i32>>();
    (
        sql,
        Evaluation::from_tables(move |_| {
            vec![row![filter.select_paths(data).filter_map(sum_minutes).min()]]
        }),
    )
}

fn count_pairs_per_cause<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 72..=336);
    let sql = format!(
        "SELECT f1.cause, COUNT(*) AS pair_count FROM {TWO_LINKED_FAULTS} WHERE {} GROUP BY f1.cause",
        filter.format_predicate(&["f1", "f2"])
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        filter.select_pairs(data).for_each(|[first, _]| groups.add(first.cause, Aggregate::ROW));
        groups.into_rows(|pairs| pairs.row_count)
    });
    (sql, evaluation)
}

/// A cyclic query: a faulted section between two sections that are also linked directly.
fn count_faulted_bypasses<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 24..=336);
    let sql = format!(
        "SELECT COUNT(*) AS bypass_count FROM section_links a \
         JOIN section_links b ON b.from_section = a.to_section \
         JOIN section_links c ON c.from_section = a.from_section AND c.to_section = b.to_section \
         JOIN faults f ON f.section_id = a.to_section WHERE {}",
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let fault_counts = filter.select_faults(data).counts_by(|fault| fault.section_id);
        let mut bypass_count = 0;
        for first in &data.tables.section_links {
            let Some(fault_count) = fault_counts.get(&first.to_section) else { continue };
            let pairs = (data.links_by_origin.find_rows(first.to_section).iter())
                .cartesian_product(data.links_by_origin.find_rows(first.from_section));
            bypass_count += fault_count
                * pairs.filter(|(second, direct)| second.to_section == direct.to_section).count();
        }
        vec![row![bypass_count]]
    });
    (sql, evaluation)
}

/// No `REFERENCES` clause declares the join on `switch_states`.
fn count_faults_behind_open_switches<'a>(
    data: &'a Dataset,
    literals: &mut Literals,
) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 24..=168);
    let sql = format!(
        "SELECT f.severity, COUNT(*) AS fault_count FROM switch_states w \
         JOIN section_links l ON l.from_section = w.section_id \
         JOIN faults f ON f.section_id = l.to_section \
         WHERE NOT w.is_closed AND {} AND {} GROUP BY f.severity ORDER BY f.severity",
        filter.window.format_predicate("w.changed_at"),
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        (data.tables.switch_states.iter())
            .filter(|state| !state.is_closed && filter.window.contains(state.changed_at))
            .flat_map(|state| filter.select_downstream(data, state.section_id))
            .for_each(|fault| groups.add(i32::from(fault.severity), Aggregate::ROW));
        groups.into_rows(|faults| faults.row_count)
    });
    (sql, evaluation)
}
