//! Plans `GROUP BY ... LIMIT` without an order, which any groups satisfy.
//!
//! Each node reads until it has seen `limit` distinct keys. The coordinator chooses that many of
//! them, and only their rows are aggregated.

use std::rc::Rc;

use cutwise_algebra::{Agreement, JoinKey, JoinKind, Plan, may_vary, pass_fields};
use cutwise_types::Result;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::cost::cpu::is_scan_pipeline;
use crate::planner::Planner;

/// With fewer groups for each one that is needed, most rows would be aggregated anyway.
const MIN_GROUPS_PER_RESULT: f64 = 8.0;

/// Lists plans for a subset of the rows of `plan` that has at least `limit` of them, or all.
pub fn plan_first_groups(planner: &Planner, plan: &Plan, limit: u64) -> Result<PlanAlternatives> {
    let aggregate = match plan {
        Plan::Project { input, columns } => {
            let inputs = plan_first_groups(planner, input, limit)?;
            return Ok(inputs
                .iter()
                .map(|input| planner.apply_project(input, columns.clone()))
                .collect());
        }
        Plan::Aggregate(aggregate)
            if !aggregate.group_by.is_empty()
                && planner.has_search_budget()
                && !may_vary(&aggregate.input, Agreement::IdenticalRows) =>
        {
            aggregate
        }
        _ => return Ok(Vec::new()),
    };
    let exprs = Vec::from_iter(aggregate.group_by.iter().map(|(_, key)| key.clone()));
    let input = planner.distribute_plan(&aggregate.input)?.swap_remove(0);
    let group_count = input.profile.count_keys(&exprs).total;
    if group_count < MIN_GROUPS_PER_RESULT * limit as f64 && !planner.policy.tries_all_strategies()
    {
        return Ok(Vec::new());
    }
    let keep_first_keys = |input: &Rc<PlanAlternative>, keys, read_share: f64| {
        let mut groups =
            planner.derive_alternative(Plan::default().aggregate(keys, Vec::new()), input);
        let blocking_seconds =
            if is_scan_pipeline(input) { 0.0 } else { input.cost.compute_seconds };
        let stopped_seconds = (1.0 - read_share) * (groups.cost.compute_seconds - blocking_seconds);
        groups.cost.add_compute(-stopped_seconds);
        planner.apply_operator(Plan::default().sort(Vec::new(), 0, Some(limit)), &Rc::new(groups))
    };
    let fields =
        Vec::from_iter(exprs.iter().map(|key| planner.allocate_field(key.get_type().clone())));
    let keys = fields.iter().map(|field| field.id).zip(exprs.iter().cloned()).collect();
    let own_keys = keep_first_keys(&input, keys, (limit as f64 / group_count).min(1.0));
    let all_keys = planner.gather_rows(&own_keys, planner.context.coordinator);
    let chosen_keys = keep_first_keys(&all_keys, pass_fields(fields.clone()), 1.0);
    if aggregate.calls.is_empty() {
        let columns =
            aggregate.group_by.iter().zip(&fields).map(|((id, _), field)| (*id, field.to_expr()));
        return Ok(vec![planner.apply_project(&chosen_keys, columns.collect())]);
    }
    planner.distribute_over_rows(&chosen_keys, |chosen_keys| {
        let keys = exprs.into_iter().zip(&fields).map(|(left, field)| JoinKey {
            left,
            right: field.to_expr(),
            nulls_equal: true,
        });
        let rows = aggregate.input.clone().join(JoinKind::Semi, chosen_keys, keys.collect(), None);
        rows.aggregate(aggregate.group_by.clone(), aggregate.calls.clone())
    })
}
