//! Stops early: answers `LIMIT` or `EXISTS` over a join from the first rows of one of its inputs.
//!
//! A *prefix join* joins only those rows. If it finds enough results, no other row can precede them. If
//! not, it raises [`SqlState::PREFIX_EXHAUSTED`](cutwise_types::SqlState), and the next attempt of the
//! query joins a longer prefix, or all rows.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, JoinKind, Plan, RelationId, SortKey, Window, WindowCall, WindowFunction,
};
use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, Result};
use itertools::Itertools;

use crate::PlannedQuery;
use crate::alternative::PlanAlternative;
use crate::estimation::profile::Profile;
use crate::joins::block::is_join_tree;
use crate::output::simplify::find_definition;
use crate::planner::Planner;

/// A prefix join takes this many times the rows that are expected to suffice.
const SAFETY_FACTOR: f64 = 4.0;
/// Without an order, this many inputs are tried: those whose rows most probably have a result.
const MAX_SITE_COUNT: usize = 2;

/// An input of a join tree that a prefix join may restrict.
struct PrefixSite {
    /// The child indexes that lead to it, the last step first.
    path: Vec<usize>,
    /// The leading sort keys that it supplies.
    keys: Vec<SortKey>,
    row_count: f64,
    /// The mean number of its rows that are equal in `keys`.
    peer_count: f64,
    /// The share of its rows that have a result.
    surviving_share: f64,
}

/// Returns a prefix join for the first `limit` rows of `input` by `keys`, on the coordinator, if it
/// is so much cheaper than `full_plan` that a failure costs little.
pub fn plan_prefix_join(
    planner: &Planner,
    input: &Plan,
    keys: &[SortKey],
    limit: u64,
    full_plan: &PlanAlternative,
) -> Result<Option<Rc<PlanAlternative>>> {
    // A failure shows that the expectation was too low by more than the safety factor.
    let growth = SAFETY_FACTOR.powi(2 * planner.options.failed_prefix_count as i32);
    // The last iteration of a recursion has no rows, so its prefix join would always fail.
    if !planner.options.early_stopping
        || !planner.has_search_budget()
        || !is_join_tree(input, false)
        || input.contains_operator(&|plan| matches!(plan, Plan::Reference { .. }))
        || planner.search.is_in_prefix_join.replace(true)
    {
        return Ok(None);
    }
    let get_score = |prefix_join: &PlanAlternative| prefix_join.cost.get_score();
    let max_score = get_score(full_plan) / 2.0 / growth.sqrt();
    let prefix_joins = list_prefix_joins(planner, input, keys, limit, growth, max_score);
    planner.search.is_in_prefix_join.set(false);
    let prefix_joins = prefix_joins?.into_iter();
    Ok((prefix_joins.min_by(|left, right| get_score(left).total_cmp(&get_score(right)))).filter(
        |prefix_join| planner.policy.make_choice(get_score(prefix_join) < max_score, limit),
    ))
}

fn list_prefix_joins(
    planner: &Planner,
    input: &Plan,
    keys: &[SortKey],
    limit: u64,
    growth: f64,
    max_score: f64,
) -> Result<Vec<Rc<PlanAlternative>>> {
    let (result, mut sites) = list_prefix_sites(planner, input, keys)?;
    sites.retain(|site| site.keys.is_empty() == keys.is_empty());
    let size_prefix = |site: PrefixSite| {
        if let Some(row_count) = planner.policy.get_forced_prefix_size() {
            return (growth <= site.row_count).then_some((site, row_count * growth));
        }
        let rows_per_result = site.row_count / result.row_count;
        // If a row has many results on average, a few rows may have most of them.
        let rows_per_result = rows_per_result.max(rows_per_result.sqrt());
        let needed_count = limit as f64 * rows_per_result + 2.0 / site.surviving_share;
        let row_count = SAFETY_FACTOR * growth * (needed_count + site.peer_count);
        (row_count < site.row_count / 2.0).then_some((site, row_count))
    };
    let join_prefix = |site: &PrefixSite, row_count: f64| {
        let mut restricted = input.clone();
        let atom = (site.path.iter().rev())
            .fold(&mut restricted, |plan, &index| plan.list_children_mut().remove(index));
        let row_count = (row_count as u64).next_power_of_two();
        *atom = restrict_input(planner, std::mem::take(atom), site.keys.clone(), row_count);
        let rows = restricted.sort(keys.to_vec(), 0, Some(limit));
        planner.gather_cheapest(&planner.distribute_plan(&require_row_count(planner, rows, limit))?)
    };
    (sites.into_iter().filter_map(size_prefix))
        .sorted_by(|(left, left_count), (right, right_count)| {
            (left_count / left.row_count).total_cmp(&(right_count / right.row_count))
        })
        .take(MAX_SITE_COUNT)
        .map(|(site, row_count)| {
            let short = join_prefix(&site, row_count)?;
            let long_count = 2.0 * SAFETY_FACTOR * row_count;
            if short.cost.get_score() >= max_score || long_count >= site.row_count / 2.0 {
                return Ok(short);
            }
            // The first rows may not be typical, so a longer prefix is worth a part of the cost of a failure.
            let long = join_prefix(&site, long_count)?;
            let score = short.cost.get_score();
            let max_score = max_score.min(score + score.min((max_score - score) / SAFETY_FACTOR));
            Ok(if long.cost.get_score() < max_score { long } else { short })
        })
        .collect()
}

/// Estimates the rows of `plan`, and lists the inputs whose subsets give subsets of them.
fn list_prefix_sites(
    planner: &Planner,
    plan: &Plan,
    keys: &[SortKey],
) -> Result<(Profile, Vec<PrefixSite>)> {
    let list_in_child = |index: usize| -> Result<_> {
        let child = plan.list_children()[index];
        let (profile, mut sites) =
            list_prefix_sites(planner, child, &translate_sort_keys(plan, child, keys))?;
        sites.iter_mut().for_each(|site| site.path.push(index));
        Ok((profile, sites))
    };
    let scale = |sites: Vec<PrefixSite>, share: f64| {
        (sites.into_iter())
            .map(move |site| PrefixSite { surviving_share: site.surviving_share * share, ..site })
    };
    if !is_join_tree(plan, false) {
        let mut profile = planner.distribute_plan(plan)?[0].profile.clone();
        profile.reductions = Default::default();
        let key_count = profile.count_keys(keys.iter().map(|key| &key.expr)).total;
        let site = PrefixSite {
            path: Vec::new(),
            keys: keys.to_vec(),
            row_count: profile.row_count,
            peer_count: if keys.is_empty() { 0.0 } else { profile.row_count / key_count },
            surviving_share: 1.0,
        };
        return Ok((profile, vec![site]));
    }
    let (mut profile, sites) = list_in_child(0)?;
    Ok(match plan {
        Plan::Join(join) => {
            let (right, right_sites) = list_in_child(1)?;
            let key_match = profile.match_keys(&right, &join.keys, join.kind);
            let joined = profile.join(&right, join);
            let get_share = |input: &Profile| (joined.row_count / input.row_count).min(1.0);
            let sites = if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
                let [left_share, right_share] = [(0, &profile), (1, &right)]
                    .map(|(side, input)| key_match.get_matched_share(side).min(get_share(input)));
                scale(sites, left_share).chain(scale(right_sites, right_share)).collect()
            } else {
                scale(sites, get_share(&profile)).collect()
            };
            (joined, sites)
        }
        Plan::Filter { predicate, .. } => {
            let sites = scale(sites, profile.estimate_selectivity(predicate)).collect();
            profile.apply_filter(predicate);
            (profile, sites)
        }
        Plan::Project { columns, .. } => (profile.project(columns), sites),
        _ => (profile, Vec::new()),
    })
}

/// Returns at most `row_count` rows of `input`, which precede all its other rows by `keys`.
fn restrict_input(planner: &Planner, input: Plan, keys: Vec<SortKey>, row_count: u64) -> Plan {
    let fields = input.get_fields();
    let rows = input.sort(keys.clone(), 0, Some(row_count));
    if keys.is_empty() {
        return rows;
    }
    // The last row may have peers beyond the limit, so all its peers are dropped.
    let reverse = |key: SortKey| SortKey {
        is_descending: !key.is_descending,
        nulls_first: !key.nulls_first,
        ..key
    };
    let rank = planner.allocate_field(DataType::BigInt);
    let call = WindowCall::rank_rows(WindowFunction::Rank);
    let window = Window {
        input: rows,
        partition_by: Vec::new(),
        order_by: keys.into_iter().map(reverse).collect(),
        tie_breakers: Vec::new(),
        calls: vec![(rank.id, call)],
    };
    Plan::Window(Box::new(window))
        .filter(Expr::predicate(Function::Greater, vec![rank.to_expr(), Expr::bigint(1)]))
        .select_fields(fields)
}

impl PlannedQuery {
    pub fn has_prefix_join(&self) -> bool {
        self.plan.root.contains_operator(&|plan| {
            matches!(
                plan,
                Plan::Filter { predicate: Expr::Call { function: Function::CheckPrefix, .. }, .. }
            )
        })
    }
}

/// Returns `rows`, which fail if there are fewer than `row_count`.
fn require_row_count(planner: &Planner, rows: Plan, row_count: u64) -> Plan {
    let (id, fields) = (RelationId(planner.names.allocate_index()), rows.get_fields());
    let reference = Plan::Reference { id, fields: fields.clone() };
    let count = planner.allocate_field(DataType::BigInt);
    let is_exhausted = Expr::predicate(
        Function::Less,
        vec![count.to_expr(), Expr::bigint(row_count.min(i64::MAX as u64) as i64)],
    );
    let nulls = fields.iter().map(|field| (field.id, Expr::null(field.data_type.clone())));
    let check = (reference.clone())
        .aggregate(Vec::new(), vec![(count.id, AggregateCall::count_rows())])
        .filter(Expr::predicate(Function::CheckPrefix, vec![is_exhausted]))
        .project(nulls.collect());
    let body = Plan::UnionAll { inputs: vec![check, reference], fields };
    Plan::Let { id, value: Box::new(rows), body: Box::new(body) }
}

/// Returns the leading `keys` of `plan` that can be evaluated on all rows of its `child`.
fn translate_sort_keys(plan: &Plan, child: &Plan, keys: &[SortKey]) -> Vec<SortKey> {
    let child_ids = child.get_column_ids();
    let translate_key = |key: &SortKey| {
        let mut expr = key.expr.clone();
        if let Plan::Project { columns, .. } = plan {
            expr = expr.substitute_columns(&|id| find_definition(columns, id));
        }
        (expr.references_only(&|id| child_ids.contains(&id)) && !expr.can_fail())
            .then_some(SortKey { expr, ..*key })
    };
    keys.iter().map_while(translate_key).collect()
}
