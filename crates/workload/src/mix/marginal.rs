//! Marginals of the failure model, with new evidence in every query.

use itertools::Itertools;

use super::{Instance, Literals, Shape};
use crate::grid::FEEDERS_PER_NODE;
use crate::oracle::{Dataset, Evaluation};

/// A result row stands for its share of a message over about five binary variables.
pub const SHAPES: &[Shape] = &[
    Shape::new("failure_in_storm", 100.0, predict_failure_in_storm),
    Shape::new("feeders_after_transformer_failure", 100.0, predict_feeder_failures),
    Shape::new("storm_from_outages", 250.0, infer_storm),
    Shape::new("supply_after_upstream_outage", 250.0, predict_supply),
];

type Evidence = Vec<(String, usize)>;

fn query_marginals<'a>(data: &'a Dataset, names: Vec<String>, evidence: Evidence) -> Instance<'a> {
    let evidence: Evidence = evidence.into_iter().unique_by(|(name, _)| name.clone()).collect();
    let sql = format!(
        "SELECT variable, state, probability FROM marginals('failure_model', ARRAY[{}], '{{{}}}')",
        names.iter().map(|name| format!("'{name}'")).join(", "),
        evidence.iter().map(|(name, state)| format!("\"{name}\": {state}")).join(", "),
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let mut rows = Vec::new();
        for name in &names {
            let states = data.model.compute_marginal(name, &evidence).into_iter().enumerate();
            let possible_states = states.filter(|&(_, probability)| probability > 0.0);
            rows.extend(possible_states.map(|(state, probability)| row![name, state, probability]));
        }
        rows
    });
    (sql, evaluation)
}

fn draw_feeder(data: &Dataset, literals: &mut Literals) -> String {
    format!("feeder_{}", literals.draw_item(&data.tables.feeders).feeder_id)
}

fn predict_failure_in_storm<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let names =
        vec![format!("transformer_{}", literals.draw_node().0), draw_feeder(data, literals)];
    query_marginals(data, names, vec![(format!("storm_{}", literals.draw_region_name()), 1)])
}

fn predict_feeder_failures<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let node = literals.draw_node();
    let first_index = literals.draw_integer(0..=FEEDERS_PER_NODE as i32) as usize;
    let names = (first_index..first_index + 3)
        .map(|index| format!("feeder_{}", data.layout.get_feeder_id(node, index)));
    let evidence = vec![(format!("transformer_{}", node.0), literals.draw_integer(1..=2) as usize)];
    query_marginals(data, names.collect(), evidence)
}

fn infer_storm<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let evidence =
        (0..6).map(|index| (draw_feeder(data, literals), usize::from(index < 4))).collect();
    query_marginals(data, vec![format!("storm_{}", literals.draw_region_name())], evidence)
}

fn predict_supply<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let node = literals.draw_node();
    let upstream = data.layout.supply_tree.get_parent(node).unwrap_or(node);
    let evidence = vec![
        (format!("bus_{}", upstream.0), 1),
        ("weather_front".into(), literals.draw_integer(0..=1) as usize),
        (draw_feeder(data, literals), 1),
    ];
    query_marginals(data, vec![format!("bus_{}", node.0)], evidence)
}
