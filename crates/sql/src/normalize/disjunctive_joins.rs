//! Gives a join on `x = a OR x = b` a key, so that it does not compare all pairs of rows.
//!
//! The input with `a` and `b` becomes a union that has each row once for each distinct alternative.
//! An inner join on `x = a OR y = b` becomes a union of one join for each alternative.

use cutwise_algebra::{Agreement, Join, JoinKey, JoinKind, Plan, may_vary};
use cutwise_expression::{Expr, Function};
use cutwise_types::Result;
use itertools::Itertools;

use crate::plan_factory::PlanFactory;
use crate::predicate::{
    ColumnSet, apply_filters, build_conjunction, build_is_true, build_not, match_join_key,
};
use crate::properties::get_column_set;

const MAX_ALTERNATIVE_COUNT: usize = 8;

pub fn expand_disjunctive_joins(factory: &mut PlanFactory, plan: Plan) -> Result<Plan> {
    let mut plan = plan.try_map_children(|child| expand_disjunctive_joins(factory, child))?;
    if !matches!(&plan, Plan::Join(join) if join.keys.is_empty() && join.kind != JoinKind::Full) {
        return Ok(plan);
    }
    let fields = plan.get_fields();
    if let Plan::Join(join) = &mut plan {
        let Join { kind, left, right, keys, residual } = &mut **join;
        if let Some(key) = expand_input(factory, right, &get_column_set(left), residual)? {
            keys.push(key);
        } else if *kind == JoinKind::Inner
            && let Some(key) = expand_input(factory, left, &get_column_set(right), residual)?
        {
            keys.push(JoinKey { left: key.right, right: key.left, ..key });
        } else if let Some(joins) = split_join(join) {
            let inputs = joins.iter().map(|join| factory.copy_plan(join)).try_collect()?;
            return Ok(Plan::UnionAll { inputs, fields });
        }
    }
    Ok(plan.select_fields(fields))
}

/// Copies of a join would repeat its exchanges, and grow exponentially in a chain of such joins.
fn can_copy(input: &Plan) -> bool {
    !may_vary(input, Agreement::IdenticalRows)
        && !input.contains_operator(&|operator| matches!(operator, Plan::Join(_)))
}

/// Returns joins with a key that output each row of `join` once: by the first alternative that holds.
fn split_join(join: &Join) -> Option<Vec<Plan>> {
    if join.kind != JoinKind::Inner || !can_copy(&join.left) || !can_copy(&join.right) {
        return None;
    }
    let columns = get_column_set(&join.left);
    let has_key = |alternative: &Expr| {
        alternative
            .clone()
            .split_conjuncts()
            .iter()
            .any(|term| match_join_key(term, &columns).is_some())
    };
    let mut conjuncts = join.residual.clone()?.split_conjuncts();
    let index = conjuncts.iter().position(|conjunct| {
        matches!(conjunct.as_call(), Some((Function::Or, alternatives))
            if alternatives.len() <= MAX_ALTERNATIVE_COUNT && alternatives.iter().all(has_key))
            && !conjunct.can_fail()
    })?;
    let alternatives = conjuncts.remove(index).split_disjuncts();
    let build_join = |alternative: Expr| {
        let residual = build_conjunction([vec![alternative.clone()], conjuncts.clone()].concat());
        conjuncts.push(build_not(build_is_true(alternative)));
        Plan::Join(Box::new(Join { residual, ..join.clone() }))
    };
    Some(alternatives.into_iter().map(build_join).collect())
}

/// Removes a disjunction from `residual`, and returns its replacement, whose right side is a new
/// column of `input`.
fn expand_input(
    factory: &mut PlanFactory,
    input: &mut Plan,
    other_columns: &ColumnSet,
    residual: &mut Option<Expr>,
) -> Result<Option<JoinKey>> {
    let mut conjuncts = residual.clone().map(Expr::split_conjuncts).unwrap_or_default();
    let mut matches =
        conjuncts.iter().map(|conjunct| list_alternatives(conjunct, other_columns)).enumerate();
    let Some((index, keys)) = matches.find_map(|(index, keys)| Some((index, keys?))) else {
        return Ok(None);
    };
    if !can_copy(input) {
        return Ok(None);
    }
    conjuncts.remove(index);
    *residual = build_conjunction(conjuncts);
    let field = factory.columns.allocate_field(keys[0].right.get_type().clone());
    let mut inputs = Vec::new();
    for (index, key) in keys.iter().enumerate() {
        let is_distinct = |earlier: &JoinKey| {
            let operands = vec![key.right.clone(), earlier.right.clone()];
            build_not(Expr::predicate(Function::IsNotDistinctFrom, operands))
        };
        inputs.push(factory.build_over_copy(input, |_, rows| {
            apply_filters(rows, keys[..index].iter().map(is_distinct).collect())
                .append_columns(vec![(field.id, key.right.clone())])
        })?);
    }
    *input = Plan::UnionAll { inputs, fields: [input.get_fields(), vec![field.clone()]].concat() };
    Ok(Some(JoinKey { right: field.to_expr(), ..keys[0].clone() }))
}

/// Matches a disjunction of equalities whose left side is one expression over `columns`.
fn list_alternatives(conjunct: &Expr, columns: &ColumnSet) -> Option<Vec<JoinKey>> {
    let equalities = match conjunct.as_call()? {
        (Function::Or, equalities) => equalities.to_vec(),
        (Function::InList, [value, items @ ..]) => (items.iter())
            .map(|item| Expr::predicate(Function::Equal, vec![value.clone(), item.clone()]))
            .collect(),
        _ => return None,
    };
    let keys: Vec<JoinKey> = equalities
        .iter()
        .map(|equality| match_join_key(equality, columns))
        .collect::<Option<_>>()?;
    let is_valid = keys.len() <= MAX_ALTERNATIVE_COUNT
        && !conjunct.can_fail()
        && keys.iter().all(|key| !key.nulls_equal)
        && keys.iter().map(|key| (&key.left, key.right.get_type())).all_equal();
    is_valid.then_some(keys)
}
