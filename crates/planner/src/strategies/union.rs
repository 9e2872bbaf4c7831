//! Places `UNION ALL`, and distributes joins over it.
//!
//! The holder index locates the keys of one table, so it applies to a union's inputs one by one.

use std::rc::Rc;

use cutwise_algebra::{Combine, Join, Plan};
use cutwise_expression::{Expr, Field};
use cutwise_types::{NodeSet, Result};
use itertools::Itertools;

use crate::candidate::{Candidate, Candidates};
use crate::estimation::profile::{Origin, Profile};
use crate::planner::Planner;
use crate::strategies::join_placement::{deliver_matches, has_large_message};

/// Joining two unions takes an exchange for each pair of their inputs.
const MAX_SPLIT_INPUT_COUNT: usize = 32;

pub fn plan_union(planner: &Planner, inputs: &[Plan], fields: &[Field]) -> Result<Candidates> {
    let inputs: Vec<Candidates> =
        inputs.iter().map(|input| planner.distribute_plan(input)).try_collect()?;
    let cheapest = inputs.iter().map(|candidates| candidates[0].clone()).collect();
    let gathered =
        inputs.iter().map(|candidates| planner.gather_cheapest(candidates)).try_collect()?;
    Ok(vec![planner.create_union(cheapest, fields), planner.create_union(gathered, fields)])
}

impl Planner<'_> {
    pub fn create_union(&self, inputs: Candidates, fields: &[Field]) -> Rc<Candidate> {
        let nodes = inputs.iter().fold(NodeSet::new(), |nodes, input| nodes.union(&input.nodes));
        if nodes.is_empty() {
            return self.create_leaf(Plan::empty(fields.to_vec()), 0.0);
        }
        let profiles = inputs.iter().map(|input| &input.profile).collect_vec();
        let profile = Profile::union(&profiles, fields, nodes.len() as f64);
        let operator =
            Plan::UnionAll { inputs: vec![Plan::default(); inputs.len()], fields: fields.to_vec() };
        self.estimator.apply_feedback(self.create_candidate(
            operator,
            inputs,
            Rc::new(nodes),
            profile,
        ))
    }

    /// Unites the `parts` of a result that has `profile` and `lineage` under every strategy. Columns
    /// correspond by id, and those that a part lacks are NULL.
    pub fn unite_parts(&self, parts: Candidates, profile: Profile, lineage: u64) -> Rc<Candidate> {
        let fields = profile.list_fields();
        let align_columns = |part: &Rc<Candidate>| {
            let build_column = |field: &Field| match part.profile.find_column(field.id) {
                Some(_) => (field.id, field.to_expr()),
                None => (field.id, Expr::null(field.data_type.clone())),
            };
            self.apply_project(part, fields.iter().map(build_column).collect())
        };
        let union = self.create_union(parts.iter().map(align_columns).collect(), &fields);
        self.estimator.apply_feedback(Candidate { profile, lineage, ..Rc::unwrap_or_clone(union) })
    }
}

/// If `right` is a union, copies each of its inputs to the matching rows of `left` by itself.
pub fn deliver_union_inputs(
    planner: &Planner,
    join: &Join,
    left: &Rc<Candidate>,
    right: &Rc<Candidate>,
) -> Option<Rc<Candidate>> {
    let inputs = split_by_origin(planner, right, join.keys.iter().map(|key| &key.right))?;
    if !has_large_message(planner, right) {
        return None;
    }
    let parts =
        inputs.iter().map(|input| deliver_matches(planner, join, left, input).swap_remove(0));
    let mut profile = right.profile.clone();
    profile.clear_placement();
    Some(planner.unite_parts(parts.collect(), profile, right.lineage))
}

/// If `left` is a union, joins each of its inputs in place. `join` is not `Full`.
pub fn join_union_inputs(
    planner: &Planner,
    join: &Join,
    left: &Rc<Candidate>,
    right: &Rc<Candidate>,
) -> Option<Rc<Candidate>> {
    let inputs = split_by_origin(planner, left, join.keys.iter().map(|key| &key.left))?;
    let right = &planner.share_rows(right);
    let join_input =
        |input| planner.apply_join(join, input, &deliver_matches(planner, join, input, right)[0]);
    let mut profile = left.profile.join(&right.profile, join);
    profile.clear_placement();
    let lineage = left.lineage.wrapping_add(right.lineage);
    Some(planner.unite_parts(inputs.iter().map(join_input).collect(), profile, lineage))
}

/// Returns the inputs of the union `rows`, if the holder index locates one of `keys` in some input.
fn split_by_origin<'a>(
    planner: &Planner,
    rows: &Candidate,
    keys: impl Iterator<Item = &'a Expr>,
) -> Option<Candidates> {
    if rows.profile.partitioner.is_some() {
        return None;
    }
    let inputs = split_union(planner, rows)?;
    let is_located = |(key, input): (&Expr, &Rc<Candidate>)| {
        input.nodes.len() > 1 && input.profile.get_origin(key) != Origin::Unknown
    };
    keys.cartesian_product(&inputs).any(is_located).then_some(inputs)
}

/// Moves the filters, projections and partial aggregates at the top of `rows` below a union.
fn split_union(planner: &Planner, rows: &Candidate) -> Option<Candidates> {
    match &rows.operator {
        Plan::UnionAll { fields, .. } if rows.inputs.len() <= MAX_SPLIT_INPUT_COUNT => {
            let rename_columns = |input: &Rc<Candidate>| {
                let sources = input.profile.list_fields().into_iter().map(Expr::Column);
                planner.apply_project(
                    input,
                    fields.iter().map(|field| field.id).zip(sources).collect(),
                )
            };
            return Some(rows.inputs.iter().map(rename_columns).collect());
        }
        Plan::Filter { .. } | Plan::Project { .. } => {}
        Plan::Aggregate(_) if matches!(rows.combine, Combine::Merge { .. }) => {}
        _ => return None,
    }
    let apply_to_input = |input: &Rc<Candidate>| {
        planner
            .inherit_combine(Rc::new(planner.derive_candidate(rows.operator.clone(), input)), rows)
    };
    Some(split_union(planner, &rows.inputs[0])?.iter().map(apply_to_input).collect())
}
