//! Speeds up the as-of join of a few rows with a long history.
//!
//! Only the rows at a probe's time and the nearest ones on one side can matter, and the plan runs unchanged
//! on those. The join has one of two forms:
//!
//! - With *periods*, a window gives each row of the history the time of its neighbour, and the join asks for
//!   the period that contains a probe's time.
//! - Otherwise the join has one bound, and a limited rank or an extremum reads only the nearest matches.

use std::sync::Arc;

use cutwise_algebra::{Join, JoinKind, Plan, RangeCondition, Ranking, RelationId, WindowFunction};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, ColumnData, Result, Value};

use super::{Side, estimate_row_count};
use crate::ordered::{Attempt, Interruption, StateMemory, collect_state, require};
use crate::relation::{evaluate_all, find_non_null_rows};
use crate::scan::{Probes, ScanPipeline, remove_default};
use crate::stream::Input;
use crate::window::find_filtered_window;
use crate::{LocalContext, Relation};

/// With more probes, a window over all rows is as fast.
const MIN_ROWS_PER_PROBE: u64 = 64;
const MAX_RANK_LIMIT: u64 = 1 << 10;
/// Plans number their relations from zero, and stages from the greatest id.
const FIRST_RELATION_ID: u32 = 1 << 30;

struct AsOfJoin<'a> {
    history_side: Side,
    /// The key and the time in the history, below its window if it has periods.
    columns: [ColumnId; 2],
    /// The same of a probe.
    probe_exprs: [&'a Expr; 2],
    nulls_equal: bool,
    looks_ahead: bool,
    /// How many of the nearest times matter, unless the history has periods.
    rank_limit: Option<usize>,
    reads_null_times: bool,
}

/// Returns an equivalent of `consumer`, an operator with one input, that reads fewer rows, and its context.
pub(crate) fn reduce_history(
    consumer: &Plan,
    context: &LocalContext,
) -> Result<Option<(Plan, LocalContext)>> {
    let Some(as_of) = AsOfJoin::find(consumer) else { return Ok(None) };
    let (mut plan, mut new_context) = (consumer.clone(), context.clone());
    let mut inputs =
        find_first(&mut plan, |plan| matches!(plan, Plan::Join(_))).list_children_mut();
    let history = inputs.remove(as_of.history_side as usize);
    match as_of.replace_inputs(history, inputs.remove(0), context, &mut new_context) {
        Ok(()) => Ok(Some((plan, new_context))),
        Err(Interruption::Abandoned) => Ok(None),
        Err(Interruption::Failed(error)) => Err(error),
    }
}

/// Follows the first inputs of `plan` to an operator that `is_found`.
fn find_first(mut plan: &mut Plan, is_found: fn(&Plan) -> bool) -> &mut Plan {
    while !is_found(plan) {
        plan = plan.list_children_mut().remove(0);
    }
    plan
}

/// Returns the probe's key that `join` equates with `key`, and whether NULLs are equal.
fn find_probe_key<'a>(join: &'a Join, history_side: Side, key: &Expr) -> Option<(&'a Expr, bool)> {
    let pairs =
        history_side.list_keys(&join.keys).zip(history_side.get_opposite().list_keys(&join.keys));
    let ((_, probe_key), pair) = pairs.zip(&join.keys).find(|((own, other), _)| {
        let types = [key.get_type(), other.get_type()];
        *own == key
            && (types.iter().all(|data_type| data_type.is_integer())
                || types[0].is_text() && types[0] == types[1])
    })?;
    Some((probe_key, pair.nulls_equal))
}

fn is_time(expr: &Expr) -> bool {
    expr.get_type().is_integer() || expr.get_type().is_datetime()
}

impl<'a> AsOfJoin<'a> {
    fn find(consumer: &'a Plan) -> Option<Self> {
        let (input, ranking) = match consumer {
            Plan::Project { input, .. } => (&**input, None),
            Plan::Aggregate(aggregate) => (&aggregate.input, Ranking::from_aggregate(aggregate)),
            Plan::Filter { input, predicate } => {
                let Plan::Window(window) = &**input else { return None };
                let (limit, _) =
                    window.find_rank_limit(predicate).filter(|_| window.calls.len() == 1)?;
                let (partition_by, key) =
                    (window.partition_by.clone(), window.order_by.first()?.clone());
                (&window.input, Some(Ranking { partition_by, key, row_count: limit.max(1) as u64 }))
            }
            _ => return None,
        };
        let Plan::Join(join) = input else { return None };
        [Side::Left, Side::Right].into_iter().filter(|side| !side.is_preserved(join.kind)).find_map(
            |side| {
                let reads_join = !matches!(consumer, Plan::Filter { .. });
                let periods =
                    reads_join.then(|| Self::from_periods(join, side, consumer.list_expressions()));
                periods.flatten().or_else(|| Self::from_ranking(join, side, ranking.as_ref()?))
            },
        )
    }

    /// The first rows of a partition are among the nearest matches of its probes.
    fn from_ranking(join: &'a Join, history_side: Side, ranking: &Ranking) -> Option<Self> {
        let history_columns = [&join.left, &join.right][history_side as usize].get_column_ids();
        let is_history_column = |id| history_columns.contains(&id);
        let bound = RangeCondition::match_conjunct(join.residual.as_ref()?, &is_history_column)?;
        let key = history_side.list_keys(&join.keys).next().filter(|_| join.keys.len() == 1)?;
        let (probe_key, nulls_equal) = find_probe_key(join, history_side, key)?;
        let time = remove_default(bound.value);
        let is_valid = bound.rejects_nulls()
            && (bound.value, bound.is_upper_bound)
                == (&ranking.key.expr, ranking.key.is_descending)
            && is_time(time)
            && time.get_type() == bound.bound.get_type()
            && ranking.row_count <= MAX_RANK_LIMIT
            && ranking
                .partition_by
                .iter()
                .all(|expr| expr == key || expr.references_only(&|id| !is_history_column(id)));
        is_valid.then_some(Self {
            history_side,
            columns: [key.as_column()?, time.as_column()?],
            probe_exprs: [probe_key, bound.bound],
            nulls_equal,
            looks_ahead: !bound.is_upper_bound,
            rank_limit: Some(ranking.row_count as usize),
            reads_null_times: time != bound.value,
        })
    }

    /// `readers` are the expressions that read the output of `join`. The neighbour's time changes, so
    /// only its comparison with the probe's time may read it.
    fn from_periods(
        join: &'a Join,
        history_side: Side,
        mut readers: Vec<&'a Expr>,
    ) -> Option<Self> {
        let history = [&join.left, &join.right][history_side as usize];
        let window = find_filtered_window(history, &mut readers)?;
        let ([key], [order, ..], [(neighbour, call)]) =
            (&window.partition_by[..], &window.order_by[..], &window.calls[..])
        else {
            return None;
        };
        let time = &order.expr;
        let defaults = [Value::Integer(1), Value::Null];
        let is_neighbour = matches!(call.function, WindowFunction::Lag | WindowFunction::Lead)
            && call.arguments[0] == *time
            && call.arguments[1..]
                .iter()
                .zip(&defaults)
                .all(|(argument, default)| argument.as_literal() == Some(default));
        (is_neighbour && is_time(time)).then_some(())?;
        let looks_ahead = (call.function == WindowFunction::Lag) != order.is_descending;

        let history_columns = history.get_column_ids();
        let residual = join.residual.as_ref()?;
        let conditions =
            RangeCondition::list_conditions(residual, &|id| history_columns.contains(&id));
        let end = conditions.iter().find(|end| {
            end.value.as_column() == Some(*neighbour)
                && end.is_upper_bound == looks_ahead
                && end.accepts_null
                && end.bound.get_type() == time.get_type()
        })?;
        conditions.iter().find(|start| {
            (start.value, start.bound) == (time, end.bound)
                && start.is_upper_bound != looks_ahead
                && start.rejects_nulls()
        })?;
        let (probe_key, nulls_equal) = find_probe_key(join, history_side, key)?;
        let conjuncts = residual.clone().split_conjuncts();
        let other_conjuncts = conjuncts.iter().filter(|&conjunct| conjunct != end.conjunct);
        let mut readers = readers
            .into_iter()
            .chain(history_side.list_keys(&join.keys))
            .map(|expr| -> &Expr { expr })
            .chain(other_conjuncts);
        readers.all(|expr| expr.references_only(&|id| id != *neighbour)).then_some(())?;
        Some(Self {
            history_side,
            columns: [key.as_column()?, time.as_column()?],
            probe_exprs: [probe_key, end.bound],
            nulls_equal,
            rank_limit: None,
            reads_null_times: false,
            looks_ahead,
        })
    }

    /// Replaces `probe_plan` and the large scans in `history` by references into `new_context`.
    fn replace_inputs(
        &self,
        mut history: &mut Plan,
        probe_plan: &mut Plan,
        context: &LocalContext,
        new_context: &mut LocalContext,
    ) -> Attempt<()> {
        if self.rank_limit.is_none() {
            history = find_first(history, |plan| matches!(plan, Plan::Window(_)))
                .list_children_mut()
                .remove(0);
        }
        let rows_per_probe = MIN_ROWS_PER_PROBE * self.rank_limit.unwrap_or(1) as u64;
        let min_row_count = match context.resources.limits.min_ordered_row_count as u64 {
            0 => 0,
            count => count.max(rows_per_probe.saturating_mul(estimate_row_count(
                Input::Plan(probe_plan),
                true,
                context,
            ))),
        };
        let mut scans = Vec::new();
        list_scans(history, self.columns, context, &mut scans);
        scans.retain(|(scan, _)| {
            estimate_row_count(Input::Plan(scan), true, context) >= min_row_count
        });
        require(!scans.is_empty())?;
        let (rows, memory) = collect_state(Input::Plan(probe_plan), &[], context)?;
        let probes = self.list_probes(&probe_plan.get_column_ids(), &rows)?;
        replace_with_rows(probe_plan, (rows, memory), new_context);
        for (scan, indexes) in scans {
            let pipeline = ScanPipeline::from_plan(scan, context).ok_or(Interruption::Abandoned)?;
            let rows = pipeline.select_nearest_rows(indexes, &probes, context)?;
            replace_with_rows(scan, rows, new_context);
        }
        Ok(())
    }

    /// An error abandons the attempt, because the join evaluates a probe's time only for pairs.
    fn list_probes(&self, columns: &[ColumnId], rows: &Batch) -> Attempt<Probes> {
        let mut values =
            evaluate_all(self.probe_exprs, columns, rows).map_err(|_| Interruption::Abandoned)?;
        require(!self.nulls_equal || values.columns[0].nulls.is_none())?;
        if let Some(rows) = find_non_null_rows(&values.columns) {
            values = values.take(&rows);
        }
        let times = match &values.columns[1].data {
            ColumnData::Integer(times) => times.clone(),
            _ => require(values.is_empty()).map(|()| Vec::new())?,
        };
        Ok(Probes {
            keys: values.columns.swap_remove(0),
            times,
            looks_ahead: self.looks_ahead,
            time_count: self.rank_limit.unwrap_or(1),
            reads_null_times: self.reads_null_times,
        })
    }
}

/// Appends the scans whose rows `plan` outputs, each with its indexes of `columns`.
fn list_scans<'p>(
    plan: &'p mut Plan,
    columns: [ColumnId; 2],
    context: &LocalContext,
    scans: &mut Vec<(&'p mut Plan, [usize; 2])>,
) {
    let ids = plan.get_column_ids();
    let [Some(key), Some(time)] = columns.map(|id| ids.iter().position(|&other| other == id))
    else {
        return;
    };
    if ScanPipeline::from_plan(plan, context)
        .is_some_and(|pipeline| pipeline.can_select_nearest_rows([key, time]))
    {
        scans.push((plan, [key, time]));
    } else if let Plan::Join(join) = plan {
        // Such a join keeps all rows of a key or none.
        if matches!(join.kind, JoinKind::Semi | JoinKind::Anti)
            && join.residual.is_none()
            && join.keys.iter().all(|key| key.left.as_column() == Some(columns[0]))
        {
            list_scans(&mut join.left, columns, context, scans);
        }
    } else if let Plan::UnionAll { inputs, .. } = plan {
        for input in inputs {
            let ids = input.get_column_ids();
            list_scans(input, [ids[key], ids[time]], context, scans);
        }
    } else if let Plan::Project { input, columns } = plan
        && let [Some(key), Some(time)] = [key, time].map(|index| columns[index].1.as_column())
    {
        list_scans(input, [key, time], context, scans);
    }
}

fn replace_with_rows(
    plan: &mut Plan,
    (batch, memory): (Batch, StateMemory<'_>),
    context: &mut LocalContext,
) {
    let mut id = RelationId(FIRST_RELATION_ID);
    while context.relations.contains_key(&id) {
        id.0 += 1;
    }
    let (fields, reservation) = (plan.get_fields(), Some(Arc::new(memory.into_reservation())));
    context.relations.insert(id, Relation { reservation, ..Relation::new(fields.clone(), batch) });
    *plan = Plan::Reference { id, fields };
}
