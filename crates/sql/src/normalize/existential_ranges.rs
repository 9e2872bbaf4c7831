//! Rewrites `EXISTS` and `NOT EXISTS` over inequalities, so that they test one row instead of many.

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan, RangeCondition};
use cutwise_expression::{Expr, Function};

use crate::as_of::select_nearest_rows;
use crate::plan_factory::PlanFactory;
use crate::predicate::{ColumnSet, references_only};
use crate::properties::get_column_set;

pub fn reduce_existential_ranges(factory: &mut PlanFactory, plan: Plan) -> Plan {
    plan.rewrite_bottom_up(&mut |operator| match &operator {
        Plan::Join(join) if !join.kind.outputs_right_columns() => {
            reduce_join(factory, join).unwrap_or(operator)
        }
        _ => operator,
    })
}

fn reduce_join(factory: &mut PlanFactory, join: &Join) -> Option<Plan> {
    let conjuncts = join.residual.clone()?.split_conjuncts();
    let columns = get_column_set(&join.right);
    if let [conjunct] = &conjuncts[..] {
        return compare_with_extrema(factory, join, conjunct);
    }
    let conditions = conjuncts.iter().map(|conjunct| match_range(conjunct, &columns));
    match &conditions.collect::<Option<Vec<_>>>()?[..] {
        [first, second]
            if first.value == second.value && first.is_upper_bound != second.is_upper_bound =>
        {
            join_successors(factory, join, first, second)
                .or_else(|| join_successors(factory, join, second, first))
        }
        _ => None,
    }
}

fn match_range<'a>(conjunct: &'a Expr, columns: &ColumnSet) -> Option<RangeCondition<'a>> {
    let condition = RangeCondition::match_conjunct(conjunct, &|id| columns.contains(&id))?;
    (condition.rejects_nulls() && !condition.value.can_fail()).then_some(condition)
}

/// Some value of a key is within one bound, or differs from it, exactly if its minimum or maximum does.
fn compare_with_extrema(factory: &mut PlanFactory, join: &Join, conjunct: &Expr) -> Option<Plan> {
    let (function, operands) = conjunct.as_call()?;
    let comparisons = match function {
        Function::NotEqual => vec![Function::Less, Function::Greater],
        _ => vec![function],
    };
    let columns = get_column_set(&join.right);
    let (mut calls, mut tests) = (Vec::new(), Vec::new());
    for comparison in comparisons {
        let test = Expr::predicate(comparison, operands.to_vec());
        let condition = match_range(&test, &columns)?;
        let call = condition.find_extremum()?;
        let extremum = factory.columns.allocate_field(call.data_type.clone());
        let operands = operands.iter().map(|operand| {
            if operand == condition.value { extremum.to_expr() } else { operand.clone() }
        });
        tests.push(Expr::predicate(comparison, operands.collect()));
        calls.push((extremum.id, call));
    }
    let group_by = factory.assign_ids(join.keys.iter().map(|key| key.right.clone()));
    let keys = join.keys.iter().zip(&group_by);
    let keys = keys.map(|(key, (id, expr))| JoinKey {
        right: Expr::column(*id, expr.get_type().clone()),
        ..key.clone()
    });
    let keys = keys.collect();
    let extrema = join.right.clone().aggregate(group_by, calls);
    Some(join.left.clone().join(join.kind, extrema, keys, Some(Expr::join_disjuncts(tests))))
}

/// No row lies between two joined rows exactly if the successor of one is beyond the other. `near` is
/// the bound from the input that reads the same table, whose successors are found before the join.
fn join_successors(
    factory: &mut PlanFactory,
    join: &Join,
    near: &RangeCondition,
    far: &RangeCondition,
) -> Option<Plan> {
    let (JoinKind::Anti, Plan::Join(pairs)) = (join.kind, &join.left) else { return None };
    let (near_id, far_id) = (near.bound.as_column()?, far.bound.as_column()?);
    let is_left = get_column_set(&pairs.left).contains(&near_id);
    let mut rewritten = pairs.clone();
    let side = if is_left { &mut rewritten.left } else { &mut rewritten.right };
    let columns = get_column_set(side);
    let table = join.right.list_scans().first()?.table;
    if pairs.kind != JoinKind::Inner
        || columns.contains(&far_id)
        || !pairs.residual.as_ref()?.rejects_nulls(&|id| id == far_id)
        || side.list_scans().iter().all(|scan| scan.table != table)
    {
        return None;
    }
    let keys = join.keys.iter().map(|key| {
        let equal_pairs = pairs
            .keys
            .iter()
            .map(|pair| [&pair.left, &pair.right])
            .filter(|pair| pair.contains(&&key.left));
        let mut equivalents = equal_pairs.flatten().chain([&key.left]);
        let left = equivalents.find(|expr| references_only(expr, &columns) && !expr.can_fail())?;
        Some(JoinKey { left: left.clone(), ..key.clone() })
    });
    let keys: Vec<JoinKey> = keys.collect::<Option<_>>()?;
    let partition_by = keys.iter().map(|key| key.right.clone()).collect();
    let (rows, is_nearest) =
        select_nearest_rows(factory, join.right.clone(), partition_by, near, &[], 1);
    let is_successor = Expr::join_conjuncts([near.conjunct.clone(), is_nearest]);
    *side = std::mem::take(side).join(JoinKind::Left, rows, keys, Some(is_successor));
    let is_beyond = far.build_violation(far.value.clone());
    Some(Plan::Join(rewritten).filter(is_beyond).select_fields(join.left.get_fields()))
}
