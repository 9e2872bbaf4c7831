//! Moves predicates toward the scans, and derives the keys and the strictest kind of each join.

use cutwise_algebra::{
    Join, JoinKind, Plan, RelationId, Window, distinguishes_equal_values, rename_columns,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_runtime::check_cancellation;

use super::constraints::transfer_constraints;
use crate::plan_factory::PlanFactory;
use crate::predicate::{
    ColumnSet, apply_filters, build_conjunction, derive_implied_predicate, match_join_key,
    negate_if, references_any, references_only, simplify_predicate, take_join_conditions,
};
use crate::properties::get_column_set;
use crate::substitution::extract_substituted;

/// Returns `plan` filtered by the conjunction of `predicates`. Preserves the output columns.
pub fn push_filters(plan: Plan, mut predicates: Vec<Expr>, factory: &mut PlanFactory) -> Plan {
    if check_cancellation().is_err() {
        return apply_filters(plan, predicates);
    }
    let pushed = match plan {
        Plan::Filter { input, predicate } => {
            predicates.splice(0..0, simplify_predicate(predicate).split_conjuncts());
            return push_filters(*input, predicates, factory);
        }
        Plan::Join(join) => return push_into_join(*join, predicates, factory),
        Plan::Let { id, value, body } => {
            let mut body = push_filters(*body, predicates, factory);
            let common = extract_common_filters(&mut body, id, &value);
            let value = Box::new(push_filters(*value, common, factory));
            return Plan::Let { id, value, body: Box::new(body) };
        }
        Plan::UnionAll { .. } => {
            let column_ids = plan.get_column_ids();
            return plan.map_children(|input| {
                let new_ids = column_ids.iter().copied().zip(input.get_column_ids()).collect();
                let mut predicates = predicates.clone();
                predicates.iter_mut().for_each(|predicate| rename_columns(predicate, &new_ids));
                push_filters(input, predicates, factory)
            });
        }
        Plan::Project { ref columns, .. } => extract_substituted(factory, &mut predicates, columns),
        Plan::Aggregate(ref aggregate) if !aggregate.group_by.is_empty() => {
            // As in PostgreSQL, even a predicate that distinguishes equal keys sees each row.
            extract_substituted(factory, &mut predicates, &aggregate.group_by)
        }
        Plan::Window(ref window) => {
            let keys = window.partition_by.iter().filter_map(Expr::as_column).collect();
            // PostgreSQL lets a predicate split a partition if every window has its columns as keys.
            // A window that observes the order of peers may stand for a correlated limit, though,
            // and a marked key comes from a computed column of the window's own query.
            let splittable_keys = find_splittable_keys(window);
            let is_movable = |predicate: &mut Expr| {
                let is_splitting = distinguishes_equal_values(predicate);
                references_only(predicate, if is_splitting { &splittable_keys } else { &keys })
                    && !(is_splitting && predicate.has_fallible_mark())
            };
            predicates.extract_if(.., is_movable).collect()
        }
        Plan::Sort { offset: 0, limit: None, .. } => std::mem::take(&mut predicates),
        Plan::Unnest { ref input, .. } => {
            extract_predicates(&mut predicates, &get_column_set(input))
        }
        _ => Vec::new(),
    };
    apply_filters(
        plan.map_children(|child| push_filters(child, pushed.clone(), factory)),
        predicates,
    )
}

/// Returns the partition keys that `window` and the windows directly below it have in common.
fn find_splittable_keys(window: &Window) -> ColumnSet {
    let keys = window.partition_by.iter().filter_map(Expr::as_column).collect();
    match &window.input {
        _ if window.observes_peer_order() => ColumnSet::new(),
        Plan::Window(lower) => &keys & &find_splittable_keys(lower),
        _ => keys,
    }
}

/// Removes the conjuncts that filter every reference to `relation` in `body`, and returns them over
/// the columns of its `value`. One that depends on its position stays, so it sees only the relation's rows.
fn extract_common_filters(body: &mut Plan, relation: RelationId, value: &Plan) -> Vec<Expr> {
    let (value_ids, movable_columns) = (value.get_column_ids(), find_movable_columns(value));
    let is_reference = |plan: &Plan| matches!(plan, Plan::Reference { id, .. } if *id == relation);
    let translate_conjunct = |reference: &Plan, mut conjunct: Expr| {
        let new_ids = reference.get_column_ids().into_iter().zip(value_ids.iter().copied());
        rename_columns(&mut conjunct, &new_ids.collect());
        conjunct
    };
    let (mut reference_count, mut filters) = (0, Vec::<Vec<Expr>>::new());
    body.visit_operators(&mut |operator| match operator {
        Plan::Filter { input, predicate } if is_reference(input) => {
            let conjuncts = predicate.clone().split_conjuncts().into_iter();
            filters.push(conjuncts.map(|conjunct| translate_conjunct(input, conjunct)).collect());
        }
        _ => reference_count += usize::from(is_reference(operator)),
    });
    filters.resize(reference_count, Vec::new());
    let all_filters = filters.clone();
    let mut common = filters.pop().unwrap_or_default();
    common.retain(|conjunct| {
        !depends_on_position(conjunct)
            && references_only(conjunct, &movable_columns)
            && filters.iter().all(|other| other.contains(conjunct))
    });
    *body = std::mem::take(body).rewrite_bottom_up(&mut |operator| match operator {
        Plan::Filter { input, predicate } if is_reference(&input) => {
            let mut conjuncts = predicate.split_conjuncts();
            conjuncts
                .retain(|conjunct| !common.contains(&translate_conjunct(&input, conjunct.clone())));
            apply_filters(*input, conjuncts)
        }
        _ => operator,
    });
    let implied = derive_column_filters(all_filters, &common, &movable_columns);
    [common, implied].concat()
}

/// Whether evaluating `expr` earlier could fail on a discarded row, or remove a part of a group.
fn depends_on_position(expr: &Expr) -> bool {
    expr.can_fail() || expr.can_hit_limit() || distinguishes_equal_values(expr)
}

/// Returns the columns of `plan` that a filter may replace with their definitions at any depth.
fn find_movable_columns(plan: &Plan) -> ColumnSet {
    let mut fixed_columns = ColumnSet::new();
    collect_fixed_columns(plan, &mut fixed_columns);
    &get_column_set(plan) - &fixed_columns
}

fn collect_fixed_columns(plan: &Plan, fixed_columns: &mut ColumnSet) {
    plan.list_children().into_iter().for_each(|child| collect_fixed_columns(child, fixed_columns));
    let definitions = match plan {
        Plan::Project { columns, .. } => columns,
        Plan::Aggregate(aggregate) => &aggregate.group_by,
        Plan::UnionAll { inputs, fields } => {
            for (field, id) in
                inputs.iter().flat_map(|input| fields.iter().zip(input.get_column_ids()))
            {
                if fixed_columns.contains(&id) {
                    fixed_columns.insert(field.id);
                }
            }
            return;
        }
        _ => return,
    };
    for (id, expr) in definitions {
        if depends_on_position(expr) || references_any(expr, fixed_columns) {
            fixed_columns.insert(*id);
        }
    }
}

/// Returns what the disjunction of the references' `filters` implies about each of `columns`, beyond
/// `common`. A predicate over one column passes a grouping by it, and can prune fragments.
fn derive_column_filters(
    filters: Vec<Vec<Expr>>,
    common: &[Expr],
    columns: &ColumnSet,
) -> Vec<Expr> {
    let is_safe = |conjunct: &Expr| {
        !common.contains(conjunct)
            && !distinguishes_equal_values(conjunct)
            && !conjunct.can_hit_limit()
    };
    let join_safe_conjuncts =
        |conjuncts: Vec<Expr>| build_conjunction(conjuncts.into_iter().filter(is_safe).collect());
    let disjuncts: Option<Vec<Expr>> = filters.into_iter().map(join_safe_conjuncts).collect();
    let Some(disjuncts) = disjuncts.filter(|disjuncts| disjuncts.len() > 1) else {
        return Vec::new();
    };
    let disjunction = Expr::join_disjuncts(disjuncts);
    let derive_filter = |&id| derive_implied_predicate(&disjunction, &ColumnSet::from([id]));
    columns
        .iter()
        .filter_map(derive_filter)
        .map(simplify_predicate)
        .flat_map(Expr::split_conjuncts)
        .collect()
}

fn extract_predicates(predicates: &mut Vec<Expr>, columns: &ColumnSet) -> Vec<Expr> {
    predicates.extract_if(.., |predicate| references_only(predicate, columns)).collect()
}

/// Also returns what the remaining predicates imply about `columns`.
fn extract_with_implied(predicates: &mut Vec<Expr>, columns: &ColumnSet) -> Vec<Expr> {
    let mut extracted = extract_predicates(predicates, columns);
    let implied = predicates.iter().filter_map(|rest| derive_implied_predicate(rest, columns));
    extracted.extend(implied.map(simplify_predicate).flat_map(Expr::split_conjuncts));
    extracted
}

fn push_into_join(mut join: Join, mut predicates: Vec<Expr>, factory: &mut PlanFactory) -> Plan {
    let condition = Expr::join_conjuncts(take_join_conditions(&mut join));
    let mut conditions = simplify_predicate(condition).split_conjuncts();
    if matches!(join.kind, JoinKind::Inner | JoinKind::Semi | JoinKind::Anti) {
        return distribute_predicates(join, conditions, predicates, factory);
    }
    let mut fields = join.left.get_fields();
    let constants = if let JoinKind::Mark(id) = join.kind {
        let mark = Field::new(id, cutwise_types::DataType::Boolean);
        fields.push(mark.clone());
        convert_mark_join(&mut join, &mark, &mut predicates)
    } else {
        fields.extend(join.right.get_fields());
        remove_null_extension(&mut join, &predicates);
        convert_to_anti_join(&mut join, &mut conditions, &predicates, factory)
    };
    if !constants.is_empty() {
        let mut columns = cutwise_algebra::pass_fields(join.left.get_fields());
        columns.extend(constants.clone());
        let pushed = extract_substituted(factory, &mut predicates, &columns);
        let plan = distribute_predicates(join, conditions, pushed, factory).project(columns);
        return apply_filters(plan, predicates);
    }
    distribute_predicates(join, conditions, predicates, factory).select_fields(fields)
}

/// Makes `join` a semi or anti join if `predicates` fix its mark, and returns the mark's value.
fn convert_mark_join(
    join: &mut Join,
    mark: &Field,
    predicates: &mut Vec<Expr>,
) -> Vec<(ColumnId, Expr)> {
    for (value, kind) in [(true, JoinKind::Semi), (false, JoinKind::Anti)] {
        let test = negate_if(!value, mark.to_expr());
        if predicates.extract_if(.., |predicate| *predicate == test).count() > 0 {
            join.kind = kind;
            return vec![(mark.id, Expr::boolean(value))];
        }
    }
    Vec::new()
}

/// Stops an outer join from producing NULL-extended rows that `predicates` reject.
pub fn remove_null_extension(join: &mut Join, predicates: &[Expr]) {
    let rejects_nulls = |side: &Plan| {
        let columns = get_column_set(side);
        predicates.iter().any(|predicate| predicate.rejects_nulls(&|id| columns.contains(&id)))
    };
    if join.kind == JoinKind::Full {
        if rejects_nulls(&join.left) {
            join.kind = JoinKind::Left;
        } else if rejects_nulls(&join.right) {
            std::mem::swap(&mut join.left, &mut join.right);
            join.keys.iter_mut().for_each(|key| std::mem::swap(&mut key.left, &mut key.right));
            join.kind = JoinKind::Left;
        }
    }
    if join.kind == JoinKind::Left && rejects_nulls(&join.right) {
        join.kind = JoinKind::Inner;
    }
}

/// Makes a left join an anti join if `predicates` keep only its NULL-extended rows, and returns the
/// NULLs that replace the right columns.
fn convert_to_anti_join(
    join: &mut Join,
    conditions: &mut [Expr],
    predicates: &[Expr],
    factory: &mut PlanFactory,
) -> Vec<(ColumnId, Expr)> {
    let fields = join.right.get_fields();
    let rejects_matches = |predicate: &Expr| {
        matches!(predicate.as_call(), Some((Function::IsNull, [Expr::Column(field)]))
            if fields.contains(field)
                && conditions.iter().any(|condition| condition.rejects_nulls(&|id| id == field.id)))
    };
    if join.kind != JoinKind::Left || !predicates.iter().any(rejects_matches) {
        return Vec::new();
    }
    let (right, new_ids) = factory.columns.copy_plan(&join.right);
    conditions.iter_mut().for_each(|condition| rename_columns(condition, &new_ids));
    (join.kind, join.right) = (JoinKind::Anti, right);
    fields.into_iter().map(|field| (field.id, Expr::null(field.data_type))).collect()
}

/// `conditions` decide which rows match, and `predicates` filter the join's output.
fn distribute_predicates(
    join: Join,
    mut conditions: Vec<Expr>,
    mut predicates: Vec<Expr>,
    factory: &mut PlanFactory,
) -> Plan {
    let Join { kind, left, right, .. } = join;
    let (left_columns, right_columns) = (get_column_set(&left), get_column_set(&right));
    let requires_match = matches!(kind, JoinKind::Inner | JoinKind::Semi);
    let (mut left_predicates, mut right_predicates) = (Vec::new(), Vec::new());
    if kind == JoinKind::Inner {
        conditions.append(&mut predicates);
    }
    if kind != JoinKind::Full {
        left_predicates = extract_with_implied(&mut predicates, &left_columns);
        right_predicates = extract_with_implied(&mut conditions, &right_columns);
    }
    if requires_match {
        left_predicates.extend(extract_with_implied(&mut conditions, &left_columns));
    }
    let mut keys = Vec::new();
    conditions.retain(|condition| {
        let Some(key) = match_join_key(condition, &left_columns) else { return true };
        if !keys.contains(&key) {
            keys.push(key);
        }
        false
    });
    for key in keys.iter().filter(|_| kind != JoinKind::Full) {
        let to_right = transfer_constraints(&left, &left_predicates, &key.left, &right, &key.right);
        if requires_match {
            left_predicates.extend(transfer_constraints(
                &right,
                &right_predicates,
                &key.right,
                &left,
                &key.left,
            ));
        }
        right_predicates.extend(to_right);
    }
    let left = push_filters(left, left_predicates, factory);
    let right = push_filters(right, right_predicates, factory);
    apply_filters(left.join(kind, right, keys, build_conjunction(conditions)), predicates)
}
