//! Speeds up the as-of join of a few rows with a long history.
//!
//! Such a join is written with *periods*: a window gives each row of the history the time of its
//! neighbour, and the join asks for the period that contains a probe's time. Only the rows at that time
//! and the nearest ones on one side can match. The window and the join run unchanged on those.

use std::sync::Arc;

use cutwise_algebra::{Join, JoinKind, Plan, RangeCondition, RelationId, WindowFunction};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, ColumnData, Result, Value};

use super::{Side, estimate_row_count};
use crate::ordered::{Attempt, Interruption, StateMemory, collect_state, require};
use crate::relation::{evaluate_all, find_non_null_rows};
use crate::scan::{Probes, ScanPipeline};
use crate::stream::Input;
use crate::window::find_filtered_window;
use crate::{LocalContext, Relation};

/// With more probes, a window over all rows is as fast.
const MIN_ROWS_PER_PROBE: u64 = 64;
/// Plans number their relations from zero, and stages from the greatest id.
const FIRST_RELATION_ID: u32 = 1 << 30;

struct PeriodJoin<'a> {
    history_side: Side,
    /// The key and the time in the window's input.
    columns: [ColumnId; 2],
    /// The same of a probe.
    probe_exprs: [&'a Expr; 2],
    looks_ahead: bool,
}

/// Returns an equivalent of `consumer`, an operator with one input, that reads fewer rows, and its context.
pub(crate) fn reduce_periods(
    consumer: &Plan,
    context: &LocalContext,
) -> Result<Option<(Plan, LocalContext)>> {
    let (Plan::Aggregate(_) | Plan::Project { .. }, [Plan::Join(join)]) =
        (consumer, &consumer.list_children()[..])
    else {
        return Ok(None);
    };
    let find_periods = |side| PeriodJoin::find(join, side, consumer.list_expressions());
    let Some(periods) = [Side::Left, Side::Right].into_iter().find_map(find_periods) else {
        return Ok(None);
    };
    let (mut plan, mut new_context) = (consumer.clone(), context.clone());
    let mut inputs = plan.list_children_mut().remove(0).list_children_mut();
    let history = inputs.remove(periods.history_side as usize);
    match periods.replace_inputs(history, inputs.remove(0), context, &mut new_context) {
        Ok(()) => Ok(Some((plan, new_context))),
        Err(Interruption::Abandoned) => Ok(None),
        Err(Interruption::Failed(error)) => Err(error),
    }
}

impl<'a> PeriodJoin<'a> {
    /// `readers` are the expressions that read the output of `join`. The neighbour's time changes, so
    /// only its comparison with the probe's time may read it.
    fn find(join: &'a Join, history_side: Side, mut readers: Vec<&'a Expr>) -> Option<Self> {
        let history = [&join.left, &join.right][history_side as usize];
        let window = find_filtered_window(history, &mut readers)
            .filter(|_| !history_side.is_preserved(join.kind))?;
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
        let [key_type, time_type] = [key, time].map(Expr::get_type);
        (is_neighbour
            && (key_type.is_integer() || key_type.is_text())
            && (time_type.is_integer() || time_type.is_datetime()))
        .then_some(())?;
        let looks_ahead = (call.function == WindowFunction::Lag) != order.is_descending;

        let history_columns = history.get_column_ids();
        let residual = join.residual.as_ref()?;
        let conditions =
            RangeCondition::list_conditions(residual, &|id| history_columns.contains(&id));
        let end = conditions.iter().find(|end| {
            end.value.as_column() == Some(*neighbour)
                && end.is_upper_bound == looks_ahead
                && end.accepts_null
                && end.bound.get_type() == time_type
        })?;
        conditions.iter().find(|start| {
            (start.value, start.bound) == (time, end.bound)
                && start.is_upper_bound != looks_ahead
                && start.rejects_nulls()
        })?;
        let pairs = history_side
            .list_keys(&join.keys)
            .zip(history_side.get_opposite().list_keys(&join.keys));
        let ((_, probe_key), _) = pairs.zip(&join.keys).find(|((own, other), pair)| {
            *own == key
                && !pair.nulls_equal
                && (other.get_type() == key_type
                    || other.get_type().is_integer() && key_type.is_integer())
        })?;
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
        while !matches!(history, Plan::Window(_)) {
            history = history.list_children_mut().remove(0);
        }
        let min_row_count = match context.resources.limits.min_ordered_row_count as u64 {
            0 => 0,
            count => count.max(MIN_ROWS_PER_PROBE.saturating_mul(estimate_row_count(
                Input::Plan(probe_plan),
                true,
                context,
            ))),
        };
        let mut scans = Vec::new();
        list_scans(history.list_children_mut().remove(0), self.columns, context, &mut scans);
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
        if let Some(rows) = find_non_null_rows(&values.columns) {
            values = values.take(&rows);
        }
        let times = match &values.columns[1].data {
            ColumnData::Integer(times) => times.clone(),
            _ => require(values.is_empty()).map(|()| Vec::new())?,
        };
        Ok(Probes { keys: values.columns.swap_remove(0), times, looks_ahead: self.looks_ahead })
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
