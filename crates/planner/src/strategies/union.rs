//! Places `UNION ALL`, and distributes joins and groupings over it.
//!
//! The holder index locates the keys of one table, so it applies to a union's inputs one by one.

use std::cmp::Reverse;
use std::rc::Rc;

use cutwise_algebra::{Combine, Join, JoinKey, JoinKind, Plan};
use cutwise_expression::{Expr, Field};
use cutwise_types::{NodeSet, Result};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::estimation::profile::{Origin, Profile};
use crate::estimation::union_profile::unite_origins;
use crate::planner::Planner;
use crate::strategies::join_placement::{deliver_matches, has_large_message, split_nulls};
use crate::strategies::key_filter::prepare_semijoin;
use crate::strategies::outer_join::{
    join_cheapest, move_to_keys, should_keep_in_place, test_matches,
};
use crate::strategies::partitioning::{Partitioner, find_shuffled_columns};

/// Joining two unions takes an exchange for each pair of their inputs.
const MAX_SPLIT_INPUT_COUNT: usize = 32;

pub fn plan_union(
    planner: &Planner,
    inputs: &[Plan],
    fields: &[Field],
) -> Result<PlanAlternatives> {
    let inputs: Vec<PlanAlternatives> =
        inputs.iter().map(|input| planner.distribute_plan(input)).try_collect()?;
    let cheapest = inputs.iter().map(|alternatives| alternatives[0].clone()).collect();
    let gathered =
        inputs.iter().map(|alternatives| planner.gather_cheapest(alternatives)).try_collect()?;
    let mut unions =
        vec![planner.create_union(cheapest, fields), planner.create_union(gathered, fields)];
    unions.extend(unite_shuffled_inputs(planner, &inputs, fields));
    Ok(unions)
}

/// If each input can be shuffled by the same columns, so is their union.
fn unite_shuffled_inputs(
    planner: &Planner,
    inputs: &[PlanAlternatives],
    fields: &[Field],
) -> Option<Rc<PlanAlternative>> {
    let positions = inputs.first()?.iter().find_map(|rows| find_shuffled_columns(planner, rows))?;
    let is_aligned = |rows: &&Rc<PlanAlternative>| {
        let has_type =
            |&index: &usize| rows.profile.columns[index].field.data_type == fields[index].data_type;
        find_shuffled_columns(planner, rows).as_ref() == Some(&positions)
            && positions.iter().all(has_type)
    };
    let parts = inputs.iter().map(|alternatives| alternatives.iter().find(is_aligned).cloned());
    let parts = parts.collect::<Option<Vec<_>>>()?;
    let partitioner = parts[0].profile.partitioner.clone();
    let mut union = planner.create_union(parts, fields);
    let profile = &mut Rc::make_mut(&mut union).profile;
    profile.partition_keys = Some(positions.iter().map(|&index| fields[index].id).collect());
    profile.partitioner = partitioner;
    Some(union)
}

impl Planner<'_> {
    pub fn create_union(&self, inputs: PlanAlternatives, fields: &[Field]) -> Rc<PlanAlternative> {
        if inputs.is_empty() {
            return self.create_leaf(Plan::empty(fields.to_vec()), 0.0);
        }
        let profiles = inputs.iter().map(|input| &input.profile).collect_vec();
        let profile = Profile::union(&profiles, fields, unite_nodes(&inputs).len() as f64);
        self.estimator.apply_feedback(self.create_union_alternative(inputs, profile))
    }

    fn create_union_alternative(
        &self,
        inputs: PlanAlternatives,
        profile: Profile,
    ) -> PlanAlternative {
        let (nodes, fields) = (Rc::new(unite_nodes(&inputs)), profile.list_fields());
        let operator = Plan::UnionAll { inputs: vec![Plan::default(); inputs.len()], fields };
        self.create_alternative(operator, inputs, nodes, profile)
    }

    /// Unites the `parts` of a result that has `profile` and `lineage` under every strategy. Columns
    /// correspond by id, and those that a part lacks are NULL.
    pub fn unite_parts(
        &self,
        parts: PlanAlternatives,
        profile: Profile,
        lineage: u64,
    ) -> Rc<PlanAlternative> {
        let fields = profile.list_fields();
        let align_columns = |part: &Rc<PlanAlternative>| {
            let build_column = |field: &Field| match part.profile.find_column(field.id) {
                Some(_) => (field.id, field.to_expr()),
                None => (field.id, Expr::null(field.data_type.clone())),
            };
            self.apply_project(part, fields.iter().map(build_column).collect())
        };
        let union =
            self.create_union_alternative(parts.iter().map(align_columns).collect(), profile);
        self.estimator.apply_feedback(PlanAlternative { lineage, ..union })
    }
}

fn unite_nodes(inputs: &[Rc<PlanAlternative>]) -> NodeSet {
    inputs.iter().fold(NodeSet::new(), |nodes, input| nodes.union(&input.nodes))
}

/// If `rows` is a union, brings its rows with equal `key` together, and combines them. The rows of
/// each input follow those of a larger, preferably fragmented input that has their key.
pub fn partition_union(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    key: &Expr,
) -> Option<Rc<PlanAlternative>> {
    let column = key.as_column().filter(|_| should_keep_in_place(planner, rows))?;
    let mut inputs = split_by_origin(planner, rows, [key].into_iter())?;
    if inputs.len().pow(2) > MAX_SPLIT_INPUT_COUNT {
        return None;
    }
    inputs.sort_by_key(|input| Reverse((input.nodes.len() > 1, input.profile.row_count as u64)));
    let keys = vec![JoinKey { left: key.clone(), right: key.clone(), nulls_equal: false }];
    let (mut parts, mut partitions) = (Vec::new(), Vec::new());
    for input in inputs {
        let [nulls, mut unplaced_rows] = split_nulls(planner, &input, key);
        parts.push(planner.gather_rows(&nulls, planner.context.coordinator));
        for partition in &partitions {
            unplaced_rows = planner.share_rows(&unplaced_rows);
            let (semijoin, key_set) = prepare_semijoin(planner, keys.clone(), partition);
            parts.push(move_to_keys(planner, &semijoin, &unplaced_rows, &key_set));
            unplaced_rows =
                test_matches(planner, JoinKind::Anti, keys.clone(), &unplaced_rows, partition);
        }
        let unplaced_rows = planner.inherit_combine(unplaced_rows, rows);
        let placements = planner.colocate_rows(&unplaced_rows, std::slice::from_ref(key));
        partitions.push(planner.share_rows(&planner.prune_alternatives(placements)[0]));
    }
    parts.extend(partitions);
    let mut profile = rows.profile.clone();
    profile.clear_placement();
    profile.partition_keys = Some(vec![column]);
    Some(planner.merge_locally(&planner.unite_parts(parts, profile, rows.lineage), &rows.combine))
}

/// If `right` is a union, copies each of its inputs to the matching rows of `left` by itself.
pub fn deliver_union_inputs(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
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

/// If `right` is a union of pinned tables, joins `left` with each by itself, as a lookup requires.
pub fn join_with_union_inputs(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    if join.kind != JoinKind::Inner
        || right.profile.reductions.count_joined_atoms() > 1
        || !planner.has_search_budget()
    {
        return None;
    }
    let inputs = split_union(planner, right)
        .filter(|inputs| inputs.iter().all(|input| input.nodes.len() == 1))?;
    let left = &planner.share_rows(left);
    let mut profile = left.profile.join(&right.profile, join);
    let join_input = |input| {
        planner.select_fields(&join_cheapest(planner, join, left, input), profile.list_fields())
    };
    let joins = inputs.iter().map(join_input).collect_vec();
    let profiles = joins.iter().map(|join| &join.profile).collect_vec();
    profile.clear_placement();
    for (index, column) in profile.columns.iter_mut().enumerate() {
        column.origin = unite_origins(&profiles, index);
    }
    Some(planner.unite_parts(joins, profile, left.lineage.wrapping_add(right.lineage)))
}

/// If `left` is a union, joins each of its inputs in place. `join` is not `Full`.
pub fn join_union_inputs(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    let inputs = split_by_origin(planner, left, join.keys.iter().map(|key| &key.left))?;
    let right = &planner.share_rows(right);
    let join_input =
        |input| planner.apply_join(join, input, &deliver_matches(planner, join, input, right)[0]);
    let mut profile = left.profile.join(&right.profile, join);
    profile.clear_placement();
    let lineage = left.lineage.wrapping_add(right.lineage);
    Some(planner.unite_parts(inputs.iter().map(join_input).collect(), profile, lineage))
}

/// Returns the inputs of the union `rows`, if the holder index locates one of `keys` in some input
/// but not in the union.
fn split_by_origin<'a>(
    planner: &Planner,
    rows: &PlanAlternative,
    keys: impl Iterator<Item = &'a Expr>,
) -> Option<PlanAlternatives> {
    let mut keys = keys.filter(|key| rows.profile.get_origin(key) == Origin::Unknown).peekable();
    if rows
        .profile
        .partitioner
        .as_ref()
        .is_some_and(|partitioner| !matches!(partitioner, Partitioner::Owners(_)))
        || keys.peek().is_none()
    {
        return None;
    }
    let inputs = split_union(planner, rows)?;
    let is_located = |(key, input): (&Expr, &Rc<PlanAlternative>)| {
        input.nodes.len() > 1 && input.profile.get_origin(key) != Origin::Unknown
    };
    keys.cartesian_product(&inputs).any(is_located).then_some(inputs)
}

/// Moves the filters, projections, joins and partial aggregates at the top of `rows` below a union.
fn split_union(planner: &Planner, rows: &PlanAlternative) -> Option<PlanAlternatives> {
    match &rows.operator {
        Plan::UnionAll { fields, .. } if rows.inputs.len() <= MAX_SPLIT_INPUT_COUNT => {
            let rename_columns = |input: &Rc<PlanAlternative>| {
                let sources = input.profile.list_fields().into_iter().map(Expr::Column);
                planner.apply_project(
                    input,
                    fields.iter().map(|field| field.id).zip(sources).collect(),
                )
            };
            return Some(rows.inputs.iter().map(rename_columns).collect());
        }
        Plan::Join(join) if join.kind != JoinKind::Full && planner.has_search_budget() => {
            let inputs = split_union(planner, &rows.inputs[0])?;
            let right = planner.share_rows(&rows.inputs[1]);
            let join_input =
                |input| planner.inherit_combine(planner.apply_join(join, input, &right), rows);
            return Some(inputs.iter().map(join_input).collect());
        }
        Plan::Filter { .. } | Plan::Project { .. } => {}
        Plan::Aggregate(_) if matches!(rows.combine, Combine::Merge { .. }) => {}
        _ => return None,
    }
    let apply_to_input = |input: &Rc<PlanAlternative>| {
        planner.inherit_combine(
            Rc::new(planner.derive_alternative(rows.operator.clone(), input)),
            rows,
        )
    };
    Some(split_union(planner, &rows.inputs[0])?.iter().map(apply_to_input).collect())
}
