//! Plans recursive queries in three ways: on the coordinator over gathered tables, with one round
//! trip from the coordinator in each iteration, or between the holders of the step's join keys.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{
    ExchangeKind, JoinKey, JoinKind, Plan, Recursive, RelationId, Scan, ScanColumn,
    has_distinguishable_equal_values, pass_fields,
};
use cutwise_expression::Field;
use cutwise_types::{DataType, Result};

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::cost::Cost;
use crate::estimation::profile::{Origin, Profile};
use crate::joins::block_search::PartialAggregate;
use crate::planner::Planner;
use crate::strategies::aggregate::merge_groups;
use crate::strategies::join_placement::create_join;

/// The assumed number of iterations.
const ITERATION_COUNT: f64 = 12.0;
/// The assumed number of iterations when each reaches a fixpoint on every node.
const BORDER_CROSSING_COUNT: f64 = 4.0;

pub fn plan_recursive(planner: &Planner, recursive: &Recursive) -> Result<PlanAlternatives> {
    let base = planner.gather_cheapest(&planner.distribute_plan(&recursive.base)?)?;
    let mut alternatives = vec![iterate_on_coordinator(planner, recursive, &base)?];
    if planner.options.placement_search {
        alternatives.push(iterate_step(planner, recursive, &recursive.step, &base)?);
        // A node would continue from a row that is equal to one on another node.
        let needs_global_row_set = recursive.is_distinct
            && recursive
                .fields
                .iter()
                .any(|field| has_distinguishable_equal_values(&field.data_type));
        if !needs_global_row_set {
            alternatives.extend(iterate_between_holders(planner, recursive, &base)?);
        }
    }
    Ok(alternatives)
}

/// Gathers the inputs that do not depend on the recursion once.
fn iterate_on_coordinator(
    planner: &Planner,
    recursive: &Recursive,
    base: &Rc<PlanAlternative>,
) -> Result<Rc<PlanAlternative>> {
    let mut invariants = Vec::new();
    let step = hoist_invariants(
        planner,
        recursive.step.clone(),
        &mut vec![recursive.id],
        &mut invariants,
    )?;
    // Only the first iteration waits for the invariants.
    let remove_cost = |(id, value): &(RelationId, Rc<PlanAlternative>)| {
        (*id, Rc::new(PlanAlternative { cost: Cost::default(), ..PlanAlternative::clone(value) }))
    };
    let result = planner.names.bind_relations(invariants.iter().map(remove_cost), || {
        iterate_step(planner, recursive, &step, base)
    });
    Ok(invariants.iter().fold(result?, |body, (id, value)| planner.create_let(*id, value, &body)))
}

/// Replaces each largest subtree that references none of `varying_ids` by a reference.
fn hoist_invariants(
    planner: &Planner,
    plan: Plan,
    varying_ids: &mut Vec<RelationId>,
    invariants: &mut Vec<(RelationId, Rc<PlanAlternative>)>,
) -> Result<Plan> {
    if plan.contains_operator(
        &|plan| matches!(plan, Plan::Reference { id, .. } if varying_ids.contains(id)),
    ) {
        match &plan {
            Plan::Let { id, .. } => varying_ids.push(*id),
            Plan::Recursive(nested) => varying_ids.push(nested.id),
            _ => {}
        }
        return plan
            .try_map_children(|child| hoist_invariants(planner, child, varying_ids, invariants));
    }
    let id = RelationId(planner.names.allocate_index());
    invariants.push((id, planner.gather_cheapest(&planner.distribute_plan(&plan)?)?));
    Ok(Plan::Reference { id, fields: plan.get_fields() })
}

/// Runs the cheapest plan of `step`, with its exchanges, in every iteration.
fn iterate_step(
    planner: &Planner,
    recursive: &Recursive,
    step: &Plan,
    base: &Rc<PlanAlternative>,
) -> Result<Rc<PlanAlternative>> {
    let step = planner.gather_cheapest(&plan_step(planner, recursive, step, base)?)?;
    Ok(create_recursive(planner, recursive, base, step, ITERATION_COUNT))
}

/// Plans one iteration over new rows that are placed as `base` is.
fn plan_step(
    planner: &Planner,
    recursive: &Recursive,
    step: &Plan,
    base: &PlanAlternative,
) -> Result<PlanAlternatives> {
    let mut new_rows = base.clone();
    new_rows.profile.known_row_count = 0.0;
    new_rows.lineage = compute_hash(base.lineage);
    planner.distribute_with_relation(step, recursive.id, &Rc::new(new_rows))
}

/// Unrolls the first iteration, which leaves each row on the node of the stored row that it came
/// from. A step that preserves this can send the rows straight to the next holders.
fn iterate_between_holders(
    planner: &Planner,
    recursive: &Recursive,
    base: &Rc<PlanAlternative>,
) -> Result<PlanAlternatives> {
    let base_rows = planner.create_reference(recursive.id, base, base.profile.list_fields());
    let mut alternatives = Vec::new();
    for mut first_rows in planner.distribute_with_relation(&recursive.step, recursive.id, base)? {
        if first_rows.nodes.len() == 1 {
            continue;
        }
        Rc::make_mut(&mut first_rows).profile.partition_keys = None;
        let steps = plan_step(planner, recursive, &recursive.step, &first_rows)?;
        let Some(step) = steps.into_iter().find(|step| preserves_origins(&first_rows, step)) else {
            continue;
        };
        let later_rows = nest_local_fixpoints(planner, recursive, &first_rows, &step)
            .unwrap_or_else(|| {
                create_recursive(planner, recursive, &first_rows, step, ITERATION_COUNT)
            });
        let all_rows = planner.create_union(vec![base_rows.clone(), later_rows], &recursive.fields);
        let all_rows = planner.create_let(recursive.id, base, &all_rows);
        if recursive.is_distinct {
            let results = pass_fields(recursive.fields.clone());
            let alternative = planner.aggregate_partially(&all_rows, results.clone(), Vec::new());
            alternatives.extend(merge_groups(planner, &PartialAggregate { alternative, results }));
        } else {
            alternatives.push(all_rows);
        }
    }
    Ok(alternatives)
}

/// Iterates on each node until it has no new rows, and only then exchanges them. So the number of
/// exchanges is the number of times that a path changes nodes, and not its length.
fn nest_local_fixpoints(
    planner: &Planner,
    recursive: &Recursive,
    first_rows: &Rc<PlanAlternative>,
    step: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    let path = find_linear_path(step, recursive.id)?;
    let exchange = path
        .into_iter()
        .find(|operator| operator.transfer.is_some())
        .filter(|_| count_operators(step, &|alternative| alternative.transfer.is_some()) == 1)?;
    let is_input = |alternative: &PlanAlternative| matches!(alternative.operator, Plan::Reference { id, .. } if id == recursive.id);
    if count_operators(step, &is_input) > 1 {
        return None;
    }
    let local_step = replace_subtree(step, exchange, &exchange.inputs[0]);
    let remote_step = replace_subtree(step, exchange, &send_to_other_holders(planner, exchange)?);
    let iterate_locally =
        |rows| create_recursive(planner, recursive, rows, local_step.clone(), 0.0);
    let base = Rc::new(PlanAlternative {
        profile: first_rows.profile.clone(),
        ..Rc::unwrap_or_clone(iterate_locally(first_rows))
    });
    Some(create_recursive(
        planner,
        recursive,
        &base,
        iterate_locally(&remote_step),
        BORDER_CROSSING_COUNT,
    ))
}

/// Returns the rows of the `ToHolders` exchange `original` that came from another node. A node
/// that has rows holds their keys, so a scan of the keys' table gives its name.
fn send_to_other_holders(
    planner: &Planner,
    original: &PlanAlternative,
) -> Option<Rc<PlanAlternative>> {
    let Plan::Exchange(exchange) = &original.operator else { return None };
    let ExchangeKind::ToHolders { source, .. } = &exchange.kind else { return None };
    let input = &original.inputs[0];
    let scan_name = |field: &Field| {
        let scan = Scan {
            table: source.table,
            columns: vec![(ScanColumn::HomeName, field.clone())],
            homes: (*input.nodes).clone(),
        };
        planner.aggregate_partially(
            &planner.create_scan(&scan),
            pass_fields([field.clone()]),
            Vec::new(),
        )
    };
    let [sender, receiver] = [(); 2].map(|()| planner.allocate_field(DataType::Text));
    let tagged = planner.apply_join(
        &create_join(JoinKind::Inner, Vec::new(), None),
        input,
        &scan_name(&sender),
    );
    let mut profile = tagged.profile.clone();
    profile.clear_placement();
    let received = planner.create_exchange(
        &tagged,
        exchange.kind.clone(),
        original.nodes.clone(),
        profile,
        original.transfer.clone()?,
    );
    let key = JoinKey { left: sender.to_expr(), right: receiver.to_expr(), nulls_equal: false };
    let foreign = planner.apply_join(
        &create_join(JoinKind::Anti, vec![key], None),
        &Rc::new(received),
        &scan_name(&receiver),
    );
    Some(planner.select_fields(&foreign, input.profile.list_fields()))
}

fn create_recursive(
    planner: &Planner,
    recursive: &Recursive,
    base: &Rc<PlanAlternative>,
    step: Rc<PlanAlternative>,
    iteration_count: f64,
) -> Rc<PlanAlternative> {
    let mut profile = Profile::guess(&recursive.fields, base.profile.row_count * ITERATION_COUNT);
    profile.redistribute(base.profile.node_count);
    let latency_seconds = (step.cost.latency_seconds - base.cost.latency_seconds).max(0.0);
    let cost = base.cost.add_repeated(Cost { latency_seconds, ..step.cost }, iteration_count);
    let operator = Recursive {
        base: Plan::default(),
        step: Plan::default(),
        fields: recursive.fields.clone(),
        ..*recursive
    };
    let alternative = planner.create_alternative(
        Plan::Recursive(Box::new(operator)),
        vec![base.clone(), step],
        base.nodes.clone(),
        profile,
    );
    planner.estimator.apply_feedback(PlanAlternative { cost, ..alternative })
}

/// Lists the operators from the reference to `id` up to `root`, if each maps a union of inputs to
/// the union of their outputs.
fn find_linear_path(
    root: &Rc<PlanAlternative>,
    id: RelationId,
) -> Option<Vec<&Rc<PlanAlternative>>> {
    let linear_inputs = match &root.operator {
        Plan::Reference { id: found, .. } if *found == id => return Some(vec![root]),
        Plan::Join(join) if join.kind == JoinKind::Inner => &root.inputs[..],
        Plan::Join(join) if join.kind != JoinKind::Full => &root.inputs[..1],
        Plan::Filter { .. } | Plan::Project { .. } | Plan::Exchange(_) => &root.inputs[..],
        _ => return None,
    };
    let mut path = linear_inputs.iter().find_map(|input| find_linear_path(input, id))?;
    path.push(root);
    Some(path)
}

fn count_operators(root: &PlanAlternative, predicate: &impl Fn(&PlanAlternative) -> bool) -> usize {
    usize::from(predicate(root))
        + root.inputs.iter().map(|input| count_operators(input, predicate)).sum::<usize>()
}

/// `replacement` must have the columns of `target`. Estimates and costs stay as they are.
fn replace_subtree(
    root: &Rc<PlanAlternative>,
    target: &Rc<PlanAlternative>,
    replacement: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    if Rc::ptr_eq(root, target) {
        return replacement.clone();
    }
    let inputs = root.inputs.iter().map(|input| replace_subtree(input, target, replacement));
    Rc::new(PlanAlternative { inputs: inputs.collect(), ..PlanAlternative::clone(root) })
}

/// Whether every origin that the step assumed of its `input` also holds for its `output`.
fn preserves_origins(input: &PlanAlternative, output: &PlanAlternative) -> bool {
    let mut scan_indexes = BTreeMap::new();
    let mut columns = input.profile.columns.iter().zip(&output.profile.columns);
    input.nodes == output.nodes
        && columns.all(|(assumed, actual)| match (&assumed.origin, &actual.origin) {
            (
                Origin::Stored { scan_index, table, key, is_code_only },
                Origin::Stored {
                    scan_index: actual_index,
                    table: actual_table,
                    key: actual_key,
                    is_code_only: is_actual_code_only,
                },
            ) => {
                (table, key) == (actual_table, actual_key)
                    && (*is_code_only || !is_actual_code_only)
                    && *scan_indexes.entry(scan_index).or_insert(actual_index) == actual_index
            }
            (assumed, actual) => *assumed == Origin::Unknown || assumed == actual,
        })
}
